//! The read barrier, and look-ups whose "not found" is never wrong.
//!
//! The history trails execution, which may trail the chain. So a look-up that finds nothing takes
//! a barrier, waits until the history has reached the barrier's state, and looks again. A request
//! waits at most once for each of the timeouts below, which add up to less than 5 s.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use handoff_api::{Commit, ErrorCode, TransactionStatus};
use handoff_chain::Snapshot;
use handoff_engine::{RecoveryState, ReplicaStatus};
use handoff_types::{Epoch, LogEntry, Position, TransactionId};
use tokio::sync::{OnceCell, watch};

use super::request::Query;
use super::stored::{LogReader, is_absent_locally};
use super::{Api, Error, Result, ThreadPermit};
use crate::diagnosis::is_catching_up;
use crate::handle::ReadError;

const MIN_POSITION_TIMEOUT: Duration = Duration::from_secs(1);
pub(super) const BARRIER_TIMEOUT: Duration = Duration::from_secs(3);
const STALENESS_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const ARCHIVE_TIMEOUT: Duration = Duration::from_millis(750);

#[derive(Clone, Copy, PartialEq, Eq)]
enum SearchScope {
    Local,
    WithStores,
}

/// Returns whether `predicate` held within `timeout`.
pub(super) async fn wait_until<T>(
    value: &watch::Sender<T>,
    timeout: Duration,
    predicate: impl FnMut(&T) -> bool,
) -> bool {
    tokio::time::timeout(timeout, value.subscribe().wait_for(predicate)).await.is_ok()
}

/// The one read barrier of a request, which is taken at its first use.
#[derive(Default)]
pub(super) struct SharedBarrier {
    /// The part of [`BARRIER_TIMEOUT`] for which the request has already waited without a commit.
    elapsed: Duration,
    result: OnceCell<Result<Arc<Snapshot>>>,
}

impl SharedBarrier {
    pub fn new(elapsed: Duration) -> Self {
        Self { elapsed, result: OnceCell::new() }
    }

    pub async fn read_state(&self, api: &Api) -> Result<&Snapshot> {
        let read = || api.wait_for_barrier(BARRIER_TIMEOUT.saturating_sub(self.elapsed));
        self.result.get_or_init(read).await.as_deref().map_err(Error::clone)
    }
}

impl Api {
    /// Returns the likeliest reason why this node is not committing.
    pub(super) fn explain_staleness(&self, status: &ReplicaStatus) -> String {
        if let Some(error) = status.version_error {
            return error.to_string();
        }
        if let Some(error) = self.node.latest.sync_status.borrow().error.clone() {
            return error;
        }
        let (height, peer_height) = (status.head.height, status.peer_height);
        let peer_count = self.node.get_peer_count();
        let age = status.last_commit_at.map(|at| self.node.get_time().monotonic.saturating_sub(at));
        if let Some(stop) = self.node.latest.diagnosis.borrow().describe_chain_stop() {
            return stop;
        }
        match age {
            _ if is_catching_up(status) => {
                format!(
                    "this node is catching up: it is at height {height}, a peer at {peer_height}"
                )
            }
            Some(age) if status.recovery == RecoveryState::Recovered => {
                let age_ms = age.as_millis();
                format!(
                    "this node's last commit was {age_ms} ms ago, and it has {peer_count} peers"
                )
            }
            _ => format!(
                "this node has not confirmed since its start that it is current, and it has \
                 {peer_count} peers"
            ),
        }
    }

    pub(super) fn describe_stale(&self, failure: &str) -> Error {
        let reason = self.explain_staleness(&self.node.get_replica_status());
        Error::new(ErrorCode::Stale, format!("{failure}: {reason}"))
    }

    /// Returns a state that holds everything committed anywhere before this call.
    pub(super) async fn read_present_state(&self) -> Result<Arc<Snapshot>> {
        self.wait_for_barrier(BARRIER_TIMEOUT).await
    }

    async fn wait_for_barrier(&self, timeout: Duration) -> Result<Arc<Snapshot>> {
        self.request_barrier(timeout).await.map_err(|error| match error {
            ReadError::Overloaded => Error::new(ErrorCode::Overloaded, error.to_string()),
            ReadError::Timeout => self.describe_stale(&error.to_string()),
        })
    }

