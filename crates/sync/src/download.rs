//! Fetching the chunks of one verified manifest from many peers at once.
//!
//! Many connections matter on long paths, since each starts with a small congestion window. The
//! first request to a peer also makes it pin the snapshot. For a chunk of which this node has another
//! version, it sends the fingerprints of the pages and receives those that differ.
//!
//! On a slow link, a request times out long before its chunk arrives. It keeps its slot in the window while
//! that may be the cause, its peer gets no further request, and its chunk counts even after a newer offer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use handoff_chain::{
    ChunkId, ChunkVerifier, ChunkVersion, Manifest, SnapshotBuilder, SnapshotError,
};
use handoff_storage::History;
use handoff_types::*;

use crate::log_check::LogCheck;
use crate::requests::{Context, Requests, SentRequest};
use crate::store_source::StoreSource;
use crate::worker_pool::WorkerPool;
use crate::{ObjectStores, Request, Response, StateProof};

const MAX_SOURCE_COUNT: usize = 24;
/// After this many peers have refused, the snapshot is too old to be worth more round trips.
const MAX_REFUSAL_COUNT: usize = 48;
/// The window limits the chunks that are requested or being verified. This one has about 13 MB of
/// whole chunks of balances.
const INITIAL_WINDOW: usize = 64;
/// While the responses are small, the window grows until it has as many bytes, up to [`MAX_WINDOW`].
const WINDOW_BYTES: usize = 13 << 20;
const MAX_WINDOW: usize = 512;
const MIN_WINDOW: usize = 2;
/// How long the download waits with no request outstanding, while its sources are skipped.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// The longest that a request keeps its slot.
const MAX_TRANSIT_TIME: Duration = Duration::from_secs(120);
/// One thread verifies this many whole chunks in about 0.1 s.
const MIN_CHUNKS_PER_THREAD: usize = 256;

/// The order of the requests. A download that has to continue with a newer snapshot thereby makes
/// progress, however little of it each snapshot allows.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    /// This chunk shows whether this program can use the state.
    EpochState,
    /// The oldest version comes first, and no version is the oldest.
    Version(Option<Height>),
    /// This chunk would expire before a later snapshot.
    ReplayWindow,
}

/// What a node has for its downloads besides its peers.
#[derive(Clone)]
pub struct DownloadResources {
    pub history: History,
    pub stores: Option<Arc<dyn ObjectStores>>,
    /// The further threads on which a download may verify its chunks.
    pub max_thread_count: usize,
}

struct Verification {
    sent: SentRequest,
    height: Height,
    id: ChunkId,
    result: Result<ChunkVersion, SnapshotError>,
}

/// What a download knows of the chunks that arrive after their timeout.
#[derive(Default)]
pub struct LateChunks {
    /// For the pending requests of earlier snapshots.
    verifiers: BTreeMap<(Height, ChunkId), ChunkVerifier>,
    /// How long the last missing chunk took.
    latency: Duration,
    /// When that chunk arrived, or else when the first offer did.
    received_at: Option<Duration>,
}

impl LateChunks {
    /// Whether the pending request `sent` is likelier to be in transit than lost. While no chunk
    /// arrives, each repetition waits twice as long as the last.
    fn is_in_transit(&self, sent: &SentRequest, now: Duration) -> bool {
        let idle_time =
            self.received_at.map_or(Duration::ZERO, |at| sent.sent_at.saturating_sub(at));
        now < sent.sent_at + idle_time.max(2 * self.latency).min(MAX_TRANSIT_TIME)
    }
}

pub struct Download {
    pub checkpoint: Checkpoint,
    pub proof: StateProof,
    pub builder: SnapshotBuilder,
    pub log_check: LogCheck,
    pub store_source: StoreSource,
    /// The verified version of the state, once its first chunk has arrived.
    pub protocol_version: Option<ProtocolVersion>,
    /// The queue includes each missing chunk.
    queue: BTreeSet<(Priority, ChunkId)>,
    /// The chunks for which a difference has failed.
    whole_chunks: BTreeSet<ChunkId>,
    pool: WorkerPool<Verification>,
    unverified_chunks: BTreeSet<ChunkId>,
    sources: BTreeSet<PublicKey>,
    /// The sources that have delivered a valid chunk.
    serving_peers: BTreeSet<PublicKey>,
    late_chunks: LateChunks,
    /// The peers that lack the snapshot or sent an invalid chunk of it.
    refusals: BTreeSet<PublicKey>,
    /// Halved by a timeout and increased by a chunk.
    window: usize,
    /// A moving average of the valid responses.
    mean_response_bytes: usize,
    pub received_bytes: usize,
    last_progress_at: Duration,
}

