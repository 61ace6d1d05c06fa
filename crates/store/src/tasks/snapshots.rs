//! Publishing one snapshot for each day of chain time.
//!
//! The nodes' states differ in height, so only the node that claims the hour publishes. If it fails,
//! another claims the next hour. The catalog is written last. A changed chunk is stored as its change
//! since the version that the store has whole, so a reader needs at most two objects for it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use handoff_chain::{ChunkChange, ChunkId, Snapshot};
use handoff_crypto::hash_parts;
use handoff_types::{Hash, encode};

use super::{RETRY_BACKOFF, StateSource};
use crate::bucket::Bucket;
use crate::error::Result;
use crate::names;
use crate::snapshot::{ChunkObjects, SnapshotCatalog};
use crate::threads::map_concurrently;

const HOUR_MS: u64 = 3_600_000;
const DAY_MS: u64 = 24 * HOUR_MS;
const CLAIM_RETRY_DELAY: Duration = Duration::from_secs(60);
/// The interval is below the shortest `checkpoint_interval_ms`.
const CHECKPOINT_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A publication holds a state in memory, so it is abandoned after an outage of this length.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(600);
const CHUNKS_PER_STEP: usize = 64;
const CONCURRENT_CHUNK_COUNT: usize = 8;
/// The objects of an unchanged chunk are checked in one of this many days.
const CHECK_INTERVAL_DAYS: u64 = 16;

struct Publication {
    state: Snapshot,
    /// The catalog's objects are those that have been written so far.
    catalog: SnapshotCatalog,
    previous: BTreeMap<ChunkId, (ChunkObjects, Hash)>,
    progress_at: Instant,
}

enum Stage {
    Idle,
    /// This node has the claim, and waits for the signature of the state.
    Signing(Box<Snapshot>, BTreeMap<ChunkId, (ChunkObjects, Hash)>),
    Publishing(Box<Publication>),
}

pub struct SnapshotPublisher<'a> {
    bucket: &'a Bucket,
    source: &'a dyn StateSource,
    stage: Stage,
    /// The store is known to have a snapshot of this day.
    published_day: Option<u64>,
    /// The last hour that this node has claimed.
    claimed_hour: Option<u64>,
    next_claim_at: Instant,
}

fn get_day(state: &Snapshot) -> u64 {
    state.get_head().timestamp_ms / DAY_MS
}

/// Returns `None` for a damaged object.
fn ignore_damage<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_damage() => Ok(None),
        result => result.map(Some),
    }
}

impl Publication {
    fn write_object(bucket: &Bucket, bytes: Vec<u8>) -> Result<Hash> {
        let hash = hash_parts(&[&bytes]);
        bucket.repair_object(&names::format_chunk(hash), bytes.into()).map(|_| hash)
    }

    fn publish_chunk(&self, bucket: &Bucket, (id, hash): (ChunkId, Hash)) -> Result<ChunkObjects> {
        let content = || self.state.encode_chunk(id).expect("the manifest lists the chunk");
        if let Some((objects, previous_hash)) = self.previous.get(&id) {
            let is_check_due =
                (get_day(&self.state) + u64::from(hash.0[0])).is_multiple_of(CHECK_INTERVAL_DAYS);
            if *previous_hash == hash
                && (!is_check_due || ignore_damage(bucket.read_chunk(objects))?.is_some())
            {
                return Ok(*objects);
            }
            let earlier = ignore_damage(bucket.read_chunk_object(objects.content_hash))?;
            // A change is never applied to another, so a large one makes way for a new whole version.
            let change = earlier.and_then(|earlier| {
                let change = self.state.compare_chunk(id, &earlier)?;
                (2 * change.count_bytes() <= earlier.len()).then_some(change)
            });
            if let Some(change @ (ChunkChange::Difference(_) | ChunkChange::Suffix(_))) = change {
                let change_hash = Some(Self::write_object(bucket, encode(&change))?);
                return Ok(ChunkObjects { change_hash, ..*objects });
            }
        }
        Ok(ChunkObjects { content_hash: Self::write_object(bucket, content())?, change_hash: None })
    }

