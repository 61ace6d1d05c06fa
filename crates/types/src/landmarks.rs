//! The validators that measure round trips for a placement.
//!
//! In a set of up to [`MAX_LANDMARK_COUNT`], every member is a landmark and weighs its stake. A
//! larger set draws that many times by stake for each placement, so a placement's size is linear in
//! the set's. The epoch's group key seeds the draws.
//!
//! The sample is stratified: each draw is from an equal range of the stake, in the order of the
//! previous scores. Validators in one region have similar scores, so each region gets its share.

use std::collections::BTreeMap;

use crate::{CertificateError, Domain, EpochState, ValidatorIndex, ValidatorSet};

/// A third of the stake gets more than half of this many draws at most once in 200,000 placements.
pub const MAX_LANDMARK_COUNT: usize = 160;

pub struct Landmarks {
    weights: BTreeMap<ValidatorIndex, u64>,
    total_weight: u128,
    is_sample: bool,
}

impl Landmarks {
    /// Returns the landmarks of the next placement of `state`.
    pub fn for_next_placement(state: &EpochState) -> Self {
        let validators = state.get_validators();
        if validators.get_members().len() <= MAX_LANDMARK_COUNT {
            return Self::for_whole_set(validators);
        }
        let mut order: Vec<_> = state.leader_preference.scores_ms.iter().zip(0..).collect();
        order.sort_unstable();
        let accumulate_stake = |sum: &mut u128, (_, index)| {
            *sum += validators.sum_stake([index]) * MAX_LANDMARK_COUNT as u128;
            Some((*sum, index))
        };
        let range_ends: Vec<_> = order.into_iter().scan(0, accumulate_stake).collect();
        let (mut weights, total_stake) = (BTreeMap::new(), validators.get_total_stake());
        for draw_index in 0..MAX_LANDMARK_COUNT as u128 {
            let seed = (state.summary.group_key, state.get_placement_sequence(), draw_index);
            let hash = Domain::Landmark.hash(&seed);
            let sample = u128::from_le_bytes(std::array::from_fn(|index| hash.0[index]));
            let offset = draw_index * total_stake + sample % total_stake;
            let (_, index) = range_ends[range_ends.partition_point(|(end, _)| *end <= offset)];
            *weights.entry(index).or_default() += 1;
        }
        Self { weights, total_weight: MAX_LANDMARK_COUNT as u128, is_sample: true }
    }

    pub fn for_whole_set(validators: &ValidatorSet) -> Self {
        let weights =
            (0..).zip(validators.get_members().iter().map(|member| member.stake.0)).collect();
        Self { weights, total_weight: validators.get_total_stake(), is_sample: false }
    }

    pub fn is_sample(&self) -> bool {
        self.is_sample
    }

    /// Returns 0 unless the validator at `index` is a landmark.
    pub fn get_weight(&self, index: ValidatorIndex) -> u128 {
        self.weights.get(&index).map_or(0, |weight| (*weight).into())
    }

    pub fn get_total_weight(&self) -> u128 {
        self.total_weight
    }

    /// Checks that the distinct `reporters` suffice for a placement: more than 2/3 of the stake, or
    /// more than half of a sample, in which failed validators may exceed their share of the stake.
    pub fn check_reporters(
        &self,
        reporters: impl Iterator<Item = ValidatorIndex>,
    ) -> Result<(), CertificateError> {
        let required =
            1 + if self.is_sample { self.total_weight / 2 } else { self.total_weight * 2 / 3 };
        let actual = reporters.map(|index| self.get_weight(index)).sum();
        if actual < required { Err(CertificateError::Stake { required, actual }) } else { Ok(()) }
    }
}
