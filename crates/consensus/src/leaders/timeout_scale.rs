//! The one factor by which timeouts grow while terms fail.
//!
//! Only timeouts raise it, so a slow leader cannot extend its own deadlines. Commits lower it to what
//! they need, which later terms and epochs keep.

use std::time::Duration;

use handoff_types::planted_bug;

use crate::condition::NetworkCondition;

const MAX_DOUBLINGS: u64 = 6;

#[derive(Clone, Copy)]
pub(crate) struct TimeoutScale {
    pub factor: u32,
    /// The factor with which the term began. The inclusion bound uses it, since an overloaded leader
    /// commits empty blocks quickly, and its successor would start with a larger backlog.
    pub initial_factor: u32,
    /// When a block last committed without a timeout after its proposal. It is `None` after a start,
    /// since a stall may be older than the process.
    pub last_timely_commit_at: Option<Duration>,
    /// A decaying maximum of how long the commits have taken.
    commit_delay: Duration,
}

impl Default for TimeoutScale {
    fn default() -> Self {
        let (last_timely_commit_at, commit_delay) = Default::default();
        Self { factor: 1, initial_factor: 1, last_timely_commit_at, commit_delay }
    }
}

impl TimeoutScale {
    /// The factor doubles at the third consecutive timeout, and then at every second, since a faulty
    /// leader can cause two by handing over a term that has not committed. Such terms time out
    /// together, so the timeouts also stay within half of the stall's duration.
    pub fn start_term(&mut self, condition: &NetworkCondition, timeout_count: u64, now: Duration) {
        let max_factor = self.last_timely_commit_at.map_or(u32::MAX, |committed_at| {
            compute_factor(now.saturating_sub(committed_at) / 2, condition.get_base_timeout())
        });
        let doubling_count = (timeout_count.saturating_sub(1) / 2).min(MAX_DOUBLINGS);
        let retained_factor = self.factor.min(self.get_needed_factor(condition));
        self.factor = max_factor.min(1 << doubling_count).max(retained_factor);
        self.initial_factor = self.factor;
    }

    pub fn record_commit_delay(&mut self, delay: Duration) {
        self.commit_delay = delay.max(self.commit_delay * 7 / 8);
    }

    /// A commit in a term of `term_age` limits the timeouts to twice that. Otherwise a fault after an
    /// outage would go unnoticed for as long as the outage's last term.
    pub fn record_progress(&mut self, condition: &NetworkCondition, term_age: Duration) {
        let factor = compute_factor(2 * term_age, condition.get_base_timeout());
        self.factor = self.factor.min(factor.max(self.get_needed_factor(condition)));
    }

    /// Returns the factor that allows twice the time of the recent commits.
    fn get_needed_factor(&self, condition: &NetworkCondition) -> u32 {
        if planted_bug!("median-sync-delay") {
            return 1;
        }
        // The allowance is left out, since the pong on which it rests may expire.
        let timeout = condition.get_commit_timeout() - 2 * condition.get_load_allowance();
        compute_factor(2 * self.commit_delay, timeout)
    }
}

/// Returns the smallest factor with which `timeout` covers `duration`.
fn compute_factor(duration: Duration, timeout: Duration) -> u32 {
    (duration.div_duration_f64(timeout).ceil() as u32).max(1)
}

#[cfg(test)]
mod tests {
    use handoff_types::Parameters;

    use super::{Duration, NetworkCondition, TimeoutScale};
    use crate::TuningProfile;

    fn create_condition() -> NetworkCondition {
        NetworkCondition::new(TuningProfile::new(&Parameters::default(), 4, false))
    }

    #[test]
    fn the_backoff_is_limited_by_the_timeout_count_and_by_half_of_the_stall() {
        let condition = create_condition();
        for (timeout_count, stall_in_timeouts, expected_factor) in
            [(5, 2, 1), (5, 3, 2), (5, 100, 4), (13, 20, 10), (13, 200, 64), (2, 100, 1)]
        {
            let mut timeout_scale = TimeoutScale {
                last_timely_commit_at: Some(Duration::ZERO),
                ..TimeoutScale::default()
            };
            let now = stall_in_timeouts * condition.get_base_timeout();
            timeout_scale.start_term(&condition, timeout_count, now);
            assert_eq!(
                timeout_scale.factor, expected_factor,
                "{timeout_count} timeouts in {now:?}"
            );
        }
    }

    #[test]
    fn a_commit_lowers_the_backoff_to_what_it_needs_except_for_the_inclusion_bound() {
        let condition = create_condition();
        for (delay_ms, expected_factor) in [(10, 1), (300, 3), (5000, 4)] {
            let (mut timeout_scale, delay) =
                (TimeoutScale::default(), Duration::from_millis(delay_ms));
            timeout_scale.start_term(&condition, 5, Duration::ZERO);
            timeout_scale.record_commit_delay(delay);
            timeout_scale.record_progress(&condition, delay);
            assert_eq!((timeout_scale.factor, timeout_scale.initial_factor), (expected_factor, 4));
            timeout_scale.start_term(&condition, 0, delay);
            assert_eq!(
                timeout_scale.factor, expected_factor,
                "the term after a commit of {delay:?}"
            );
        }
    }
}
