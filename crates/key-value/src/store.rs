//! The state machine. The accounts in the genesis balances may write any key, and a validator's
//! owner may leave. Rows are never deleted.
//!
//! In a snapshot, the value is the [`Membership`], the table holds the rows and the queue is empty.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_chain::{
    Admission, Application, ApplicationChunks, ApplicationLayout, BalanceTable, Chunk, ChunkId,
    Execution, ExecutionContext, HashIndex, Hashed, MerkleVector, Persistence, ProvenSet, Queries,
    Refusal, ValidatorPolicy,
};
use handoff_types::{
    AccountId, Action, DecodeError, Feature, Genesis, GenesisError, Hash, Outcome, Rejection,
    TransactionBody, ValidatorSet,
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
    #[borsh(serialize_with = "write_members", deserialize_with = "read_members")]
    pending_set: ProvenSet,
}

/// The set is stored as a list, whereas a [`ProvenSet`] encodes as a map.
fn write_members(set: &ProvenSet, writer: &mut impl Write) -> io::Result<()> {
    Vec::from_iter(set.values()).serialize(writer)
}

fn read_members(reader: &mut impl Read) -> io::Result<ProvenSet> {
    let set = ValidatorSet::deserialize_reader(reader)?;
    let pairs = Vec::from_iter(set.get_members().iter().map(|member| (member.account, member)));
    borsh::from_slice(&borsh::to_vec(&pairs)?)
}

impl ValidatorPolicy for KeyValueStore {
    fn get_pending_set(&self) -> &ProvenSet {
        &self.membership.pending_set
    }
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
        let pending_set = &self.membership.pending_set;
        if !pending_set.contains_key(account) {
            return Outcome::Rejected(Rejection::NotValidator);
        }
        if pending_set.len() <= usize::from(context.parameters.min_validators).max(1) {
            return Outcome::Rejected(Rejection::TooFewValidators);
        }
        Hashed::make_mut(&mut self.membership).pending_set.remove_member(account);
        Outcome::StakeChanged { effective_epoch: context.epoch_state.get_effective_epoch() }
    }
}

impl Application for KeyValueStore {
    type GenesisError = StoreError;

    fn get_name() -> Option<&'static str> {
        Some("key-value/1")
    }

    fn from_genesis(genesis: &Genesis, balances: &BalanceTable) -> Result<Self, StoreError> {
        let (expected, actual) = (genesis.spec.balances_hash, balances.hash_rows());
        if actual != expected {
            return Err(StoreError::BalancesHash { expected, actual });
        }
        let membership = Membership {
            writers: balances.iter_accounts_from(0).copied().collect(),
            pending_set: ProvenSet::from_genesis(genesis)?,
        };
        Ok(Self::new(Hashed::new(membership), Rows::default()))
    }

    fn get_validator_policy(&self) -> &dyn ValidatorPolicy {
        self
    }

    fn get_validator_policy_mut(&mut self) -> &mut dyn ValidatorPolicy {
        self
    }
}

impl Queries for KeyValueStore {
    /// It also finds the invalid keys that blocks of earlier releases stored.
    fn query_state(&self, key: &str) -> Option<String> {
        self.find_row(&pad_key(key)?).map(|(_, value)| value.into())
    }
}

impl Admission for KeyValueStore {}

impl Execution for KeyValueStore {
    fn check_transaction(
        &self,
        _context: &ExecutionContext,
        body: &TransactionBody,
    ) -> Result<(), Refusal> {
        let Membership { writers, pending_set } = &**self.membership;
        let is_known = writers.contains(&body.sender) || pending_set.contains_key(&body.sender);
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
}

impl Persistence for KeyValueStore {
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
