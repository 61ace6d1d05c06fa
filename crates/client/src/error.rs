//! Why a call to one node failed.

use std::time::Duration;

use handoff_api::{ApiError, ErrorCode};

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
    /// A proxy in front of the node answered 401 or 403.
    #[error("{url} denied access with status {status}: check the credentials in the node URL")]
    AccessDenied { url: String, status: u16 },
    /// The node answered with an error.
    #[error(transparent)]
    Api(#[from] ApiError),
    #[error("request to {url} failed: {cause}")]
    Transport { url: String, cause: String },
    #[error("{url} did not answer within {timeout:?}")]
    Timeout { url: String, timeout: Duration },
    /// See [`crate::NodeClient::with_alternatives`].
    #[error("{url} did not answer, although another node did")]
    Silent { url: String },
    #[error("{url} sent an invalid response with status {status}: {cause}")]
    InvalidResponse { url: String, status: u16, cause: String },
    #[error("{url} and {other_url} belong to different chains: list only nodes of one chain")]
    ChainMismatch { url: String, other_url: String },
    /// A request of a [`crate::Client`] has met another chain. Earlier requests may have had an effect.
    #[error("{url} failed the chain check: {cause}")]
    WrongChain { url: String, cause: String },
}

impl ClientError {
    pub fn get_code(&self) -> Option<ErrorCode> {
        if let Self::Api(error) = self { Some(error.code) } else { None }
    }

    /// Whether the node or its proxy refuses the route. A proxy may answer with its own page, of which
    /// statuses 408, 429 and 5xx are temporary failures.
    pub fn is_route_denied(&self) -> bool {
        match self {
            Self::InvalidResponse { status, .. } => !matches!(status, 408 | 429 | 500..),
            _ => !self.is_retryable(),
        }
    }

    /// Whether the same request may succeed later on the same node.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::InvalidUrl(_)
            | Self::InvalidProxy
            | Self::AccessDenied { .. }
            | Self::ChainMismatch { .. }
            | Self::WrongChain { .. } => false,
            Self::Api(error) => error.retryable,
            Self::Transport { .. }
            | Self::Timeout { .. }
            | Self::Silent { .. }
            | Self::InvalidResponse { .. } => true,
        }
    }
}
