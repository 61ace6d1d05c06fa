//! When a leader's next block is due.
//!
//! Pacing follows commits. The window covers four round trips to a quorum, which is about twice a
//! commit's delay, so without network delay it is one block. When commits are late, the interval
//! grows and the window shrinks: blocks become fewer and larger. A full window slows the leader
//! down without stopping it, since only a new proposal can replace failed aggregators. It is full only
//! once its oldest block is as old as the time that it covers.

use std::time::Duration;

use handoff_types::compute_transfer_time;
use handoff_types::limits::MAX_PAYLOAD_BYTES;

use crate::condition::NetworkCondition;

/// From this mean size, an empty block does not lengthen the next gap, which a standby must wait out.
const MIN_BUSY_BLOCK_BYTES: usize = 512;

/// Returns the time from a block that is not nearly full to the next, at a size of `block_bytes`.
pub(super) fn compute_interval(condition: &NetworkCondition, block_bytes: usize) -> Duration {
    let tuning = &condition.tuning;
    let max_interval = tuning.block_interval * tuning.max_slowdown;
    let loaded_interval = 2 * compute_transfer_time(block_bytes);
    let interval = tuning.block_interval.mul_f64(condition.slowdown);
    let interval = interval.max(loaded_interval.min(max_interval * 3 / 4));
    interval.max((2 * condition.get_queue_delay()).min(max_interval))
}

/// Shortens `interval` so that the next block is at most three quarters full, if transactions keep arriving
/// at `payload_bytes` in each `gap`. Only a full block leaves a backlog.
fn limit_interval(interval: Duration, payload_bytes: usize, gap: Duration) -> Duration {
    if payload_bytes > MAX_PAYLOAD_BYTES / 16 * 15 {
        Duration::ZERO
    } else if payload_bytes > MAX_PAYLOAD_BYTES / 3 {
        interval.min(gap.mul_f64((MAX_PAYLOAD_BYTES * 3 / 4) as f64 / payload_bytes as f64))
    } else {
        interval
    }
}

/// A late proposal counts against its leader with at most this, so one stall replaces no leader.
pub(super) fn get_pace_margin(condition: &NetworkCondition) -> Duration {
    condition.tuning.stage_margin.max(4 * condition.tuning.block_interval)
}

/// Returns how late each proposal may be without counting against its leader.
pub(super) fn compute_pace_allowance(condition: &NetworkCondition) -> Duration {
    get_pace_margin(condition) / 4
        + condition.commit_round_trip
        + 2 * condition.get_queue_delay()
        + compute_transfer_time(2 * condition.block_bytes)
}

#[derive(Clone, Default)]
pub(crate) struct Pacer {
    /// When the next block is due if there is something to propose, and if there is not.
    busy_at: Duration,
    idle_at: Duration,
    /// With this many undecided blocks, the next one waits until `overdue_at`.
    window: usize,
    overdue_at: Duration,
    /// When the last block that was not empty was proposed.
    last_payload_at: Duration,
}

impl Pacer {
    /// Whether a block waits for the previous one's commit, as it does without network delay.
    pub fn is_sequential(&self) -> bool {
        self.window == 1
    }

    /// Returns when the next block is due if there is something to propose, and if there is not.
    pub fn get_due_times(&self, undecided_count: usize) -> [Duration; 2] {
        let min_at = if undecided_count >= self.window { self.overdue_at } else { Duration::ZERO };
        [self.busy_at.max(min_at), self.idle_at.max(min_at)]
    }

