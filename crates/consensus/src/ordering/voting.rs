//! Deciding what to vote for. A vote is first reserved in the safety record, and signed once that
//! record is durable and the payloads are verified, so the sync and the verification overlap.

use std::time::Duration;

use handoff_signer::{PrepareRequest, Reservation, SafetyRules, Voter};
use handoff_types::{
    Certificate, MAX_CLOCK_DRIFT_MS, Round, Term, Time, VoteKind, VoteTarget, planted_bug,
};

use super::{BlockId, Node, OrderingCore, Verification};
use crate::effect::Outbox;
use crate::tuning::Window;
use crate::{Effect, Justification, Vote};

/// A stopped chain has no vote that would replace a sync delay, so this limits how long an outdated
/// one extends the timeouts. The backoff covers slower disks.
pub(crate) const MAX_SYNC_DELAY: Duration = Duration::from_secs(5);
const WAIT_SAMPLE_COUNT: usize = 8;

/// After this long without a completed vote, a vote that a certificate has overtaken is completed anyway.
const SIGNER_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A disk or a signer that takes longer for that vote counts as failed.
const SIGNER_PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// A validator that has several blocks to vote for signs the newest, and every third one. So
/// validators that lag by different amounts still sign some blocks in common.
pub(crate) fn is_common_vote(round: Round) -> bool {
    round.get_index().is_multiple_of(3)
}

struct ReservedVote {
    kind: VoteKind,
    target: VoteTarget,
    reservation: Reservation,
    /// `waiting_since` is `None` once the record is durable and the signer has responded.
    waiting_since: Option<Duration>,
}

/// This node's unsigned votes. The voter's window limits their number.
#[derive(Default)]
pub(crate) struct OwnVotes {
    reserved: Vec<ReservedVote>,
    /// The second longest of `recent_waits`, which one pause does not extend.
    pub sync_delay: Duration,
    /// How long the last votes waited for the disk and the signer, or slow syncs without a vote took.
    recent_waits: [Duration; WAIT_SAMPLE_COUNT],
    /// The end of the last of those waits. Votes that began waiting earlier are not measured.
    measured_at: Duration,
    /// The number of samples until the last slow sync has left `recent_waits`. Fast syncs count meanwhile.
    remaining_sample_count: usize,
    /// An overtaken or abandoned vote, and since when it is kept. It tells a slow disk or signer from a failed
    /// one. Its payload may be unverified, so it is sent only as `decided_vote`.
    probe: Option<(ReservedVote, Duration)>,
    /// A signed vote or probe that becomes `decided_vote` once the commits reach its round.
    undecided_vote: Option<Vote>,
    /// A recent vote that can no longer affect the chain. It shows an auditor that this node votes.
    pub decided_vote: Option<Vote>,
    /// The journal's oldest pending sync, and since when it is that. It outlasts the epoch's votes.
    pending_sync: Option<(u64, Duration)>,
    /// When the last vote or probe was completed.
    completed_at: Duration,
    /// Whether it got no signature.
    has_failed: bool,
}

impl OwnVotes {
    /// Returns the measurements for the next epoch, without this epoch's votes.
    pub fn carry_over(&self) -> Self {
        Self {
            reserved: Vec::new(),
            probe: None,
            undecided_vote: None,
            decided_vote: None,
            ..*self
        }
    }

    /// Whether the last completed vote got a signature, and no vote, probe or sync is overdue.
    pub fn can_sign(&self, now: Duration) -> bool {
        let vote_times = self.reserved.iter().filter_map(|vote| vote.waiting_since);
        let mut times = vote_times
            .chain(self.probe.as_ref().map(|(_, since)| *since))
            .chain(self.pending_sync.map(|(_, since)| since));
        !self.has_failed && times.all(|since| now < since + SIGNER_PROBE_TIMEOUT)
    }

    /// Discards the votes up to `term`. One that still waits becomes the probe, since a stalled chain
    /// overtakes none.
    pub fn abandon_term(&mut self, term: Term) {
        for vote in self.reserved.extract_if(.., |vote| vote.target.round.get_term() <= term) {
            if let Some(since) = vote.waiting_since {
                self.probe.get_or_insert((vote, since));
            }
        }
    }

    pub fn reserve_commit_votes(
        &mut self,
        core: &OrderingCore,
        (safety, voter): (&mut SafetyRules, &Voter),
        certificates: &[Certificate],
        now: Duration,
    ) {
        for certificate in certificates.iter().filter(|new| new.kind == VoteKind::Prepare) {
            let (kind, target) = (VoteKind::Commit, *certificate.get_target());
            let is_newest = target.round == core.store.get_highest().get_round();
            let tuning = &core.context.tuning;
            let max_pending_syncs = match is_newest {
                true => tuning.voter_window.block_count as u64,
                false => tuning.max_pending_syncs,
            };
            if core.store.is_new(kind, target.round)
                && (is_newest || is_common_vote(target.round))
                && safety.count_pending_syncs() < max_pending_syncs
                && let Some(reservation) = safety.reserve_commit_vote(voter, certificate)
            {
                let waiting_since = Some(now);
                self.reserved.push(ReservedVote { kind, target, reservation, waiting_since });
            }
        }
    }

