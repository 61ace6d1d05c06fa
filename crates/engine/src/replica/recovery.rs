//! The end of a recovery.
//!
//! A node cannot always tell that its disk is old, so every start, and every key that arrives later,
//! begins a recovery. It normally ends when a barrier that was sampled since then commits. If too
//! many nodes restart for anything to commit, a node resumes from its safety record instead,
//! provided that all of the following hold:
//!
//! - The record covers its key, and nothing has shown the record to be old.
//! - It has seen no commit for [`STALL_TIMEOUT`].
//! - Validators have answered its challenge in the same epoch, have a record, and see no commits
//!   either. With this node they hold 90% of stake. More than 2/3 suffices once all others have
//!   answered that they have no record, or after stalls of [`QUORUM_RESUME_DELAY`] in total.
//! - It has adopted the certificates in those answers, none of which has a signature that its
//!   record lacks.
//! - Any peer may know a later history, so each has had time to connect and to answer, and one that
//!   reports a later epoch has had [`QUORUM_RESUME_DELAY`] to prove it.
//! - It has reached its [`ResumeFloor`], however long that takes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use handoff_consensus::Consensus;
use handoff_signer::SafetyRules;
use handoff_types::{
    Barrier, Epoch, Height, Peer, PublicKey, Randomness, ResumeFloor, Threshold, ValidatorIndex,
};

use super::epochs::{LiveEpoch, LiveEpochs};
use super::progress::Progress;
use crate::{Host, RecoveryState};

const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// An absent validator gets this long to deliver a certificate that shows this node's record to be old.
const QUORUM_RESUME_DELAY: Duration = Duration::from_secs(30);
const PROMPT_RESUME_PERCENT: u128 = 90;
const CHALLENGE_INTERVAL: Duration = Duration::from_millis(400);
/// A running peer dials again within 3 s. This node cannot dial one that is in no set.
const RECONNECT_DELAY: Duration = Duration::from_millis(3500);
/// A connected peer that does not answer delays the resumption by at most this much.
const PEER_ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct Recovery {
    pub challenge: Barrier,
    pub started_at: Duration,
    /// The barrier that ends the recovery. It is younger than every key in the key file.
    pub nonce: Option<Barrier>,
    /// Whether each member that sees no commits has a record.
    answers: BTreeMap<ValidatorIndex, bool>,
    /// The peers that were connected at the last challenge, each with the epoch of its answer.
    peer_epochs: BTreeMap<PublicKey, Option<Epoch>>,
    pub floor: ResumeFloor,
    has_reported_floor: bool,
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
    STALL_TIMEOUT.max(2 * live.consensus.get_base_timeout())
}

/// A certified block suffices, since a power loss can erase every node's record of its commit.
fn has_reached_floor(epochs: &LiveEpochs, floor: ResumeFloor) -> bool {
    epochs.current.state.get_epoch() >= floor.epoch
        && epochs.iter().all(|live| {
            let core = &live.consensus.core;
            let block = core.get_block(&core.get_certificates().highest.get_target().block_hash);
            let height = block.map_or(core.get_head().height, |block| block.header.height);
            height >= floor.height
                || live.state.get_next_epoch().is_some_and(|(_, boundary)| height >= boundary)
        })
}

