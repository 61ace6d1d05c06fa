//! Rate limits on the work that peers cause.
//!
//! Each validator has its own budget. All other peers share one, because anyone can create
//! identities. Memory holds one entry for each budget that is not full.

use std::collections::BTreeMap;
use std::time::Duration;

use handoff_types::{PublicKey, TokenBucket};

/// The identity key by which a validator set names a peer, or `None` for every other peer.
pub type BudgetKey = Option<PublicKey>;

/// Each budget refills by one second in each second.
pub struct Budgets<K = BudgetKey> {
    max_burst: Duration,
    buckets: BTreeMap<K, TokenBucket>,
}

impl<K: Ord> Budgets<K> {
    pub fn new(max_burst: Duration) -> Self {
        Self { max_burst, buckets: BTreeMap::new() }
    }

    pub fn is_exhausted(&self, key: K, now: Duration) -> bool {
        self.buckets.get(&key).is_some_and(|bucket| bucket.get_deficit(now) > self.max_burst)
    }

    pub fn charge_cost(&mut self, key: K, cost: Duration, now: Duration) {
        self.buckets.entry(key).or_default().charge_cost(cost, now);
    }

    /// Makes the budget of `key` full again at `deadline` at the latest.
    pub fn limit_refill_time(&mut self, key: K, deadline: Duration) {
        self.buckets.entry(key).and_modify(|bucket| bucket.limit_refill_time(deadline));
    }

    /// Counts the budgets that are not full.
    pub fn count_active_budgets(&self) -> usize {
        self.buckets.len()
    }

    pub fn refill_budget(&mut self, key: K) {
        self.buckets.remove(&key);
    }

    pub fn remove_full_budgets(&mut self, now: Duration) {
        self.buckets.retain(|_, bucket| !bucket.is_full(now));
    }
}