    /// Reserves votes on the path to `tip`. `justification` is that of the term's first block.
    pub fn reserve_prepare_votes(
        &mut self,
        core: &mut OrderingCore,
        (safety, voter): (&mut SafetyRules, &Voter),
        (tip, justification): (BlockId, Option<&Justification>),
        outbox: &mut Outbox,
        now: Time,
    ) {
        let Some(record) = safety.find_voting_record(voter) else { return };
        let highest = core.store.get_highest();
        let min_round = record.last_voted_round.max(highest.get_round());
        if tip.0 <= min_round
            || tip.0.get_term() <= record.abandoned_term
            || safety.count_pending_syncs() >= core.context.tuning.max_pending_syncs
        {
            return;
        }
        let Ok(mut path) = core.tree.find_path(tip) else { return };
        path.truncate(core.count_valid_blocks(&path, justification, now.wall_ms));
        let mut voted_count = 0;
        for (index, node) in path.iter().enumerate() {
            let round = node.header.round;
            let is_selected = index + 1 == path.len() || is_common_vote(round);
            if round <= min_round || !is_selected || core.is_tail_padding(node, &path) {
                continue;
            }
            let request = PrepareRequest {
                path: path[..=index].iter().map(|node| node.header.clone()).collect(),
                highest: highest.clone(),
                justification: justification.cloned().map(|proof| (proof.timeout, proof.parent)),
            };
            if let Some(reservation) = safety.reserve_prepare_vote(voter, request) {
                let (kind, target) = (VoteKind::Prepare, node.header.compute_vote_target());
                let waiting_since = Some(now.monotonic);
                self.reserved.push(ReservedVote { kind, target, reservation, waiting_since });
                voted_count = index + 1;
            }
        }
        let certified_hashes = [Some(highest), justification.map(|proof| &proof.parent)]
            .map(|certificate| Some(certificate?.get_target().block_hash));
        let hashes: Vec<_> = path[..voted_count].iter().map(|node| node.hash).collect();
        let last_certified_index =
            hashes.iter().rposition(|hash| certified_hashes.contains(&Some(*hash)));
        for (index, hash) in hashes.iter().enumerate() {
            let node = core.tree.get_node_mut(hash).expect("the path is in the tree");
            if Some(index) <= last_certified_index {
                node.verification = Verification::Certified;
            }
            if !std::mem::replace(&mut node.is_journaled, true) {
                outbox.effects.extend(node.get_block().map(Effect::Append));
            }
            if node.verification == Verification::Unrequested {
                node.verification = Verification::Requested;
                outbox.effects.extend(node.get_block().map(Effect::VerifyPayload));
            }
        }
    }

