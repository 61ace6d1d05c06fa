//! Submissions to mock nodes of two chains.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::AppendHeaders;
use axum::{Json, Router};
use handoff_api::{ApiError, ErrorCode, headers};
use handoff_client::{Client, ClientError, SubmitError};
use handoff_types::{AccountId, Action, Hash, Nonce, Transaction, TransactionBody};
use parking_lot::Mutex;

const GENESIS_HASH: Hash = Hash([1; 32]);
const OTHER_GENESIS_HASH: Hash = Hash([2; 32]);

/// The node behind a URL, which a test may replace.
struct Backend {
    /// Without it, responses lack the header.
    genesis_hash: Option<Hash>,
    /// The header of the last request.
    requested_hash: Option<Hash>,
}

/// The node responds with `expired` to every request, as if a proxy removed the request's header.
async fn start_node(genesis_hash: Option<Hash>) -> (String, Arc<Mutex<Backend>>) {
    let backend = Arc::new(Mutex::new(Backend { genesis_hash, requested_hash: None }));
    let send_refusal = async |backend: State<Arc<Mutex<Backend>>>, request_headers: HeaderMap| {
        let mut backend = backend.lock();
        let header = request_headers.get(headers::GENESIS_HASH);
        backend.requested_hash = header.and_then(|value| value.to_str().ok()?.parse().ok());
        let header = backend.genesis_hash.map(|hash| (headers::GENESIS_HASH, hash.to_string()));
        let error = ApiError::new(ErrorCode::Expired, "expired");
        (StatusCode::BAD_REQUEST, AppendHeaders(header), Json(error))
    };
    let router = Router::new().fallback(send_refusal).with_state(backend.clone());
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.expect("a port is free");
    let url = format!("http://{}", listener.local_addr().expect("the socket is bound"));
    tokio::spawn(axum::serve(listener, router).into_future());
    (url, backend)
}

fn build_transaction() -> Transaction {
    let (sender, action) = (AccountId::default(), Action::Leave {});
    let body = TransactionBody { sender, nonce: Nonce(0), expires_at_ms: u64::MAX, action };
    Transaction { body, signature: Default::default() }
}

async fn is_refused(client: &Client) -> bool {
    matches!(client.submit_transaction(&build_transaction()).await, Err(SubmitError::Refused(_)))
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
async fn several_nodes_require_a_genesis_hash() {
    let urls = [start_node(Some(GENESIS_HASH)).await.0, start_node(Some(GENESIS_HASH)).await.0];
    assert_eq!(Client::new(&urls).err(), Some(ClientError::MissingGenesisHash));
    let client = Client::new(&urls[..1]).expect("the URL is valid");
    assert_eq!(client.set_nodes(&urls), Err(ClientError::MissingGenesisHash));
    assert_eq!(client.get_nodes().len(), 1);
}

#[tokio::test]
async fn a_node_of_another_chain_is_skipped_until_it_is_corrected() {
    let (url, backend) = start_node(Some(OTHER_GENESIS_HASH)).await;
    let (other_url, _) = start_node(Some(OTHER_GENESIS_HASH)).await;
    let client = Client::with_genesis_hash([url, other_url], GENESIS_HASH);
    let client = client.expect("the URLs are valid");
    assert_outcome_is_unknown(&client).await;
    assert_eq!(backend.lock().requested_hash, Some(GENESIS_HASH));
    backend.lock().genesis_hash = Some(GENESIS_HASH);
    // The submissions start at alternating nodes.
    assert!(is_refused(&client).await && is_refused(&client).await);
}

#[tokio::test]
async fn a_response_without_the_genesis_hash_is_discarded() {
    let client = Client::with_genesis_hash([start_node(None).await.0], GENESIS_HASH);
    let client = client.expect("the URL is valid");
    let error = client.get_nodes()[0].get_status().await.expect_err("the header is missing");
    assert!(error.to_string().contains(headers::GENESIS_HASH), "{error}");
    assert_outcome_is_unknown(&client.with_timeout(Duration::from_secs(1))).await;
}

#[tokio::test]
async fn a_client_of_one_node_keeps_the_chain_of_its_first_response() {
    let (url, backend) = start_node(Some(GENESIS_HASH)).await;
    let client = Client::new([url]).expect("the URL is valid");
    assert!(is_refused(&client).await);
    backend.lock().genesis_hash = Some(OTHER_GENESIS_HASH);
    assert_outcome_is_unknown(&client).await;
    assert_eq!(backend.lock().requested_hash, Some(GENESIS_HASH));
    backend.lock().genesis_hash = Some(GENESIS_HASH);
    assert!(is_refused(&client).await);
}
