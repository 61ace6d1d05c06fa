//! A first-in, first-out queue of items, which keeps each batch in the allocation that it arrived in.
//!
//! A copy of a transaction into new memory costs about as much as its hash, so a push copies none.

use std::collections::VecDeque;
use std::time::Duration;

use handoff_types::{Barrier, Transaction};

use crate::item::{BARRIER_WEIGHT, Weights};
use crate::{Batch, Item};

/// An allocation is shrunk once its items fill less than this fraction of it.
const MAX_SPARSENESS: usize = 4;

/// The remaining items of one batch. The barriers come first.
struct Chunk<T> {
    barriers: VecDeque<Barrier>,
    transactions: VecDeque<T>,
    queued_at: Duration,
}

impl<T> Chunk<T> {
    fn count_items(&self) -> usize {
        self.barriers.len() + self.transactions.len()
    }

    fn release_capacity(&mut self) {
        release_capacity(&mut self.barriers);
        release_capacity(&mut self.transactions);
    }
}

fn release_capacity<T>(values: &mut VecDeque<T>) {
    if values.capacity() > MAX_SPARSENESS * values.len() {
        values.shrink_to_fit();
    }
}

pub(crate) struct Lane<T> {
    /// No chunk is empty.
    chunks: VecDeque<Chunk<T>>,
    weights: Weights,
    item_count: usize,
    bytes: usize,
}

impl<T: AsRef<Transaction>> Lane<T> {
    pub fn new(weights: Weights) -> Self {
        Self { chunks: VecDeque::new(), weights, item_count: 0, bytes: 0 }
    }

    pub fn count_items(&self) -> usize {
        self.item_count
    }

    /// Returns the sum of the items' weights.
    pub fn count_bytes(&self) -> usize {
        self.bytes
    }

    /// Appends the items of `batch` while the lane has under `max_bytes`, and drops the others.
    pub fn push_batch(&mut self, batch: Batch<T>, max_bytes: usize, now: Duration) {
        let Batch { mut barriers, mut transactions, .. } = batch;
        let mut add_weight = |weight: usize| {
            let has_capacity = self.bytes < max_bytes;
            self.bytes += if has_capacity { weight } else { 0 };
            has_capacity
        };
        barriers.retain(|_| add_weight(BARRIER_WEIGHT));
        transactions.retain(|other| add_weight(self.weights.weigh_transaction(other.as_ref())));
        let (barriers, transactions) = (barriers.into(), transactions.into());
        let mut chunk = Chunk { barriers, transactions, queued_at: now };
        if chunk.count_items() > 0 {
            chunk.release_capacity();
            self.item_count += chunk.count_items();
            self.chunks.push_back(chunk);
        }
    }

    /// Returns the first item, and the time at which it was queued.
    #[inline]
    pub fn get_front(&self) -> Option<(Item<&T>, Duration)> {
        let Chunk { barriers, transactions, queued_at } = self.chunks.front()?;
        let item = match barriers.front() {
            Some(barrier) => Item::Barrier(*barrier),
            None => Item::Transaction(transactions.front()?),
        };
        Some((item, *queued_at))
    }

    /// Yields the remaining transactions of the first item's batch.
    pub fn iter_front_transactions(&self) -> impl Iterator<Item = &T> {
        self.chunks.iter().take(1).flat_map(|chunk| &chunk.transactions)
    }

    #[inline]
    pub fn pop_front(&mut self) -> Option<Item<T>> {
        let chunk = self.chunks.front_mut()?;
        let item = match chunk.barriers.pop_front() {
            Some(barrier) => Item::Barrier(barrier),
            None => Item::Transaction(chunk.transactions.pop_front()?),
        };
        if chunk.count_items() == 0 {
            self.chunks.pop_front();
        }
        self.item_count -= 1;
        self.bytes -= self.weights.weigh_item(&item);
        Some(item)
    }

    /// Moves up to `max_count` items of the first batch to the ends of the lists. An empty list takes
    /// over the allocation of a whole batch.
    pub fn move_front(
        &mut self,
        max_count: usize,
        barriers: &mut Vec<Barrier>,
        transactions: &mut Vec<T>,
    ) {
        let Some(chunk) = self.chunks.front_mut() else { return };
        let barrier_count = chunk.barriers.len().min(max_count);
        let count = chunk.transactions.len().min(max_count - barrier_count);
        let weights = chunk
            .transactions
            .range(..count)
            .map(|other| self.weights.weigh_transaction(other.as_ref()));
        self.bytes -= barrier_count * BARRIER_WEIGHT + weights.sum::<usize>();
        self.item_count -= barrier_count + count;
        barriers.extend(chunk.barriers.drain(..barrier_count));
        if transactions.is_empty() && count == chunk.transactions.len() {
            *transactions = std::mem::take(&mut chunk.transactions).into();
        } else {
            transactions.extend(chunk.transactions.drain(..count));
        }
        if chunk.count_items() == 0 {
            self.chunks.pop_front();
        }
    }

    /// `predicate` gets the results of [`Lane::get_front`].
    #[inline]
    pub fn pop_if(
        &mut self,
        predicate: impl FnOnce(Item<&T>, Duration) -> bool,
    ) -> Option<Item<T>> {
        let (item, queued_at) = self.get_front()?;
        if predicate(item, queued_at) { self.pop_front() } else { None }
    }

    /// Keeps the memory proportional to the items, after some were removed.
    pub fn release_capacity(&mut self) {
        self.chunks.front_mut().into_iter().for_each(Chunk::release_capacity);
        release_capacity(&mut self.chunks);
    }
}
