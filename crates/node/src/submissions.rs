//! The requests that wait for the admissions and the resolutions of their transactions.
//!
//! Each submission gets its own decision from the payload actor. Only an admitted one then shares
//! the resolution of its id, so the table of ids equals the payload actor's pending transactions.
//! A request is woken only when all of its transactions have reached the stage that it awaits.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use handoff_engine::{Admission, Resolution};
use handoff_types::TransactionId;
use parking_lot::Mutex;
use smallvec::{SmallVec, smallvec};
use tokio::sync::Notify;

use crate::metrics::Metrics;
use crate::refusal_predictor::RefusalPredictor;

/// How many clients may wait for the same transaction.
const MAX_WAITERS_PER_TRANSACTION: usize = 64;
/// How many transactions may wait for their admission, including those of abandoned requests.
const MAX_UNDECIDED_COUNT: usize = 32_768;
/// A refused client returns after this fraction of the backlog has left, so the queue never empties.
const RETRY_DELAY_DIVISOR: u32 = 4;
/// A queue is full once a transfer has waited this long for credit. A greater age shows a stall, and not
/// how long the queue will take to drain.
const MAX_DRAIN_DURATION: Duration = Duration::from_secs(1);

/// What is known of one transaction of a request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SubmissionState {
    Undecided,
    Admitted,
    Resolved(Resolution),
}

/// What a request waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Admission,
    Resolution,
}

struct Progress {
    /// Parallel to [`Submission::ids`].
    states: SmallVec<[SubmissionState; 1]>,
    /// The number of `states` that have yet to reach each [`Stage`].
    remaining_counts: [usize; 2],
    awaited_stage: Stage,
}

impl Progress {
    fn set_state(&mut self, index: usize, state: SubmissionState) {
        let count_stages = |state: &_| match state {
            SubmissionState::Undecided => 0,
            SubmissionState::Admitted => 1,
            SubmissionState::Resolved(_) => 2,
        };
        let reached_stages = count_stages(&self.states[index])..count_stages(&state);
        self.remaining_counts[reached_stages].iter_mut().for_each(|count| *count -= 1);
        self.states[index] = state;
    }

    fn is_complete(&self) -> bool {
        self.remaining_counts[self.awaited_stage as usize] == 0
    }
}

/// The transactions of one request. They stay submitted if it is dropped.
pub struct Submission {
    pub submitted_at: Instant,
    pub ids: Vec<TransactionId>,
    progress: Mutex<Progress>,
    completion: Notify,
}

impl Submission {
    pub(crate) fn new(ids: Vec<TransactionId>) -> Arc<Self> {
        let states = smallvec![SubmissionState::Undecided; ids.len()];
        let progress = Mutex::new(Progress {
            states,
            remaining_counts: [ids.len(); 2],
            awaited_stage: Stage::Resolution,
        });
        Arc::new(Self { submitted_at: Instant::now(), ids, progress, completion: Notify::new() })
    }

    pub fn get_state(&self, index: usize) -> SubmissionState {
        self.progress.lock().states[index].clone()
    }

    pub fn get_states(&self) -> Vec<SubmissionState> {
        self.progress.lock().states.to_vec()
    }

    /// Returns once every transaction has reached `stage`, or at `timeout` after the submission.
    pub async fn wait_for_stage(&self, stage: Stage, timeout: Duration) {
        self.progress.lock().awaited_stage = stage;
        let is_complete = || self.progress.lock().is_complete();
        let wait = async {
            while !is_complete() {
                self.completion.notified().await;
            }
        };
        tokio::time::timeout_at((self.submitted_at + timeout).into(), wait).await.ok();
    }
}

/// New states, in runs for the same submission. They are set after the tables' locks are released.
#[derive(Default)]
struct StateChanges {
    /// Each run's submission, and its end in `states`.
    runs: Vec<(Weak<Submission>, usize)>,
    states: Vec<(usize, SubmissionState)>,
}

impl StateChanges {
    fn add_change(&mut self, (submission, index): &Waiter, state: SubmissionState) {
        self.states.push((*index, state));
        match self.runs.last_mut() {
            Some((last, end)) if last.ptr_eq(submission) => *end += 1,
            _ => self.runs.push((submission.clone(), self.states.len())),
        }
    }

