//! The actor that writes snapshots and prunes the journal behind them.
//!
//! A snapshot's first part is its signed checkpoint. Most snapshots are increments. A new base is due
//! once they have a size in proportion to the state, so the bytes written for each transaction do not
//! depend on the size of the state.

use std::collections::VecDeque;
use std::time::Duration;

use handoff_chain::Snapshot;
use handoff_storage::{SnapshotFile, Storage, StorageError};
use handoff_types::{Height, encode};

use crate::archive::BLOCK_COST;
use crate::{Actor, EngineError, Host, LoadedSnapshot, SignedSnapshot, SnapshotsInput, SyncInput};

/// A start opens all increments at once.
const MAX_INCREMENT_COUNT: usize = 256;
/// The increments may have half the size of the base, and this multiple of the replay window. A base
/// repeats the window, and a start does not read the expired ids in the increments.
const WINDOW_SIZE_FACTOR: u64 = 4;
/// The journal keeps at least one transaction for this many table items. A peer that is no further
/// behind fetches blocks, and one that has spent some time on a snapshot can continue from it.
const TABLE_ITEMS_PER_RETAINED_TRANSACTION: u64 = 64;

/// The state on disk.
struct WrittenSnapshot {
    snapshot: Snapshot,
    /// The base, and then its increments.
    files: Vec<SnapshotFile>,
}

/// Whether a further increment may follow `files`, which begin with a base, if the replay window has
/// `window_bytes`.
pub fn accepts_increment(files: &[SnapshotFile], window_bytes: u64) -> bool {
    files.split_first().is_some_and(|(base, increments)| {
        let increment_bytes: u64 = increments.iter().map(|file| file.byte_count).sum();
        increments.len() < MAX_INCREMENT_COUNT
            && increment_bytes < base.byte_count / 2 + WINDOW_SIZE_FACTOR * window_bytes
    })
}

pub(crate) struct SnapshotWriter {
    storage: Storage,
    /// Only the newest is written. The history and the blobs already cover it.
    unwritten: Option<SignedSnapshot>,
    written: Option<WrittenSnapshot>,
    /// The height and the [`count_work`] of each snapshot below which the journal is not pruned yet.
    pruning_candidates: VecDeque<(Height, u64)>,
}

/// Returns the size of the chain up to `snapshot`, in transactions.
fn count_work(snapshot: &Snapshot) -> u64 {
    snapshot.get_log_size() + snapshot.get_head().height.0 * BLOCK_COST as u64
}

impl SnapshotWriter {
    pub fn new(storage: Storage, loaded: Option<&LoadedSnapshot>) -> Self {
        let written = loaded.map(|loaded| WrittenSnapshot {
            snapshot: loaded.chain.take_snapshot(),
            files: loaded.files.clone(),
        });
        let candidate =
            loaded.map(|loaded| (loaded.chain.get_head().height, count_work(&loaded.chain)));
        Self {
            storage,
            unwritten: None,
            written,
            pruning_candidates: candidate.into_iter().collect(),
        }
    }

    /// Writes a base if another program has changed the directory.
    fn write_snapshot(&mut self, signed: &SignedSnapshot) -> Result<SnapshotFile, StorageError> {
        let (snapshots, snapshot) = (&self.storage.snapshots, &signed.snapshot);
        let (height, checkpoint) = (snapshot.get_head().height, [encode(&signed.checkpoint)]);
        self.written = self.written.take().filter(|written| {
            written.snapshot.get_head().height < height
                && accepts_increment(&written.files, snapshot.get_replay_window_bytes() as u64)
                && snapshots.list_files().is_ok_and(|files| files == written.files)
        });
        let file = match &self.written {
            Some(WrittenSnapshot { snapshot: earlier, .. }) => {
                let parts = checkpoint.into_iter().chain(snapshot.encode_increment(earlier));
                snapshots.write_increment((earlier.get_head().height, height), parts)?
            }
            None => {
                snapshots.write(height, checkpoint.into_iter().chain(snapshot.encode_chunks()))?
            }
        };
        let mut files = self.written.take().map_or(Vec::new(), |written| written.files);
        files.push(file);
        self.written = Some(WrittenSnapshot { snapshot: snapshot.clone(), files });
        Ok(file)
    }

    /// The blocks since the previous snapshot always stay, in case the newest one is damaged.
    fn prune_journal(&mut self, snapshot: &Snapshot) -> Result<(), StorageError> {
        let table_length = snapshot.get_application_layout().table_length as u64;
        let work = count_work(snapshot);
        let max_work = work.saturating_sub(table_length / TABLE_ITEMS_PER_RETAINED_TRANSACTION);
        let candidates = &mut self.pruning_candidates;
        let due = std::iter::from_fn(|| candidates.pop_front_if(|(_, work)| *work <= max_work));
        let height = due.last().map_or(Height(0), |(height, _)| height);
        candidates.push_back((snapshot.get_head().height, work));
        self.storage.journal.prune_below(height)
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
        let Some(signed) = self.unwritten.take() else { return Ok(None) };
        let started_at = host.get_time().monotonic;
        self.storage.history.sync_with_index()?;
        let SnapshotFile { height, byte_count } = match self.write_snapshot(&signed) {
            Ok(file) => file,
            Err(error) => {
                tracing::error!(%error, "cannot write a snapshot, so the journal grows until the next one");
                return Ok(None);
            }
        };
        self.prune_journal(&signed.snapshot)?;
        host.post(SyncInput::SnapshotWritten { log_size: signed.snapshot.get_log_size() });
        let duration_ms = (host.get_time().monotonic - started_at).as_millis();
        let increment_count = self.written.as_ref().map_or(0, |written| written.files.len() - 1);
        tracing::info!(%height, byte_count, increment_count, duration_ms, "wrote a snapshot");
        Ok(None)
    }
}
