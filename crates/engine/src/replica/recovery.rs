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

use std::collections::BTreeMap;
use std::time::Duration;

use handoff_consensus::Consensus;
use handoff_signer::SafetyRules;
use handoff_types::{Barrier, PublicKey, Randomness, Threshold, ValidatorIndex};

use super::epochs::{LiveEpoch, LiveEpochs};
use super::progress::Progress;
use crate::RecoveryState;

const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// An absent validator gets this long to deliver a certificate that shows this node's record to be old.
const QUORUM_RESUME_DELAY: Duration = Duration::from_secs(30);
const PROMPT_RESUME_PERCENT: u128 = 90;
const CHALLENGE_INTERVAL: Duration = Duration::from_millis(400);

pub(super) struct Recovery {
    pub challenge: Barrier,
    pub started_at: Duration,
    /// The barrier that ends the recovery. It is younger than every key in the key file.
    pub nonce: Option<Barrier>,
    /// Whether each member that sees no commits has a record.
    answers: BTreeMap<ValidatorIndex, bool>,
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

impl Recovery {
    pub fn new(randomness: &mut Randomness) -> Self {
        Self {
            challenge: Barrier(randomness.sample_bytes()),
            started_at: Duration::ZERO,
            nonce: None,
            answers: BTreeMap::new(),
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

    /// Ends the stall, because this node has seen a commit.
    pub fn clear_answers(&mut self) {
        self.answers.clear();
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

    /// Lists the members to challenge now.
    pub fn list_unanswered_members(
        &mut self,
        live: &LiveEpoch,
        safety: &SafetyRules,
        progress: &Progress,
        now: Duration,
    ) -> Vec<PublicKey> {
        if get_recovery_state(live, safety) != RecoveryState::AwaitingNonceOrQuorum
            || now < self.next_challenge_at
            || self.measure_stall(live, progress, now).is_none()
        {
            return Vec::new();
        }
        self.next_challenge_at = now + CHALLENGE_INTERVAL;
        let members = live.state.get_validators().iter_identities().zip(0..);
        members
            .filter(|(_, index)| !self.answers.contains_key(index))
            .map(|(identity, _)| identity)
            .collect()
    }

    pub fn resume_if_stalled(
        &mut self,
        epochs: &mut LiveEpochs,
        safety: &mut SafetyRules,
        progress: &Progress,
        now: Duration,
    ) {
        if safety.has_recovered_all_keys() {
            return;
        }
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
        let has_waited = self.past_stall_duration + stall >= QUORUM_RESUME_DELAY
            && stall >= QUORUM_RESUME_DELAY.min(2 * get_stall_timeout(live));
        let have_all_answered = self.answers.len() == validators.get_members().len();
        if stake * 100 >= validators.get_total_stake() * PROMPT_RESUME_PERCENT
            || ((has_waited || have_all_answered)
                && stake >= validators.get_required_stake(Threshold::TwoThirds))
        {
            tracing::info!(
                "recovered: the other validators are stalled too, so resuming from the safety record"
            );
            epochs.iter_mut().for_each(|live| live.consensus.abandon_for_recovery(safety, false));
            safety.resume_from_record();
        }
    }
}
