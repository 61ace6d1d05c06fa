//! The order in which the unsent items of one class are sent, and the class's congestion.

use std::collections::VecDeque;
use std::time::Duration;

use handoff_types::{SystemKind, Transaction, TransactionKind};

use crate::item::ItemId;
use crate::window::CreditWindow;
use crate::{Conditions, FlowTuning};

/// The number of predicted rejections that are evaluated again in each turn of their subqueue.
const RECHECKS_PER_TURN: usize = 64;

/// The subqueues of a class are served round-robin, so a backlog in one does not delay another.
#[derive(Clone, Copy)]
pub(super) enum Subqueue {
    /// Barriers, adopted and orphaned items, and the transfers of senders that are not light.
    General,
    LightTransfer,
    /// The stake changes and votes that have no key proof.
    StakeChange,
    KeyRotation,
    Join,
    /// The stake changes that [`crate::CommittedState::predict_rejection`] took out of the previous three.
    PredictedRejection,
}

const SUBQUEUE_COUNT: usize = Subqueue::PredictedRejection as usize + 1;

impl Subqueue {
    pub fn from_stake_change(change: &Transaction) -> Self {
        match change.get_kind() {
            TransactionKind::System(SystemKind::Join) => Self::Join,
            TransactionKind::System(SystemKind::KeyRotation) => Self::KeyRotation,
            _ => Self::StakeChange,
        }
    }
}

#[derive(Default)]
pub(super) struct ClassQueue {
    /// The ids in each [`Subqueue`], with the time at which each was queued. An id is skipped if its
    /// item is no longer unsent.
    pub unsent: [VecDeque<(ItemId, Duration)>; SUBQUEUE_COUNT],
    last_served_index: usize,
    /// The index in [`Subqueue::PredictedRejection`] that was last evaluated again.
    recheck_index: usize,
    pub window: CreditWindow,
    /// Until then, the class counts as congested, because an item has waited too long for credit.
    congested_until: Duration,
}

impl ClassQueue {
    pub fn has_credit(&mut self, tuning: &FlowTuning, conditions: Conditions) -> bool {
        self.count_free_bytes(tuning, conditions) > 0
    }

    /// Returns the unused credit.
    pub fn count_free_bytes(&mut self, tuning: &FlowTuning, conditions: Conditions) -> usize {
        let since = conditions.now.saturating_sub(conditions.commit_timeout);
        self.window.count_free_bytes(conditions.get_own_base_credit(tuning), since)
    }

    /// Whether a new item would wait too long for credit. The oldest item's delay shows that only
    /// after more have been admitted than can commit before their clients time out and submit them to
    /// other nodes. So a congested class also limits its length.
    pub fn is_backlogged(&mut self, tuning: &FlowTuning, conditions: Conditions) -> bool {
        let (now, mut oldest) = (conditions.now, self.unsent.iter().filter_map(VecDeque::front));
        let unsent_count: usize = self.unsent.iter().map(VecDeque::len).sum();
        if oldest.any(|(_, queued_at)| now >= *queued_at + tuning.max_queue_delay) {
            self.congested_until = now + tuning.congestion_duration;
            return true;
        }
        let is_backlogged = now < self.congested_until
            && unsent_count >= tuning.max_congested_queue_length
            && !self.has_credit(tuning, conditions);
        // Separate bursts also reach the length, so it prolongs the congestion only briefly.
        if is_backlogged {
            self.congested_until = self.congested_until.max(now + tuning.congestion_duration / 5);
        }
        is_backlogged || conditions.is_behind
    }

    /// Removes an id whose rejection was predicted from a state that has since changed.
    fn take_misprediction(
        &mut self,
        predict_rejection: impl Fn(&ItemId) -> bool,
    ) -> Option<ItemId> {
        let ids = &mut self.unsent[Subqueue::PredictedRejection as usize];
        for _ in 0..ids.len().min(RECHECKS_PER_TURN) {
            self.recheck_index = (self.recheck_index + 1) % ids.len();
            if !predict_rejection(&ids[self.recheck_index].0) {
                return ids.remove(self.recheck_index).map(|(id, _)| id);
            }
        }
        None
    }

    /// An id for which `predict_rejection` holds moves to [`Subqueue::PredictedRejection`], without
    /// using the turn of its subqueue.
    pub fn pop_unsent(&mut self, predict_rejection: impl Fn(&ItemId) -> bool) -> Option<ItemId> {
        let rejection_index = Subqueue::PredictedRejection as usize;
        for offset in 1..=SUBQUEUE_COUNT {
            let index = (self.last_served_index + offset) % SUBQUEUE_COUNT;
            if index == rejection_index
                && let Some(id) = self.take_misprediction(&predict_rejection)
            {
                self.last_served_index = index;
                return Some(id);
            }
            let is_checked = (Subqueue::StakeChange as usize..rejection_index).contains(&index);
            while let Some((id, queued_at)) = self.unsent[index].pop_front() {
                if !(is_checked && predict_rejection(&id)) {
                    self.last_served_index = index;
                    return Some(id);
                }
                self.unsent[rejection_index].push_back((id, queued_at));
            }
        }
        self.unsent[rejection_index].pop_front().map(|(id, _)| id)
    }
}
