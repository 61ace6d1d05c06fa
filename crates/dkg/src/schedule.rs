//! Who collects messages, and when they are sent again. `journal/decisions/gate.md` and
//! `journal/decisions/ready-before-endorsement.md` have the measurements.
//!
//! Nothing here affects safety. All delays are multiples of one *step timeout*: the time that a
//! request, some cryptography and the response normally take.

use std::time::Duration;

use handoff_crypto::hash_parts;
use handoff_types::limits::MAX_VALIDATORS;
use handoff_types::{
    Backoff, EpochState, Hash, ReconfigurationCommand, Threshold, Transport, ValidatorIndex,
    ValidatorSet, planted_bug,
};

use crate::Event;
use crate::context::{Context, Local};

/// How many collectors get the first transmission of a message that the gate waits for.
pub(crate) const GATE_FANOUT: usize = 4;
/// The step timeout on a network without delay.
pub(crate) const MIN_STEP_TIMEOUT: Duration = Duration::from_millis(250);
/// Limits how far slow peers can raise the step timeout.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(400);
const MAX_RESEND_INTERVAL: Duration = Duration::from_secs(2);
/// An older `Ready` enters no command until its sender repeats it, and is not repeated without a new
/// signature. This exceeds several resend intervals, so that a quorum's responses fit despite losses.
pub(crate) const MAX_READY_AGE: Duration = Duration::from_secs(10);
/// How many aggregators start at the freeze.
const FIRST_AGGREGATOR_COUNT: u32 = 3;
/// How many of the first collectors are chosen for their location. Faulty validators can bias that
/// choice, so it leaves one of the first aggregators to be sampled from the whole set.
const CENTRAL_COLLECTOR_COUNT: usize = FIRST_AGGREGATOR_COUNT as usize - 1;
/// A *small* validator holds less than this fraction of its set's stake. All of them together hold
/// less than 1/4.
const SMALL_STAKE_DIVISOR: u128 = 4 * MAX_VALIDATORS as u128;
/// A larger set shares these steps, so that its delays are no longer.
const MAX_STAGGER_STEPS: usize = 150;

/// Adds two round trips to [`MIN_STEP_TIMEOUT`], at the upper quartile of connected validators.
pub(crate) fn estimate_step_timeout(
    validators: &ValidatorSet,
    transport: &dyn Transport,
) -> Duration {
    let mut round_trips: Vec<_> =
        validators.iter_identities().filter_map(|peer| transport.get_round_trip(&peer)).collect();
    round_trips.sort_unstable();
    let round_trip = round_trips.get(round_trips.len() * 3 / 4).copied().unwrap_or_default();
    MIN_STEP_TIMEOUT + 2 * round_trip.min(MAX_ROUND_TRIP)
}

/// Samples all of `validators` without replacement, with probability proportional to stake.
pub(crate) fn order_collectors(
    validators: &ValidatorSet,
    seed: Hash,
) -> impl Iterator<Item = ValidatorIndex> {
    let mut stakes: Vec<_> =
        validators.get_members().iter().map(|member| u128::from(member.stake.0)).collect();
    let mut remaining_stake = validators.get_total_stake();
    (0..stakes.len() as u64).filter_map(move |draw| {
        let Hash(digest) = hash_parts(&[b"handoff/collector/v1", &seed.0, &draw.to_le_bytes()]);
        let sample = u128::from_le_bytes(*digest.first_chunk()?) % remaining_stake;
        let mut cumulative_stake = 0;
        let index = stakes.iter().position(|stake| {
            cumulative_stake += stake;
            cumulative_stake > sample
        })?;
        remaining_stake -= std::mem::take(&mut stakes[index]);
        Some(index as ValidatorIndex)
    })
}

/// Orders the validators of `view` as collectors of the messages that the gate waits for. With a
/// session id as `seed`, this is the order of that session's aggregators.
///
/// The first two are preferred leaders, which are near the leader and a quorum. They are not *large*,
/// that is, among the largest validators that together hold at most 1/3 of the stake. So one of them
/// runs even if the leader and all large validators stop.
pub fn order_gate_collectors(view: &EpochState, seed: Hash) -> Vec<ValidatorIndex> {
    let validators = view.get_validators();
    let stake_order = validators.order_by_stake();
    let large_count = count_largest(validators, Threshold::OneThird) - 1;
    let max_stake = validators[stake_order[large_count]].stake;
    let sampled: Vec<_> = order_collectors(validators, seed).collect();
    let mut central = sampled.clone();
    central.sort_by_key(|index| {
        let is_preferred = view.get_preferred_leaders().binary_search(index).is_ok();
        (is_small(validators, *index), validators[*index].stake > max_stake, !is_preferred)
    });
    central.truncate(CENTRAL_COLLECTOR_COUNT);
    let others = sampled.iter().filter(|index| !central.contains(index));
    central.iter().chain(others).copied().collect()
}

