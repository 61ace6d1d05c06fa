//! Decides from one node's heartbeats whether it is silent. This module performs no I/O.
//!
//! A heartbeat is *due* when it would arrive over the fastest path seen so far. The node is silent
//! once the next one is overdue by 20 ms, the round trip and the jitter allowance. Heartbeats
//! that are regular but delayed therefore count as silence too.
//!
//! Each heartbeat announces the interval to the next.
//!
//! The jitter allowance is twice the longest recent gap between heartbeats, so an overloaded node,
//! network or client raises its own timeout. `journal/decisions/client-heartbeats.md` has the measurements.

use std::time::Duration;

use handoff_api::Heartbeat;
use tokio::time::Instant;

/// The tolerance without a round trip or jitter. It does not grow with the announced interval.
const MIN_TOLERANCE: Duration = Duration::from_millis(20);
/// The shortest extension of a deadline.
pub(super) const TIMER_SLACK: Duration = Duration::from_millis(5);
const MAX_INTERVAL_MS: u64 = 1000;
const MAX_JITTER: Duration = Duration::from_secs(1);
/// The time constant of the jitter allowance's decay, which halves it in 7 s.
const JITTER_DECAY_MS: u32 = 10_240;
/// The due times slip by one part in this many, which absorbs clock drift and a longer route.
const DRIFT_DIVISOR: u32 = 100;
/// A longer delay is cut to this, so that the drift absorbs any lasting delay within a minute.
const MAX_DELAY: Duration = Duration::from_millis(500);
/// After a silence, the node is live once it is at most this far behind another node.
const CATCH_UP_INTERVAL: Duration = Duration::from_millis(100);
/// The node is live after this long with timely heartbeats anyway, because the other node's height may be false.
const MAX_CATCH_UP_DURATION: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Liveness {
    /// Heartbeats arrive in time, or none is expected.
    #[default]
    Live,
    Silent,
    /// Heartbeats arrive in time again, but the node may be behind the chain.
    CatchingUp {
        target_height: u64,
        started_at: Instant,
        target_set_at: Instant,
    },
}

#[derive(Clone, Copy)]
struct Arrival {
    uptime_ms: u64,
    due_at: Instant,
    received_at: Instant,
}

#[derive(Default)]
pub(super) struct SilenceDetector {
    liveness: Liveness,
    /// The shortest time from a request to its first heartbeat.
    round_trip: Option<Duration>,
    /// The interval that the newest heartbeat has announced.
    interval: Duration,
    jitter: Duration,
    /// The longest time between two heartbeats since the last timely one.
    longest_gap: Duration,
    newest: Option<Arrival>,
    deadline: Option<Instant>,
    /// Whether `deadline` has passed once and was extended.
    is_deadline_extended: bool,
}

impl SilenceDetector {
    pub fn get_liveness(&self) -> Liveness {
        self.liveness
    }

    pub fn get_interval(&self) -> Duration {
        self.interval
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.deadline
    }

    pub fn get_last_arrival(&self) -> Option<Instant> {
        self.newest.map(|arrival| arrival.received_at)
    }

    pub fn is_heartbeat_overdue(&self, now: Instant) -> bool {
        self.get_last_arrival().is_some_and(|time| now > time + self.interval)
    }

    fn get_tolerance(&self) -> Duration {
        MIN_TOLERANCE + self.round_trip.unwrap_or_default() + self.jitter
    }

    fn set_deadline(&mut self, deadline: Option<Instant>) {
        (self.deadline, self.is_deadline_extended) = (deadline, false);
    }

    /// A node that has never sent a heartbeat gets no deadline, because a proxy may buffer them.
    pub fn start_monitoring(&mut self, now: Instant) {
        // A new connection takes two more round trips, for TCP and TLS.
        let timeout = self.round_trip.map(|round_trip| 2 * round_trip + self.get_tolerance());
        self.set_deadline(timeout.map(|timeout| now + MIN_TOLERANCE + timeout));
    }

    /// Forgets the node's clock, since the next heartbeat may come from a new process.
    pub fn stop_monitoring(&mut self) {
        self.newest = None;
        self.set_deadline(None);
    }

    /// Records that the node runs, but refuses to send heartbeats.
    pub fn record_refusal(&mut self) {
        self.liveness = Liveness::Live;
    }

