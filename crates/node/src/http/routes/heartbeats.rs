//! The heartbeat stream. It shares a thread with the responses of its connection, so it stops when they stop.
//!
//! The interval is 20 ms, or 100 ms with `shared_cores` and at least 100 genesis validators. While
//! `forwarding_ms` exceeds 100 and a stream is open, an idle node measures it again with barriers.

use std::convert::Infallible;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use handoff_api::{FORWARDING_MARGIN_MS, HEARTBEAT_INTERVAL_MS, Heartbeat};
use tokio::time::{Instant, sleep_until};

use crate::http::request::Query;
use crate::http::{Api, ApiState, Result};

/// The second header makes nginx forward each line at once.
const STREAM_HEADERS: [(&str, &str); 2] =
    [("content-type", "application/x-ndjson"), ("x-accel-buffering", "no")];

impl Api {
    fn build_heartbeat(&self) -> Heartbeat {
        let uptime_ms = self.started_at.elapsed().as_millis() as u64;
        let (height, forwarding_ms, lag_ms) = self.node.read_replica_status(|status| {
            let forwarding_ms = status.stream_gauges.get_forwarding_ms();
            // Clients may avoid this node, and then no transaction of theirs renews the figure.
            if forwarding_ms > Some(FORWARDING_MARGIN_MS) {
                status.stream_gauges.request_measurement();
            }
            (status.head.height.0, forwarding_ms, status.stream_gauges.get_lag().as_millis() as u64)
        });
        Heartbeat {
            uptime_ms,
            height,
            interval_ms: self.heartbeat_interval_ms,
            forwarding_ms,
            lag_ms,
        }
    }
}

/// Returns one heartbeat at once, and one more line every `interval_ms` for `wait_ms`.
#[utoipa::path(
    get,
    path = "/v1/heartbeats",
    params(("wait_ms" = Option<u64>, Query, description = "How long the stream lasts.")),
    responses((
        status = 200,
        content((Heartbeat = "application/json"), (Heartbeat = "application/x-ndjson")),
        description = "One heartbeat, or a stream of lines if `wait_ms` is at least 20."
    ))
)]
pub async fn stream_heartbeats(State(api): ApiState, query: Query) -> Result<Response> {
    let duration = query.get_poll_timeout();
    if duration < Duration::from_millis(HEARTBEAT_INTERVAL_MS) {
        return Ok(Json(api.build_heartbeat()).into_response());
    }
    let (permit, opened_at) = (api.heartbeat_streams.acquire_permits(1)?, Instant::now());
    let lines = futures_util::stream::unfold((api, permit, opened_at), move |state| async move {
        let (api, permit, due_at) = state;
        if due_at > opened_at + duration {
            return None;
        }
        sleep_until(due_at).await;
        let heartbeat = api.build_heartbeat();
        let line = serde_json::to_string(&heartbeat).expect("a heartbeat has only numbers") + "\n";
        // All streams are due at the same times, so they share one wake-up of the thread.
        let next_uptime_ms = (heartbeat.uptime_ms + 1).next_multiple_of(heartbeat.interval_ms);
        let next_due_at = api.started_at + Duration::from_millis(next_uptime_ms);
        Some((Ok::<_, Infallible>(line), (api, permit, next_due_at)))
    });
    Ok((STREAM_HEADERS, Body::from_stream(lines)).into_response())
}
