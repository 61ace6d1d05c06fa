//! Batch submission with failover. A batch moves to another node after an error, or when its node has
//! failed. It is costly to repeat, so it is hedged only once, within the budget, and only after a later
//! request has been acknowledged. It has then probably committed, and the second node responds at once.
//! A node that lags may not have forwarded it, so its batches are hedged without that wait.
//!
//! While a node acknowledges other requests, its slow or failed ones neither make it suspect nor are
//! abandoned. Otherwise a backlog makes most nodes suspect, and the rest get all the load.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{FuturesOrdered, StreamExt};
use handoff_api::binary::LENGTH_BYTES;
use handoff_api::{BatchItem, Commit, MAX_BATCH_SIZE, MAX_BODY_BYTES, TransactionStatus};
use handoff_types::{Transaction, get_encoded_size};
use tokio::sync::watch;
use tokio::time::Instant;

use super::health::Node;
use super::pool::contains_node;
use super::refusals::Refusals;
use super::{Client, RetryDelay, State, SubmitError, wait_for_replacement};
use crate::node::DEFAULT_TIMEOUT;
use crate::{ClientError, get_unix_time_ms};

/// The first attempt at a node ends after this long without any acknowledgement from it. That
/// node's timeout then doubles, in case the chain is that slow.
const INITIAL_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
/// This many transactions of a batch count as one active submission, so that the active ones fit the
/// nodes' default queues. The retries of an unlimited backlog would take the nodes' CPU time.
const TRANSACTIONS_PER_PERMIT: usize = 8;

/// An open batch checks at this interval whether it needs a hedge.
const HEDGE_POLL_INTERVAL: Duration = Duration::from_millis(25);
/// A node's batches are hedged once it has lagged at this many polls in a row. Most shorter lags end by themselves.
const LAGGING_POLL_COUNT: usize = 4;

/// The progress of one transaction of a batch.
struct Slot<'a> {
    transaction: &'a Transaction,
    /// The transaction's index among all transactions of the call.
    index: usize,
    refusals: Refusals,
    result: Option<Result<Commit, SubmitError>>,
}

impl Slot<'_> {
    fn should_send_to(&self, node: &Arc<Node>) -> bool {
        self.result.is_none() && !contains_node(self.refusals.get_refusing_nodes(), node)
    }
}

