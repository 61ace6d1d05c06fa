//! The actor that writes snapshots and prunes what they make unnecessary.
//!
//! A snapshot's first chunk is its signed checkpoint.

use std::time::Duration;

use handoff_storage::Storage;
use handoff_types::{Height, Position, encode};

use crate::{Actor, EngineError, Host, SignedSnapshot, SnapshotsInput};

pub(crate) struct SnapshotWriter {
    storage: Storage,
    retained_log_entries: Option<u64>,
    /// Only the newest is written. The history and the blobs already cover it.
    unwritten: Option<SignedSnapshot>,
    written_height: Height,
}

impl SnapshotWriter {
    pub fn new(storage: Storage, retained_log_entries: Option<u64>) -> Self {
        Self { storage, retained_log_entries, unwritten: None, written_height: Height(0) }
    }
}

impl Actor for SnapshotWriter {
    type Input = SnapshotsInput;

    fn handle_input(&mut self, input: SnapshotsInput, _: &mut dyn Host) -> Result<(), EngineError> {
        let SnapshotsInput::Persist(signed) = input;
        self.unwritten = Some(*signed);
        Ok(())
    }

    fn poll(&mut self, host: &mut dyn Host) -> Result<Option<Duration>, EngineError> {
        let Some(SignedSnapshot { snapshot, checkpoint }) = self.unwritten.take() else {
            return Ok(None);
        };
        let (started_at, height) = (host.get_time().monotonic, snapshot.get_head().height);
        self.storage.history.sync()?;
        let chunks = std::iter::once(encode(&checkpoint)).chain(snapshot.encode_chunks());
        if let Err(error) = self.storage.snapshots.write(height, chunks) {
            tracing::error!(%error, "cannot write a snapshot, so the journal grows until the next one");
            return Ok(None);
        }
        // The blocks since the previous snapshot stay, for peers that are a little behind.
        self.storage.journal.prune_below(std::mem::replace(&mut self.written_height, height))?;
        if let Some(count) = self.retained_log_entries {
            let first_retained = Position(snapshot.get_log_size().saturating_sub(count));
            self.storage.history.prune_below(first_retained)?;
        }
        let duration_ms = (host.get_time().monotonic - started_at).as_millis();
        tracing::info!(%height, duration_ms, "wrote a snapshot");
        Ok(None)
    }
}