    /// Signs the votes whose record is durable and whose payloads are verified.
    pub fn release_votes(
        &mut self,
        core: &OrderingCore,
        safety: &SafetyRules,
        now: Duration,
    ) -> Vec<Vote> {
        let previous_sync = self.pending_sync;
        self.pending_sync = safety.find_pending_sync_id().map(|id| {
            self.pending_sync.filter(|(known_id, _)| *known_id == id).unwrap_or((id, now))
        });
        let (mut votes, mut wait_start) = (Vec::new(), None);
        self.reserved.retain_mut(|ReservedVote { kind, target, reservation, waiting_since }| {
            let (kind, target) = (*kind, *target);
            if let Some(since) = waiting_since.take_if(|_| safety.is_releasable(reservation))
                && since >= self.measured_at
            {
                wait_start.get_or_insert(since);
            }
            if !core.store.is_new(kind, target.round)
                || waiting_since.is_some()
                || (kind == VoteKind::Prepare && !core.is_verified(&target))
            {
                return true;
            }
            let signature = safety.sign_reservation(reservation);
            (self.completed_at, self.has_failed, self.probe) = (now, signature.is_none(), None);
            votes.extend(signature.map(|signature| Vote { kind, target, signature }));
            false
        });
        // While terms time out before this node's votes are durable, only its syncs show the delay.
        let completed_sync = previous_sync.filter(|_| previous_sync != self.pending_sync);
        if completed_sync
            .is_some_and(|(_, since)| now >= since + core.context.tuning.processing_margin)
        {
            self.remaining_sample_count = 1 + WAIT_SAMPLE_COUNT;
        }
        let sampled_sync = completed_sync.filter(|(_, since)| {
            self.remaining_sample_count > 0
                && *since >= self.measured_at
                && self.reserved.iter().all(|vote| vote.waiting_since.is_none())
        });
        if let Some(since) = wait_start.or(sampled_sync.map(|(_, since)| since)) {
            self.measured_at = now;
            self.remaining_sample_count = self.remaining_sample_count.saturating_sub(1);
            self.recent_waits.rotate_right(1);
            self.recent_waits[0] = now.saturating_sub(since).min(MAX_SYNC_DELAY);
            let mut waits = self.recent_waits;
            self.sync_delay = *waits.select_nth_unstable(WAIT_SAMPLE_COUNT - 2).1;
            if planted_bug!("pause-as-sync-delay") {
                self.sync_delay = now.saturating_sub(since);
            }
        }
        let is_overtaken =
            |vote: &mut ReservedVote| !core.store.is_new(vote.kind, vote.target.round);
        for vote in self.reserved.extract_if(.., is_overtaken) {
            self.probe.get_or_insert((vote, now));
        }
        let mut signed_vote = votes.last().cloned();
        if now >= self.completed_at + SIGNER_PROBE_INTERVAL
            && let Some((ReservedVote { kind, target, reservation, .. }, _)) =
                self.probe.take_if(|(probe, _)| safety.is_releasable(&probe.reservation))
        {
            let signature = safety.sign_reservation(&reservation);
            (self.completed_at, self.has_failed) = (now, signature.is_none());
            signed_vote = signature.map(|signature| Vote { kind, target, signature });
        }
        self.undecided_vote = self.undecided_vote.take().or(signed_vote);
        let commit_round = core.store.get_commit_round();
        if let Some(vote) = self.undecided_vote.take_if(|vote| vote.target.round <= commit_round) {
            self.decided_vote = Some(vote);
        }
        votes
    }
}

impl OrderingCore {
    /// Whether a block of `round` may be more than an empty first block of its term.
    pub(crate) fn is_term_open(&self, round: Round) -> bool {
        let certified_term = self.store.get_certified_term();
        round.get_term().0 <= certified_term.0 + self.context.tuning.max_uncertified_terms
    }

    /// Counts the first blocks of `path` that have their payload, and satisfy the rules that depend
    /// on their ancestors or on the clock.
    fn count_valid_blocks(
        &self,
        path: &[&Node],
        justification: Option<&Justification>,
        wall_ms: u64,
    ) -> usize {
        let boundary = self.find_boundary(path);
        let justified_round =
            justification.map(|proof| proof.timeout.term.next().get_first_round());
        let (mut window, mut height) = (Window::default(), self.get_head().height);
        let is_valid = |node: &&&Node| {
            let (header, Some(payload)) = (&node.header, &node.payload) else { return false };
            window.add_block(node.payload_bytes);
            height = height.next();
            // Only a term's first block can get a chain that has filled its window committed.
            let is_exempt = payload.is_empty() && Some(header.round) == justified_round;
            let is_in_window = !window.exceeds(self.context.tuning.voter_window)
                && self.is_term_open(header.round)
                && boundary.is_none_or(|boundary| height <= boundary);
            // A path's certified blocks come first, so a later certificate elsewhere can exempt
            // only a branch that no quorum can certify.
            let is_certified = header.round <= self.store.get_highest().get_round();
            is_certified
                || (header.height == height
                    && header.timestamp_ms <= wall_ms.saturating_add(MAX_CLOCK_DRIFT_MS)
                    && (is_in_window || is_exempt))
        };
        path.iter().take_while(is_valid).count()
    }

    /// Whether `node`, a block of `path`, only fills the tail after a decided switch. The leader
    /// proposes the boundary block at once, and the vote for that covers it.
    fn is_tail_padding(&self, node: &Node, path: &[&Node]) -> bool {
        let commit_round = self.store.get_commit_round();
        let decided = &path[..path.partition_point(|node| node.header.round <= commit_round)];
        node.payload_bytes == 0
            && node.header.round.get_index() > 0
            && self.find_boundary(decided).is_some_and(|boundary| node.header.height < boundary)
    }

    /// Whether every block after the last certified one, up to `target`, is approved.
    fn is_verified(&self, target: &VoteTarget) -> bool {
        self.tree.find_path((target.round, target.block_hash)).is_ok_and(|path| {
            let states = path.iter().rev().map(|node| node.verification);
            let mut uncertified = states.take_while(|state| *state != Verification::Certified);
            uncertified.all(|state| {
                state == Verification::Approved
                    || (planted_bug!("vote-before-verification")
                        && state != Verification::Unrequested)
            })
        })
    }
}