impl Recovery {
    pub fn new(randomness: &mut Randomness) -> Self {
        Self {
            challenge: Barrier(randomness.sample_bytes()),
            started_at: Duration::ZERO,
            nonce: None,
            answers: BTreeMap::new(),
            peer_epochs: BTreeMap::new(),
            floor: ResumeFloor::default(),
            has_reported_floor: false,
            past_stall_duration: Duration::ZERO,
            stall_duration: Duration::ZERO,
            next_challenge_at: Duration::ZERO,
        }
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
        self.nonce.is_none().then(|| *self.nonce.insert(Barrier(randomness.sample_bytes())))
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

    /// The answer is from the current epoch, and its certificates have been adopted.
    pub fn record_answer(
        &mut self,
        sender: Option<ValidatorIndex>,
        challenge: Option<Barrier>,
        has_record: bool,
    ) {
        let sender = sender.filter(|_| challenge == Some(self.challenge));
        self.answers.extend(sender.map(|index| (index, has_record)));
    }

    /// The certificates in the answer of `peer` have been adopted, if `epoch` is live.
    pub fn record_peer_epoch(&mut self, peer: &Peer, epoch: Epoch) {
        for identity in peer.get_identities() {
            self.peer_epochs.entry(*identity).and_modify(|answer| *answer = Some(epoch));
        }
    }

    /// Ends the stall, because this node has seen a commit.
    pub fn clear_answers(&mut self) {
        self.answers.clear();
        self.peer_epochs.clear();
        self.past_stall_duration += std::mem::take(&mut self.stall_duration);
    }

    /// Returns how long this node has seen no commit, if that is a stall.
    pub fn measure_stall(
        &self,
        live: &LiveEpoch,
        progress: &Progress,
        now: Duration,
    ) -> Option<Duration> {
        let duration = now.saturating_sub(progress.last_commit_at.unwrap_or(self.started_at));
        (duration >= get_stall_timeout(live)).then_some(duration)
    }

    /// Lists the members and the other connected peers to challenge now.
    pub fn list_unanswered_members(
        &mut self,
        live: &LiveEpoch,
        safety: &SafetyRules,
        progress: &Progress,
        host: &dyn Host,
    ) -> Vec<PublicKey> {
        let now = host.get_time().monotonic;
        if get_recovery_state(live, safety) != RecoveryState::AwaitingNonceOrQuorum
            || now < self.next_challenge_at
            || self.measure_stall(live, progress, now).is_none()
        {
            return Vec::new();
        }
        self.next_challenge_at = now + CHALLENGE_INTERVAL;
        let members = live.state.get_validators().iter_identities().zip(0..);
        let members = members.filter(|(_, index)| !self.answers.contains_key(index));
        let mut unanswered: BTreeSet<_> = members.map(|(identity, _)| identity).collect();
        let peers = host.list_peers().into_iter();
        self.peer_epochs = peers.map(|peer| (peer, self.find_peer_epoch(&peer))).collect();
        let peers = self.peer_epochs.iter().filter(|(_, epoch)| epoch.is_none());
        unanswered.extend(peers.map(|(peer, _)| peer));
        unanswered.into_iter().collect()
    }

    fn find_peer_epoch(&self, peer: &PublicKey) -> Option<Epoch> {
        *self.peer_epochs.get(peer)?
    }

    pub fn resume_if_stalled(
        &mut self,
        epochs: &mut LiveEpochs,
        safety: &mut SafetyRules,
        progress: &Progress,
        host: &dyn Host,
    ) {
        if safety.has_recovered_all_keys() {
            return;
        }
        let now = host.get_time().monotonic;
        epochs.iter().for_each(|live| live.consensus.detect_rollback(safety));
        let live = &epochs.current;
        let Some(stall) = self.measure_stall(live, progress, now) else { return };
        // A joiner cannot resume before its epoch, but its wait counts.
        self.stall_duration = stall;
        if get_recovery_state(live, safety) != RecoveryState::AwaitingNonceOrQuorum {
            return;
        }
        self.answers.extend(live.consensus.get_own_index().map(|index| (index, true)));
        let validators = live.state.get_validators();
        let members = self.answers.iter().filter(|(_, has_record)| **has_record);
        let stake = validators.sum_stake(members.map(|(index, _)| *index));
        // Even in a later stall, the running validators get one stall timeout to answer.
        let has_waited = |delay: Duration| {
            self.past_stall_duration + stall >= delay
                && stall >= delay.min(2 * get_stall_timeout(live))
        };
        let have_all_answered = self.answers.len() == validators.get_members().len();
        let has_quorum = stake * 100 >= validators.get_total_stake() * PROMPT_RESUME_PERCENT
            || ((has_waited(QUORUM_RESUME_DELAY) || have_all_answered)
                && stake >= validators.get_required_stake(Threshold::TwoThirds));
        let is_launch = live.consensus.core.get_head().height == Height(0);
        let is_awaited = |peer: &PublicKey| match self.find_peer_epoch(peer) {
            Some(epoch) => epoch > live.state.get_epoch() && !has_waited(QUORUM_RESUME_DELAY),
            None => !has_waited(PEER_ANSWER_TIMEOUT),
        };
        if !has_quorum
            || (!is_launch && now < self.started_at + RECONNECT_DELAY)
            || host.list_peers().iter().any(is_awaited)
        {
            return;
        }
        if has_reached_floor(epochs, self.floor) {
            tracing::info!(
                "recovered: the other validators are stalled too, so resuming from the safety record"
            );
            epochs.iter_mut().for_each(|live| live.consensus.abandon_for_recovery(safety, false));
            safety.resume_from_record();
        } else if !std::mem::replace(&mut self.has_reported_floor, true) {
            let ResumeFloor { epoch, height } = self.floor;
            tracing::warn!(
                %epoch, %height,
                "a quorum is stalled below a signed checkpoint or handoff, so its data directories \
                 may be old: this node does not resume before it has caught up"
            );
        }
    }
}
