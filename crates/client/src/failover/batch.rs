//! Batch submission with failover. A batch is costly to repeat, so it is retried but not hedged.
//!
//! While a node acknowledges other requests, its slow or failed ones neither make it suspect nor are
//! abandoned. Otherwise a backlog makes most nodes suspect, and the rest get all the load.

use std::time::Duration;

use handoff_api::{BatchItem, Commit, ErrorCode, MAX_BATCH_SIZE};
use handoff_types::Transaction;
use tokio::time::Instant;

use super::pool::Node;
use super::{Backoff, Client, SubmitError};
use crate::ClientError;
use crate::node::DEFAULT_TIMEOUT;

/// The first attempt ends after this long without any acknowledgement from its node. The timeout
/// doubles each time, in case the chain is that slow.
const INITIAL_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);

type Results = Vec<Option<Result<Commit, SubmitError>>>;

async fn send_attempt(
    node: &Node,
    transactions: Vec<Transaction>,
    timeout: Duration,
) -> Result<Vec<BatchItem>, ClientError> {
    let wait_for_silence = async {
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
        () = wait_for_silence => Err(ClientError::Timeout { url: client.get_url().into(), timeout }),
    }
}

impl Client {
    /// Submits any number of transactions, one batch at a time. Returns one result for each.
    pub async fn submit_batch(
        &self,
        transactions: &[Transaction],
    ) -> Vec<Result<Commit, SubmitError>> {
        let mut all_results = Vec::with_capacity(transactions.len());
        for batch in transactions.chunks(MAX_BATCH_SIZE) {
            let (mut results, mut last_error) = (vec![None; batch.len()], None);
            let attempts = self.retry_batch(batch, &mut results, &mut last_error);
            let _ = tokio::time::timeout(self.timeout, attempts).await;
            let timeout = Err(SubmitError::Timeout { timeout: self.timeout, last_error });
            all_results.extend(results.into_iter().map(|result| result.unwrap_or(timeout.clone())));
        }
        all_results
    }

    /// Resends the transactions that have no result until all have one.
    async fn retry_batch(
        &self,
        batch: &[Transaction],
        results: &mut Results,
        last_error: &mut Option<ClientError>,
    ) {
        let (mut backoff, mut timeout) = (Backoff::default(), INITIAL_ATTEMPT_TIMEOUT);
        loop {
            let node = self.state.lock().pool.select_any();
            if let Some(node) = node {
                let (transactions, slots): (Vec<_>, Vec<_>) = std::iter::zip(batch, &mut *results)
                    .filter(|(_, result)| result.is_none())
                    .map(|(transaction, result)| (transaction.clone(), result))
                    .unzip();
                let started_at = Instant::now();
                let items = match send_attempt(&node, transactions, timeout).await {
                    Ok(items) => items,
                    Err(ClientError::Api(error)) => vec![BatchItem::Error { error }; slots.len()],
                    Err(error) => {
                        if matches!(error, ClientError::Timeout { .. }) {
                            timeout *= 2;
                        }
                        node.mark_suspect();
                        *last_error = Some(error);
                        Vec::new()
                    }
                };
                for (slot, item) in slots.into_iter().zip(items) {
                    match item {
                        BatchItem::Status(status) => {
                            node.record_acknowledgement(Instant::now());
                            *slot = status.get_commit().map(Ok);
                        }
                        BatchItem::Error { error } if error.retryable => {
                            if error.code != ErrorCode::Overloaded {
                                node.suspect_if_silent(started_at);
                            }
                            *last_error = Some(error.into());
                        }
                        BatchItem::Error { error } => {
                            *slot = Some(Err(SubmitError::Refused(error)))
                        }
                    }
                }
            }
            if results.iter().all(Option::is_some) {
                return;
            }
            let delay = backoff.sample_delay(&mut self.state.lock().randomness);
            tokio::time::sleep(delay).await;
        }
    }
}
