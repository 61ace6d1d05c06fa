//! Whether this node follows the chain, and which peer is ahead if it does not.
//!
//! A few missing blocks are fetched by hash. Anything more goes to the synchronizer. What peers
//! advertise decides whom the synchronizer asks, but never prevents a request.

use std::collections::BTreeMap;
use std::time::Duration;

use handoff_types::{
    Barrier, Certificate, Epoch, Hash, Height, PublicKey, Randomness, Threshold, ValidatorSet,
    VoteKind,
};

use super::Replica;
use crate::penalties::Sender;
use crate::{Host, JournalInput, KeysInput, Message, Notification, ReplicaStatus, SyncInput};

/// A proposal that is this many blocks ahead is beyond the blocks that peers keep in memory.
const FAR_AHEAD_BLOCKS: u64 = 64;
const ADVERTISEMENT_LIFETIME: Duration = Duration::from_secs(1);
/// A claim of a greater height leaves the status if no commit has followed it in this time.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(5);
const PROBED_PEER_COUNT: usize = 2;
/// A node is stale after this long, plus two commit timeouts, without a commit.
const STALE_AFTER: Duration = Duration::from_secs(2);
/// A node signs no `Ready` while one sync of its safety record has been pending for this long.
const SYNC_TIMEOUT: Duration = Duration::from_secs(10);
/// A joiner syncs its safety record at this interval, so that [`SYNC_TIMEOUT`] applies to it.
const DISK_PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// A peer's unverified statement that it has committed more than this node.
struct AdvertisedHeight {
    peer: PublicKey,
    is_validator: bool,
    height: Height,
    expires_at: Duration,
}

#[derive(Default)]
pub(super) struct Progress {
    /// Whether this node has recovered and is committing.
    pub is_current: bool,
    /// Whether it is current and every key has recovered durably, so that it can vote in the next epoch.
    is_ready: bool,
    /// The oldest pending sync of the safety record, and since when it is that.
    pending_sync: Option<(u64, Duration)>,
    next_disk_probe_at: Duration,
    /// The last commit of any kind, and the last that did not come from a page of old blocks.
    pub last_commit_at: Option<Duration>,
    pub last_live_commit_at: Option<Duration>,
    advertised: Option<AdvertisedHeight>,
    /// When the first advertisement since the last commit arrived.
    first_claim_at: Option<Duration>,
    /// The height that each validator has advertised since the last commit.
    claimed_heights: BTreeMap<PublicKey, Height>,
}

impl Progress {
    pub fn record_commit(&mut self, is_live: bool, now: Duration) {
        (self.last_commit_at, self.first_claim_at) = (Some(now), None);
        self.claimed_heights.clear();
        if is_live {
            self.last_live_commit_at = Some(now);
        }
    }

    /// Records `sync_id` as the oldest pending sync, and returns whether it exceeds [`SYNC_TIMEOUT`].
    fn detect_sync_timeout(&mut self, sync_id: Option<u64>, now: Duration) -> bool {
        self.pending_sync.take_if(|(known_id, _)| Some(*known_id) != sync_id);
        sync_id.is_some_and(|id| now >= self.pending_sync.get_or_insert((id, now)).1 + SYNC_TIMEOUT)
    }

    /// Returns the height for the status. Identities are free, so that of an unstaked peer counts
    /// only if this node can ask no validator.
    fn get_credible_height(&self, has_validator_peer: impl FnOnce() -> bool) -> Option<Height> {
        let advertised = self.advertised.as_ref()?;
        (advertised.is_validator || !has_validator_peer()).then_some(advertised.height)
    }

    fn has_claim_timed_out(&self, now: Duration) -> bool {
        self.first_claim_at.is_some_and(|at| now >= at + CLAIM_TIMEOUT)
    }

    /// Returns the greatest height that more than 1/3 of the stake, and so an honest validator, claims.
    fn find_confirmed_height(&self, validators: &ValidatorSet) -> Option<Height> {
        let claims = self.claimed_heights.iter();
        let mut claims: Vec<_> = claims
            .filter_map(|(peer, height)| Some((*height, validators.find_identity(peer)?)))
            .collect();
        claims.sort_unstable();
        let mut stake = 0;
        claims.into_iter().rev().find_map(|(height, index)| {
            stake += validators.sum_stake([index]);
            (stake >= validators.get_required_stake(Threshold::OneThird)).then_some(height)
        })
    }

