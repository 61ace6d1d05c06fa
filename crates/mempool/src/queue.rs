//! The verified items that a leader or a standby can propose.
//!
//! A lane holds its items themselves, in the order of their batches, so filling a payload reads
//! memory sequentially. An item that arrived on several routes has a copy in each lane. The first copy
//! to reach a payload is proposed, and the others are dropped when they reach the front.

use std::time::Duration;

use foldhash::HashSet;
use handoff_types::limits::{
    MAX_KEY_PROOFS_PER_BLOCK, MAX_STAKE_CHANGES_PER_BLOCK, MAX_TRANSACTION_BYTES,
};
use handoff_types::{Barrier, Hash, Payload, Transaction, VerifiedTransaction, get_encoded_size};

use crate::budget::FeeBudget;
use crate::fair_queue::{Capacity, FairQueue};
use crate::lane::Lane;
use crate::notices::{ExhaustedSenders, MAX_STREAM_BARRIERS, append_notices};
use crate::proposed::ProposedBlocks;
use crate::{Batch, Class, CommittedState, Conditions, FlowTuning, Item};

/// The most transactions of a lane that one look-up in the replay window covers.
const MAX_LOOKAHEAD_COUNT: usize = 64;

/// What decides whether a queued item is already in a block, and whether its fee is paid.
pub(crate) struct KnownBlocks<'a> {
    pub proposed: &'a mut ProposedBlocks,
    pub budget: &'a mut FeeBudget,
    pub exhausted_senders: &'a mut ExhaustedSenders,
    /// When the newest committed block arrived.
    pub committed_at: Duration,
}

pub(crate) struct ProposalQueue {
    tuning: FlowTuning,
    /// Stake changes take turns among themselves, since their number in a block is limited.
    stake_changes: FairQueue<VerifiedTransaction>,
    others: FairQueue<VerifiedTransaction>,
    /// Large items do so too, since one turn of each of their lanes can take many blocks.
    large: FairQueue<VerifiedTransaction>,
}

impl ProposalQueue {
    pub fn new(tuning: FlowTuning) -> Self {
        let [stake_changes, others, large] = [tuning; 3].map(FairQueue::new);
        Self { tuning, stake_changes, others, large }
    }

    pub fn count_items(&self) -> usize {
        self.stake_changes.count_items() + self.others.count_items() + self.large.count_items()
    }

    /// Queues `batch` as far as it is within `capacity`. No item may be in a block that has arrived, so
    /// no block that arrived before an item was queued has it.
    pub fn add_batch(
        &mut self,
        batch: Batch<VerifiedTransaction>,
        capacity: Capacity,
        now: Duration,
    ) {
        let queue = match batch.lane_id.1 {
            Class::StakeChange => &mut self.stake_changes,
            Class::Large => &mut self.large,
            _ => &mut self.others,
        };
        queue.push_batch(batch, capacity, now);
    }

    /// Moves the items at the front of each lane to the uncommitted blocks that have them.
    pub fn remove_proposed(&mut self, proposed: &mut ProposedBlocks) {
        for queue in [&mut self.stake_changes, &mut self.others, &mut self.large] {
            queue.visit_lanes(|_, lane| {
                while let Some(item) = lane
                    .pop_if(|item, queued_at| proposed.contains_since(&item.get_id(), queued_at))
                {
                    proposed.hold_item(item);
                }
            });
        }
    }

    /// Removes from the front of each lane what has committed, become invalid or been dropped by a proposer. A barrier has no
    /// expiry, so it is removed if it was queued before `min_queued_at`. Its origin resends it.
    pub fn trim_lanes(
        &mut self,
        state: &dyn CommittedState,
        exhausted_senders: &ExhaustedSenders,
        min_queued_at: Duration,
    ) {
        let is_obsolete = |item: Item<&VerifiedTransaction>, queued_at| match item {
            Item::Barrier(_) => queued_at < min_queued_at,
            transaction => {
                exhausted_senders.is_dropped(&transaction, queued_at)
                    || transaction.check_validity(state).is_err()
            }
        };
        for queue in [&mut self.stake_changes, &mut self.others, &mut self.large] {
            queue.visit_lanes(|_, lane| while lane.pop_if(is_obsolete).is_some() {});
        }
    }

