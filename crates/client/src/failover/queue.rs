//! Where submissions wait: for one of the client's permits, and then for capacity in the
//! [window](super::window) of a node. Both queues are in order of arrival, and retries come first.
//!
//! Eight transactions of a batch count as one submission. A waiting submission fails unsent, as
//! `Unresolved` with `overloaded`, after half of the time to its expiry or to the timeout.

use std::sync::Arc;
use std::time::Duration;

use handoff_api::{ApiError, ErrorCode};
use tokio::sync::{AcquireError, Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout};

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
}

impl Default for Queues {
    fn default() -> Self {
        let [active_submissions, first_attempts, attempts] = [0, 1, 1].map(Semaphore::new);
        Self { active_submissions, first_attempts, attempts }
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
        let lifetime = Duration::from_millis(expires_at_ms.saturating_sub(get_unix_time_ms()));
        let queue_timeout = lifetime.min(deadline - Instant::now()) / 2;
        let acquisition = async {
            let permit = self.acquire_within_limit(permit_count).await;
            if self.queues.first_attempts.available_permits() == 0 || !self.can_send_now(&[]) {
                let _turn = self.queues.first_attempts.acquire().await;
                self.wait_for_capacity(&[]).await;
            }
            permit
        };
        let Ok(Ok(permit)) = timeout(queue_timeout, acquisition).await else {
            let message =
                format!("the transaction was not sent: no node was free for {queue_timeout:.0?}");
            let error = ApiError::new(ErrorCode::Overloaded, message);
            return Err(SubmitError::Unresolved(error.into()));
        };
        Ok(permit)
    }

    fn can_send_now(&self, excluded: &[Arc<Node>]) -> bool {
        self.queues.attempts.available_permits() > 0
            && self.state.lock().pool.has_capacity(excluded)
    }

    /// Waits until a node that is not `excluded` has capacity for a request.
    pub(super) async fn wait_for_capacity(&self, excluded: &[Arc<Node>]) {
        if self.can_send_now(excluded) {
            return;
        }
        let _turn = self.queues.attempts.acquire().await;
        while !self.state.lock().pool.has_capacity(excluded) {
            sleep(CAPACITY_POLL_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::Client;
    use crate::node::MAX_CALLS_IN_FLIGHT;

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
