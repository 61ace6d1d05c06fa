//! The end of a recovery.
//!
//! A node cannot always tell that its disk is old, so every start, and every key that arrives later,
//! begins a recovery. It normally ends when a barrier that was sampled since then commits. If too
//! many nodes restart for anything to commit, a node resumes from its safety record instead,
//! provided that all of the following hold:
//!
//! - The record covers its key, and nothing has shown the record to be old.
//! - It has seen no commit for [`STALL_TIMEOUT`], and since then none of a newly certified block.
//! - Validators have answered its challenge in the same epoch, have a record, and see no commits
//!   either. With this node they hold 90% of stake. More than 2/3 suffices once all others have
//!   answered that they have no record, or after stalls of [`QUORUM_RESUME_DELAY`] in total.
//! - It has adopted the certificates in those answers, none of which has a signature that its
//!   record lacks.
//! - Any peer may know a later history, so each has had time to connect and to answer, and one that
//!   reports a later epoch or height has had [`QUORUM_RESUME_DELAY`] to prove it. All peers together
//!   get at most [`MAX_PEER_WAIT`].
//! - It has reached its [`ResumeFloor`], however long that takes.
//! - The answers do not show that the votes for the previous epoch's last block were lost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use handoff_consensus::Consensus;
use handoff_signer::{Keyring, SafetyRules};
use handoff_storage::Conflict;
use handoff_types::{
    Barrier, Block, Epoch, EpochState, Height, Peer, PublicKey, Randomness, ResumeFloor, Round,
    Threshold, Time, ValidatorIndex, encode,
};

use super::epochs::{LiveEpoch, LiveEpochs};
use crate::{Host, RecordState, RecoveryState};

const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// An absent validator gets this long to deliver a certificate that shows this node's record to be old.
const QUORUM_RESUME_DELAY: Duration = Duration::from_secs(30);
const PROMPT_RESUME_PERCENT: u128 = 90;
const CHALLENGE_INTERVAL: Duration = Duration::from_millis(400);
/// A running peer dials again within 3 s. This node cannot dial one that is in no set.
const RECONNECT_DELAY: Duration = Duration::from_millis(3500);
/// A connected peer gets this long to answer, from its first challenge.
const PEER_ANSWER_TIMEOUT: Duration = Duration::from_secs(4);
/// Identities and reports are free, so this limits the total time for which they alone delay a node.
const MAX_PEER_WAIT: Duration = Duration::from_secs(35);

/// What a connected peer has reported in the current stall.
#[derive(Clone, Copy)]
enum PeerReport {
    Missing {
        deadline: Duration,
    },
    /// It claims a later epoch or a greater height than this node's.
    Ahead {
        deadline: Duration,
    },
    NotAhead,
}

/// The answer of a member that sees no commits.
#[derive(Clone, Copy)]
pub(super) struct Answer {
    pub record_state: RecordState,
    /// The member's index in the previous epoch's set.
    pub previous_index: Option<ValidatorIndex>,
}

pub(super) struct Recovery {
    pub challenge: Barrier,
    started_at: Duration,
    /// Whether this run started too soon after the genesis for an earlier run to have signed.
    is_launch: bool,
    /// The barrier that ends the recovery. It is younger than every key in the key file.
    pub nonce: Option<Barrier>,
    answers: BTreeMap<ValidatorIndex, Answer>,
    /// The height of the highest block in the journal. A snapshot does not raise it.
    journaled_height: Height,
    /// The peers that were connected at the last challenge, each with its report.
    peer_reports: BTreeMap<PublicKey, PeerReport>,
    /// The time that counts toward [`MAX_PEER_WAIT`], and the last poll if it ended in such a wait.
    peer_wait_duration: Duration,
    last_peer_wait_at: Option<Duration>,
    /// The floor when `nonce` was sampled. Its blocks are older, so they cannot contain the nonce.
    nonce_floor: ResumeFloor,
    pub floor: ResumeFloor,
    has_reported_floor: bool,
    /// The last commit that ended or prevented a stall.
    last_progress_at: Option<Duration>,
    /// Commits up to this round do not end the current stall.
    stalled_round: Option<(Epoch, Round)>,
    /// The sum of the stalls that a commit has ended.
    past_stall_duration: Duration,
    stall_duration: Duration,
    next_challenge_at: Duration,
}

/// Whether the key that signs in the epoch has recovered or, outside its set, any key.
pub(super) fn has_recovered(live: &LiveEpoch, safety: &SafetyRules) -> bool {
    let voter = live.consensus.get_voter();
    voter.map_or(safety.has_recovered_any_key(), |it| {
        safety.is_recovered(&it.get_identity(), it.epoch)
    })
}