    /// The tuple describes this node.
    pub fn record_message(
        &mut self,
        sender: &Sender,
        message: &Message,
        (own_generation_number, epoch, head): (u64, Epoch, Height),
        now: Duration,
    ) {
        let height = match message {
            Message::Progress { generation_number, .. }
                if *generation_number < own_generation_number =>
            {
                return;
            }
            // A peer on another history may be in a later epoch at a lower height.
            Message::Progress { height, certificates, .. } if certificates.get_epoch() > epoch => {
                head.next().max(*height)
            }
            Message::Progress { height, .. } => *height,
            Message::Committed(page) => {
                page.blocks.first().map_or(head, |it| Height(it.header.height.0.saturating_sub(1)))
            }
            Message::Proposal { proposal, .. } | Message::SignedProposal { proposal, .. }
                if proposal.header.height.0 > head.0 + FAR_AHEAD_BLOCKS =>
            {
                Height(proposal.header.height.0 - FAR_AHEAD_BLOCKS)
            }
            _ if message.get_epoch() > Some(epoch.next()) => head.next(),
            _ => return,
        };
        let is_validator = sender.is_validator();
        let is_outranked =
            self.advertised.as_ref().is_some_and(|it| it.is_validator && !is_validator);
        if height > head && !is_outranked {
            self.first_claim_at.get_or_insert(now);
            self.claimed_heights.extend(is_validator.then_some((sender.identity, height)));
            let (peer, expires_at) = (sender.identity, now + ADVERTISEMENT_LIFETIME);
            self.advertised = Some(AdvertisedHeight { peer, is_validator, height, expires_at });
        }
    }
}

/// Samples a validator by stake, so that many small validators cannot hide the honest ones, or any
/// peer one time in four, since a leaver or a seed may be the only one with news.
pub(super) fn sample_peer(
    validators: &ValidatorSet,
    randomness: &mut Randomness,
    host: &dyn Host,
) -> Option<PublicKey> {
    let member =
        validators[validators.sample_by_stake(&Hash(randomness.sample_bytes()))].keys.identity_key;
    if host.is_connected(&member) && randomness.sample_index(4) > 0 {
        return Some(member);
    }
    let peers = host.list_peers();
    (!peers.is_empty()).then(|| peers[randomness.sample_index(peers.len())])
}

impl Replica {
    /// Tells the synchronizer where this node stands, and who advertises more.
    pub(super) fn report_progress(&mut self, host: &mut dyn Host) {
        let (head, now) = (self.chain.get_head(), host.get_time().monotonic);
        let advertised = &mut self.progress.advertised;
        advertised.take_if(|it| it.height <= head.height || now >= it.expires_at);
        // A page would be a further copy of the blocks that the feed is about to bring.
        let is_fed = |claim: &&AdvertisedHeight| {
            self.streams.feed.is_delivering(now)
                && claim.height.0 <= head.height.0 + FAR_AHEAD_BLOCKS
        };
        let peer_ahead = advertised.as_ref().filter(|claim| !is_fed(claim)).map(|claim| claim.peer);
        host.post(SyncInput::Progress { epoch_state: self.get_state().clone(), head, peer_ahead });
    }

    /// While commits do not arrive by themselves, asks a few peers for their progress.
    pub(super) fn probe_peers(&mut self, host: &mut dyn Host) {
        let (timeout, now) =
            (self.epochs.current.get_progress_timeout(), host.get_time().monotonic);
        let is_stalled = self.progress.last_live_commit_at.is_none_or(|at| now >= at + timeout);
        // The synchronizer may have the next blocks in this node's own journal.
        if is_stalled || self.progress.advertised.is_some() {
            self.report_progress(host);
        }
        let max_lag = self.epochs.current.consensus.get_tuning().stall_margin;
        let needs_feed =
            self.streams.feed.poll_probe(self.chain.get_head().timestamp_ms, max_lag, now);
        if is_stalled || (needs_feed && self.can_use_feed(now)) {
            let live = &self.epochs.current;
            let mut peers = self.resumption.list_challenged_peers(live, &self.safety, host);
            let validators = live.state.get_validators();
            peers.extend(
                (0..PROBED_PEER_COUNT)
                    .filter_map(|_| sample_peer(validators, &mut self.randomness, host)),
            );
            self.limits.record_probes(&peers, host);
            let epoch = self.get_state().get_epoch();
            if epoch > Epoch(0) && !self.safety.has_recovered_all_keys() {
                Message::FloorQuery(epoch).send(&peers, host);
            }
            Message::Probe { challenge: self.resumption.challenge }.send(&peers, host);
        }
    }

    pub(super) fn answer_probe(
        &mut self,
        sender: &Sender,
        challenge: Barrier,
        host: &mut dyn Host,
    ) {
        self.send_floor_proof(sender, self.get_state().get_epoch(), host);
        let (current, now) = (&self.epochs.current, host.get_time().monotonic);
        let is_stalled = self.resumption.measure_stall(current, now).is_some();
        let can_resume = is_stalled
            && super::resumption::has_reached_floor(&self.epochs, &self.resumption.floor);
        let mut certificates = Box::new(current.consensus.core.get_certificates().clone());
        let journaled_commit = self.journaled_commit.clone().filter(|commit| {
            commit.kind == VoteKind::Commit && commit.get_target().epoch == certificates.get_epoch()
        });
        certificates.commit = journaled_commit
            .into_iter()
            .chain(certificates.commit)
            .max_by_key(Certificate::get_round);
        let progress = Message::Progress {
            height: self.chain.get_head().height,
            certificates,
            next_certificates: self
                .epochs
                .next
                .as_ref()
                .map(|it| Box::new(it.consensus.core.get_certificates().clone())),
            vote_domains: self
                .epochs
                .iter()
                .map(|live| live.consensus.get_domains().newest)
                .collect(),
            generation_number: self.generations.lineage.get_number(),
            stalled_challenge: can_resume.then_some(challenge),
            record_state: self.resumption.get_record_state(current, &self.safety),
        };
        self.limits.record_answer(sender.source, 0);
        progress.send(&[sender.identity], host);
    }

