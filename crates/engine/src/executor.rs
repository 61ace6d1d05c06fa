//! The actor that executes committed blocks, so that a large block delays no vote.
//!
//! The executor owns the only writable state. Each job gets exactly one result, and the replica posts the
//! next job only after that. A result that contradicts the stored log stops the node instead, before
//! any of it is acknowledged or journaled.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use handoff_chain::{Chain, ChainReader, ExecutedBlock};
use handoff_storage::{Conflict, Storage, StorageError};
use handoff_types::{
    Block, Epoch, EpochState, Feature, HandoffStatement, Hash, ProtocolVersion, VersionRange,
};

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

fn iter_statements(chain: &Chain) -> impl Iterator<Item = &HandoffStatement> {
    let summaries = chain.iter_epoch_summaries(Epoch(1));
    summaries.filter_map(|summary| Some(&summary.handoff.as_ref()?.statement))
}

/// Lists the size and the root of the log that each handoff of `chain` signs.
fn list_handoff_logs(chain: &Chain) -> Vec<(u64, Hash)> {
    iter_statements(chain).map(|statement| (statement.log_size, statement.log_root)).collect()
}

impl Executor {
    pub fn new(
        chain: Chain,
        storage: Storage,
        versions: VersionRange,
    ) -> Result<Self, StorageError> {
        storage.history.remove_trailing_frontier(chain.get_log_size())?;
        storage.history.release_prefixes(&list_handoff_logs(&chain))?;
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
        if let Some(positions) = self.find_unproven_positions(&chain)? {
            self.storage.history.quarantine_invalid_tails()?;
            self.storage.history.mark_unproven(positions)?;
        }
        let mut logs = list_handoff_logs(&chain);
        logs.push((log_size, chain.get_frontier().compute_root()));
        self.storage.history.release_prefixes(&logs)?;
        self.chain = chain;
        Ok(())
    }

    /// Returns the positions below the log of the later `chain` whose stored entries a recovery may
    /// have discarded, or `None` if it has discarded no entry of this node. A frontier beyond a gap
    /// does not show that.
    fn find_unproven_positions(&self, chain: &Chain) -> Result<Option<Range<u64>>, StorageError> {
        let (view, executed_size) = (self.chain.get_view(), self.chain.get_log_size());
        let end = self.initial_history_size.clamp(executed_size, chain.get_log_size());
        let pairs = iter_statements(&self.chain).zip(iter_statements(chain));
        let last_shared = pairs.take_while(|(own, other)| own == other).last();
        let (shared_epoch, shared_size) =
            last_shared.map_or((Epoch(0), 0), |(shared, _)| (shared.epoch, shared.log_size));
        // After a damaged snapshot, the state is that of genesis, and only the history is recent.
        let has_recent_entry = self.has_entry_after_recoveries(chain, end)?;
        // A recovery by release 0.5.0 or earlier began no generation, so only the handoffs show it.
        let may_lack_generation = !view.protocol_version.has_feature(Feature::StatementVoteDomain)
            && (shared_size < executed_size || !has_recent_entry);
        if shared_epoch < view.get_epoch() || may_lack_generation {
            return Ok(Some(shared_size..end));
        }
        // The lineage shows whether the executed log is discarded, but not whether later entries are.
        let later_positions = executed_size.saturating_sub(1)..u64::MAX;
        let may_be_discarded = (chain.get_view().lineage.get_number() > 0 && !has_recent_entry)
            || self.storage.history.find_first_unproven(later_positions).is_some();
        Ok(may_be_discarded.then_some(executed_size..end))
    }

    /// Whether the stored entries up to `end` continue one that a handoff of `chain` signs, and whose
    /// epoch follows every recovery of `chain`. No recovery has then discarded them.
    fn has_entry_after_recoveries(&self, chain: &Chain, end: u64) -> Result<bool, StorageError> {
        let (history, view) = (&self.storage.history, chain.get_view());
        // A discarded history may share the entries of these epochs.
        let mut statements = iter_statements(chain).skip_while(|statement| {
            statement.epoch < view.lineage.get_first_trusted_epoch()
                || !view
                    .find_epoch_version(statement.epoch)
                    .has_feature(Feature::StatementVoteDomain)
        });
        let first_size = statements.next().map_or(end, |first| first.log_size);
        let last_run = history.list_stored().into_iter().rfind(|stored| stored.start < end);
        let min_size = last_run.map_or(end, |run| run.start).max(first_size);
        let signed = statements.filter(|later| min_size < later.log_size && later.log_size <= end);
        signed.last().map_or(Ok(false), |last| history.has_log_root(last.log_size, last.log_root))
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
