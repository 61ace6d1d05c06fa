//! The errors of this crate.

use std::io;

use handoff_types::{Hash, Position, VersionError};

/// Paths are relative to the data directory, except in errors from [`crate::OsDisk::open`].
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("cannot access {path}: {error}")]
    Io { path: String, error: io::Error },
    #[error("the data directory {0} is locked by another process")]
    Locked(String),
    #[error("the data directory already has a journal")]
    AlreadyInitialized,
    #[error(
        "`handoff recover report --seal` has sealed the data directory, so it never runs again; \
         only `handoff export` and a further report with --seal can use it"
    )]
    Sealed,
    #[error(
        "journal/bounds is missing, so the journal may be corrupt or lack synced records; move the \
         data directory aside, or use `handoff recover` if the chain has stopped"
    )]
    MissingBounds,
    #[error(
        "the data directory belongs to genesis {stored}, but the configured one is {configured}"
    )]
    Genesis { stored: Hash, configured: Hash },
    #[error("{path} has format version {actual}, but this build supports version {expected}")]
    Version { path: String, expected: u32, actual: u32 },
    #[error(transparent)]
    Protocol(#[from] VersionError),
    #[error("{path} is corrupt at byte {offset}{}", suggest_repair(path))]
    Corrupt { path: String, offset: u64 },
    #[error("the disk cannot read {path} from byte {offset}{}", suggest_repair(path))]
    Unreadable { path: String, offset: u64 },
    #[error("cannot append position {actual} to a history of {expected} entries")]
    Discontiguous { expected: u64, actual: u64 },
    #[error(
        "the data directory conflicts with the verified chain: {0}; the node refuses to run while \
         history/conflict exists, so keep the directory and see \"Conflicting log\" in the runbook"
    )]
    Conflict(String),
    #[error("storage is read-only after an earlier failure: {0}")]
    Failed(String),
}

/// The node repairs every other kind of file by itself.
fn suggest_repair(path: &str) -> &'static str {
    match path.starts_with("journal/") {
        true => ": move the data directory aside, keep the key file and start the node again",
        false => "",
    }
}

impl StorageError {
    pub(crate) fn report_corruption(path: &str, offset: u64) -> Self {
        Self::Corrupt { path: path.to_owned(), offset }
    }

    /// Whether stored bytes are wrong or unreadable. The rest of the storage remains usable.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Corrupt { .. } | Self::Unreadable { .. })
    }

    /// Whether a read failed. That may be transient, so it does not prove that any byte is lost.
    pub(crate) fn is_unreadable(&self) -> bool {
        matches!(self, Self::Unreadable { .. })
    }

    pub(crate) fn is_storage_full(&self) -> bool {
        matches!(self, Self::Io { error, .. } if error.kind() == io::ErrorKind::StorageFull)
    }

    pub(crate) fn is_not_found(&self) -> bool {
        matches!(self, Self::Io { error, .. } if error.kind() == io::ErrorKind::NotFound)
    }
}

/// Why the history cannot serve a query.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error("position {position} is past the end of a log of {size} entries")]
    PastEnd { position: Position, size: u64 },
    #[error("the response requires position {position}, which this node has yet to backfill")]
    Gap { position: Position },
    #[error(
        "this node's account index does not cover position {position}: it is being built, or \
         account_index is false in the node's configuration"
    )]
    Unindexed { position: Position },
    #[error("this node has pruned the log below position {first_retained}")]
    Pruned { first_retained: Position },
    #[error(transparent)]
    Storage(#[from] StorageError),
}

pub(crate) trait WithPath<T> {
    fn with_path(self, path: &str) -> Result<T, StorageError>;
}

impl<T> WithPath<T> for io::Result<T> {
    fn with_path(self, path: &str) -> Result<T, StorageError> {
        self.map_err(|error| StorageError::Io { path: path.to_owned(), error })
    }
}
