//! Real-time order: an answer reflects everything that any client had seen before it asked.

use rayon::slice::ParallelSliceMut;

use super::{Findings, require};
use crate::history::{History, Read};

/// The highest value that any client had seen, as a function of time.
struct Floor(Vec<(u64, u64)>);

impl Floor {
    /// Each observation is a time in microseconds and a value.
    fn new(observations: impl Iterator<Item = (u64, u64)>) -> Self {
        let mut steps: Vec<_> = observations.collect();
        steps.par_sort_unstable();
        steps.dedup_by(|later, earlier| later.1 <= earlier.1);
        steps.shrink_to_fit();
        Self(steps)
    }

    fn get_value_before(&self, time_us: u64) -> u64 {
        let count = self.0.partition_point(|(observed_us, _)| *observed_us < time_us);
        self.0[..count].last().map_or(0, |(_, value)| *value)
    }
}

fn iter_answers<T>(reads: &[Read<T>]) -> impl Iterator<Item = (&Read<T>, &T)> {
    reads.iter().filter_map(|read| Some((read, read.answer.as_ref()?)))
}

pub(super) fn check_freshness(history: &History, findings: &mut Findings) {
    let acknowledged =
        history.submissions.iter().filter_map(|s| Some((s, s.acknowledgement.as_ref()?)));
    let epoch_reads = || iter_answers(&history.epoch_reads);
    let balance_reads = || iter_answers(&history.balance_reads);
    let epoch_floor = Floor::new(
        (acknowledged
            .clone()
            .map(|(submission, answer)| (submission.get_time_bounds_us().1, answer.epoch.0)))
        .chain(epoch_reads().map(|(read, answer)| (read.received_us, answer.epoch.0))),
    );
    let size_floor = Floor::new(
        (acknowledged
            .clone()
            .map(|(s, answer)| (s.get_time_bounds_us().1, answer.position.0.saturating_add(1))))
        .chain(balance_reads().map(|(read, answer)| (read.received_us, answer.log_size))),
    );

    for (Read { node_index, sent_us, .. }, answer) in epoch_reads() {
        let (actual, seen) = (answer.epoch.0, epoch_floor.get_value_before(*sent_us));
        require!(
            findings,
            P5,
            actual >= seen,
            "node {node_index} answered epoch {actual} to a request sent at {sent_us} us, after a \
             client had seen epoch {seen}"
        );
    }
    for (Read { node_index, sent_us, .. }, answer) in balance_reads() {
        let (actual, seen) = (answer.log_size, size_floor.get_value_before(*sent_us));
        require!(
            findings,
            P5,
            actual >= seen,
            "node {node_index} answered a balance at log size {actual} to a request sent at \
             {sent_us} us, after a client had seen log size {seen}"
        );
    }
    for (submission, answer) in acknowledged {
        let seen = size_floor.get_value_before(submission.get_time_bounds_us().0);
        require!(
            findings,
            P2,
            answer.position.0 >= seen,
            "transaction {} got position {}, but the log had {seen} entries before it was created",
            submission.id,
            answer.position
        );
    }
}
