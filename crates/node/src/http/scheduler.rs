//! Selects the threads that serve each connection, so that reads never delay a submission.
//!
//! A light load stays on one thread, which costs the fewest wake-ups. Two thread pools start at
//! their first use: one for the submissions of a peak, and one of low priority for the connections
//! that read while reads exceed their share. The unit is the connection, because parsing and
//! refusing a request costs about as much as serving it. `journal/decisions/http-scheduling.md`
//! has the measurements.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::process::{get_thread_cpu_time, lower_thread_priority};

/// Reads may use a tenth of one core at the normal priority.
const READ_SHARE_DIVISOR: u32 = 10;
/// The CPU time of a read, without its blocking jobs.
const READ_COST: Duration = Duration::from_micros(25);
/// A [`Backlog`] of reads above this duration exceeds their share.
const READ_BURST_DURATION: Duration = Duration::from_millis(200);
/// Submissions may use this percentage of the main thread, which leaves it a reserve for bursts.
const SUBMISSION_SHARE_PERCENT: u32 = 80;
const SUBMISSION_BURST_DURATION: Duration = Duration::from_millis(100);
/// The main thread measures its CPU time over this many submissions.
const COST_SAMPLE_LENGTH: u32 = 256;
/// At a low rate, that time is mostly the thread's other work.
const MAX_SUBMISSION_COST: Duration = Duration::from_micros(100);
/// So a share is no longer exceeded at most a second after its load ends.
const MAX_BACKLOG: Duration = Duration::from_millis(1200);
/// A connection's read score falls by this much in a second, and with each submission.
const READ_SCORE_DECAY: f64 = 4.0;
const SUBMISSION_CREDIT: f64 = 8.0;
/// A connection whose read score exceeds this is mainly a reader, until the score has fallen to 0.
const READER_SCORE: f64 = 4.0;
const MAX_READ_SCORE: f64 = 64.0;
const MIN_READ_SCORE: f64 = -256.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Executor {
    Main,
    SubmissionPool,
    ReadPool,
}

/// A leaky bucket of time: the costs that were added, less the time that has passed.
struct Backlog {
    burst_duration: Duration,
    origin: Instant,
    /// From `origin`.
    drained_at_us: AtomicU64,
}

impl Backlog {
    fn new(burst_duration: Duration) -> Self {
        Self { burst_duration, origin: Instant::now(), drained_at_us: AtomicU64::new(0) }
    }

    fn add_cost(&self, cost: Duration, now: Instant) {
        let now_us = (now - self.origin).as_micros() as u64;
        let max_us = now_us + MAX_BACKLOG.as_micros() as u64;
        let add_cost = |time_us: u64| (time_us.max(now_us) + cost.as_micros() as u64).min(max_us);
        self.drained_at_us.update(Ordering::Relaxed, Ordering::Relaxed, add_cost);
    }

    fn is_excessive(&self, now: Instant) -> bool {
        let drained_at = Duration::from_micros(self.drained_at_us.load(Ordering::Relaxed));
        drained_at > now - self.origin + self.burst_duration
    }
}

pub(super) struct Scheduler {
    core_count: usize,
    main: Handle,
    /// `None` if its threads could not start. The pools run until the process ends.
    submission_pool: OnceLock<Option<&'static Runtime>>,
    read_pool: OnceLock<Option<&'static Runtime>>,
    submissions: Backlog,
    /// The main thread's CPU time for each submission, when it last served them.
    submission_cost_us: AtomicU64,
    reads: Backlog,
}

thread_local! {
    /// Only on the main thread: its submissions since the last sample, and its CPU time at that sample.
    static COST_SAMPLE: Cell<Option<(u32, Duration)>> = const { Cell::new(None) };
}

fn start_pool(builder: &mut Builder) -> Option<&'static Runtime> {
    match builder.enable_all().build() {
        Ok(runtime) => Some(Box::leak(Box::new(runtime))),
        Err(error) => {
            tracing::error!(%error, "cannot start further HTTP threads");
            None
        }
    }
}

impl Scheduler {
    /// The current runtime has one thread, and becomes [`Executor::Main`].
    pub fn new(core_count: usize) -> Self {
        COST_SAMPLE.set(Some((0, get_thread_cpu_time())));
        Self {
            core_count,
            main: Handle::current(),
            submission_pool: OnceLock::new(),
            read_pool: OnceLock::new(),
            submissions: Backlog::new(SUBMISSION_BURST_DURATION),
            submission_cost_us: AtomicU64::new(0),
            reads: Backlog::new(READ_BURST_DURATION),
        }
    }

