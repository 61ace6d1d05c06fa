//! The classes of requests. Each has its own limits, so that a flood of one refuses no other.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use axum::http::Method;
use handoff_api::ErrorCode;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::request::Query;
use super::scheduler::Executor;
use super::{Api, Error, Result};
use crate::process::get_thread_cpu_time;

/// A job is refused at once if it would wait longer than this for a blocking thread.
const JOB_QUEUE_TIMEOUT: Duration = Duration::from_secs(1);
/// The mean duration of a job follows each new one by this fraction.
const DURATION_SMOOTHING_DIVISOR: u64 = 16;
/// For the entries that the requests of one class have read and not yet encoded.
const MAX_HELD_PAGE_BYTES: usize = 64 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RequestClass {
    Submission,
    /// The status of a transaction id.
    LookUp,
    /// A request with `wait_ms`, or the work that all of those share.
    Stream,
    Read,
}

tokio::task_local! {
    pub(super) static REQUEST_CLASS: RequestClass;
}

impl RequestClass {
    pub fn classify_request(method: &Method, path: &str, query: &Query) -> Self {
        if method == Method::POST {
            Self::Submission
        } else if !query.get_poll_timeout().is_zero() {
            Self::Stream
        } else if path.starts_with("/v1/transactions/") {
            Self::LookUp
        } else {
            Self::Read
        }
    }

    /// Returns the class of the request that the current task serves.
    pub fn get_current() -> Self {
        REQUEST_CLASS.try_get().unwrap_or(Self::Stream)
    }
}

/// A counted resource. Past its capacity, a request is refused at once.
#[derive(Clone)]
pub(super) struct Limit {
    name: &'static str,
    capacity: usize,
    semaphore: Arc<Semaphore>,
}

impl Limit {
    pub fn new(name: &'static str, capacity: usize) -> Self {
        Self { name, capacity, semaphore: Arc::new(Semaphore::new(capacity)) }
    }

    pub fn acquire_permits(&self, count: usize) -> Result<OwnedSemaphorePermit> {
        let count = u32::try_from(count).unwrap_or(u32::MAX);
        self.semaphore.clone().try_acquire_many_owned(count).map_err(|_| self.describe_overload())
    }

    pub fn check_capacity(&self, count: usize) -> Result<()> {
        let has_capacity = self.semaphore.available_permits() >= count;
        has_capacity.then_some(()).ok_or_else(|| self.describe_overload())
    }

    pub fn describe_overload(&self) -> Error {
        let Self { name, capacity, .. } = self;
        Error::new(ErrorCode::Overloaded, format!("this node is at its limit of {capacity} {name}"))
    }
}

/// The right to one blocking thread. A job shares it, since it may outlive its request.
pub(super) type ThreadPermit = Arc<OwnedSemaphorePermit>;

/// The blocking threads of one class, and the jobs that wait for them.
pub(super) struct JobQueue {
    threads: Limit,
    waiting_count: AtomicUsize,
    mean_duration_us: AtomicU64,
}

/// Counts a job as waiting until this is dropped.
struct WaitingJob<'a>(&'a AtomicUsize);

impl Drop for WaitingJob<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl JobQueue {
    fn new(name: &'static str, thread_count: usize) -> Self {
        let (waiting_count, mean_duration_us) = Default::default();
        Self { threads: Limit::new(name, thread_count), waiting_count, mean_duration_us }
    }

    /// Returns how long the waiting jobs will take.
    pub fn estimate_delay(&self) -> Duration {
        let rounds = self.waiting_count.load(Ordering::Relaxed) / self.threads.capacity;
        Duration::from_micros(self.mean_duration_us.load(Ordering::Relaxed) * rounds as u64)
    }

    pub fn check_delay(&self, max_delay: Duration) -> Result<()> {
        match self.estimate_delay() {
            delay if delay > max_delay => {
                Err(self.threads.describe_overload().with_retry_delay(delay))
            }
            _ => Ok(()),
        }
    }

    async fn acquire_permit(&self) -> Result<ThreadPermit> {
        self.check_delay(JOB_QUEUE_TIMEOUT)?;
        self.waiting_count.fetch_add(1, Ordering::Relaxed);
        let _waiting_job = WaitingJob(&self.waiting_count);
        // The estimate is wrong if the disk stalls. The margin keeps this timeout for that case.
        let acquisition = self.threads.semaphore.clone().acquire_owned();
        match tokio::time::timeout(JOB_QUEUE_TIMEOUT * 5 / 4, acquisition).await {
            Ok(Ok(permit)) => Ok(permit.into()),
            _ => Err(self.threads.describe_overload().with_retry_delay(JOB_QUEUE_TIMEOUT)),
        }
    }

