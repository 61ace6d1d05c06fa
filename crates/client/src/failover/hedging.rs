//! When to send a transaction to a second node while the first has not responded.
//!
//! Heartbeats reveal a silent node. This policy covers a node that sends them but is cut off from its
//! peers or censors, and one that offers none. A slow response may also mean that the whole chain is
//! slow, and then a hedge only adds load. So a late attempt is hedged once it is *overtaken*: an
//! attempt that started later has been acknowledged. Other hedges are rate-limited.
//!
//! A client that lacks CPU also sees attempts overtaken and heartbeats late, so these hedges and those
//! that replace a failed node share one budget.
//! `journal/decisions/client-failover.md` has the measurements.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

const INITIAL_DELAY: Duration = Duration::from_secs(1);
const MIN_DELAY: Duration = Duration::from_millis(50);
const MAX_DELAY: Duration = Duration::from_secs(3);
/// Samples are spaced in time, so the burst of late responses after a stall counts only once.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
const MIN_SAMPLE_COUNT: usize = 4;
const MAX_SAMPLE_COUNT: usize = 64;
/// The shortest time between two hedges of attempts that are not overtaken.
const SPECULATIVE_HEDGE_INTERVAL: Duration = Duration::from_millis(50);

/// The long-run ratio of acknowledgements to hedges within the budget.
const ACKNOWLEDGEMENTS_PER_HEDGE: usize = 10;
/// Covers a third of the nodes hanging at once at 20,000 submissions/s and 1 s of latency.
const MAX_HEDGE_BURST: usize = 8192;

#[derive(Default)]
pub(super) struct HedgePolicy {
    latencies: VecDeque<Duration>,
    last_sample_at: Option<Instant>,
    delay: Option<Duration>,
    median_latency: Duration,
    newest_acknowledged_start: Option<Instant>,
    /// The same without responses in under half of the median, which are to committed transactions.
    newest_committed_start: Option<Instant>,
    last_speculative_hedge_at: Option<Instant>,
    /// The acknowledgements that would restore the whole budget.
    hedge_debt: usize,
}

/// Sets `last` to `now` and returns true, unless it is less than `interval` ago.
fn acquire_interval(last: &mut Option<Instant>, now: Instant, interval: Duration) -> bool {
    let has_elapsed = last.is_none_or(|last| now >= last + interval);
    if has_elapsed {
        *last = Some(now);
    }
    has_elapsed
}

impl HedgePolicy {
    /// Returns the age at which an attempt is late: 1.25 times the recent 90th percentile.
    pub fn get_delay(&self) -> Duration {
        self.delay.unwrap_or(INITIAL_DELAY)
    }

    pub fn record_acknowledgement(&mut self, started_at: Instant, now: Instant) {
        self.replenish_budget(1);
        self.record_latency(started_at, now);
    }

    pub fn record_latency(&mut self, started_at: Instant, now: Instant) {
        self.newest_acknowledged_start = self.newest_acknowledged_start.max(Some(started_at));
        if 2 * (now - started_at) >= self.median_latency {
            self.newest_committed_start = self.newest_committed_start.max(Some(started_at));
        }
        if !acquire_interval(&mut self.last_sample_at, now, SAMPLE_INTERVAL) {
            return;
        }
        self.latencies.truncate(MAX_SAMPLE_COUNT - 1);
        self.latencies.push_front(now - started_at);
        if self.latencies.len() >= MIN_SAMPLE_COUNT {
            let mut latencies = Vec::from(self.latencies.clone());
            latencies.sort_unstable();
            self.median_latency = latencies[latencies.len() / 2];
            let percentile = latencies[latencies.len() * 9 / 10];
            self.delay = Some((percentile * 5 / 4).clamp(MIN_DELAY, MAX_DELAY));
        }
    }

    pub fn is_overtaken(&self, started_at: Instant) -> bool {
        self.newest_acknowledged_start > Some(started_at)
    }

    /// Returns whether a batch has probably committed, although its node has not responded. Unless that
    /// node `is_slow`, the batch must be late and overtaken by far, as it is not in a general backlog.
    pub fn is_batch_overdue(&self, started_at: Instant, is_slow: bool, now: Instant) -> bool {
        let delay = self.get_delay();
        match is_slow {
            true => self.newest_committed_start > Some(started_at),
            false => {
                now >= started_at + delay
                    && self.newest_committed_start > Some(started_at + delay / 4)
            }
        }
    }

    pub fn replenish_budget(&mut self, acknowledged_count: usize) {
        self.hedge_debt = self.hedge_debt.saturating_sub(acknowledged_count);
    }

    /// Returns whether half of the budget is left. The hedges of batches leave the rest for the replacement
    /// of a failed node, without which a request would wait for its timeout.
    pub fn has_spare_budget(&self) -> bool {
        2 * self.hedge_debt < MAX_HEDGE_BURST * ACKNOWLEDGEMENTS_PER_HEDGE
    }

    pub fn acquire_budget(&mut self, transaction_count: usize) -> bool {
        let has_budget = self.hedge_debt < MAX_HEDGE_BURST * ACKNOWLEDGEMENTS_PER_HEDGE;
        if has_budget {
            self.hedge_debt += transaction_count * ACKNOWLEDGEMENTS_PER_HEDGE;
        }
        has_budget
    }

    pub fn acquire_hedge(&mut self, is_overtaken: bool, now: Instant) -> bool {
        (is_overtaken && self.acquire_budget(1))
            || acquire_interval(
                &mut self.last_speculative_hedge_at,
                now,
                SPECULATIVE_HEDGE_INTERVAL,
            )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_is_overdue_only_once_a_later_one_has_taken_a_usual_time() {
        let (mut policy, start) = (HedgePolicy::default(), Instant::now());
        let get_time = |time_ms| start + Duration::from_millis(time_ms);
        for time_ms in (0..1000).step_by(100) {
            policy.record_latency(get_time(time_ms), get_time(time_ms + 400));
        }
        for (later_start_ms, now_ms, expected) in
            [(1300, 1310, [false; 2]), (1100, 1600, [true, false]), (1200, 1600, [true; 2])]
        {
            policy.record_latency(get_time(later_start_ms), get_time(now_ms));
            let actual = [true, false]
                .map(|is_slow| policy.is_batch_overdue(get_time(1000), is_slow, get_time(now_ms)));
            assert_eq!(actual, expected, "overtaken by the request of {later_start_ms} ms");
        }
    }

    #[test]
    fn the_hedges_of_batches_leave_half_of_the_budget_for_a_failed_node() {
        let mut policy = HedgePolicy::default();
        while policy.has_spare_budget() {
            assert!(policy.acquire_budget(128));
        }
        assert_eq!((0..).take_while(|_| policy.acquire_budget(1)).count(), MAX_HEDGE_BURST / 2);
    }

    #[test]
    fn after_a_burst_each_hedge_costs_ten_acknowledgements() {
        let (mut policy, now) = (HedgePolicy::default(), Instant::now());
        let count_hedges = |policy: &mut HedgePolicy| {
            (0..).take_while(|_| policy.acquire_hedge(true, now)).count()
        };
        // The one above the burst is speculative.
        assert_eq!(count_hedges(&mut policy), MAX_HEDGE_BURST + 1);
        (0..100).for_each(|_| policy.record_acknowledgement(now, now));
        assert_eq!(count_hedges(&mut policy), 10);
    }
}