    /// A new thread inherits the priority of its creator, so [`Executor::ReadPool`] must not start
    /// the other pool, or a blocking job on another executor.
    pub fn get_handle(&self, executor: Executor) -> &Handle {
        let pool = match executor {
            Executor::Main => None,
            Executor::SubmissionPool => *self.submission_pool.get_or_init(|| {
                let mut builder = Builder::new_multi_thread();
                start_pool(builder.thread_name("http-submit").worker_threads(self.core_count))
            }),
            Executor::ReadPool => *self.read_pool.get_or_init(|| {
                let mut builder = Builder::new_multi_thread();
                builder.thread_name("http-read").on_thread_start(lower_thread_priority);
                start_pool(builder.worker_threads(self.core_count.div_ceil(2)))
            }),
        };
        pool.map_or(&self.main, Runtime::handle)
    }

    /// The rate that one thread sustains depends on the host, so the cost is measured.
    fn measure_submission_cost(&self) -> Duration {
        COST_SAMPLE.set(COST_SAMPLE.get().map(|(count, previous_time)| {
            if count + 1 < COST_SAMPLE_LENGTH {
                return (count + 1, previous_time);
            }
            let cpu_time = get_thread_cpu_time();
            let cost = ((cpu_time - previous_time) / COST_SAMPLE_LENGTH).min(MAX_SUBMISSION_COST);
            self.submission_cost_us.store(cost.as_micros() as u64, Ordering::Relaxed);
            (0, cpu_time)
        }));
        Duration::from_micros(self.submission_cost_us.load(Ordering::Relaxed))
    }

    pub fn record_read_time(&self, cpu_time: Duration, now: Instant) {
        self.reads.add_cost(cpu_time * READ_SHARE_DIVISOR, now);
    }

    pub fn is_read_share_exceeded(&self) -> bool {
        self.reads.is_excessive(Instant::now())
    }
}

struct State {
    /// The score rises by 1 with each read.
    read_score: f64,
    updated_at: Instant,
    executor: Executor,
}

/// Where one connection runs.
pub(super) struct Schedule {
    scheduler: Arc<Scheduler>,
    state: Mutex<State>,
    /// Whether the socket is still registered with the previous executor.
    pub has_moved: AtomicBool,
}

impl Schedule {
    pub fn new(scheduler: Arc<Scheduler>) -> Arc<Self> {
        let state = State { read_score: 0.0, updated_at: Instant::now(), executor: Executor::Main };
        Arc::new(Self { scheduler, state: Mutex::new(state), has_moved: AtomicBool::new(false) })
    }

    pub fn get_executor(&self) -> Executor {
        self.state.lock().executor
    }

    fn update_score(&self, now: Instant, compute_score: impl FnOnce(f64) -> f64) {
        let state = &mut *self.state.lock();
        let elapsed = now - std::mem::replace(&mut state.updated_at, now);
        let decay = (READ_SCORE_DECAY * elapsed.as_secs_f64()).min(state.read_score.max(0.0));
        state.read_score =
            compute_score(state.read_score - decay).clamp(MIN_READ_SCORE, MAX_READ_SCORE);
        let was_reader = state.executor == Executor::ReadPool;
        let is_reader = state.read_score > if was_reader { 0.0 } else { READER_SCORE };
        let scheduler = &self.scheduler;
        state.executor = if is_reader && scheduler.reads.is_excessive(now) {
            Executor::ReadPool
        } else if scheduler.core_count > 1 && scheduler.submissions.is_excessive(now) {
            Executor::SubmissionPool
        } else {
            Executor::Main
        };
    }

    pub fn record_read(&self, now: Instant) {
        self.scheduler.record_read_time(READ_COST, now);
        self.update_score(now, |score| score + 1.0);
    }

    /// An HTTP/1.1 connection has no other request, so its earlier reads do not count.
    pub fn record_submission(&self, is_multiplexed: bool, now: Instant) {
        let cost = self.scheduler.measure_submission_cost();
        self.scheduler.submissions.add_cost(cost * 100 / SUBMISSION_SHARE_PERCENT, now);
        self.update_score(
            now,
            |score| if is_multiplexed { score - SUBMISSION_CREDIT } else { 0.0 },
        );
    }

    /// Returns the executor for the connection's next task, whose parent runs on `current`.
    fn select_next_executor(&self, current: Executor) -> Executor {
        match (current, self.get_executor()) {
            (Executor::ReadPool, Executor::SubmissionPool) => Executor::Main,
            (_, selected) => selected,
        }
    }

