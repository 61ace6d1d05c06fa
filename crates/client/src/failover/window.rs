//! The retry budget: how many transactions may be in flight at a node that has responded with `overloaded`.
//! This module performs no I/O.
//!
//! The window is unlimited until the first refusal. Each refused transaction then shrinks it by one,
//! and [`ACKNOWLEDGEMENTS_PER_REFUSAL`] acknowledgements widen it by one. So it converges to what the
//! node admits, and refusals are a bounded share of the acknowledgements, however long the backlog is.
//! First attempts count too, since at twice the capacity they alone would double the requests.
//!
//! Those acknowledgements take a commit, but a refusal takes only a round trip. So while the node refuses
//! nothing, the window also grows with time, in steps that double. It thus follows a sudden rise of the
//! capacity, as after a stall. Each refusal of that growth postpones the next by a backoff.
//! `journal/decisions/client-retry-budget.md` and `journal/decisions/backlog-after-an-outage.md` have the measurements.

use std::time::Duration;

use handoff_api::MAX_BATCH_SIZE;
use handoff_types::Randomness;
use tokio::time::Instant;

use super::backoff::{RETRY_BACKOFF, RetryDelay};

const ACKNOWLEDGEMENTS_PER_REFUSAL: usize = 4;
/// This many refusals delay no other transaction, because a refusal may be specific to its sender.
const MAX_REFUSAL_BURST: usize = 256;
const MIN_WINDOW_SIZE: usize = 32;
/// The time between two steps of [`Growth`]. A loaded node's refusal takes half of it at the p99.
const GROWTH_INTERVAL: Duration = Duration::from_millis(100);
/// A [`Growth`] with this many steps has found capacity, and resets the backoff of the next.
const SUCCESSFUL_STEP_COUNT: u32 = 4;

/// The growth of a window since its last refusal.
struct Growth {
    next_step_at: Instant,
    step_size: usize,
    step_count: u32,
}

pub(super) struct SendWindow {
    size: usize,
    in_flight_count: usize,
    /// The acknowledgements that have not widened the window yet.
    acknowledgement_count: usize,
    /// The node gets nothing before this time, or before its next acknowledgement.
    closed_until: Option<Instant>,
    /// The backoff grows while the node acknowledges nothing.
    backoff: RetryDelay,
    /// It is `None` while the window is unlimited.
    growth: Option<Growth>,
    /// The time from the end of a refusal's retry time to the first step of the growth.
    growth_delay: Duration,
}

impl Default for SendWindow {
    fn default() -> Self {
        Self {
            size: usize::MAX,
            in_flight_count: 0,
            acknowledgement_count: 0,
            closed_until: None,
            backoff: RetryDelay::default(),
            growth: None,
            growth_delay: Duration::ZERO,
        }
    }
}

impl SendWindow {
    /// Returns the most transactions for one request. The last request may exceed the window by that
    /// much, so that batches are not fragmented.
    pub fn get_size(&mut self) -> usize {
        while let Some(growth) = &mut self.growth
            && growth.next_step_at <= Instant::now()
        {
            self.size = self.size.saturating_add(growth.step_size);
            growth.next_step_at += GROWTH_INTERVAL;
            growth.step_size = growth.step_size.saturating_mul(2);
            growth.step_count += 1;
            if growth.step_count == SUCCESSFUL_STEP_COUNT {
                self.growth_delay = Duration::ZERO;
            }
            self.growth.take_if(|_| self.size == usize::MAX);
        }
        self.size
    }

    /// Returns whether the node has not refused recently, or has since acknowledged much more than is in flight.
    pub fn has_spare_capacity(&mut self, transaction_count: usize) -> bool {
        2 * (self.in_flight_count + transaction_count) <= self.get_size() && !self.is_closed()
    }

    pub fn has_capacity(&mut self) -> bool {
        self.in_flight_count < self.get_size() && !self.is_closed()
    }

    pub fn get_in_flight_count(&self) -> usize {
        self.in_flight_count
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
        (self.backoff, self.closed_until) = Default::default();
    }

