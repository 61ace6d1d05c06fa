//! The state machine: a map, composed with the staking module.
//!
//! An account that has a balance may write any key, and may admit another account by a transfer.
//! There are no fees. In a snapshot, the map is the table, and the module has the value and the queue.

use std::io::{self, Write};
use std::sync::Arc;

use handoff_chain::{
    Admission, Application, ApplicationChunks, ApplicationLayout, BalanceTable, Chunk, ChunkId,
    Execution, ExecutionContext, Persistence, ProvedItem, Queries, Refusal, StateMap,
    ValidatorPolicy, ValueCache,
};
use handoff_staking::{Releases, StakeFunds, Staking, StakingState};
use handoff_types::{
    AccountId, Action, Amount, DecodeError, Genesis, GenesisError, Hash, Outcome, Rejection,
    TransactionBody,
};

use crate::balances::{BALANCE_PREFIX, Rows};
use crate::{AtomicWrite, Operation, WriteResult};

pub(crate) const EXPORT_FILE_NAME: &str = "rows.jsonl";

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error("the balances have hash {actual}, but balances_hash in genesis is {expected}")]
    BalancesHash { expected: Hash, actual: Hash },
    #[error("the balances and stakes sum to more than {}", u128::MAX)]
    SupplyOverflow,
}

/// Clones share all data, so a snapshot takes constant time.
#[derive(Clone)]
pub struct KeyValueStore {
    rows: Rows,
    staking: Staking,
    value_cache: ValueCache<Arc<StakingState>>,
}

impl KeyValueStore {
    fn apply_write(&mut self, write: &AtomicWrite) -> WriteResult {
        let (map, operations) = (&mut self.rows.0, write.get_operations());
        let is_unmet = |operation: &Operation| {
            matches!(operation, Operation::Require { key, value }
                if map.get_value(key) != value.as_ref().map(String::as_bytes))
        };
        if let Some(index) = operations.iter().position(is_unmet) {
            return WriteResult::UnmetRequirement { operation_index: index as u32 };
        }
        let apply_operation = |operation: &Operation| match operation {
            Operation::Put { key, value } => {
                map.insert_value(key, value.as_bytes()).expect("a write has valid lengths")
            }
            Operation::Delete { key } => map.remove_value(key),
            Operation::Require { value, .. } => value.is_some(),
        };
        WriteResult::Applied { had_values: operations.iter().map(apply_operation).collect() }
    }

    fn apply_action(
        &mut self,
        context: &ExecutionContext,
        TransactionBody { sender, action, .. }: &TransactionBody,
    ) -> Result<Outcome, Rejection> {
        match action {
            Action::Application { data, .. } => {
                let write = AtomicWrite::decode_data(data).map_err(|_| Rejection::NoEffect)?;
                Ok(Outcome::Application(self.apply_write(&write).encode_result()))
            }
            Action::Transfer { recipient, amount, .. } => {
                if self.rows.get_balance(sender) < *amount {
                    return Err(Rejection::InsufficientBalance);
                }
                self.rows.debit_stake(sender, *amount);
                self.rows.credit_stake(recipient, *amount);
                Ok(Outcome::Transferred)
            }
            _ => self.staking.execute_action(context, &mut self.rows, sender, action),
        }
    }
}

impl Application for KeyValueStore {
    type GenesisError = StoreError;

    fn get_name() -> Option<&'static str> {
        Some("key-value/2")
    }

    fn from_genesis(genesis: &Genesis, balances: &BalanceTable) -> Result<Self, StoreError> {
        let (expected, actual) = (genesis.spec.balances_hash, balances.hash_rows());
        if actual != expected {
            return Err(StoreError::BalancesHash { expected, actual });
        }
        let (mut rows, mut supply) =
            (Rows::default(), genesis.spec.build_session()?.recipients.get_total_stake());
        for (account, balance) in balances.iter_rows() {
            supply = supply.checked_add(balance.0).ok_or(StoreError::SupplyOverflow)?;
            rows.credit_stake(&account, balance);
        }
        Ok(Self {
            rows,
            staking: Staking::from_genesis(genesis)?,
            value_cache: ValueCache::default(),
        })
    }

    fn get_validator_policy(&self) -> &dyn ValidatorPolicy {
        &self.staking
    }

    fn get_validator_policy_mut(&mut self) -> &mut dyn ValidatorPolicy {
        &mut self.staking
    }
}