pub(super) fn get_recovery_state(live: &LiveEpoch, safety: &SafetyRules) -> RecoveryState {
    if has_recovered(live, safety) {
        RecoveryState::Recovered
    } else if live
        .consensus
        .get_voter()
        .is_some_and(|voter| safety.is_covered(&voter.get_identity()))
    {
        RecoveryState::AwaitingNonceOrQuorum
    } else {
        RecoveryState::AwaitingNonce
    }
}

fn get_stall_timeout(live: &LiveEpoch) -> Duration {
    STALL_TIMEOUT.max(2 * live.get_progress_timeout())
}

/// A certified block suffices, since a power loss can erase every node's record of its commit.
/// A head above every certificate, as after a snapshot, does not: an intact quorum has a lock there.
pub(super) fn has_reached_floor(epochs: &LiveEpochs, floor: &ResumeFloor) -> bool {
    epochs.current.state.get_epoch() >= floor.epoch
        && epochs.iter().all(|live| {
            let core = &live.consensus.core;
            let (head, highest) = (core.get_head(), core.get_certificates().highest.get_target());
            let height = match core.get_block(&highest.block_hash) {
                Some(block) => block.header.height,
                None if highest.round >= head.round => head.height,
                None => Height(0),
            };
            height >= floor.height
                || live.state.get_next_epoch().is_some_and(|(_, boundary)| height >= boundary)
        })
}

impl Recovery {
    pub fn new(randomness: &mut Randomness) -> Self {
        Self {
            challenge: Barrier(randomness.sample_bytes()),
            started_at: Duration::ZERO,
            is_launch: false,
            nonce: None,
            answers: BTreeMap::new(),
            journaled_height: Height(0),
            peer_reports: BTreeMap::new(),
            peer_wait_duration: Duration::ZERO,
            last_peer_wait_at: None,
            nonce_floor: ResumeFloor::default(),
            floor: ResumeFloor::default(),
            has_reported_floor: false,
            last_progress_at: None,
            stalled_round: None,
            past_stall_duration: Duration::ZERO,
            stall_duration: Duration::ZERO,
            next_challenge_at: Duration::ZERO,
        }
    }

    /// Every run waits for [`STALL_TIMEOUT`] before the chain's first signature.
    pub fn record_start(&mut self, head_height: Height, created_at_ms: u64, now: Time) {
        let genesis_age = Duration::from_millis(now.wall_ms.abs_diff(created_at_ms));
        self.started_at = now.monotonic;
        self.is_launch = head_height == Height(0) && genesis_age < STALL_TIMEOUT;
    }

    /// Returns a new nonce, if a key has not recovered and no nonce is waiting for its commit.
    pub fn sample_nonce(
        &mut self,
        safety: &SafetyRules,
        randomness: &mut Randomness,
    ) -> Option<Barrier> {
        if safety.has_recovered_all_keys() {
            self.nonce = None;
            return None;
        }
        self.nonce.is_none().then(|| {
            self.nonce_floor = self.floor.clone();
            *self.nonce.insert(Barrier(randomness.sample_bytes()))
        })
    }

    /// A committed `block` that has the nonce below `nonce_floor` is on a fork.
    pub fn find_nonce_conflict(&self, block: &Block) -> Option<Conflict> {
        let (header, floor) = (&block.header, &self.nonce_floor);
        let is_below_floor = header.epoch < floor.epoch || header.height <= floor.height;
        (is_below_floor && block.payload.barriers.contains(&self.nonce?)).then(|| Conflict {
            description: format!(
                "this node's nonce committed in epoch {} at height {}, below the resume floor \
                 (epoch {}, height {}) that it had verified before",
                header.epoch, header.height, floor.epoch, floor.height
            ),
            evidence: encode(header),
        })
    }

    /// `barriers` committed in the epoch of `consensus`.
    pub fn record_barriers(
        &mut self,
        barriers: &[Barrier],
        follows_switch: bool,
        consensus: &mut Consensus,
        safety: &mut SafetyRules,
    ) {
        if self.nonce.take_if(|nonce| barriers.contains(nonce)).is_some()
            && !safety.has_recovered_all_keys()
        {
            tracing::info!(epoch = %consensus.core.get_epoch(), "recovered: the nonce is committed");
            consensus.abandon_for_recovery(safety, true);
            safety.recover_with_nonce(consensus.core.get_epoch(), follows_switch);
        }
    }

