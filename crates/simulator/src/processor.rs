//! Divides the cores of one machine among its runnable threads, as a fair scheduler does.
//!
//! Each thread runs its jobs in order, on at most one core.

use std::collections::VecDeque;
use std::time::Duration;

use handoff_engine::ActorId;

/// The scheduling weight of a thread with a low priority. The others have 1.
const BACKGROUND_WEIGHT: f64 = 0.1;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ThreadId {
    Actor(ActorId),
    Sender,
    Receiver,
}

impl ThreadId {
    fn is_background(self) -> bool {
        matches!(self, Self::Actor(actor_id) if actor_id.is_background())
    }
}

struct Thread<T> {
    id: ThreadId,
    /// The fraction of a core that the thread has now.
    speed: f64,
    /// The remaining CPU time of each job. There is at least one.
    jobs: VecDeque<(Duration, T)>,
}

pub struct Processor<T> {
    runnable: Vec<Thread<T>>,
    updated_at: Duration,
}

impl<T> Processor<T> {
    pub fn new() -> Self {
        Self { runnable: Vec::new(), updated_at: Duration::ZERO }
    }

    /// Returns whether the thread became runnable, which requires [`Self::assign_cores`].
    pub fn push_job(&mut self, id: ThreadId, cost: Duration, job: T, now: Duration) -> bool {
        if let Some(thread) = self.runnable.iter_mut().find(|thread| thread.id == id) {
            thread.jobs.push_back((cost, job));
            return false;
        }
        self.advance_time(now);
        self.runnable.push(Thread { id, speed: 0.0, jobs: [(cost, job)].into() });
        true
    }

    pub fn pop_finished_job(&mut self, now: Duration) -> Option<T> {
        self.advance_time(now);
        let index = self.runnable.iter().position(|thread| thread.jobs[0].0.is_zero())?;
        let (_, job) = self.runnable[index].jobs.pop_front()?;
        self.runnable.retain(|thread| !thread.jobs.is_empty());
        Some(job)
    }

    fn advance_time(&mut self, now: Duration) {
        let elapsed_ns = (now - std::mem::replace(&mut self.updated_at, now)).as_nanos() as f64;
        for Thread { speed, jobs, .. } in &mut self.runnable {
            let progress = Duration::from_nanos((elapsed_ns * *speed).ceil() as u64);
            jobs[0].0 = jobs[0].0.saturating_sub(progress);
        }
    }

    /// Returns the time at which the next job finishes.
    pub fn assign_cores(&mut self, cores: f64) -> Option<Duration> {
        let background = self.runnable.iter().filter(|thread| thread.id.is_background());
        let background_count = background.count() as f64;
        let foreground_count = self.runnable.len() as f64 - background_count;
        let total_weight = foreground_count + BACKGROUND_WEIGHT * background_count;
        let foreground_speed = (cores / total_weight).min(1.0);
        let spare_cores = cores - foreground_speed * foreground_count;
        let compute_delay = |thread: &mut Thread<T>| {
            thread.speed = match thread.id.is_background() {
                true => (spare_cores / background_count).min(1.0),
                false => foreground_speed,
            };
            Duration::from_nanos((thread.jobs[0].0.as_nanos() as f64 / thread.speed).ceil() as u64)
        };
        Some(self.updated_at + self.runnable.iter_mut().map(compute_delay).min()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the time in ms at which each thread finishes a job of 100 ms.
    fn run_jobs(cores: f64, threads: &[ThreadId]) -> Vec<u128> {
        let mut processor = Processor::new();
        for (index, id) in threads.iter().enumerate() {
            processor.push_job(*id, Duration::from_millis(100), index, Duration::ZERO);
        }
        let mut times_ms = vec![0; threads.len()];
        while let Some(now) = processor.assign_cores(cores) {
            times_ms[processor.pop_finished_job(now).unwrap()] = (now.as_micros() + 500) / 1000;
        }
        times_ms
    }

    #[test]
    fn threads_share_the_cores_by_weight_and_use_at_most_one_each() {
        use ThreadId::*;
        assert_eq!(run_jobs(2.0, &[Sender, Sender]), [100, 200]);
        assert_eq!(run_jobs(2.0, &[Sender, Receiver]), [100, 100]);
        assert_eq!(run_jobs(0.5, &[Sender, Receiver]), [400, 400]);
        assert_eq!(run_jobs(1.0, &[Actor(ActorId::Keys), Receiver]), [200, 110]);
    }
}
