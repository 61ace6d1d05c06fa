//! The items of a stream, and the segments in which they travel.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::limits::MAX_STAKE_CHANGES_PER_BLOCK;
use handoff_types::merkle::hash_leaf;
use handoff_types::{
    Barrier, HashedTransaction, Transaction, TransactionId, TransactionKind, VerifiedTransaction,
    get_encoded_size, planted_bug, read_list,
};

use crate::{CommittedState, FlowTuning, Resolution};

/// A barrier occupies as much memory as a transfer, so it is charged almost as much.
pub(crate) const BARRIER_WEIGHT: usize = 128;

/// This is about one lane's share of the smallest block with 150 validators.
const MAX_SMALL_WEIGHT: usize = 1 << 10;

/// Fewer transactions are checked sooner one at a time than together.
const MIN_BATCH_CHECK_COUNT: usize = 8;

/// A request for space in a block.
#[derive(Clone, Debug)]
pub enum Item<T = VerifiedTransaction> {
    Barrier(Barrier),
    Transaction(T),
}

/// 127 bits of a transaction's or a barrier's digest, and one bit that tells which. A leader looks
/// up each item several times, and keys of this size keep its tables in the CPU cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ItemId(u64, u64);

impl ItemId {
    fn new(bytes: [u8; 16], is_barrier: bool) -> Self {
        let bits = u128::from_le_bytes(bytes) << 1 | u128::from(is_barrier);
        Self(bits as u64, (bits >> 64) as u64)
    }
}

impl From<TransactionId> for ItemId {
    fn from(id: TransactionId) -> Self {
        Self::new(*id.0.last_chunk().expect("a transaction id has 32 bytes"), false)
    }
}

impl From<Barrier> for ItemId {
    fn from(barrier: Barrier) -> Self {
        if planted_bug!("truncated-barrier-id") {
            return Self::new(barrier.0, true);
        }
        // A leader can invert a bit that the id omits, but cannot find a second preimage.
        Self::new(*hash_leaf(&barrier.0).0.last_chunk().expect("a hash has 32 bytes"), true)
    }
}

/// Each class has its own credit and quota, so a backlog in one does not delay another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Class {
    /// Barriers, and the transfers that a node has adopted from an inclusion request.
    Urgent,
    /// Stake changes and governance votes.
    StakeChange,
    /// Transfers and the small application transactions.
    Transfer,
    /// The application transactions above `MAX_SMALL_WEIGHT`. One can exceed a lane's share of a block.
    Large,
}

impl Class {
    pub(crate) fn from_transaction(transaction: &Transaction) -> Self {
        match transaction.get_kind() {
            TransactionKind::Application if transaction.compute_weight() > MAX_SMALL_WEIGHT => {
                Self::Large
            }
            TransactionKind::System(_) => Self::StakeChange,
            _ => Self::Transfer,
        }
    }
}

/// A transaction whose id is known.
pub trait Identified: AsRef<Transaction> {
    fn get_id(&self) -> TransactionId;
}

impl Identified for &HashedTransaction {
    fn get_id(&self) -> TransactionId {
        HashedTransaction::get_id(self)
    }
}

impl Identified for VerifiedTransaction {
    fn get_id(&self) -> TransactionId {
        self.get_id()
    }
}

impl Identified for &VerifiedTransaction {
    fn get_id(&self) -> TransactionId {
        VerifiedTransaction::get_id(self)
    }
}

/// Returns true only if [`Item::check_validity`] accepts each of `transactions`, which is several times
/// faster than asking it. After false, the state that it reads is in the CPU caches.
pub(crate) fn are_all_valid<'a, T: AsRef<Transaction> + 'a>(
    state: &dyn CommittedState,
    transactions: impl ExactSizeIterator<Item = &'a T>,
) -> bool
where
    &'a T: Identified,
{
    if transactions.len() < MIN_BATCH_CHECK_COUNT {
        return false;
    }
    let (ids, transactions): (Vec<_>, Vec<_>) =
        transactions.map(|transaction| (transaction.get_id(), T::as_ref(transaction))).unzip();
    let (are_new, are_accepted) = (state.are_ids_new(&ids), state.are_accepted(&transactions));
    // The time is read after the ids, which the replay window forgets as it advances.
    let time_ms = state.get_chain_time_ms();
    are_new && are_accepted && ids.iter().all(|id| id.get_expiry_ms() > time_ms)
}

/// The bytes that credits, quotas and queue limits charge for an item. A stake change is charged its
/// share of the smallest block, since their number in a block is limited.
#[derive(Clone, Copy)]
pub(crate) struct Weights {
    stake_change_bytes: usize,
}

