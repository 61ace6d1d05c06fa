//! What one node's heartbeats show of its progress, in a form that the pool compares without locks.
//!
//! A node responds to a submission only after it has executed the block. So its height shows a delay in
//! any of its queues, needs no synchronized clocks, and stays current while the node gets no transactions.
//!
//! A host that often waits for a core delays each of a transaction's ten steps on it a little, which no
//! single height shows. Its heartbeats are irregular for the same reason.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use handoff_api::{FORWARDING_MARGIN_MS, Heartbeat};
use parking_lot::Mutex;
use tokio::time::Instant;

/// A node lags another if it has yet to execute a block that the other had this long ago.
const LAG_MARGIN: Duration = Duration::from_millis(100);
/// This bounds the history of a node that sends heartbeats more often than it announces.
const MAX_HISTORY_LENGTH: usize = 64;
/// A node is irregular if its mean heartbeat is this much later than twice another's. Timers have this resolution.
const LATENESS_MARGIN_US: u64 = 1000;
/// The mean lateness covers about this many heartbeats.
const LATENESS_SAMPLE_COUNT: u64 = 64;
const UNKNOWN: u64 = u64::MAX;

/// Each figure is [`UNKNOWN`] without a heartbeat stream.
pub(super) struct Progress {
    forwarding_ms: AtomicU64,
    height: AtomicU64,
    /// The height of [`LAG_MARGIN`] and one heartbeat interval ago.
    earlier_height: AtomicU64,
    /// The heights since `earlier_height`, each with the time at which it replaces that.
    history: Mutex<VecDeque<(Instant, u64)>>,
    /// The mean time by which a gap between two heartbeats has exceeded the announced interval.
    lateness_us: AtomicU64,
    next_heartbeat_at: Mutex<Option<Instant>>,
}

impl Default for Progress {
    fn default() -> Self {
        let [forwarding_ms, height, earlier_height, lateness_us] = [UNKNOWN; 4].map(AtomicU64::new);
        let (history, next_heartbeat_at) = Default::default();
        Self { forwarding_ms, height, earlier_height, history, lateness_us, next_heartbeat_at }
    }
}

fn load_figure(figure: &AtomicU64) -> Option<u64> {
    Some(figure.load(Relaxed)).filter(|value| *value != UNKNOWN)
}

/// Returns whether there is a value, and at least half of the values are true.
fn has_majority(values: impl Iterator<Item = bool>) -> bool {
    let votes = values.map(|value| if value { 1 } else { -1 });
    votes.reduce(|sum: isize, vote| sum + vote).is_some_and(|balance| balance >= 0)
}

impl Progress {
    pub fn record_heartbeat(&self, heartbeat: &Heartbeat, interval: Duration, now: Instant) {
        self.forwarding_ms.store(heartbeat.forwarding_ms.unwrap_or(UNKNOWN), Relaxed);
        self.height.store(heartbeat.height, Relaxed);
        if let Some(due_at) = self.next_heartbeat_at.lock().replace(now + interval) {
            // One long stall must not keep clients away for long.
            let sample_us = now.saturating_duration_since(due_at).min(interval).as_micros() as u64;
            let mean_us = load_figure(&self.lateness_us).unwrap_or_default();
            let sum_us = mean_us * (LATENESS_SAMPLE_COUNT - 1) + sample_us;
            self.lateness_us.store(sum_us / LATENESS_SAMPLE_COUNT, Relaxed);
        }
        let mut history = self.history.lock();
        while let Some((_, height)) = history.pop_front_if(|(due_at, _)| *due_at <= now) {
            self.earlier_height.store(height, Relaxed);
        }
        if history.len() < MAX_HISTORY_LENGTH {
            history.push_back((now + LAG_MARGIN + interval, heartbeat.height));
        }
    }

    pub fn clear_figures(&self) {
        self.history.lock().clear();
        *self.next_heartbeat_at.lock() = None;
        for figure in [&self.forwarding_ms, &self.height, &self.earlier_height, &self.lateness_us] {
            figure.store(UNKNOWN, Relaxed);
        }
    }

