//! Receiving other nodes' streams and inclusion requests.

use std::time::Duration;

use handoff_types::{Hash, HashedTransaction, Payload, TransactionKind, VerifiedTransaction};

use crate::fair_queue::Capacity;
use crate::item::{ItemId, are_all_valid};
use crate::notices::NOTICE_SEPARATOR;
use crate::queue::KnownBlocks;
use crate::{Batch, Class, Conditions, Item, Mempool, Purpose, Route, Segment};

/// A peer's recent inclusion requests. They are forgotten once their items have left the stream and
/// `expires_at` has passed.
pub(crate) struct RecentRequests {
    ids: Vec<ItemId>,
    expires_at: Duration,
    is_staked: bool,
    /// A validator may send two, since its second can precede the commit of its first.
    remaining_count: usize,
}

impl Mempool {
    fn get_capacity(&self, conditions: Conditions) -> Capacity {
        let reserved_bytes = conditions.get_base_credit(&self.tuning);
        Capacity { reserved_bytes, shared_bytes: self.tuning.max_queue_bytes }
    }

    /// Queues a peer's segment for verification.
    pub fn receive_segment(&mut self, route: Route, mut segment: Segment, conditions: Conditions) {
        segment.barriers.retain(|barrier| *barrier != NOTICE_SEPARATOR);
        if route.purpose == Purpose::Adopt {
            let unstaked_count =
                || self.inclusion_requests.values().filter(|requests| !requests.is_staked).count();
            if !route.is_staked
                && unstaked_count() >= self.tuning.max_unstaked_inclusion_request_count
            {
                return;
            }
            let requests =
                self.find_recent_requests(route, conditions.now + conditions.commit_timeout / 2);
            let Some(remaining_count) = requests.remaining_count.checked_sub(1) else { return };
            requests.remaining_count = remaining_count;
            // The counts are indexed by `Class`.
            let mut free_counts = [self.tuning.inclusion_request_length; 4];
            if route.is_staked {
                free_counts[Class::Transfer as usize] =
                    self.tuning.count_requested_transfers(conditions.validator_count);
            }
            segment.transactions.retain(|transaction| {
                let count = &mut free_counts[Class::from_transaction(transaction) as usize];
                std::mem::replace(count, count.saturating_sub(1)) > 0
            });
            segment.barriers.truncate(self.tuning.inclusion_request_length);
            // These are the peer's adopted transfers, whose inclusion their origin requests.
            segment.urgent.clear();
        }
        // Execution skips a transaction that expires too late, so it would occupy a block without a
        // fee. Only validators get the margin for clocks, since an omission makes them complain.
        let excluded_ms = if route.is_staked { 0 } else { conditions.max_clock_drift_ms };
        let mut max_expiry_ms = conditions.max_expiry_ms.saturating_sub(excluded_ms);
        if route.purpose == Purpose::Adopt {
            max_expiry_ms = max_expiry_ms.min(conditions.get_stream_expiry_limit_ms());
        }
        for transactions in [&mut segment.urgent, &mut segment.transactions] {
            transactions.retain(|transaction| transaction.body.expires_at_ms <= max_expiry_ms);
        }
        self.unverified_queue.add_segment(
            route,
            segment,
            self.get_capacity(conditions),
            conditions.now,
        );
    }

    pub(crate) fn remove_completed_inclusion_requests(&mut self, now: Duration) {
        self.inclusion_requests.retain(|_, requests| {
            now < requests.expires_at || requests.ids.iter().any(|id| self.stream.contains(id))
        });
    }

    /// Returns the next items to verify.
    pub fn take_verification_job(
        &mut self,
        conditions: Conditions,
    ) -> Vec<Batch<HashedTransaction>> {
        // A proposer that is behind keeps no copy of what a block has. If that block is orphaned, the
        // origin resends the item.
        let has_backlog = self.unverified_queue.count_items() > self.tuning.max_job_length;
        let (state, proposed) = (conditions.state, &self.proposed);
        self.unverified_queue.take_job(&self.chain_id, conditions.now, |batch| {
            let Batch { lane_id: (route, class), barriers, transactions } = batch;
            let is_needed = |id: ItemId| match route.purpose {
                Purpose::Propose if !has_backlog => !proposed.has_held_item(&id),
                _ => !proposed.contains(&id),
            };
            barriers.retain(|barrier| is_needed((*barrier).into()));
            // A block takes the front of a stream, so a batch with neither end in one has almost never
            // another item there. The look-up after the verification finds those.
            let is_new = |hashed: &HashedTransaction| is_needed(hashed.get_id().into());
            if route.purpose != Purpose::Propose
                || !transactions.first().into_iter().chain(transactions.last()).all(is_new)
            {
                transactions.retain(is_new);
            }
            // With a fee, filling a payload checks each transaction against the state. A second check
            // would cost as much again, and a validator has just made one. Any other action may be of a
            // later version, which no block of this epoch may contain.
            let is_checked_later = |hashed: &HashedTransaction| {
                let transfer = hashed.get_transaction();
                (route.purpose, route.is_staked, *class)
                    == (Purpose::Propose, true, Class::Transfer)
                    && transfer.get_kind() == TransactionKind::Transfer
                    && state.get_cost(transfer).is_some()
            };
            if transactions.first().is_some_and(is_checked_later)
                || !are_all_valid(state, transactions.iter())
            {
                transactions.retain(|hashed| {
                    is_checked_later(hashed)
                        || Item::Transaction(hashed).check_validity(state).is_ok()
                });
            }
        })
    }

