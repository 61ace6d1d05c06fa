//! The HTTP API and the status page. `docs/api.md` is the manual.
//!
//! Invariants:
//! - An answer about the present, and every "not found", comes from behind a read barrier.
//! - Only immutable facts and diagnostics come from local state alone.
//! - The async thread never waits for the disk: see [`Api::run_blocking`].
//! - Every wait has a timeout, and everything that a client can accumulate has a limit.

mod activity;
mod connections;
mod cors;
mod cursors;
mod latency;
mod memory;
mod read_buffer;
mod reads;
mod request;
mod response;
mod routes;
mod signatures;
mod startup;
mod status_page;
mod unread_body;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use axum::http::HeaderValue;
use axum::{Router, middleware};
use handoff_api::ErrorCode;
use handoff_types::SigningDomain;
use tokio::net::TcpListener;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use self::activity::ActivityFeed;
pub(crate) use self::cors::build_cors_layer;
use self::latency::LatencyWindow;
use self::memory::{MAX_READ_BUFFER_BYTES, MemoryBudget};
use self::response::{Error, Result};
use self::signatures::SignatureQueue;
pub(crate) use self::startup::serve_without_keys;
use crate::NodeHandle;

/// Each transaction of a batch counts as one.
const MAX_REQUESTS: usize = 32_768;
const MAX_LONG_POLLS: usize = 1024;
/// One commit may wake every long poll. They queue for this many blocking threads of their own.
const MAX_WOKEN_POLLS: usize = 3;
/// Each stream costs 50 small writes a second.
const MAX_HEARTBEAT_STREAMS: usize = 256;
/// Of batches that are being received, parsed or verified.
const MAX_INCOMING_BATCH_BYTES: usize = 32 << 20;
/// With [`MAX_WOKEN_POLLS`], it leaves one of the runtime's blocking threads to signature verification.
const MAX_BLOCKING_JOBS: usize = 3;
/// How long a request may wait for its turn on a blocking thread.
const BLOCKING_QUEUE_TIMEOUT: Duration = Duration::from_secs(1);
const OLDEST_POSITION_INTERVAL: Duration = Duration::from_secs(1);

/// A counted resource. Past its capacity, a request is refused at once.
struct Limit {
    name: &'static str,
    capacity: usize,
    semaphore: Arc<Semaphore>,
}

impl Limit {
    fn new(name: &'static str, capacity: usize) -> Self {
        Self { name, capacity, semaphore: Arc::new(Semaphore::new(capacity)) }
    }

    fn acquire_permits(&self, count: usize) -> Result<OwnedSemaphorePermit> {
        let count = u32::try_from(count).unwrap_or(u32::MAX);
        self.semaphore.clone().try_acquire_many_owned(count).map_err(|_| self.describe_overload())
    }

    fn describe_overload(&self) -> Error {
        let Self { name, capacity, .. } = self;
        Error::new(ErrorCode::Overloaded, format!("this node is at its limit of {capacity} {name}"))
    }
}

/// The state that all requests share.
struct Api {
    node: NodeHandle,
    started_at: Instant,
    chain_id_header: HeaderValue,
    signing_domain: SigningDomain,
    /// Whether the chain's name lacks the hash suffix, so that another chain may have the same id.
    has_shared_chain_id: bool,
    signatures: SignatureQueue,
    activity: ActivityFeed,
    latencies: LatencyWindow,
    /// A copy of the history's, whose lock a disk read may hold.
    oldest_position: AtomicU64,
    requests: Limit,
    long_polls: Limit,
    woken_polls: Arc<Semaphore>,
    heartbeat_streams: Limit,
    incoming_batch_bytes: Limit,
    memory: MemoryBudget,
    read_buffers: MemoryBudget,
    /// Each HTTP/2 stream holds a reference until its task is first polled.
    unstarted_streams: Arc<()>,
    cors: Option<tower_http::cors::CorsLayer>,
    blocking_jobs: Limit,
}

type ApiState = axum::extract::State<Arc<Api>>;
/// The right to one blocking thread. A job shares it, since it may outlive its request.
type ThreadPermit = Arc<OwnedSemaphorePermit>;

impl Api {
    /// Runs `job` on a blocking thread. Use it for disk reads and for more than 100 µs of CPU.
    async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.run_with_permit(None, job).await
    }

    async fn acquire_thread_permit(&self) -> Result<ThreadPermit> {
        let acquisition = self.blocking_jobs.semaphore.clone().acquire_owned();
        let Ok(Ok(permit)) = tokio::time::timeout(BLOCKING_QUEUE_TIMEOUT, acquisition).await else {
            return Err(self.blocking_jobs.describe_overload());
        };
        Ok(permit.into())
    }

    /// Like [`Api::run_blocking`], but a woken long poll's `permit` replaces the wait for a turn.
    async fn run_with_permit<T: Send + 'static>(
        self: &Arc<Self>,
        permit: Option<ThreadPermit>,
        job: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let permit = match permit {
            Some(permit) => permit,
            None => self.acquire_thread_permit().await?,
        };
        let api = self.clone();
        let task = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            job(&api).map_err(|error| error.classify_gap(&api.node.latest.sync_status.borrow()))
        });
        task.await.map_err(Error::report_internal)?
    }

    async fn track_oldest_position(self: Arc<Self>) {
        loop {
            let result = self.run_blocking(|api| Ok(api.node.storage.history.get_first_retained()));
            if let Ok(position) = result.await {
                self.oldest_position.store(position.0, Ordering::Relaxed);
            }
            tokio::time::sleep(OLDEST_POSITION_INTERVAL).await;
        }
    }
}

/// Serves HTTP/1.1 and cleartext HTTP/2 until the runtime stops.
pub async fn serve(
    listener: TcpListener,
    node: NodeHandle,
    cors_origins: &[String],
) -> std::io::Result<()> {
    let signing_domain = (&node.genesis).into();
    let api = Arc::new(Api {
        chain_id_header: node.chain_id.to_string().try_into().map_err(std::io::Error::other)?,
        has_shared_chain_id: node.genesis.spec.find_unique_chain_id().is_none(),
        signatures: SignatureQueue::start(signing_domain),
        signing_domain,
        node,
        started_at: Instant::now(),
        activity: ActivityFeed::default(),
        latencies: LatencyWindow::default(),
        oldest_position: AtomicU64::default(),
        requests: Limit::new("requests in progress", MAX_REQUESTS),
        long_polls: Limit::new("long polls", MAX_LONG_POLLS),
        woken_polls: Arc::new(Semaphore::new(MAX_WOKEN_POLLS)),
        heartbeat_streams: Limit::new("heartbeat streams", MAX_HEARTBEAT_STREAMS),
        incoming_batch_bytes: Limit::new("bytes of incoming batches", MAX_INCOMING_BATCH_BYTES),
        memory: MemoryBudget::default(),
        read_buffers: MemoryBudget::new(MAX_READ_BUFFER_BYTES),
        unstarted_streams: Arc::default(),
        cors: build_cors_layer(cors_origins).map_err(std::io::Error::other)?,
        blocking_jobs: Limit::new("concurrent disk reads and encodings", MAX_BLOCKING_JOBS),
    });
    tokio::spawn(api.clone().publish_activity());
    tokio::spawn(api.clone().track_oldest_position());
    let router: Router = routes::build_router(&api, &api.node.get_snapshot())
        .merge(status_page::build_router())
        .fallback(request::refuse_route)
        .method_not_allowed_fallback(request::refuse_method)
        .layer(middleware::from_fn_with_state(api.clone(), request::handle_request))
        .with_state(api.clone());
    connections::accept_connections(listener, router, api).await
}
