//! Batch submission with failover. A batch is costly to repeat, so it is not hedged. It moves to
//! another node after an error, or when its node has failed.
//!
//! While a node acknowledges other requests, its slow or failed ones neither make it suspect nor are
//! abandoned. Otherwise a backlog makes most nodes suspect, and the rest get all the load.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{FuturesOrdered, StreamExt};
use handoff_api::{Batch, BatchItem, Commit, ErrorCode, MAX_BATCH_SIZE, MAX_BODY_BYTES};
use handoff_types::Transaction;
use tokio::sync::watch;
use tokio::time::Instant;

use super::health::Node;
use super::pool::contains_node;
use super::refusals::Refusals;
use super::{Backoff, Client, SubmitError, wait_for_replacement};
use crate::node::{DEFAULT_TIMEOUT, encode_json};
use crate::{ClientError, get_unix_time_ms};

/// The first attempt at a node ends after this long without any acknowledgement from it. That
/// node's timeout then doubles, in case the chain is that slow.
const INITIAL_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
/// This many transactions of a batch count as one active submission, so that the active ones fit the
/// nodes' default queues. The retries of an unlimited backlog would take the nodes' CPU time.
const TRANSACTIONS_PER_PERMIT: usize = 8;

/// The progress of one transaction of a batch.
struct Slot<'a> {
    transaction: &'a Transaction,
    refusals: Refusals,
    result: Option<Result<Commit, SubmitError>>,
}

impl Slot<'_> {
    fn should_send_to(&self, node: &Arc<Node>) -> bool {
        self.result.is_none() && !contains_node(self.refusals.get_refusing_nodes(), node)
    }
}

/// When and where the open transactions of a batch are sent next.
enum NextAttempt {
    Immediate,
    AfterBackoff,
    Replacement(Arc<Node>),
}

/// Splits `transactions` into batches within `MAX_BATCH_SIZE` and `MAX_BODY_BYTES`.
fn split_batches(mut transactions: &[Transaction]) -> impl Iterator<Item = &[Transaction]> {
    std::iter::from_fn(move || {
        let mut byte_count = encode_json(&Batch { transactions: Vec::new() }).len();
        let fitting = transactions.iter().take(MAX_BATCH_SIZE).take_while(|transaction| {
            byte_count += encode_json(transaction).len() + ",".len();
            byte_count <= MAX_BODY_BYTES
        });
        // An oversized transaction is sent alone, so that only it is refused.
        let batch_size = fitting.count().max(1);
        transactions.split_off(..batch_size)
    })
}

async fn send_attempt(
    node: &Node,
    transactions: Vec<Transaction>,
    timeout: Duration,
) -> Result<Vec<BatchItem>, ClientError> {
    let wait_for_timeout = async {
        let mut heard_at = Instant::now();
        loop {
            tokio::time::sleep_until(heard_at + timeout).await;
            match node.get_last_acknowledgement() {
                Some(last) if last > heard_at => heard_at = last,
                _ => break,
            }
        }
    };
    // The request's own timeout still bounds the wait at a node that answers only other requests.
    let client = node.client.with_timeout(timeout.max(DEFAULT_TIMEOUT));
    tokio::select! {
        result = client.submit_batch(transactions) => result,
        () = wait_for_timeout => Err(ClientError::Timeout { url: client.get_url().into(), timeout }),
    }
}

impl Client {
    /// Submits any number of transactions in batches, all within the client's timeout. Returns one
    /// result for each.
    ///
    /// A batch waits for the earlier ones. After half of the time to its expiry or the timeout, one
    /// result of the previous batch suffices, so that a retried transaction cannot leave it unsent.
    pub async fn submit_batch(
        &self,
        transactions: &[Transaction],
    ) -> Vec<Result<Commit, SubmitError>> {
        let mut all_results = Vec::with_capacity(transactions.len());
        let (started_at, started_at_ms) = (Instant::now(), get_unix_time_ms());
        // The number of batches that have at least one result.
        let answered_count = &watch::Sender::new(0);
        let mut open_batches = FuturesOrdered::new();
        for (index, batch) in split_batches(transactions).enumerate() {
            let expiries_ms = batch.iter().map(|transaction| transaction.body.expires_at_ms);
            let expires_at_ms = expiries_ms.fold(0, u64::max);
            let lifetime = Duration::from_millis(expires_at_ms.saturating_sub(started_at_ms));
            let due_at = started_at + lifetime.min(self.timeout) / 2;
            let wait_until_due = async move {
                tokio::time::sleep_until(due_at).await;
                let _ = answered_count.subscribe().wait_for(|count| *count >= index).await;
            };
            all_results.extend(open_batches.by_ref().take_until(wait_until_due).concat().await);
            let report_result =
                move || answered_count.send_modify(|count| *count = (index + 1).max(*count));
            let deadline = started_at + self.timeout;
            open_batches.push_back(self.run_batch(batch, expires_at_ms, deadline, report_result));
        }
        all_results.extend(open_batches.concat().await);
        all_results
    }