fn count_open_slots(slots: &[Slot<'_>]) -> usize {
    slots.iter().filter(|slot| slot.result.is_none()).count()
}

/// When and where the open transactions of a batch are sent next.
enum NextAttempt {
    Immediate,
    /// The field is the lower bound of the backoff.
    AfterBackoff(Duration),
    Replacement(Arc<Node>),
}

/// Splits `transactions` into batches within `MAX_BATCH_SIZE` and `MAX_BODY_BYTES`.
fn split_batches(mut transactions: &[Transaction]) -> impl Iterator<Item = &[Transaction]> {
    std::iter::from_fn(move || {
        let mut byte_count = LENGTH_BYTES;
        let fitting = transactions.iter().take(MAX_BATCH_SIZE).take_while(|transaction| {
            byte_count += LENGTH_BYTES + get_encoded_size(transaction);
            byte_count <= MAX_BODY_BYTES
        });
        // An oversized transaction is sent alone, so that only it is refused.
        let batch_size = fitting.count().max(1);
        transactions.split_off(..batch_size)
    })
}

async fn send_attempt(
    node: &Node,
    transactions: &[&Transaction],
    timeout: Duration,
) -> Result<Vec<BatchItem>, ClientError> {
    let wait_for_timeout = async {
        let mut last_activity_at = Instant::now();
        loop {
            tokio::time::sleep_until(last_activity_at + timeout).await;
            match node.get_last_acknowledgement() {
                Some(last) if last > last_activity_at => last_activity_at = last,
                _ => break,
            }
        }
    };
    // The request's own timeout still bounds the wait at a node that responds to only other requests.
    let client = node.client.with_timeout(timeout.max(DEFAULT_TIMEOUT));
    tokio::select! {
        result = client.submit_borrowed_batch(transactions) => result,
        () = wait_for_timeout => Err(ClientError::Timeout { url: client.get_url().into(), timeout }),
    }
}

type Response = Result<TransactionStatus, ClientError>;

fn list_responses(
    result: Result<Vec<BatchItem>, ClientError>,
    transaction_count: usize,
) -> Vec<Response> {
    match result {
        Ok(items) => items.into_iter().map(|item| Ok(item.into_result()?)).collect(),
        Err(error) => vec![Err(error); transaction_count],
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
        self.submit_batch_with_observer(transactions, |_| {}).await
    }

    /// Like [`Client::submit_batch`], and reports the indices of the transactions that each response
    /// commits. Those need not wait for the others, such as an invalid one, which every node is sent.
    pub async fn submit_batch_with_observer(
        &self,
        transactions: &[Transaction],
        observer: impl Fn(&[usize]),
    ) -> Vec<Result<Commit, SubmitError>> {
        let (observer, mut next_index) = (&observer, 0);
        let mut all_results = Vec::with_capacity(transactions.len());
        let (started_at, started_at_ms) = (Instant::now(), get_unix_time_ms());
        // The number of batches that have at least one result.
        let resolved_count = &watch::Sender::new(0);
        let mut open_batches = FuturesOrdered::new();
        for (index, batch) in split_batches(transactions).enumerate() {
            let expiries_ms = batch.iter().map(|transaction| transaction.body.expires_at_ms);
            let expires_at_ms = expiries_ms.fold(0, u64::max);
            let lifetime = Duration::from_millis(expires_at_ms.saturating_sub(started_at_ms));
            let due_at = started_at + lifetime.min(self.timeout) / 2;
            let wait_until_due = async move {
                tokio::time::sleep_until(due_at).await;
                let _ = resolved_count.subscribe().wait_for(|count| *count >= index).await;
            };
            all_results.extend(open_batches.by_ref().take_until(wait_until_due).concat().await);
            let report_results = move |committed_indices: &[usize]| {
                observer(committed_indices);
                resolved_count.send_modify(|count| *count = (index + 1).max(*count));
            };
            let deadline = started_at + self.timeout;
            let results =
                self.run_batch(batch, next_index, expires_at_ms, deadline, report_results);
            open_batches.push_back(results);
            next_index += batch.len();
        }
        all_results.extend(open_batches.concat().await);
        all_results
    }

    async fn run_batch(
        &self,
        batch: &[Transaction],
        first_index: usize,
        expires_at_ms: u64,
        deadline: Instant,
        report_results: impl Fn(&[usize]),
    ) -> Vec<Result<Commit, SubmitError>> {
        let permit_count = batch.len().div_ceil(TRANSACTIONS_PER_PERMIT) as u32;
        let _permit = match self.acquire_permits(permit_count, expires_at_ms, deadline).await {
            Ok(permit) => permit,
            Err(error) => return vec![Err(error); batch.len()],
        };
        let create_slot = |(transaction, index)| Slot {
            transaction,
            index,
            refusals: Refusals::default(),
            result: None,
        };
        let mut slots: Vec<_> = batch.iter().zip(first_index..).map(create_slot).collect();
        if Instant::now() < deadline {
            let _ = tokio::time::timeout_at(deadline, self.retry_batch(&mut slots, report_results))
                .await;
        }
        let take_result = |Slot { refusals, result, .. }| {
            let last_error = refusals.get_last_error();
            result.unwrap_or(Err(SubmitError::Timeout { timeout: self.timeout, last_error }))
        };
        slots.into_iter().map(take_result).collect()
    }

    /// Resends the transactions that have no result until all have one.
    async fn retry_batch(&self, slots: &mut [Slot<'_>], report_results: impl Fn(&[usize])) {
        let (mut backoff, mut timeouts) = (RetryDelay::default(), HashMap::new());
        let mut next_attempt = NextAttempt::Immediate;
        while let Some(first_open) = slots.iter().find(|slot| slot.result.is_none()) {
            if let NextAttempt::AfterBackoff(min_delay) = next_attempt {
                let delay = backoff.sample_delay(min_delay, &mut self.state.lock().randomness);
                tokio::time::sleep(delay).await;
            }
            let excluded = first_open.refusals.get_refusing_nodes();
            let node = match next_attempt {
                NextAttempt::Replacement(node) => Some(node),
                _ => {
                    // The first request has waited in `acquire_permits`.
                    if !timeouts.is_empty() {
                        self.wait_for_capacity(excluded).await;
                    }
                    let failed_nodes = first_open.refusals.get_failed_nodes();
                    self.state.lock().pool.select_untried(excluded, failed_nodes)
                }
            };
            let (open_count, mut committed_indices) = (count_open_slots(slots), Vec::new());
            next_attempt = match node {
                Some(node) => {
                    let entry = timeouts.entry(node.client.get_url().to_owned());
                    let timeout = entry.or_insert(INITIAL_ATTEMPT_TIMEOUT);
                    self.send_open_slots(&node, slots, timeout, &mut committed_indices).await
                }
                None => NextAttempt::AfterBackoff(Duration::ZERO),
            };
            if count_open_slots(slots) < open_count {
                backoff = RetryDelay::default();
                report_results(&committed_indices);
            }
        }
    }

    /// Returns the node for the hedge of a request to `node`, once that request is overdue.
    async fn wait_for_hedge(
        &self,
        node: &Arc<Node>,
        slots: &[&mut Slot<'_>],
        started_at: Instant,
    ) -> Arc<Node> {
        // Under overload, a hedge would only displace other transactions.
        let is_candidate = |other: &Arc<Node>| {
            !Arc::ptr_eq(node, other)
                && other.update_window(|window| window.has_spare_capacity(slots.len()))
                && slots.iter().all(|slot| !contains_node(slot.refusals.get_failed_nodes(), other))
        };
        let (mut was_overdue, mut lagging_count) = (false, 0);
        loop {
            tokio::time::sleep(HEDGE_POLL_INTERVAL).await;
            let State { pool, hedging, .. } = &mut *self.state.lock();
            let is_overdue =
                hedging.is_batch_overdue(started_at, pool.is_slow(node), Instant::now());
            // After a stall all responses arrive together, so a request must stay overdue.
            let stays_overdue = std::mem::replace(&mut was_overdue, is_overdue) && is_overdue;
            lagging_count = if pool.is_lagging(node) { lagging_count + 1 } else { 0 };
            if (stays_overdue || lagging_count >= LAGGING_POLL_COUNT)
                && hedging.has_spare_budget()
                && let Some(other) = pool.select_fast(is_candidate)
                && hedging.acquire_budget(slots.len())
            {
                return other;
            }
        }
    }

    /// Hedges a request to `node` when that is due. Returns only if the second node's response leaves
    /// nothing to retry, since the first request may still succeed.
    async fn run_hedge(
        &self,
        node: &Arc<Node>,
        slots: &[&mut Slot<'_>],
        started_at: Instant,
        timeout: Duration,
    ) -> (Arc<Node>, Vec<BatchItem>) {
        let other = self.wait_for_hedge(node, slots, started_at).await;
        let guard = self.state.lock().pool.start_request(&other, slots.len());
        let transactions = Vec::from_iter(slots.iter().map(|slot| slot.transaction));
        let is_retryable = |item: &_| matches!(item, BatchItem::Error { error } if error.retryable);
        match send_attempt(&other, &transactions, timeout).await {
            Ok(items) if !items.iter().any(is_retryable) => return (other, items),
            result => self.record_responses(&other, &list_responses(result, slots.len())),
        };
        drop(guard);
        std::future::pending().await
    }

    /// Updates the window of `node` and the hedges' budget. Returns the number of acknowledgements.
    fn record_responses(&self, node: &Node, responses: &[Response]) -> usize {
        let State { hedging, randomness, .. } = &mut *self.state.lock();
        let acknowledged_count = responses.iter().filter(|response| response.is_ok()).count();
        let iter_retry_times =
            || responses.iter().filter_map(|response| response.as_ref().err()?.get_retry_after());
        if acknowledged_count > 0 {
            node.record_acknowledgements(acknowledged_count, Instant::now());
            hedging.replenish_budget(acknowledged_count);
        }
        if let Some(retry_after) = iter_retry_times().max() {
            let refused_count = iter_retry_times().count();
            node.update_window(|window| {
                window.record_refusals(refused_count, retry_after, randomness);
            });
        }
        acknowledged_count
    }

    /// Sends one request, and possibly its hedge. `node` has not refused the first open slot.
    async fn send_open_slots(
        &self,
        node: &Arc<Node>,
        slots: &mut [Slot<'_>],
        timeout: &mut Duration,
        committed_indices: &mut Vec<usize>,
    ) -> NextAttempt {
        let open_slots = slots.iter_mut().filter(|slot| slot.should_send_to(node));
        let slots: Vec<_> =
            open_slots.take(node.update_window(|window| window.get_size())).collect();
        let transactions = Vec::from_iter(slots.iter().map(|slot| slot.transaction));
        let started_at = Instant::now();
        let _guard = self.state.lock().pool.start_request(node, slots.len());
        let excluded = slots[0].refusals.get_refusing_nodes().iter().chain([node]).collect();
        let failed_nodes = slots[0].refusals.get_failed_nodes();
        let (responder, result) = tokio::select! {
            biased;
            result = send_attempt(node, &transactions, *timeout) => (node.clone(), result),
            (other, items) = self.run_hedge(node, &slots, started_at, *timeout) => (other, Ok(items)),
            other = wait_for_replacement(&self.state, node, excluded, failed_nodes, slots.len()) => {
                return NextAttempt::Replacement(other);
            }
        };
        let node = &responder;
        if let Err(error) = &result {
            if matches!(error, ClientError::Timeout { .. }) {
                *timeout *= 2;
            }
            if error.is_retryable() && error.get_code().is_none() {
                node.mark_suspect();
            }
        }
        let responses = list_responses(result, slots.len());
        let acknowledged_count = self.record_responses(node, &responses);
        let State { pool, hedging, .. } = &mut *self.state.lock();
        if acknowledged_count > 0 {
            hedging.record_latency(started_at, Instant::now());
        }
        let mut min_backoff = (responses.len() < slots.len()).then_some(Duration::ZERO);
        for (slot, response) in slots.into_iter().zip(responses) {
            match response {
                Ok(status) => {
                    slot.result = status.get_commit().map(Ok);
                    committed_indices.extend(slot.result.is_some().then_some(slot.index));
                    min_backoff = min_backoff.max(slot.result.is_none().then_some(Duration::ZERO));
                }
                Err(error) => {
                    let (is_retryable, retry_after) =
                        (error.is_retryable(), error.get_retry_after());
                    if is_retryable && retry_after.is_none() {
                        node.suspect_if_unresponsive(started_at);
                    }
                    let result = slot
                        .refusals
                        .record_error(node, error)
                        .and_then(|()| slot.refusals.check_remaining_nodes(pool));
                    if is_retryable {
                        min_backoff =
                            min_backoff.max(slot.refusals.get_min_backoff(pool, node, retry_after));
                    }
                    slot.result = result.err().map(Err);
                }
            }
        }
        min_backoff.map_or(NextAttempt::Immediate, NextAttempt::AfterBackoff)
    }
}
