//! The actor that writes snapshots and prunes the journal behind them.
//!
//! A snapshot's first part is its signed checkpoint. Most snapshots are increments. A new base is due
//! once they have a size in proportion to the state, so the bytes written for each transaction do not
//! depend on the size of the state.
//!
//! Once the journal is pruned, those files are the only durable copy of the state. So the actor reads
//! them back continuously, and replaces them with a base from memory if one is damaged.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use handoff_chain::Snapshot;
use handoff_storage::{SnapshotFile, SnapshotReader, Storage, StorageError};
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
/// The files are verified at the rate of the history's scrubber, with a pause after each pass.
const SCRUB_BYTES_PER_STEP: u64 = 4 << 20;
const SCRUB_STEP_INTERVAL: Duration = Duration::from_secs(1);
const SCRUB_PASS_INTERVAL: Duration = Duration::from_secs(30);

/// The state on disk.
struct WrittenSnapshot {
    signed: Arc<SignedSnapshot>,
    /// The base, and then its increments.
    files: Vec<SnapshotFile>,
    /// Whether one of `files` is damaged or missing, so that only a base may follow.
    is_damaged: bool,
    /// The number of `files` that the current pass has opened, and the last one until it is verified.
    scrubbed_count: usize,
    scrubbed_reader: Option<SnapshotReader>,
}

impl WrittenSnapshot {
    fn new(signed: Arc<SignedSnapshot>, files: Vec<SnapshotFile>) -> Self {
        Self { signed, files, is_damaged: false, scrubbed_count: 0, scrubbed_reader: None }
    }

    /// Verifies the next [`SCRUB_BYTES_PER_STEP`] of the files. Returns whether the pass has ended.
    fn scrub_files(&mut self, storage: &Storage) -> Result<bool, StorageError> {
        let mut byte_count = 0;
        while byte_count < SCRUB_BYTES_PER_STEP {
            if let Some(reader) = &mut self.scrubbed_reader {
                match reader.verify_part()? {
                    Some(length) => byte_count += length,
                    None => self.scrubbed_reader = None,
                }
            } else if let Some(file) = self.files.get(self.scrubbed_count) {
                self.scrubbed_reader = Some(storage.snapshots.read_snapshot(file.height)?);
                self.scrubbed_count += 1;
            } else {
                self.scrubbed_count = 0;
                return Ok(true);
            }
        }
        Ok(false)
    }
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
    unwritten: Option<Arc<SignedSnapshot>>,
    written: Option<WrittenSnapshot>,
    /// The height and the [`count_work`] of each snapshot below which the journal is not pruned yet.
    pruning_candidates: VecDeque<(Height, u64)>,
    next_scrub_at: Duration,
}

/// Returns the size of the chain up to `snapshot`, in transactions.
fn count_work(snapshot: &Snapshot) -> u64 {
    snapshot.get_log_size() + snapshot.get_head().height.0 * BLOCK_COST as u64
}

impl SnapshotWriter {
    pub fn new(storage: Storage, loaded: Option<&LoadedSnapshot>) -> Self {
        let written = loaded.map(|loaded| {
            let (snapshot, checkpoint) = loaded.build_offer();
            WrittenSnapshot::new(
                Arc::new(SignedSnapshot { snapshot, checkpoint }),
                loaded.files.clone(),
            )
        });
        let candidate =
            loaded.map(|loaded| (loaded.chain.get_head().height, count_work(&loaded.chain)));
        Self {
            storage,
            unwritten: None,
            written,
            pruning_candidates: candidate.into_iter().collect(),
            next_scrub_at: Duration::ZERO,
        }
    }

