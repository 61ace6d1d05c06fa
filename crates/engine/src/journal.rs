//! The actor that writes the journal. One sync covers every request in its queue.

use std::sync::Arc;
use std::time::Duration;

use handoff_storage::{JournalRecord, Storage};
use handoff_types::{Epoch, Hash, Round};

use crate::{
    Actor, EngineError, Host, JournalInput, Notification, Options, ReplicaInput, SnapshotsInput,
    WitnessStore, WitnessUpdate,
};

pub(crate) struct JournalWriter {
    storage: Storage,
    witness_store: Option<Arc<dyn WitnessStore>>,
    /// Off with `shared_cores`. Padding shortens a sync on a node's own disk, but its zeros delay
    /// the syncs of all nodes that share one: see `journal/decisions/vote-sync.md`.
    is_padded: bool,
    requested_sync_id: Option<u64>,
    /// The update that follows the requested sync.
    unwritten_witness: Option<WitnessUpdate>,
    /// The progress of the newest safety record that may not be durable yet.
    unsynced_progress: Option<(Epoch, Round)>,
    /// The blocks of the last prepare votes in the newest safety record, and in the durable one.
    voted_hashes: [Hash; 2],
    synced_voted_hashes: [Hash; 2],
}

impl JournalWriter {
    pub fn new(storage: Storage, options: &Options) -> Self {
        Self {
            storage,
            witness_store: options.witness_store.clone(),
            is_padded: !options.has_shared_cores,
            requested_sync_id: None,
            unwritten_witness: None,
            unsynced_progress: None,
            voted_hashes: Default::default(),
            synced_voted_hashes: Default::default(),
        }
    }
}

impl Actor for JournalWriter {
    type Input = JournalInput;

    fn handle_input(
        &mut self,
        input: JournalInput,
        host: &mut dyn Host,
    ) -> Result<(), EngineError> {
        match input {
            JournalInput::Append { records, sync_id, witness } => {
                self.unwritten_witness = witness.or(self.unwritten_witness.take());
                self.requested_sync_id = self.requested_sync_id.max(sync_id);
                for record in &records {
                    self.storage.journal.append(record)?;
                    if let JournalRecord::Safety(record) = record {
                        self.unsynced_progress = Some(record.get_progress());
                        self.voted_hashes =
                            record.epochs.each_ref().map(|epoch| epoch.last_voted_hash);
                    }
                }
            }
            JournalInput::Lineage(lineage) => {
                self.storage.journal.sync()?;
                self.storage.write_lineage(&lineage)?;
            }
            JournalInput::HistoryConfirmed => self.storage.mark_history_confirmed()?,
            JournalInput::AppliedPlan(plan) => self.storage.write_applied_plan(plan.as_ref())?,
            JournalInput::FormerRelays(relays) => {
                if let Err(error) = self.storage.write_former_relays(&relays) {
                    tracing::warn!(%error, "cannot store the former relays, so a restart forgets them");
                }
            }
            // A node that restarts past a switch must still have the proof that its peers may need.
            JournalInput::Persist(signed) => {
                self.storage.journal.sync()?;
                host.post(SnapshotsInput::Persist(signed));
            }
        }
        Ok(())
    }

    fn poll(&mut self, host: &mut dyn Host) -> Result<Option<Duration>, EngineError> {
        match self.requested_sync_id.take() {
            Some(sync_id) => {
                self.storage.journal.sync()?;
                if let Some(update) = self.unwritten_witness.take()
                    && let Some(store) = &self.witness_store
                {
                    store.write_witnesses(&update).map_err(EngineError::Witness)?;
                }
                host.post(ReplicaInput::Synced { sync_id });
                if let Some(progress) = self.unsynced_progress.take() {
                    host.notify(Notification::VoteCounter(progress));
                }
                if std::mem::replace(&mut self.synced_voted_hashes, self.voted_hashes)
                    != self.voted_hashes
                {
                    host.notify(Notification::VoteRecorded);
                }
                if self.is_padded {
                    self.storage.journal.prepare_sync()?;
                }
            }
            None => self.storage.journal.flush()?,
        }
        Ok(None)
    }
}
