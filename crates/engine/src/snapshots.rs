//! The actor that writes snapshots and prunes the journal behind them.
//!
//! A snapshot's first chunk is its signed checkpoint.

use std::time::Duration;

use handoff_storage::Storage;
use handoff_types::{Height, encode};

use crate::{Actor, EngineError, Host, SignedSnapshot, SnapshotsInput, SyncInput};

pub(crate) struct SnapshotWriter {
    storage: Storage,
    /// Only the newest is written. The history and the blobs already cover it.
    unwritten: Option<SignedSnapshot>,
    written_height: Height,
}

impl SnapshotWriter {
    /// `written_height` is that of the snapshot from which the node started, or 0.
    pub fn new(storage: Storage, written_height: Height) -> Self {
        Self { storage, unwritten: None, written_height }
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
        self.storage.history.sync_with_index()?;
        let chunks = std::iter::once(encode(&checkpoint)).chain(snapshot.encode_chunks());
        if let Err(error) = self.storage.snapshots.write(height, chunks) {
            tracing::error!(%error, "cannot write a snapshot, so the journal grows until the next one");
            return Ok(None);
        }
        // The blocks since the previous snapshot stay, for peers that are a little behind.
        self.storage.journal.prune_below(std::mem::replace(&mut self.written_height, height))?;
        host.post(SyncInput::SnapshotWritten { log_size: snapshot.get_log_size() });
        let duration_ms = (host.get_time().monotonic - started_at).as_millis();
        tracing::info!(%height, duration_ms, "wrote a snapshot");
        Ok(None)
    }
}
