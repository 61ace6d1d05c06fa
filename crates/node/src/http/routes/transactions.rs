//! Submission, and the status of a transaction id.
//!
//! A node that is not current refuses submissions with `stale`. It admits them for up to 10 s
//! longer while a quorum responds and no validator is ahead of it, as when the quorum waits for a
//! slow disk.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use handoff_api::{COMMIT_TIMEOUT_MS, Commit, ErrorCode, TransactionStatus};
use handoff_chain::Refusal;
use handoff_engine::Resolution;
use handoff_types::limits::MAX_APPLICATION_BYTES;
use handoff_types::{LogEntry, Position, Transaction, TransactionId};
use tokio::sync::OwnedSemaphorePermit;

use crate::http::reads::{BARRIER_TIMEOUT, SharedBarrier};
use crate::http::request::{PathParameter, Query, parse_json, read_body};
use crate::http::response::build_json_response;
use crate::http::shares::RequestClass;
use crate::http::{Api, ApiState, Error, Result};
use crate::submissions::{Stage, Submission, SubmissionState};

pub const MAX_TRANSACTION_BYTES: usize = 16 << 10;
/// The JSON of an application transaction has two hex digits for each byte of its data.
const MAX_APPLICATION_BODY_BYTES: usize = MAX_TRANSACTION_BYTES + 2 * MAX_APPLICATION_BYTES;
/// This covers the JSON of a transfer's status.
const STATUS_BYTES: usize = 192;
const COMMIT_TIMEOUT: Duration = Duration::from_millis(COMMIT_TIMEOUT_MS);

pub(super) async fn wait_for_submission(submission: &Submission, should_wait: bool) {
    // An admission waits for a barrier if the sender is unknown, or while chain time lags.
    let (stage, timeout) = match should_wait {
        true => (Stage::Resolution, COMMIT_TIMEOUT),
        false => (Stage::Admission, BARRIER_TIMEOUT),
    };
    submission.wait_for_stage(stage, timeout).await;
}

impl Api {
    /// Returns the status of a single transaction that has just committed, as almost all do.
    fn finish_commit(&self, submission: &Submission) -> Option<TransactionStatus> {
        let SubmissionState::Resolved(Resolution::Committed { position, epoch, outcome }) =
            submission.get_state(0)
        else {
            return None;
        };
        let latency = submission.submitted_at.elapsed();
        self.latencies.record_commits(self.node.get_time().wall_ms, latency, 1);
        Some(Commit::new(submission.ids[0], position, epoch, outcome).into())
    }

    /// Returns one result for each transaction of `submission`, after [`wait_for_submission`].
    pub(super) async fn finish_submission(
        self: &Arc<Self>,
        submission: &Submission,
        should_wait: bool,
    ) -> Vec<Result<TransactionStatus>> {
        let (Submission { submitted_at, ids, .. }, mut states) =
            (submission, submission.get_states());

        // If the node became stale during that wait, the barrier would wait for the same commit.
        let is_stale = states.iter().any(|state| {
            *state == SubmissionState::Resolved(Resolution::Stale)
                || (*state == SubmissionState::Undecided && !should_wait)
        });
        let elapsed = if is_stale { submitted_at.elapsed() } else { Duration::ZERO };
        let barrier = SharedBarrier::new(elapsed);
        let read_chain_time_ms =
            async || barrier.read_state(self).await.map(|state| state.get_head().timestamp_ms);
        // A node that is behind admits a committed transaction, and resolves it before the barrier.
        if !should_wait && states.contains(&SubmissionState::Admitted) {
            read_chain_time_ms().await.ok();
            states = submission.get_states();
        }
        let (latency, local_time_ms) = (
            submitted_at.elapsed(),
            self.node.read_replica_status(|status| status.head.timestamp_ms),
        );
        let (mut results, mut commit_count, mut known_positions) =
            (Vec::with_capacity(ids.len()), 0, Vec::new());
        for (&id, state) in ids.iter().zip(states) {
            // The result is `None` if only the log has it. The replica forgets expired ids.
            results.push(match state {
                SubmissionState::Admitted if !should_wait => match read_chain_time_ms().await {
                    Ok(time_ms) if id.get_expiry_ms() <= time_ms => None,
                    result => Some(result.map(|_| TransactionStatus::Pending { id })),
                },
                SubmissionState::Undecided if !should_wait => {
                    Some(Err(self.describe_stale_submission()))
                }
                SubmissionState::Undecided | SubmissionState::Admitted => {
                    let message = format!(
                        "transaction {id} did not commit in {COMMIT_TIMEOUT:?}, and still may"
                    );
                    Some(Err(Error::new(ErrorCode::CommitTimeout, message)))
                }
                SubmissionState::Resolved(resolution) => match resolution {
                    Resolution::Committed { position, epoch, outcome } => {
                        commit_count += 1;
                        Some(Ok(Commit::new(id, position, epoch, outcome).into()))
                    }
                    Resolution::Duplicate { position } => {
                        known_positions.push(position);
                        None
                    }
                    Resolution::Expired => None,
                    Resolution::Stale => (id.get_expiry_ms() > local_time_ms)
                        .then(|| Err(self.describe_stale_submission())),
                    Resolution::ExpiryTooFar => Some(
                        (read_chain_time_ms().await)
                            .and_then(|time_ms| Err(self.describe_far_expiry(id, time_ms))),
                    ),
                    // The payload actor has taken a barrier, after which the transaction was neither
                    // expired nor in the log.
                    Resolution::Refused(refusal) => Some(Err(describe_refusal(refusal))),
                    Resolution::Evicted => Some(Err(describe_eviction(id))),
                    Resolution::SenderOverloaded => Some(Err(describe_full_share())),
                    Resolution::Overloaded => Some(Err(describe_full_queue())),
                },
            });
        }
        self.latencies.record_commits(self.node.get_time().wall_ms, latency, commit_count);
        let unresolved = ids.iter().zip(&results).filter(|(_, result)| result.is_none());
        let unresolved_ids: Vec<_> = unresolved.map(|(id, _)| *id).collect();
        let mut outcomes =
            self.find_outcomes(&unresolved_ids, known_positions, &barrier).await.into_iter();
        let complete_result = |result: Option<_>| {
            let result = result.or_else(|| outcomes.next());
            let result: Result<_> = result.expect("each unresolved id has an outcome");
            result.map_err(|error| self.delay_submission(error))
        };
        results.into_iter().map(complete_result).collect()
    }

