//! Who may lead each term. It affects liveness and fairness, but never safety.
//!
//! A term's first candidate comes from a rotation: the validators' stakes lie on a circle in a
//! shuffled order, and each term advances by the golden ratio of its circumference. So a validator's
//! share of any run of terms is close to its share of the stake. The seed of the shuffle is the
//! epoch's group key, which nobody knows until the accounts and stakes are frozen.

use std::sync::Arc;

use handoff_types::{Domain, Hash, Term, ValidatorIndex, ValidatorSet};

/// The fractional part of the golden ratio, times 2^64.
const ROTATION_STEP: u64 = 0x9e37_79b9_7f4a_7c15;
/// The candidates that stand in, in this order, for a first candidate that is not running.
const PREFERRED_SUBSTITUTE_COUNT: u8 = 5;
const OTHER_SUBSTITUTE_COUNT: u8 = 2;
/// Scores that differ by at most this much count as equal.
const SCORE_TOLERANCE_MS: u16 = 5;
/// After this many consecutive timeouts, the preferred leaders have no priority.
pub(crate) const MAX_PREFERRED_TIMEOUTS: u64 = 2;

/// Validators in shuffled order, each with the sum of the stakes up to and including its own.
#[derive(Clone)]
struct Rotation(Vec<(u128, ValidatorIndex)>);

impl Rotation {
    fn new(seed: &Hash, validators: &ValidatorSet, mut members: Vec<ValidatorIndex>) -> Self {
        members.sort_by_cached_key(|index| Domain::Leader.hash(&(seed, index)));
        let accumulate_stake = |sum: &mut u128, index| {
            *sum += validators.sum_stake([index]);
            Some((*sum, index))
        };
        Self(members.into_iter().scan(0, accumulate_stake).collect())
    }

    /// `position` is a fraction of the circle, times 2^64.
    fn find_member(&self, position: u64) -> ValidatorIndex {
        let (total_stake, _) = self.0.last().expect("a rotation has a member");
        // A set's stake is below 2^74, so 52 bits of the position cannot overflow.
        let offset = (total_stake * u128::from(position >> 12)) >> 52;
        self.0[self.0.partition_point(|(sum, _)| *sum <= offset)].1
    }
}

#[derive(Clone)]
pub struct Schedule {
    validators: Arc<ValidatorSet>,
    seed: Hash,
    preferred_leaders: Vec<ValidatorIndex>,
    /// The preferred leaders with the best score, or all of them if the scores are unknown.
    best_leaders: Vec<ValidatorIndex>,
    preferred_rotation: Rotation,
    full_rotation: Rotation,
}

impl Schedule {
    /// `preferred_leaders` are distinct members, at least one.
    pub fn new(
        validators: Arc<ValidatorSet>,
        seed: Hash,
        preferred_leaders: &[ValidatorIndex],
    ) -> Self {
        let members = (0..validators.get_members().len() as ValidatorIndex).collect();
        Self {
            preferred_rotation: Rotation::new(&seed, &validators, preferred_leaders.to_vec()),
            full_rotation: Rotation::new(&seed, &validators, members),
            preferred_leaders: preferred_leaders.to_vec(),
            best_leaders: preferred_leaders.to_vec(),
            validators,
            seed,
        }
    }

    /// `scores_ms` has each validator's round trip to a quorum.
    pub fn with_scores(mut self, scores_ms: &[u16]) -> Self {
        let get_score = |index: &ValidatorIndex| scores_ms[usize::from(*index)];
        let best_ms = self.preferred_leaders.iter().map(get_score).min().unwrap_or_default();
        self.best_leaders = self.preferred_leaders.clone();
        self.best_leaders.retain(|index| get_score(index) - best_ms <= SCORE_TOLERANCE_MS);
        self
    }

    pub fn get_best_leaders(&self) -> &[ValidatorIndex] {
        &self.best_leaders
    }

    pub fn get_validators(&self) -> &Arc<ValidatorSet> {
        &self.validators
    }

    pub fn get_preferred_leaders(&self) -> &[ValidatorIndex] {
        &self.preferred_leaders
    }

    /// Lists the distinct candidates for `term`, of which the first that is running leads.
    /// `timeout_count` is the number of consecutive terms before it that timed out.
    pub fn list_candidates(&self, term: Term, timeout_count: u64) -> Vec<ValidatorIndex> {
        let rotation = match timeout_count < MAX_PREFERRED_TIMEOUTS {
            true => &self.preferred_rotation,
            false => &self.full_rotation,
        };
        let start = self.sample_position(Term(0), 0);
        let position = start.wrapping_add(term.0.wrapping_mul(ROTATION_STEP));
        let mut candidates = vec![rotation.find_member(position)];
        // A Byzantine substitute can split the votes, so some terms of a long outage have none.
        if timeout_count > MAX_PREFERRED_TIMEOUTS && term.0.is_multiple_of(2) {
            return candidates;
        }
        for rank in 1..=PREFERRED_SUBSTITUTE_COUNT + OTHER_SUBSTITUTE_COUNT {
            let is_preferred = rank <= PREFERRED_SUBSTITUTE_COUNT;
            let rotation = if is_preferred { rotation } else { &self.full_rotation };
            let member = rotation.find_member(self.sample_position(term, rank));
            if !candidates.contains(&member) {
                candidates.push(member);
            }
        }
        candidates
    }

    /// Returns the validator at `step` of a rotation through the whole set.
    pub(crate) fn find_rotation_member(&self, step: u64) -> ValidatorIndex {
        self.full_rotation.find_member(step.wrapping_mul(ROTATION_STEP))
    }

    /// Returns an order for choosing aggregators and standbys, lowest first, that is random by stake.
    pub(crate) fn rank_validator(&self, term: Term, index: ValidatorIndex) -> u128 {
        let hash = Domain::Leader.hash(&(self.seed, term, index));
        let sample = u64::from_le_bytes(std::array::from_fn(|offset| hash.0[offset]));
        (u128::from(sample) << 64) / self.validators.sum_stake([index])
    }

    fn sample_position(&self, term: Term, rank: u8) -> u64 {
        let hash = Domain::Leader.hash(&(self.seed, term, rank));
        u64::from_le_bytes(std::array::from_fn(|offset| hash.0[offset]))
    }
}