impl Download {
    pub fn new(
        (checkpoint, proof): (Checkpoint, StateProof),
        (builder, mut late_chunks): (SnapshotBuilder, LateChunks),
        DownloadResources { history, stores, max_thread_count }: DownloadResources,
        source: PublicKey,
        now: Duration,
    ) -> Self {
        let get_priority = |id| match id {
            ChunkId::EpochState => Priority::EpochState,
            ChunkId::ReplayWindow { .. } => Priority::ReplayWindow,
            _ => Priority::Version(builder.find_outdated_height(id)),
        };
        let queue = builder.iter_missing_chunks().map(|id| (get_priority(id), id)).collect();
        let thread_count =
            max_thread_count.min(builder.get_missing_count() / MIN_CHUNKS_PER_THREAD);
        late_chunks.received_at.get_or_insert(now);
        Self {
            late_chunks,
            serving_peers: BTreeSet::new(),
            log_check: LogCheck::new(history, &checkpoint),
            store_source: StoreSource::new(stores, &builder, thread_count),
            checkpoint,
            proof,
            builder,
            protocol_version: None,
            queue,
            whole_chunks: BTreeSet::new(),
            pool: WorkerPool::new("chunks", thread_count),
            unverified_chunks: BTreeSet::new(),
            sources: BTreeSet::from([source]),
            refusals: BTreeSet::new(),
            window: INITIAL_WINDOW,
            mean_response_bytes: WINDOW_BYTES / INITIAL_WINDOW,
            received_bytes: 0,
            last_progress_at: now,
        }
    }

    pub fn get_height(&self) -> Height {
        self.checkpoint.height
    }

    pub fn list_serving_peers(&self) -> Vec<PublicKey> {
        self.serving_peers.iter().copied().collect()
    }

    /// Returns what the download of the state with `manifest` takes over.
    pub fn replace_manifest(
        self,
        manifest: Manifest,
        requests: &Requests,
    ) -> (SnapshotBuilder, LateChunks) {
        let Self { mut builder, mut late_chunks, checkpoint, .. } = self;
        let mut earlier_verifiers = std::mem::take(&mut late_chunks.verifiers);
        for sent in requests.iter_pending() {
            let Request::Chunk { height, id } = sent.request else { continue };
            let verifier = match height == checkpoint.height {
                true => builder.create_verifier(id).ok(),
                false => earlier_verifiers.remove(&(height, id)),
            };
            late_chunks.verifiers.extend(verifier.map(|verifier| ((height, id), verifier)));
        }
        builder.replace_manifest(manifest);
        (builder, late_chunks)
    }

    pub fn is_verifying(&self) -> bool {
        self.pool.count_pending() > 0 || self.store_source.is_active()
    }

    /// Returns the usable sources, each with a load of 0.
    fn select_sources(
        &mut self,
        requests: &mut Requests,
        context: &Context,
    ) -> BTreeMap<PublicKey, usize> {
        self.sources.retain(|peer| context.transport.is_connected(peer));
        let late_peers = requests.list_late_peers();
        let usable = (self.sources.iter())
            .filter(|peer| requests.is_usable(peer, context) && !late_peers.contains(peer));
        let mut loads: BTreeMap<PublicKey, usize> = usable.map(|peer| (*peer, 0)).collect();
        let source_count = MAX_SOURCE_COUNT.min(self.builder.get_missing_count());
        while loads.len() < source_count && self.refusals.len() < MAX_REFUSAL_COUNT {
            let is_known = |peer: &_| {
                [&self.sources, &self.refusals, &late_peers].iter().any(|set| set.contains(peer))
            };
            let Some(peer) = requests.sample_peer(is_known, context) else { break };
            self.sources.insert(peer);
            loads.insert(peer, 0);
        }
        loads
    }

    /// Whether a peer lacks the snapshot, and no other has delivered for a while before `time`. Requests
    /// from then on do not prolong the download, since their peers may only pretend to be busy.
    fn is_outdated_at(&self, time: Duration) -> bool {
        !self.refusals.is_empty() && time >= self.last_progress_at + STALL_TIMEOUT
    }

