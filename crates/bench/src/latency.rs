//! Latency and gap statistics of the valid transfers.
//!
//! A transfer belongs to the interval in which it was scheduled. One that was never acknowledged
//! counts with the time after which its client gave up.

use std::ops::Range;

use handoff_devnet::{Percentiles, Submission, SubmissionKind, convert_to_ms};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

const WINDOW_BEFORE_US: u64 = 1_000_000;
const WINDOW_AFTER_US: u64 = 2_000_000;
const WARM_UP_US: u64 = 2_000_000;
const WINDOW_US: u64 = WINDOW_BEFORE_US + WINDOW_AFTER_US;
const MIN_BUCKET_US: u64 = 100_000;
const MAX_BUCKET_COUNT: u64 = 20_000;

/// The window around a freeze or a switch.
pub fn compute_window(event_us: u64) -> Range<u64> {
    event_us.saturating_sub(WINDOW_BEFORE_US)..event_us + WINDOW_AFTER_US
}

/// The transfers scheduled from `time_ms` until the next bucket.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Bucket {
    pub time_ms: f64,
    #[serde(flatten)]
    pub latency: Percentiles,
}

/// An interval in which a transfer was outstanding and none was acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gap {
    pub time_ms: f64,
    pub duration_ms: f64,
}

pub struct Latencies {
    /// The scheduled time and the latency of each transfer, in order of the first.
    transfers: Vec<(u64, u64)>,
    /// The start and the duration of each gap.
    gaps: Vec<(u64, u64)>,
    pub acknowledged_count: usize,
    pub unacknowledged_count: usize,
    pub first_acknowledged_us: u64,
    pub last_acknowledged_us: u64,
}

impl Latencies {
    pub fn new(submissions: &[Submission]) -> Self {
        let valid =
            submissions.iter().filter(|submission| submission.kind == SubmissionKind::Transfer);
        let measure =
            |s: &Submission| (s.scheduled_us, s.finished_us.saturating_sub(s.scheduled_us));
        let mut transfers: Vec<_> = valid.clone().map(measure).collect();
        transfers.par_sort_unstable();
        let acknowledged = valid.filter(|submission| submission.acknowledgement.is_some());
        let mut times_us: Vec<_> = acknowledged.map(|submission| submission.finished_us).collect();
        times_us.par_sort_unstable();
        Self {
            gaps: list_gaps(&transfers, &times_us),
            acknowledged_count: times_us.len(),
            unacknowledged_count: transfers.len() - times_us.len(),
            first_acknowledged_us: times_us.first().copied().unwrap_or_default(),
            last_acknowledged_us: times_us.last().copied().unwrap_or_default(),
            transfers,
        }
    }

    pub fn compute_mean_ms(&self) -> f64 {
        let total_us = self.transfers.iter().map(|(_, latency_us)| latency_us).sum();
        convert_to_ms(total_us) / self.transfers.len().max(1) as f64
    }

    pub fn summarize_interval(&self, interval_us: Range<u64>) -> Percentiles {
        let find_index =
            |time_us| self.transfers.partition_point(|(start_us, _)| *start_us < time_us);
        let transfers = &self.transfers[find_index(interval_us.start)..find_index(interval_us.end)];
        Percentiles::compute(transfers.iter().map(|(_, latency_us)| *latency_us))
    }

    /// The transfers after the warm-up and outside `windows_us`, which are sorted by start.
    pub fn summarize_steady(&self, load_start_us: u64, windows_us: &[Range<u64>]) -> Percentiles {
        let is_steady = |time_us: &u64| {
            let index = windows_us.partition_point(|window| window.start <= *time_us);
            let is_in_window =
                windows_us[..index].last().is_some_and(|window| window.contains(time_us));
            *time_us >= load_start_us + WARM_UP_US && !is_in_window
        };
        let steady = self.transfers.iter().filter(|(time_us, _)| is_steady(time_us));
        Percentiles::compute(steady.map(|(_, latency_us)| *latency_us))
    }

