//! Real-time order: a response reflects everything that any client had seen before it asked.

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

fn iter_responses<T>(reads: &[Read<T>]) -> impl Iterator<Item = (&Read<T>, &T)> {
    reads.iter().filter_map(|read| Some((read, read.response.as_ref()?)))
}

pub(super) fn check_freshness(history: &History, findings: &mut Findings) {
    let acknowledged = history
        .submissions
        .iter()
        .filter_map(|submission| Some((submission, submission.acknowledgement.as_ref()?)));
    let epoch_reads = || iter_responses(&history.epoch_reads);
    let balance_reads = || iter_responses(&history.balance_reads);
    let epoch_floor = Floor::new(
        (acknowledged
            .clone()
            .map(|(submission, response)| (submission.get_time_bounds_us().1, response.epoch.0)))
        .chain(epoch_reads().map(|(read, response)| (read.received_us, response.epoch.0))),
    );
    let size_floor = Floor::new(
        (acknowledged.clone().map(|(s, response)| {
            (s.get_time_bounds_us().1, response.position.0.saturating_add(1))
        }))
        .chain(balance_reads().map(|(read, response)| (read.received_us, response.log_size))),
    );

    for (Read { node_index, sent_us, .. }, response) in epoch_reads() {
        let (actual, seen) = (response.epoch.0, epoch_floor.get_value_before(*sent_us));
        require!(
            findings,
            P5,
            actual >= seen,
            "node {node_index} responded with epoch {actual} to a request sent at {sent_us} us, after a \
             client had seen epoch {seen}"
        );
    }
    for (Read { node_index, sent_us, .. }, response) in balance_reads() {
        let (actual, seen) = (response.log_size, size_floor.get_value_before(*sent_us));
        require!(
            findings,
            P5,
            actual >= seen,
            "node {node_index} responded with a balance at log size {actual} to a request sent at \
             {sent_us} us, after a client had seen log size {seen}"
        );
    }
    for (submission, response) in acknowledged {
        let seen = size_floor.get_value_before(submission.get_time_bounds_us().0);
        require!(
            findings,
            P2,
            response.position.0 >= seen,
            "transaction {} got position {}, but the log had {seen} entries before it was created",
            submission.id,
            response.position
        );
    }
}