    pub fn record_round_trip(&mut self, sample: Duration) {
        self.round_trip = Some(self.round_trip.map_or(sample, |shortest| shortest.min(sample)));
    }

    /// A gap counts only once a heartbeat is timely again, because a lasting delay is not jitter. It
    /// counts only up to the tolerance, so that one long pause does not hide the next.
    fn update_jitter(&mut self) {
        let excess = std::mem::take(&mut self.longest_gap).saturating_sub(self.interval);
        let allowance = (2 * excess.min(self.get_tolerance())).min(MAX_JITTER);
        let decay = self.jitter * self.interval.as_millis() as u32 / JITTER_DECAY_MS;
        self.jitter = allowance.max(self.jitter - decay);
    }

    /// `chain_height` is a height that a live node has just reported.
    pub fn record_heartbeat(&mut self, heartbeat: Heartbeat, chain_height: u64, now: Instant) {
        self.interval = Duration::from_millis(heartbeat.interval_ms.clamp(1, MAX_INTERVAL_MS));
        let mut due_at = now;
        if let Some(previous) = self.newest
            && let Some(elapsed_ms) = heartbeat.uptime_ms.checked_sub(previous.uptime_ms)
        {
            let elapsed = Duration::from_millis(elapsed_ms);
            let delay = (now - previous.due_at).saturating_sub(elapsed + elapsed / DRIFT_DIVISOR);
            due_at -= delay.min(MAX_DELAY);
            self.longest_gap = self.longest_gap.max(now - previous.received_at);
        }
        self.newest = Some(Arrival { uptime_ms: heartbeat.uptime_ms, due_at, received_at: now });
        if now > due_at + self.get_tolerance() {
            return;
        }
        self.update_jitter();
        self.set_deadline(Some(due_at + self.interval + self.get_tolerance()));
        let catch_up = |started_at| Liveness::CatchingUp {
            target_height: chain_height,
            started_at,
            target_set_at: now,
        };
        self.liveness = match self.liveness {
            Liveness::Silent => catch_up(now),
            Liveness::CatchingUp { target_set_at, .. }
                if now < target_set_at + CATCH_UP_INTERVAL =>
            {
                self.liveness
            }
            Liveness::CatchingUp { target_height, started_at, .. }
                if heartbeat.height < target_height && now < started_at + MAX_CATCH_UP_DURATION =>
            {
                catch_up(started_at)
            }
            Liveness::CatchingUp { .. } | Liveness::Live => Liveness::Live,
        };
    }

    /// A late check shows that this process was stalled and may have unread heartbeats. So the first
    /// check after a deadline only extends it, by at least as much as the check was late.
    pub fn check_deadline(&mut self, now: Instant) {
        let Some(deadline) = self.deadline.filter(|deadline| *deadline <= now) else { return };
        if std::mem::replace(&mut self.is_deadline_extended, true) {
            (self.liveness, self.deadline) = (Liveness::Silent, None);
        } else {
            self.deadline = Some(now + (now - deadline).clamp(TIMER_SLACK, MAX_JITTER));
        }
    }
}

#[cfg(test)]
mod tests {
    use handoff_api::HEARTBEAT_INTERVAL_MS;
    use handoff_types::Randomness;

    use super::*;

    const INTERVAL: Duration = Duration::from_millis(HEARTBEAT_INTERVAL_MS);

    fn build_heartbeat(uptime_ms: u64) -> Heartbeat {
        Heartbeat {
            uptime_ms,
            height: 0,
            interval_ms: HEARTBEAT_INTERVAL_MS,
            forwarding_ms: None,
            lag_ms: 0,
        }
    }

    fn run_detector(
        duration_ms: u64,
        get_delivery: impl FnMut(u64) -> Option<(u64, u64)>,
    ) -> (Vec<u64>, Vec<u64>) {
        run_with_interval(HEARTBEAT_INTERVAL_MS, duration_ms, get_delivery)
    }

