//! JSON responses and errors.

use std::time::Duration;

use axum::body::Bytes;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use handoff_api::binary::BINARY_CONTENT_TYPE;
use handoff_api::{ApiError, ErrorCode};
use handoff_storage::{ReadError, StorageError};
use handoff_sync::SyncStatus;
use handoff_types::Position;
use serde::Serialize;

use super::Api;

/// These are the headers of [`Api::insert_headers`], `content-type`, `content-length` and `date`.
pub(super) const HEADER_COUNT: usize = 12;
const MIN_RETRY_DELAY_MS: u64 = 10;
const MAX_RETRY_DELAY_MS: u64 = 5000;

pub(super) type Result<T> = std::result::Result<T, Error>;

/// The second field is the position whose absence from the history caused the error.
#[derive(Clone, Debug)]
pub(super) struct Error(pub ApiError, pub Option<Position>);

impl Error {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self(ApiError::new(code, message), None)
    }

    pub fn with_retry_delay(mut self, delay: Duration) -> Self {
        let delay_ms = (delay.as_millis() as u64).clamp(MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS);
        self.0.retry_after_ms = Some(delay_ms);
        self
    }

    /// Replaces a retryable error about a position that backfill cannot fetch.
    pub fn classify_gap(self, sync: &SyncStatus) -> Self {
        let Some(position) = self.1 else { return self };
        let Some(gap) = sync.permanent_gaps.iter().find(|gap| gap.contains(&position.0)) else {
            return self;
        };
        let message = format!(
            "the response requires position {position}, which is in a permanent gap: neither this \
             node nor its peers hold positions {} to {}",
            gap.start,
            gap.end - 1
        );
        Self::new(ErrorCode::Pruned, message)
    }

    /// Logs `cause`, which may name local paths, and hides it from the client.
    pub fn report_internal(cause: impl std::fmt::Display) -> Self {
        tracing::error!(%cause, "an HTTP request failed");
        Self::new(ErrorCode::Internal, "an internal error occurred: the node's log has the cause")
    }
}

impl From<ApiError> for Error {
    fn from(error: ApiError) -> Self {
        Self(error, None)
    }
}

impl From<StorageError> for Error {
    fn from(error: StorageError) -> Self {
        Self::report_internal(error)
    }
}

/// The end of the local history is never "not found": only a read barrier shows that.
impl From<ReadError> for Error {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Gap { position } => Self(
                ApiError::new(ErrorCode::HistoryUnavailable, error.to_string()),
                Some(position),
            ),
            ReadError::PastEnd { .. } | ReadError::Unindexed { .. } => {
                Self::new(ErrorCode::HistoryUnavailable, error.to_string())
            }
            ReadError::Pruned { .. } => Self::new(ErrorCode::Pruned, error.to_string()),
            ReadError::Storage(error) => error.into(),
        }
    }
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.0.code.get_http_status());
        let mut response =
            (status.expect("each code has a status"), axum::Json(&self.0)).into_response();
        if self.0.retryable {
            let seconds = self.0.retry_after_ms.map_or(1, |delay_ms| delay_ms.div_ceil(1000));
            response.headers_mut().insert(header::RETRY_AFTER, seconds.into());
        }
        response
    }
}

fn build_response(content_type: HeaderValue, body: Bytes) -> Response {
    let mut response = Response::new(body.into());
    response.headers_mut().reserve(HEADER_COUNT);
    response.headers_mut().insert(header::CONTENT_TYPE, content_type);
    response
}

pub(super) fn build_json_response(body: Bytes) -> Response {
    build_response(const { HeaderValue::from_static("application/json") }, body)
}

pub(super) fn build_binary_response(body: Bytes) -> Response {
    build_response(const { HeaderValue::from_static(BINARY_CONTENT_TYPE) }, body)
}

pub(super) fn encode_json(value: &impl Serialize) -> Result<Bytes> {
    let mut bytes = serde_json::to_vec(value).map_err(Error::report_internal)?;
    bytes.shrink_to_fit();
    Ok(bytes.into())
}

impl Api {
    /// Encodes a response that may have a megabyte. Call it on a blocking thread.
    pub(super) fn encode_large_response(&self, value: &impl Serialize) -> Result<Response> {
        let bytes = encode_json(value)?;
        self.memory.check_capacity(bytes.len())?;
        Ok(build_json_response(bytes))
    }
}
