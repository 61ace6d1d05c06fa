//! A leader whose own host is slow asks its standby to take over.
//!
//! Each pong and each proposal reports its sender's delay. A leader stays if most peers are slow too,
//! and unless it is much slower than the previous one was. So a general shortage causes no resignation,
//! and a load that slows any leader causes one.
//!
//! Pings do not show a queue that only the blocks wait in. So a leader also resigns if its certificates
//! take ever longer, and much longer than those of the previous leader took from their blocks' arrival.
//!
//! Large blocks delay pings on any host, but the time to build a payload shows a host without idle time.
//! Every leader is like that under a general overload, and a takeover then costs up to a second of
//! throughput. So such a leader resigns only if it commits clearly less than the chain recently has.

use std::time::Duration;

use handoff_types::compute_transfer_time;

use crate::condition::NetworkCondition;

const SAMPLE_COUNT: usize = 8;
/// With smaller blocks, the allowance for a leader's link is too short to hide a slow build.
const MIN_LOADED_BLOCK_BYTES: usize = 128 << 10;
/// The commit rate is measured in periods of this length. A new leader is slow for about one.
const RATE_PERIOD: Duration = Duration::from_secs(1);
/// The peak rate keeps this fraction in each period, so it outlasts a slow leader's term.
const PEAK_RATE_DECAY: f64 = 0.98;
/// Above this fraction of the peak rate, a takeover costs more than the standby is likely to gain.
const MIN_RATE_FRACTION: f64 = 0.85;

/// The committed bytes a second.
#[derive(Clone, Copy, Default)]
struct CommitRate {
    period_started_at: Duration,
    period_bytes: usize,
    /// The start and the rate of the last complete period.
    last_started_at: Duration,
    last_rate: f64,
    /// A decaying maximum of the rates that lasted for two periods, which a drained backlog does not.
    peak_rate: f64,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Resignation {
    /// This node's delay at each of the last pongs, and the delay that the pong reported. Newest first.
    samples: [(Duration, Duration); SAMPLE_COUNT],
    /// How long the payload actor took to respond to this leader's last requests, or to verify a stream.
    /// Newest first.
    build_delays: [Duration; SAMPLE_COUNT],
    /// The delay in the last proposal of another leader.
    previous_leader_delay: Duration,
    /// The times from this leader's last proposals to their certificates. Newest first.
    certificate_delays: [Duration; 3],
    /// The last such time under another leader.
    previous_certificate_delay: Duration,
    commit_rate: CommitRate,
    /// The number of consecutive periods of `commit_rate` that ended with slow builds.
    slow_period_count: u32,
}

impl Resignation {
    /// `own_delay` is what the ping took beyond its round trip, which covers this node's mailbox, network
    /// thread and link, or what its votes wait for the disk if that is longer.
    pub fn record_pong(&mut self, own_delay: Duration, peer_delay: Duration) {
        self.samples.rotate_right(1);
        self.samples[0] = (own_delay.max(self.build_delays[0]), peer_delay);
    }

    pub fn record_build_delay(&mut self, delay: Duration) {
        self.build_delays.rotate_right(1);
        self.build_delays[0] = delay;
    }

    pub fn record_other_leader(&mut self, delay: Duration) {
        (self.previous_leader_delay, self.build_delays) = (delay, Default::default());
    }

    /// `delay` is the time since this node proposed or received the certified block.
    pub fn record_certificate(&mut self, delay: Duration, is_own: bool) {
        if is_own {
            self.certificate_delays.rotate_right(1);
            self.certificate_delays[0] = delay;
        } else {
            (self.previous_certificate_delay, self.certificate_delays) =
                (delay, Default::default());
        }
    }