    fn record_duration(&self, duration: Duration) {
        let update_mean = |mean_us: u64| {
            (mean_us * (DURATION_SMOOTHING_DIVISOR - 1) + duration.as_micros() as u64)
                .div_ceil(DURATION_SMOOTHING_DIVISOR)
        };
        self.mean_duration_us.update(Ordering::Relaxed, Ordering::Relaxed, update_mean);
    }
}

pub(super) struct Share {
    pub requests: Limit,
    pub jobs: JobQueue,
    pub page_bytes: Limit,
}

/// Indexed by [`RequestClass`].
pub(super) struct Shares([Share; 4]);

impl Shares {
    pub fn new(core_count: usize) -> Self {
        let thread_count = (core_count / 2).max(3);
        let limits = [
            // Each transaction of a batch counts as one.
            ("submissions in progress", 32_768, "threads for batches", thread_count),
            ("look-ups in progress", 4096, "threads for look-ups", 2),
            ("requests with wait_ms in progress", 2048, "threads for streams", 3),
            ("reads in progress", 8192, "threads for reads", thread_count),
        ];
        Self(limits.map(|(request_name, request_count, thread_name, thread_count)| Share {
            requests: Limit::new(request_name, request_count),
            jobs: JobQueue::new(thread_name, thread_count),
            page_bytes: Limit::new("bytes of pages that await their encoding", MAX_HELD_PAGE_BYTES),
        }))
    }

    pub fn get_share(&self, class: RequestClass) -> &Share {
        &self.0[class as usize]
    }
}

impl Api {
    /// Runs `job` on a blocking thread. Use it for disk reads and for more than 100 µs of CPU.
    pub(super) async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.run_with_permit(None, job).await
    }

    /// Like [`Api::run_blocking`], but a woken long poll's `permit` replaces the wait for a turn.
    pub(super) async fn run_with_permit<T: Send + 'static>(
        self: &Arc<Self>,
        permit: Option<ThreadPermit>,
        job: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (api, class) = (self.clone(), RequestClass::get_current());
        let permit = match permit {
            Some(permit) => permit,
            None => self.shares.get_share(class).jobs.acquire_permit().await?,
        };
        let (is_read, started_at) = (class != RequestClass::Submission, Instant::now());
        let run_job = move || {
            let (_permit, initial_cpu_time) = (permit, get_thread_cpu_time());
            let result = job(&api);
            let now = Instant::now();
            api.shares.get_share(class).jobs.record_duration(now - started_at);
            if is_read {
                api.scheduler.record_read_time(get_thread_cpu_time() - initial_cpu_time, now);
            }
            result.map_err(|error| error.classify_gap(&api.node.latest.sync_status.borrow()))
        };
        let task = match is_read && self.scheduler.is_read_share_exceeded() {
            true => self.scheduler.get_handle(Executor::ReadPool).spawn_blocking(run_job),
            false => tokio::task::spawn_blocking(run_job),
        };
        task.await.map_err(Error::report_internal)?
    }

    /// Tells the client of an `overloaded` request when to repeat it. Other errors are unchanged.
    pub(super) fn add_retry_delay(&self, class: RequestClass, error: Error) -> Error {
        if error.0.code != ErrorCode::Overloaded || error.0.retry_after_ms.is_some() {
            return error;
        }
        let delay = self.shares.get_share(class).jobs.estimate_delay();
        error.with_retry_delay(delay.max(self.node.clients.submissions.estimate_retry_delay()))
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_job_behind_a_long_queue_is_refused_at_once_with_the_length_of_that_queue() {
        let queue = JobQueue::new("threads", 1);
        (0..500).for_each(|_| queue.record_duration(Duration::from_millis(300)));
        let _permit = queue.acquire_permit().await.unwrap();
        let mut waiting_jobs = [(); 4].map(|()| Box::pin(queue.acquire_permit()));
        assert!(waiting_jobs.iter_mut().all(|job| job.now_or_never().is_none()));
        let refusal = queue.acquire_permit().now_or_never().and_then(Result::err).unwrap();
        assert_eq!((refusal.0.code, refusal.0.retry_after_ms), (ErrorCode::Overloaded, Some(1200)));
        drop(waiting_jobs);
        assert_eq!(queue.estimate_delay(), Duration::ZERO);
    }
}
