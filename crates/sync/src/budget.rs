//! Rate limits on the work that peers cause.
//!
//! Each validator has its own budget. All other peers share one, because anyone can create
//! identities. Memory holds one entry for each budget that is not full.

use std::collections::BTreeMap;
use std::time::Duration;

use handoff_types::PublicKey;

/// The identity key by which a validator set names a peer, or `None` for every other peer.
pub type BudgetKey = Option<PublicKey>;

/// Each budget refills by one second in each second.
pub struct Budgets<K = BudgetKey> {
    max_burst: Duration,
    /// When each budget is full again.
    refill_times: BTreeMap<K, Duration>,
}

impl<K: Ord> Budgets<K> {
    pub fn new(max_burst: Duration) -> Self {
        Self { max_burst, refill_times: BTreeMap::new() }
    }

    pub fn is_exhausted(&self, key: K, now: Duration) -> bool {
        self.refill_times.get(&key).is_some_and(|refill_time| *refill_time > now + self.max_burst)
    }

    pub fn charge_cost(&mut self, key: K, cost: Duration, now: Duration) {
        let refill_time = self.refill_times.entry(key).or_default();
        *refill_time = now.max(*refill_time) + cost;
    }

    /// Makes the budget of `key` full again at `deadline` at the latest.
    pub fn limit_refill_time(&mut self, key: K, deadline: Duration) {
        self.refill_times
            .entry(key)
            .and_modify(|refill_time| *refill_time = deadline.min(*refill_time));
    }

    /// Counts the budgets that are not full.
    pub fn count_active_budgets(&self) -> usize {
        self.refill_times.len()
    }

    pub fn refill_budget(&mut self, key: K) {
        self.refill_times.remove(&key);
    }

    pub fn remove_full_budgets(&mut self, now: Duration) {
        self.refill_times.retain(|_, refill_time| *refill_time > now);
    }
}
