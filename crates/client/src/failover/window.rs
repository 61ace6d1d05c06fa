//! The retry budget: how many transactions may be in flight at a node that has responded with `overloaded`.
//! This module performs no I/O.
//!
//! The window is unlimited until the first refusal. Each refused transaction then shrinks it by one,
//! and [`ACKNOWLEDGEMENTS_PER_REFUSAL`] acknowledgements widen it by one. So it converges to what the
//! node admits, and refusals are a bounded share of the acknowledgements, however long the backlog is.
//! First attempts count too, since at twice the capacity they alone would double the requests.
//! `journal/decisions/client-retry-budget.md` has the measurements.

use std::time::Duration;

use handoff_types::Randomness;
use tokio::time::Instant;

use super::backoff::RetryDelay;

const ACKNOWLEDGEMENTS_PER_REFUSAL: usize = 4;
/// This many refusals delay no other transaction, because a refusal may be specific to its sender.
const MAX_REFUSAL_BURST: usize = 256;
const MIN_WINDOW_SIZE: usize = 32;

pub(super) struct SendWindow {
    size: usize,
    in_flight_count: usize,
    /// The acknowledgements that have not widened the window yet.
    acknowledgement_count: usize,
    /// The node gets nothing before this time.
    closed_until: Option<Instant>,
    /// The backoff grows while the node acknowledges nothing.
    backoff: RetryDelay,
}

impl Default for SendWindow {
    fn default() -> Self {
        let (in_flight_count, acknowledgement_count, closed_until, backoff) = Default::default();
        Self { size: usize::MAX, in_flight_count, acknowledgement_count, closed_until, backoff }
    }
}

impl SendWindow {
    /// Returns the most transactions for one request. The last request may exceed the window by that
    /// much, so that batches are not fragmented.
    pub fn get_size(&self) -> usize {
        self.size
    }

    /// Returns whether the node has never refused, or has since acknowledged much more than is in flight.
    pub fn has_spare_capacity(&self, transaction_count: usize) -> bool {
        2 * (self.in_flight_count + transaction_count) <= self.size && !self.is_closed()
    }

    pub fn has_capacity(&self) -> bool {
        self.in_flight_count < self.size && !self.is_closed()
    }

    fn is_closed(&self) -> bool {
        self.closed_until.is_some_and(|time| Instant::now() < time)
    }

    pub fn start_request(&mut self, transaction_count: usize) {
        self.in_flight_count += transaction_count;
    }

    pub fn finish_request(&mut self, transaction_count: usize) {
        self.in_flight_count -= transaction_count;
    }

    pub fn record_acknowledgements(&mut self, transaction_count: usize) {
        let count = self.acknowledgement_count + transaction_count;
        self.size = self.size.saturating_add(count / ACKNOWLEDGEMENTS_PER_REFUSAL);
        self.acknowledgement_count = count % ACKNOWLEDGEMENTS_PER_REFUSAL;
        self.backoff = RetryDelay::default();
    }

    /// The refused transactions must still count as in flight.
    pub fn record_refusals(
        &mut self,
        transaction_count: usize,
        retry_after: Duration,
        randomness: &mut Randomness,
    ) {
        let size = self.size.min(self.in_flight_count + MAX_REFUSAL_BURST);
        let remaining_size = size.saturating_sub(transaction_count);
        self.size = remaining_size.max(MIN_WINDOW_SIZE);
        let is_budget_exhausted = remaining_size < self.in_flight_count.max(MIN_WINDOW_SIZE);
        if is_budget_exhausted && !self.is_closed() {
            let delay = self.backoff.sample_delay(retry_after, randomness);
            self.closed_until = Some(Instant::now() + delay);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RETRY_AFTER: Duration = Duration::from_millis(300);

    /// Fills the window at a node that admits `capacity` transactions. Returns the number of refusals.
    fn run_round(window: &mut SendWindow, capacity: usize, backlog_count: usize) -> usize {
        let sent_count = window.get_size().min(backlog_count);
        let refused_count = sent_count.saturating_sub(capacity);
        window.start_request(sent_count);
        for _ in 0..refused_count {
            window.record_refusals(1, RETRY_AFTER, &mut Randomness::from_seed(1));
            window.finish_request(1);
        }
        window.record_acknowledgements(sent_count - refused_count);
        window.finish_request(sent_count - refused_count);
        refused_count
    }

    #[test]
    fn under_a_backlog_the_node_stays_full_and_refuses_one_transaction_in_five() {
        let mut window = SendWindow::default();
        assert_eq!(run_round(&mut window, 1000, 16_000), 15_000);
        run_round(&mut window, 1000, 16_000);
        for _ in 0..100 {
            assert_eq!(run_round(&mut window, 1000, 16_000), 250);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_is_avoided_for_its_retry_time_only_after_a_burst_of_refusals() {
        let mut window = SendWindow::default();
        for _ in 0..200 {
            run_round(&mut window, 0, 1);
            assert!(window.has_capacity());
        }
        run_round(&mut window, 0, 100);
        tokio::time::advance(RETRY_AFTER - Duration::from_millis(1)).await;
        assert!(!window.has_capacity());
        tokio::time::advance(RETRY_AFTER).await;
        assert!(window.has_capacity());
        assert_eq!(window.get_size(), MIN_WINDOW_SIZE);
    }
}
