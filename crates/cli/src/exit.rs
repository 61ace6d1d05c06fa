//! Exit codes. Their numbers and names are stable. Code 2 is a usage error, which clap reports.

use handoff_client::api::{Commit, ErrorCode};
use handoff_client::verifier::{Replacement, VerifyError};
use handoff_client::{AuditError, ClientError, LightClientError, SubmitError};
use handoff_node::NodeError;
use handoff_node::files::FileError;
use handoff_recovery::RecoveryError;
use handoff_types::{DecodeError, GenesisError, TransactionError};
use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Exit {
    Failed = 1,
    InvalidInput = 3,
    Unavailable = 4,
    Rejected = 5,
    OutcomeUnknown = 6,
    VerificationFailed = 7,
    NotFound = 8,
    HistoryReplaced = 9,
}

/// An error whose exit code does not follow from its type.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct Failure {
    exit: Exit,
    message: String,
}

/// The results of the command's inputs have described each failure, so nothing more is printed.
#[derive(Debug, thiserror::Error)]
#[error("an input has failed")]
pub struct ReportedFailure(pub Exit);

impl Exit {
    pub fn create_error(self, message: impl ToString) -> anyhow::Error {
        Failure { exit: self, message: message.to_string() }.into()
    }
}

/// Returns the cause of [`Exit::Rejected`] for `commit`, or `None` if its transaction succeeded.
pub fn describe_rejection(commit: &Commit) -> Option<String> {
    let result = commit.result.as_ref().filter(|result| !result.is_success());
    let code = result.map(|result| format!("the application returned code {}", result.get_code()));
    commit.reason.map(|reason| reason.to_string()).or(code)
}

fn classify_request_error(error: &ClientError) -> Exit {
    match error.get_code() {
        _ if error.is_retryable() => Exit::Unavailable,
        Some(ErrorCode::NotFound | ErrorCode::Pruned) => Exit::NotFound,
        Some(ErrorCode::HistoryReplaced) => Exit::HistoryReplaced,
        _ => Exit::InvalidInput,
    }
}

fn classify_file_error(error: &FileError) -> Exit {
    if error.is_disk_failure { Exit::Failed } else { Exit::InvalidInput }
}

/// Returns the recovery that has stopped a light client, now or in an earlier process.
pub fn find_replacement(error: &anyhow::Error) -> Option<Replacement> {
    let recorded = error.downcast_ref().copied();
    recorded.or_else(|| error.downcast_ref().and_then(LightClientError::get_replacement))
}

pub fn classify_error(error: &anyhow::Error) -> Exit {
    if let Some(failure) = error.downcast_ref::<Failure>() {
        failure.exit
    } else if let Some(ReportedFailure(exit)) = error.downcast_ref() {
        *exit
    } else if let Some(error) = error.downcast_ref() {
        classify_request_error(error)
    } else if let Some(LightClientError::Request(error)) = error.downcast_ref() {
        classify_request_error(error)
    } else if find_replacement(error).is_some() {
        Exit::HistoryReplaced
    } else if let Some(LightClientError::TooFewProviders { .. }) = error.downcast_ref() {
        Exit::Unavailable
    } else if let Some(LightClientError::PrunedLog { .. }) = error.downcast_ref() {
        Exit::NotFound
    } else if let Some(AuditError::Request(error)) = error.downcast_ref() {
        classify_request_error(error)
    } else if let Some(SubmitError::Refused(_)) = error.downcast_ref() {
        Exit::Rejected
    } else if error.is::<SubmitError>() {
        Exit::OutcomeUnknown
    } else if let Some(error) = error.downcast_ref() {
        match error {
            RecoveryError::Keys(NodeError::Signer { .. }) => Exit::Unavailable,
            RecoveryError::File(error) => classify_file_error(error),
            RecoveryError::Storage(_) | RecoveryError::Engine(_) => Exit::Failed,
            RecoveryError::InvalidReport { .. } | RecoveryError::Fork { .. } => {
                Exit::VerificationFailed
            }
            _ => Exit::InvalidInput,
        }
    } else if matches!(error.downcast_ref(), Some(NodeError::Signer { .. })) {
        Exit::Unavailable
    } else if let Some(error) = error.downcast_ref() {
        classify_file_error(error)
    } else if let Some(NodeError::File(error)) = error.downcast_ref() {
        classify_file_error(error)
    } else if error.is::<TransactionError>()
        || matches!(error.downcast_ref(), Some(NodeError::Store(_)))
    {
        Exit::InvalidInput
    } else if error.is::<VerifyError>()
        || error.is::<DecodeError>()
        || error.is::<GenesisError>()
        || error.is::<LightClientError>()
        || error.is::<AuditError>()
    {
        Exit::VerificationFailed
    } else {
        Exit::Failed
    }
}
