//! Why a call to one node failed.

use std::time::Duration;

use handoff_api::{ApiError, Cursor, ErrorCode};
use handoff_types::Hash;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// The field is the cause. It never contains the URL, which may have a password.
    #[error(
        "invalid node URL: {0}; expected http[s]://[USER:PASSWORD@]HOST[:PORT][/PATH], with \
         punctuation in USER and PASSWORD percent-encoded"
    )]
    InvalidUrl(String),
    #[error("HTTPS_PROXY is invalid; expected http://[USER:PASSWORD@]HOST[:PORT]")]
    InvalidProxy,
    /// A proxy in front of the node returned 401 or 403.
    #[error("{url} denied access with status {status}: check the credentials in the node URL")]
    AccessDenied { url: String, status: u16 },
    /// The node responded with an error.
    #[error(transparent)]
    Api(#[from] ApiError),
    #[error("request to {url} failed: {cause}")]
    Transport { url: String, cause: String },
    #[error("{url} did not respond within {timeout:?}")]
    Timeout { url: String, timeout: Duration },
    /// See [`crate::NodeClient::with_alternatives`].
    #[error("{url} did not respond, although another node did")]
    Silent { url: String },
    #[error("{url} sent an invalid response with status {status}: {cause}")]
    InvalidResponse { url: String, status: u16, cause: String },
    #[error("a client with several nodes needs the genesis hash of its chain")]
    MissingGenesisHash,
    /// This request had no effect, but earlier ones may have had one.
    #[error("{url} belongs to another chain: its genesis hash is {actual}, expected {expected}")]
    WrongChain { url: String, expected: Hash, actual: Hash },
}

impl ClientError {
    pub fn get_code(&self) -> Option<ErrorCode> {
        if let Self::Api(error) = self { Some(error.code) } else { None }
    }

    /// After `history_replaced`, returns the cursor from which the entries must be read again.
    pub fn get_resume_cursor(&self) -> Option<Cursor> {
        if let Self::Api(error) = self { error.resume_from } else { None }
    }

    /// After `overloaded`, returns how long the node asks its clients to wait, which may be zero.
    pub fn get_retry_after(&self) -> Option<Duration> {
        let Self::Api(error) = self else { return None };
        let retry_after = Duration::from_millis(error.retry_after_ms.unwrap_or(0));
        (error.code == ErrorCode::Overloaded).then_some(retry_after)
    }

    /// Whether the same request may succeed later on the same node.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::InvalidUrl(_)
            | Self::InvalidProxy
            | Self::AccessDenied { .. }
            | Self::MissingGenesisHash
            | Self::WrongChain { .. } => false,
            Self::Api(error) => error.retryable,
            Self::Transport { .. }
            | Self::Timeout { .. }
            | Self::Silent { .. }
            | Self::InvalidResponse { .. } => true,
        }
    }
}