    /// Plans the next block after one of `payload_bytes`, and returns the longest gap before it.
    /// The undecided blocks include the new one, and the oldest is `undecided_age` old.
    pub fn plan_next_block(
        &mut self,
        condition: &NetworkCondition,
        payload_bytes: usize,
        (undecided_count, undecided_age): (usize, Duration),
        now: Duration,
    ) -> Duration {
        let tuning = &condition.tuning;
        // A block's packets and pairings cost the same at any size, so large blocks move apart. A small
        // block among large ones precedes a late payload or a backlog.
        let interval = compute_interval(condition, condition.block_bytes.min(payload_bytes));
        let gap = now.saturating_sub(self.last_payload_at);
        let interval = limit_interval(interval, payload_bytes, gap).max(tuning.block_interval);
        let transfer_time = compute_transfer_time(payload_bytes.max(condition.block_bytes));
        let span = 4 * condition.commit_round_trip + transfer_time;
        // A burst of blocks reaches any count before the first of them is late.
        let is_burst = undecided_age + interval < span;
        self.window = if payload_bytes > MAX_PAYLOAD_BYTES * 2 / 3 || is_burst {
            tuning.leader_window.block_count
        } else {
            (span.div_duration_f64(interval) as usize).saturating_add(1)
        };
        if payload_bytes > 0 {
            self.last_payload_at = now;
        }
        // Lateness of up to half an interval does not accumulate.
        let is_on_schedule = (self.busy_at..self.busy_at + interval / 2).contains(&now);
        self.busy_at = if is_on_schedule { self.busy_at } else { now } + interval;
        let is_idle = payload_bytes == 0 && condition.block_bytes < MIN_BUSY_BLOCK_BYTES;
        let idle_gap = if is_idle { tuning.idle_interval } else { Duration::ZERO };
        self.idle_at = self.busy_at.max(now + idle_gap);
        let overdue_gap = 2 * undecided_age / self.window.min(undecided_count).max(1) as u32;
        self.overdue_at = now + overdue_gap.max(condition.get_stage_timeout());
        // The usual size delays each proposal alike. Half of its time is for a late payload.
        let allowance = 2 * condition.get_wake_delay() + transfer_time
            - compute_transfer_time(condition.block_bytes / 3);
        self.get_due_times(undecided_count)[1] - now + allowance
    }
}

#[cfg(test)]
mod tests {
    use handoff_types::Parameters;

    use super::*;
    use crate::TuningProfile;

    #[test]
    fn a_steady_load_gets_evenly_spaced_blocks_and_a_backlog_the_shortest_interval() {
        let tuning = TuningProfile::new(&Parameters::default(), 150, false);
        let condition = NetworkCondition::new(tuning);
        for (transfers_per_ms, expected_ms) in [(120, 75), (155, 61), (250, 38), (600, 25)] {
            let (mut pacer, mut condition) = (Pacer::default(), condition.clone());
            let (mut now, mut gaps_ms) = (Duration::from_secs(1), vec![75]);
            for index in 0..20 {
                let payload_bytes =
                    (gaps_ms[index] * transfers_per_ms * 165).min(MAX_PAYLOAD_BYTES);
                condition.block_bytes = payload_bytes;
                pacer.plan_next_block(&condition, payload_bytes, (1, Duration::ZERO), now);
                gaps_ms.push((pacer.busy_at - now).as_millis() as usize);
                now = pacer.busy_at;
            }
            let is_expected = |gap_ms: &usize| gap_ms.abs_diff(expected_ms) <= 1;
            assert!(gaps_ms[10..].iter().all(is_expected), "{transfers_per_ms}: {gaps_ms:?}");
        }
    }

    /// The figures are those of a leader in US west after a takeover at 100,000 transfers/s.
    #[test]
    fn the_window_delays_a_block_after_a_burst_only_if_a_commit_is_late() {
        let mut condition =
            NetworkCondition::new(TuningProfile::new(&Parameters::default(), 150, false));
        (condition.commit_round_trip, condition.block_bytes) =
            (Duration::from_millis(110), 1200 << 10);
        let now = Duration::from_secs(1);
        for (undecided_age_ms, expected_ms) in [(300, (75, 175)), (520, (400, 500))] {
            let (mut pacer, undecided_age) =
                (Pacer::default(), Duration::from_millis(undecided_age_ms));
            let max_gap = pacer.plan_next_block(&condition, 440_000, (9, undecided_age), now);
            let [busy_at, _] = pacer.get_due_times(9);
            assert_eq!(((busy_at - now).as_millis(), max_gap.as_millis()), expected_ms);
        }
    }
}
