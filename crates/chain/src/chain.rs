//! Executing committed blocks.
//!
//! Execution never fails. It skips what may not commit, and gives every other transaction an entry.

use std::collections::BTreeSet;
use std::sync::Arc;

use handoff_epoch::{BlockExecutor, EpochMachine, EpochTransition, assess_reachability};
use handoff_types::limits::MAX_VALIDATORS;
use handoff_types::merkle::Frontier;
use handoff_types::prefetch_item;
use handoff_types::{
    AccountId, Block, ChainHead, Epoch, EpochState, Feature, Genesis, Hash, LogEntry, Parameters,
    Position, ProtocolVersion, PublicKey, ReconfigurationCommand, Transaction, TransactionId,
    ValidatorSet,
};
use parking_lot::RwLock;

use crate::application::{Restorer, check_transaction, load_state};
use crate::replay::{Buckets, ReplayIndex};
use crate::snapshot::EndedEpochs;
use crate::{Application, BalanceTable, ChainReader, ExecutionContext, Hashed, Snapshot};

/// The pages and paths of this many transfers fit the L2 cache.
const PREFETCH_BATCH_LENGTH: usize = 128;

/// What one block added to the log. `entries`, `ids` and `leaf_hashes` are parallel.
#[derive(Clone, Debug)]
pub struct ExecutedBlock {
    pub head: ChainHead,
    pub entries: Vec<LogEntry>,
    pub ids: Vec<TransactionId>,
    pub leaf_hashes: Vec<Hash>,
    /// The sum of [`LogEntry::count_application_bytes`], which other threads would read from cold memory.
    pub application_bytes: usize,
    /// The state after the last block of an epoch, or after the first block of a checkpoint interval.
    pub checkpoint: Option<Snapshot>,
}

/// The newest state. It dereferences to its reader, so it has every getter of [`Snapshot`].
pub struct Chain(ChainReader);

impl Chain {
    /// Does not verify the key proofs and the transcript: [`Genesis::verify`] does.
    pub fn from_genesis<A: Application>(
        genesis: &Genesis,
        balances: impl Into<BalanceTable>,
    ) -> Result<Self, A::GenesisError> {
        let create_application = || A::from_genesis(genesis, &balances.into());
        Self::build_genesis_state(genesis, create_application).map(Self::from_snapshot)
    }

    pub(crate) fn build_genesis_state<A: Application>(
        genesis: &Genesis,
        create_application: impl FnOnce() -> Result<A, A::GenesisError>,
    ) -> Result<Snapshot, A::GenesisError> {
        let machine = EpochMachine::from_genesis(genesis)?;
        Ok(Snapshot {
            genesis_hash: machine.head.block_hash,
            parameters: genesis.spec.parameters.clone(),
            epoch_chunk: Hashed::new(machine.state.clone()),
            machine,
            ended_epochs: EndedEpochs::default(),
            frontier: Frontier::default(),
            replay_buckets: Buckets::default(),
            application: Box::new(load_state(create_application)?),
            restorer: Restorer::new::<A>(),
            is_placeholder: false,
        })
    }

    /// Indexes the replay window of `state`.
    pub fn from_snapshot(state: Snapshot) -> Self {
        let replay_index = ReplayIndex::new(&state.replay_buckets, &state.parameters);
        Self(ChainReader { state, replay_index: Arc::new(RwLock::new(replay_index)) })
    }

    /// `block` must be committed, and the next after the head. Its signatures are not verified here.
    pub fn execute_block(&mut self, block: &Block) -> ExecutedBlock {
        assert!(!self.is_placeholder, "a state without the opening balances executes no block");
        let chain_id = self.get_view().session.chain_id;
        let (state, capacity) = (&mut self.0.state, block.payload.transactions.len());
        let interval_ms = state.parameters.checkpoint_interval_ms;
        let previous_interval = state.machine.head.timestamp_ms / interval_ms;
        let previous_view = state.machine.state.clone();
        let protocol_version = block.get_protocol_version(&previous_view);
        let mut executor = Executor {
            parameters: &state.parameters,
            protocol_version,
            ended_epochs: &state.ended_epochs,
            frontier: &mut state.frontier,
            replay_buckets: &mut state.replay_buckets,
            replay_index: &self.0.replay_index,
            application: state.application.as_mut(),
            digests: block.payload.get_digests(&chain_id),
            entries: Vec::with_capacity(capacity),
            ids: Vec::with_capacity(capacity),
            leaf_hashes: Vec::with_capacity(capacity),
            application_bytes: 0,
        };
        let transition = state.machine.apply_block(block, &state.parameters, &mut executor);
        let Executor { entries, ids, leaf_hashes, application_bytes, .. } = executor;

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
                let policy = state.application.get_validator_policy_mut();
                policy.record_placement(&state.machine.state);
                if protocol_version.has_feature(Feature::Suspension)
                    && let Some(ReconfigurationCommand::Placement(placement)) =
                        &block.payload.command
                {
                    let results = assess_reachability(&previous_view, placement);
                    policy.record_reachability(&state.machine.state, &results);
                }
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
        ExecutedBlock { head, entries, ids, leaf_hashes, application_bytes, checkpoint }
    }
}

impl std::ops::Deref for Chain {
    type Target = ChainReader;
    fn deref(&self) -> &ChainReader {
        &self.0
    }
}

