//! The requests that wait for the resolutions of their transactions.
//!
//! A request is woken once for all of its transactions that one block resolves. The table holds at
//! most `max_pending_transactions` ids.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use handoff_engine::Resolution;
use handoff_types::{TransactionId, VerifiedTransaction};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::metrics::Metrics;

/// How many clients may wait for the same transaction.
const MAX_WAITERS_PER_TRANSACTION: usize = 64;
/// The replica refuses a transaction only after it was parsed and verified, which costs about
/// 10 µs. Retries would multiply that, so each refusal pauses the intake of batches for longer.
const PAUSE_PER_REFUSAL: Duration = Duration::from_micros(60);
const MAX_PAUSE: Duration = Duration::from_millis(50);

/// The transactions of one request. They stay submitted if it is dropped.
pub struct Submission {
    pub submitted_at: Instant,
    pub ids: Vec<TransactionId>,
    /// Parallel to `ids`.
    resolutions: Mutex<Vec<Option<Resolution>>>,
    has_changed: Notify,
}

impl Submission {
    /// Returns the resolutions so far, once every transaction that `is_required` has one or at
    /// `timeout` after the submission.
    pub async fn wait_for_resolutions(
        &self,
        timeout: Duration,
        is_required: impl Fn(&TransactionId) -> bool,
    ) -> Vec<Option<Resolution>> {
        let is_complete = || {
            let resolutions = self.resolutions.lock();
            resolutions.iter().zip(&self.ids).all(|(it, id)| it.is_some() || !is_required(id))
        };
        let wait = async {
            while !is_complete() {
                self.has_changed.notified().await;
            }
        };
        tokio::time::timeout_at((self.submitted_at + timeout).into(), wait).await.ok();
        self.resolutions.lock().clone()
    }
}

/// A request, and the index of a transaction in it.
type Waiter = (Weak<Submission>, usize);

struct Waiters {
    submitted_at: Instant,
    first: Waiter,
    others: Vec<Waiter>,
}

pub(crate) struct Submissions {
    max_pending_transactions: usize,
    waiters: Mutex<HashMap<TransactionId, Waiters>>,
    paused_until: Mutex<Instant>,
}

impl Submissions {
    pub fn new(max_pending_transactions: usize) -> Self {
        let paused_until = Mutex::new(Instant::now());
        Self { max_pending_transactions, waiters: Mutex::default(), paused_until }
    }

    /// Whether a batch must be refused unread, because transactions were refused just now.
    pub fn is_paused(&self, now: Instant) -> bool {
        now < *self.paused_until.lock()
    }

    fn record_refusals(&self, refused_count: usize, now: Instant) {
        if refused_count > 0 {
            let (mut until, pause) =
                (self.paused_until.lock(), PAUSE_PER_REFUSAL * refused_count as u32);
            *until = (now.max(*until) + pause).min(now + MAX_PAUSE);
        }
    }

    pub fn is_pending(&self, id: &TransactionId) -> bool {
        self.waiters.lock().contains_key(id)
    }

    pub fn find_submission_time(&self, id: &TransactionId) -> Option<Instant> {
        Some(self.waiters.lock().get(id)?.submitted_at)
    }

    /// Keeps those of `transactions` that the replica must get. Past a limit, a transaction is
    /// [`Resolution::Overloaded`] at once.
    pub fn add_submission(
        &self,
        transactions: &mut Vec<VerifiedTransaction>,
        metrics: &Metrics,
    ) -> Arc<Submission> {
        let submitted_at = Instant::now();
        let submission = Arc::new(Submission {
            submitted_at,
            ids: transactions.iter().map(VerifiedTransaction::get_id).collect(),
            resolutions: Mutex::new(vec![None; transactions.len()]),
            has_changed: Notify::new(),
        });
        let (mut are_new, mut refused_count) = (vec![false; transactions.len()], 0);
        let mut table = self.waiters.lock();
        for (index, id) in submission.ids.iter().enumerate() {
            let waiter = (Arc::downgrade(&submission), index);
            let has_capacity = table.len() < self.max_pending_transactions;
            match table.entry(*id) {
                Entry::Vacant(entry) if has_capacity => {
                    entry.insert(Waiters { submitted_at, first: waiter, others: Vec::new() });
                    are_new[index] = true;
                    continue;
                }
                Entry::Vacant(_) => {}
                Entry::Occupied(entry) => {
                    let others = &mut entry.into_mut().others;
                    others.retain(|(other, _)| other.strong_count() > 0);
                    if others.len() + 1 < MAX_WAITERS_PER_TRANSACTION {
                        others.push(waiter);
                        continue;
                    }
                }
            }
            submission.resolutions.lock()[index] = Some(Resolution::Overloaded);
            refused_count += 1;
        }
        drop(table);
        self.record_refusals(refused_count, submitted_at);
        for _ in 0..refused_count {
            metrics.record_resolution(&Resolution::Overloaded, Duration::ZERO);
        }
        let mut are_new = are_new.into_iter();
        transactions.retain(|_| are_new.next() == Some(true));
        submission
    }

    pub fn resolve_ids(&self, resolutions: &[(TransactionId, Resolution)], metrics: &Metrics) {
        let (now, mut changed) = (Instant::now(), Vec::<Arc<Submission>>::new());
        let mut table = self.waiters.lock();
        let removed: Vec<_> = resolutions.iter().map(|(id, _)| table.remove(id)).collect();
        drop(table);
        let refusals = resolutions.iter().filter(|(_, it)| *it == Resolution::Overloaded);
        self.record_refusals(refusals.count(), now);
        for (waiters, (_, resolution)) in removed.into_iter().zip(resolutions) {
            let Some(Waiters { submitted_at, first, others }) = waiters else { continue };
            metrics.record_resolution(resolution, now.saturating_duration_since(submitted_at));
            for (submission, index) in std::iter::once(first).chain(others) {
                let Some(submission) = submission.upgrade() else { continue };
                submission.resolutions.lock()[index] = Some(*resolution);
                if changed.last().is_none_or(|last| !Arc::ptr_eq(last, &submission)) {
                    changed.push(submission);
                }
            }
        }
        changed.iter().for_each(|submission| submission.has_changed.notify_one());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_refusals_pause_the_intake_and_for_a_bounded_time() {
        let (submissions, metrics) = (Submissions::new(10), Metrics::default());
        let resolve_all = |resolution| {
            submissions.resolve_ids(&[(TransactionId::default(), resolution); 5000], &metrics);
        };
        resolve_all(Resolution::Expired);
        let start = Instant::now();
        assert!(!submissions.is_paused(start));
        resolve_all(Resolution::Overloaded);
        assert!(submissions.is_paused(start + MAX_PAUSE / 2));
        assert!(!submissions.is_paused(Instant::now() + MAX_PAUSE));
    }
}
