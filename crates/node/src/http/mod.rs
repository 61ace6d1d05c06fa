//! The HTTP API and the status page. `docs/integrators/api.md` is the manual.
//!
//! Invariants:
//! - A response about the present, and every "not found", comes from behind a read barrier.
//! - Only immutable facts and diagnostics come from local state alone.
//! - No async thread waits for the disk: see [`Api::run_blocking`].
//! - Every wait has a timeout, and everything that a client can accumulate has a limit.
//!
//! The manual has the limits that an ordinary client can reach. These are the others:
//!
//! - The batches being received total at most 32 MiB.
//! - Beyond the limit on connections, 256 more get only health checks and metrics.
//! - Of the submissions in progress, 1,024 may have a sender that seems to lack funds, and 64 may
//!   wait for one id.
//! - There are at most 4,096 look-ups of an id, 2,048 requests with `wait_ms` and 8,192 other reads
//!   in progress. Health checks and metrics are exempt.
//! - The pages that have been read and not yet encoded total at most 64 MiB for the requests with
//!   `wait_ms`, and as much for the others.
//! - A page ends at about 4 MiB of entries, and a proved page where its proof would exceed 16,384
//!   hashes. Without the account index, a request scans at most 65,536 entries.
//! - `shares.rs` limits the wait for a worker thread, `scheduler.rs` the CPU time of reads, and
//!   `memory.rs` and `read_buffer.rs` the memory of connections.

mod activity;
mod barrier_group;
mod connections;
mod cors;
mod cursors;
mod held_pages;
mod latency;
mod memory;
mod page_cache;
mod read_buffer;
mod reads;
mod request;
mod response;
mod routes;
mod scheduler;
mod shares;
mod signatures;
mod socket;
mod startup;
mod status_page;
mod stored;
mod unread_body;
mod unstarted_streams;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use axum::Router;
use axum::http::HeaderValue;
use handoff_api::HEARTBEAT_INTERVAL_MS;
use handoff_types::SigningDomain;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use self::activity::ActivityFeed;
use self::barrier_group::BarrierGroup;
pub(crate) use self::cors::build_cors_layer;
use self::latency::LatencyWindow;
use self::memory::{MAX_READ_BUFFER_BYTES, MemoryBudget};
use self::page_cache::PageCache;
use self::response::{Error, Result};
use self::scheduler::Scheduler;
use self::shares::{Limit, Shares, ThreadPermit};
use self::signatures::SignatureQueue;
pub(crate) use self::startup::{serve_signer_metrics, serve_without_keys};
use crate::NodeHandle;

const MAX_LONG_POLLS: usize = 1024;
/// One commit may wake every long poll. They queue for this many blocking threads of their own.
const MAX_WOKEN_POLLS: usize = 3;
/// Each stream costs 50 small writes a second.
const MAX_HEARTBEAT_STREAMS: usize = 256;
/// Of batches that are being received, parsed or verified.
const MAX_INCOMING_BATCH_BYTES: usize = 32 << 20;
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
/// Where nodes wait for a core, a shorter interval costs CPU time and detects no failure sooner.
const CPU_BOUND_HEARTBEAT_INTERVAL_MS: u64 = 100;

pub struct Settings {
    pub cors_origins: Vec<String>,
    /// Whether so many nodes share this machine that each has less than a core.
    pub is_cpu_bound: bool,
}

/// The state that all requests share.
struct Api {
    node: NodeHandle,
    started_at: Instant,
    heartbeat_interval_ms: u64,
    chain_id_header: HeaderValue,
    genesis_hash_header: HeaderValue,
    signing_domain: SigningDomain,
    /// Whether the chain's name lacks the hash suffix, so that another chain may have the same id.
    has_shared_chain_id: bool,
    signatures: SignatureQueue,
    activity: ActivityFeed,
    latencies: LatencyWindow,
    /// A copy of the history's, whose lock a disk read may hold.
    oldest_position: AtomicU64,
    scheduler: Arc<Scheduler>,
    shares: Shares,
    barrier_group: BarrierGroup,
    pages: PageCache,
    long_polls: Limit,
    woken_polls: Arc<Semaphore>,
    heartbeat_streams: Limit,
    incoming_batch_bytes: Limit,
    memory: MemoryBudget,
    read_buffers: MemoryBudget,
    /// The index is the streams' [`scheduler::Executor`].
    unstarted_streams: [Arc<unstarted_streams::UnstartedStreams>; 3],
    cors: Option<tower_http::cors::CorsLayer>,
}

type ApiState = axum::extract::State<Arc<Api>>;

impl Api {
    async fn run_maintenance(self: Arc<Self>) {
        loop {
            let result = self.run_blocking(|api| Ok(api.node.storage.history.get_first_retained()));
            if let Ok(position) = result.await {
                self.oldest_position.store(position.0, Ordering::Relaxed);
            }
            self.pages.remove_pages();
            tokio::time::sleep(MAINTENANCE_INTERVAL).await;
        }
    }
}

/// Serves HTTP/1.1 and cleartext HTTP/2 until the runtime stops.
pub async fn serve(
    listener: TcpListener,
    node: NodeHandle,
    Settings { cors_origins, is_cpu_bound }: Settings,
) -> std::io::Result<()> {
    let (core_count, heartbeat_interval_ms) = match is_cpu_bound {
        true => (1, CPU_BOUND_HEARTBEAT_INTERVAL_MS),
        false => {
            (std::thread::available_parallelism().map_or(1, usize::from), HEARTBEAT_INTERVAL_MS)
        }
    };
    let signing_domain = (&node.genesis).into();
    let api = Arc::new(Api {
        chain_id_header: node.chain_id.to_string().try_into().map_err(std::io::Error::other)?,
        genesis_hash_header: request::encode_hash_header(node.genesis_hash),
        heartbeat_interval_ms,
        has_shared_chain_id: node.genesis.spec.find_unique_chain_id().is_none(),
        signatures: SignatureQueue::start(node.clone(), signing_domain),
        signing_domain,
        node,
        started_at: Instant::now(),
        activity: ActivityFeed::default(),
        latencies: LatencyWindow::default(),
        oldest_position: AtomicU64::default(),
        scheduler: Arc::new(Scheduler::new(core_count)),
        shares: Shares::new(core_count),
        barrier_group: BarrierGroup::default(),
        pages: PageCache::default(),
        long_polls: Limit::new("long polls", MAX_LONG_POLLS),
        woken_polls: Arc::new(Semaphore::new(MAX_WOKEN_POLLS)),
        heartbeat_streams: Limit::new("heartbeat streams", MAX_HEARTBEAT_STREAMS),
        incoming_batch_bytes: Limit::new("bytes of incoming batches", MAX_INCOMING_BATCH_BYTES),
        memory: MemoryBudget::default(),
        read_buffers: MemoryBudget::new(MAX_READ_BUFFER_BYTES),
        unstarted_streams: Default::default(),
        cors: build_cors_layer(&cors_origins).map_err(std::io::Error::other)?,
    });
    tokio::spawn(api.clone().publish_activity());
    tokio::spawn(api.clone().run_maintenance());
    let router: Router = routes::build_router(&api, &api.node.get_snapshot())
        .merge(status_page::build_router())
        .fallback(request::refuse_route)
        .method_not_allowed_fallback(request::refuse_method)
        .with_state(api.clone());
    connections::accept_connections(listener, router, api).await
}
