//! Selecting the preferred leaders from the round trips that the landmarks report.
//!
//! The scores select locations near a quorum. False reports can make a location look better than it
//! is, but cannot separate the validators in it: whoever is as near to most landmarks as a preferred
//! leader is preferred too. So false reporters lead only in proportion to their stake in those locations.

use std::cmp::Reverse;

use handoff_types::{
    EpochState, Feature, Landmarks, LeaderPreference, Phase, Placement, ProtocolVersion,
    UNKNOWN_ROUND_TRIP_MS, ValidatorIndex, ValidatorSet,
};

/// Round trips and scores that differ by at most this much count as equal.
const TOLERANCE_MS: u16 = 5;
/// This share of the landmarks' weight must be exceeded to tell two validators apart. It is above
/// what false reporters hold, also of nearly every sample (`journal/decisions/leader-placement.md`).
const SEPARATION_BASIS_POINTS: u16 = 4000;

/// A round trip or a score, and its weight.
type WeightedValue = (u16, u128);

pub fn iter_indices(validators: &ValidatorSet) -> std::ops::Range<ValidatorIndex> {
    0..validators.get_members().len() as ValidatorIndex
}

/// Returns the value of the first item at which the items so far exceed 1/3 of `total_weight`.
fn find_value_at_one_third(items: Vec<WeightedValue>, total_weight: u128) -> Option<u16> {
    let mut sum = 0;
    items.into_iter().find_map(|(value, weight)| {
        sum += weight;
        (3 * sum > total_weight).then_some(value)
    })
}

/// Returns the highest round trip that more than 1/3 of the weight reaches or exceeds. If all
/// validators are listed, the others are a quorum, so this is the round trip to a quorum.
fn find_quorum_round_trip(
    round_trips: impl Iterator<Item = WeightedValue>,
    total_weight: u128,
) -> u16 {
    let mut round_trips: Vec<_> = round_trips.collect();
    round_trips.sort_unstable_by_key(|(round_trip_ms, _)| Reverse(*round_trip_ms));
    find_value_at_one_third(round_trips, total_weight).unwrap_or(0)
}

/// Returns the validators with the best scores that hold more than 1/3 of stake, and their equals.
pub fn select_best_scores(validators: &ValidatorSet, scores_ms: &[u16]) -> Vec<ValidatorIndex> {
    let stakes = validators.get_members().iter().map(|member| u128::from(member.stake.0));
    let mut scores: Vec<_> = scores_ms.iter().copied().zip(stakes).collect();
    scores.sort_unstable();
    let score_ms = find_value_at_one_third(scores, validators.get_total_stake());
    let limit_ms = score_ms.unwrap_or(UNKNOWN_ROUND_TRIP_MS).saturating_add(TOLERANCE_MS);
    iter_indices(validators).filter(|index| scores_ms[usize::from(*index)] <= limit_ms).collect()
}

/// The reports of one placement, by the validator that they are about.
struct RoundTripMatrix<'a> {
    validators: &'a ValidatorSet,
    landmarks: Landmarks,
    reporters: Vec<ValidatorIndex>,
    /// The weight of each of `reporters`.
    weights: Vec<u128>,
    /// For each validator, its round trip from each of `reporters`.
    rows_ms: Vec<Vec<u16>>,
}

impl<'a> RoundTripMatrix<'a> {
    fn new(validators: &'a ValidatorSet, landmarks: Landmarks, placement: &Placement) -> Self {
        let reporters: Vec<_> = placement.reports.iter().map(|report| report.reporter).collect();
        let weights = reporters.iter().map(|index| landmarks.get_weight(*index)).collect();
        let build_row = |index| {
            placement
                .reports
                .iter()
                .map(|report| report.get_round_trip_ms(validators, index))
                .collect()
        };
        let rows_ms = iter_indices(validators).map(build_row).collect();
        Self { validators, landmarks, reporters, weights, rows_ms }
    }

    fn iter_row(&self, index: ValidatorIndex) -> impl Iterator<Item = WeightedValue> {
        self.rows_ms[usize::from(index)].iter().copied().zip(self.weights.iter().copied())
    }

    /// Returns the round trip between `candidate` and a quorum, as the other validators report it.
    ///
    /// With reports from more than 2/3 of the weight, more than 1/3 is on each side of the result,
    /// which therefore lies between two honest values. That needs the candidate's weight too, which
    /// counts at its own round trip to a quorum. Its report can thus only raise its score.
    fn compute_score(&self, candidate: ValidatorIndex) -> u16 {
        let mut round_trips: Vec<_> = self.iter_row(candidate).collect();
        if let Ok(column) = self.reporters.binary_search(&candidate) {
            let others = iter_indices(self.validators).filter(|index| *index != candidate);
            let own_report = others.map(|index| {
                (self.rows_ms[usize::from(index)][column], self.validators.sum_stake([index]))
            });
            round_trips[column].0 =
                find_quorum_round_trip(own_report, self.validators.get_total_stake());
        }
        find_quorum_round_trip(round_trips.into_iter(), self.landmarks.get_total_weight())
    }

