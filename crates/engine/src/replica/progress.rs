//! When this node last committed, and which peer is ahead of it.
//!
//! A few missing blocks are fetched by hash. Anything more goes to the synchronizer. What peers
//! advertise decides whom the synchronizer asks, but never prevents a request.

use std::collections::BTreeMap;
use std::time::Duration;

use handoff_types::{
    Barrier, Certificate, Epoch, Hash, Height, PublicKey, Randomness, ValidatorSet, VoteKind,
};

use super::Replica;
use crate::penalties::Sender;
use crate::{Host, Message, SyncInput};

/// A proposal that is this many blocks ahead is beyond the blocks that peers keep in memory.
const FAR_AHEAD_BLOCKS: u64 = 64;
const ADVERTISEMENT_LIFETIME: Duration = Duration::from_secs(1);
/// A claim of a greater height leaves the status if no commit has followed it in this time.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(5);
const PROBED_PEER_COUNT: usize = 2;

/// A peer's unverified statement that it has committed more than this node.
struct AdvertisedHeight {
    peer: PublicKey,
    is_validator: bool,
    height: Height,
    expires_at: Duration,
}

#[derive(Default)]
pub(super) struct Progress {
    /// The last commit of any kind, and the last that did not come from a page of old blocks.
    pub last_commit_at: Option<Duration>,
    pub last_live_commit_at: Option<Duration>,
    /// The certificate that committed the head at the start. It can show a peer's record to be old.
    pub journaled_commit: Option<Certificate>,
    advertised: Option<AdvertisedHeight>,
    /// When the first advertisement since the last commit arrived.
    first_claim_at: Option<Duration>,
    /// The height that each validator has advertised since the last commit.
    claimed_heights: BTreeMap<PublicKey, Height>,
    /// Whether the synchronizer waits for a further [`SyncInput::Progress`].
    has_reported_busy: bool,
    /// The fields of the last [`SyncInput::Load`].
    reported_load: (bool, bool),
}

impl Progress {
    pub fn record_commit(&mut self, is_live: bool, now: Duration) {
        (self.last_commit_at, self.first_claim_at) = (Some(now), None);
        self.claimed_heights.clear();
        if is_live {
            self.last_live_commit_at = Some(now);
        }
    }

    /// Returns the height for the status. Identities are free, so that of an unstaked peer counts
    /// only if this node can ask no validator.
    pub fn get_credible_height(&self, has_validator_peer: impl FnOnce() -> bool) -> Option<Height> {
        let advertised = self.advertised.as_ref()?;
        (advertised.is_validator || !has_validator_peer()).then_some(advertised.height)
    }

    pub fn has_claim_timed_out(&self, now: Duration) -> bool {
        self.first_claim_at.is_some_and(|at| now >= at + CLAIM_TIMEOUT)
    }

    /// Returns the greatest height that more than 1/3 of the stake, and so an honest validator, claims.
    pub fn find_confirmed_height(&self, validators: &ValidatorSet) -> Option<Height> {
        let claims = self.claimed_heights.iter();
        validators.find_confirmed_value(
            claims.filter_map(|(peer, height)| Some((*height, validators.find_identity(peer)?))),
        )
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
            Message::Committed(page) => page
                .blocks
                .first()
                .map_or(head, |block| Height(block.header.height.0.saturating_sub(1))),
            Message::Proposal { proposal, .. } | Message::SignedProposal { proposal, .. }
                if proposal.header.height.0 > head.0 + FAR_AHEAD_BLOCKS =>
            {
                Height(proposal.header.height.0 - FAR_AHEAD_BLOCKS)
            }
            _ if message.get_epoch() > Some(epoch.next()) => head.next(),
            _ => return,
        };
        let is_validator = sender.is_validator();
        let has_lower_priority =
            self.advertised.as_ref().is_some_and(|known| known.is_validator && !is_validator);
        if height > head && !has_lower_priority {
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
        advertised.take_if(|claim| claim.height <= head.height || now >= claim.expires_at);
        // A page would be a further copy of the blocks that the feed is about to bring.
        let is_fed = |claim: &&AdvertisedHeight| {
            self.streams.feed.is_delivering(now)
                && claim.height.0 <= head.height.0 + FAR_AHEAD_BLOCKS
        };
        // So would a page of the blocks that wait only for this node's executor or disk.
        let core = self.epochs.current.consensus.get_core();
        let first_held_height = core.find_first_held_height();
        let has_next_block = first_held_height == Some(core.get_head().height.next())
            && (!self.execution.get_running_blocks().is_empty() || host.is_storage_backlogged());
        let claim = advertised.as_ref().filter(|claim| !is_fed(claim) && !has_next_block);
        let peer_ahead = claim.map(|claim| claim.peer);
        let epoch_state = self.get_state().clone();
        let is_busy = self.execution.is_applying_fetched(host.is_storage_backlogged());
        self.progress.has_reported_busy = is_busy;
        host.post(SyncInput::Progress {
            epoch_state,
            head,
            peer_ahead,
            first_held_height,
            is_busy,
        });
    }

    fn report_load(&mut self, host: &mut dyn Host) {
        let is_loaded_proposer =
            self.block_sizer.is_loaded(host.get_time().monotonic) && self.is_proposer();
        let has_backlog = self.epochs.current.consensus.get_core().has_backlog();
        let load = (is_loaded_proposer, has_backlog);
        if std::mem::replace(&mut self.progress.reported_load, load) != load {
            host.post(SyncInput::Load { is_loaded_proposer, has_backlog });
        }
    }

    /// While commits do not arrive by themselves, asks a few peers for their progress.
    pub(super) fn probe_peers(&mut self, host: &mut dyn Host) {
        let (timeout, now) =
            (self.epochs.current.get_progress_timeout(), host.get_time().monotonic);
        let is_stalled = self.progress.last_live_commit_at.is_none_or(|at| now >= at + timeout);
        self.report_load(host);
        // The synchronizer may have the next blocks in this node's own journal.
        if is_stalled || self.progress.advertised.is_some() || self.progress.has_reported_busy {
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

    pub(super) fn respond_to_probe(
        &mut self,
        sender: &Sender,
        challenge: Barrier,
        host: &mut dyn Host,
    ) {
        self.send_floor_proof(sender, self.get_state().get_epoch(), host);
        let (current, now) = (&self.epochs.current, host.get_time().monotonic);
        let is_stalled = self.resumption.measure_stall(current, now).is_some();
        let can_resume = is_stalled
            && super::resumption::has_reached_floor(&self.epochs, &self.resumption.floor)
            && self.resumption.has_certified_history(&self.epochs);
        let mut certificates = Box::new(current.consensus.get_core().get_certificates().clone());
        let journaled_commit = self.progress.journaled_commit.clone().filter(|commit| {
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
                .map(|live| Box::new(live.consensus.get_core().get_certificates().clone())),
            vote_domains: self
                .epochs
                .iter()
                .map(|live| live.consensus.get_domains().newest)
                .collect(),
            generation_number: self.generations.lineage.get_number(),
            stalled_challenge: can_resume.then_some(challenge),
            record_state: self.resumption.get_record_state(current, &self.safety),
        };
        self.limits.record_response(sender.source, 0);
        progress.send(&[sender.identity], host);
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