    /// Returns the commits of `ids` if the local log has them at `positions`. A client resends whole batches
    /// after a failure, and a search for each id would cost much more than a new transfer.
    async fn read_commits(
        self: &Arc<Self>,
        ids: &[TransactionId],
        positions: Vec<Position>,
    ) -> Option<Vec<Commit>> {
        let read_entries =
            move |api: &Self| Ok(api.node.storage.history.read_positions(&positions));
        let entries = self.run_blocking(read_entries).await.ok()?.ok()?;
        let build_commit = |(&id, entry): (&TransactionId, LogEntry)| {
            (entry.transaction.body.compute_id(&self.node.chain_id) == id)
                .then(|| Commit::new(id, entry.position, entry.epoch, entry.outcome))
        };
        ids.iter().zip(entries).map(build_commit).collect()
    }

    /// Returns one result for each of `ids`. Each has expired, or has the next of `known_positions`.
    async fn find_outcomes(
        self: &Arc<Self>,
        ids: &[TransactionId],
        known_positions: Vec<Position>,
        barrier: &SharedBarrier,
    ) -> Vec<Result<TransactionStatus>> {
        if ids.is_empty() {
            return Vec::new();
        }
        // This wait only saves a barrier. After a timeout, each look-up reports its own error.
        let log_size = known_positions.iter().max().map_or(0, |position| position.next().0);
        self.wait_for_history(log_size).await.ok();
        if known_positions.len() == ids.len()
            && let Some(commits) = self.read_commits(ids, known_positions).await
        {
            return commits.into_iter().map(|commit| Ok(commit.into())).collect();
        }
        let require_commit = |status: Result<_>| match status? {
            status @ (TransactionStatus::Committed(_) | TransactionStatus::Rejected(_)) => {
                Ok(status)
            }
            TransactionStatus::Expired { id } => {
                let expiry_ms = id.get_expiry_ms();
                let message =
                    format!("transaction {id} expired at {expiry_ms} ms without committing");
                Err(Error::new(ErrorCode::Expired, message))
            }
            _ => Err(self.describe_stale_submission()),
        };
        self.find_transactions(ids, barrier).await.into_iter().map(require_commit).collect()
    }

    pub(super) fn describe_stale_submission(&self) -> Error {
        self.describe_stale("the outcome is unknown, so submit it to another node")
    }

    /// The replica compared the expiry with its own head, which is old just after a pause.
    fn describe_far_expiry(&self, id: TransactionId, chain_time_ms: u64) -> Error {
        let (expiry_ms, max_expiry_ms) =
            (id.get_expiry_ms(), self.node.genesis.spec.parameters.max_expiry_ms);
        if expiry_ms <= chain_time_ms.saturating_add(max_expiry_ms) {
            let message = "this node was behind the chain's time: submit it again";
            return Error::new(ErrorCode::Stale, message);
        }
        let message = format!(
            "expires_at_ms is {expiry_ms}, more than {max_expiry_ms} ms after the chain's time of \
             {chain_time_ms}"
        );
        Error::new(ErrorCode::ExpiryTooFar, message)
    }

