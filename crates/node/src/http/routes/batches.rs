//! Batch submission. A node admits or refuses the new transfers of a batch together, so that a
//! refusal waits for no commit.
//!
//! A full queue refuses a whole batch with one 429, unless the batch's senders have little in the
//! queue. A batch gets a result for each transaction instead if it has a stake change or a
//! committed, pending or expired transaction, if it exceeds the whole queue, or if a sender cannot
//! pay for all of its transfers. `retry_after_ms` is a quarter of the time that the pending
//! transactions need to commit, and at most 250, so the queue is not empty when the client returns.
//!
//! A binary transaction that does not decode gets its own error: `invalid_transaction` if a field
//! is above its limit, and otherwise `invalid_request`.

use std::sync::Arc;
use std::time::Instant;

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use handoff_api::binary::{
    BINARY_TRANSFER_BYTES, check_batch_size, decode_transaction, encode_results, split_batch,
};
use handoff_api::{Batch, BatchItem, BatchResults, ErrorCode, MAX_BATCH_SIZE, MAX_BODY_BYTES};
use handoff_types::{HashedTransaction, Randomness, Transaction, verify_hashed_transactions};
use tokio::sync::OwnedSemaphorePermit;

use super::transactions::{describe_full_queue, wait_for_submission};
use crate::http::request::{Query, is_binary, parse_json, read_body};
use crate::http::response::build_binary_response;
use crate::http::shares::RequestClass;
use crate::http::{Api, ApiState, Error, Result};
use crate::refusal_predictor::Reservation;
use crate::submissions::Submission;

/// Estimates the length of a batch that has not been parsed.
const JSON_TRANSFER_BYTES: usize = 400;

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
        true => build_binary_response(encode_results(&results).into()),
        false => Json(BatchResults { results }).into_response(),
    })
}

/// The errors of the transactions that were not submitted, each with its index in the request.
#[derive(Default)]
struct Exclusions(Vec<(usize, Error)>);

impl Exclusions {
    /// Returns the successes among `results`, which has one item for each remaining transaction.
    fn remove_errors<T>(&mut self, results: impl ExactSizeIterator<Item = Result<T>>) -> Vec<T> {
        let mut remaining = Vec::with_capacity(results.len());
        let mut previous = std::mem::take(&mut self.0).into_iter().peekable();
        for result in results {
            while let Some(error) =
                previous.next_if(|(index, _)| *index == remaining.len() + self.0.len())
            {
                self.0.push(error);
            }
            match result {
                Ok(value) => remaining.push(value),
                Err(error) => self.0.push((remaining.len() + self.0.len(), error)),
            }
        }
        self.0.extend(previous);
        remaining
    }

    /// Merges the errors with the `results` of the remaining transactions.
    fn merge_results<T>(self, results: Vec<Result<T>>) -> impl ExactSizeIterator<Item = Result<T>> {
        let indices = 0..self.0.len() + results.len();
        let (mut errors, mut results) = (self.0.into_iter().peekable(), results.into_iter());
        indices.map(move |index| match errors.next_if(|(other, _)| *other == index) {
            Some((_, error)) => Err(error),
            None => results.next().expect("each other transaction has a result"),
        })
    }
}

struct StartedBatch {
    submission: Arc<Submission>,
    exclusions: Exclusions,
    /// Each transaction counts as a request in progress.
    _permit: OwnedSemaphorePermit,
}

async fn run_batch(
    api: &Arc<Api>,
    body: Body,
    is_binary: bool,
    should_wait: bool,
) -> Result<Vec<BatchItem>> {
    // The server enforces a declared length. Any other body may be of the largest size.
    let declared_bytes = body.size_hint().upper().unwrap_or(u64::MAX).min(MAX_BODY_BYTES as u64);
    let transfer_bytes = if is_binary { BINARY_TRANSFER_BYTES } else { JSON_TRANSFER_BYTES };
    let estimate_length = |body_bytes: usize| (body_bytes / transfer_bytes).min(MAX_BATCH_SIZE);
    let requests = &api.shares.get_share(RequestClass::Submission).requests;
    requests.check_capacity(estimate_length(body.size_hint().lower() as usize))?;
    let bytes_permit = api.incoming_batch_bytes.acquire_permits(declared_bytes as usize)?;
    let bytes = read_body(body, MAX_BODY_BYTES).await?;
    // This limits the wait for a thread. Only a body that has arrived counts, since a declared length is free.
    let permit = requests.acquire_permits(estimate_length(bytes.len()))?;
    let start_batch = move |api: &Api| api.start_batch(&bytes, is_binary, permit);
    let StartedBatch { submission, exclusions, _permit } = api.run_blocking(start_batch).await?;
    drop(bytes_permit);
    wait_for_submission(&submission, should_wait).await;
    let results = api.finish_submission(&submission, should_wait).await;
    let is_overloaded = |result: &Result<_>| {
        result.as_ref().is_err_and(|error| error.0.code == ErrorCode::Overloaded)
    };
    if let Some(Err(error)) = results.first()
        && exclusions.0.is_empty()
        && results.iter().all(is_overloaded)
    {
        return Err(error.clone());
    }
    let build_item = |result: Result<_>| {
        result.map_or_else(|Error(error, ..)| BatchItem::Error { error }, BatchItem::Status)
    };
    Ok(exclusions.merge_results(results).map(build_item).collect())
}

