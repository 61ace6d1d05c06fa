//! The figures of a study. They are defined like those of `handoff-bench`.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use crate::{LatencySummary, MachineLoad, NodeIndex, Percentiles, StudyFault};

const SECOND: Duration = Duration::from_secs(1);
const WINDOW: Duration = Duration::from_secs(3);
const WINDOW_STEP: Duration = Duration::from_millis(100);
const SERIES_STEP: Duration = Duration::from_millis(500);

/// The time at which the first node reached each step of the handoff.
#[derive(Default)]
pub(crate) struct Timeline {
    pub start: Duration,
    pub freeze: Option<Duration>,
    pub transcript: Option<Duration>,
    pub switch: Option<Duration>,
    pub boundary: Option<Duration>,
    /// The time of the first checkpoint under the new key.
    pub gate_end: Option<Duration>,
    pub leaders: Vec<(Duration, NodeIndex)>,
}

/// What each node used in one part of the run.
pub(crate) struct Phase {
    pub name: &'static str,
    pub duration: Duration,
    pub loads: Vec<MachineLoad>,
}

impl Phase {
    fn format_rates(&self, precision: usize, get_total: fn(&MachineLoad) -> f64) -> String {
        let rates = self.loads.iter().map(|load| get_total(load) / self.duration.as_secs_f64());
        let mut rates: Vec<_> = rates.enumerate().collect();
        rates.sort_by(|left, right| left.1.total_cmp(&right.1));
        let ((_, median), (node, max)) = (rates[rates.len() / 2], rates[rates.len() - 1]);
        format!("{median:.precision$}/{max:.precision$} (node {node})")
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(
            formatter,
            "{}, median/busiest: cores {}, messages/s {}, KB/s {}, pairings/s {}, syncs/s {}",
            self.name,
            self.format_rates(2, |load| load.cpu_time.as_secs_f64()),
            self.format_rates(0, |load| load.message_count as f64),
            self.format_rates(0, |load| load.byte_count as f64 / 1000.0),
            self.format_rates(0, |load| load.pairing_count as f64),
            self.format_rates(0, |load| load.sync_count as f64),
        )
    }
}

pub struct StudyReport {
    pub fault: StudyFault,
    pub summary: LatencySummary,
    /// The number of terms that timed out under load.
    pub timeout_count: u64,
    pub takeover_count: u64,
    /// The number of nodes in each locality at the freeze, in descending order.
    pub locality_sizes: Vec<usize>,
    /// One line for each role, with its CPU time and its messages before the freeze.
    pub(crate) role_loads: String,
    /// From the submission to the response of each transfer, in the order of the responses.
    pub(crate) transfers: Vec<Range<Duration>>,
    pub(crate) timeline: Timeline,
    pub(crate) phases: [Phase; 2],
}

impl StudyReport {
    fn get_freeze_time(&self) -> Duration {
        self.timeline.freeze.unwrap_or_default()
    }

    /// Summarizes the transfers that were submitted in `window`.
    fn summarize_window(&self, window: Range<Duration>) -> Percentiles {
        let transfers = self.transfers.iter().filter(|span| window.contains(&span.start));
        Percentiles::from_samples(transfers.map(|span| span.end - span.start).collect())
    }

    /// Returns the p99 of a window of `width` at each `step` from `start` on.
    fn list_p99s(&self, start: Duration, step: Duration, width: Duration) -> Vec<Duration> {
        let end = self.transfers.iter().map(|span| span.start).max().unwrap_or_default();
        let starts = (0..).map(|index| start + step * index);
        let starts = starts.take_while(|start| *start + width <= end + step);
        starts.map(|start| self.summarize_window(start..start + width).p99).collect()
    }

    /// Summarizes the transfers that were submitted until 1 s before the freeze.
    pub fn summarize_steady_state(&self) -> Percentiles {
        self.summarize_window(self.timeline.start..self.get_freeze_time() - SECOND)
    }

    /// Returns the worse p99 from 1 s before to 2 s after the freeze or the epoch's end.
    pub fn compute_handoff_p99(&self) -> Duration {
        let events = [self.timeline.freeze, self.timeline.boundary].into_iter().flatten();
        let windows = events.map(|time| time - SECOND..time - SECOND + WINDOW);
        windows.map(|window| self.summarize_window(window).p99).max().unwrap_or_default()
    }

    pub fn compute_worst_window_p99(&self) -> Duration {
        let p99s = self.list_p99s(self.timeline.start, WINDOW_STEP, WINDOW);
        p99s.into_iter().fold(self.compute_handoff_p99(), Duration::max)
    }

    /// Returns the longest time between two consecutive responses.
    pub fn find_longest_gap(&self) -> Range<Duration> {
        let gaps = self.transfers.array_windows().map(|[first, second]| first.end..second.end);
        gaps.max_by_key(|gap| gap.end - gap.start).unwrap_or_default()
    }

    /// Returns the time from the freeze to the first checkpoint under the new key.
    pub fn get_gate_time(&self) -> Duration {
        self.timeline.gate_end.unwrap_or_default() - self.get_freeze_time()
    }
}

impl fmt::Display for StudyReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { fault, summary, timeout_count, takeover_count, timeline, role_loads, .. } = self;
        let ([steady, handoff], locality_sizes) = (&self.phases, &self.locality_sizes);
        let (frozen_at, gap) = (self.get_freeze_time(), self.find_longest_gap());
        let get_offset_ms = |time: Duration| time.as_millis() as i64 - frozen_at.as_millis() as i64;
        let Percentiles { p50, p99, .. } = self.summarize_steady_state();
        let [p50, p99, handoff_p99, worst_p99, gap_ms, gate_ms] = [
            p50,
            p99,
            self.compute_handoff_p99(),
            self.compute_worst_window_p99(),
            gap.end - gap.start,
            self.get_gate_time(),
        ]
        .map(|time| time.as_millis());
        let [transcript, switch, boundary, gap_start] =
            [timeline.transcript, timeline.switch, timeline.boundary, Some(gap.start)]
                .map(|time| get_offset_ms(time.unwrap_or_default()));
        let leaders = timeline.leaders.iter();
        let leaders = leaders.map(|(time, node)| format!("{node} at {}", get_offset_ms(*time)));
        let leaders = Vec::from_iter(leaders).join(", ");
        let series = self.list_p99s(frozen_at - SECOND, SERIES_STEP, SERIES_STEP);
        let series = Vec::from_iter(series.iter().map(Duration::as_millis));
        write!(
            formatter,
            "{summary}\n  \
             {fault:?}: steady p50 {p50}, p99 {p99}; handoff p99 {handoff_p99}; worst window p99 \
             {worst_p99}; gap {gap_ms}; gate {gate_ms}; {timeout_count} timeouts, \
             {takeover_count} takeovers\n  \
             ms after the freeze: transcript {transcript}, switch {switch}, boundary {boundary}, \
             gap {gap_start}; leaders {leaders}\n  \
             p99 of each {SERIES_STEP:?} from 1 s before the freeze: {series:?}\n  \
             nodes in each locality at the freeze: {locality_sizes:?}\n  \
             {steady}\n  {handoff}{role_loads}"
        )
    }
}
