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
    newest_acknowledged_start: Option<Instant>,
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
        self.newest_acknowledged_start = self.newest_acknowledged_start.max(Some(started_at));
        self.replenish_budget(1);
        if !acquire_interval(&mut self.last_sample_at, now, SAMPLE_INTERVAL) {
            return;
        }
        self.latencies.truncate(MAX_SAMPLE_COUNT - 1);
        self.latencies.push_front(now - started_at);
        if self.latencies.len() >= MIN_SAMPLE_COUNT {
            let mut latencies = Vec::from(self.latencies.clone());
            let index = latencies.len() * 9 / 10;
            let percentile = *latencies.select_nth_unstable(index).1;
            self.delay = Some((percentile * 5 / 4).clamp(MIN_DELAY, MAX_DELAY));
        }
    }

    pub fn is_overtaken(&self, started_at: Instant) -> bool {
        self.newest_acknowledged_start > Some(started_at)
    }

    pub fn replenish_budget(&mut self, acknowledged_count: usize) {
        self.hedge_debt = self.hedge_debt.saturating_sub(acknowledged_count);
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
