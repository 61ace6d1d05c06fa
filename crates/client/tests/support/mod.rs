//! Mock nodes on loopback that acknowledge submissions, refuse them or hang.

pub mod limited_node;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::http::StatusCode;
use axum::middleware::map_response;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::serve::ListenerExt;
use axum::{Json, Router};
use futures_util::{StreamExt, stream};
use handoff_api::binary::{decode_transaction, encode_results, split_batch};
use handoff_api::{
    ApiError, BatchItem, Commit, ErrorCode, HEARTBEAT_INTERVAL_MS, Health, Heartbeat,
    TransactionStatus, headers,
};
use handoff_types::{
    AccountId, Action, ChainId, Epoch, Hash, Nonce, Outcome, Position, Transaction, TransactionBody,
};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

pub const GENESIS_HASH: Hash = Hash([1; 32]);
pub const CHAIN_ID: ChainId = ChainId([3; 32]);
const HEARTBEATS_PER_STREAM: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Behavior {
    Commit {
        latency: Duration,
    },
    Refuse(ErrorCode),
    /// Holds every request until the behavior changes, but sends heartbeats.
    Hang,
    /// Sends nothing until the behavior changes.
    Pause,
    /// Commits at once, and responds with 404 to a request for heartbeats.
    HideHeartbeats,
}

/// The time at which the transaction with each nonce first reached the chain.
pub type ArrivalTimes = Arc<Mutex<HashMap<u64, Instant>>>;

#[derive(Clone)]
pub struct MockNode {
    pub url: String,
    pub behavior: watch::Sender<Behavior>,
    /// The delay of everything that the node sends.
    pub send_delay: watch::Sender<Duration>,
    pub forwarding_ms: watch::Sender<u64>,
    pub height: watch::Sender<u64>,
    pub heartbeat_count: watch::Sender<usize>,
    pub probe_count: watch::Sender<usize>,
    submission_count: Arc<AtomicUsize>,
    started_at: Instant,
    arrival_times: ArrivalTimes,
}

/// Under ZIP 215, its signature is valid for every message.
pub fn build_transaction(nonce: u64) -> Transaction {
    let (sender, action) = (AccountId::default(), Action::Leave {});
    let body = TransactionBody { sender, nonce: Nonce(nonce), expires_at_ms: u64::MAX, action };
    Transaction { body, signature: Default::default() }
}

pub fn decode_batch(body: &[u8]) -> Vec<Transaction> {
    assert!(body.len() <= handoff_api::MAX_BODY_BYTES, "the body has {} bytes", body.len());
    let transactions = split_batch(body)
        .and_then(|encodings| encodings.into_iter().map(decode_transaction).collect());
    transactions.expect("the client sends a valid batch")
}

/// The position is the nonce.
pub fn build_status(transaction: &Transaction) -> TransactionStatus {
    let (id, position) =
        (transaction.body.compute_id(&CHAIN_ID), Position(transaction.body.nonce.0));
    Commit::new(id, position, Epoch(0), Outcome::Transferred).into()
}

pub fn serve_router(listener: tokio::net::TcpListener, router: Router) {
    let router = router.layer(map_response(async |response: Response| {
        let chain_headers = [
            (headers::GENESIS_HASH, GENESIS_HASH.to_string()),
            (headers::CHAIN_ID, CHAIN_ID.to_string()),
        ];
        (chain_headers, response)
    }));
    let listener = listener.tap_io(|stream| stream.set_nodelay(true).expect("it is a TCP socket"));
    tokio::spawn(axum::serve(listener, router).into_future());
}

