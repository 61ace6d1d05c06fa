//! Who collects messages, and when they are sent again. `journal/gate.md` has the measurements.
//!
//! Nothing here affects safety. All delays are multiples of one *step timeout*: the time that a
//! request, some cryptography and the response normally take.

use std::cmp::Reverse;
use std::time::Duration;

use handoff_crypto::hash_parts;
use handoff_types::{Hash, Transport, ValidatorIndex, ValidatorSet};

use crate::context::Local;

/// How many collectors get the first transmission of a message that the gate waits for.
pub(crate) const GATE_FANOUT: usize = 4;
/// The step timeout on a network without delay.
pub(crate) const MIN_STEP_TIMEOUT: Duration = Duration::from_millis(250);
/// Limits how far slow peers can raise the step timeout.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(400);
const MIN_WIDE_AREA_ROUND_TRIP: Duration = Duration::from_millis(30);
const MAX_RESEND_INTERVAL: Duration = Duration::from_secs(2);
/// Between two validators' verifications of the committed transcript.
pub(crate) const VERIFICATION_STAGGER: Duration = Duration::from_millis(6);
pub(crate) const DEFERRAL_FACTOR_AFTER_SWITCH: u32 = 4;
/// Between two validators' computations of a state root.
pub(crate) const CHECKPOINT_STAGGER: Duration = Duration::from_millis(4);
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
///
/// With a session id as the seed, this is the order of that session's aggregators and collectors.
pub fn order_collectors(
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

/// Orders `validators` by descending stake.
pub(crate) fn order_by_stake(validators: &ValidatorSet) -> Vec<ValidatorIndex> {
    let mut order: Vec<_> = (0..validators.get_members().len() as ValidatorIndex).collect();
    order.sort_by_key(|index| Reverse(validators[*index].stake));
    order
}

/// Whether a request for more dealings would take longer than dealing them all at once.
pub(crate) fn is_wide_area(step_timeout: Duration) -> bool {
    step_timeout >= MIN_STEP_TIMEOUT + 2 * MIN_WIDE_AREA_ROUND_TRIP
}

/// The reachable stake that deals unprompted. Nearby validators may share CPUs, so they add only a
/// margin to the dealer threshold. Distant ones add the 1/3 that may be faulty.
pub(crate) fn get_first_dealers_percent(step_timeout: Duration) -> u128 {
    if is_wide_area(step_timeout) { 84 } else { 58 }
}

/// When, after the freeze, the aggregator with `rank` reachable predecessors starts.
///
/// Among nearby validators, the first aggregator gets two step timeouts, because it may have to
/// request dealings. Among distant ones, three start at once: two more candidates cost far less
/// than a timeout. The delay is quadratic so that few aggregators run while the chain is stopped.
/// It is not exponential, because a proposer that tries many freeze blocks can make the first
/// twenty ranks faulty.
pub(crate) fn get_aggregator_delay(rank: usize, step_timeout: Duration) -> Duration {
    let rank = rank as u32;
    let linear_step_count =
        if is_wide_area(step_timeout) { rank.saturating_sub(2) } else { rank + rank.min(1) };
    step_timeout * (linear_step_count + rank * rank / 16)
}

/// How long this node defers work that all of `validators` must do at the same point of the log.
///
/// Nearby validators may share cores, where working all at once would slow the rounds. So they
/// start by descending stake, `interval` apart, which reaches a threshold with the least work.
/// Observers come last. `journal/one-machine-latency.md` has the gain, and the cost to the gate.
pub(crate) fn get_stagger_delay(
    validators: &ValidatorSet,
    interval: Duration,
    local: &Local,
) -> Duration {
    if is_wide_area(local.step_timeout) {
        return Duration::ZERO;
    }
    let (order, member) = (order_by_stake(validators), local.keyring.find_membership(validators));
    let rank = member.and_then(|member| order.iter().position(|index| *index == member.index));
    let step_count = order.len().min(MAX_STAGGER_STEPS);
    interval * (rank.unwrap_or(order.len()) * step_count / order.len()) as u32
}

/// A resend timer whose interval doubles up to [`MAX_RESEND_INTERVAL`]. It is due at first.
#[derive(Default)]
pub(crate) struct Backoff {
    pub deadline: Duration,
    pub attempt_count: u32,
}

impl Backoff {
    /// If the timer is due, restarts it and returns the number of earlier attempts.
    pub fn start_attempt(&mut self, now: Duration, first_interval: Duration) -> Option<u32> {
        if now < self.deadline {
            return None;
        }
        let attempt = self.attempt_count;
        self.deadline = now + (first_interval * double(1, attempt) as u32).min(MAX_RESEND_INTERVAL);
        self.attempt_count = attempt.saturating_add(1);
        Some(attempt)
    }
}

/// Doubles `value` once per attempt, up to a factor that covers the largest validator set.
pub(crate) fn double(value: usize, attempt_count: u32) -> usize {
    value << attempt_count.min(10)
}