    /// Sets the states, and wakes the submissions that this completes.
    fn apply_changes(self) {
        let mut start = 0;
        for (submission, end) in self.runs {
            let states = &self.states[std::mem::replace(&mut start, end)..end];
            let Some(submission) = submission.upgrade() else { continue };
            let mut progress = submission.progress.lock();
            states.iter().for_each(|(index, state)| progress.set_state(*index, state.clone()));
            let is_complete = progress.is_complete();
            drop(progress);
            if is_complete {
                submission.completion.notify_one();
            }
        }
    }
}

/// A request, and the index of a transaction in it.
type Waiter = (Weak<Submission>, usize);

struct Waiters {
    submitted_at: Instant,
    /// Almost every transaction has one request, which thus needs no allocation.
    requests: SmallVec<[Waiter; 1]>,
}

#[derive(Default)]
struct UndecidedTransactions {
    next_sequence: u64,
    count: usize,
    /// Each request by the [`Admission::sequence`] of its first transaction, with its part of `count`.
    requests: BTreeMap<u64, (Arc<Submission>, usize)>,
}

#[derive(Default)]
pub(crate) struct Submissions {
    pub refusal_predictor: RefusalPredictor,
    undecided: Mutex<UndecidedTransactions>,
    waiters: Mutex<HashMap<TransactionId, Waiters>>,
    /// When the oldest transaction of the last commit was submitted, or the first one since the
    /// queue was empty. It is `None` while the queue is empty.
    backlog_start: Mutex<Option<Instant>>,
}

impl Submissions {
    /// The age of a queue's oldest item is also the time in which that queue drains.
    pub fn estimate_retry_delay(&self) -> Duration {
        let age = self.backlog_start.lock().map_or(Duration::ZERO, |start| start.elapsed());
        age.min(MAX_DRAIN_DURATION) / RETRY_DELAY_DIVISOR
    }

    /// Counts the transactions that are undecided or pending.
    pub fn count_unresolved(&self) -> usize {
        let undecided = self.undecided.lock();
        undecided.count + self.waiters.lock().len()
    }

    pub fn is_pending(&self, id: &TransactionId) -> bool {
        self.waiters.lock().contains_key(id)
    }

    pub fn find_submission_time(&self, id: &TransactionId) -> Option<Instant> {
        Some(self.waiters.lock().get(id)?.submitted_at)
    }

    /// Calls [`Submissions::add_submissions`] with one new submission.
    pub fn add_submission(
        &self,
        ids: Vec<TransactionId>,
        post_transactions: impl FnOnce(),
        metrics: &Metrics,
    ) -> Arc<Submission> {
        let submission = Submission::new(ids);
        self.add_submissions(std::slice::from_ref(&submission), post_transactions, metrics);
        submission
    }

    /// Calls `post_transactions`, which must send those of `submissions` to the payload actor. Past
    /// [`MAX_UNDECIDED_COUNT`], all are instead [`Resolution::Overloaded`] at once.
    pub fn add_submissions(
        &self,
        submissions: &[Arc<Submission>],
        post_transactions: impl FnOnce(),
        metrics: &Metrics,
    ) {
        let added_count: usize = submissions.iter().map(|submission| submission.ids.len()).sum();
        let UndecidedTransactions { next_sequence, count, requests } = &mut *self.undecided.lock();
        if *count + added_count > MAX_UNDECIDED_COUNT {
            let state = SubmissionState::Resolved(Resolution::Overloaded);
            for submission in submissions {
                let mut progress = submission.progress.lock();
                (0..submission.ids.len())
                    .for_each(|index| progress.set_state(index, state.clone()));
            }
            return metrics
                .record_resolutions(std::iter::repeat_n(&Resolution::Overloaded, added_count));
        }
        *count += added_count;
        for submission in submissions.iter().filter(|submission| !submission.ids.is_empty()) {
            requests.insert(*next_sequence, (submission.clone(), submission.ids.len()));
            *next_sequence += submission.ids.len() as u64;
        }
        // Posting under the lock gives the payload actor the same sequence numbers.
        post_transactions();
    }