    pub fn record_journaled_height(&mut self, height: Height) {
        self.journaled_height = self.journaled_height.max(height);
    }

    pub fn get_record_state(&self, live: &LiveEpoch, safety: &SafetyRules) -> RecordState {
        let head = live.consensus.core.get_head();
        if get_recovery_state(live, safety) == RecoveryState::AwaitingNonce {
            RecordState::Missing
        } else if head.round == Round(0)
            && self.journaled_height < head.height
            && safety.get_record().get_progress() <= (live.state.get_epoch(), Round(0))
        {
            RecordState::BeforeBoundary
        } else {
            RecordState::Present
        }
    }

    /// A quorum of the previous set journaled its epoch's last block, so less than 1/3 of it can lack
    /// that block with intact disks. Byzantine members can add less than another 1/3, which must not
    /// stop a quorum in which a member has the block.
    fn has_lost_boundary_votes(&self, state: &EpochState) -> bool {
        let iter_answers =
            |expected| self.answers.values().filter(move |it| it.record_state == expected);
        let indices: BTreeSet<_> =
            iter_answers(RecordState::BeforeBoundary).filter_map(|it| it.previous_index).collect();
        let previous_set = &state.session.dealers;
        let stake = previous_set.sum_stake(indices);
        let quorum_stake = previous_set.get_required_stake(Threshold::TwoThirds);
        stake >= quorum_stake
            || (previous_set.get_total_stake() - stake < quorum_stake
                && iter_answers(RecordState::Present).next().is_none())
    }

    /// The answer is from the current epoch, and its certificates have been adopted.
    pub fn record_answer(
        &mut self,
        sender: Option<ValidatorIndex>,
        challenge: Option<Barrier>,
        answer: Answer,
    ) {
        let sender = sender.filter(|_| challenge == Some(self.challenge));
        self.answers.extend(sender.map(|index| (index, answer)));
    }

    /// The certificates in the answer of `peer` have been adopted, if their epoch is live.
    pub fn record_peer_report(&mut self, peer: &Peer, is_ahead: bool, now: Duration) {
        for identity in peer.get_identities() {
            self.peer_reports.entry(*identity).and_modify(|report| match (is_ahead, *report) {
                (true, PeerReport::Ahead { .. }) => {}
                (true, _) => *report = PeerReport::Ahead { deadline: now + QUORUM_RESUME_DELAY },
                (false, _) => *report = PeerReport::NotAhead,
            });
        }
    }

    /// Notes the highest certified block when a stall begins.
    pub fn detect_stall(&mut self, live: &LiveEpoch, now: Duration) {
        if self.stalled_round.is_none() && self.measure_stall(live, now).is_some() {
            let core = &live.consensus.core;
            let highest = core.get_certificates().highest.get_target();
            // A node that is further behind than a voter can be is catching up.
            let window = live.consensus.get_tuning().voter_window.block_count as u64;
            let block = core.get_block(&highest.block_hash);
            let is_near =
                block.is_some_and(|it| it.header.height.0 <= core.get_head().height.0 + window);
            self.stalled_round =
                Some((highest.epoch, if is_near { highest.round } else { Round(0) }));
        }
    }

    /// Ends the stall, unless `blocks` were certified before it: a leader can withhold their commits
    /// and release them one at a time. `blocks` is empty for a snapshot.
    pub fn record_commit(&mut self, blocks: &[Block], now: Duration) {
        let round = blocks.last().map(|block| (block.header.epoch, block.header.round));
        if round.is_none() || round > self.stalled_round {
            self.end_stall(now);
        }
    }

    pub fn end_stall(&mut self, now: Duration) {
        (self.last_progress_at, self.stalled_round) = (Some(now), None);
        self.answers.clear();
        self.peer_reports.clear();
        self.past_stall_duration += std::mem::take(&mut self.stall_duration);
    }

    /// Returns how long this node has seen no commit, if that is a stall.
    pub fn measure_stall(&self, live: &LiveEpoch, now: Duration) -> Option<Duration> {
        let duration = now.saturating_sub(self.last_progress_at.unwrap_or(self.started_at));
        (duration >= get_stall_timeout(live)).then_some(duration)
    }

