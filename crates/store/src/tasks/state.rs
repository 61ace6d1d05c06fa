//! Publishing each epoch's handoff, validator set and transcript, and one snapshot a day.
//!
//! A snapshot's chunks are named by their hashes, so snapshots share the chunks that are equal. Its
//! manifest is written last. The nodes' snapshots differ in height, so only the node that claims the
//! hour publishes one. If it fails, another claims the next hour.

use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use handoff_crypto::hash_parts;
use handoff_types::{Epoch, Hash, Randomness, SignedCheckpoint, SignedHandoff, decode, encode};

use super::{IDLE_INTERVAL, MIN_RETRY_DELAY};
use crate::error::Result;
use crate::stores::Store;
use crate::threads::map_concurrently;
use crate::{StoredLog, names};

const HOUR_MS: u64 = 3_600_000;
const DAY_MS: u64 = 24 * HOUR_MS;
const CLAIM_RETRY_DELAY: Duration = Duration::from_secs(60);
const CONCURRENT_CHUNK_COUNT: usize = 8;
const EPOCHS_PER_STEP: u64 = 64;

/// The content of an object in `epochs/`. The handoff's signature authenticates it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochRecord {
    /// It is `None` for epoch 0.
    pub handoff: Option<SignedHandoff>,
    pub validator_set_hash: Hash,
    pub transcript_hash: Hash,
}

/// The content of an object in `snapshots/`. The checkpoint's state root authenticates the chunks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotManifest {
    pub checkpoint: SignedCheckpoint,
    /// The SHA-256 hash of each chunk, in the order of the snapshot file.
    pub chunk_hashes: Vec<Hash>,
}

/// The node's committed state.
pub trait StateSource: Sync {
    /// Returns `None` unless `epoch` has started.
    fn find_epoch(&self, epoch: Epoch) -> Option<EpochRecord>;

    /// Returns the generation of the history, if that includes `checkpoint`.
    fn find_generation(&self, checkpoint: &SignedCheckpoint) -> Option<u64>;
}

pub struct StatePublisher<'a> {
    log: &'a StoredLog,
    store: &'a Store,
    source: &'a dyn StateSource,
    store_key: Option<Hash>,
    /// The epochs up to this one are published, and this was its record.
    last_epoch: Option<(Epoch, EpochRecord)>,
    /// The last directory that was found to have a snapshot.
    snapshot_directory: String,
    /// The last claim that this node created.
    claim: String,
    next_snapshot_at: Instant,
    /// It is used modulo the number of published epochs.
    scrub_cursor: u64,
    next_scrub_at: Instant,
}

impl<'a> StatePublisher<'a> {
    pub fn new(log: &'a StoredLog, store: &'a Store, source: &'a dyn StateSource) -> Self {
        Self {
            log,
            store,
            source,
            store_key: None,
            last_epoch: None,
            snapshot_directory: String::new(),
            claim: String::new(),
            next_snapshot_at: Instant::now(),
            scrub_cursor: Randomness::from_os().sample_u64(),
            next_scrub_at: Instant::now(),
        }
    }

    /// Writes the missing or altered objects of `epoch`. Returns its record and the number of writes,
    /// or `None` if it has not started or its blobs have yet to be backfilled.
    fn publish_epoch(&self, epoch: Epoch) -> Result<Option<(EpochRecord, u64)>> {
        let Some(record) = self.source.find_epoch(epoch) else { return Ok(None) };
        let mut objects = Vec::new();
        for hash in [record.validator_set_hash, record.transcript_hash] {
            let Some(bytes) = self.log.storage.blobs.get(hash)? else { return Ok(None) };
            objects.push((names::format_blob(hash), bytes));
        }
        let bytes = encode(&record);
        objects.push((names::format_epoch(epoch, hash_parts(&[&bytes])), bytes));
        let mut write_count = 0;
        for (name, bytes) in objects {
            write_count += u64::from(self.store.bucket.repair_object(&name, bytes.into())?);
        }
        Ok(Some((record, write_count)))
    }