    /// Returns a state in which `epoch` has started. It is the present one unless the local state
    /// has reached `sufficient_epoch`.
    pub(super) async fn read_epoch_state(
        &self,
        epoch: Epoch,
        sufficient_epoch: Epoch,
    ) -> Result<Arc<Snapshot>> {
        // Either state may be the newer one: the snapshot waits for the disk.
        let head_state = Snapshot::clone(&self.node.get_replica_status().head_state);
        let is_sufficient = |state: &Snapshot| state.get_view().get_epoch() >= sufficient_epoch;
        let state = match [head_state, self.node.get_snapshot()].into_iter().find(is_sufficient) {
            Some(state) => Arc::new(state),
            None => self.read_present_state().await?,
        };
        let current_epoch = state.get_view().get_epoch();
        if current_epoch < epoch {
            let message =
                format!("epoch {epoch} has not started: the current one is {current_epoch}");
            return Err(Error::new(ErrorCode::NotFound, message));
        }
        Ok(state)
    }

    /// Returns the error `stale` once this node is not current and cannot commit a barrier.
    async fn wait_for_staleness(&self) -> Error {
        loop {
            tokio::time::sleep(STALENESS_CHECK_INTERVAL).await;
            if !self.node.get_replica_status().is_current
                && let Err(error @ ReadError::Timeout) = self.request_barrier(BARRIER_TIMEOUT).await
            {
                return self.describe_stale(&error.to_string());
            }
        }
    }

    /// Waits for `event` and then for a permit, which the long poll holds until its page is encoded.
    /// The poll needs no permit if `event` has already occurred, since no other poll wakes with it.
    pub(super) async fn wait_for_wakeup<T>(
        &self,
        event: impl Future<Output = T>,
    ) -> (T, Option<ThreadPermit>) {
        let mut event = pin!(event);
        if let Some(output) = event.as_mut().now_or_never() {
            return (output, None);
        }
        (event.await, self.woken_polls.clone().acquire_owned().await.ok().map(Arc::new))
    }

    /// Waits for an `event` of the chain. It fails early on a stale node, which would miss the event.
    pub(super) async fn run_long_poll<T>(
        &self,
        query: &Query,
        event: impl Future<Output = T>,
    ) -> Result<Option<T>> {
        let wait_for_event = async {
            tokio::select! {
                biased;
                output = event => Ok(output),
                error = self.wait_for_staleness() => Err(error),
            }
        };
        self.run_local_poll(query, wait_for_event).await
    }

    /// Waits for `event` for as long as the query's `wait_ms` allows. Returns `None` after that.
    pub(super) async fn run_local_poll<T>(
        &self,
        query: &Query,
        event: impl Future<Output = Result<T>>,
    ) -> Result<Option<T>> {
        let timeout = query.get_poll_timeout();
        if timeout.is_zero() {
            return Ok(None);
        }
        let _permit = self.long_polls.acquire_permits(1)?;
        tokio::time::timeout(timeout, event).await.ok().transpose()
    }

    pub(super) async fn wait_for_min_position(&self, position: u64) -> Result<()> {
        let log_size = &self.node.latest.archived_log_size;
        if wait_until(log_size, MIN_POSITION_TIMEOUT, |size| *size > position).await {
            return Ok(());
        }
        let size = *log_size.borrow();
        let message = format!("min_position is {position}, but this node's log has {size} entries");
        Err(Error::new(ErrorCode::Stale, message))
    }

    /// Waits until the history extends to `size`, which the log is known to have reached.
    pub(super) async fn wait_for_history(&self, size: u64) -> Result<()> {
        let log_size = &self.node.latest.archived_log_size;
        if wait_until(log_size, ARCHIVE_TIMEOUT, |actual| *actual >= size).await {
            return Ok(());
        }
        let actual = *log_size.borrow();
        let message =
            format!("the response requires {size} log entries, but this node has {actual}");
        Err(Error::new(ErrorCode::HistoryUnavailable, message))
    }

    /// Returns true once the history extends past `position`, and false if the present log does not.
    pub(super) async fn locate_position(&self, position: Position) -> Result<bool> {
        let archived_size = *self.node.latest.archived_log_size.borrow();
        let local_size = archived_size.max(self.node.read_replica_status(|status| status.log_size));
        if local_size <= position.0 && self.read_present_state().await?.get_log_size() <= position.0
        {
            return Ok(false);
        }
        self.wait_for_history(position.next().0).await.map(|()| true)
    }

