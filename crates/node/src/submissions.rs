//! The requests that wait for the admissions and the resolutions of their transactions.
//!
//! Each submission gets its own decision from the payload actor. Only an admitted one then shares
//! the resolution of its id, so the table of ids equals the payload actor's pending transactions.
//! A request is woken only when all of its transactions have reached the stage that it awaits.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use handoff_engine::{Admission, Resolution};
use handoff_types::TransactionId;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::metrics::Metrics;

/// How many clients may wait for the same transaction.
const MAX_WAITERS_PER_TRANSACTION: usize = 64;
/// How many transactions may wait for their admission, including those of abandoned requests.
const MAX_UNDECIDED_COUNT: usize = 32_768;
/// A transaction is refused only after it was parsed and verified. Retries would multiply that work
/// and slow the commits that make room, so a refusal pauses the verification of whole batches until
/// this fraction of the pending transactions has left. Meanwhile, batches are submitted in parts.
const DRAINED_SHARE_DIVISOR: usize = 8;
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// The pause follows the work that the refused request cost. A single submission causes none.
const PAUSE_PER_TRANSACTION: Duration = Duration::from_millis(10);
/// A refused client returns after this fraction of the backlog has left, so the queue never empties.
const RETRY_DELAY_DIVISOR: u32 = 4;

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
    states: Vec<SubmissionState>,
    awaited_stage: Stage,
}

impl Progress {
    fn is_complete(&self) -> bool {
        self.states.iter().all(|state| match state {
            SubmissionState::Undecided => false,
            SubmissionState::Admitted => self.awaited_stage == Stage::Admission,
            SubmissionState::Resolved(_) => true,
        })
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
        let states = vec![SubmissionState::Undecided; ids.len()];
        let progress = Mutex::new(Progress { states, awaited_stage: Stage::Resolution });
        Arc::new(Self { submitted_at: Instant::now(), ids, progress, completion: Notify::new() })
    }

