//! Threads that run jobs and hand back their results.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};
use std::thread::{Builder, JoinHandle};

type Job<T> = Box<dyn FnOnce() -> T + Send>;

/// The threads inherit the priority of the one that creates the pool. Without any, a job runs when it
/// is submitted, which is deterministic. A drop waits for the submitted jobs.
pub struct WorkerPool<T> {
    /// `None` if there is no thread.
    jobs: Option<Sender<Job<T>>>,
    results: (Sender<T>, Receiver<T>),
    threads: Vec<JoinHandle<()>>,
    pending_count: usize,
}

impl<T: Send + 'static> WorkerPool<T> {
    /// The pool omits each thread that the system refuses.
    pub fn new(name: &str, thread_count: usize) -> Self {
        let ((jobs, queue), results) = (channel::<Job<T>>(), channel());
        let queue = Arc::new(Mutex::new(queue));
        let spawn_thread = |_| {
            let (queue, results) = (queue.clone(), results.0.clone());
            let take_job = move || queue.lock().ok()?.recv().ok();
            let run_jobs =
                move || std::iter::from_fn(take_job).for_each(|job| _ = results.send(job()));
            Builder::new().name(name.to_owned()).spawn(run_jobs).ok()
        };
        let threads: Vec<_> = (0..thread_count).filter_map(spawn_thread).collect();
        Self { jobs: (!threads.is_empty()).then_some(jobs), results, threads, pending_count: 0 }
    }

    pub fn submit_job(&mut self, job: impl FnOnce() -> T + Send + 'static) {
        self.pending_count += 1;
        match &self.jobs {
            Some(jobs) => {
                jobs.send(Box::new(job)).expect("the threads run until the pool is dropped")
            }
            None => self.results.0.send(job()).expect("the pool holds the receiver"),
        }
    }

    pub fn take_result(&mut self) -> Option<T> {
        self.results.1.try_recv().ok().inspect(|_| self.pending_count -= 1)
    }

    /// Counts the jobs whose results have not been taken.
    pub fn count_pending(&self) -> usize {
        self.pending_count
    }
}

impl<T> Drop for WorkerPool<T> {
    fn drop(&mut self) {
        self.jobs = None;
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}