    /// The refused transactions must still count as in flight.
    pub fn record_refusals(
        &mut self,
        transaction_count: usize,
        retry_after: Duration,
        randomness: &mut Randomness,
    ) {
        let size = self.get_size().min(self.in_flight_count + MAX_REFUSAL_BURST);
        let remaining_size = size.saturating_sub(transaction_count);
        self.size = remaining_size.max(MIN_WINDOW_SIZE);
        let is_budget_exhausted = remaining_size < self.in_flight_count.max(MIN_WINDOW_SIZE);
        let now = Instant::now();
        if is_budget_exhausted && !self.is_closed() {
            self.closed_until = Some(now + self.backoff.sample_delay(retry_after, randomness));
        }
        if self.growth.as_ref().is_some_and(|growth| growth.step_count > 0) {
            self.growth_delay = RETRY_BACKOFF.get_next_delay(self.growth_delay);
        }
        let opens_at = self.closed_until.unwrap_or(now).max(now + GROWTH_INTERVAL);
        self.start_growth(opens_at + self.growth_delay, transaction_count);
    }

    /// Call it when a node serves again after a failure. Its earlier refusals then show nothing, and the
    /// first node to return must not get the whole backlog at once.
    pub fn restart(&mut self) {
        self.size = self.get_size().min(self.in_flight_count + MAX_BATCH_SIZE);
        (self.backoff, self.closed_until, self.growth_delay) = Default::default();
        self.start_growth(Instant::now() + GROWTH_INTERVAL, self.size / 4);
    }

    fn start_growth(&mut self, next_step_at: Instant, step_size: usize) {
        let step_size = step_size.max(MIN_WINDOW_SIZE);
        self.growth = Some(Growth { next_step_at, step_size, step_count: 0 });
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
        if sent_count > refused_count {
            window.record_acknowledgements(sent_count - refused_count);
        }
        window.finish_request(sent_count - refused_count);
        refused_count
    }

    #[tokio::test(start_paused = true)]
    async fn under_a_backlog_the_node_stays_full_and_refuses_one_transaction_in_five() {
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
        assert_eq!(window.get_size(), MIN_WINDOW_SIZE);
        tokio::time::advance(RETRY_AFTER).await;
        assert!(window.has_capacity());
    }

    #[tokio::test(start_paused = true)]
    async fn an_acknowledgement_ends_the_retry_time() {
        let mut window = SendWindow::default();
        window.start_request(1000);
        window.record_refusals(500, RETRY_AFTER, &mut Randomness::from_seed(1));
        window.finish_request(600);
        assert!(!window.has_capacity());
        window.record_acknowledgements(100);
        assert!(window.has_capacity());
    }

    #[tokio::test(start_paused = true)]
    async fn the_smallest_window_admits_2000_transactions_within_a_second_without_a_commit() {
        let mut window = SendWindow::default();
        run_round(&mut window, 0, 1000);
        tokio::time::advance(Duration::from_secs(1)).await;
        assert!(window.get_size() >= 2000, "the size is {}", window.get_size());
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_node_without_commits_refuses_fewer_than_50_transactions_a_second() {
        let (mut window, mut refused_count) = (SendWindow::default(), 0);
        window.start_request(1000);
        run_round(&mut window, 0, 1000);
        for _ in 0..6000 {
            tokio::time::advance(Duration::from_millis(10)).await;
            let free_count = window.get_size().saturating_sub(1000);
            if window.has_capacity() {
                refused_count += run_round(&mut window, 0, free_count);
            }
        }
        assert!((1..60 * 50).contains(&refused_count), "{refused_count} refusals in 60 s");
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_returns_gets_one_largest_batch_at_first() {
        let mut window = SendWindow::default();
        window.restart();
        assert_eq!(window.get_size(), MAX_BATCH_SIZE);
        tokio::time::advance(Duration::from_secs(3600)).await;
        assert_eq!(window.get_size(), usize::MAX);
    }
}
