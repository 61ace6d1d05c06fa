//! Reads of the log that continue in the object stores where the local history has no entries.

use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::Arc;

use handoff_api::ErrorCode;
use handoff_chain::Snapshot;
use handoff_storage::{AccountPage, ReadError};
use handoff_store::{StoreError, StoredLog};
use handoff_types::{AccountId, Epoch, Hash, LogEntry, Position, TransactionId};

use super::{Api, Error, Result, ThreadPermit};
use crate::handle::Node;

pub(super) type LogResult<T> = std::result::Result<T, StoreError>;

/// Reads the local history, or the history together with the stores. Its methods block.
pub(super) struct LogReader<'a> {
    node: &'a Node,
    stored: Option<&'a StoredLog>,
}

/// Returns the positions of the epochs in which a transaction with `expiry_ms` can have committed.
fn find_commit_positions(state: &Snapshot, expiry_ms: u64, max_expiry_ms: u64) -> Range<u64> {
    // An epoch's start time is between the timestamps of the entries before and after its start.
    let find_first_epoch = |timestamp_ms: u64| {
        let mut epochs = 1..state.get_view().get_epoch().0 + 1;
        while !epochs.is_empty() {
            let middle = epochs.start.midpoint(epochs.end);
            let summary = state.get_epoch_summary(Epoch(middle));
            epochs = match summary.is_some_and(|summary| summary.start_timestamp_ms < timestamp_ms)
            {
                true => middle + 1..epochs.end,
                false => epochs.start..middle,
            };
        }
        epochs.start
    };
    let find_start =
        |epoch| state.get_epoch_summary(Epoch(epoch)).map(|summary| summary.start_position.0);
    let first_epoch = find_first_epoch(expiry_ms.saturating_sub(max_expiry_ms)) - 1;
    find_start(first_epoch).unwrap_or(0)
        ..find_start(find_first_epoch(expiry_ms)).unwrap_or(u64::MAX)
}

impl LogReader<'_> {
    /// Returns from 1 to `limit` consecutive entries. The history has reached `from`.
    pub fn read_entries(&self, from: Position, limit: usize) -> LogResult<Vec<LogEntry>> {
        let Some(stored) = self.stored else {
            let entries = self.node.storage.history.read_entry_page(from, limit)?;
            return if entries.is_empty() {
                Err(ReadError::Gap { position: from }.into())
            } else {
                Ok(entries)
            };
        };
        stored.read_entries(from, limit)
    }

    pub fn read_entry(&self, position: Position) -> LogResult<LogEntry> {
        match self.stored {
            Some(stored) => stored.read_entry(position),
            None => Ok(self.node.storage.history.get_entry(position)?),
        }
    }

    pub fn prove_inclusion(&self, position: Position, size: u64) -> LogResult<Vec<Hash>> {
        match self.stored {
            Some(stored) => stored.prove_inclusion(position, size),
            None => Ok(self.node.storage.history.prove_inclusion(position, size)?),
        }
    }

    pub fn prove_consistency(&self, old_size: NonZeroU64, new_size: u64) -> LogResult<Vec<Hash>> {
        match self.stored {
            Some(stored) => stored.prove_consistency(old_size, new_size),
            None => Ok(self.node.storage.history.prove_consistency(old_size, new_size)?),
        }
    }

    pub fn read_subtree_roots(&self, subtrees: &[Range<u64>]) -> LogResult<Vec<Hash>> {
        match self.stored {
            Some(stored) => {
                subtrees.iter().map(|leaves| stored.read_range_root(leaves.clone())).collect()
            }
            None => Ok(self.node.storage.history.read_subtree_roots(subtrees)?),
        }
    }

    pub fn read_account_page(
        &self,
        account: &AccountId,
        positions: Range<u64>,
        limit: usize,
    ) -> LogResult<AccountPage> {
        match self.stored {
            Some(stored) => {
                stored.read_account_page(&self.node.accounts, account, positions, limit)
            }
            None => Ok(self.node.accounts.read_page(account, positions, limit)?),
        }
    }

    pub fn find_transaction(&self, id: &TransactionId) -> LogResult<Option<LogEntry>> {
        let Node { chain_id, genesis, storage, .. } = self.node;
        let max_expiry_ms = genesis.spec.parameters.max_expiry_ms;
        match (storage.history.find_transaction(chain_id, id, max_expiry_ms), self.stored) {
            (Err(ReadError::Pruned { .. } | ReadError::Gap { .. }), Some(stored)) => {
                let positions = find_commit_positions(
                    &self.node.get_snapshot(),
                    id.get_expiry_ms(),
                    max_expiry_ms,
                );
                stored.find_transaction(id, positions, max_expiry_ms)
            }
            (result, _) => Ok(result?),
        }
    }
}

