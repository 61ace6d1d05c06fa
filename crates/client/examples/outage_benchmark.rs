//! Offers batches of 100 to mock nodes whose chain stops for a while, and measures how long the backlog
//! then takes to drain. The chain has a fixed capacity, so the rest of that time is the client's.
//!
//! `cargo run --release -p handoff-client --example outage_benchmark -- NODES RATE CAPACITY OUTAGE_SECONDS`

#[path = "../tests/support/mod.rs"]
#[expect(dead_code, reason = "only the encodings and the server are used here")]
mod support;

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use handoff_api::binary::encode_results;
use handoff_api::{ApiError, BatchItem, ErrorCode, Health};
use handoff_client::{Client, ClientOptions, Protocol};
use parking_lot::Mutex;
use support::{GENESIS_HASH, build_status, build_transaction, decode_batch, serve_router};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

const BATCH_SIZE: u64 = 100;
const BLOCK_INTERVAL: Duration = Duration::from_millis(75);
/// From a submission to the leader, and from its block to the response.
const FORWARDING_DELAY: Duration = Duration::from_millis(120);
const COMMIT_DELAY: Duration = Duration::from_millis(320);
/// A queue is full once a transfer has waited this long, of which 0.5 s are at the leader.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(1500);
const RETRY_AFTER_MS: u64 = 250;
const STALE_DELAY: Duration = Duration::from_millis(3300);
const WARM_UP: Duration = Duration::from_secs(2);
const NORMAL_LATENCY: Duration = Duration::from_secs(1);

struct Chain {
    last_block_at: Instant,
    /// The nonces that each node has admitted, and when.
    queues: Vec<VecDeque<(u64, Instant)>>,
    pending_nonces: HashSet<(usize, u64)>,
    commit_times: HashMap<u64, Instant>,
    next_index: usize,
}

impl Chain {
    /// Serves the nodes in turn. A duplicate takes no capacity.
    fn add_block(&mut self, mut free_count: u64) {
        let (now, mut idle_count) = (Instant::now(), 0);
        self.last_block_at = now;
        while free_count > 0 && idle_count < self.queues.len() {
            self.next_index = (self.next_index + 1) % self.queues.len();
            let queue = &mut self.queues[self.next_index];
            idle_count += 1;
            while let Some((nonce, _)) = queue.pop_front_if(|(_, at)| *at + FORWARDING_DELAY <= now)
            {
                self.pending_nonces.remove(&(self.next_index, nonce));
                if let Entry::Vacant(entry) = self.commit_times.entry(nonce) {
                    entry.insert(now + COMMIT_DELAY);
                    (free_count, idle_count) = (free_count - 1, 0);
                    break;
                }
            }
        }
    }

    fn check_staleness(&self) -> Result<(), ErrorCode> {
        if self.last_block_at.elapsed() < STALE_DELAY { Ok(()) } else { Err(ErrorCode::Stale) }
    }

    fn admit_batch(&mut self, node_index: usize, nonces: &[u64]) -> Result<(), ErrorCode> {
        let is_new = |nonce: &u64| {
            !self.commit_times.contains_key(nonce)
                && !self.pending_nonces.contains(&(node_index, *nonce))
        };
        let new_nonces = Vec::from_iter(nonces.iter().copied().filter(is_new));
        let oldest = self.queues[node_index].front().filter(|_| !new_nonces.is_empty());
        self.check_staleness()?;
        if oldest.is_some_and(|(_, at)| at.elapsed() >= MAX_QUEUE_DELAY) {
            return Err(ErrorCode::Overloaded);
        }
        self.pending_nonces.extend(new_nonces.iter().map(|nonce| (node_index, *nonce)));
        self.queues[node_index].extend(new_nonces.iter().map(|nonce| (*nonce, Instant::now())));
        Ok(())
    }
}

fn build_refusal(code: ErrorCode) -> Response {
    let retry_after_ms = (code == ErrorCode::Overloaded).then_some(RETRY_AFTER_MS);
    let status = StatusCode::from_u16(code.get_http_status()).expect("it is a status");
    (status, Json(ApiError { retry_after_ms, ..ApiError::new(code, "refused") })).into_response()
}