    /// Returns the start and the p99 of the 3 s of `load_us`, after the warm-up, whose p99 is the
    /// highest. It bisects the p99, so it costs one pass over the transfers for each bit of it.
    pub fn find_worst_window(&self, load_us: Range<u64>) -> Option<(u64, f64)> {
        let first_us = load_us.start + WARM_UP_US;
        let starts_us = first_us..load_us.end.saturating_sub(WINDOW_US).max(first_us) + 1;
        let mut worst = (self.find_window_reaching(0, starts_us.clone())?, 0);
        let mut upper_us = self.transfers.iter().map(|(_, latency_us)| *latency_us).max()?;
        while worst.1 < upper_us {
            let p99_us = (worst.1 + upper_us).div_ceil(2);
            // No earlier window reached the lower p99.
            match self.find_window_reaching(p99_us, worst.0..starts_us.end) {
                Some(start_us) => worst = (start_us, p99_us),
                None => upper_us = p99_us - 1,
            }
        }
        Some((worst.0, convert_to_ms(worst.1)))
    }

    /// Returns the first start in `starts_us` of a window whose p99 is at least `p99_us`.
    fn find_window_reaching(&self, p99_us: u64, starts_us: Range<u64>) -> Option<u64> {
        let transfers = &self.transfers;
        let mut start_us = starts_us.start;
        let mut first_index = transfers.partition_point(|(time_us, _)| *time_us < start_us);
        let (mut end_index, mut slow_count) = (first_index, 0);
        while start_us < starts_us.end {
            while transfers.get(end_index).is_some_and(|transfer| transfer.0 < start_us + WINDOW_US)
            {
                slow_count += usize::from(transfers[end_index].1 >= p99_us);
                end_index += 1;
            }
            while first_index < end_index && transfers[first_index].0 < start_us {
                slow_count -= usize::from(transfers[first_index].1 >= p99_us);
                first_index += 1;
            }
            if slow_count > (end_index - first_index) / 100 {
                return Some(start_us);
            }
            // The window changes when its first transfer leaves it, or when the next enters it.
            let leave_us = transfers.get(first_index)?.0 + 1;
            let enter_us = transfers.get(end_index).map(|transfer| transfer.0 + 1 - WINDOW_US);
            start_us = enter_us.map_or(leave_us, |enter_us| enter_us.min(leave_us));
        }
        None
    }

    /// The longest gap that overlaps `interval_us`.
    pub fn find_longest_gap(&self, interval_us: Range<u64>) -> Option<Gap> {
        let overlaps = |(start_us, duration_us): &&(u64, u64)| {
            *start_us < interval_us.end && start_us + duration_us > interval_us.start
        };
        let (start_us, duration_us) = self.gaps.iter().filter(overlaps).max_by_key(|gap| gap.1)?;
        Some(Gap { time_ms: convert_to_ms(*start_us), duration_ms: convert_to_ms(*duration_us) })
    }

    pub fn build_series(&self, interval_us: Range<u64>) -> Vec<Bucket> {
        let duration_us = interval_us.end.saturating_sub(interval_us.start);
        let bucket_us = (duration_us / MAX_BUCKET_COUNT).max(1).next_multiple_of(MIN_BUCKET_US);
        let build_bucket = |start_us| Bucket {
            time_ms: convert_to_ms(start_us),
            latency: self.summarize_interval(start_us..start_us + bucket_us),
        };
        interval_us.step_by(bucket_us as usize).map(build_bucket).collect()
    }
}