    /// Syncs the safety record of a joiner, which has no votes whose syncs would show a hung disk.
    pub(super) fn probe_disk(&mut self, now: Duration) {
        // A stopped chain cannot prune the journal, so only a current node appends the record.
        if now < self.progress.next_disk_probe_at
            || !self.progress.is_current
            || self.safety.count_pending_syncs() > 0
            || self.epochs.iter().any(|live| live.consensus.get_own_index().is_some())
        {
            return;
        }
        self.progress.next_disk_probe_at = now + DISK_PROBE_INTERVAL;
        let frozen_set = self.get_state().get_next_validators();
        let is_joiner = (frozen_set.into_iter().flat_map(|set| set.get_members()))
            .chain(self.chain.list_pending_validators())
            .any(|member| {
                self.keyring.iter_identities().any(|key| key == member.keys.identity_key)
            });
        if is_joiner {
            self.safety.request_sync();
        }
    }

    pub(super) fn update_sync_status(&mut self, host: &mut dyn Host) {
        let timeout = self.epochs.current.get_progress_timeout()
            + 2 * self.epochs.current.consensus.get_sync_delay();
        let (max_age, now) = (STALE_AFTER + 2 * timeout, host.get_time().monotonic);
        if self.safety.has_recovered_any_key() && std::mem::take(&mut self.is_history_unconfirmed) {
            host.post(JournalInput::HistoryConfirmed);
        }
        // A nonce in the tail recovers only the epoch that is ending, which makes no node current.
        let is_current = super::resumption::has_recovered(&self.epochs.current, &self.safety)
            && self.safety.has_recovered_any_key()
            && self.progress.last_live_commit_at.is_some_and(|at| now < at + max_age);
        if std::mem::replace(&mut self.progress.is_current, is_current) != is_current {
            tracing::info!(is_current, height = %self.chain.get_head().height, "the sync status changed");
            self.post_update(host);
        }
        let is_disk_hung =
            self.progress.detect_sync_timeout(self.safety.find_pending_sync_id(), now);
        let is_ready = is_current
            && !is_disk_hung
            && self.safety.has_recovered_all_keys()
            && self.safety.is_coverage_durable();
        if std::mem::replace(&mut self.progress.is_ready, is_ready) != is_ready {
            host.post(KeysInput::Ready(is_ready));
        }
        if !is_current {
            self.report_status(host);
        }
    }

    pub(super) fn report_status(&self, host: &mut dyn Host) {
        let (live, head) = (&self.epochs.current, self.chain.get_head());
        let advertised_height = self.progress.get_credible_height(|| {
            live.state
                .get_validators()
                .iter_identities()
                .any(|identity| host.is_connected(&identity))
        });
        // A node with expired trust can verify no claim.
        let now = host.get_time();
        let is_refuted =
            self.progress.has_claim_timed_out(now.monotonic) && !self.has_trust_expired(now);
        let peer_height = match advertised_height {
            Some(_) if is_refuted => self
                .progress
                .find_confirmed_height(live.state.get_validators())
                .max(self.forks.pending_evidence.find_checkpoint_height()),
            height => height,
        };
        host.notify(Notification::ReplicaStatus(ReplicaStatus {
            parameters: self.chain.get_parameters().clone(),
            view: live.state.clone(),
            lineage: self.generations.lineage.clone(),
            pending_members: self
                .chain
                .list_pending_validators()
                .into_iter()
                .map(Into::into)
                .collect(),
            head,
            head_state: self.chain.clone().into(),
            log_size: self.chain.get_log_size(),
            round: live.consensus.core.get_round(),
            leader: live.consensus.get_leader(),
            own_index: live.consensus.get_own_index(),
            recovery: self.resumption.get_recovery_state(live, &self.safety),
            freshness: self.resumption.get_freshness(),
            is_current: self.progress.is_current,
            is_history_unconfirmed: self.is_history_unconfirmed,
            clock: self.network_time.get_status(),
            last_commit_at: self.progress.last_commit_at,
            peer_height: peer_height.unwrap_or_default().max(head.height),
            pending_transaction_count: self.pending_count.clone(),
            timeout_count: self.timeout_count,
            takeover_count: self.takeover_count,
        }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_height_of_an_unstaked_peer_counts_only_without_a_connected_validator() {
        let (peer, height, expires_at) = (PublicKey([1; 32]), Height(1 << 40), Duration::MAX);
        for (is_validator, has_validator_peer, expected) in
            [(true, true, Some(height)), (false, false, Some(height)), (false, true, None)]
        {
            let advertised = Some(AdvertisedHeight { peer, is_validator, height, expires_at });
            let progress = Progress { advertised, ..Progress::default() };
            assert_eq!(progress.get_credible_height(|| has_validator_peer), expected);
        }
    }
}
