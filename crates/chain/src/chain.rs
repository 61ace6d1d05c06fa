//! Executing committed blocks.
//!
//! Execution never fails. It skips what may not commit, and gives every other transaction an entry.

use std::sync::Arc;

use handoff_epoch::{BlockExecutor, EpochMachine, EpochTransition};
use handoff_types::merkle::{Frontier, hash_leaf};
use handoff_types::{
    AccountId, Amount, Block, ChainHead, Epoch, EpochState, Feature, Genesis, Hash, LogEntry,
    Parameters, Position, ProtocolVersion, Transaction, TransactionId, ValidatorSet,
    compute_transaction_ids, encode_into,
};
use parking_lot::RwLock;

use crate::application::{Restorer, check_transaction};
use crate::replay::{Buckets, ReplayIndex};
use crate::snapshot::EndedEpochs;
use crate::{Application, ChainReader, ExecutionContext, Hashed, Snapshot};

/// The pages and paths of this many transfers fit the L2 cache.
const PREFETCH_BATCH_LENGTH: usize = 128;

/// What one block added to the log. `entries`, `ids` and `leaf_hashes` are parallel.
#[derive(Clone, Debug)]
pub struct ExecutedBlock {
    pub head: ChainHead,
    pub entries: Vec<LogEntry>,
    pub ids: Vec<TransactionId>,
    pub leaf_hashes: Vec<Hash>,
    /// The state after the last block of an epoch, or after the first block of a checkpoint interval.
    pub checkpoint: Option<Snapshot>,
}

/// The newest state. It dereferences to its reader, so it has every getter of [`Snapshot`].
pub struct Chain(ChainReader);

impl Chain {
    /// Does not verify the key proofs and the transcript: [`Genesis::verify`] does.
    pub fn from_genesis<A: Application>(
        genesis: &Genesis,
        balances: &[(AccountId, Amount)],
    ) -> Result<Self, A::GenesisError> {
        let machine = EpochMachine::from_genesis(genesis)?;
        Ok(Self::from_snapshot(Snapshot {
            genesis_hash: machine.head.block_hash,
            parameters: genesis.spec.parameters.clone(),
            epoch_chunk: Hashed::new(machine.state.clone()),
            machine,
            ended_epochs: EndedEpochs::default(),
            frontier: Frontier::default(),
            replay_buckets: Buckets::default(),
            application: Box::new(A::from_genesis(genesis, balances)?),
            restorer: Restorer::new::<A>(),
        }))
    }

    /// Indexes the replay window of `state`.
    pub fn from_snapshot(state: Snapshot) -> Self {
        let replay_index = ReplayIndex::new(&state.replay_buckets, &state.parameters);
        Self(ChainReader { state, replay_index: Arc::new(RwLock::new(replay_index)) })
    }

    /// `block` must be committed, and the next after the head. Its signatures are not verified here.
    pub fn execute_block(&mut self, block: &Block) -> ExecutedBlock {
        let chain_id = &self.get_view().session.chain_id;
        let ids = compute_transaction_ids(chain_id, &block.payload.transactions);
        self.execute_block_with_ids(block, &ids)
    }

    /// Like [`Chain::execute_block`], for a caller that has computed `block_ids`, the ids of all of
    /// the block's transactions, with [`compute_transaction_ids`].
    pub fn execute_block_with_ids(
        &mut self,
        block: &Block,
        block_ids: &[TransactionId],
    ) -> ExecutedBlock {
        let (state, capacity) = (&mut self.0.state, block.payload.transactions.len());
        assert_eq!(block_ids.len(), capacity, "block_ids needs one id for each transaction");
        let interval_ms = state.parameters.checkpoint_interval_ms;
        let previous_interval = state.machine.head.timestamp_ms / interval_ms;
        let mut executor = Executor {
            parameters: &state.parameters,
            protocol_version: block.get_protocol_version(),
            ended_epochs: &state.ended_epochs,
            frontier: &mut state.frontier,
            replay_buckets: &mut state.replay_buckets,
            replay_index: &self.0.replay_index,
            application: state.application.as_mut(),
            block_ids,
            entries: Vec::with_capacity(capacity),
            ids: Vec::with_capacity(capacity),
            leaf_hashes: Vec::with_capacity(capacity),
        };
        let transition = state.machine.apply_block(block, &state.parameters, &mut executor);
        let Executor { entries, ids, leaf_hashes, .. } = executor;

        if !Arc::ptr_eq(&state.machine.state, &state.epoch_chunk) {
            state.epoch_chunk = Hashed::new(state.machine.state.clone());
        }
        let head = state.machine.head;
        // Chain time stands still while it is ahead of the leaders' clocks, so heights count instead.
        let is_time_ahead =
            block.header.timestamp_ms.saturating_add(interval_ms) < head.timestamp_ms;
        let interval_blocks = interval_ms.div_ceil(state.parameters.block_interval_ms);
        let mut has_checkpoint = head.timestamp_ms / interval_ms > previous_interval
            || (is_time_ahead && head.height.0.is_multiple_of(interval_blocks));
        match transition {
            EpochTransition::LeadersSelected => {
                state.application.get_validator_policy_mut().record_placement(&state.machine.state);
            }
            EpochTransition::EpochEntered { ended } => {
                let changed = state
                    .application
                    .get_validator_policy()
                    .get_changed_parameters(ended.epoch.next());
                state.parameters = changed.unwrap_or(&state.parameters).clone();
                state.ended_epochs.push_item(*ended);
                has_checkpoint = true;
            }
            _ => {}
        }
        let checkpoint = has_checkpoint.then(|| self.take_snapshot());
        ExecutedBlock { head, entries, ids, leaf_hashes, checkpoint }
    }
}