async fn start_node(chain: Arc<Mutex<Chain>>, node_index: usize) -> std::io::Result<String> {
    let probed_chain = chain.clone();
    let check_readiness = async move || {
        let result = probed_chain.lock().check_staleness().map_err(build_refusal);
        result.map(|()| Json(Health { status: "ready".into() }))
    };
    let submit_batch = async move |body: Bytes| {
        let transactions = decode_batch(&body);
        let nonces = Vec::from_iter(transactions.iter().map(|other| other.body.nonce.0));
        chain.lock().admit_batch(node_index, &nonces).map_err(build_refusal)?;
        for nonce in nonces {
            while chain.lock().commit_times.get(&nonce).is_none_or(|at| *at > Instant::now()) {
                chain.lock().check_staleness().map_err(build_refusal)?;
                sleep(BLOCK_INTERVAL / 3).await;
            }
        }
        let results = transactions.iter().map(build_status).map(BatchItem::Status);
        Ok::<_, Response>(encode_results(&Vec::from_iter(results)))
    };
    let router = Router::new()
        .route("/v1/transactions/batch", post(submit_batch))
        .route("/health/ready", get(check_readiness));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}", listener.local_addr()?);
    serve_router(listener, router);
    Ok(url)
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Result<Vec<u64>, _> =
        std::env::args().skip(1).map(|text| text.parse()).collect();
    let [node_count, rate, capacity, outage_seconds] = arguments?[..] else {
        return Err("expected NODES RATE CAPACITY OUTAGE_SECONDS, with transfers/s".into());
    };
    let spare_rate = capacity.checked_sub(rate).filter(|spare_rate| *spare_rate > 0);
    let spare_rate = spare_rate.ok_or("expected a CAPACITY above RATE")?;
    let min_drain_time = Duration::from_millis(1000 * outage_seconds * rate / spare_rate);
    let started_at = Instant::now();
    let outage = started_at + WARM_UP..started_at + WARM_UP + Duration::from_secs(outage_seconds);
    let (resumed_at, load_end) = (outage.end, outage.end + 2 * min_drain_time + 4 * WARM_UP);
    let chain = Arc::new(Mutex::new(Chain {
        last_block_at: started_at,
        queues: vec![VecDeque::new(); node_count as usize],
        pending_nonces: HashSet::new(),
        commit_times: HashMap::new(),
        next_index: 0,
    }));
    let mut urls = Vec::new();
    for node_index in 0..node_count as usize {
        urls.push(start_node(chain.clone(), node_index).await?);
    }
    tokio::spawn(async move {
        let mut interval = tokio::time::interval(BLOCK_INTERVAL);
        loop {
            if !outage.contains(&interval.tick().await) {
                chain.lock().add_block(capacity * BLOCK_INTERVAL.as_millis() as u64 / 1000);
            }
        }
    });

    let options = ClientOptions { genesis_hash: Some(GENESIS_HASH), protocol: Protocol::Http2 };
    let (client, mut tasks) = (Client::with_options(urls, options)?, JoinSet::new());
    let transfer_count = rate * (load_end - started_at).as_secs();
    for first_nonce in (0..transfer_count).step_by(BATCH_SIZE as usize) {
        let scheduled_at = started_at + Duration::from_micros(1_000_000 * first_nonce / rate);
        sleep_until(scheduled_at).await;
        let batch = Vec::from_iter((first_nonce..first_nonce + BATCH_SIZE).map(build_transaction));
        let client = client.clone();
        tasks.spawn(async move {
            let failure_count =
                client.submit_batch(&batch).await.iter().filter(|result| result.is_err()).count();
            (failure_count, (scheduled_at.elapsed() > NORMAL_LATENCY).then_some(scheduled_at))
        });
    }
    let results = tasks.join_all().await;
    let last_slow_at = results.iter().filter_map(|(_, slow_at)| *slow_at).max();
    println!(
        "the last batch above {NORMAL_LATENCY:?} was offered {:.1?} after the outage, and the capacity \
         drains the backlog in {min_drain_time:.1?}; {:.2} requests for each transfer, {} unacknowledged",
        last_slow_at.unwrap_or(resumed_at).saturating_duration_since(resumed_at),
        client.get_submission_count() as f64 / transfer_count as f64,
        results.iter().map(|(failure_count, _)| failure_count).sum::<usize>()
    );
    Ok(())
}
