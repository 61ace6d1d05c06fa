//! The stake-weighted median of clocks, of which some are unknown and none is known exactly.

use std::cmp::Reverse;

/// A clock's offset is at least `min_ms` and at most `max_ms`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Interval {
    pub min_ms: i64,
    pub max_ms: i64,
}

/// The range of the median of all clocks, whatever the unknown ones show.
#[derive(Clone, Copy, Debug)]
pub(super) struct Bounds {
    /// The clocks of more than half of the total stake have reached this offset.
    min_ms: i64,
    /// The clocks of more than half of the total stake have not passed this offset.
    max_ms: i64,
}

impl Bounds {
    /// `clocks` has the stake and the interval of each known clock. Two majorities share a clock,
    /// so the lower bound never exceeds the upper one.
    pub fn find(mut clocks: Vec<(u128, Interval)>, total_stake: u128) -> Self {
        let find_last_of_majority = |clocks: &[(u128, Interval)]| {
            let mut stake_sum = 0;
            clocks.iter().find_map(|(stake, interval)| {
                stake_sum += stake;
                (2 * stake_sum > total_stake).then_some(*interval)
            })
        };
        clocks.sort_unstable_by_key(|(_, interval)| Reverse(interval.min_ms));
        let min_ms = find_last_of_majority(&clocks).map_or(i64::MIN, |interval| interval.min_ms);
        clocks.sort_unstable_by_key(|(_, interval)| interval.max_ms);
        let max_ms = find_last_of_majority(&clocks).map_or(i64::MAX, |interval| interval.max_ms);
        Self { min_ms, max_ms }
    }

    /// Returns the offset nearest to `offset_ms` that no majority contradicts.
    pub fn clamp(&self, offset_ms: i64) -> i64 {
        offset_ms.max(self.min_ms).min(self.max_ms)
    }

    /// Whether the median is known to be within `tolerance_ms` of `offset_ms`.
    pub fn is_within(&self, offset_ms: i64, tolerance_ms: i64) -> bool {
        offset_ms.saturating_sub(self.min_ms) <= tolerance_ms
            && self.max_ms.saturating_sub(offset_ms) <= tolerance_ms
    }
}