/// Returns the least number of validators whose stake exceeds `threshold`.
fn count_largest(validators: &ValidatorSet, threshold: Threshold) -> usize {
    let mut stake = 0;
    let needed = validators.order_by_stake().into_iter().take_while(|index| {
        let is_needed = stake < validators.get_required_stake(threshold);
        stake += validators.sum_stake([*index]);
        is_needed
    });
    needed.count()
}

/// Whether the validator has so little stake that its input is examined only when it is needed.
pub(crate) fn is_small(validators: &ValidatorSet, index: ValidatorIndex) -> bool {
    validators.sum_stake([index]) * SMALL_STAKE_DIVISOR < validators.get_total_stake()
}

/// When, after the freeze, the aggregator with `rank` reachable predecessors starts.
///
/// Several start at once, so that a silent one costs no timeout. The delay is quadratic so that few
/// aggregators run while the chain is stopped. It is not exponential, because a proposer that tries
/// many freeze blocks can make the first twenty ranks faulty.
pub(crate) fn get_aggregator_delay(rank: usize, local: &Local) -> Duration {
    let rank = rank as u32;
    let linear_step_count =
        local.profile.steps_per_rank * (rank + 1).saturating_sub(FIRST_AGGREGATOR_COUNT);
    local.step_timeout * (linear_step_count + rank * rank / 16)
}

/// How long an aggregator with enough dealings waits for a predecessor's candidate before it sums
/// them.
pub(crate) fn get_sum_delay(rank: usize, local: &Local) -> Duration {
    let predecessor_count = (rank as u32).min(FIRST_AGGREGATOR_COUNT);
    local.step_timeout * predecessor_count * local.profile.sum_delay_percent / 100
}

/// How long this node defers work that all of `validators` must do at the same point of the log.
///
/// They start by descending stake, `interval` apart, which reaches a threshold with the least work.
/// Observers come last. `journal/measurements/one-machine-latency.md` has the gain, and the cost to the gate.
pub(crate) fn get_stagger_delay(
    validators: &ValidatorSet,
    interval: Duration,
    local: &Local,
) -> Duration {
    let (order, member) = (validators.order_by_stake(), local.keyring.find_membership(validators));
    let rank = member.and_then(|member| order.iter().position(|index| *index == member.index));
    let step_count = order.len().min(MAX_STAGGER_STEPS);
    interval * (rank.unwrap_or(order.len()) * step_count / order.len()) as u32
}

/// How long this node defers the verification of a committed transcript that it has not seen.
///
/// The largest 2/3 of stake suffices for the switch and the first checkpoint, so it does not wait.
pub(crate) fn get_verification_delay(validators: &ValidatorSet, local: &Local) -> Duration {
    let member_count = validators.get_members().len();
    let quorum_count = count_largest(validators, Threshold::TwoThirds);
    let skipped_count = quorum_count * member_count.min(MAX_STAGGER_STEPS) / member_count;
    get_stagger_delay(validators, local.profile.verification_stagger, local)
        .saturating_sub(local.profile.verification_stagger * skipped_count as u32)
}

/// A resend timer whose interval doubles up to [`MAX_RESEND_INTERVAL`]. It is due at first.
#[derive(Default)]
pub(crate) struct ResendTimer {
    pub deadline: Duration,
    pub attempt_count: u32,
}

impl ResendTimer {
    /// If the timer is due, restarts it and returns the number of earlier attempts.
    pub fn start_attempt(&mut self, context: &Context, first_interval: Duration) -> Option<u32> {
        let now = context.now;
        if !context.has_expired(self.deadline) {
            return None;
        }
        let attempt = self.attempt_count;
        self.deadline = now + Backoff::new(first_interval, MAX_RESEND_INTERVAL).get_delay(attempt);
        self.attempt_count = attempt.saturating_add(1);
        (attempt == 0 || !planted_bug!("dkg-message-sent-once")).then_some(attempt)
    }
}

/// A verified command, which is emitted with backoff until its phase ends.
pub(crate) struct PendingCommand {
    command: ReconfigurationCommand,
    resend_timer: ResendTimer,
}

impl PendingCommand {
    pub fn new(command: ReconfigurationCommand) -> Self {
        Self { command, resend_timer: ResendTimer::default() }
    }

    pub fn emit_if_due(&mut self, context: &mut Context) {
        if self.resend_timer.start_attempt(context, 2 * context.local.step_timeout).is_some() {
            context.local.events.push(Event::Step(self.command.clone()));
        }
    }
}

/// Doubles `value` once per attempt, up to a factor that covers the largest validator set.
pub(crate) fn double(value: usize, attempt_count: u32) -> usize {
    value << attempt_count.min(10)
}