impl Weights {
    pub fn new(tuning: &FlowTuning) -> Self {
        Self { stake_change_bytes: tuning.min_block_bytes / MAX_STAKE_CHANGES_PER_BLOCK }
    }

    #[inline]
    pub fn weigh_transaction(self, transaction: &Transaction) -> usize {
        match transaction.body.action.is_stake_change() {
            true => self.stake_change_bytes,
            false => transaction.compute_weight(),
        }
    }

    #[inline]
    pub fn weigh_item<T: AsRef<Transaction>>(self, item: &Item<T>) -> usize {
        item.get_transaction().map_or(BARRIER_WEIGHT, |other| self.weigh_transaction(other))
    }
}

impl<T: Identified> Item<T> {
    pub(crate) fn get_id(&self) -> ItemId {
        match self {
            Self::Barrier(barrier) => (*barrier).into(),
            Self::Transaction(transaction) => transaction.get_id().into(),
        }
    }

    pub(crate) fn has_committed(&self, state: &dyn CommittedState) -> bool {
        matches!(self, Self::Transaction(transaction) if state.find_position(&transaction.get_id()).is_some())
    }

    /// The one rule for what is admitted, pending, proposable and overdue.
    pub(crate) fn check_validity(&self, state: &dyn CommittedState) -> Result<(), Resolution> {
        let Self::Transaction(transaction) = self else { return Ok(()) };
        let id = transaction.get_id();
        if let Some(position) = state.find_position(&id) {
            Err(Resolution::Duplicate { position })
        } else if id.get_expiry_ms() <= state.get_chain_time_ms() {
            Err(Resolution::Expired)
        } else {
            state.check_transaction(transaction.as_ref()).map_err(Resolution::Refused)
        }
    }
}

impl<T: AsRef<Transaction>> Item<T> {
    pub(crate) fn get_transaction(&self) -> Option<&Transaction> {
        match self {
            Self::Barrier(_) => None,
            Self::Transaction(transaction) => Some(transaction.as_ref()),
        }
    }

    pub(crate) fn get_class(&self, is_urgent: bool) -> Class {
        match self.get_transaction().map_or(Class::Urgent, Class::from_transaction) {
            Class::Transfer if is_urgent => Class::Urgent,
            class => class,
        }
    }

    /// Returns the number of items that it counts as in a verification job and in a message, whose
    /// sizes follow from [`FlowTuning::max_job_length`].
    pub fn count_job_slots(&self) -> usize {
        match self.get_transaction() {
            Some(large) if Class::from_transaction(large) == Class::Large => {
                get_encoded_size(large).div_ceil(MAX_SMALL_WEIGHT)
            }
            _ => 1,
        }
    }

    /// See [`Weights`].
    pub(crate) fn compute_weight(&self, tuning: &FlowTuning) -> usize {
        Weights::new(tuning).weigh_item(self)
    }
}

/// Consecutive items of one node's stream, as they are encoded in a message.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Segment {
    pub barriers: Vec<Barrier>,
    /// The transactions of [`Class::Urgent`].
    pub urgent: Vec<Transaction>,
    /// The limit of a message bounds the length.
    #[borsh(deserialize_with = "read_list::<_, { usize::MAX }>")]
    pub transactions: Vec<Transaction>,
}

impl Segment {
    pub fn count_items(&self) -> usize {
        self.barriers.len() + self.urgent.len() + self.transactions.len()
    }
}

impl Extend<(Class, Item)> for Segment {
    fn extend<I: IntoIterator<Item = (Class, Item)>>(&mut self, items: I) {
        let items = items.into_iter();
        self.transactions.reserve(items.size_hint().0);
        for (class, item) in items {
            let list =
                if class == Class::Urgent { &mut self.urgent } else { &mut self.transactions };
            match item {
                Item::Barrier(barrier) => self.barriers.push(barrier),
                Item::Transaction(verified) => list.push(verified.into_transaction()),
            }
        }
    }
}

impl From<Vec<Transaction>> for Segment {
    fn from(transactions: Vec<Transaction>) -> Self {
        Self { transactions, ..Self::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::{Barrier, ItemId};

    #[test]
    fn barriers_that_differ_in_one_bit_have_different_ids() {
        for bit_index in 0..128 {
            let altered = Barrier((1_u128 << bit_index).to_le_bytes());
            assert_ne!(ItemId::from(altered), ItemId::from(Barrier([0; 16])), "bit {bit_index}");
        }
    }
}