/// One bit for each value of 13 bits of an id's digest, which spares most searches of a batch's ids.
struct IdFilter([u32; 256]);

impl Default for IdFilter {
    fn default() -> Self {
        Self([0; _])
    }
}

impl IdFilter {
    /// Returns whether `id` may have been inserted before.
    fn insert_id(&mut self, TransactionId([.., first, second]): &TransactionId) -> bool {
        let (word, bit) = (&mut self.0[usize::from(*first)], 1 << (second % 32));
        std::mem::replace(word, *word | bit) & bit != 0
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
    /// One for each transaction of the block.
    digests: &'a [Hash],
    entries: Vec<LogEntry>,
    ids: Vec<TransactionId>,
    leaf_hashes: Vec<Hash>,
    application_bytes: usize,
}

impl<'a> Executor<'a> {
    fn build_context<'b>(
        &self,
        epoch_state: &'b EpochState,
        timestamp_ms: u64,
    ) -> ExecutionContext<'b>
    where
        'a: 'b,
    {
        ExecutionContext {
            parameters: self.parameters,
            epoch_state,
            timestamp_ms,
            log_size: self.frontier.get_size(),
            protocol_version: self.protocol_version,
            ended_epochs: self.ended_epochs,
        }
    }

    /// Skips the transactions that may not commit in this block. Their state is loaded first, so
    /// that the cache misses overlap.
    fn execute_batch(
        &mut self,
        context: &ExecutionContext,
        transactions: &[Transaction],
        digests: &[Hash],
        next_batch: &[Transaction],
    ) {
        let (timestamp_ms, epoch) = (context.timestamp_ms, context.epoch_state.get_epoch());
        let valid = (transactions.iter().zip(digests))
            .filter(|(transaction, _)| transaction.body.is_valid_at(timestamp_ms, self.parameters));
        let mut accepted = Vec::with_capacity(transactions.len());
        accepted.extend(
            valid.map(|(transaction, digest)| (transaction.body.build_id(digest), transaction)),
        );

        self.application.prefetch_state(transactions);
        // Other threads read the index, so it is locked for writing only while it changes.
        self.replay_index.read().retain_new_items(self.replay_buckets, &mut accepted);
        let (first_index, mut filter) = (self.ids.len(), IdFilter::default());
        for (index, (id, transaction)) in accepted.into_iter().enumerate() {
            prefetch_item(next_batch, index);
            prefetch_item(self.entries.spare_capacity_mut(), 8);
            if (filter.insert_id(&id) && self.ids[first_index..].contains(&id))
                || (context.has_feature(Feature::SkippedRefusals)
                    && check_transaction(self.application, context, transaction).is_err())
            {
                continue;
            }
            let position = Position(context.log_size + self.entries.len() as u64);
            let outcome = self.application.execute_transaction(context, &transaction.body);
            let transaction = transaction.clone();
            self.entries.push(LogEntry { position, epoch, timestamp_ms, transaction, outcome });
            self.ids.push(id);
        }
        let new_entries = &self.entries[first_index..];
        self.leaf_hashes.extend(LogEntry::compute_leaf_hashes(new_entries));
        self.application_bytes +=
            new_entries.iter().map(LogEntry::count_application_bytes).sum::<usize>();
        let first_position = Position(context.log_size + first_index as u64);
        let new_ids = &self.ids[first_index..];
        self.replay_index.write().insert_ids(self.replay_buckets, new_ids, first_position);
    }
}

impl BlockExecutor for Executor<'_> {
    fn get_log(&self) -> &Frontier {
        self.frontier
    }

    fn suspend_validators(
        &mut self,
        epoch_state: &EpochState,
        timestamp_ms: u64,
    ) -> Vec<AccountId> {
        // No earlier program has executed the freeze of an oversized set, so any version may shrink it.
        let is_oversized =
            self.application.get_validator_policy().get_pending_set().len() > MAX_VALIDATORS;
        if !self.protocol_version.has_feature(Feature::Suspension) && !is_oversized {
            return Vec::new();
        }
        let context = self.build_context(epoch_state, timestamp_ms);
        self.application.get_validator_policy_mut().suspend_validators(&context)
    }

    fn select_next_validators(&self) -> ValidatorSet {
        self.application.get_validator_policy().get_pending_set().build_validator_set()
    }

    fn list_pending_identities(&self) -> BTreeSet<PublicKey> {
        let members = self.application.get_validator_policy().get_pending_set().values();
        members.map(|member| member.keys.identity_key).collect()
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
        let context = self.build_context(epoch_state, timestamp_ms);
        self.application.begin_block(&context);
        self.replay_index.write().remove_expired(self.replay_buckets, timestamp_ms);
        let digest_batches = self.digests.chunks(PREFETCH_BATCH_LENGTH);
        let mut batches = transactions.chunks(PREFETCH_BATCH_LENGTH).zip(digest_batches).peekable();
        while let Some((batch, digests)) = batches.next() {
            let next_batch = batches.peek().map_or(&[][..], |(next_batch, _)| next_batch);
            self.execute_batch(&context, batch, digests, next_batch);
        }
        self.frontier.append_leaves(&self.leaf_hashes);
        self.application.end_block();
    }
}
