//! The state machine. The accounts in the genesis balances may write any key, and a validator's
//! owner may leave. Rows are never deleted.
//!
//! In a snapshot, the value is the [`Membership`], the table holds the rows and the queue is empty.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_chain::{
    Application, ApplicationChunks, ApplicationLayout, Chunk, ChunkId, ExecutionContext, HashIndex,
    Hashed, MerkleVector, Refusal,
};
use handoff_types::{
    AccountId, Action, Amount, DecodeError, Feature, Genesis, GenesisError, Hash, Outcome,
    Rejection, TransactionBody, Validator, ValidatorSet, hash_balances,
};
use parking_lot::RwLock;

use crate::put::{Key, is_valid_key, pad_key};

const ROWS_PER_PAGE: usize = 8;
type Rows = MerkleVector<(Key, String), ROWS_PER_PAGE>;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error("the balances have hash {actual}, but balances_hash in genesis is {expected}")]
    BalancesHash { expected: Hash, actual: Hash },
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Membership {
    writers: BTreeSet<AccountId>,
    pending_set: ValidatorSet,
}

/// Clones share all data, so a snapshot takes constant time.
#[derive(Clone)]
pub struct KeyValueStore {
    membership: Arc<Hashed<Membership>>,
    rows: Rows,
    /// It is derived from `rows`. It also covers the rows of later clones, which `find_row` skips.
    index: Arc<RwLock<HashIndex>>,
}

impl KeyValueStore {
    fn new(membership: Arc<Hashed<Membership>>, rows: Rows) -> Self {
        let mut index = HashIndex::with_capacity(rows.get_length());
        index.insert_items(0..rows.get_length(), |start| rows.iter_from(start).map(|(key, _)| key));
        Self { membership, rows, index: Arc::new(RwLock::new(index)) }
    }

    fn find_row(&self, key: &Key) -> Option<(usize, &str)> {
        self.index.read().find_item(key, |row_index| {
            let (row_key, value) = self.rows.get_item(row_index)?;
            (row_key == key).then_some((row_index, value.as_str()))
        })
    }

    fn put_value(&mut self, key: Key, value: String) {
        match self.find_row(&key) {
            Some((row_index, _)) => self.rows.get_item_mut(row_index).1 = value,
            None => {
                self.index.write().insert_item(&key, self.rows.get_length());
                self.rows.push_item((key, value));
            }
        }
    }

    fn remove_validator(&mut self, context: &ExecutionContext, account: &AccountId) -> Outcome {
        let mut members = self.membership.pending_set.get_members().to_vec();
        if members.extract_if(.., |member| member.account == *account).count() == 0 {
            return Outcome::Rejected(Rejection::NotValidator);
        }
        match ValidatorSet::new(members) {
            Ok(set) if set.get_members().len() >= context.parameters.min_validators as usize => {
                Hashed::make_mut(&mut self.membership).pending_set = set;
                Outcome::StakeChanged { effective_epoch: context.epoch_state.get_effective_epoch() }
            }
            _ => Outcome::Rejected(Rejection::TooFewValidators),
        }
    }
}

impl Application for KeyValueStore {
    type GenesisError = StoreError;

    fn get_name() -> Option<&'static str> {
        Some("key-value/1")
    }

    fn from_genesis(
        genesis: &Genesis,
        balances: &[(AccountId, Amount)],
    ) -> Result<Self, StoreError> {
        let (expected, actual) = (genesis.spec.balances_hash, hash_balances(balances));
        if actual != expected {
            return Err(StoreError::BalancesHash { expected, actual });
        }
        let membership = Membership {
            writers: balances.iter().map(|(account, _)| *account).collect(),
            pending_set: ValidatorSet::clone(&genesis.spec.build_session()?.recipients),
        };
        Ok(Self::new(Hashed::new(membership), Rows::default()))
    }

    fn check_transaction(
        &self,
        _context: &ExecutionContext,
        body: &TransactionBody,
    ) -> Result<(), Refusal> {
        let Membership { writers, pending_set } = &**self.membership;
        let is_known =
            writers.contains(&body.sender) || pending_set.find_account(&body.sender).is_some();
        if is_known { Ok(()) } else { Err(Refusal::UnknownSender(body.sender)) }
    }

    /// Checks the sender again, because a faulty leader can skip `check_transaction`.
    fn execute_transaction(
        &mut self,
        context: &ExecutionContext,
        body: &TransactionBody,
    ) -> Outcome {
        match &body.action {
            Action::Transfer { recipient, reference, .. }
                if self.membership.writers.contains(&body.sender) =>
            {
                if context.has_feature(Feature::ValidatedStoreKeys) && !is_valid_key(&recipient.0) {
                    return Outcome::Rejected(Rejection::NoEffect);
                }
                self.put_value(recipient.0, reference.clone());
                Outcome::Transferred
            }
            Action::Leave {} => self.remove_validator(context, &body.sender),
            _ => Outcome::Rejected(Rejection::NoEffect),
        }
    }

    fn select_next_validators(&self) -> ValidatorSet {
        self.membership.pending_set.clone()
    }

    fn list_pending_validators(&self) -> Vec<&Validator> {
        self.membership.pending_set.get_members().iter().collect()
    }

    /// It also finds the invalid keys that blocks of earlier releases stored.
    fn query_state(&self, key: &str) -> Option<String> {
        self.find_row(&pad_key(key)?).map(|(_, value)| value.into())
    }

    fn take_snapshot(&self) -> Box<dyn Application> {
        Box::new(self.clone())
    }

    fn get_layout(&self) -> ApplicationLayout {
        ApplicationLayout {
            table_chunk_count: self.rows.get_chunk_count(),
            table_length: self.rows.get_length(),
            ..ApplicationLayout::default()
        }
    }

    fn get_chunk(&self, id: ChunkId) -> Option<Chunk> {
        match id {
            ChunkId::ApplicationValue => Some(Chunk::from_value(&self.membership)),
            ChunkId::ApplicationTable(chunk_index) => self.rows.get_chunk(chunk_index),
            _ => None,
        }
    }

    fn decode_chunk(id: ChunkId, bytes: &[u8]) -> Result<Chunk, DecodeError> {
        match id {
            ChunkId::ApplicationValue => Chunk::decode_value::<Membership>(bytes),
            _ => Rows::decode_chunk(bytes),
        }
    }

    fn restore_snapshot(chunks: ApplicationChunks, _earlier: Option<&Self>) -> Option<Self> {
        Some(Self::new(chunks.value.into_value()?, Rows::from_chunks(chunks.table)?))
    }
}
