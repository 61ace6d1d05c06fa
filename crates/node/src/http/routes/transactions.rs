//! Submission, and the status of a transaction id.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use handoff_api::binary::{
    BINARY_TRANSFER_BYTES, check_batch_size, decode_transaction, encode_results, split_batch,
};
use handoff_api::{
    Batch, BatchItem, BatchResults, COMMIT_TIMEOUT_MS, Commit, ErrorCode, MAX_BATCH_SIZE,
    MAX_BODY_BYTES, TransactionStatus,
};
use handoff_chain::Refusal;
use handoff_engine::Resolution;
use handoff_types::{
    HashedTransaction, Randomness, Transaction, TransactionId, verify_hashed_transactions,
};
use tokio::sync::OwnedSemaphorePermit;

use crate::http::reads::{BARRIER_TIMEOUT, SharedBarrier};
use crate::http::request::{PathParameter, Query, is_binary, parse_json, read_body};
use crate::http::response::build_binary_response;
use crate::http::shares::RequestClass;
use crate::http::{Api, ApiState, Error, Result};
use crate::submissions::{Stage, Submission, SubmissionState};

pub const MAX_TRANSACTION_BYTES: usize = 16 << 10;
const COMMIT_TIMEOUT: Duration = Duration::from_millis(COMMIT_TIMEOUT_MS);
/// During a pause, each part of a batch has this many times the length of the previous one.
const PART_GROWTH_FACTOR: usize = 4;
/// No part follows one whose admission is still undecided this long after the batch's first.
const PART_ADMISSION_TIMEOUT: Duration = Duration::from_secs(1);
/// During a pause, a large batch is refused rather than queued for longer than this.
const MAX_PAUSED_QUEUE_DELAY: Duration = Duration::from_millis(50);
/// Estimates the length of a batch that has not been parsed.
const TRANSFER_JSON_BYTES: usize = 400;

/// Transactions of a batch, each with its index in the request.
type IndexedTransactions = Vec<(usize, HashedTransaction)>;

async fn wait_for_submission(submission: &Submission, should_wait: bool) {
    // An admission waits for a barrier if the sender is unknown, or while chain time lags.
    let (stage, timeout) = match should_wait {
        true => (Stage::Resolution, COMMIT_TIMEOUT),
        false => (Stage::Admission, BARRIER_TIMEOUT),
    };
    submission.wait_for_stage(stage, timeout).await;
}

