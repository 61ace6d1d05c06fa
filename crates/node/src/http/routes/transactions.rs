//! Submission, and the status of a transaction id.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::http::StatusCode;
use handoff_api::{
    Batch, BatchItem, BatchResults, COMMIT_TIMEOUT_MS, Commit, ErrorCode, MAX_BATCH_SIZE,
    MAX_BODY_BYTES, TransactionStatus,
};
use handoff_engine::Resolution;
use handoff_types::{
    Randomness, Transaction, TransactionError, TransactionId, verify_each_transaction,
};
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::JoinSet;

use crate::Submission;
use crate::http::request::{PathParameter, Query, parse_json, read_body};
use crate::http::{Api, ApiState, Error, Result};

pub const MAX_TRANSACTION_BYTES: usize = 16 << 10;
const COMMIT_TIMEOUT: Duration = Duration::from_millis(COMMIT_TIMEOUT_MS);
/// The replica reports a refusal but not an admission, so `wait=false` waits this long for one.
const ADMISSION_TIMEOUT: Duration = Duration::from_millis(10);

impl Api {
    /// Returns one result for each transaction of `submission`.
    async fn finish_submission(
        self: &Arc<Self>,
        submission: &Submission,
        should_wait: bool,
    ) -> Vec<Result<TransactionStatus>> {
        // A transaction that expires after this time may be reported as pending.
        let mut pending_after_ms = u64::MAX;
        if !should_wait {
            let status = self.node.get_replica_status();
            if status.is_current {
                pending_after_ms = status.head.timestamp_ms;
            }
            submission.wait_for_resolutions(ADMISSION_TIMEOUT, |_| true).await;
        }
        let is_required = |id: &TransactionId| id.get_expiry_ms() <= pending_after_ms;
        let resolutions = submission.wait_for_resolutions(COMMIT_TIMEOUT, is_required).await;

        // Resolutions that need a read barrier share one only if they wait concurrently.
        let (mut explanations, mut commit_count) = (JoinSet::new(), 0);
        let mut results = Vec::with_capacity(resolutions.len());
        for (index, (&id, resolution)) in submission.ids.iter().zip(resolutions).enumerate() {
            results.push(match resolution {
                Some(Resolution::Committed { position, epoch, outcome }) => {
                    commit_count += 1;
                    Ok(Commit::new(id, position, epoch, outcome).into())
                }
                Some(Resolution::Overloaded) => Err(describe_full_queue()),
                Some(resolution) => {
                    let api = self.clone();
                    explanations.spawn(async move {
                        (index, api.explain_resolution(id, resolution).await)
                    });
                    Ok(TransactionStatus::Unknown { id })
                }
                None if is_required(&id) => {
                    let message = format!(
                        "transaction {id} did not commit in {COMMIT_TIMEOUT:?}, and still may"
                    );
                    Err(Error::new(ErrorCode::CommitTimeout, message))
                }
                None => Ok(TransactionStatus::Pending { id }),
            });
        }
        let latency = submission.submitted_at.elapsed();
        self.latencies.record_commits(self.node.get_time().wall_ms, latency, commit_count);
        for (index, result) in explanations.join_all().await {
            results[index] = result;
        }
        results
    }

    async fn explain_resolution(
        self: &Arc<Self>,
        id: TransactionId,
        resolution: Resolution,
    ) -> Result<TransactionStatus> {
        let (expiry_ms, chain_time_ms) =
            (id.get_expiry_ms(), self.node.get_replica_status().head.timestamp_ms);
        match resolution {
            Resolution::Committed { position, .. } | Resolution::Duplicate { position } => {
                self.wait_for_history(position.next().0).await?;
                let entry = self
                    .run_blocking(move |api| Ok(api.node.storage.history.get_entry(position)?));
                Ok(Commit::from_entry(&self.node.chain_id, &entry.await?).into())
            }
            Resolution::Stale if expiry_ms > chain_time_ms => {
                Err(self.describe_stale("the outcome is unknown, so submit it to another node"))
            }
            // The replica forgets expired ids, so only the log can tell whether this one committed.
            Resolution::Stale | Resolution::Expired => match self.find_transaction(id).await? {
                status @ (TransactionStatus::Committed(_) | TransactionStatus::Rejected(_)) => {
                    Ok(status)
                }
                _ => {
                    let message =
                        format!("transaction {id} expired at {expiry_ms} ms without committing");
                    Err(Error::new(ErrorCode::Expired, message))
                }
            },
            // The replica compared it with its own head, which is old just after a pause.
            Resolution::ExpiryTooFar => {
                let max_expiry_ms = self.node.genesis.spec.parameters.max_expiry_ms;
                let chain_time_ms = self.read_present_state().await?.get_head().timestamp_ms;
                if expiry_ms <= chain_time_ms.saturating_add(max_expiry_ms) {
                    let message = "this node was behind the chain's time: submit it again";
                    return Err(Error::new(ErrorCode::Stale, message));
                }
                let message = format!(
                    "expires_at_ms is {expiry_ms}, more than {max_expiry_ms} ms after the chain's \
                     time of {chain_time_ms}"
                );
                Err(Error::new(ErrorCode::ExpiryTooFar, message))
            }
            // The replica has found that the transaction is neither expired nor in the log.
            Resolution::Refused(refusal) => {
                Err(Error::new(ErrorCode::UnknownAccount, refusal.to_string()))
            }
            Resolution::Evicted => {
                let message = format!(
                    "the sender of transaction {id} can no longer pay the fee, so this node has \
                     dropped it; it may still commit if the sender is credited"
                );
                Err(Error::new(ErrorCode::CommitTimeout, message))
            }
            Resolution::SenderOverloaded => {
                let message = "the sender has too many pending transactions on this node";
                Err(Error::new(ErrorCode::Overloaded, message))
            }
            Resolution::Overloaded => Err(describe_full_queue()),
        }
    }
}