    /// Returns whether it published an epoch.
    fn publish_new_epochs(&mut self, store_key: Hash) -> Result<bool> {
        let source = self.source;
        self.last_epoch.take_if(|(epoch, record)| {
            source.find_epoch(*epoch).is_some_and(|present| present != *record)
        });
        let (first, mut has_progress) = (self.count_published_epochs(), false);
        for epoch in (first..first + EPOCHS_PER_STEP).map(Epoch) {
            let Some((record, _)) = self.publish_epoch(epoch)? else { break };
            (self.last_epoch, has_progress) = (Some((epoch, record)), true);
        }
        if has_progress {
            self.log.catalog.write_progress(store_key, &self.last_epoch)?;
        }
        Ok(has_progress)
    }

    fn count_published_epochs(&self) -> u64 {
        self.last_epoch.as_ref().map_or(0, |(epoch, _)| epoch.0 + 1)
    }

    /// Checks one published epoch in each scrub interval, and the next one at once after a repair.
    fn scrub_epochs(&mut self) -> Result<()> {
        let count = self.count_published_epochs();
        if count > 0 && Instant::now() >= self.next_scrub_at {
            let epoch = Epoch(self.scrub_cursor % count);
            let write_count = self.publish_epoch(epoch)?.map_or(0, |(_, write_count)| write_count);
            self.store.state.lock().repair_count += write_count;
            self.scrub_cursor = epoch.0 + 1;
            if write_count == 0 {
                self.next_scrub_at = Instant::now() + self.store.bucket.config.get_scrub_interval();
            }
        }
        Ok(())
    }

    /// Publishes the node's snapshot, unless the store has one of the same day of chain time.
    fn publish_snapshot(&mut self) -> Result<()> {
        let bucket = &self.store.bucket;
        let Some((height, mut chunks)) = self.log.storage.snapshots.read_newest()? else {
            return Ok(());
        };
        if chunks.previous_height.is_some() {
            return Ok(());
        }
        let Some(Ok(checkpoint)) =
            chunks.next().transpose()?.map(|chunk| decode::<SignedCheckpoint>(&chunk))
        else {
            return Ok(());
        };
        let Some(generation) = self.source.find_generation(&checkpoint) else { return Ok(()) };
        let timestamp_ms = checkpoint.checkpoint.timestamp_ms;
        let directory = names::format_snapshot_directory(generation, timestamp_ms / DAY_MS);
        if directory == self.snapshot_directory {
            return Ok(());
        }
        if bucket.list_names(&directory, 1)?.is_empty() {
            let claim = names::format_snapshot_claim(generation, timestamp_ms / HOUR_MS);
            if claim != self.claim && !bucket.create_object(&claim, Bytes::new())? {
                self.next_snapshot_at = Instant::now() + CLAIM_RETRY_DELAY;
                return Ok(());
            }
            self.claim = claim;
            let mut chunk_hashes = Vec::new();
            loop {
                let batch = chunks.by_ref().take(64).map(|chunk| Ok(Bytes::from(chunk?)));
                let batch = batch.collect::<Result<Vec<_>>>()?;
                if batch.is_empty() {
                    break;
                }
                for hash in map_concurrently(&batch, CONCURRENT_CHUNK_COUNT, |chunk| {
                    let hash = hash_parts(&[chunk]);
                    bucket.repair_object(&names::format_chunk(hash), chunk.clone()).map(|_| hash)
                }) {
                    chunk_hashes.push(hash?);
                }
            }
            let bytes = encode(&SnapshotManifest { checkpoint, chunk_hashes });
            let name = names::format_snapshot(&directory, height, hash_parts(&[&bytes]));
            bucket.write_object(&name, bytes.into())?;
        }
        self.snapshot_directory = directory;
        Ok(())
    }

    pub fn run_step(&mut self) -> Result<Duration> {
        let Some(identity) = self.store.state.lock().identity.clone() else {
            return Ok(IDLE_INTERVAL);
        };
        let store_key = hash_parts(&[&identity.hash.0, b"epochs"]);
        if self.store_key != Some(store_key) {
            self.last_epoch = self.log.catalog.read_progress(store_key)?.flatten();
            (self.store_key, self.snapshot_directory) = (Some(store_key), String::new());
        }
        if self.publish_new_epochs(store_key)? {
            return Ok(Duration::ZERO);
        }
        self.scrub_epochs()?;
        if Instant::now() >= self.next_snapshot_at {
            self.publish_snapshot()?;
        }
        Ok(2 * MIN_RETRY_DELAY)
    }
}
