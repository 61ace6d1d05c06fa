//! The rules of `key-value/1`, so that the chains of release 0.5.0 keep running. None of this may
//! change, and it is no example to follow.
//!
//! A put is a transfer whose `recipient` is the key, padded with zeros, and whose `reference` is the
//! value. The accounts in the genesis balances may write any key, and a validator's owner may leave.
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
    AccountId, Action, DecodeError, Feature, Genesis, Outcome, Rejection, TransactionBody,
    ValidatorSet,
};
use parking_lot::RwLock;

use crate::store::{EXPORT_FILE_NAME, StoreError, write_row};

type Key = [u8; 32];
const ROWS_PER_PAGE: usize = 8;
type Rows = MerkleVector<(Key, String), ROWS_PER_PAGE>;

/// Returns `None` if `key` is too long, or if the padding would make it equal to a shorter key.
fn pad_key(key: &str) -> Option<Key> {
    let mut bytes = Key::default();
    bytes.get_mut(..key.len())?.copy_from_slice(key.as_bytes());
    (!key.ends_with('\0')).then_some(bytes)
}

/// Accepts only keys that need no escaping in a URL path.
fn is_valid_key(key: &Key) -> bool {
    let is_allowed = |byte: &&u8| byte.is_ascii_alphanumeric() || b"-_".contains(byte);
    let length = key.iter().take_while(is_allowed).count();
    length > 0 && key[length..].iter().all(|byte| *byte == 0)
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

impl ValidatorPolicy for LegacyStore {
    fn get_pending_set(&self) -> &ProvenSet {
        &self.membership.pending_set
    }
}

/// Clones share all data, so a snapshot takes constant time.
#[derive(Clone)]
pub struct LegacyStore {
    membership: Arc<Hashed<Membership>>,
    rows: Rows,
    /// The index is derived from `rows`. It also covers the rows of later clones, which `find_row` skips.
    index: Arc<RwLock<HashIndex>>,
}

impl LegacyStore {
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

impl Application for LegacyStore {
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

impl Queries for LegacyStore {
    /// The query also finds the invalid keys that blocks of earlier releases stored.
    fn query_state(&self, key: &str) -> Option<String> {
        self.find_row(&pad_key(key)?).map(|(_, value)| value.into())
    }

    fn get_export_file_name(&self) -> Option<&'static str> {
        Some(EXPORT_FILE_NAME)
    }

    fn export_state(&self, writer: &mut dyn Write) -> io::Result<()> {
        self.rows.iter_from(0).try_for_each(|(key, value)| {
            write_row(writer, String::from_utf8_lossy(key).trim_end_matches('\0'), value)
        })
    }
}

impl Admission for LegacyStore {}

impl Execution for LegacyStore {
    fn check_transaction(
        &self,
        _context: &ExecutionContext,
        body: &TransactionBody,
    ) -> Result<(), Refusal> {
        if let Action::Application { .. } = body.action {
            return Err(Refusal::Application("key-value/1 takes a put only as a transfer"));
        }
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

impl Persistence for LegacyStore {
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