    /// An unknown score makes a validator inactive. Liars may be a third of a sample, so there it
    /// takes a majority.
    fn get_max_score(&self, candidate: ValidatorIndex) -> u16 {
        let failures = self
            .iter_row(candidate)
            .filter(|(round_trip_ms, _)| *round_trip_ms == UNKNOWN_ROUND_TRIP_MS);
        let has_majority = 2 * failures.map(|(_, weight)| weight).sum::<u128>()
            > self.landmarks.get_total_weight();
        if self.landmarks.is_sample() && !has_majority {
            UNKNOWN_ROUND_TRIP_MS - 1
        } else {
            UNKNOWN_ROUND_TRIP_MS
        }
    }

    /// Returns the mean round trip to `candidate`, which unlike its score depends on the farthest
    /// third. Each report counts with at most twice `score_ms`, which limits what a false one adds.
    fn compute_mean(&self, candidate: ValidatorIndex, score_ms: u16) -> u16 {
        let max_ms = score_ms.saturating_mul(2);
        let weigh_report =
            |(value_ms, weight): WeightedValue| u128::from(value_ms.min(max_ms)) * weight;
        let sum: u128 = self.iter_row(candidate).map(weigh_report).sum();
        (sum / self.weights.iter().sum::<u128>()) as u16
    }

    /// Keeps those of `leaders` with the best means that hold more than 1/3 of stake. Two locations
    /// with equal scores can be far apart for the clients outside their quorums.
    fn select_best_means(&self, leaders: &mut Vec<ValidatorIndex>, scores_ms: &[u16]) {
        let mut means_ms = vec![UNKNOWN_ROUND_TRIP_MS; scores_ms.len()];
        for &index in leaders.iter() {
            means_ms[usize::from(index)] = self.compute_mean(index, scores_ms[usize::from(index)]);
        }
        let best = select_best_scores(self.validators, &means_ms);
        leaders.retain(|index| best.binary_search(index).is_ok());
    }

    /// The sum has 16 bits, so that it vectorizes: it runs for up to a quarter of all pairs.
    fn is_farther(
        &self,
        candidate: ValidatorIndex,
        leader: ValidatorIndex,
        basis_points: &[u16],
    ) -> bool {
        let pairs =
            self.rows_ms[usize::from(candidate)].iter().zip(&self.rows_ms[usize::from(leader)]);
        let sum =
            pairs.zip(basis_points).fold(0, |sum: u16, ((candidate_ms, leader_ms), share)| {
                sum.wrapping_add(
                    share * u16::from(*candidate_ms > leader_ms.saturating_add(TOLERANCE_MS)),
                )
            });
        sum > SEPARATION_BASIS_POINTS
    }

    /// Adds every reachable validator that is no farther than one of `leaders`, until none is left.
    fn add_equal_leaders(&self, leaders: &mut Vec<ValidatorIndex>, scores_ms: &[u16]) {
        let is_candidate = |index: &ValidatorIndex| {
            scores_ms[usize::from(*index)] != UNKNOWN_ROUND_TRIP_MS
                && leaders.binary_search(index).is_err()
        };
        let mut candidates: Vec<_> = iter_indices(self.validators).filter(is_candidate).collect();
        let total_weight = self.landmarks.get_total_weight();
        let basis_points: Vec<_> =
            self.weights.iter().map(|weight| (weight * 10_000 / total_weight) as u16).collect();
        let mut compared_count = 0;
        while let Some(&leader) = leaders.get(compared_count) {
            let is_equal = |index: &mut _| !self.is_farther(*index, leader, &basis_points);
            leaders.extend(candidates.extract_if(.., is_equal));
            compared_count += 1;
        }
        leaders.sort_unstable();
    }
}

/// Returns the preference that results from `placement`, or `None` if `state` does not accept it.
///
/// Under the rules of release 0.4.0, every validator is a landmark, and only the scores count.
pub fn compute_preference(
    state: &EpochState,
    placement: &Placement,
    protocol_version: ProtocolVersion,
) -> Option<LeaderPreference> {
    let validators = state.get_validators();
    let landmarks = match protocol_version.has_feature(Feature::SampledLandmarks) {
        true => Landmarks::for_next_placement(state),
        false => Landmarks::for_whole_set(validators),
    };
    if !matches!(state.phase, Phase::Active) || placement.check_form(state, &landmarks).is_err() {
        return None;
    }
    let matrix = RoundTripMatrix::new(validators, landmarks, placement);
    let compute_score = |index| matrix.compute_score(index).min(matrix.get_max_score(index));
    let scores_ms: Vec<_> = iter_indices(validators).map(compute_score).collect();
    let mut leaders = select_best_scores(validators, &scores_ms);
    if protocol_version.has_feature(Feature::SecondSelection) {
        matrix.select_best_means(&mut leaders, &scores_ms);
    }
    if protocol_version.has_feature(Feature::EqualLeaders) {
        matrix.add_equal_leaders(&mut leaders, &scores_ms);
    }
    Some(LeaderPreference { sequence: placement.sequence + 1, scores_ms, leaders })
}