    /// After a stall of the voters, the delays fall from one certificate to the next.
    fn has_growing_queue(&self, condition: &NetworkCondition) -> bool {
        let max_delay = condition.get_voting_round_trip().max(self.previous_certificate_delay)
            + condition.tuning.stage_margin
            + condition.get_load_allowance()
            + compute_transfer_time(condition.block_bytes);
        let [newest, middle, oldest] = self.certificate_delays;
        condition.tuning.max_leader_delay < Duration::MAX
            && newest > middle.max(max_delay)
            && middle > oldest.max(max_delay * 3 / 4)
            && oldest > max_delay / 2
    }

    /// A pong reports it, so the peers show a general shortage before it persists at the leader.
    pub fn get_latest_delay(&self) -> Duration {
        self.samples[0].0
    }

    /// Neither one stall nor a few slow peers raise it.
    pub fn get_persistent_delay(&self) -> Duration {
        self.samples.into_iter().map(|(own_delay, _)| own_delay).min().unwrap_or_default()
    }

    pub fn should_resign(&self, condition: &NetworkCondition) -> bool {
        let max_delay = condition.tuning.max_leader_delay;
        let allowance =
            2 * self.previous_leader_delay + compute_transfer_time(2 * condition.block_bytes);
        // Certificates also take ever longer at the onset of a general shortage, but so do pings.
        let are_pings_timely = self.get_latest_delay().saturating_sub(allowance) <= max_delay;
        (self.get_persistent_delay().saturating_sub(allowance) > max_delay
            || (are_pings_timely && self.has_growing_queue(condition)))
            && !self.are_peers_slow(max_delay)
    }

    pub fn record_commit(
        &mut self,
        condition: &NetworkCondition,
        payload_bytes: usize,
        now: Duration,
    ) {
        let CommitRate { period_started_at, period_bytes, last_rate, peak_rate, .. } =
            self.commit_rate;
        let (duration, period_bytes) =
            (now.saturating_sub(period_started_at), period_bytes + payload_bytes);
        if duration < RATE_PERIOD {
            return self.commit_rate.period_bytes = period_bytes;
        }
        let rate = period_bytes as f64 / duration.as_secs_f64();
        self.commit_rate = CommitRate {
            period_started_at: now,
            period_bytes: 0,
            last_started_at: period_started_at,
            last_rate: rate,
            peak_rate: (peak_rate * PEAK_RATE_DECAY).max(rate.min(last_rate)),
        };
        self.slow_period_count = if self.has_slow_builds(condition) {
            self.slow_period_count.saturating_add(1)
        } else {
            0
        };
    }

    /// With idle time, a payload takes a quarter of the limit, or half of it while a backlog drains
    /// (`journal/decisions/faults-at-the-peak.md`).
    fn has_slow_builds(&self, condition: &NetworkCondition) -> bool {
        let (tuning, block_bytes) = (&condition.tuning, condition.block_bytes);
        let max_delay =
            (tuning.max_leader_delay / 3 * 2).max(compute_transfer_time(block_bytes / 8));
        let slow_count = self.build_delays.iter().filter(|delay| **delay > max_delay).count();
        block_bytes >= MIN_LOADED_BLOCK_BYTES && 4 * slow_count >= 3 * SAMPLE_COUNT
    }

    /// Whether this leader lacks the CPU time for a rate that the chain has carried. Its first period since
    /// `leading_since` does not count, and each of the term's `takeover_count` takeovers doubles that time.
    pub fn is_overloaded(
        &self,
        condition: &NetworkCondition,
        takeover_count: usize,
        leading_since: Duration,
    ) -> bool {
        let CommitRate { last_started_at, last_rate, peak_rate, .. } = self.commit_rate;
        self.slow_period_count >= 2
            && self.has_slow_builds(condition)
            && last_rate < MIN_RATE_FRACTION * peak_rate
            && last_started_at >= leading_since + RATE_PERIOD * (1 << takeover_count.min(8))
            && !self.are_peers_slow(condition.tuning.max_leader_delay)
    }

