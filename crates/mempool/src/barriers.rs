//! Barriers: nonces whose commit shows that this node has every block that was committed anywhere
//! before it sampled them.
//!
//! Concurrent requests share a barrier, and a later barrier completes all earlier requests.

use std::collections::VecDeque;
use std::time::Duration;

use handoff_types::{Barrier, Randomness, planted_bug};

use crate::item::ItemId;
use crate::{Conditions, Item, Mempool};

/// Counts this process's barriers, from 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BarrierIndex(u64);

/// One of this node's barriers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OwnBarrier {
    index: BarrierIndex,
    /// The last read that arrived before the barrier was sampled.
    last_read_id: Option<u64>,
    barrier: Barrier,
}

impl OwnBarrier {
    pub fn get_nonce(&self) -> Barrier {
        self.barrier
    }
}

#[derive(Default)]
pub struct Barriers {
    /// Oldest first.
    outstanding: VecDeque<OwnBarrier>,
    next_index: BarrierIndex,
    completed_index: Option<BarrierIndex>,
    /// The newest barrier that the validators' locks have confirmed before its commit.
    confirmed_index: Option<BarrierIndex>,
    last_read_id: Option<u64>,
    last_served_read_id: Option<u64>,
    is_requested: bool,
    next_sample_at: Duration,
}

impl Barriers {
    /// Returns the index of the first barrier that will be sampled after this call.
    pub(crate) fn request_barrier(&mut self) -> BarrierIndex {
        self.is_requested = true;
        self.next_index
    }

    pub fn add_read(&mut self, read_id: u64) {
        self.last_read_id = Some(read_id);
        self.request_barrier();
    }

    pub(crate) fn is_complete(&self, index: BarrierIndex) -> bool {
        Some(index) <= self.completed_index
    }

    pub(crate) fn is_confirmed(&self, index: BarrierIndex) -> bool {
        Some(index) <= self.confirmed_index
    }

    /// Returns the newest barrier that has not committed.
    pub fn get_newest(&self) -> Option<OwnBarrier> {
        self.outstanding.back().copied()
    }

    /// Returns the last read of `barrier`, unless another barrier has served it.
    fn serve_reads(&mut self, barrier: OwnBarrier) -> Option<u64> {
        let read_id = barrier.last_read_id.filter(|id| Some(*id) > self.last_served_read_id)?;
        Some(*self.last_served_read_id.insert(read_id))
    }
}

impl Mempool {
    /// Adds a barrier to the stream if one is requested and due. Returns when to call this again.
    pub fn sample_barrier(
        &mut self,
        now: Duration,
        randomness: &mut Randomness,
    ) -> Option<Duration> {
        let barriers = &mut self.barriers;
        if barriers.is_requested && now >= barriers.next_sample_at {
            barriers.is_requested = false;
            barriers.next_sample_at = now + self.tuning.barrier_interval;
            if barriers.outstanding.len() == self.tuning.max_barrier_count {
                // The oldest one stays, since the leader's deadline depends on it.
                let newest =
                    barriers.outstanding.pop_back().expect("max_barrier_count is positive");
                self.stream.remove_item(&ItemId::from(newest.barrier), now);
            }
            let (index, last_read_id) = (barriers.next_index, barriers.last_read_id);
            let barrier = Barrier(randomness.sample_bytes());
            barriers.outstanding.push_back(OwnBarrier { index, last_read_id, barrier });
            barriers.next_index.0 += 1;
            self.stream.add_item(Item::Barrier(barrier), false, now);
        }
        barriers.is_requested.then_some(barriers.next_sample_at)
    }

    /// Completes this node's barriers up to the newest in `committed`, and returns their last read.
    pub(crate) fn complete_barriers(
        &mut self,
        committed: &[Barrier],
        now: Duration,
    ) -> Option<u64> {
        let outstanding = &mut self.barriers.outstanding;
        let mut index = outstanding.iter().rposition(|own| committed.contains(&own.barrier));
        if planted_bug!("old-barrier-answers-read") {
            index = index.map(|_| outstanding.len() - 1);
        }
        let completed: Vec<_> = outstanding.drain(..index.map_or(0, |index| index + 1)).collect();
        for barrier in completed.iter().map(|own| &own.barrier).chain(committed) {
            self.stream.remove_item(&ItemId::from(*barrier), now);
        }
        let newest = completed.last()?;
        self.barriers.completed_index = Some(newest.index);
        self.barriers.serve_reads(*newest)
    }

    /// Records that the state has every block that had committed before `barrier` was sampled, and
    /// returns the barrier's last read. It stays in the stream, which measures the leader by it.
    pub fn confirm_barrier(&mut self, barrier: OwnBarrier, conditions: Conditions) -> Option<u64> {
        self.barriers.confirmed_index = self.barriers.confirmed_index.max(Some(barrier.index));
        self.admit_after_barriers(conditions);
        self.barriers.serve_reads(barrier)
    }

    /// Adds a barrier that nothing waits for, to see how long it takes.
    pub fn add_probe(&mut self) {
        self.barriers.request_barrier();
    }

    /// Adds a barrier whose commit the caller detects itself.
    pub fn add_nonce(&mut self, nonce: Barrier, now: Duration) {
        self.stream.add_item(Item::Barrier(nonce), false, now);
    }
}