    /// Runs `connection` on `executor`, and moves it whenever a request selects another one.
    pub fn spawn_connection(
        self: Arc<Self>,
        executor: Executor,
        mut connection: Pin<Box<dyn Future<Output = ()> + Send>>,
    ) {
        self.scheduler.get_handle(executor).clone().spawn(async move {
            let run_until_moved = poll_fn(|context| {
                if connection.as_mut().poll(context).is_ready() {
                    return Poll::Ready(None);
                }
                let next = self.select_next_executor(executor);
                if next == executor { Poll::Pending } else { Poll::Ready(Some(next)) }
            });
            if let Some(next) = run_until_moved.await {
                self.has_moved.store(true, Ordering::Relaxed);
                self.spawn_connection(next, connection);
            }
        });
    }
}

/// Starts the tasks of HTTP/2 streams. One poll of a connection may accept thousands of reads, so
/// they go to the read pool ahead of it.
#[derive(Clone)]
pub(super) struct StreamExecutor(pub Arc<Schedule>);

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for StreamExecutor {
    fn execute(&self, stream: F) {
        match self.0.get_executor() {
            Executor::ReadPool => self.0.scheduler.get_handle(Executor::ReadPool).spawn(stream),
            Executor::Main | Executor::SubmissionPool => tokio::spawn(stream),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_schedules<const COUNT: usize>(core_count: usize) -> [Arc<Schedule>; COUNT] {
        let scheduler = Arc::new(Scheduler::new(core_count));
        // A submission has a fixed cost, so one thread serves 32,000 a second.
        COST_SAMPLE.set(None);
        scheduler.submission_cost_us.store(25, Ordering::Relaxed);
        [(); COUNT].map(|()| Schedule::new(scheduler.clone()))
    }

    #[tokio::test]
    async fn only_frequent_readers_move_to_the_read_pool_and_only_during_a_flood() {
        let ([flooder, health_checker, wallet], now) = (create_schedules(4), Instant::now());
        (0..700).for_each(|_| flooder.record_read(now));
        assert_eq!(flooder.get_executor(), Executor::Main);
        for second in 0..20 {
            let now = now + Duration::from_secs(second);
            (0..5000).for_each(|_| flooder.record_read(now));
            health_checker.record_read(now);
            for _ in 0..10 {
                wallet.record_submission(true, now);
                (0..7).for_each(|_| wallet.record_read(now));
            }
            let executors = [&flooder, &health_checker, &wallet].map(|each| each.get_executor());
            assert_eq!(executors, [Executor::ReadPool, Executor::Main, Executor::Main]);
        }
        flooder.record_read(now + Duration::from_millis(20_001));
        assert_eq!(flooder.get_executor(), Executor::Main);
    }

    #[tokio::test]
    async fn a_submission_ends_the_low_priority_unless_other_streams_keep_reading() {
        let ([connection], now) = (create_schedules(4), Instant::now());
        for (is_multiplexed, expected) in [(false, Executor::Main), (true, Executor::ReadPool)] {
            (0..5000).for_each(|_| connection.record_read(now));
            connection.record_submission(is_multiplexed, now);
            assert_eq!(connection.get_executor(), expected);
        }
        (0..7).for_each(|_| connection.record_submission(true, now));
        assert_eq!(connection.get_executor(), Executor::Main);
    }

    #[tokio::test]
    async fn the_cost_of_a_submission_is_the_cpu_time_of_the_main_thread() {
        let scheduler = Scheduler::new(4);
        let end = get_thread_cpu_time() + Duration::from_micros(40) * COST_SAMPLE_LENGTH;
        while get_thread_cpu_time() < end {}
        let cost = (0..COST_SAMPLE_LENGTH).map(|_| scheduler.measure_submission_cost()).max();
        assert!(cost >= Some(Duration::from_micros(40)), "{cost:?}");
    }

    #[tokio::test]
    async fn only_a_peak_on_several_cores_uses_the_submission_pool() {
        for (core_count, rate, expected) in [
            (4, 30_000, Executor::Main),
            (4, 60_000, Executor::SubmissionPool),
            (1, 60_000, Executor::Main),
        ] {
            let ([connection], start) = (create_schedules(core_count), Instant::now());
            for index in 0..rate {
                connection.record_submission(true, start + Duration::from_secs(1) * index / rate);
            }
            assert_eq!(connection.get_executor(), expected, "{core_count} cores at {rate}/s");
        }
    }
}