impl Execution for KeyValueStore {
    fn check_transaction(
        &self,
        context: &ExecutionContext,
        body: &TransactionBody,
    ) -> Result<(), Refusal> {
        if self.rows.find_balance(&body.sender).is_none()
            && !self.staking.is_owner_action(context, body)
        {
            return Err(Refusal::from_unknown_sender(body));
        }
        match &body.action {
            Action::Application { data, .. } => {
                AtomicWrite::decode_data(data).map(drop).map_err(Refusal::Application)
            }
            _ => Ok(()),
        }
    }

    fn compute_work(&self, data: &[u8]) -> u32 {
        AtomicWrite::compute_work(data)
    }

    fn begin_block(&mut self, context: &ExecutionContext) {
        self.staking.begin_block(context, &mut self.rows);
    }

    fn execute_transaction(
        &mut self,
        context: &ExecutionContext,
        body: &TransactionBody,
    ) -> Outcome {
        self.apply_action(context, body).unwrap_or_else(Outcome::Rejected)
    }
}

impl Admission for KeyValueStore {
    fn predict_rejection(&self, context: &ExecutionContext, body: &TransactionBody) -> bool {
        self.staking.predict_rejection(context, &self.rows, body)
    }
}

/// Writes one line of the export.
pub(crate) fn write_row(writer: &mut dyn Write, key: &str, value: &str) -> io::Result<()> {
    writeln!(writer, "{}", serde_json::json!({ "key": key, "value": value }))
}

impl Queries for KeyValueStore {
    fn query_state(&self, key: &str) -> Option<String> {
        Some(String::from_utf8_lossy(self.rows.0.get_value(key)?).into())
    }

    fn prove_state(&self, key: &str) -> Option<ProvedItem> {
        self.rows.0.prove_key(key)
    }

    fn iter_balances(&self) -> Box<dyn Iterator<Item = (AccountId, Amount)> + '_> {
        Box::new(self.rows.iter_balances())
    }

    fn get_export_file_name(&self) -> Option<&'static str> {
        Some(EXPORT_FILE_NAME)
    }

    fn export_state(&self, writer: &mut dyn Write) -> io::Result<()> {
        (self.rows.0.iter_from("").filter(|(key, _)| !key.starts_with(BALANCE_PREFIX)))
            .try_for_each(|(key, value)| write_row(writer, key, &String::from_utf8_lossy(value)))
    }
}

impl Persistence for KeyValueStore {
    fn take_snapshot(&self) -> Box<dyn Application> {
        Box::new(self.clone())
    }

    fn get_layout(&self) -> ApplicationLayout {
        self.rows.0.extend_layout(self.staking.get_layout())
    }

    fn get_chunk(&self, id: ChunkId) -> Option<Chunk> {
        match id {
            ChunkId::ApplicationValue => {
                Some(self.value_cache.get_chunk(self.staking.get_state().clone()))
            }
            ChunkId::ApplicationQueue(chunk_index) => self.staking.get_queue_chunk(chunk_index),
            ChunkId::ApplicationTable(chunk_index) => self.rows.0.get_chunk(chunk_index),
            _ => None,
        }
    }

    fn decode_chunk(id: ChunkId, bytes: &[u8]) -> Result<Chunk, DecodeError> {
        match id {
            ChunkId::ApplicationQueue(_) => Releases::decode_chunk(bytes),
            ChunkId::ApplicationTable(_) => StateMap::decode_chunk(bytes),
            _ => Chunk::decode_value::<Arc<StakingState>>(bytes),
        }
    }

    fn restore_snapshot(chunks: ApplicationChunks, _earlier: Option<&Self>) -> Option<Self> {
        let ApplicationChunks { value, queue, queue_offset, table } = chunks;
        let state = Arc::clone(&**value.into_value::<Arc<StakingState>>()?);
        Some(Self {
            rows: Rows(StateMap::from_chunks(table)?),
            staking: Staking::restore_snapshot(state, queue, queue_offset)?,
            value_cache: ValueCache::default(),
        })
    }
}
