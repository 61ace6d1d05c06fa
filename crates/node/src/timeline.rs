//! Logs when an actor computed and when it waited, for `benchmarks/wan/timeline.py`.
//!
//! A *step* handles the inputs of one wake-up. A node has thousands of steps a second, and a line for
//! each would delay them, so one line covers a second. Nothing is measured unless the level is `trace`.

use std::fmt::Write;
use std::time::{Duration, Instant};

use handoff_engine::ActorId;
use rustix::time::{ClockId, clock_gettime};

const LOG_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Timeline {
    actor_id: ActorId,
    /// The time from which the steps of the next line count.
    line_started_at: Instant,
    cpu_time: Duration,
    /// For each step, the microseconds at which it was due, began and ended, and those of CPU time.
    steps: String,
}

fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

impl Timeline {
    /// Returns `None` if the log would discard the steps. Call it on the actor's thread.
    pub fn start_if_enabled(actor_id: ActorId) -> Option<Self> {
        tracing::enabled!(tracing::Level::TRACE).then(|| Self {
            actor_id,
            line_started_at: Instant::now(),
            cpu_time: get_thread_cpu_time(),
            steps: String::new(),
        })
    }

    /// Records a step that ends now. `due_at` is when its first input was posted or its timer expired.
    pub fn record_step(&mut self, due_at: Instant, started_at: Instant) {
        let (ended_at, cpu_time) = (Instant::now(), get_thread_cpu_time());
        let [due_us, start_us, end_us] = [due_at.min(started_at), started_at, ended_at]
            .map(|time| time.saturating_duration_since(self.line_started_at).as_micros());
        let cpu_us = (cpu_time - std::mem::replace(&mut self.cpu_time, cpu_time)).as_micros();
        write!(self.steps, "{due_us},{start_us},{end_us},{cpu_us};").expect("a string can grow");
        if ended_at >= self.line_started_at + LOG_INTERVAL {
            let age_us = self.line_started_at.elapsed().as_micros();
            tracing::trace!(actor = ?self.actor_id, age_us, steps = %self.steps, "steps");
            self.line_started_at = ended_at;
            self.steps.clear();
        }
    }
}
