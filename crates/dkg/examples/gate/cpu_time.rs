use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Returns the result of `work` and the CPU time that this thread spent on it.
pub fn measure_cpu_time<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let started_at = clock_gettime(ClockId::ThreadCPUTime);
    let result = work();
    let elapsed = clock_gettime(ClockId::ThreadCPUTime) - started_at;
    (result, elapsed.try_into().expect("CPU time increases"))
}
