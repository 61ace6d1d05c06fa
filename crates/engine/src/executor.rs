//! The actor that executes committed blocks, so that a large block delays no vote.
//!
//! The executor owns the only writable state. Each job gets exactly one result, and the replica posts the
//! next job only after that. A result that contradicts the stored log stops the node instead, before
//! any of it is acknowledged or journaled.

use std::sync::Arc;
use std::time::Duration;

use handoff_chain::{Chain, ChainReader, ExecutedBlock};
use handoff_storage::{Conflict, Storage, StorageError};
use handoff_types::{Block, EpochState, ProtocolVersion, VersionRange};

use crate::{Actor, EngineError, ExecutorInput, Host, KeysInput, ReplicaInput};

/// A committed block and its effects.
#[derive(Clone)]
pub struct BlockOutcome {
    pub block: Block,
    pub executed: Arc<ExecutedBlock>,
    /// The epoch state after the block.
    pub epoch_state: Arc<EpochState>,
}

pub struct ExecutionResult {
    /// `outcomes` is empty after [`ExecutorInput::Install`].
    pub outcomes: Vec<BlockOutcome>,
    pub chain: ChainReader,
}

pub(crate) struct Executor {
    chain: Chain,
    storage: Storage,
    /// The history's size at start. Every later position in it derives from a result of this actor.
    initial_history_size: u64,
    versions: VersionRange,
    /// The version that the storage has activated since the start.
    activated_version: Option<ProtocolVersion>,
}

impl Executor {
    pub fn new(
        chain: Chain,
        storage: Storage,
        versions: VersionRange,
    ) -> Result<Self, StorageError> {
        let initial_history_size = storage.history.get_stored_size();
        let mut executor =
            Self { chain, storage, initial_history_size, versions, activated_version: None };
        executor.activate_version().map(|()| executor)
    }

    /// Lets the storage follow the state's version, before any actor can write data of that version.
    /// A program that lacks the version writes no such data.
    fn activate_version(&mut self) -> Result<(), StorageError> {
        let version = self.chain.get_view().get_newest_live_version().min(self.versions.newest);
        if self.activated_version.replace(version) == Some(version) {
            return Ok(());
        }
        self.storage.activate_version(version)
    }

    fn execute_block(&mut self, block: Block) -> Result<BlockOutcome, StorageError> {
        let is_history_ahead = self.chain.get_log_size() < self.initial_history_size;
        let executed = Arc::new(self.chain.execute_block(&block));
        if is_history_ahead {
            self.storage.history.compare_entries(&executed.entries, &executed.leaf_hashes)?;
        }
        Ok(BlockOutcome { block, executed, epoch_state: self.chain.get_view().clone() })
    }

    /// `chain` is at a greater height than the present state.
    fn install_chain(&mut self, chain: Chain) -> Result<(), StorageError> {
        let (log_size, executed_size) = (chain.get_log_size(), self.chain.get_log_size());
        if log_size < executed_size {
            let checkpoint = Box::new(chain.compute_checkpoint());
            return Err(self
                .storage
                .record_conflict(Conflict::ShorterLog { executed_size, checkpoint }));
        }
        self.storage.history.compare_frontier(chain.get_frontier())?;
        if chain.get_view().lineage.get_number() > 0 && log_size > self.initial_history_size {
            self.mark_unexecuted_entries()?;
        }
        self.chain = chain;
        Ok(())
    }

    /// Marks as unproven what an earlier run has stored above the executed log. A recovery may have
    /// discarded those entries, and a frontier beyond them does not show that.
    fn mark_unexecuted_entries(&self) -> Result<(), StorageError> {
        let (history, executed_size) = (&self.storage.history, self.chain.get_log_size());
        let stored = history.list_stored().into_iter().find(|range| range.end > executed_size);
        stored
            .map(|range| range.start.max(executed_size)..self.initial_history_size)
            .filter(|positions| !positions.is_empty())
            .map_or(Ok(()), |positions| history.mark_unproven(positions))
    }
}

impl Actor for Executor {
    type Input = ExecutorInput;

    fn handle_input(
        &mut self,
        input: ExecutorInput,
        host: &mut dyn Host,
    ) -> Result<(), EngineError> {
        let outcomes = match input {
            ExecutorInput::Execute(blocks) => {
                let outcomes = blocks.into_iter().map(|block| self.execute_block(block));
                outcomes.collect::<Result<_, _>>()?
            }
            ExecutorInput::Install(chain) => {
                self.install_chain(*chain)?;
                Vec::new()
            }
            ExecutorInput::PredictFreeze(blocks) => {
                if let Some(state) = self.chain.predict_freeze(&blocks) {
                    host.post(KeysInput::PredictedFreeze(state));
                }
                return Ok(());
            }
        };
        self.activate_version()?;
        let result = ExecutionResult { outcomes, chain: ChainReader::clone(&self.chain) };
        host.post(ReplicaInput::Executed(Box::new(result)));
        Ok(())
    }

    fn poll(&mut self, _: &mut dyn Host) -> Result<Option<Duration>, EngineError> {
        Ok(None)
    }
}