    pub(super) fn delay_submission(&self, error: Error) -> Error {
        self.add_retry_delay(RequestClass::Submission, error)
    }
}

fn describe_refusal(refusal: Refusal) -> Error {
    let code = match refusal {
        // No later state accepts this signature.
        Refusal::UnboundSignature { .. } => ErrorCode::InvalidTransaction,
        _ if !refusal.concerns_account() => ErrorCode::Refused,
        _ => ErrorCode::UnknownAccount,
    };
    Error::new(code, refusal.to_string())
}

fn describe_eviction(id: TransactionId) -> Error {
    let message = format!(
        "this node has dropped transaction {id}, because its sender can no longer pay the fee or the \
         chain no longer accepts its signature; it may still commit, so submit it again"
    );
    Error::new(ErrorCode::CommitTimeout, message)
}

fn describe_full_share() -> Error {
    let message = "this node has too many submissions of this sender, or of senders without funds";
    Error::new(ErrorCode::Overloaded, message)
}

pub(super) fn describe_full_queue() -> Error {
    Error::new(ErrorCode::Overloaded, "the queue of pending transactions is full")
}

/// Submits a transaction and waits for its commit.
///
/// A resubmission, to any node and at any time, returns the original position.
#[utoipa::path(
    post,
    path = "/v1/transactions",
    params(("wait" = Option<bool>, Query, description = "`false` returns before the commit.")),
    request_body = Transaction,
    responses(
        (status = 200, body = TransactionStatus, description = "It is in the log."),
        (status = 202, body = TransactionStatus, description = "It is pending, with `wait=false`."),
    )
)]
pub async fn submit_transaction(
    State(api): ApiState,
    query: Query,
    body: Body,
) -> Result<Response> {
    run_submission(&api, body, query.wait != Some(false)).await
}

/// A body above [`MAX_TRANSACTION_BYTES`] counts toward the incoming batches until its permit is dropped.
async fn read_transaction(
    api: &Api,
    body: Body,
) -> Result<(Transaction, Option<OwnedSemaphorePermit>)> {
    let is_ledger = api.node.genesis.spec.application.is_none();
    let max_bytes = if is_ledger { MAX_TRANSACTION_BYTES } else { MAX_APPLICATION_BODY_BYTES };
    let declared_bytes =
        body.size_hint().upper().unwrap_or(u64::MAX).min(max_bytes as u64) as usize;
    let acquire_permit = || api.incoming_batch_bytes.acquire_permits(declared_bytes);
    let permit = (declared_bytes > MAX_TRANSACTION_BYTES).then(acquire_permit).transpose();
    let permit = permit.map_err(|error| api.delay_submission(error))?;
    let bytes = read_body(body, max_bytes).await?;
    Ok((parse_json(&bytes)?, permit.filter(|_| bytes.len() > MAX_TRANSACTION_BYTES)))
}

pub(super) async fn run_submission(
    api: &Arc<Api>,
    body: Body,
    should_wait: bool,
) -> Result<Response> {
    let (transaction, _permit) = read_transaction(api, body).await?;
    let submission = api.signatures.submit_transaction(transaction).await;
    let submission = submission.map_err(|error| api.delay_submission(error))?;
    wait_for_submission(&submission, should_wait).await;
    let status = match api.finish_commit(&submission) {
        Some(status) => status,
        None => {
            // The box keeps the future of a waiting request small.
            let mut results = Box::pin(api.finish_submission(&submission, should_wait)).await;
            results.pop().expect("there is one transaction")?
        }
    };
    let mut bytes = Vec::with_capacity(STATUS_BYTES);
    serde_json::to_writer(&mut bytes, &status).map_err(Error::report_internal)?;
    let mut response = build_json_response(bytes.into());
    if status.get_commit().is_none() {
        *response.status_mut() = StatusCode::ACCEPTED;
    }
    Ok(response)
}

/// Returns whether a transaction is committed, rejected, pending or expired.
///
/// An id that is none of these is `not_found`, and may still commit.
#[utoipa::path(
    get,
    path = "/v1/transactions/{id}",
    params(("id" = TransactionId, Path)),
    responses((status = 200, body = TransactionStatus, description = "The status."))
)]
pub async fn get_transaction(
    State(api): ApiState,
    PathParameter(id): PathParameter<TransactionId>,
) -> Result<Json<TransactionStatus>> {
    let mut statuses = api.find_transactions(&[id], &SharedBarrier::default()).await;
    match statuses.pop().expect("there is one id")? {
        TransactionStatus::Unknown { id } => {
            let message = format!("transaction {id} is unknown, and may commit until it expires");
            Err(Error::new(ErrorCode::NotFound, message))
        }
        status => Ok(Json(status)),
    }
}