impl Api {
    /// Returns one result for each transaction of `submissions`, of which there is at least one.
    /// Call it after [`wait_for_submission`] for each.
    async fn finish_submission(
        self: &Arc<Self>,
        submissions: &[&Submission],
        should_wait: bool,
    ) -> Vec<Result<TransactionStatus>> {
        let submitted_at = submissions[0].submitted_at;
        let iter_states = || submissions.iter().flat_map(|submission| submission.get_states());

        // If the node became stale during that wait, the barrier would wait for the same commit.
        let is_stale = iter_states().any(|state| {
            state == SubmissionState::Resolved(Resolution::Stale)
                || (state == SubmissionState::Undecided && !should_wait)
        });
        let elapsed = if is_stale { submitted_at.elapsed() } else { Duration::ZERO };
        let barrier = SharedBarrier::new(elapsed);
        let read_chain_time_ms =
            async || barrier.read_state(self).await.map(|state| state.get_head().timestamp_ms);
        // A node that is behind admits a committed transaction, and resolves it before the barrier.
        if !should_wait && iter_states().any(|state| state == SubmissionState::Admitted) {
            read_chain_time_ms().await.ok();
        }
        let (latency, local_time_ms) = (
            submitted_at.elapsed(),
            self.node.read_replica_status(|status| status.head.timestamp_ms),
        );
        let (mut results, mut commit_count, mut required_log_size) = (Vec::new(), 0, 0);
        let ids = Vec::from_iter(submissions.iter().flat_map(|submission| submission.ids.clone()));
        for (&id, state) in ids.iter().zip(Vec::from_iter(iter_states())) {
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
                        required_log_size = required_log_size.max(position.next().0);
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
        let unanswered = ids.iter().zip(&results).filter(|(_, result)| result.is_none());
        let unanswered_ids: Vec<_> = unanswered.map(|(id, _)| *id).collect();
        let mut outcomes =
            self.find_outcomes(&unanswered_ids, required_log_size, &barrier).await.into_iter();
        let complete_result = |result: Option<_>| {
            let result = result.or_else(|| outcomes.next());
            let result: Result<_> = result.expect("each unanswered id has an outcome");
            result.map_err(|error| self.delay_submission(error))
        };
        results.into_iter().map(complete_result).collect()
    }

    /// Returns one result for each of `ids`, which have expired or are among the first `log_size` entries.
    async fn find_outcomes(
        self: &Arc<Self>,
        ids: &[TransactionId],
        log_size: u64,
        barrier: &SharedBarrier,
    ) -> Vec<Result<TransactionStatus>> {
        if ids.is_empty() {
            return Vec::new();
        }
        // This wait only saves a barrier. After a timeout, each look-up reports its own error.
        self.wait_for_history(log_size).await.ok();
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

    fn describe_stale_submission(&self) -> Error {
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

    /// Submits `remainder` in growing parts, each after the admission of the previous one. So the
    /// verification of refused transactions is proportional to that of the batch's other ones, and
    /// no batch depends on another. An error applies to the transactions that are not in `parts`.
    async fn submit_remainder(
        self: &Arc<Self>,
        parts: &mut Vec<BatchPart>,
        remainder: IndexedTransactions,
    ) -> Result<()> {
        let (mut remainder, mut part_length) = (remainder.into_iter(), 1);
        let started_at = parts[0].submission.submitted_at;
        while remainder.len() > 0 {
            let previous = &parts[parts.len() - 1].submission;
            let timeout = PART_ADMISSION_TIMEOUT.saturating_sub(previous.submitted_at - started_at);
            previous.wait_for_stage(Stage::Admission, timeout).await;
            previous.get_states().into_iter().try_for_each(|state| match state {
                SubmissionState::Resolved(Resolution::Stale) => {
                    Err(self.describe_stale_submission())
                }
                SubmissionState::Undecided
                | SubmissionState::Resolved(
                    Resolution::Overloaded | Resolution::SenderOverloaded,
                ) => Err(describe_full_queue()),
                SubmissionState::Admitted | SubmissionState::Resolved(_) => Ok(()),
            })?;
            part_length *= PART_GROWTH_FACTOR;
            let transactions = remainder.by_ref().take(part_length).collect();
            parts.push(self.run_blocking(|api| submit_part(api, transactions)).await?);
        }
        Ok(())
    }

    fn delay_submission(&self, error: Error) -> Error {
        self.add_retry_delay(RequestClass::Submission, error)
    }

    /// Refuses a batch of `body_bytes` unparsed, if it has no room or would get its refusal late.
    fn check_batch_capacity(&self, body_bytes: usize, is_binary: bool) -> Result<()> {
        let share = self.shares.get_share(RequestClass::Submission);
        if !self.is_batch_intake_paused() {
            let transfer_bytes =
                if is_binary { BINARY_TRANSFER_BYTES } else { TRANSFER_JSON_BYTES };
            share.requests.check_capacity((body_bytes / transfer_bytes).min(MAX_BATCH_SIZE))
        } else if body_bytes > MAX_TRANSACTION_BYTES {
            share.jobs.check_delay(MAX_PAUSED_QUEUE_DELAY)
        } else {
            Ok(())
        }
    }

    fn is_batch_intake_paused(&self) -> bool {
        match self.node.clients.submissions.find_pause_cause(Instant::now()) {
            Some(Resolution::Stale) => !self.node.get_replica_status().is_current,
            cause => cause.is_some(),
        }
    }
}

fn describe_refusal(refusal: Refusal) -> Error {
    let code = match refusal {
        // No later state accepts this signature.
        Refusal::UnboundSignature { .. } => ErrorCode::InvalidTransaction,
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
    run_submission(&api, body, query.wait != Some(false)).await
}

pub(super) async fn run_submission(
    api: &Arc<Api>,
    body: Body,
    should_wait: bool,
) -> Result<(StatusCode, Json<TransactionStatus>)> {
    let transaction = parse_json(&read_body(body, MAX_TRANSACTION_BYTES).await?)?;
    let submission = api.signatures.submit_transaction(transaction).await;
    let submission = submission.map_err(|error| api.delay_submission(error))?;
    wait_for_submission(&submission, should_wait).await;
    // The box keeps the future of a waiting request small.
    let mut results = Box::pin(api.finish_submission(&[&submission], should_wait)).await;
    let status = results.pop().expect("there is one transaction")?;
    let is_committed = status.get_commit().is_some();
    Ok((if is_committed { StatusCode::OK } else { StatusCode::ACCEPTED }, Json(status)))
}

/// Submits up to 1,000 independent transactions and waits for their commits.
///
/// With `content-type: application/vnd.handoff.binary`, both bodies are in the binary format of the
/// API manual.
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
    headers: HeaderMap,
    body: Body,
) -> Result<Response> {
    let is_binary = is_binary(&headers, header::CONTENT_TYPE);
    let results = run_batch(&api, body, is_binary, query.wait != Some(false)).await;
    let results = results.map_err(|error| api.delay_submission(error))?;
    Ok(match is_binary {
        true => build_binary_response(encode_results(&results.results).into()),
        false => Json(results).into_response(),
    })
}

async fn run_batch(
    api: &Arc<Api>,
    body: Body,
    is_binary: bool,
    should_wait: bool,
) -> Result<BatchResults> {
    api.check_batch_capacity(body.size_hint().lower() as usize, is_binary)?;
    // The server enforces a declared length. Any other body may be of the largest size.
    let declared_bytes = body.size_hint().upper().unwrap_or(u64::MAX).min(MAX_BODY_BYTES as u64);
    let permit = api.incoming_batch_bytes.acquire_permits(declared_bytes as usize)?;
    let bytes = read_body(body, MAX_BODY_BYTES).await?;
    let (first_part, remainder) =
        api.run_blocking(move |api| start_batch(api, &bytes, is_binary)).await?;
    let count = first_part.errors.len() + remainder.len();
    let mut parts = vec![first_part];
    let refusal = api.submit_remainder(&mut parts, remainder).await.err();
    let refusal = refusal.map(|error| api.delay_submission(error));
    drop(permit);
    let submissions = Vec::from_iter(parts.iter().map(|part| &*part.submission));
    // If only one transaction was verified, and refused, the whole request gets its error.
    if let (Some(refusal), [part]) = (&refusal, &parts[..])
        && part.errors.len() == 1
        && matches!(part.submission.get_states()[..], [SubmissionState::Resolved(_)])
    {
        return Err(refusal.clone());
    }
    for submission in &submissions {
        wait_for_submission(submission, should_wait).await;
    }
    let mut statuses = api.finish_submission(&submissions, should_wait).await.into_iter();
    let mut results = vec![None; count];
    for (index, error) in parts.iter().flat_map(|part| &part.errors) {
        results[*index] = error.clone().map(Err).or_else(|| statuses.next());
    }
    let results = results.into_iter().map(|result| {
        let result = result.or_else(|| refusal.clone().map(Err));
        let result = result.expect("each transaction is invalid, submitted or refused");
        result.map_or_else(|Error(error, ..)| BatchItem::Error { error }, BatchItem::Status)
    });
    Ok(BatchResults { results: results.collect() })
}

struct BatchPart {
    /// The valid transactions.
    submission: Arc<Submission>,
    /// One for each transaction of the part, with its index in the request.
    errors: Vec<(usize, Option<Error>)>,
    /// Each transaction counts as a request in progress.
    _permit: OwnedSemaphorePermit,
}

/// Submits the first part of a batch, and returns the remainder with it. That part is the whole
/// batch, except during a pause. It is then the committed or expired transactions and one other.
fn start_batch(
    api: &Api,
    body: &[u8],
    is_binary: bool,
) -> Result<(BatchPart, IndexedTransactions)> {
    let items: Vec<_> = match is_binary {
        true => split_batch(body)?.into_iter().map(decode_transaction).collect(),
        false => parse_json::<Batch>(body)?.transactions.into_iter().map(Ok).collect(),
    };
    check_batch_size(items.len())?;
    let mut errors = Vec::new();
    let transactions = items.into_iter().enumerate().filter_map(|(index, item)| {
        let transaction = item.map_err(|error| errors.push((index, Some(error.into())))).ok()?;
        Some((index, HashedTransaction::new(&api.node.chain_id, transaction)))
    });
    let is_paused = api.is_batch_intake_paused();
    // The replay window is in memory. A look-up in the history would cost more than a verification.
    let state = api.node.get_replica_status().head_state;
    let is_settled = |id: TransactionId| {
        state.find_position(&id).is_some() || id.get_expiry_ms() <= state.get_expiry_floor_ms()
    };
    let (mut first_part, mut remainder): (Vec<_>, Vec<_>) =
        transactions.partition(|(_, transaction)| !is_paused || is_settled(transaction.get_id()));
    first_part.extend(remainder.drain(..remainder.len().min(1)));
    let mut first_part = submit_part(api, first_part)?;
    first_part.errors.extend(errors);
    Ok((first_part, remainder))
}

fn submit_part(api: &Api, transactions: IndexedTransactions) -> Result<BatchPart> {
    let permit = api
        .shares
        .get_share(RequestClass::Submission)
        .requests
        .acquire_permits(transactions.len())?;
    let (indices, transactions): (Vec<_>, Vec<_>) = transactions.into_iter().unzip();
    let domain = api.signing_domain;
    let verdicts = verify_hashed_transactions(domain, transactions, &mut Randomness::from_os());
    let errors = verdicts.iter().map(|verdict| verdict.as_ref().err().cloned().map(Error::from));
    let errors = indices.into_iter().zip(errors).collect();
    let submission = api.node.submit_transactions(verdicts.into_iter().flatten().collect());
    Ok(BatchPart { submission, errors, _permit: permit })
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
