//! The actor that records executed blocks in the history and decides when to write a snapshot.
//!
//! Only a state with a signed checkpoint is written. A snapshot lets the journal be pruned, and a
//! peer that needs the pruned blocks can verify the snapshot only by that checkpoint. No newer one
//! may ever be signed, if the chain has stopped and needs that peer for its quorum.
//!
//! A signed checkpoint is published and journaled once its block has executed, so the node can
//! prove every entry against it, also after a restart.

use std::collections::VecDeque;
use std::time::Duration;

use handoff_chain::{ExecutedBlock, Snapshot};
use handoff_storage::{JournalRecord, Storage, StorageError};
use handoff_sync::push_unmatched;
use handoff_types::{Epoch, Hash, Height, Randomness, SignedCheckpoint, encode};

use crate::{Actor, ArchiveInput, EngineError, Host, JournalInput, Notification, SignedSnapshot};

/// What a block adds to a restart and to the journal's index, in transactions.
pub(crate) const BLOCK_COST: usize = 20;

pub(crate) struct Archive {
    storage: Storage,
    randomness: Randomness,
    snapshot_interval: u64,
    /// The transactions and blocks that may still be recorded before a snapshot is due.
    remaining_before_snapshot: u64,
    /// The newest states since a snapshot became due, and the newest signed checkpoints.
    candidates: VecDeque<Snapshot>,
    checkpoints: VecDeque<SignedCheckpoint>,
    executed_height: Height,
    /// The hash of the statement that began the executed epoch.
    statement_hash: Hash,
    /// The height of the last published checkpoint.
    published_height: Height,
    /// The last epoch whose set and transcript are stored.
    stored_epoch: Option<Epoch>,
    /// What the next poll reports.
    new_snapshot: Option<Snapshot>,
    reported_log_size: Option<u64>,
}

impl Archive {
    pub fn new(storage: Storage, snapshot_interval: u64, randomness: Randomness) -> Self {
        let mut archive = Self {
            storage,
            randomness,
            snapshot_interval,
            remaining_before_snapshot: 0,
            candidates: VecDeque::new(),
            checkpoints: VecDeque::new(),
            executed_height: Height(0),
            statement_hash: Hash::default(),
            published_height: Height(0),
            stored_epoch: None,
            new_snapshot: None,
            reported_log_size: None,
        };
        archive.schedule_snapshot();
        archive
    }

    /// Randomized, so that validators do not all write at the same height.
    fn schedule_snapshot(&mut self) {
        let half = self.snapshot_interval / 2;
        self.remaining_before_snapshot = half + self.randomness.sample_u64() % (half + 1);
    }

    /// Counts work that a restart would repeat unless a snapshot covers it.
    pub fn add_replay_cost(&mut self, cost: usize) {
        self.remaining_before_snapshot = self.remaining_before_snapshot.saturating_sub(cost as u64);
    }

    fn record_block(&mut self, executed: &ExecutedBlock) -> Result<(), StorageError> {
        self.storage.history.append(&executed.entries, &executed.ids, &executed.leaf_hashes)?;
        self.record_execution(executed)
    }

    /// Records a block whose entries the caller appends to the history.
    pub fn record_execution(&mut self, executed: &ExecutedBlock) -> Result<(), StorageError> {
        self.executed_height = executed.head.height;
        self.add_replay_cost(executed.entries.len() + BLOCK_COST);
        executed.checkpoint.iter().try_for_each(|snapshot| self.record_state(snapshot.clone()))
    }

    /// Forgets the unreported state, so that the ledger need not copy the pages that it shares.
    pub fn discard_snapshot(&mut self) {
        self.new_snapshot = None;
    }

    /// Reports this state of a checkpoint in place of the unreported one, as a running node would.
    pub fn replace_snapshot(&mut self, snapshot: Snapshot) {
        self.new_snapshot = Some(snapshot);
    }

    /// Continues from a state that the history may not have reached.
    pub fn skip_to_state(&mut self, snapshot: Snapshot) -> Result<(), StorageError> {
        self.storage.history.skip_to(snapshot.get_frontier())?;
        self.record_state(snapshot)
    }

    fn record_state(&mut self, snapshot: Snapshot) -> Result<(), StorageError> {
        self.executed_height = snapshot.get_head().height;
        let epoch_state = snapshot.get_view();
        if self.stored_epoch.replace(epoch_state.get_epoch()) != Some(epoch_state.get_epoch()) {
            self.statement_hash = epoch_state.compute_statement_hash();
            let (blobs, summary) = (&self.storage.blobs, &epoch_state.summary);
            blobs.put(summary.validator_set_hash, &encode(epoch_state.get_validators()))?;
            blobs.put(summary.transcript_hash, &encode(&epoch_state.transcript))?;
        }
        if self.remaining_before_snapshot == 0 {
            let signed_height =
                self.checkpoints.iter().map(|signed| signed.checkpoint.height).max();
            push_unmatched(&mut self.candidates, snapshot.clone(), |candidate| {
                Some(candidate.get_head().height) < signed_height
            });
        }
        self.new_snapshot = Some(snapshot);
        Ok(())
    }

    pub fn add_checkpoint(&mut self, signed: SignedCheckpoint) {
        push_unmatched(&mut self.checkpoints, signed, |queued| {
            queued.checkpoint.height < self.executed_height
        });
    }

    fn publish_checkpoint(&mut self, host: &mut dyn Host) {
        let heights = self.published_height.next()..=self.executed_height;
        let executed =
            self.checkpoints.iter().filter(|signed| heights.contains(&signed.checkpoint.height));
        if let Some(signed) = executed.max_by_key(|signed| signed.checkpoint.height) {
            self.published_height = signed.checkpoint.height;
            let records = vec![JournalRecord::Checkpoint(signed.clone(), self.statement_hash)];
            host.post(JournalInput::Append { records, sync_id: None, witness: None });
            host.notify(Notification::Checkpoint(signed.clone()));
        }
    }

    fn find_signed_candidate(&self) -> Option<SignedSnapshot> {
        self.candidates.iter().rev().find_map(|snapshot| {
            let height = snapshot.get_head().height;
            let signed =
                self.checkpoints.iter().find(|signed| signed.checkpoint.height == height)?;
            Some(SignedSnapshot { snapshot: snapshot.clone(), checkpoint: signed.clone() })
        })
    }
}

impl Actor for Archive {
    type Input = ArchiveInput;

    fn handle_input(&mut self, input: ArchiveInput, _: &mut dyn Host) -> Result<(), EngineError> {
        match input {
            ArchiveInput::Executed(executed) => self.record_block(&executed)?,
            ArchiveInput::Installed(snapshot) => {
                // The journal cannot replay the blocks that the snapshot skipped.
                self.remaining_before_snapshot = 0;
                self.candidates.clear();
                self.skip_to_state(*snapshot)?;
            }
            ArchiveInput::Checkpoint(signed) => self.add_checkpoint(*signed),
        }
        Ok(())
    }

    fn poll(&mut self, host: &mut dyn Host) -> Result<Option<Duration>, EngineError> {
        let log_size = self.storage.history.get_size();
        if self.reported_log_size.replace(log_size) != Some(log_size) {
            host.notify(Notification::Archived { log_size });
        }
        if let Some(signed) = self.find_signed_candidate() {
            self.candidates.clear();
            self.schedule_snapshot();
            host.post(JournalInput::Persist(Box::new(signed)));
        }
        if let Some(snapshot) = self.new_snapshot.take() {
            host.notify(Notification::Snapshot(snapshot));
        }
        self.publish_checkpoint(host);
        Ok(None)
    }
}