    pub fn record_admissions(&self, mut admissions: &[Admission], metrics: &Metrics) {
        let (now, mut changes) = (Instant::now(), StateChanges::default());
        let (mut undecided, mut table) = (self.undecided.lock(), self.waiters.lock());
        undecided.count -= admissions.len();
        while let Some(first) = admissions.first() {
            let request = undecided.requests.range_mut(..=first.sequence).next_back();
            let (&start, (submission, undecided_count)) =
                request.expect("the request is undecided");
            let sequences = start..start + submission.ids.len() as u64;
            let run = admissions.iter().take_while(|other| sequences.contains(&other.sequence));
            let run = admissions.split_off(..run.count()).filter(|run| !run.is_empty());
            let run = run.expect("each submission is decided once");
            let mut waiter = (Arc::downgrade(submission), 0);
            // An atomic operation after an insertion would wait for that insertion's cache miss.
            let references: SmallVec<[_; 1]> = smallvec![waiter.0.clone(); run.len()];
            for (Admission { sequence, id, result }, reference) in
                run.iter().cloned().zip(references)
            {
                waiter.1 = (sequence - start) as usize;
                assert_eq!(submission.ids[waiter.1], id, "submission {sequence} has two ids");
                let result = result.and_then(|()| {
                    add_waiter(table.entry(id), (reference, waiter.1), submission.submitted_at)
                });
                let state =
                    result.map_or_else(SubmissionState::Resolved, |()| SubmissionState::Admitted);
                changes.add_change(&waiter, state);
            }
            if submission.ids.len() > 1
                && run.iter().any(|other| other.result == Err(Resolution::Stale))
            {
                self.refusal_predictor.record_stale_refusal(now);
            }
            *undecided_count -= run.len();
            if *undecided_count == 0 {
                undecided.requests.remove(&start);
            }
        }
        if !table.is_empty() {
            self.backlog_start.lock().get_or_insert(now);
        }
        drop((undecided, table));
        metrics.record_resolutions(changes.states.iter().filter_map(|(_, state)| match state {
            SubmissionState::Resolved(resolution) => Some(resolution),
            _ => None,
        }));
        changes.apply_changes();
    }

    pub fn resolve_ids<'a>(
        &self,
        resolutions: &'a [(TransactionId, Resolution)],
        metrics: &Metrics,
    ) {
        let (now, mut changes) = (Instant::now(), StateChanges::default());
        let (mut table, mut oldest_commit) = (self.waiters.lock(), None::<Instant>);
        // This pass has no atomic operation, so that the table's cache misses overlap.
        let take_waiters = |(id, resolution): &'a (TransactionId, Resolution)| match resolution {
            Resolution::Stale => table.get_mut(id).map(|Waiters { submitted_at, requests }| {
                (
                    Waiters { submitted_at: *submitted_at, requests: std::mem::take(requests) },
                    resolution,
                )
            }),
            _ => Some((table.remove(id)?, resolution)),
        };
        let resolved = Vec::from_iter(resolutions.iter().filter_map(take_waiters));
        metrics.record_resolutions(resolved.iter().map(|(_, resolution)| *resolution));
        for (Waiters { submitted_at, requests }, resolution) in resolved {
            if matches!(resolution, Resolution::Committed { .. }) {
                metrics.record_commit_latency(now.saturating_duration_since(submitted_at));
                oldest_commit = Some(oldest_commit.unwrap_or(now).min(submitted_at));
            }
            for waiter in requests {
                changes.add_change(&waiter, SubmissionState::Resolved(resolution.clone()));
            }
        }
        let mut backlog_start = self.backlog_start.lock();
        *backlog_start = oldest_commit.or(*backlog_start).filter(|_| !table.is_empty());
        drop((table, backlog_start));
        changes.apply_changes();
    }
}