    /// Runs a detector for `duration_ms`, on a chain whose height is the time in milliseconds.
    /// `get_delivery` maps a heartbeat's uptime to its arrival time and height, or drops it.
    /// Returns the times at which the node became silent and those at which it became live again.
    fn run_with_interval(
        interval_ms: u64,
        duration_ms: u64,
        mut get_delivery: impl FnMut(u64) -> Option<(u64, u64)>,
    ) -> (Vec<u64>, Vec<u64>) {
        let (mut detector, start) = (SilenceDetector::default(), Instant::now());
        let uptimes = (0..duration_ms).step_by(interval_ms as usize);
        let mut deliveries =
            uptimes.filter_map(|uptime_ms| Some((uptime_ms, get_delivery(uptime_ms)?))).peekable();
        let (mut silent_times, mut live_times) = (Vec::new(), Vec::new());
        for time_ms in 0..duration_ms {
            let (now, previous) = (start + Duration::from_millis(time_ms), detector.get_liveness());
            while let Some((uptime_ms, (_, height))) =
                deliveries.next_if(|(_, (arrival_ms, _))| *arrival_ms <= time_ms)
            {
                detector.record_heartbeat(
                    Heartbeat { uptime_ms, height, interval_ms, forwarding_ms: None, lag_ms: 0 },
                    time_ms,
                    now,
                );
            }
            detector.check_deadline(now);
            match detector.get_liveness() {
                Liveness::Silent if previous != Liveness::Silent => silent_times.push(time_ms),
                Liveness::Live if previous != Liveness::Live => live_times.push(time_ms),
                _ => {}
            }
        }
        (silent_times, live_times)
    }

    #[test]
    fn a_paused_node_is_silent_after_45_ms_and_live_once_it_has_caught_up() {
        let get_delivery = |time_ms| match time_ms {
            1001..7000 => None,
            7000..7950 => Some((time_ms, 1000)),
            _ => Some((time_ms, time_ms)),
        };
        assert_eq!(run_detector(10_000, get_delivery), (vec![1045], vec![8000]));
    }

    #[test]
    fn a_paused_node_is_silent_25_ms_after_the_interval_that_it_announced() {
        let get_delivery =
            |time_ms| (!(1001..7000).contains(&time_ms)).then_some((time_ms, time_ms));
        assert_eq!(run_with_interval(100, 10_000, get_delivery), (vec![1125], vec![7100]));
    }

    #[test]
    fn a_false_height_of_another_node_delays_the_return_by_five_seconds() {
        let get_delivery = |time_ms| (!(1001..2000).contains(&time_ms)).then_some((time_ms, 0));
        assert_eq!(run_detector(10_000, get_delivery), (vec![1045], vec![7000]));
    }

    #[test]
    fn a_delay_of_300_ms_is_silence_until_it_has_lasted_for_20_seconds() {
        // The delay also leaves a gap before each new stream.
        let get_delivery = |time_ms| match time_ms {
            ..=1000 => Some((time_ms, u64::MAX)),
            _ => (time_ms % 2000 >= 300).then_some((time_ms + 300, u64::MAX)),
        };
        let (silent_times, live_times) = run_detector(60_000, get_delivery);
        assert_eq!(silent_times[0], 1045);
        assert!(matches!(live_times[..], [21_000..31_000, ..]), "{live_times:?}");
    }

    #[test]
    fn jitter_causes_few_false_silences() {
        for (max_delay_ms, max_silence_count) in [(10, 0), (50, 1), (300, 3)] {
            let mut randomness = Randomness::from_seed(1);
            let get_delivery =
                |time_ms| Some((time_ms + randomness.sample_index(max_delay_ms) as u64, time_ms));
            let (silent_times, _) = run_detector(600_000, get_delivery);
            assert!(silent_times.len() <= max_silence_count, "{max_delay_ms} ms: {silent_times:?}");
        }
    }

    #[test]
    fn a_stall_of_the_client_is_not_silence() {
        let (mut detector, start) = (SilenceDetector::default(), Instant::now());
        detector.record_heartbeat(build_heartbeat(0), 0, start);
        for uptime_ms in (20..=1000).step_by(20) {
            let now = start + Duration::from_secs(1) + Duration::from_micros(10 * uptime_ms);
            detector.check_deadline(now);
            detector.record_heartbeat(build_heartbeat(uptime_ms), 0, now);
            assert_eq!(detector.get_liveness(), Liveness::Live);
        }
    }

    #[test]
    fn an_uptime_that_jumps_is_not_silence() {
        let (mut detector, mut now) = (SilenceDetector::default(), Instant::now());
        for uptime_ms in [5000, 0, u64::MAX, 1, 21] {
            now += INTERVAL;
            detector.record_heartbeat(build_heartbeat(uptime_ms), 0, now);
            assert_eq!(detector.get_deadline(), Some(now + 2 * INTERVAL));
        }
    }
}