/// A gap starts at an acknowledgement, or at the next arrival if nothing is outstanding then.
fn list_gaps(transfers: &[(u64, u64)], acknowledged_us: &[u64]) -> Vec<(u64, u64)> {
    let last_finish_us = transfers.iter().map(|(start_us, latency_us)| start_us + latency_us).max();
    let mut arrivals = transfers.iter().peekable();
    let (mut gaps, mut previous_us, mut outstanding_until_us) = (Vec::new(), 0, 0);
    for end_us in acknowledged_us.iter().copied().chain(last_finish_us) {
        while let Some((start_us, latency_us)) =
            arrivals.next_if(|arrival| arrival.0 <= previous_us)
        {
            outstanding_until_us = outstanding_until_us.max(start_us + latency_us);
        }
        let start_us = match outstanding_until_us > previous_us {
            true => previous_us,
            false => arrivals.peek().map_or(end_us, |(start_us, _)| *start_us),
        };
        // Acknowledgements of one block arrive microseconds apart.
        if end_us >= start_us + 1000 {
            gaps.push((start_us, end_us - start_us));
        }
        previous_us = end_us;
    }
    gaps
}

#[cfg(test)]
mod tests {
    use handoff_devnet::Acknowledgement;
    use handoff_types::{Epoch, Outcome, Position};

    use super::*;

    /// Each transfer has a scheduled and a finish time in milliseconds, and may be acknowledged.
    fn build_latencies(transfers: impl IntoIterator<Item = (u64, u64, bool)>) -> Latencies {
        let response = Acknowledgement {
            position: Position(0),
            epoch: Epoch(0),
            outcome: Outcome::Transferred,
        };
        let build = |(scheduled_ms, finished_ms, is_acknowledged): (u64, u64, bool)| Submission {
            id: Default::default(),
            kind: SubmissionKind::Transfer,
            scheduled_us: scheduled_ms * 1000,
            finished_us: finished_ms * 1000,
            acknowledgement: is_acknowledged.then(|| response.clone()),
            clock_error_ms: 0,
        };
        Latencies::new(&transfers.into_iter().map(build).collect::<Vec<_>>())
    }

    #[test]
    fn stall_counts_in_its_window_and_not_in_the_steady_latency() {
        let finish = |time_ms| if (5000..5500).contains(&time_ms) { 5510 } else { time_ms + 10 };
        let latencies =
            build_latencies((0..10_000).map(|time_ms| (time_ms, finish(time_ms), true)));
        let window = compute_window(5_000_000);
        assert_eq!(latencies.summarize_interval(window.clone()).p99_ms, Some(480.0));
        let steady = latencies.summarize_steady(0, &[window]);
        assert_eq!((steady.count, steady.max_ms), (5000, Some(10.0)));
        let expected = Gap { time_ms: 5009.0, duration_ms: 501.0 };
        assert_eq!(latencies.find_longest_gap(0..u64::MAX), Some(expected));
    }

    #[test]
    fn worst_window_covers_a_stall_far_from_any_handoff_and_ignores_the_warm_up() {
        let finish = |time_ms| match time_ms {
            0..1500 => 1900,
            9000..9500 => 9510,
            _ => time_ms + 10,
        };
        let latencies =
            build_latencies((0..20_000).map(|time_ms| (time_ms, finish(time_ms), true)));
        let (start_us, p99_ms) = latencies.find_worst_window(0..20_000_000).unwrap();
        assert_eq!(p99_ms, 480.0);
        let window = latencies.summarize_interval(start_us..start_us + WINDOW_US);
        assert_eq!(window.p99_ms, Some(p99_ms));
    }

    #[test]
    fn time_without_offered_load_is_not_a_gap() {
        let latencies = build_latencies([(0, 20, true), (5000, 5030, true)]);
        assert_eq!(latencies.find_longest_gap(0..u64::MAX).unwrap().duration_ms, 30.0);
    }

    #[test]
    fn unacknowledged_transfer_counts_until_its_client_gave_up() {
        let latencies = build_latencies([(0, 20, true), (10, 9000, false)]);
        assert_eq!(latencies.unacknowledged_count, 1);
        assert_eq!(latencies.summarize_interval(0..1_000_000).p99_ms, Some(8990.0));
        assert_eq!(latencies.find_longest_gap(0..u64::MAX).unwrap().duration_ms, 8980.0);
    }
}
