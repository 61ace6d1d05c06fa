//! A queue that serves its lanes in turn, so that no peer can delay another's items.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use handoff_types::{PublicKey, Transaction};

use crate::item::Weights;
use crate::lane::Lane;
use crate::{Batch, Class, FlowTuning};

/// What a peer asks this node to do with a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Purpose {
    Propose,
    Relay,
    Adopt,
}

/// The path on which a stream reaches this node. Only `peer` is authenticated, so a stream has
/// separate lanes on each route, and a gateway cannot obstruct the other routes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Route {
    pub peer: PublicKey,
    pub is_staked: bool,
    /// The node whose stream it is. All streams that `peer` has no duty to relay share `None`.
    pub origin: Option<PublicKey>,
    pub purpose: Purpose,
}

pub type LaneId = (Route, Class);

/// A lane may always hold `reserved_bytes`, and more while its group holds under `shared_bytes`.
#[derive(Clone, Copy)]
pub(crate) struct Capacity {
    pub reserved_bytes: usize,
    pub shared_bytes: usize,
}

/// The lanes of the validators, or those of all other peers, in the order of their next turns.
#[derive(Default)]
struct Group {
    lane_ids: VecDeque<LaneId>,
    bytes: usize,
}

pub(crate) struct FairQueue<T> {
    tuning: FlowTuning,
    /// No lane is empty. Nothing iterates over the map, so its random order has no effect.
    lanes: HashMap<LaneId, Lane<T>>,
    /// The groups are indexed by [`Route::is_staked`].
    groups: [Group; 2],
    turn_count: usize,
    item_count: usize,
}

impl<T: AsRef<Transaction>> FairQueue<T> {
    pub fn new(tuning: FlowTuning) -> Self {
        Self {
            tuning,
            lanes: HashMap::default(),
            groups: Default::default(),
            turn_count: 0,
            item_count: 0,
        }
    }

    pub fn count_items(&self) -> usize {
        self.item_count
    }

    /// Returns at least 1.
    pub fn get_mean_weight(&self) -> usize {
        let bytes: usize = self.groups.iter().map(|group| group.bytes).sum();
        (bytes / self.item_count.max(1)).max(1)
    }

    pub fn count_lanes(&self) -> usize {
        self.lanes.len()
    }

    /// Returns a lane's share of a payload with `free_bytes`. A long turn reads memory sequentially, and a
    /// round of all lanes still takes only half of the payload, or the smallest block.
    pub fn compute_turn_bytes(&self, free_bytes: usize) -> usize {
        self.tuning.min_block_bytes.max(free_bytes / 2).div_ceil(self.count_lanes().max(1))
    }

    /// Appends `batch` to its lane, and drops the items beyond `capacity`.
    pub fn push_batch(&mut self, batch: Batch<T>, capacity: Capacity, now: Duration) {
        if batch.barriers.is_empty() && batch.transactions.is_empty() {
            return;
        }
        let id = batch.lane_id;
        let group = &mut self.groups[usize::from(id.0.is_staked)];
        let lane = self.lanes.entry(id).or_insert_with(|| Lane::new(Weights::new(&self.tuning)));
        let (initial_bytes, initial_count) = (lane.count_bytes(), lane.count_items());
        let Capacity { mut reserved_bytes, mut shared_bytes } = capacity;
        if !id.0.is_staked {
            // These lanes are many, so each is sure of only one item, and not of a large one.
            (reserved_bytes, shared_bytes) = (
                usize::from(id.1 != Class::Large),
                shared_bytes / self.tuning.unstaked_share_divisor,
            );
            if initial_bytes == 0 && group.lane_ids.len() >= self.tuning.max_unstaked_lane_count {
                (reserved_bytes, shared_bytes) = (0, 0);
            }
        }
        let free_bytes = shared_bytes.saturating_sub(group.bytes);
        let max_bytes =
            (initial_bytes + free_bytes).min(self.tuning.max_lane_bytes).max(reserved_bytes);
        lane.push_batch(batch, max_bytes, now);
        self.item_count += lane.count_items() - initial_count;
        group.bytes += lane.count_bytes() - initial_bytes;
        if lane.count_items() == 0 {
            self.lanes.remove(&id);
        } else if initial_bytes == 0 {
            group.lane_ids.push_back(id);
        }
    }

    /// Gives the lanes turns until none makes progress, or `take_turn` returns false because its
    /// budget is spent. The next call continues with the lane whose turn it is.
    pub fn serve_lanes(&mut self, mut take_turn: impl FnMut(LaneId, &mut Lane<T>) -> bool) {
        let mut idle_counts = [0; 2];
        loop {
            let is_staked_turn =
                !self.turn_count.is_multiple_of(self.tuning.unstaked_share_divisor);
            let mut indices = [is_staked_turn, !is_staked_turn].map(usize::from).into_iter();
            let is_active =
                |index: &usize| idle_counts[*index] < self.groups[*index].lane_ids.len();
            let Some(index) = indices.find(is_active) else { return };
            let (has_budget, has_progressed) = self.visit_next_lane(index, &mut take_turn);
            self.turn_count += usize::from(has_progressed);
            idle_counts[index] = if has_progressed { 0 } else { idle_counts[index] + 1 };
            if !has_budget {
                return self.groups[index].lane_ids.rotate_right(usize::from(!has_progressed));
            }
        }
    }

    /// Visits each lane once, and keeps the order of their turns.
    pub fn visit_lanes(&mut self, mut visit_lane: impl FnMut(LaneId, &mut Lane<T>)) {
        for index in 0..self.groups.len() {
            for _ in 0..self.groups[index].lane_ids.len() {
                self.visit_next_lane(index, &mut visit_lane);
            }
        }
    }

    /// Returns the result of `visit_lane`, and whether it removed an item.
    fn visit_next_lane<R>(
        &mut self,
        group_index: usize,
        visit_lane: &mut impl FnMut(LaneId, &mut Lane<T>) -> R,
    ) -> (R, bool) {
        let group = &mut self.groups[group_index];
        let id = group.lane_ids.pop_front().expect("the group has a lane");
        let lane = self.lanes.get_mut(&id).expect("each id in a group has a lane");
        let (initial_bytes, initial_count) = (lane.count_bytes(), lane.count_items());
        let result = visit_lane(id, lane);
        self.item_count -= initial_count - lane.count_items();
        let removed_bytes = initial_bytes - lane.count_bytes();
        group.bytes -= removed_bytes;
        if lane.count_items() == 0 {
            self.lanes.remove(&id);
        } else {
            lane.release_capacity();
            group.lane_ids.push_back(id);
        }
        (result, removed_bytes > 0)
    }
}
