//! A mock node with a bounded queue, which responds with `overloaded` beyond it.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::post;
use axum::{Json, Router};
use handoff_api::binary::encode_results;
use handoff_api::{ApiError, BatchItem, ErrorCode};
use handoff_types::Transaction;
use tokio::sync::Semaphore;

use super::{build_status, decode_batch, serve_router};

/// Returns the URL of a node that holds up to `queue_length` transactions for `latency` each. Its
/// retry time is a quarter of `latency`.
pub async fn start_limited_node(queue_length: usize, latency: Duration) -> String {
    let submit_all = async move |queue: &Semaphore, transactions: &[Transaction]| {
        let permits: Vec<_> = transactions.iter().map(|_| queue.try_acquire().ok()).collect();
        if permits.iter().any(Option::is_some) {
            tokio::time::sleep(latency).await;
        }
        let retry_after_ms = Some(latency.as_millis() as u64 / 4);
        let error = ApiError { retry_after_ms, ..ApiError::new(ErrorCode::Overloaded, "refused") };
        let build_item = |(transaction, permit): (_, &Option<_>)| match permit {
            Some(_) => BatchItem::Status(build_status(transaction)),
            None => BatchItem::Error { error: error.clone() },
        };
        transactions.iter().zip(&permits).map(build_item).collect::<Vec<_>>()
    };
    let submit =
        async move |State(queue): State<Arc<Semaphore>>, Json(transaction)| match submit_all(
            &queue,
            &[transaction],
        )
        .await
        .remove(0)
        .into_result()
        {
            Ok(status) => Json(status).into_response(),
            Err(error) => (StatusCode::TOO_MANY_REQUESTS, Json(error)).into_response(),
        };
    let submit_batch = async move |State(queue): State<Arc<Semaphore>>, body: Bytes| {
        encode_results(&submit_all(&queue, &decode_batch(&body)).await)
    };
    let router = Router::new()
        .route("/v1/transactions", post(submit))
        .route("/v1/transactions/batch", post(submit_batch))
        .with_state(Arc::new(Semaphore::new(queue_length)));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.expect("a port is free");
    let url = format!("http://{}", listener.local_addr().expect("the socket is bound"));
    serve_router(listener, router);
    url
}
