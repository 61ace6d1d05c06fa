//! Publishing each epoch's handoff, validator set and transcript.

use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_chain::Snapshot;
use handoff_crypto::hash_parts;
use handoff_types::{Epoch, Hash, Randomness, SignedCheckpoint, SignedHandoff, encode};

use super::IDLE_INTERVAL;
use super::cursor::ScrubCursor;
use super::snapshots::SnapshotPublisher;
use crate::error::Result;
use crate::stores::Store;
use crate::{StoredLog, names};

const EPOCHS_PER_STEP: u64 = 64;

/// The content of an object in `epochs/`. The handoff's signature authenticates it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochRecord {
    /// `handoff` is `None` for epoch 0.
    pub handoff: Option<SignedHandoff>,
    pub validator_set_hash: Hash,
    pub transcript_hash: Hash,
}

/// The node's committed state.
pub trait StateSource: Sync {
    /// Returns `None` unless `epoch` has started.
    fn find_epoch(&self, epoch: Epoch) -> Option<EpochRecord>;

    /// Returns the state at the last checkpoint height.
    fn find_newest_state(&self) -> Option<Snapshot>;

    /// Returns the newest signed checkpoint of an executed block.
    fn find_newest_checkpoint(&self) -> Option<SignedCheckpoint>;
}

pub struct StatePublisher<'a> {
    log: &'a StoredLog,
    store: &'a Store,
    source: &'a dyn StateSource,
    store_key: Option<Hash>,
    /// The epochs up to this one are published, and this was its record.
    last_epoch: Option<(Epoch, EpochRecord)>,
    snapshots: SnapshotPublisher<'a>,
    scrub_cursor: ScrubCursor,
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
            snapshots: SnapshotPublisher::new(&store.bucket, source),
            scrub_cursor: ScrubCursor::new(Randomness::from_os()),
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
            let epoch = Epoch(self.scrub_cursor.get_index(count));
            let write_count = self.publish_epoch(epoch)?.map_or(0, |(_, write_count)| write_count);
            self.store.state.lock().repair_count += write_count;
            self.scrub_cursor.advance_index();
            if write_count == 0 {
                self.next_scrub_at = Instant::now() + self.store.bucket.config.get_scrub_interval();
            }
        }
        Ok(())
    }

    pub fn run_step(&mut self) -> Result<Duration> {
        let Some(identity) = self.store.state.lock().identity.clone() else {
            return Ok(IDLE_INTERVAL);
        };
        let store_key = hash_parts(&[&identity.progress_key.0, b"epochs"]);
        if self.store_key != Some(store_key) {
            self.last_epoch = self.log.catalog.read_progress(store_key)?.flatten();
            self.store_key = Some(store_key);
            self.snapshots = SnapshotPublisher::new(&self.store.bucket, self.source);
        }
        if self.publish_new_epochs(store_key)? {
            return Ok(Duration::ZERO);
        }
        self.scrub_epochs()?;
        self.snapshots.run_step()
    }
}
