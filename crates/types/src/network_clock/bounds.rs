//! The stake-weighted median of clocks, of which some are unknown and none is known exactly.

use std::cmp::Reverse;

/// A clock's offset is at least `min_ms` and at most `max_ms`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Interval {
    pub min_ms: i64,
    pub max_ms: i64,
}

/// The range of offsets that no group of clocks with the required stake contradicts.
#[derive(Clone, Copy, Debug)]
pub(super) struct Bounds {
    /// The clocks of such a group have reached this offset.
    min_ms: i64,
    /// The clocks of such a group have not passed this offset.
    max_ms: i64,
}

impl Bounds {
    /// `clocks` has the stake and the interval of each known clock, and a group needs more than
    /// `threshold_stake`. Two majorities share a clock, so their lower bound never exceeds their upper
    /// one. For smaller groups it can, and then clocks of a group lie on each side of either bound.
    pub fn find(mut clocks: Vec<(u128, Interval)>, threshold_stake: u128) -> Self {
        let find_last_of_group = |clocks: &[(u128, Interval)]| {
            let mut stake_sum = 0;
            clocks.iter().find_map(|(stake, interval)| {
                stake_sum += stake;
                (stake_sum > threshold_stake).then_some(*interval)
            })
        };
        clocks.sort_unstable_by_key(|(_, interval)| Reverse(interval.min_ms));
        let min_ms = find_last_of_group(&clocks).map_or(i64::MIN, |interval| interval.min_ms);
        clocks.sort_unstable_by_key(|(_, interval)| interval.max_ms);
        let max_ms = find_last_of_group(&clocks).map_or(i64::MAX, |interval| interval.max_ms);
        Self { min_ms, max_ms }
    }

    /// Returns the offset nearest to `offset_ms` that no group contradicts, or else the upper bound.
    pub fn clamp(&self, offset_ms: i64) -> i64 {
        offset_ms.max(self.min_ms).min(self.max_ms)
    }

    /// Whether the median is known to be within `tolerance_ms` of `offset_ms`.
    pub fn is_within(&self, offset_ms: i64, tolerance_ms: i64) -> bool {
        offset_ms.saturating_sub(self.min_ms) <= tolerance_ms
            && self.max_ms.saturating_sub(offset_ms) <= tolerance_ms
    }
}