    async fn run_batch(
        &self,
        batch: &[Transaction],
        expires_at_ms: u64,
        deadline: Instant,
        report_result: impl Fn(),
    ) -> Vec<Result<Commit, SubmitError>> {
        let permit_count = batch.len().div_ceil(TRANSACTIONS_PER_PERMIT) as u32;
        let _permit = match self.acquire_permits(permit_count, expires_at_ms, deadline).await {
            Ok(permit) => permit,
            Err(error) => return vec![Err(error); batch.len()],
        };
        let create_slot =
            |transaction| Slot { transaction, refusals: Refusals::default(), result: None };
        let mut slots: Vec<_> = batch.iter().map(create_slot).collect();
        if Instant::now() < deadline {
            let _ = tokio::time::timeout_at(deadline, self.retry_batch(&mut slots, report_result))
                .await;
        }
        let take_result = |Slot { refusals, result, .. }| {
            let last_error = refusals.get_last_error();
            result.unwrap_or(Err(SubmitError::Timeout { timeout: self.timeout, last_error }))
        };
        slots.into_iter().map(take_result).collect()
    }

    /// Resends the transactions that have no result until all have one.
    async fn retry_batch(&self, slots: &mut [Slot<'_>], report_result: impl Fn()) {
        let (mut backoff, mut timeouts) = (Backoff::default(), HashMap::new());
        let mut next_attempt = NextAttempt::Immediate;
        while let Some(first_open) = slots.iter().find(|slot| slot.result.is_none()) {
            if matches!(next_attempt, NextAttempt::AfterBackoff) {
                let delay = backoff.sample_delay(&mut self.state.lock().randomness);
                tokio::time::sleep(delay).await;
            }
            let node = match next_attempt {
                NextAttempt::Replacement(node) => Some(node),
                _ => self.state.lock().pool.select_any(first_open.refusals.get_refusing_nodes()),
            };
            next_attempt = match node {
                Some(node) => {
                    let entry = timeouts.entry(node.client.get_url().to_owned());
                    let timeout = entry.or_insert(INITIAL_ATTEMPT_TIMEOUT);
                    self.send_open_slots(&node, slots, timeout).await
                }
                None => NextAttempt::AfterBackoff,
            };
            if slots.iter().any(|slot| slot.result.is_some()) {
                report_result();
            }
        }
    }

    /// Sends one request. `node` has not refused the first open slot.
    async fn send_open_slots(
        &self,
        node: &Arc<Node>,
        slots: &mut [Slot<'_>],
        timeout: &mut Duration,
    ) -> NextAttempt {
        let slots: Vec<_> = slots.iter_mut().filter(|slot| slot.should_send_to(node)).collect();
        let transactions = slots.iter().map(|slot| slot.transaction.clone()).collect();
        let started_at = Instant::now();
        let _monitor = self.state.lock().pool.start_monitor(node);
        let excluded = slots[0].refusals.get_refusing_nodes().iter().chain([node]).collect();
        let failed_nodes = slots[0].refusals.get_failed_nodes();
        let result = tokio::select! {
            biased;
            result = send_attempt(node, transactions, *timeout) => result,
            other = wait_for_replacement(&self.state, node, excluded, failed_nodes, slots.len()) => {
                return NextAttempt::Replacement(other);
            }
        };
        let answers: Vec<_> = match result {
            Ok(items) => {
                items.into_iter().map(BatchItem::into_result).map(|result| Ok(result?)).collect()
            }
            Err(error) => {
                if matches!(error, ClientError::Timeout { .. }) {
                    *timeout *= 2;
                }
                if error.is_retryable() && error.get_code().is_none() {
                    node.mark_suspect();
                }
                vec![Err(error); slots.len()]
            }
        };
        let mut should_back_off = answers.len() < slots.len();
        for (slot, answer) in slots.into_iter().zip(answers) {
            match answer {
                Ok(status) => {
                    node.record_acknowledgement(Instant::now());
                    self.state.lock().hedging.replenish_budget();
                    slot.result = status.get_commit().map(Ok);
                    should_back_off |= slot.result.is_none();
                }
                Err(error) => {
                    let is_retryable = error.is_retryable();
                    let is_overloaded = error.get_code() == Some(ErrorCode::Overloaded);
                    if is_retryable && !is_overloaded {
                        node.suspect_if_unresponsive(started_at);
                    }
                    let pool = &self.state.lock().pool;
                    let result = slot
                        .refusals
                        .record_error(node, error)
                        .and_then(|()| slot.refusals.check_remaining_nodes(pool));
                    should_back_off |=
                        is_retryable && slot.refusals.should_back_off(pool, node, is_overloaded);
                    slot.result = result.err().map(Err);
                }
            }
        }
        if should_back_off { NextAttempt::AfterBackoff } else { NextAttempt::Immediate }
    }
}
