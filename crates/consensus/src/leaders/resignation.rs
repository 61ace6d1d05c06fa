//! A leader whose own host is slow asks its standby to take over.
//!
//! Each proposal reports its leader's delay. A leader resigns only if it is much slower than the
//! previous one was, so a general shortage, or a load that slows any leader, causes one resignation.

use std::time::Duration;

use handoff_types::compute_transfer_time;

use crate::condition::NetworkCondition;

const SAMPLE_COUNT: usize = 5;

/// The last samples of one delay. Only the lowest counts, which neither one stall nor slow peers raise.
#[derive(Clone, Copy, Default)]
pub(crate) struct RecentDelays([Duration; SAMPLE_COUNT]);

impl RecentDelays {
    pub fn record_delay(&mut self, delay: Duration) {
        self.0.rotate_right(1);
        self.0[0] = delay;
    }

    fn get_lowest(&self) -> Duration {
        self.0.into_iter().min().unwrap_or_default()
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Resignation {
    /// What this node's pings took beyond their round trips: its mailbox, its network thread and its link.
    pub ping_delays: RecentDelays,
    /// How long the payload actor took to answer this leader's requests.
    pub build_delays: RecentDelays,
    /// The delay in the last proposal of another leader.
    previous_leader_delay: Duration,
}

impl Resignation {
    pub fn record_other_leader(&mut self, delay: Duration) {
        (self.previous_leader_delay, self.build_delays) = (delay, RecentDelays::default());
    }

    /// `sync_delay` is how long this node's votes wait for its disk and its signer.
    pub fn get_own_delay(&self, sync_delay: Duration) -> Duration {
        self.ping_delays.get_lowest().max(self.build_delays.get_lowest()).max(sync_delay)
    }

    pub fn should_resign(&self, condition: &NetworkCondition, own_delay: Duration) -> bool {
        let allowance =
            2 * self.previous_leader_delay + compute_transfer_time(2 * condition.block_bytes);
        own_delay.saturating_sub(allowance) > condition.tuning.max_leader_delay
    }
}

#[cfg(test)]
mod tests {
    use handoff_types::Parameters;

    use super::{Duration, NetworkCondition, Resignation};
    use crate::TuningProfile;

    #[test]
    fn a_leader_resigns_if_it_is_persistently_much_slower_than_the_previous_one() {
        let condition = NetworkCondition::new(TuningProfile::new(&Parameters::default(), 4, false));
        for (previous_ms, ping_ms, build_ms, sync_ms, expected) in [
            (0, [30; 5], [30; 5], 30, false),
            (0, [31; 5], [0; 5], 0, true),
            (0, [0; 5], [31; 5], 0, true),
            (0, [0; 5], [0; 5], 31, true),
            (0, [500, 500, 500, 500, 5], [5, 500, 500, 500, 500], 0, false),
            (80, [190; 5], [190; 5], 190, false),
            (80, [191; 5], [0; 5], 0, true),
        ] {
            let mut resignation = Resignation::default();
            resignation.record_other_leader(Duration::from_millis(previous_ms));
            for (ping_ms, build_ms) in ping_ms.into_iter().zip(build_ms) {
                resignation.ping_delays.record_delay(Duration::from_millis(ping_ms));
                resignation.build_delays.record_delay(Duration::from_millis(build_ms));
            }
            let own_delay = resignation.get_own_delay(Duration::from_millis(sync_ms));
            let actual = resignation.should_resign(&condition, own_delay);
            assert_eq!(actual, expected, "{own_delay:?} after a leader with {previous_ms} ms");
        }
    }
}