    fn are_peers_slow(&self, max_delay: Duration) -> bool {
        let slow_peers = self.samples.iter().filter(|(_, peer_delay)| *peer_delay > max_delay / 2);
        2 * slow_peers.count() >= SAMPLE_COUNT
    }
}

#[cfg(test)]
mod tests {
    use handoff_types::Parameters;

    use super::{Duration, NetworkCondition, Resignation};
    use crate::TuningProfile;

    #[test]
    fn a_leader_resigns_if_it_is_persistently_slower_than_the_previous_one_and_its_peers() {
        let condition = NetworkCondition::new(TuningProfile::new(&Parameters::default(), 4, false));
        for (previous_ms, build_ms, own_ms, peer_ms, expected) in [
            (0, 30, [30; 8], [0; 8], false),
            (0, 0, [31; 8], [0; 8], true),
            (0, 31, [0; 8], [0; 8], true),
            (0, 0, [500, 500, 500, 5, 500, 500, 500, 500], [0; 8], false),
            (0, 0, [500; 8], [15, 15, 15, 15, 15, 900, 900, 900], true),
            (0, 0, [500; 8], [0, 0, 0, 0, 16, 16, 16, 16], false),
            (80, 0, [190; 8], [0; 8], false),
            (80, 0, [191; 8], [0; 8], true),
        ] {
            let mut resignation = Resignation::default();
            resignation.record_other_leader(Duration::from_millis(previous_ms));
            resignation.record_build_delay(Duration::from_millis(build_ms));
            for (own_ms, peer_ms) in own_ms.into_iter().zip(peer_ms) {
                resignation
                    .record_pong(Duration::from_millis(own_ms), Duration::from_millis(peer_ms));
            }
            let actual = resignation.should_resign(&condition);
            assert_eq!(
                actual, expected,
                "{own_ms:?} and {build_ms} ms after {previous_ms} ms, beside {peer_ms:?}"
            );
        }
    }

    /// Another leader commits 1 MiB every 100 ms for 3 s, and then this one `block_kib`.
    #[test]
    fn a_leader_is_overloaded_if_its_builds_stay_slow_and_it_commits_less_than_the_peak_rate() {
        let tuning = TuningProfile::new(&Parameters::default(), 4, false);
        for (block_kib, builds_ms, peer_ms, takeover_count, expected_ms) in [
            (800, [21, 5, 21, 21, 5, 21, 21, 21], 0, 0, Some(2000)),
            (800, [90, 5, 90, 90, 5, 90, 90, 5], 0, 0, None),
            (800, [20; 8], 0, 0, None),
            (900, [90; 8], 0, 0, None),
            (2048, [90; 8], 0, 0, None),
            (127, [90; 8], 0, 0, None),
            (500, [90; 8], 16, 0, None),
            (500, [90; 8], 0, 1, Some(3000)),
            (500, [90; 8], 0, 2, Some(5000)),
        ] {
            let (mut condition, mut resignation) =
                (NetworkCondition::new(tuning), Resignation::default());
            condition.block_bytes = block_kib << 10;
            let (interval, leading_since) = (Duration::from_millis(100), Duration::from_secs(3));
            (1..=30)
                .for_each(|index| resignation.record_commit(&condition, 1 << 20, index * interval));
            let actual_ms = (1..=60).find_map(|index| {
                resignation
                    .record_build_delay(Duration::from_millis(builds_ms[index as usize % 8]));
                resignation.record_pong(Duration::ZERO, Duration::from_millis(peer_ms));
                resignation.record_commit(
                    &condition,
                    block_kib << 10,
                    leading_since + index * interval,
                );
                resignation
                    .is_overloaded(&condition, takeover_count, leading_since)
                    .then_some(index * 100)
            });
            assert_eq!(
                actual_ms, expected_ms,
                "{builds_ms:?} ms for {block_kib} KiB, takeover {takeover_count}"
            );
        }
    }
}