    /// Returns whether the snapshot is complete. After an error, a further call continues.
    fn run_step(&mut self, bucket: &Bucket) -> Result<bool> {
        let remaining = &self.catalog.manifest.get_chunk_hashes()[self.catalog.objects.len()..];
        if remaining.is_empty() {
            let bytes = encode(&self.catalog);
            let name = names::format_snapshot(get_day(&self.state), hash_parts(&[&bytes]));
            return bucket.write_object(&name, bytes.into()).map(|()| true);
        }
        let batch = &remaining[..remaining.len().min(CHUNKS_PER_STEP)];
        let publish_chunk = |chunk: &_| self.publish_chunk(bucket, *chunk);
        for objects in map_concurrently(batch, CONCURRENT_CHUNK_COUNT, publish_chunk) {
            self.catalog.objects.push(objects?);
            self.progress_at = Instant::now();
        }
        Ok(false)
    }
}

impl<'a> SnapshotPublisher<'a> {
    pub fn new(bucket: &'a Bucket, source: &'a dyn StateSource) -> Self {
        let (published_day, claimed_hour, next_claim_at) = (None, None, Instant::now());
        Self { bucket, source, stage: Stage::Idle, published_day, claimed_hour, next_claim_at }
    }

    fn claim_publication(&mut self) -> Result<Stage> {
        // The state of genesis has no checkpoint.
        let state = self.source.find_newest_state().filter(|state| {
            state.get_head().height.0 > 0
                && Some(get_day(state)) > self.published_day
                && Instant::now() >= self.next_claim_at
        });
        let Some(state) = state else { return Ok(Stage::Idle) };
        let (previous_day, previous) = self.bucket.read_newest_catalog()?.unzip();
        if previous_day >= Some(get_day(&state)) {
            self.published_day = Some(get_day(&state));
            return Ok(Stage::Idle);
        }
        let hour = state.get_head().timestamp_ms / HOUR_MS;
        if self.claimed_hour != Some(hour)
            && !self.bucket.create_object(&names::format_snapshot_claim(hour), Bytes::new())?
        {
            self.next_claim_at = Instant::now() + CLAIM_RETRY_DELAY;
            return Ok(Stage::Idle);
        }
        self.claimed_hour = Some(hour);
        Ok(Stage::Signing(
            Box::new(state),
            previous.map(|catalog| catalog.index_chunks()).unwrap_or_default(),
        ))
    }

    /// Returns the delay before the next call.
    pub fn run_step(&mut self) -> Result<Duration> {
        match std::mem::replace(&mut self.stage, Stage::Idle) {
            Stage::Idle => self.stage = self.claim_publication()?,
            Stage::Signing(state, previous) => {
                let height = state.get_head().height;
                self.stage = match self.source.find_newest_checkpoint() {
                    Some(checkpoint) if checkpoint.checkpoint.height == height => {
                        let (manifest, objects) = (state.compute_manifest(), Vec::new());
                        let catalog = SnapshotCatalog { checkpoint, manifest, objects };
                        let progress_at = Instant::now();
                        Stage::Publishing(
                            Publication { state: *state, catalog, previous, progress_at }.into(),
                        )
                    }
                    Some(checkpoint) if checkpoint.checkpoint.height > height => Stage::Signing(
                        self.source.find_newest_state().map_or(state, Box::new),
                        previous,
                    ),
                    _ => Stage::Signing(state, previous),
                };
            }
            Stage::Publishing(mut publication) => {
                let result = publication.run_step(self.bucket);
                if matches!(result, Ok(true)) {
                    self.published_day = Some(get_day(&publication.state));
                    let height = publication.state.get_head().height;
                    tracing::info!(store = self.bucket.name, %height, "published a snapshot");
                } else if publication.progress_at.elapsed() < PROGRESS_TIMEOUT {
                    self.stage = Stage::Publishing(publication);
                }
                result?;
            }
        }
        Ok(match self.stage {
            Stage::Idle => 2 * RETRY_BACKOFF.first_delay,
            Stage::Signing(..) => CHECKPOINT_POLL_INTERVAL,
            Stage::Publishing(_) => Duration::ZERO,
        })
    }
}