    /// Fills the window. Returns `false` if the download has stalled and needs a newer offer.
    pub fn request_chunks(&mut self, requests: &mut Requests, context: &mut Context) -> bool {
        let height = self.get_height();
        let (mut outstanding, mut lost_ids) = (Vec::new(), BTreeSet::new());
        let mut timely_count = self.pool.count_pending();
        for sent in requests.iter_pending() {
            let Request::Chunk { id, .. } = sent.request else { continue };
            timely_count += usize::from(!sent.has_timed_out && !self.is_outdated_at(sent.sent_at));
            match !sent.has_timed_out || self.late_chunks.is_in_transit(sent, context.now.monotonic)
            {
                true => outstanding.push((id, sent.peer)),
                false => _ = lost_ids.insert(id),
            }
        }
        let free_count = self.window.saturating_sub(outstanding.len() + self.pool.count_pending());
        // The search of the queue passes all active chunks, so a large window is filled in batches.
        if free_count < self.window / (INITIAL_WINDOW / 4) && timely_count > 0 {
            return true;
        }
        let mut loads = self.select_sources(requests, context);
        outstanding
            .iter()
            .for_each(|(_, peer)| _ = loads.entry(*peer).and_modify(|load| *load += 1));
        let requested: BTreeSet<_> = outstanding.into_iter().map(|(id, _)| id).collect();
        let (mut due_ids, mut finished) = (Vec::new(), Vec::new());
        for entry @ (_, id) in &self.queue {
            if due_ids.len() == free_count {
                break;
            } else if self.builder.has_chunk(*id) {
                finished.push(*entry);
            } else if !requested.contains(id) && !self.unverified_chunks.contains(id) {
                due_ids.push(*id);
            }
        }
        finished.iter().for_each(|entry| _ = self.queue.remove(entry));
        for id in due_ids {
            // A second silent peer would double the wait.
            let is_risky = |peer| lost_ids.contains(&id) && !self.serving_peers.contains(peer);
            let best = loads.iter_mut().min_by_key(|(peer, load)| {
                (requests.get_failure_count(peer), is_risky(*peer), **load)
            });
            let Some((peer, load)) = best else { break };
            *load += 1;
            timely_count += usize::from(!self.is_outdated_at(context.now.monotonic));
            let fingerprints = (!self.whole_chunks.contains(&id))
                .then(|| self.builder.compute_fingerprints(id, requests.sample_salt()));
            requests.send_chunk_request(*peer, (height, id), fingerprints.flatten(), context);
        }
        let is_recent = context.now.monotonic < self.last_progress_at + STALL_TIMEOUT;
        timely_count > 0 || (!self.sources.is_empty() && is_recent)
    }

    pub fn shrink_window(&mut self) {
        self.window = MIN_WINDOW.max(self.window / 2);
    }

    /// A chunk of an earlier height counts as another version if it has changed.
    pub fn handle_response(
        &mut self,
        sent: &SentRequest,
        (height, id): (Height, ChunkId),
        response: Response,
        requests: &mut Requests,
        now: Duration,
    ) {
        if let (ChunkId::EpochState, Response::Bytes(bytes)) = (id, &response) {
            let version = self.builder.get_manifest().verify_protocol_version(bytes);
            self.protocol_version = self.protocol_version.or(version);
        }
        match response {
            Response::Bytes(_) if self.builder.has_chunk(id) => {}
            Response::Bytes(bytes) => {
                let earlier_verifier = self.late_chunks.verifiers.remove(&(height, id));
                let verifier =
                    earlier_verifier.map_or_else(|| self.builder.create_verifier(id), Ok);
                let sent = *sent;
                self.unverified_chunks.insert(id);
                self.pool.submit_job(move || {
                    let result = verifier.and_then(|verifier| match sent.has_fingerprints {
                        true => verifier.verify_change(&decode(&bytes)?),
                        false => verifier.verify_content(&bytes),
                    });
                    Verification { sent, height, id, result }
                });
                self.collect_chunks(requests, now);
            }
            Response::Busy => requests.defer_peer(sent.peer, now),
            _ if height != self.get_height() => {}
            Response::Unavailable => self.remove_source(sent.peer),
            _ => {
                requests.record_invalid_response(sent, now);
                self.remove_source(sent.peer);
            }
        }
    }

    fn remove_source(&mut self, peer: PublicKey) {
        self.sources.remove(&peer);
        self.refusals.insert(peer);
    }

    /// Takes the results of the finished verifications.
    pub fn collect_chunks(&mut self, requests: &mut Requests, now: Duration) {
        self.store_source.collect_chunks(&mut self.builder);
        while let Some(Verification { sent, height, id, result }) = self.pool.take_result() {
            self.unverified_chunks.remove(&id);
            self.received_bytes += sent.response_bytes;
            match result {
                Ok(chunk) => {
                    self.builder.insert_chunk(chunk);
                    self.mean_response_bytes =
                        (15 * self.mean_response_bytes + sent.response_bytes).div_ceil(16);
                    let max_window = WINDOW_BYTES / self.mean_response_bytes;
                    self.window = max_window.clamp(INITIAL_WINDOW, MAX_WINDOW).min(self.window + 1);
                    self.last_progress_at = now;
                    self.late_chunks.latency = now - sent.sent_at;
                    self.late_chunks.received_at = Some(now);
                    self.serving_peers.insert(sent.peer);
                    requests.record_success(&sent.peer);
                }
                Err(_) if height != self.get_height() => {}
                // An honest peer's difference fails too if two fingerprints collide, or a store has lied.
                Err(error) if sent.has_fingerprints => {
                    tracing::debug!(peer = %sent.peer, %error, "discarding a difference");
                    if !self.store_source.read_ids.contains(&id) {
                        requests.record_invalid_response(&sent, now);
                    }
                    self.whole_chunks.insert(id);
                }
                Err(error) => {
                    tracing::warn!(peer = %sent.peer, ?id, %error, "discarding an invalid chunk");
                    requests.record_invalid_response(&sent, now);
                    self.remove_source(sent.peer);
                }
            }
        }
    }
}
