//! Why a call of the light client failed.

use handoff_api::{ApiError, Cursor, ErrorCode};
use handoff_types::{AccountId, DecodeError, Epoch, Position};
use handoff_verifier::{Evidence, Replacement, VerifyError};

use crate::{ClientError, NodeClient};

#[derive(Debug, thiserror::Error)]
pub enum LightClientError {
    #[error("no provider is configured")]
    NoProviders,
    #[error(transparent)]
    Request(ClientError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Verify(#[from] VerifyError),
    #[error("the provider sent the receipt of position {actual}, expected {expected}")]
    WrongPosition { expected: Position, actual: Position },
    #[error("the provider sent the balance of account {actual}, expected {expected}")]
    WrongAccount { expected: AccountId, actual: AccountId },
    #[error("the provider's checkpoint has {log_size} entries, expected position {min_position}")]
    OldCheckpoint { min_position: Position, log_size: u64 },
    #[error(
        "the provider has pruned the log at position {log_size}, so it cannot prove that its log \
         extends the trusted one and those of the other providers: add a provider that keeps that \
         position, remove one whose log ends there, or start from a new state"
    )]
    PrunedLog { log_size: u64 },
    #[error("only {actual} providers were compared, expected at least {expected}")]
    TooFewProviders { expected: usize, actual: usize },
    #[error(
        "the state lacks the handoffs that lead to its epoch {epoch}, and no provider serves them, \
         so a recovery may have discarded that epoch: add a provider that serves /v1/handoffs and \
         /v1/genesis, or start a new state from a trusted hash"
    )]
    MissingHistory { epoch: Epoch },
    /// Two valid proofs of one generation conflict.
    #[error("{0}")]
    Conflict(Evidence),
    /// A valid proof of a higher generation conflicts with the trusted state.
    #[error("{replacement}")]
    HistoryReplaced { replacement: Replacement, evidence: Evidence },
}

/// No provider can announce a recovery, so its `history_replaced` becomes `stale`.
impl From<ClientError> for LightClientError {
    fn from(error: ClientError) -> Self {
        Self::Request(match error {
            ClientError::Api(error) if error.code == ErrorCode::HistoryReplaced => {
                let message = format!("no handoff proves the provider's claim: {}", error.message);
                ApiError::new(ErrorCode::Stale, message).into()
            }
            ClientError::Api(error) => ApiError { resume_from: None, ..error }.into(),
            error => error,
        })
    }
}

impl LightClientError {
    pub(super) fn is_retryable(&self) -> bool {
        matches!(self, Self::Request(error) if error.is_retryable())
    }

    pub(super) fn has_code(&self, code: ErrorCode) -> bool {
        matches!(self, Self::Request(error) if error.get_code() == Some(code))
    }

    /// Returns the conflicting proofs, if this error has stopped the client.
    pub fn get_evidence(&self) -> Option<&Evidence> {
        match self {
            Self::Conflict(evidence) | Self::HistoryReplaced { evidence, .. } => Some(evidence),
            _ => None,
        }
    }

    /// Returns the cursor from which the entries must be read again, if the handoffs prove a recovery.
    pub fn get_resume_cursor(&self) -> Option<Cursor> {
        if let Self::Request(error) = self { error.get_resume_cursor() } else { None }
    }

    pub fn get_replacement(&self) -> Option<Replacement> {
        if let Self::HistoryReplaced { replacement, .. } = self { Some(*replacement) } else { None }
    }
}

pub(super) type Result<T> = std::result::Result<T, LightClientError>;

/// An honest provider may be behind, so this error is retryable and is no failed verification.
pub(super) fn create_stale_error(provider: &NodeClient, cause: String) -> LightClientError {
    let message = format!("{} {cause}", provider.get_url());
    ClientError::from(ApiError::new(ErrorCode::Stale, message)).into()
}

/// Reserves `not_found` for an absent entry or account. For `resource`, it becomes `stale`.
pub(super) fn replace_not_found<T>(
    provider: &NodeClient,
    resource: &str,
    result: std::result::Result<T, ClientError>,
) -> Result<T> {
    result.map_err(|error| match error.get_code() {
        Some(ErrorCode::NotFound) => create_stale_error(provider, format!("serves no {resource}")),
        _ => error.into(),
    })
}

pub(super) fn is_not_found<T>(result: &Result<T>) -> bool {
    result.as_ref().is_err_and(|error| error.has_code(ErrorCode::NotFound))
}

/// Returns the most informative error. An unavailable provider may have what another has pruned, or a
/// valid proof in place of another's invalid one.
pub(super) fn select_error(
    errors: impl IntoIterator<Item = LightClientError>,
) -> Option<LightClientError> {
    errors.into_iter().max_by_key(|error| match error {
        LightClientError::Conflict(_) => 7,
        LightClientError::Verify(VerifyError::TrustExpired { .. }) => 6,
        // This provider works, and may have the response after its next checkpoint.
        _ if error.has_code(ErrorCode::HistoryUnavailable) => 5,
        _ if error.has_code(ErrorCode::NotFound) => 4,
        _ if error.is_retryable() => 3,
        LightClientError::PrunedLog { .. } => 2,
        _ if error.has_code(ErrorCode::Pruned) => 2,
        LightClientError::Verify(_) => 1,
        _ => 0,
    })
}