    pub fn get_states(&self) -> Vec<SubmissionState> {
        self.progress.lock().states.clone()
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

/// Sets the state at each index, and wakes the submissions that this completes.
fn set_states(changes: &[(Arc<Submission>, usize, SubmissionState)]) {
    for changes in changes.chunk_by(|(first, ..), (second, ..)| Arc::ptr_eq(first, second)) {
        let submission = &changes[0].0;
        let mut progress = submission.progress.lock();
        changes.iter().for_each(|(_, index, state)| progress.states[*index] = state.clone());
        let is_complete = progress.is_complete();
        drop(progress);
        if is_complete {
            submission.completion.notify_one();
        }
    }
}

struct Waiters {
    submitted_at: Instant,
    /// Each request, with the index of the transaction in it.
    requests: Vec<(Weak<Submission>, usize)>,
}

#[derive(Default)]
struct UndecidedTransactions {
    next_sequence: u64,
    /// The request and the index for each [`Admission::sequence`].
    requests: BTreeMap<u64, (Arc<Submission>, usize)>,
}

#[derive(Clone)]
struct Pause {
    cause: Resolution,
    expires_at: Instant,
    /// The pause ends early once at most this many transactions are pending.
    target_pending_count: usize,
}

#[derive(Default)]
pub(crate) struct Submissions {
    undecided: Mutex<UndecidedTransactions>,
    waiters: Mutex<HashMap<TransactionId, Waiters>>,
    pause: Mutex<Option<Pause>>,
    /// When the oldest transaction of the last commit was submitted, or the first one since the
    /// queue was empty. It is `None` while the queue is empty.
    backlog_start: Mutex<Option<Instant>>,
}

impl Submissions {
    /// During a pause, returns the refusal that other transactions got just now.
    pub fn find_pause_cause(&self, now: Instant) -> Option<Resolution> {
        self.pause
            .lock()
            .as_ref()
            .filter(|pause| now < pause.expires_at)
            .map(|pause| pause.cause.clone())
    }

    /// The age of a queue's oldest item is also the time in which that queue drains.
    pub fn estimate_retry_delay(&self) -> Duration {
        self.backlog_start.lock().map_or(Duration::ZERO, |start| start.elapsed())
            / RETRY_DELAY_DIVISOR
    }

    fn record_refusal(
        &self,
        cause: Resolution,
        submission: &Submission,
        pending_count: usize,
        now: Instant,
    ) {
        let request_length = submission.ids.len();
        // Any other refusal is specific to its sender or its transaction.
        if request_length > 1 && matches!(cause, Resolution::Overloaded | Resolution::Stale) {
            let target_pending_count = pending_count - pending_count / DRAINED_SHARE_DIVISOR;
            let duration = PAUSE_PER_TRANSACTION * (request_length as u32 - 1);
            let pause = &mut *self.pause.lock();
            // The refusal of a small batch must not shorten a pause.
            let expires_at = pause
                .as_ref()
                .map_or(now, |pause| pause.expires_at)
                .max(now + duration.min(MAX_PAUSE));
            *pause = Some(Pause { cause, expires_at, target_pending_count });
        }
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
        let count: usize = submissions.iter().map(|submission| submission.ids.len()).sum();
        let UndecidedTransactions { next_sequence, requests } = &mut *self.undecided.lock();
        if requests.len() + count > MAX_UNDECIDED_COUNT {
            let (cause, pending_count) = (Resolution::Overloaded, self.waiters.lock().len());
            for submission in submissions {
                for state in &mut submission.progress.lock().states {
                    *state = SubmissionState::Resolved(cause.clone());
                    metrics.record_resolution(&cause, Duration::ZERO);
                }
                self.record_refusal(
                    cause.clone(),
                    submission,
                    pending_count,
                    submission.submitted_at,
                );
            }
            return;
        }
        for submission in submissions {
            for index in 0..submission.ids.len() {
                requests.insert(*next_sequence, (submission.clone(), index));
                *next_sequence += 1;
            }
        }
        // Posting under the lock gives the payload actor the same sequence numbers.
        post_transactions();
    }

    pub fn record_admissions(&self, admissions: &[Admission], metrics: &Metrics) {
        let (now, mut changes) = (Instant::now(), Vec::with_capacity(admissions.len()));
        let (mut undecided, mut table) = (self.undecided.lock(), self.waiters.lock());
        for Admission { sequence, id, result } in admissions.iter().cloned() {
            let (submission, index) =
                undecided.requests.remove(&sequence).expect("each submission is decided once");
            assert_eq!(submission.ids[index], id, "submission {sequence} has two ids");
            let state = match result.and_then(|()| add_waiter(table.entry(id), &submission, index))
            {
                Ok(()) => SubmissionState::Admitted,
                Err(resolution) => {
                    self.record_refusal(resolution.clone(), &submission, table.len(), now);
                    metrics.record_resolution(&resolution, Duration::ZERO);
                    SubmissionState::Resolved(resolution)
                }
            };
            changes.push((submission, index, state));
        }
        if !table.is_empty() {
            self.backlog_start.lock().get_or_insert(now);
        }
        drop((undecided, table));
        set_states(&changes);
    }

    pub fn resolve_ids(&self, resolutions: &[(TransactionId, Resolution)], metrics: &Metrics) {
        let (now, mut changes) = (Instant::now(), Vec::with_capacity(resolutions.len()));
        let (mut table, mut oldest_commit) = (self.waiters.lock(), None::<Instant>);
        for (id, resolution) in resolutions.iter().cloned() {
            let Entry::Occupied(mut entry) = table.entry(id) else { continue };
            let Waiters { submitted_at, requests } = entry.get_mut();
            metrics.record_resolution(&resolution, now.saturating_duration_since(*submitted_at));
            if matches!(resolution, Resolution::Committed { .. }) {
                oldest_commit = Some(oldest_commit.unwrap_or(now).min(*submitted_at));
            }
            changes.extend(requests.drain(..).filter_map(|(submission, index)| {
                Some((submission.upgrade()?, index, SubmissionState::Resolved(resolution.clone())))
            }));
            if resolution != Resolution::Stale {
                entry.remove();
            }
        }
        self.pause.lock().take_if(|pause| table.len() <= pause.target_pending_count);
        let mut backlog_start = self.backlog_start.lock();
        *backlog_start = oldest_commit.or(*backlog_start).filter(|_| !table.is_empty());
        drop((table, backlog_start));
        set_states(&changes);
    }
}

fn add_waiter(
    entry: Entry<TransactionId, Waiters>,
    submission: &Arc<Submission>,
    index: usize,
) -> Result<(), Resolution> {
    let submitted_at = submission.submitted_at;
    let Waiters { requests, .. } =
        entry.or_insert_with(|| Waiters { submitted_at, requests: Vec::with_capacity(1) });
    requests.retain(|(other, _)| other.strong_count() > 0);
    if requests.len() == MAX_WAITERS_PER_TRANSACTION {
        return Err(Resolution::SenderOverloaded);
    }
    requests.push((Arc::downgrade(submission), index));
    Ok(())
}

#[cfg(test)]
mod tests {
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
        let get_state =
            || (submission.get_states()[0].clone(), fixture.submissions.is_pending(&ID));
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
    fn a_resubmission_does_not_share_an_earlier_refusal() {
        let fixture = Fixture::default();
        let submissions = [(); 2].map(|()| fixture.submit_copies(1));
        fixture.decide_range(1..2, Ok(()));
        fixture.decide_range(0..1, Err(Resolution::ExpiryTooFar));
        let states = submissions.map(|submission| submission.get_states()[0].clone());
        assert_eq!(states, [Resolved(Resolution::ExpiryTooFar), Admitted]);
        assert!(fixture.submissions.is_pending(&ID));
    }

    #[test]
    fn abandoned_submissions_count_until_they_are_decided() {
        let fixture = Fixture::default();
        fixture.submit_copies(MAX_UNDECIDED_COUNT);
        let submit_copy = || fixture.submit_copies(1).get_states()[0].clone();
        assert_eq!(submit_copy(), Resolved(Resolution::Overloaded));
        fixture.decide_range(0..1, Ok(()));
        assert_eq!(submit_copy(), Undecided);
    }

    #[test]
    fn only_refusals_pause_the_intake_and_for_a_bounded_time() {
        let (fixture, start) = (Fixture::default(), Instant::now());
        let find_cause = |now| fixture.submissions.find_pause_cause(now);
        let _submissions = [(); 100].map(|()| fixture.submit_copies(100));
        fixture.decide_range(0..2500, Err(Resolution::Expired));
        // All but `MAX_WAITERS_PER_TRANSACTION` of these copies are refused.
        fixture.decide_range(2500..5000, Ok(()));
        assert_eq!(find_cause(start), None);
        fixture.decide_range(5000..10_000, Err(Resolution::Overloaded));
        assert_eq!(find_cause(start + MAX_PAUSE / 2), Some(Resolution::Overloaded));
        assert_eq!(find_cause(Instant::now() + MAX_PAUSE), None);
    }

    /// The durations are literals, so that a change of the documented limits fails this test.
    #[test]
    fn a_pause_lasts_10_ms_for_each_transaction_after_the_first_and_at_most_1_s() {
        for (batch_length, expected_ms) in [(2, 10), (6, 50), (100, 990), (1000, 1000)] {
            let (fixture, now) = (Fixture::default(), Instant::now());
            let (submissions, cause) = (&fixture.submissions, Resolution::Overloaded);
            let submission = fixture.submit_copies(batch_length);
            for _ in 0..5000 {
                submissions.record_refusal(cause.clone(), &submission, 0, now);
            }
            let causes = [expected_ms - 1, expected_ms]
                .map(|age_ms| submissions.find_pause_cause(now + Duration::from_millis(age_ms)));
            assert_eq!(causes, [Some(cause), None], "batch_length is {batch_length}");
        }
    }

    #[test]
    fn a_refused_small_batch_does_not_shorten_a_pause() {
        let (fixture, start) = (Fixture::default(), Instant::now());
        let _submissions = [1000, 2].map(|count| fixture.submit_copies(count));
        fixture.decide_range(0..1002, Err(Resolution::Overloaded));
        let cause = fixture.submissions.find_pause_cause(start + MAX_PAUSE / 2);
        assert_eq!(cause, Some(Resolution::Overloaded));
    }

    #[test]
    fn a_refused_single_submission_pauses_no_batch() {
        for cause in [Resolution::Overloaded, Resolution::Stale] {
            let fixture = Fixture::default();
            fixture.submit_copies(1);
            fixture.decide_range(0..1, Err(cause));
            assert_eq!(fixture.submissions.find_pause_cause(Instant::now()), None);
        }
    }

    #[test]
    fn a_pause_lasts_until_the_queue_has_room() {
        for cause in [Resolution::Overloaded, Resolution::Stale] {
            let (Fixture { submissions, metrics }, start) = (Fixture::default(), Instant::now());
            let ids = Vec::from_iter((0..=80).map(|byte| TransactionId([byte; 32])));
            submissions.add_submission(ids.clone(), || {}, &metrics);
            let admissions = (0..).zip(&ids).map(|(sequence, &id)| Admission {
                sequence,
                id,
                result: if sequence < 80 { Ok(()) } else { Err(cause.clone()) },
            });
            submissions.record_admissions(&Vec::from_iter(admissions), &metrics);
            for id in &ids[..80 / DRAINED_SHARE_DIVISOR] {
                assert_eq!(
                    submissions.find_pause_cause(start + MAX_PAUSE / 2),
                    Some(cause.clone())
                );
                submissions.resolve_ids(&[(*id, Resolution::Expired)], &metrics);
            }
            assert_eq!(submissions.find_pause_cause(start), None);
        }
    }
}