    /// Takes a batch from the verifier, and returns it if this node should relay it.
    pub fn receive_verified(
        &mut self,
        batch: Batch<VerifiedTransaction>,
        conditions: Conditions,
    ) -> Option<Batch<VerifiedTransaction>> {
        let (route, _) = batch.lane_id;
        self.unverified_queue.record_valid(&route.peer, batch.transactions.len());
        match route.purpose {
            Purpose::Relay => return Some(batch),
            Purpose::Propose => self.enqueue_batch(batch, conditions),
            Purpose::Adopt => self.adopt_items(route, batch.into_items(), conditions.now),
        }
        None
    }

    /// `expires_at` applies if the peer has no recent inclusion request.
    fn find_recent_requests(
        &mut self,
        Route { peer, is_staked, .. }: Route,
        expires_at: Duration,
    ) -> &mut RecentRequests {
        let remaining_count = 1 + usize::from(is_staked);
        self.inclusion_requests.entry(peer).or_insert(RecentRequests {
            ids: Vec::new(),
            expires_at,
            is_staked,
            remaining_count,
        })
    }

    fn adopt_items(&mut self, route: Route, items: impl Iterator<Item = Item>, now: Duration) {
        for item in items {
            self.find_recent_requests(route, now).ids.push(item.get_id());
            self.stream.add_item(item, false, now);
        }
    }

    /// Queues items for this node's own proposals.
    pub fn enqueue_items(
        &mut self,
        route: Route,
        items: impl IntoIterator<Item = (Class, Item)>,
        conditions: Conditions,
    ) {
        let mut items = items.into_iter().peekable();
        while let Some(&(class, _)) = items.peek() {
            let (barriers, transactions) = Default::default();
            let mut batch = Batch { lane_id: (route, class), barriers, transactions };
            let max_count = if class == Class::Transfer { items.size_hint().0 } else { 0 };
            batch.transactions.reserve_exact(max_count.min(self.tuning.max_job_length));
            while batch.transactions.len() < self.tuning.max_job_length
                && let Some((_, item)) = items.next_if(|(other, _)| *other == class)
            {
                match item {
                    Item::Barrier(barrier) => batch.barriers.push(barrier),
                    Item::Transaction(transaction) => batch.transactions.push(transaction),
                }
            }
            self.enqueue_batch(batch, conditions);
        }
    }

    fn enqueue_batch(&mut self, mut batch: Batch<VerifiedTransaction>, conditions: Conditions) {
        self.proposed.hold_items(&mut batch);
        self.queue.add_batch(batch, self.get_capacity(conditions), conditions.now);
    }

    /// Whether a proposal would probably have an item in it.
    pub fn has_payload(&self) -> bool {
        self.count_queued() > 0
    }

    /// Returns the number of verified items that wait for a block.
    pub fn count_queued(&self) -> usize {
        self.queue.count_items()
    }

    /// Moves queued items to `payload`, which stays within `max_bytes`. Returns the digests of the
    /// transactions.
    pub fn fill_payload(
        &mut self,
        payload: &mut Payload,
        max_bytes: usize,
        conditions: Conditions,
    ) -> Vec<Hash> {
        self.budget.begin_payload(&self.proposed, &self.chain_id, conditions);
        let blocks = KnownBlocks {
            proposed: &mut self.proposed,
            budget: &mut self.budget,
            exhausted_senders: &mut self.exhausted_senders,
            committed_at: self.arrivals.committed_at,
        };
        self.queue.fill_payload(payload, max_bytes, blocks, conditions)
    }
}
