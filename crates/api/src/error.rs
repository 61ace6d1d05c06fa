//! The body of every response with a status of 400 or more. A code's meaning never changes.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Cursor;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// The path, the query or the body does not parse.
    InvalidRequest,
    /// The transaction has a bad signature or form, and can never commit.
    InvalidTransaction,
    /// The transaction expires more than `max_expiry_ms` after this node's time.
    ExpiryTooFar,
    /// The transaction is not in the log and can never commit.
    Expired,
    /// The item did not exist when the request arrived.
    NotFound,
    UnknownRoute,
    MethodNotAllowed,
    /// The body did not arrive in time.
    RequestTimeout,
    /// This node has deleted the item. Another node may have it.
    Pruned,
    /// The body or the batch is above its limit.
    TooLarge,
    /// A queue is full. The request had no effect.
    Overloaded,
    /// This node cannot confirm that it is current. A submitted transaction may still commit.
    Stale,
    /// This node has yet to receive the log entries or the checkpoint that the response needs.
    HistoryUnavailable,
    /// The transaction has not committed yet, and still may.
    CommitTimeout,
    Internal,
    /// The sender's account does not exist or cannot pay the fee. The transaction may commit if the
    /// account is funded before the expiry.
    UnknownAccount,
    /// The request's `handoff-genesis-hash` header names another chain. The request had no effect.
    WrongChain,
    /// A recovery has replaced entries below the cursor. The error has `resume_from`.
    HistoryReplaced,
    /// The application or the chain's protocol version does not accept the transaction in the present
    /// state. A later state may accept it before the expiry.
    Refused,
    /// A code of a later release.
    #[serde(other)]
    Other,
}

impl ErrorCode {
    pub fn get_http_status(self) -> u16 {
        match self {
            Self::InvalidRequest | Self::InvalidTransaction => 400,
            Self::ExpiryTooFar | Self::Expired | Self::UnknownAccount | Self::Refused => 400,
            Self::NotFound | Self::UnknownRoute => 404,
            Self::MethodNotAllowed => 405,
            Self::RequestTimeout => 408,
            Self::HistoryReplaced => 409,
            Self::Pruned => 410,
            Self::WrongChain => 412,
            Self::TooLarge => 413,
            Self::Overloaded => 429,
            Self::Internal | Self::Other => 500,
            Self::Stale | Self::HistoryUnavailable | Self::CommitTimeout => 503,
        }
    }

    /// Whether this response to a submission shows that the transaction can never take effect.
    pub fn is_final_refusal(self) -> bool {
        matches!(self, Self::InvalidTransaction | Self::Expired)
    }

    /// Whether the failure is transient: the same request may succeed later or on another node.
    pub fn is_retryable(self) -> bool {
        matches!(self.get_http_status(), 408 | 429 | 500..)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    pub code: ErrorCode,
    pub message: String,
    pub retryable: bool,
    /// With `history_replaced`: the cursor at the first position that may have another entry now.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resume_from: Option<Cursor>,
    /// With `overloaded`: how long the node expects to need for its backlog. Add jitter to it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u64>,
}

impl ApiError {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        let (message, retryable) = (message.into(), code.is_retryable());
        Self { code, message, retryable, resume_from: None, retry_after_ms: None }
    }
}
