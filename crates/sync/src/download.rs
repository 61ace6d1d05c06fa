//! Fetching the chunks of one verified manifest from many peers at once.
//!
//! Many connections matter on long paths, since each starts with a small congestion window. The
//! first request to a peer also makes it pin the snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use handoff_chain::{ChunkId, SnapshotBuilder};
use handoff_storage::History;
use handoff_types::*;

use crate::log_check::LogCheck;
use crate::requests::{Context, Requests, SentRequest};
use crate::{Request, Response, StateProof};

const MAX_SOURCE_COUNT: usize = 24;
/// After this many peers have refused, the snapshot is too old to be worth more round trips.
const MAX_REFUSAL_COUNT: usize = 48;
/// The most outstanding requests: about 13 MB of balances.
const MAX_WINDOW: usize = 64;
const MIN_WINDOW: usize = 2;
/// How long the download waits with no request outstanding, while its sources are skipped.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Download {
    pub checkpoint: Checkpoint,
    pub proof: StateProof,
    pub builder: SnapshotBuilder,
    pub log_check: LogCheck,
    sources: BTreeSet<PublicKey>,
    /// The peers that lack the snapshot or sent an invalid chunk of it.
    refusals: BTreeSet<PublicKey>,
    /// Halved by a timeout and increased by a chunk.
    window: usize,
    last_progress_at: Duration,
}

impl Download {
    pub fn new(
        (checkpoint, proof): (Checkpoint, StateProof),
        builder: SnapshotBuilder,
        history: History,
        source: PublicKey,
        now: Duration,
    ) -> Self {
        let (sources, refusals) = (BTreeSet::from([source]), BTreeSet::new());
        let log_check = LogCheck::new(history, &checkpoint);
        Self {
            checkpoint,
            proof,
            builder,
            log_check,
            sources,
            refusals,
            window: MAX_WINDOW,
            last_progress_at: now,
        }
    }

    pub fn get_height(&self) -> Height {
        self.checkpoint.height
    }

    /// Fills the window. Returns `false` if the download has stalled and needs a newer offer.
    pub fn request_chunks(&mut self, requests: &mut Requests, context: &mut Context) -> bool {
        let height = self.get_height();
        self.sources.retain(|peer| context.transport.is_connected(peer));
        let usable = self.sources.iter().filter(|peer| requests.is_usable(peer, context));
        let mut loads: BTreeMap<PublicKey, usize> = usable.map(|peer| (*peer, 0)).collect();
        let source_count = MAX_SOURCE_COUNT.min(self.builder.get_missing_count());
        while loads.len() < source_count && self.refusals.len() < MAX_REFUSAL_COUNT {
            let is_known = |peer: &_| self.sources.contains(peer) || self.refusals.contains(peer);
            let Some(peer) = requests.sample_peer(is_known, context) else { break };
            self.sources.insert(peer);
            loads.insert(peer, 0);
        }

        let mut requested = BTreeSet::new();
        for sent in requests.iter_outstanding() {
            if let Request::Chunk { height: sent_height, id } = sent.request
                && sent_height == height
            {
                requested.insert(id);
                loads.entry(sent.peer).and_modify(|load| *load += 1);
            }
        }
        let unrequested = self.builder.iter_missing_chunks().filter(|id| !requested.contains(id));
        let mut outstanding_count = requested.len();
        for id in unrequested.take(self.window.saturating_sub(requested.len())) {
            let best = loads
                .iter_mut()
                .min_by_key(|(peer, load)| (requests.get_failure_count(peer), **load));
            let Some((peer, load)) = best else { break };
            *load += 1;
            outstanding_count += 1;
            requests.send_request(*peer, Request::Chunk { height, id }, context);
        }
        let is_recent = context.now.monotonic < self.last_progress_at + STALL_TIMEOUT;
        outstanding_count > 0 || (!self.sources.is_empty() && is_recent)
    }

    pub fn shrink_window(&mut self) {
        self.window = MIN_WINDOW.max(self.window / 2);
    }

    /// A response for an earlier height counts if its chunk is unchanged, and is harmless if not.
    pub fn handle_response(
        &mut self,
        sent: &SentRequest,
        (height, id): (Height, ChunkId),
        response: Response,
        requests: &mut Requests,
        now: Duration,
    ) {
        match response {
            Response::Bytes(_) if self.builder.has_chunk(id) => {}
            Response::Bytes(bytes) if self.builder.add_chunk(id, &bytes).is_ok() => {
                self.window = MAX_WINDOW.min(self.window + 1);
                self.last_progress_at = now;
                requests.record_success(&sent.peer);
            }
            Response::Busy => requests.defer_peer(sent.peer, now),
            _ if height != self.get_height() => {}
            response => {
                if !matches!(response, Response::Unavailable) {
                    tracing::warn!(peer = %sent.peer, ?id, "discarding an invalid chunk");
                    requests.record_invalid_response(sent, now);
                }
                self.sources.remove(&sent.peer);
                self.refusals.insert(sent.peer);
            }
        }
    }
}