async fn stream_heartbeats(State(node): State<MockNode>) -> Response {
    if *node.behavior.borrow() == Behavior::HideHeartbeats {
        return StatusCode::NOT_FOUND.into_response();
    }
    let lines = stream::unfold((node, Instant::now()), async |(node, due_at)| {
        let send_delay = *node.send_delay.borrow();
        sleep_until(due_at + send_delay).await;
        node.wait_for_behavior(|behavior| *behavior != Behavior::Pause).await;
        node.heartbeat_count.send_modify(|count| *count += 1);
        let sent_at = Instant::now() - send_delay;
        let heartbeat = Heartbeat {
            uptime_ms: (sent_at - node.started_at).as_millis() as u64,
            height: *node.height.borrow(),
            interval_ms: 20,
            lag_ms: 0,
            forwarding_ms: Some(*node.forwarding_ms.borrow()),
        };
        let line = serde_json::to_string(&heartbeat).map(|json| json + "\n");
        Some((line, (node, sent_at + Duration::from_millis(HEARTBEAT_INTERVAL_MS))))
    });
    Body::from_stream(lines.take(HEARTBEATS_PER_STREAM)).into_response()
}

impl MockNode {
    pub async fn start(behavior: Behavior) -> Self {
        Self::join_chain(behavior, ArrivalTimes::default()).await
    }

    pub async fn join_chain(behavior: Behavior, arrival_times: ArrivalTimes) -> Self {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.expect("a port is free");
        let url = format!("http://{}", listener.local_addr().expect("the socket is bound"));
        let node = Self {
            url,
            behavior: watch::Sender::new(behavior),
            send_delay: Default::default(),
            forwarding_ms: Default::default(),
            height: Default::default(),
            heartbeat_count: Default::default(),
            probe_count: Default::default(),
            submission_count: Arc::default(),
            started_at: Instant::now(),
            arrival_times,
        };
        let submit = async |State(node): State<Self>, Json(transaction): Json<Transaction>| {
            node.submission_count.fetch_add(1, Ordering::Relaxed);
            node.send_response(Json(build_status(&transaction)), Some(transaction.body.nonce)).await
        };
        let submit_batch = async |State(node): State<Self>, body: Bytes| {
            node.submission_count.fetch_add(1, Ordering::Relaxed);
            let transactions = decode_batch(&body);
            let results = transactions.iter().map(build_status).map(BatchItem::Status);
            node.send_response(encode_results(&Vec::from_iter(results)), None).await
        };
        let check_readiness = async |State(node): State<Self>| {
            node.probe_count.send_modify(|count| *count += 1);
            node.send_response(Json(Health { status: "ready".into() }), None).await
        };
        let router = Router::new()
            .route("/v1/transactions", post(submit))
            .route("/v1/transactions/batch", post(submit_batch))
            .route("/health/ready", get(check_readiness))
            .route("/v1/heartbeats", get(stream_heartbeats))
            .with_state(node.clone());
        serve_router(listener, router);
        node
    }

    pub fn get_submission_count(&self) -> usize {
        self.submission_count.load(Ordering::Relaxed)
    }

    async fn wait_for_behavior(&self, predicate: impl Fn(&Behavior) -> bool) -> Behavior {
        *self.behavior.subscribe().wait_for(predicate).await.expect("the node holds the sender")
    }

    async fn send_response(&self, success: impl IntoResponse, nonce: Option<Nonce>) -> Response {
        let is_responding =
            |behavior: &Behavior| !matches!(behavior, Behavior::Hang | Behavior::Pause);
        match self.wait_for_behavior(is_responding).await {
            Behavior::HideHeartbeats => success.into_response(),
            Behavior::Commit { latency } => {
                // The transaction and the response are both delayed.
                let send_delay = *self.send_delay.borrow();
                let mut arrived_at = Instant::now() + send_delay;
                if let Some(nonce) = nonce {
                    arrived_at = *self
                        .arrival_times
                        .lock()
                        .entry(nonce.0)
                        .and_modify(|time| *time = arrived_at.min(*time))
                        .or_insert(arrived_at);
                }
                sleep_until(arrived_at + latency + send_delay).await;
                self.wait_for_behavior(|behavior| *behavior != Behavior::Pause).await;
                success.into_response()
            }
            Behavior::Refuse(code) => {
                let status = StatusCode::from_u16(code.get_http_status()).expect("it is a status");
                (status, Json(ApiError::new(code, "refused"))).into_response()
            }
            Behavior::Hang | Behavior::Pause => unreachable!("the wait has ended"),
        }
    }
}