fn parse_batch(
    body: &[u8],
    is_binary: bool,
    exclusions: &mut Exclusions,
) -> Result<Vec<Transaction>> {
    if is_binary {
        let results = split_batch(body)?.into_iter().map(|bytes| Ok(decode_transaction(bytes)?));
        return Ok(exclusions.remove_errors(results));
    }
    let Batch { transactions } = parse_json(body)?;
    check_batch_size(transactions.len())?;
    Ok(transactions)
}

impl Api {
    /// `permit` covers the estimated length of the batch.
    fn start_batch(
        &self,
        body: &[u8],
        is_binary: bool,
        mut permit: OwnedSemaphorePermit,
    ) -> Result<StartedBatch> {
        let mut exclusions = Exclusions::default();
        let transactions = parse_batch(body, is_binary, &mut exclusions)?;
        let requests = &self.shares.get_share(RequestClass::Submission).requests;
        let missing_count = transactions.len().saturating_sub(permit.num_permits());
        permit.merge(requests.acquire_permits(missing_count)?);
        drop(permit.split(permit.num_permits() - transactions.len()));
        let mut transactions =
            Vec::from_iter(HashedTransaction::hash_all(&self.node.chain_id, transactions));
        let _reservation = self.exclude_refused(&mut transactions, &mut exclusions)?;
        let verdicts = verify_hashed_transactions(
            self.signing_domain,
            transactions,
            &mut Randomness::from_os(),
        );
        let verified = exclusions.remove_errors(verdicts.into_iter().map(|verdict| Ok(verdict?)));
        Ok(StartedBatch {
            submission: self.node.submit_batch(verified),
            exclusions,
            _permit: permit,
        })
    }

    /// Excludes the transactions that the payload actor would refuse, and fails if that is all of them.
    /// A committed or expired one always stays, so that no flood hides its outcome.
    fn exclude_refused(
        &self,
        transactions: &mut Vec<HashedTransaction>,
        exclusions: &mut Exclusions,
    ) -> Result<Option<Reservation<'_>>> {
        let (submissions, now) = (&self.node.clients.submissions, Instant::now());
        let status = self.node.get_replica_status();
        let is_stale = !status.is_current && submissions.refusal_predictor.has_stale_refusal(now);
        // The replay window is in memory. A look-up in the history would cost more than a verification.
        let is_refusable = |hashed: &HashedTransaction| {
            let (id, state) = (hashed.get_id(), &status.head_state);
            let is_transfer = !hashed.get_transaction().body.action.is_stake_change();
            id.get_expiry_ms() > state.get_expiry_floor_ms()
                && state.find_position(&id).is_none()
                && (is_stale || (is_transfer && !submissions.is_pending(&id)))
        };
        let mut refused_flags = Vec::new();
        let mut list_senders = || {
            refused_flags.extend(transactions.iter().map(is_refusable));
            let refused = transactions.iter().zip(&refused_flags).filter(|(_, flag)| **flag);
            refused.map(|(hashed, _)| hashed.get_transaction().body.sender).collect()
        };
        let error = if is_stale {
            list_senders();
            self.describe_stale_submission()
        } else {
            let (length, queued_count) = (transactions.len(), submissions.count_unresolved());
            match submissions.refusal_predictor.reserve_capacity(
                length,
                queued_count,
                list_senders,
                now,
            ) {
                None => self.delay_submission(describe_full_queue()),
                reservation => return Ok(reservation),
            }
        };
        if !refused_flags.is_empty() && !refused_flags.contains(&false) && exclusions.0.is_empty() {
            return Err(error);
        }
        let results = std::mem::take(transactions).into_iter().zip(refused_flags);
        *transactions =
            exclusions.remove_errors(results.map(|(hashed, is_refused)| {
                if is_refused { Err(error.clone()) } else { Ok(hashed) }
            }));
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn errors_of_successive_steps_return_to_their_indices() {
        let (mut exclusions, mut values) = (Exclusions::default(), Vec::from_iter(0..31));
        for divisor in [5, 2, 3] {
            let check_value = |value: u32| match value % divisor {
                0 => Err(Error::new(ErrorCode::Internal, value.to_string())),
                _ => Ok(value),
            };
            values = exclusions.remove_errors(values.into_iter().map(check_value));
        }
        assert_eq!(values, [1, 7, 11, 13, 17, 19, 23, 29]);
        let results = exclusions.merge_results(values.into_iter().map(Ok).collect());
        let actual =
            results.map(|result| result.unwrap_or_else(|error| error.0.message.parse().unwrap()));
        assert!(actual.eq(0..31));
    }
}
