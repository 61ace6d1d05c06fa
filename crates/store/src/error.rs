use handoff_storage::{ReadError, StorageError};

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("the store {store} cannot be used: {cause}")]
    Config { store: String, cause: String },
    #[error("a request to the store {store} failed: {cause}")]
    Unavailable { store: String, cause: String },
    #[error("the store {store} lacks the object {name}")]
    Missing { store: String, name: String },
    #[error("the object {name} in the store {store} is altered or truncated")]
    Altered { store: String, name: String },
    #[error("the store {store} responds, but fails to read the object {name}: {cause}")]
    Unreadable { store: String, name: String, cause: String },
    /// No store can serve the query: the subtree is incomplete, or this node lacks its root.
    #[error("this node has no trusted root for the subtree with position {position}")]
    Untrusted { position: u64 },
    #[error(
        "this node has yet to verify the stores' index from position {position}; each request \
         verifies more of it"
    )]
    Unindexed { position: u64 },
    #[error("this node is at its limit of concurrent reads from its stores")]
    Overloaded,
    #[error("the stores did not respond within {timeout_ms} ms")]
    Timeout { timeout_ms: u128 },
    #[error("the local entries from position {position} cannot be published: {cause}")]
    Unpublishable { position: u64, cause: String },
    #[error(transparent)]
    Local(#[from] ReadError),
}

impl StoreError {
    /// Whether the store responded, and the object must be written again.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Missing { .. } | Self::Altered { .. } | Self::Unreadable { .. })
    }
}

impl From<StorageError> for StoreError {
    fn from(error: StorageError) -> Self {
        Self::Local(error.into())
    }
}

pub(crate) type Result<T> = std::result::Result<T, StoreError>;