impl std::ops::Deref for Chain {
    type Target = ChainReader;
    fn deref(&self) -> &ChainReader {
        &self.0
    }
}

/// Everything but the epoch machine, and the entries of the block that it is applying.
struct Executor<'a> {
    parameters: &'a Parameters,
    protocol_version: ProtocolVersion,
    ended_epochs: &'a EndedEpochs,
    frontier: &'a mut Frontier,
    replay_buckets: &'a mut Buckets,
    replay_index: &'a RwLock<ReplayIndex>,
    application: &'a mut dyn Application,
    block_ids: &'a [TransactionId],
    entries: Vec<LogEntry>,
    ids: Vec<TransactionId>,
    leaf_hashes: Vec<Hash>,
}

impl Executor<'_> {
    /// Skips the transactions that may not commit in this block. Their state is loaded first, so
    /// that the cache misses overlap.
    fn execute_batch(
        &mut self,
        context: &ExecutionContext,
        transactions: &[Transaction],
        ids: &[TransactionId],
    ) {
        let (timestamp_ms, epoch) = (context.timestamp_ms, context.epoch_state.get_epoch());
        let valid =
            ids.iter().copied().zip(transactions).filter(|(_, Transaction { body, .. })| {
                let lifetime_ms = body.expires_at_ms.saturating_sub(timestamp_ms);
                (1..=self.parameters.max_expiry_ms).contains(&lifetime_ms)
                    && body.check_form().is_ok()
            });
        let mut accepted = Vec::with_capacity(transactions.len());
        accepted.extend(valid);

        self.application.prefetch_state(transactions);
        let mut buffer = Vec::with_capacity(256);
        // Other threads read the index, so it is locked for writing only while it changes.
        self.replay_index.read().retain_new_items(self.replay_buckets, &mut accepted);
        let (first_index, first_position) = (self.ids.len(), Position(self.frontier.get_size()));
        for (id, transaction) in accepted {
            if self.ids[first_index..].contains(&id)
                || (context.has_feature(Feature::SkippedRefusals)
                    && check_transaction(self.application, context, transaction).is_err())
            {
                continue;
            }
            let position = Position(self.frontier.get_size());
            let outcome = self.application.execute_transaction(context, &transaction.body);
            let transaction = transaction.clone();
            let entry = LogEntry { position, epoch, timestamp_ms, transaction, outcome };
            buffer.clear();
            encode_into(&entry, &mut buffer);
            let leaf_hash = hash_leaf(&buffer);
            self.frontier.append_leaf(leaf_hash);
            self.entries.push(entry);
            self.ids.push(id);
            self.leaf_hashes.push(leaf_hash);
        }
        let new_ids = &self.ids[first_index..];
        self.replay_index.write().insert_ids(self.replay_buckets, new_ids, first_position);
    }
}

impl BlockExecutor for Executor<'_> {
    fn get_log(&self) -> &Frontier {
        self.frontier
    }

    fn select_next_validators(&self) -> ValidatorSet {
        self.application.get_validator_policy().get_pending_set().build_validator_set()
    }

    fn is_freeze_requested(&self, epoch: Epoch) -> bool {
        self.application.get_validator_policy().is_freeze_requested(epoch)
    }

    fn take_dropped_validators(&mut self) -> Vec<AccountId> {
        self.application.get_validator_policy_mut().take_dropped_validators()
    }

    fn take_replacement_set(&mut self) -> Option<ValidatorSet> {
        Some(
            self.application
                .get_validator_policy_mut()
                .take_replacement_set()?
                .build_validator_set(),
        )
    }

    fn execute_transactions(
        &mut self,
        epoch_state: &Arc<EpochState>,
        timestamp_ms: u64,
        transactions: &[Transaction],
    ) {
        let context = ExecutionContext {
            parameters: self.parameters,
            epoch_state,
            timestamp_ms,
            log_size: self.frontier.get_size(),
            protocol_version: self.protocol_version,
            ended_epochs: self.ended_epochs,
        };
        self.application.begin_block(&context);
        self.replay_index.write().remove_expired(self.replay_buckets, timestamp_ms);
        let id_batches = self.block_ids.chunks(PREFETCH_BATCH_LENGTH);
        for (batch, ids) in transactions.chunks(PREFETCH_BATCH_LENGTH).zip(id_batches) {
            self.execute_batch(&context, batch, ids);
        }
        self.application.end_block();
    }
}
