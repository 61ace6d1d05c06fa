//! Submissions to mock nodes of two chains with one name.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use handoff_api::{ApiError, ErrorCode};
use handoff_client::{Client, ClientError, SubmitError};
use handoff_types::{AccountId, Action, ChainId, Nonce, Transaction, TransactionBody};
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
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.expect("a port is free");
    let url = format!("http://{}", listener.local_addr().expect("the socket is bound"));
    tokio::spawn(axum::serve(listener, router).into_future());
    url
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
    let (sender, action) = (AccountId::default(), Action::Leave {});
    let body = TransactionBody { sender, nonce: Nonce(0), expires_at_ms: u64::MAX, action };
    let transaction = Transaction { body, signature: Default::default() };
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