    /// Lists the members and the other connected peers to challenge now.
    pub fn list_unanswered_members(
        &mut self,
        live: &LiveEpoch,
        safety: &SafetyRules,
        host: &dyn Host,
    ) -> Vec<PublicKey> {
        let now = host.get_time().monotonic;
        if get_recovery_state(live, safety) != RecoveryState::AwaitingNonceOrQuorum
            || now < self.next_challenge_at
            || self.measure_stall(live, now).is_none()
        {
            return Vec::new();
        }
        self.next_challenge_at = now + CHALLENGE_INTERVAL;
        let members = live.state.get_validators().iter_identities().zip(0..);
        let members = members.filter(|(_, index)| !self.answers.contains_key(index));
        let mut unanswered: BTreeSet<_> = members.map(|(identity, _)| identity).collect();
        let peers = host.list_peers().into_iter();
        let missing = PeerReport::Missing { deadline: now + PEER_ANSWER_TIMEOUT };
        self.peer_reports =
            peers.map(|peer| (peer, *self.peer_reports.get(&peer).unwrap_or(&missing))).collect();
        // Each report of a later history makes the synchronizer ask for it.
        let peers =
            self.peer_reports.iter().filter(|(_, report)| !matches!(report, PeerReport::NotAhead));
        unanswered.extend(peers.map(|(peer, _)| peer));
        unanswered.into_iter().collect()
    }

    pub fn resume_if_stalled(
        &mut self,
        epochs: &mut LiveEpochs,
        safety: &mut SafetyRules,
        keyring: &Keyring,
        host: &dyn Host,
    ) {
        if safety.has_recovered_all_keys() {
            return;
        }
        let now = host.get_time().monotonic;
        self.peer_wait_duration += now.saturating_sub(self.last_peer_wait_at.take().unwrap_or(now));
        epochs.iter().for_each(|live| live.consensus.detect_rollback(safety));
        let live = &epochs.current;
        let Some(stall) = self.measure_stall(live, now) else { return };
        // A joiner cannot resume before its epoch, but its wait counts.
        self.stall_duration = stall;
        // Only a nonce that is younger than the floor can reveal a fork below it.
        if self.nonce_floor != self.floor && !has_reached_floor(epochs, &self.floor) {
            self.nonce = None;
        }
        if get_recovery_state(live, safety) != RecoveryState::AwaitingNonceOrQuorum {
            return;
        }
        let own_answer = Answer {
            record_state: self.get_record_state(live, safety),
            previous_index: keyring.find_membership(&live.state.session.dealers).map(|it| it.index),
        };
        self.answers.extend(live.consensus.get_own_index().map(|index| (index, own_answer)));
        let validators = live.state.get_validators();
        let members = self.answers.iter().filter(|(_, it)| it.record_state != RecordState::Missing);
        let stake = validators.sum_stake(members.map(|(index, _)| *index));
        // Even in a later stall, the running validators get one stall timeout to answer.
        let has_answer_time_elapsed = stall >= QUORUM_RESUME_DELAY.min(2 * get_stall_timeout(live));
        let has_waited =
            has_answer_time_elapsed && self.past_stall_duration + stall >= QUORUM_RESUME_DELAY;
        let have_all_answered = self.answers.len() == validators.get_members().len();
        let has_quorum = stake * 100 >= validators.get_total_stake() * PROMPT_RESUME_PERCENT
            || ((has_waited || have_all_answered)
                && stake >= validators.get_required_stake(Threshold::TwoThirds));
        let is_awaited = |peer: &PublicKey| match self.peer_reports.get(peer) {
            Some(PeerReport::Missing { deadline } | PeerReport::Ahead { deadline }) => {
                now < *deadline
            }
            Some(PeerReport::NotAhead) => false,
            None => true,
        };
        if !has_quorum || (!self.is_launch && now < self.started_at + RECONNECT_DELAY) {
            return;
        }
        if (self.peer_wait_duration < MAX_PEER_WAIT || !has_answer_time_elapsed)
            && host.list_peers().iter().any(is_awaited)
        {
            self.last_peer_wait_at = Some(now);
            return;
        }
        if has_reached_floor(epochs, &self.floor) && !self.has_lost_boundary_votes(&live.state) {
            tracing::info!(
                "recovered: the other validators are stalled too, so resuming from the safety record"
            );
            epochs.iter_mut().for_each(|live| live.consensus.abandon_for_recovery(safety, false));
            safety.resume_from_record();
        } else if !std::mem::replace(&mut self.has_reported_floor, true) {
            let ResumeFloor { epoch, height, .. } = self.floor;
            tracing::warn!(
                %epoch, %height,
                "a quorum is stalled below a signed checkpoint or handoff, so its data directories \
                 may be old: this node does not resume before it has caught up"
            );
        }
    }
}