    /// Like [`Api::wait_for_history`] for a `size` from the request's parameter `name`, which may
    /// exceed the present log.
    pub(super) async fn wait_for_requested_size(&self, name: &str, size: u64) -> Result<()> {
        if size == 0 || self.locate_position(Position(size - 1)).await? {
            return Ok(());
        }
        Err(Error::new(ErrorCode::NotFound, format!("{name} {size} is past the end of the log")))
    }

    pub(super) async fn read_entry(self: &Arc<Self>, position: Position) -> Result<LogEntry> {
        if !self.locate_position(position).await? {
            let message = format!("position {position} is past the end of the log");
            return Err(Error::new(ErrorCode::NotFound, message));
        }
        self.read_log(None, move |log| log.read_entry(position)).await
    }

    /// Looks up all `ids` in one blocking job, so that a batch needs one turn and not one for each.
    async fn find_commits(
        self: &Arc<Self>,
        ids: Vec<TransactionId>,
        scope: SearchScope,
    ) -> Vec<Result<Option<Commit>>> {
        let find_entries = |ids: Vec<TransactionId>| {
            move |log: &LogReader| Vec::from_iter(ids.iter().map(|id| log.find_transaction(id)))
        };
        let local = match self.read_local_log(None, find_entries(ids.clone())).await {
            Ok(local) => local,
            Err(error) => return vec![Err(error); ids.len()],
        };
        let absent = ids.iter().zip(&local).filter(|(_, entry)| is_absent_locally(entry));
        let absent_ids: Vec<_> = absent.map(|(id, _)| *id).collect();
        let mut stored = Ok(Vec::new().into_iter());
        if scope == SearchScope::WithStores && !absent_ids.is_empty() {
            let entries = self.search_stored_ids(find_entries(absent_ids)).await;
            stored = entries
                .transpose()
                .map(|entries| entries.unwrap_or_default().into_iter())
                .map_err(Error::from);
        }
        let select_commit = |(id, local)| {
            let stored = match is_absent_locally(&local) {
                true => stored.as_mut().map_err(|error| error.clone())?.next(),
                false => None,
            };
            let entry = self.select_log_result(local, stored)?;
            Ok(entry
                .map(|entry: LogEntry| Commit::new(id, entry.position, entry.epoch, entry.outcome)))
        };
        ids.into_iter().zip(local).map(select_commit).collect()
    }

    /// Returns one result for each of `ids`. Those that are not in the local log need `barrier`.
    pub(super) async fn find_transactions(
        self: &Arc<Self>,
        ids: &[TransactionId],
        barrier: &SharedBarrier,
    ) -> Vec<Result<TransactionStatus>> {
        // An error such as `pruned` is premature here, since the entry may be about to arrive.
        let commits = self.find_commits(ids.to_vec(), SearchScope::Local).await;
        let commits: Vec<_> = commits.into_iter().map(|commit| commit.ok().flatten()).collect();
        let absent = ids.iter().zip(&commits).filter(|(_, commit)| commit.is_none());
        let absent_ids: Vec<_> = absent.map(|(id, _)| *id).collect();
        let statuses = self.find_present_statuses(&absent_ids, barrier).await;
        let mut statuses =
            statuses.unwrap_or_else(|error| vec![Err(error); absent_ids.len()]).into_iter();
        let select_status = |commit: Option<Commit>| match commit {
            Some(commit) => Ok(commit.into()),
            None => statuses.next().expect("each absent id has a status"),
        };
        commits.into_iter().map(select_status).collect()
    }

    async fn find_present_statuses(
        self: &Arc<Self>,
        ids: &[TransactionId],
        barrier: &SharedBarrier,
    ) -> Result<Vec<Result<TransactionStatus>>> {
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        // One may commit just after the barrier, and then no longer be pending.
        let were_pending: Vec<_> = ids.iter().map(|id| self.node.is_pending(id)).collect();
        let state = barrier.read_state(self).await?;
        let (log_size, timestamp_ms) = (state.get_log_size(), state.get_head().timestamp_ms);
        self.wait_for_history(log_size).await?;
        let commits = self.find_commits(ids.to_vec(), SearchScope::WithStores).await;
        let statuses =
            ids.iter().zip(were_pending).zip(commits).map(|((&id, was_pending), commit)| {
                Ok(match commit? {
                    Some(commit) => commit.into(),
                    None if id.get_expiry_ms() <= timestamp_ms => TransactionStatus::Expired { id },
                    None if was_pending || self.node.is_pending(&id) => {
                        TransactionStatus::Pending { id }
                    }
                    None => TransactionStatus::Unknown { id },
                })
            });
        Ok(statuses.collect())
    }
}
