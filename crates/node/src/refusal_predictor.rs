//! Predicts the payload actor's refusal of a batch, so that it costs no verification.
//!
//! Retries would otherwise multiply that work, and slow the commits that free capacity. The prediction
//! comes from the last refusal and expires, so only the payload actor ever defines a limit.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use handoff_engine::FullQueue;
use handoff_types::AccountId;
use parking_lot::Mutex;

/// After this long, a batch reaches the payload actor again, whose queue may have grown.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Refusals {
    full_queue: Option<(Instant, Arc<FullQueue>)>,
    stale_at: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct RefusalPredictor {
    refusals: Mutex<Refusals>,
    /// The transfers that have a [`Reservation`].
    reserved_count: AtomicUsize,
}

/// Counts transfers as queued during their verification.
pub(crate) struct Reservation<'a> {
    predictor: &'a RefusalPredictor,
    count: usize,
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.predictor.reserved_count.fetch_sub(self.count, Ordering::Relaxed);
    }
}

impl RefusalPredictor {
    pub fn record_full_queue(&self, queue: FullQueue, now: Instant) {
        self.refusals.lock().full_queue = Some((now, Arc::new(queue)));
    }

    pub fn record_stale_refusal(&self, now: Instant) {
        self.refusals.lock().stale_at = Some(now);
    }

    pub fn has_stale_refusal(&self, now: Instant) -> bool {
        self.refusals.lock().stale_at.is_some_and(|time| now < time + REFUSAL_LIFETIME)
    }

    fn find_full_queue(&self, now: Instant) -> Option<Arc<FullQueue>> {
        let (time, queue) = self.refusals.lock().full_queue.clone()?;
        (now < time + REFUSAL_LIFETIME).then_some(queue)
    }

    /// Returns `None` if the payload actor, which has been sent `queued_count` unresolved
    /// transactions, would refuse a batch of `length`. Only then does it need `list_senders`, which
    /// returns the sender of each transfer that is new to this node.
    pub fn reserve_capacity(
        &self,
        length: usize,
        queued_count: usize,
        list_senders: impl FnOnce() -> Vec<AccountId>,
        now: Instant,
    ) -> Option<Reservation<'_>> {
        let queued_count = queued_count + self.reserved_count.fetch_add(length, Ordering::Relaxed);
        let reservation = Reservation { predictor: self, count: length };
        let Some(queue) = self.find_full_queue(now) else { return Some(reservation) };
        let has_capacity =
            |count| queued_count == 0 || queued_count + count <= queue.max_pending_count;
        if has_capacity(length) {
            return Some(reservation);
        }
        let senders = list_senders();
        // The payload actor decides a single transfer as it does outside a batch.
        (senders.len() <= 1 || has_capacity(senders.len()) || queue.is_batch_light(senders.iter()))
            .then_some(reservation)
    }
}

#[cfg(test)]
mod tests {
    use handoff_types::PublicKey;

    use super::*;

    const HEAVY_SENDER: AccountId = PublicKey([1; 32]);
    const LIGHT_SENDER: AccountId = PublicKey([2; 32]);

    fn create_full_predictor(now: Instant) -> RefusalPredictor {
        let sender_counts = [(HEAVY_SENDER, 990), (LIGHT_SENDER, 10)].into_iter().collect();
        let predictor = RefusalPredictor::default();
        let queue = FullQueue { max_pending_count: 1000, max_light_count: 250, sender_counts };
        predictor.record_full_queue(queue, now);
        predictor
    }

    #[test]
    fn a_full_queue_takes_only_light_batches_and_those_without_new_transfers() {
        let now = Instant::now();
        let predictor = create_full_predictor(now);
        for (senders, is_expected) in [
            (vec![HEAVY_SENDER; 2], false),
            (vec![LIGHT_SENDER, HEAVY_SENDER], false),
            (vec![LIGHT_SENDER; 241], false),
            (vec![LIGHT_SENDER; 240], true),
            (Vec::new(), true),
        ] {
            let reservation = predictor.reserve_capacity(500, 1000, || senders.clone(), now);
            assert_eq!(reservation.is_some(), is_expected, "{} senders", senders.len());
        }
    }

    #[test]
    fn a_batch_counts_during_its_verification() {
        let now = Instant::now();
        let predictor = create_full_predictor(now);
        let reserve_capacity =
            || predictor.reserve_capacity(100, 850, || vec![HEAVY_SENDER; 100], now);
        let first = reserve_capacity();
        assert!(first.is_some() && reserve_capacity().is_none());
        drop(first);
        assert!(reserve_capacity().is_some());
    }

    /// The durations are literals, so that a change of the documented limit fails this test.
    #[test]
    fn a_refusal_applies_for_1_s() {
        let start = Instant::now();
        let predictor = create_full_predictor(start);
        predictor.record_stale_refusal(start);
        for (age_ms, is_expected) in [(999, true), (1000, false)] {
            let now = start + Duration::from_millis(age_ms);
            let reservation = predictor.reserve_capacity(2, 1000, || vec![HEAVY_SENDER; 2], now);
            assert_eq!([reservation.is_none(), predictor.has_stale_refusal(now)], [is_expected; 2]);
        }
    }
}