fn add_waiter(
    entry: Entry<TransactionId, Waiters>,
    waiter: Waiter,
    submitted_at: Instant,
) -> Result<(), Resolution> {
    let Waiters { requests, .. } =
        entry.or_insert_with(|| Waiters { submitted_at, requests: SmallVec::new() });
    requests.retain(|(other, _)| other.strong_count() > 0);
    if requests.len() == MAX_WAITERS_PER_TRANSACTION {
        return Err(Resolution::SenderOverloaded);
    }
    requests.push(waiter);
    Ok(())
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::SubmissionState::{Admitted, Resolved, Undecided};
    use super::*;

    const ID: TransactionId = TransactionId([1; 32]);

    #[derive(Default)]
    struct Fixture {
        submissions: Submissions,
        metrics: Metrics,
    }

    impl Fixture {
        fn submit_copies(&self, count: usize) -> Arc<Submission> {
            self.submissions.add_submission(vec![ID; count], || {}, &self.metrics)
        }

        fn decide_range(&self, sequences: std::ops::Range<u64>, result: Result<(), Resolution>) {
            let admissions =
                sequences.map(|sequence| Admission { sequence, id: ID, result: result.clone() });
            self.submissions.record_admissions(&Vec::from_iter(admissions), &self.metrics);
        }
    }

    #[test]
    fn a_transaction_is_pending_from_its_admission_and_while_the_node_is_stale() {
        let fixture = Fixture::default();
        let submission = fixture.submit_copies(1);
        let get_state = || (submission.get_state(0), fixture.submissions.is_pending(&ID));
        assert_eq!(get_state(), (Undecided, false));
        fixture.decide_range(0..1, Ok(()));
        assert_eq!(get_state(), (Admitted, true));
        fixture.submissions.resolve_ids(&[(ID, Resolution::Stale)], &fixture.metrics);
        assert_eq!(get_state(), (Resolved(Resolution::Stale), true));
        fixture.submissions.resolve_ids(&[(ID, Resolution::Expired)], &fixture.metrics);
        assert!(!fixture.submissions.is_pending(&ID));
    }

    #[test]
    fn the_retry_delay_grows_while_a_transaction_is_pending() {
        let fixture = Fixture::default();
        fixture.submit_copies(1);
        fixture.decide_range(0..1, Ok(()));
        std::thread::sleep(Duration::from_millis(8));
        assert!(fixture.submissions.estimate_retry_delay() >= Duration::from_millis(2));
        fixture.submissions.resolve_ids(&[(ID, Resolution::Expired)], &fixture.metrics);
        assert_eq!(fixture.submissions.estimate_retry_delay(), Duration::ZERO);
    }

    #[test]
    fn the_retry_delay_does_not_grow_with_a_stall() {
        let fixture = Fixture::default();
        *fixture.submissions.backlog_start.lock() = Some(Instant::now() - Duration::from_secs(12));
        assert_eq!(fixture.submissions.estimate_retry_delay(), Duration::from_millis(250));
    }

    #[test]
    fn a_resubmission_does_not_share_an_earlier_refusal() {
        let fixture = Fixture::default();
        let submissions = [(); 2].map(|()| fixture.submit_copies(1));
        fixture.decide_range(1..2, Ok(()));
        fixture.decide_range(0..1, Err(Resolution::ExpiryTooFar));
        let states = submissions.map(|submission| submission.get_state(0));
        assert_eq!(states, [Resolved(Resolution::ExpiryTooFar), Admitted]);
        assert!(fixture.submissions.is_pending(&ID));
    }

    #[test]
    fn abandoned_submissions_count_until_they_are_decided() {
        let fixture = Fixture::default();
        fixture.submit_copies(MAX_UNDECIDED_COUNT);
        let submit_copy = || fixture.submit_copies(1).get_state(0);
        assert_eq!(submit_copy(), Resolved(Resolution::Overloaded));
        fixture.decide_range(0..1, Ok(()));
        assert_eq!(submit_copy(), Undecided);
    }

    #[test]
    fn only_the_stale_refusal_of_a_batch_stops_the_verification_of_others() {
        let (fixture, start) = (Fixture::default(), Instant::now());
        let has_stale_refusal = || fixture.submissions.refusal_predictor.has_stale_refusal(start);
        let _submissions = [100, 100, 1, 2].map(|count| fixture.submit_copies(count));
        fixture.decide_range(0..100, Err(Resolution::Expired));
        // All but `MAX_WAITERS_PER_TRANSACTION` of these copies are refused.
        fixture.decide_range(100..200, Ok(()));
        fixture.decide_range(200..201, Err(Resolution::Stale));
        assert!(!has_stale_refusal());
        fixture.decide_range(201..203, Err(Resolution::Stale));
        assert!(has_stale_refusal());
    }

    #[tokio::test]
    async fn a_request_is_complete_once_its_last_transaction_reaches_the_stage() {
        let fixture = Fixture::default();
        let submissions = [0, 3, 2].map(|count| fixture.submit_copies(count));
        let list_complete = |stage| {
            let wait = |submission: &Arc<Submission>| {
                submission.wait_for_stage(stage, Duration::from_secs(600)).now_or_never()
            };
            submissions.each_ref().map(|submission| wait(submission).is_some())
        };
        fixture.decide_range(1..5, Ok(()));
        assert_eq!(list_complete(Stage::Admission), [true, false, true]);
        fixture.decide_range(0..1, Err(Resolution::Expired));
        assert_eq!(list_complete(Stage::Admission), [true; 3]);
        assert_eq!(list_complete(Stage::Resolution), [true, false, false]);
        assert_eq!(fixture.submissions.count_unresolved(), 1);
        fixture.submissions.resolve_ids(&[(ID, Resolution::Expired)], &fixture.metrics);
        assert_eq!(list_complete(Stage::Resolution), [true; 3]);
    }
}
