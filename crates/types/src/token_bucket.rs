//! The rate limiter of the work that peers cause.

use std::time::Duration;

/// A token bucket whose tokens are time: it refills by one second in each second. The caller converts
/// its unit of work to a cost. It is stored as the time at which it is full again.
#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket {
    refilled_at: Duration,
}

impl TokenBucket {
    /// Returns the time that the bucket needs to be full again.
    pub fn get_deficit(&self, now: Duration) -> Duration {
        self.refilled_at.saturating_sub(now)
    }

    pub fn is_full(&self, now: Duration) -> bool {
        self.refilled_at <= now
    }

    pub fn charge_cost(&mut self, cost: Duration, now: Duration) {
        self.refilled_at = now.max(self.refilled_at) + cost;
    }

    /// Charges `cost` unless the deficit has reached `max_burst`. Returns whether it did.
    pub fn try_charge_cost(&mut self, cost: Duration, max_burst: Duration, now: Duration) -> bool {
        let has_capacity = self.get_deficit(now) < max_burst;
        if has_capacity {
            self.charge_cost(cost, now);
        }
        has_capacity
    }

    pub fn refund_cost(&mut self, cost: Duration) {
        self.refilled_at = self.refilled_at.saturating_sub(cost);
    }

    /// Makes the bucket full again at `deadline` at the latest.
    pub fn limit_refill_time(&mut self, deadline: Duration) {
        self.refilled_at = self.refilled_at.min(deadline);
    }
}
