//! Submissions to mock nodes of two chains with one name.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use handoff_api::{ApiError, ErrorCode};
use handoff_client::{ChainIdentity, Client, ClientError, SubmitError};
use handoff_types::{AccountId, Action, ChainId, Nonce, Transaction, TransactionBody};
use parking_lot::Mutex;
use serde_json::json;

/// The node answers `expired` to every submission, and serves its status while `has_status` holds.
async fn start_node(genesis_hash: String, has_status: Arc<AtomicBool>) -> String {
    let status = json!({ "chain_id": ChainId::from_name("test"), "genesis_hash": genesis_hash });
    let get_status = async move || {
        has_status.load(Ordering::Relaxed).then_some(Json(status)).ok_or(StatusCode::BAD_GATEWAY)
    };
    let send_refusal =
        async || (StatusCode::BAD_REQUEST, Json(ApiError::new(ErrorCode::Expired, "expired")));
    let router = Router::new().route("/v1/status", get(get_status)).fallback(send_refusal);
    start_server(router).await
}

async fn start_server(router: Router) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.expect("a port is free");
    let url = format!("http://{}", listener.local_addr().expect("the socket is bound"));
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

fn build_transaction() -> Transaction {
    let (sender, action) = (AccountId::default(), Action::Leave {});
    let body = TransactionBody { sender, nonce: Nonce(0), expires_at_ms: u64::MAX, action };
    Transaction { body, signature: Default::default() }
}

fn is_chain_mismatch<T>(result: &Result<T, SubmitError>) -> bool {
    matches!(result, Err(SubmitError::Unresolved(ClientError::ChainMismatch { .. })))
}

#[tokio::test]
async fn submissions_fail_once_a_node_reports_another_genesis_hash() {
    let has_status = Arc::new(AtomicBool::new(false));
    let urls = [
        start_node("01".repeat(32), Arc::new(true.into())).await,
        start_node("02".repeat(32), has_status.clone()).await,
    ];
    let client = Client::new(&urls).expect("the URLs are valid");
    let transaction = build_transaction();
    assert!(!is_chain_mismatch(&client.submit_transaction(&transaction).await));

    has_status.store(true, Ordering::Relaxed);
    let wait_for_mismatch = async {
        while !is_chain_mismatch(&client.submit_transaction(&transaction).await) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let result = tokio::time::timeout(Duration::from_secs(30), wait_for_mismatch).await;
    result.expect("the client requests the status again");
    assert!(is_chain_mismatch(&client.submit_batch(std::slice::from_ref(&transaction)).await[0]));

    client.set_nodes(&urls[..1]).expect("the URL is valid");
    assert!(matches!(client.submit_transaction(&transaction).await, Err(SubmitError::Refused(_))));
}

/// The chain behind a URL, which a test may replace.
#[derive(Clone)]
struct Backend {
    genesis_hash: String,
    has_status: bool,
    is_available: bool,
    submission_count: usize,
}

/// Like a node of release 0.4.0, it has its genesis hash only in the status. It answers `expired`.
async fn start_old_node(genesis_byte: &str) -> (String, Arc<Mutex<Backend>>) {
    let genesis_hash = genesis_byte.repeat(32);
    let backend =
        Backend { genesis_hash, has_status: true, is_available: true, submission_count: 0 };
    let backend = Arc::new(Mutex::new(backend));
    let get_status = async |backend: State<Arc<Mutex<Backend>>>| {
        let Backend { genesis_hash, has_status, .. } = backend.lock().clone();
        let status =
            json!({ "chain_id": ChainId::from_name("test"), "genesis_hash": genesis_hash });
        has_status.then_some(Json(status)).ok_or(StatusCode::BAD_GATEWAY)
    };
    let submit = async |backend: State<Arc<Mutex<Backend>>>| {
        let mut backend = backend.lock();
        backend.submission_count += 1;
        let code = if backend.is_available { ErrorCode::Expired } else { ErrorCode::Stale };
        (StatusCode::BAD_REQUEST, Json(ApiError::new(code, "refused")))
    };
    let router = Router::new()
        .route("/v1/status", get(get_status))
        .fallback(post(submit))
        .with_state(backend.clone());
    (start_server(router).await, backend)
}

/// Submits one transaction alone and in a batch.
async fn assert_outcome_is_unknown(client: &Client) {
    let batch = [build_transaction()];
    for result in
        [client.submit_transaction(&batch[0]).await, client.submit_batch(&batch).await.remove(0)]
    {
        let is_unknown =
            matches!(result, Err(SubmitError::Unresolved(_) | SubmitError::Timeout { .. }));
        assert!(is_unknown, "{result:?}");
    }
}

#[tokio::test]
async fn an_unidentified_node_gets_no_submission() {
    let [(url, node), (other_url, other)] =
        [start_old_node("01").await, start_old_node("02").await];
    (node.lock().is_available, other.lock().has_status) = (false, false);
    let client = Client::new([url, other_url]).expect("the URLs are valid");
    let short_timeout_client = client.with_timeout(Duration::from_secs(2));
    assert_outcome_is_unknown(&short_timeout_client).await;
    assert_eq!(other.lock().submission_count, 0);
}

#[tokio::test]
async fn the_answer_of_an_old_node_of_another_chain_at_a_known_url_is_discarded() {
    let (url, backend) = start_old_node("01").await;
    let client = Client::new([url]).expect("the URL is valid");
    let is_refused = async || {
        let result = client.submit_transaction(&build_transaction()).await;
        matches!(result, Err(SubmitError::Refused(_)))
    };
    assert!(is_refused().await);
    backend.lock().genesis_hash = "02".repeat(32);
    assert_outcome_is_unknown(&client).await;
    backend.lock().genesis_hash = "01".repeat(32);
    assert!(is_refused().await);
}

#[tokio::test]
async fn an_attempt_shares_the_failure_of_an_open_status_request() {
    let request_count = Arc::new(AtomicUsize::new(0));
    let fail_slowly = async |request_count: State<Arc<AtomicUsize>>| {
        request_count.fetch_add(1, Ordering::Relaxed);
        tokio::time::sleep(Duration::from_secs(4)).await;
        StatusCode::BAD_GATEWAY
    };
    let router =
        Router::new().route("/v1/status", get(fail_slowly)).with_state(request_count.clone());
    let client = Client::new([start_server(router).await]).expect("the URL is valid");
    let genesis_hash = Some(Default::default());
    client.set_chain(ChainIdentity { chain_id: ChainId::from_name("test"), genesis_hash });
    let (sender, mut counts) = tokio::sync::mpsc::unbounded_channel();
    let transaction = build_transaction();
    let submission = client.submit_with_observer(&transaction, |_| {
        sender.send(request_count.load(Ordering::Relaxed)).expect("the receiver exists");
    });
    tokio::select! {
        result = submission => panic!("{result:?}"),
        count = counts.recv() => assert_eq!(count, Some(1)),
    }
}