    /// Moves items to `payload`, as far as it stays within `max_bytes`, or within the smallest
    /// block and one large item. Each lane gets an equal share.
    /// Returns the digests of the transactions. Without a fee, execution skips any that has become
    /// invalid since its verification.
    pub fn fill_payload(
        &mut self,
        payload: &mut Payload,
        max_bytes: usize,
        KnownBlocks { proposed, budget, exhausted_senders, committed_at }: KnownBlocks,
        conditions: Conditions,
    ) -> Vec<Hash> {
        let (state, mut notices) = (conditions.state, Vec::new());
        let mut free_bytes = max_bytes.saturating_sub(get_encoded_size(payload));
        // Large items come first and last. At first they leave half of the block, and `min_block_bytes`.
        let mut reserved_bytes = 0;
        if self.large.count_items() > 0 {
            free_bytes = free_bytes.max(self.tuning.min_block_bytes + MAX_TRANSACTION_BYTES);
            reserved_bytes = self.tuning.min_block_bytes.max(free_bytes / 2);
        }
        let expected_count = self.count_items().min(free_bytes / self.others.get_mean_weight());
        payload.transactions.reserve_exact(expected_count);
        let mut digests = Vec::with_capacity(expected_count);
        let mut ids = HashSet::with_capacity_and_hasher(expected_count, Default::default());
        let mut free_proof_count = MAX_KEY_PROOFS_PER_BLOCK;
        for class in [Class::Large, Class::StakeChange, Class::Transfer, Class::Large] {
            let (queue, max_count) = match class {
                Class::StakeChange => {
                    (&mut self.stake_changes, digests.len() + MAX_STAKE_CHANGES_PER_BLOCK)
                }
                Class::Large => (&mut self.large, usize::MAX),
                _ => (&mut self.others, usize::MAX),
            };
            let reserved_bytes = std::mem::take(&mut reserved_bytes);
            let turn_bytes = queue.compute_turn_bytes(free_bytes.saturating_sub(reserved_bytes));
            queue.serve_lanes(|_, lane| {
                let (mut used_bytes, mut has_capacity) = (0, true);
                let mut lookahead = Lookahead::default();
                while used_bytes < turn_bytes
                    && let Some((item, queued_at)) = lane.get_front()
                {
                    let (block_bytes, proof_count) =
                        (count_block_bytes(&item), count_key_proofs(&item));
                    has_capacity = block_bytes + reserved_bytes <= free_bytes
                        && digests.len() < max_count
                        && proof_count <= free_proof_count;
                    let is_barrier = matches!(item, Item::Barrier(_));
                    if !has_capacity
                        || (is_barrier && payload.barriers.len() == MAX_STREAM_BARRIERS)
                    {
                        break;
                    }
                    let expected_count = (turn_bytes - used_bytes).div_ceil(block_bytes);
                    let has_committed = queued_at <= committed_at
                        && !is_barrier
                        && !lookahead.is_front_new(lane, expected_count, state)
                        && item.has_committed(state);
                    let (id, item) =
                        (item.get_id(), lane.pop_front().expect("the lane has an item"));
                    if proposed.contains_since(&id, queued_at) {
                        proposed.hold_item(item);
                        continue;
                    }
                    if has_committed
                        || exhausted_senders.is_dropped(&item, queued_at)
                        || !ids.insert(id)
                    {
                        continue;
                    }
                    used_bytes += item.compute_weight(&self.tuning);
                    free_bytes -= block_bytes;
                    free_proof_count -= proof_count;
                    match item {
                        Item::Barrier(barrier) => payload.barriers.push(barrier),
                        Item::Transaction(transaction) => {
                            digests.push(transaction.get_digest());
                            payload.transactions.push(transaction.into_transaction());
                        }
                    }
                    if budget.is_check_due(digests.len()) {
                        let lists = (&mut payload.transactions, &mut digests);
                        free_bytes += budget.remove_unpaid(lists, &mut notices, conditions);
                    }
                }
                has_capacity
            });
        }
        budget.remove_unpaid((&mut payload.transactions, &mut digests), &mut notices, conditions);
        notices.iter().for_each(|sender| exhausted_senders.insert_sender(*sender, conditions.now));
        append_notices(payload, notices);
        // The limits on stored payloads count encoded bytes, and not spare capacity.
        payload.transactions.shrink_to_fit();
        digests
    }
}

/// What the replay window says about the next transactions of a lane's first batch.
#[derive(Default)]
struct Lookahead {
    remaining_count: usize,
    are_new: bool,
}

impl Lookahead {
    /// Returns true only if the first transaction of `lane` has not committed. The caller then removes
    /// it, and will ask about `expected_count` transactions.
    fn is_front_new(
        &mut self,
        lane: &Lane<VerifiedTransaction>,
        expected_count: usize,
        state: &dyn CommittedState,
    ) -> bool {
        if self.remaining_count == 0 {
            let transactions =
                lane.iter_front_transactions().take(expected_count.min(MAX_LOOKAHEAD_COUNT));
            let ids = Vec::from_iter(transactions.map(VerifiedTransaction::get_id));
            *self = Self { remaining_count: ids.len(), are_new: state.are_ids_new(&ids) };
        }
        self.remaining_count -= 1;
        self.are_new
    }
}

fn count_key_proofs(item: &Item<&VerifiedTransaction>) -> usize {
    usize::from(item.get_transaction().is_some_and(|change| change.body.action.has_key_proof()))
}

fn count_block_bytes(item: &Item<&VerifiedTransaction>) -> usize {
    item.get_transaction().map_or(size_of::<Barrier>(), Transaction::compute_weight)
}