/// The message names no store, since its URL may be a local path. The node's status has the cause.
impl From<StoreError> for Error {
    fn from(error: StoreError) -> Self {
        let cause = match error {
            StoreError::Local(error) => return error.into(),
            StoreError::Overloaded => return Self::new(ErrorCode::Overloaded, error.to_string()),
            StoreError::Config { .. } | StoreError::Unpublishable { .. } => {
                return Self::report_internal(error);
            }
            StoreError::Unavailable { .. } => "a request to its object store failed".into(),
            StoreError::Missing { name, .. } => format!("its object store lacks the object {name}"),
            StoreError::Altered { name, .. } => {
                format!("the object {name} in its object store is altered or truncated")
            }
            StoreError::Unreadable { name, .. } => {
                format!("its object store cannot read the object {name}")
            }
            StoreError::Untrusted { .. }
            | StoreError::Unindexed { .. }
            | StoreError::Timeout { .. } => error.to_string(),
        };
        Self::new(
            ErrorCode::HistoryUnavailable,
            format!("the response requires entries that are not on this node's disk, and {cause}"),
        )
    }
}

pub(super) fn is_absent_locally<T>(result: &LogResult<T>) -> bool {
    matches!(result, Err(StoreError::Local(ReadError::Pruned { .. } | ReadError::Gap { .. })))
}

impl Api {
    /// Runs `query` on the local history alone.
    pub(super) async fn read_local_log<T: Send + 'static>(
        self: &Arc<Self>,
        permit: Option<ThreadPermit>,
        query: impl FnOnce(&LogReader) -> T + Send + 'static,
    ) -> Result<T> {
        self.run_with_permit(permit, |api| Ok(query(&LogReader { node: &api.node, stored: None })))
            .await
    }

    /// Runs `query` with the stores. Returns `None` if this node has none.
    pub(super) async fn read_stored_log<T: Send + 'static>(
        &self,
        query: impl FnOnce(&LogReader) -> LogResult<T> + Send + 'static,
    ) -> Option<LogResult<T>> {
        let (node, stored_log) = (self.node.clone(), self.node.stored_log.as_ref()?);
        Some(
            stored_log
                .run_query(move |stored| query(&LogReader { node: &node, stored: Some(stored) }))
                .await,
        )
    }

    /// Like [`Api::read_stored_log`], within the lower limit of look-ups by id.
    pub(super) async fn search_stored_ids<T: Send + 'static>(
        &self,
        query: impl FnOnce(&LogReader) -> T + Send + 'static,
    ) -> Option<LogResult<T>> {
        match self.node.stored_log.as_ref()?.acquire_id_permit() {
            Err(error) => Some(Err(error)),
            Ok(permit) => {
                let run_query = move |log: &LogReader| {
                    let _permit = permit;
                    Ok(query(log))
                };
                self.read_stored_log(run_query).await
            }
        }
    }

    /// Prefers the result of the stores, whose error describes the entry at which the query stopped.
    pub(super) fn select_log_result<T>(
        &self,
        local: LogResult<T>,
        stored: Option<LogResult<T>>,
    ) -> Result<T> {
        stored.unwrap_or(local).map_err(|error| {
            Error::from(error).classify_gap(&self.node.latest.sync_status.borrow())
        })
    }

    /// Runs `query` on the local history, and again with the stores if that lacks an entry.
    pub(super) async fn read_log<T: Send + 'static>(
        self: &Arc<Self>,
        permit: Option<ThreadPermit>,
        query: impl FnOnce(&LogReader) -> LogResult<T> + Clone + Send + 'static,
    ) -> Result<T> {
        let local = self.read_local_log(permit, query.clone()).await?;
        let stored =
            if is_absent_locally(&local) { self.read_stored_log(query).await } else { None };
        self.select_log_result(local, stored)
    }
}

#[cfg(test)]
mod tests {
    use super::{Error, ErrorCode, StoreError};

    #[test]
    fn a_root_that_a_new_disk_has_yet_to_fetch_is_a_temporary_error() {
        let error = Error::from(StoreError::Untrusted { position: 0 });
        assert_eq!(error.0.code, ErrorCode::HistoryUnavailable);
    }
}