    /// Returns whether at least half of the `nodes` with heartbeats, which include this one, forward
    /// or execute much sooner, or are much more regular. A minority of false figures can thus make no honest node slow.
    pub fn is_slow<'a>(&self, nodes: impl Iterator<Item = &'a Self> + Clone) -> bool {
        let forwards_late = load_figure(&self.forwarding_ms)
            .and_then(|time_ms| time_ms.checked_sub(FORWARDING_MARGIN_MS))
            .is_some_and(|limit_ms| {
                let times_ms = nodes.clone().filter_map(|node| load_figure(&node.forwarding_ms));
                // The figures spread with a leader's backlog, and moving the load would spread them more.
                has_majority(times_ms.map(|time_ms| time_ms.saturating_add(time_ms / 2) < limit_ms))
            });
        let is_irregular = load_figure(&self.lateness_us)
            .and_then(|time_us| time_us.checked_sub(LATENESS_MARGIN_US))
            .is_some_and(|limit_us| {
                let times_us = nodes.clone().filter_map(|node| load_figure(&node.lateness_us));
                has_majority(times_us.map(|time_us| 2 * time_us < limit_us))
            });
        forwards_late || is_irregular || self.is_lagging(nodes)
    }

    /// Returns whether at least half of the `nodes` with heartbeats execute much sooner.
    pub fn is_lagging<'a>(&self, nodes: impl Iterator<Item = &'a Self>) -> bool {
        load_figure(&self.height).is_some_and(|height| {
            let heights = nodes.filter_map(|node| load_figure(&node.earlier_height));
            has_majority(heights.map(|earlier_height| earlier_height > height))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_slow_if_half_of_the_nodes_had_a_greater_height_120_ms_ago() {
        for (lags_ms, expected) in [
            ([0, 0, 0, 120], [false; 4]),
            ([0, 0, 0, 121], [false, false, false, true]),
            ([0, 0, 500, 500], [false, false, true, true]),
            ([0, 500, 500, 500], [false; 4]),
        ] {
            let (nodes, start) = ([(); 4].map(|()| Progress::default()), Instant::now());
            for uptime_ms in (1000..2000).step_by(20) {
                for (node, lag_ms) in nodes.iter().zip(lags_ms) {
                    let height = uptime_ms - lag_ms;
                    let heartbeat = Heartbeat {
                        uptime_ms,
                        height,
                        interval_ms: 20,
                        forwarding_ms: None,
                        lag_ms: 0,
                    };
                    let now = start + Duration::from_millis(uptime_ms);
                    node.record_heartbeat(&heartbeat, Duration::from_millis(20), now);
                }
            }
            let actual = nodes.each_ref().map(|node| node.is_slow(nodes.iter()));
            assert_eq!(actual, expected, "lags of {lags_ms:?} ms");
            nodes[3].clear_figures();
            assert!(!nodes[3].is_slow(nodes.iter()));
        }
    }

    #[test]
    fn a_node_is_slow_if_half_of_the_nodes_have_much_more_regular_heartbeats() {
        // Every fourth heartbeat of a node is late by its figure.
        for (delays_ms, expected) in [
            ([0, 0, 0, 3], [false; 4]),
            ([0, 0, 0, 6], [false, false, false, true]),
            ([4, 4, 4, 11], [false; 4]),
            ([4, 4, 16, 16], [false, false, true, true]),
            ([0, 16, 16, 16], [false; 4]),
        ] {
            let (nodes, start) = ([(); 4].map(|()| Progress::default()), Instant::now());
            for (node, delay_ms) in nodes.iter().zip(delays_ms) {
                for uptime_ms in (0..8000).step_by(20) {
                    let heartbeat = Heartbeat {
                        uptime_ms,
                        height: 1,
                        interval_ms: 20,
                        forwarding_ms: None,
                        lag_ms: 0,
                    };
                    let time_ms = uptime_ms + if uptime_ms % 80 == 0 { delay_ms } else { 0 };
                    let now = start + Duration::from_millis(time_ms);
                    node.record_heartbeat(&heartbeat, Duration::from_millis(20), now);
                }
            }
            let actual = nodes.each_ref().map(|node| node.is_slow(nodes.iter()));
            assert_eq!(actual, expected, "delays of {delays_ms:?} ms");
        }
    }
}
