//! Where submissions wait: for one of the client's permits, and then for capacity in the
//! [window](super::window) of a node. Both queues are in order of arrival, and retries come first.
//! A retry that excludes some nodes waits only behind those that exclude the same ones, so a closed
//! window delays no submission that another node can take.
//!
//! Eight transactions of a batch count as one submission. A waiting submission fails unsent, as
//! `Unresolved` with `overloaded`, after half of the time to its expiry or to the timeout. Only
//! the timeout applies to one that had expired before the call, which asks for its outcome. A submission
//! that has waited while no node was available gets the whole time, since an outage is no overload.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use handoff_api::{ApiError, ErrorCode};
use parking_lot::Mutex;
use tokio::sync::{AcquireError, Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::health::Node;
use super::{Client, State, SubmitError};
use crate::get_unix_time_ms;

/// Only the first waiting submission polls, since any change of any node may end its wait.
const CAPACITY_POLL_INTERVAL: Duration = Duration::from_millis(2);

pub(super) struct Queues {
    pub active_submissions: Semaphore,
    /// The one permit admits a first attempt to `attempts`.
    first_attempts: Semaphore,
    /// The holder of the one permit is the next to send.
    attempts: Semaphore,
    /// Like `attempts`, for each set of excluded nodes. A key has their sorted addresses in memory.
    restricted_attempts: Mutex<HashMap<Vec<usize>, Weak<Semaphore>>>,
    /// The last time at which a submission waited while no node was available.
    last_outage_at: Mutex<Option<Instant>>,
}

impl Default for Queues {
    fn default() -> Self {
        let [active_submissions, first_attempts, attempts] = [0, 1, 1].map(Semaphore::new);
        let (restricted_attempts, last_outage_at) = Default::default();
        Self { active_submissions, first_attempts, attempts, restricted_attempts, last_outage_at }
    }
}

impl Queues {
    /// Returns the queue of the retries that exclude exactly `excluded`. It lasts while one waits.
    fn get_restricted_queue(&self, excluded: &[Arc<Node>]) -> Arc<Semaphore> {
        let mut key = Vec::from_iter(excluded.iter().map(|node| Arc::as_ptr(node).addr()));
        key.sort_unstable();
        let mut queues = self.restricted_attempts.lock();
        queues.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queue = Arc::new(Semaphore::new(1));
            queues.retain(|_, other| other.strong_count() > 0);
            queues.insert(key, Arc::downgrade(&queue));
            queue
        })
    }
}