    /// Writes a base if one is due, a file is damaged, or another program has changed the directory.
    fn write_snapshot(
        &mut self,
        signed: &Arc<SignedSnapshot>,
    ) -> Result<SnapshotFile, StorageError> {
        let (height, window_bytes) =
            (signed.snapshot.get_head().height, signed.snapshot.get_replay_window_bytes() as u64);
        let extensible = self.written.as_ref().filter(|written| {
            written.signed.snapshot.get_head().height < height
                && !written.is_damaged
                && written.files.len() <= MAX_INCREMENT_COUNT
                && self.storage.snapshots.list_files().is_ok_and(|files| files == written.files)
        });
        match extensible.map(|written| accepts_increment(&written.files, window_bytes)) {
            None => self.write_base(signed),
            Some(true) => self.write_increment(signed),
            // An increment is smaller than the blocks that the journal would keep without it.
            Some(false) => self.write_base(signed).or_else(|error| {
                tracing::error!(%error, "cannot write a base snapshot, so the increments grow");
                match self.storage.snapshots.list_heights()?.contains(&height) {
                    true => Err(error),
                    false => self.write_increment(signed),
                }
            }),
        }
    }

    fn write_base(&mut self, signed: &Arc<SignedSnapshot>) -> Result<SnapshotFile, StorageError> {
        let parts = [encode(&signed.checkpoint)].into_iter().chain(signed.snapshot.encode_chunks());
        let file = self.storage.snapshots.write(signed.snapshot.get_head().height, parts)?;
        self.written = Some(WrittenSnapshot::new(signed.clone(), vec![file]));
        Ok(file)
    }

    fn write_increment(
        &mut self,
        signed: &Arc<SignedSnapshot>,
    ) -> Result<SnapshotFile, StorageError> {
        let written = self.written.as_mut().expect("an increment follows a written snapshot");
        let (earlier, snapshot) = (&written.signed.snapshot, &signed.snapshot);
        let parts =
            [encode(&signed.checkpoint)].into_iter().chain(snapshot.encode_increment(earlier));
        let heights = (earlier.get_head().height, snapshot.get_head().height);
        let file = self.storage.snapshots.write_increment(heights, parts)?;
        written.files.push(file);
        written.signed = signed.clone();
        Ok(file)
    }

    /// Runs one step of the verification, or repairs the damage. Returns the delay before the next step.
    fn scrub_snapshots(&mut self) -> Duration {
        let Some(written) = &mut self.written else { return SCRUB_PASS_INTERVAL };
        if !written.is_damaged {
            match written.scrub_files(&self.storage) {
                Ok(false) => return SCRUB_STEP_INTERVAL,
                Ok(true) => return SCRUB_PASS_INTERVAL,
                Err(error) => {
                    tracing::warn!(%error, "a snapshot is damaged, so a new base replaces it")
                }
            }
            (written.is_damaged, written.scrubbed_reader) = (true, None);
        }
        let signed = written.signed.clone();
        if let Err(error) = self.write_base(&signed) {
            tracing::error!(%error, "cannot replace a damaged snapshot, so a restart may lose the state");
        }
        SCRUB_PASS_INTERVAL
    }

    fn persist_snapshot(
        &mut self,
        signed: &Arc<SignedSnapshot>,
        host: &mut dyn Host,
    ) -> Result<(), StorageError> {
        let started_at = host.get_time().monotonic;
        self.storage.history.sync_with_index()?;
        let SnapshotFile { height, byte_count } = match self.write_snapshot(signed) {
            Ok(file) => file,
            Err(error) => {
                tracing::error!(%error, "cannot write a snapshot, so the journal grows until the next one");
                return Ok(());
            }
        };
        self.prune_journal(&signed.snapshot)?;
        host.post(SyncInput::SnapshotWritten { log_size: signed.snapshot.get_log_size() });
        let duration_ms = (host.get_time().monotonic - started_at).as_millis();
        let increment_count = self.written.as_ref().map_or(0, |written| written.files.len() - 1);
        tracing::info!(%height, byte_count, increment_count, duration_ms, "wrote a snapshot");
        Ok(())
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
        self.unwritten = Some(signed.into());
        Ok(())
    }

    fn poll(&mut self, host: &mut dyn Host) -> Result<Option<Duration>, EngineError> {
        if let Some(signed) = self.unwritten.take() {
            self.persist_snapshot(&signed, host)?;
        }
        if host.get_time().monotonic >= self.next_scrub_at {
            let delay = self.scrub_snapshots();
            self.next_scrub_at = host.get_time().monotonic + delay;
        }
        Ok(Some(self.next_scrub_at))
    }
}
