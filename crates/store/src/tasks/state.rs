//! Publishing each epoch's handoff, validator set and transcript, and one snapshot a day.
//!
//! A snapshot's chunks are named by their hashes, so snapshots share the chunks that are equal. Its
//! manifest is written last.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use handoff_crypto::hash_parts;
use handoff_types::{Epoch, Hash, SignedCheckpoint, SignedHandoff, decode, encode};

use super::{IDLE_INTERVAL, MIN_RETRY_DELAY};
use crate::error::Result;
use crate::stores::Store;
use crate::threads::map_concurrently;
use crate::{StoredLog, names};

const DAY_MS: u64 = 86_400_000;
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
        }
    }

    /// Returns whether it published an epoch. It waits at one whose blobs have yet to be backfilled.
    fn publish_epochs(&mut self, store_key: Hash) -> Result<bool> {
        let (bucket, source) = (&self.store.bucket, self.source);
        self.last_epoch.take_if(|(epoch, record)| {
            source.find_epoch(*epoch).is_some_and(|present| present != *record)
        });
        let (first, mut has_progress) =
            (self.last_epoch.as_ref().map_or(0, |(epoch, _)| epoch.0 + 1), false);
        for epoch in (first..first + EPOCHS_PER_STEP).map(Epoch) {
            let Some(record) = source.find_epoch(epoch) else { break };
            let (blobs, hashes) =
                (&self.log.storage.blobs, [record.validator_set_hash, record.transcript_hash]);
            let (Some(set), Some(transcript)) = (blobs.get(hashes[0])?, blobs.get(hashes[1])?)
            else {
                break;
            };
            for (hash, bytes) in hashes.into_iter().zip([set, transcript]) {
                bucket.repair_object(&names::format_blob(hash), bytes.into())?;
            }
            let bytes = encode(&record);
            bucket
                .repair_object(&names::format_epoch(epoch, hash_parts(&[&bytes])), bytes.into())?;
            (self.last_epoch, has_progress) = (Some((epoch, record)), true);
        }
        if has_progress {
            self.log.catalog.write_progress(store_key, &self.last_epoch)?;
        }
        Ok(has_progress)
    }

    /// Publishes the node's snapshot, unless the store has one of the same day of chain time.
    fn publish_snapshot(&mut self) -> Result<()> {
        let bucket = &self.store.bucket;
        let Some((height, mut chunks)) = self.log.storage.snapshots.read_newest()? else {
            return Ok(());
        };
        let Some(Ok(checkpoint)) =
            chunks.next().transpose()?.map(|chunk| decode::<SignedCheckpoint>(&chunk))
        else {
            return Ok(());
        };
        let Some(generation) = self.source.find_generation(&checkpoint) else { return Ok(()) };
        let directory = names::format_snapshot_directory(
            generation,
            checkpoint.checkpoint.timestamp_ms / DAY_MS,
        );
        let mut chunk_hashes = Vec::new();
        // Another node may complete its snapshot first.
        while directory != self.snapshot_directory && bucket.list_names(&directory, 1)?.is_empty() {
            let batch = chunks.by_ref().take(64).map(|chunk| Ok(Bytes::from(chunk?)));
            let batch = batch.collect::<Result<Vec<_>>>()?;
            if batch.is_empty() {
                let bytes = encode(&SnapshotManifest { checkpoint, chunk_hashes });
                bucket.write_object(
                    &names::format_snapshot(&directory, height, hash_parts(&[&bytes])),
                    bytes.into(),
                )?;
                break;
            }
            for hash in map_concurrently(&batch, CONCURRENT_CHUNK_COUNT, |chunk| {
                let hash = hash_parts(&[chunk]);
                bucket.publish_object(&names::format_chunk(hash), chunk.clone()).map(|()| hash)
            }) {
                chunk_hashes.push(hash?);
            }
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
        if self.publish_epochs(store_key)? {
            return Ok(Duration::ZERO);
        }
        self.publish_snapshot().map(|()| 2 * MIN_RETRY_DELAY)
    }
}