impl Client {
    /// Discards the permits of removed nodes on the way, since they may be in use at the removal.
    async fn acquire_within_limit(&self, count: u32) -> Result<SemaphorePermit<'_>, AcquireError> {
        loop {
            let mut permit = self.queues.active_submissions.acquire_many(count).await?;
            let State { permit_count, permit_limit, .. } = &mut *self.state.lock();
            let excess_count = (*permit_count - *permit_limit).min(count as usize);
            if excess_count == 0 {
                return Ok(permit);
            }
            permit.split(excess_count).expect("excess_count is at most count").forget();
            *permit_count -= excess_count;
        }
    }

    /// Waits until a submission that counts as `permit_count` may send its first request.
    pub(super) async fn acquire_permits(
        &self,
        permit_count: u32,
        expires_at_ms: u64,
        deadline: Instant,
    ) -> Result<SemaphorePermit<'_>, SubmitError> {
        // Without this timeout, sustained overload would send each transaction after its expiry.
        let (now_ms, mut remaining_time) = (get_unix_time_ms(), deadline - Instant::now());
        let elapsed_ms = self.timeout.saturating_sub(remaining_time).as_millis() as u64;
        if expires_at_ms > now_ms.saturating_sub(elapsed_ms) {
            let lifetime = Duration::from_millis(expires_at_ms.saturating_sub(now_ms));
            remaining_time = remaining_time.min(lifetime);
        }
        let (queued_at, mut queue_timeout) = (Instant::now(), remaining_time / 2);
        let acquisition = async {
            let permit = self.acquire_within_limit(permit_count).await;
            if self.queues.first_attempts.available_permits() == 0 || !self.can_send_now() {
                let _turn = self.queues.first_attempts.acquire().await;
                self.wait_for_capacity(&[]).await;
            }
            permit
        };
        let mut acquisition = pin!(acquisition);
        let mut result = timeout(queue_timeout, &mut acquisition).await;
        let mut node_state = "free";
        if result.is_err() && *self.queues.last_outage_at.lock() >= Some(queued_at) {
            (queue_timeout, node_state) = (remaining_time, "available and free");
            result = timeout_at(queued_at + queue_timeout, acquisition).await;
        }
        let Ok(Ok(permit)) = result else {
            let message = format!(
                "the transaction was not sent: no node was {node_state} for {queue_timeout:.0?}"
            );
            let error = ApiError::new(ErrorCode::Overloaded, message);
            return Err(SubmitError::Unresolved(error.into()));
        };
        Ok(permit)
    }

    fn can_send_now(&self) -> bool {
        self.queues.attempts.available_permits() > 0 && self.state.lock().pool.has_capacity(&[])
    }

    /// Waits until a node that is not `excluded` has capacity for a request.
    pub(super) async fn wait_for_capacity(&self, excluded: &[Arc<Node>]) {
        let restricted = (!excluded.is_empty()).then(|| self.queues.get_restricted_queue(excluded));
        let _turn = restricted.as_deref().unwrap_or(&self.queues.attempts).acquire().await;
        while !self.poll_capacity(excluded) {
            sleep(CAPACITY_POLL_INTERVAL).await;
        }
    }

    fn poll_capacity(&self, excluded: &[Arc<Node>]) -> bool {
        let State { pool, .. } = &*self.state.lock();
        if pool.has_capacity(excluded) {
            return true;
        }
        pool.request_probes();
        if !pool.has_available_node() {
            *self.queues.last_outage_at.lock() = Some(Instant::now());
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use handoff_types::Randomness;

    use super::*;
    use crate::failover::refusals::Refusals;
    use crate::node::MAX_CALLS_IN_FLIGHT;

    const RETRY_AFTER: Duration = Duration::from_secs(2);

    /// Returns a client and its nodes, of which the first has a closed window. No request is sent.
    fn create_client(node_count: usize) -> (Client, Vec<Arc<Node>>) {
        let urls = (0..node_count).map(|index| format!("http://node{index}.invalid"));
        let client =
            Client::with_genesis_hash(urls, Default::default()).expect("the URLs are valid");
        let select_node = |_| client.state.lock().pool.select_any(&[]);
        let nodes = Vec::from_iter((0..node_count).filter_map(select_node));
        let mut randomness = Randomness::from_seed(1);
        nodes[0].update_window(|window| window.record_refusals(1000, RETRY_AFTER, &mut randomness));
        (client, nodes)
    }

    #[tokio::test(start_paused = true)]
    async fn a_retry_that_waits_for_a_closed_window_delays_no_submission_to_another_node() {
        let (client, nodes) = create_client(3);
        let mut retry = pin!(client.wait_for_capacity(&nodes[1..]));
        assert!(retry.as_mut().now_or_never().is_none());
        let first_attempt = client.acquire_permits(1, u64::MAX, Instant::now() + client.timeout);
        assert!(first_attempt.now_or_never().is_some_and(|permit| permit.is_ok()));
        assert!(client.wait_for_capacity(&nodes[2..]).now_or_never().is_some());
        let started_at = Instant::now();
        retry.await;
        assert!(started_at.elapsed() >= RETRY_AFTER);
    }

    #[tokio::test(start_paused = true)]
    async fn a_closed_window_is_not_awaited_after_unknown_account() {
        let (client, nodes) = create_client(2);
        let (mut refusals, error) =
            (Refusals::default(), ApiError::new(ErrorCode::UnknownAccount, "refused"));
        refusals.record_error(&nodes[1], error.clone().into()).expect("the refusal is not final");
        let result = refusals.check_responsive_nodes(&client.state.lock().pool, [].into_iter());
        assert_eq!(result, Err(SubmitError::Unresolved(error.into())));
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_transaction_that_had_expired_before_the_call_waits_past_its_expiry() {
        for (expires_at_ms, expected) in [(1, true), (get_unix_time_ms() - 1, false)] {
            let (client, _nodes) = create_client(1);
            // The call began a minute ago, as for a batch behind others.
            let deadline = Instant::now() + client.timeout - Duration::from_secs(60);
            let result = client.acquire_permits(1, expires_at_ms, deadline).await;
            assert_eq!(result.is_ok(), expected, "expires_at_ms is {expires_at_ms}");
        }
    }

    /// The paused clock does not reach the first probe.
    #[tokio::test(start_paused = true)]
    async fn in_an_outage_a_node_gets_one_request_at_a_time_and_the_others_wait_until_the_deadline()
    {
        let client = Client::new(["http://node.invalid"]).expect("the URL is valid");
        let client = client.with_timeout(Duration::from_millis(100));
        let node = client.state.lock().pool.select_any(&[]).expect("there is a node");
        node.mark_suspect();
        let acquire_permit =
            || client.acquire_permits(1, u64::MAX, Instant::now() + client.timeout);
        assert!(acquire_permit().now_or_never().is_some_and(|permit| permit.is_ok()));
        drop(node.start_request(1, false));
        let started_at = Instant::now();
        assert!(acquire_permit().await.is_err());
        assert!(started_at.elapsed() >= client.timeout, "{:?}", started_at.elapsed());
        node.record_acknowledgements(1, Instant::now());
        assert!(acquire_permit().now_or_never().is_some_and(|permit| permit.is_ok()));
    }

    #[tokio::test]
    async fn the_limit_of_active_submissions_shrinks_with_the_node_list() {
        // No request is sent to these URLs.
        let urls = ["http://first.invalid", "http://second.invalid"];
        let client =
            Client::with_genesis_hash(urls, Default::default()).expect("the URLs are valid");
        let all_permits = client.acquire_within_limit(2 * MAX_CALLS_IN_FLIGHT as u32).await;
        client.set_nodes(&urls[..1]).expect("the URL is valid");
        drop(all_permits);
        drop(client.acquire_within_limit(100).await);
        assert_eq!(client.queues.active_submissions.available_permits(), MAX_CALLS_IN_FLIGHT);
    }
}