fn describe_full_queue() -> Error {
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
) -> Result<(StatusCode, Json<TransactionStatus>)> {
    let transaction = parse_json(&read_body(body, MAX_TRANSACTION_BYTES).await?)?;
    let verified = api.signatures.verify_transaction(transaction).await?;
    let submission = api.node.submit_transactions(vec![verified]);
    let mut results = api.finish_submission(&submission, query.wait != Some(false)).await;
    let status = results.pop().expect("there is one transaction")?;
    let is_committed = status.get_commit().is_some();
    Ok((if is_committed { StatusCode::OK } else { StatusCode::ACCEPTED }, Json(status)))
}

/// Submits up to 1,000 independent transactions and waits for their commits.
#[utoipa::path(
    post,
    path = "/v1/transactions/batch",
    params(("wait" = Option<bool>, Query, description = "`false` returns before the commits.")),
    request_body = Batch,
    responses((status = 200, body = BatchResults, description = "One result for each."))
)]
pub async fn submit_batch(
    State(api): ApiState,
    query: Query,
    body: Body,
) -> Result<Json<BatchResults>> {
    if api.node.clients.submissions.is_paused(Instant::now()) {
        return Err(describe_full_queue());
    }
    // The server enforces a declared length. Any other body may be of the largest size.
    let declared_bytes = body.size_hint().upper().unwrap_or(u64::MAX).min(MAX_BODY_BYTES as u64);
    let permit = api.incoming_batch_bytes.acquire_permits(declared_bytes as usize)?;
    let bytes = read_body(body, MAX_BODY_BYTES).await?;
    let batch = api.run_blocking(move |api| start_batch(api, &bytes)).await?;
    drop(permit);
    let should_wait = query.wait != Some(false);
    let mut results = api.finish_submission(&batch.submission, should_wait).await.into_iter();
    let results = batch.errors.into_iter().map(|error| {
        let result = match error {
            Some(error) => Err(error.into()),
            None => results.next().expect("each valid transaction was submitted"),
        };
        result.map_or_else(|Error(error, ..)| BatchItem::Error { error }, BatchItem::Status)
    });
    Ok(Json(BatchResults { results: results.collect() }))
}

struct StartedBatch {
    /// The valid transactions.
    submission: Arc<Submission>,
    /// One for each transaction of the request.
    errors: Vec<Option<TransactionError>>,
    /// Each transaction counts as a request in progress.
    _permit: OwnedSemaphorePermit,
}

fn start_batch(api: &Api, body: &[u8]) -> Result<StartedBatch> {
    let Batch { transactions } = parse_json(body)?;
    let count = transactions.len();
    if count > MAX_BATCH_SIZE {
        let message =
            format!("the batch has {count} transactions, above the limit of {MAX_BATCH_SIZE}");
        return Err(Error::new(ErrorCode::TooLarge, message));
    }
    let permit = api.requests.acquire_permits(count)?;
    let verdicts =
        verify_each_transaction(&api.node.chain_id, transactions, &mut Randomness::from_os());
    let errors = verdicts.iter().map(|verdict| verdict.as_ref().err().cloned()).collect();
    let submission = api.node.submit_transactions(verdicts.into_iter().flatten().collect());
    Ok(StartedBatch { submission, errors, _permit: permit })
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
    match api.find_transaction(id).await? {
        TransactionStatus::Unknown { id } => {
            let message = format!("transaction {id} is unknown, and may commit until it expires");
            Err(Error::new(ErrorCode::NotFound, message))
        }
        status => Ok(Json(status)),
    }
}
