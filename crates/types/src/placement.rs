//! Round-trip reports, and the preferred leaders that they determine.
//!
//! A report stores a table of distinct round trips and one table index for each validator. The
//! index has fewer bits in a large set. Only [`Landmarks`] report.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::{Hash, Signature};

use crate::{CertificateError, Domain, EpochState, Landmarks, ValidatorIndex, ValidatorSet};

/// The round trip to a validator that did not respond, and the score of one without reports.
pub const UNKNOWN_ROUND_TRIP_MS: u16 = u16::MAX;

/// One validator's signed round trips to each member of the current set.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoundTripReport {
    pub reporter: ValidatorIndex,
    table_ms: Vec<u16>,
    /// One index into `table_ms` for each validator, least significant bit first.
    packed_indices: Vec<u8>,
    signature: Signature,
}

fn get_index_bit_count(validator_count: usize) -> usize {
    match validator_count {
        ..=640 => 6,
        641..=896 => 4,
        _ => 3,
    }
}

/// Splits the values into at most `max_length` ranges of the smallest sufficient relative width,
/// and returns the upper end of each range in increasing order.
fn build_table(round_trips_ms: &[u16], max_length: usize) -> Vec<u16> {
    /// Keeps the ranges near 0 ms from being narrower than the measurement noise.
    const OFFSET_MS: u64 = 16;
    let mut sorted_ms = round_trips_ms.to_vec();
    sorted_ms.sort_unstable();
    let mut width_percent = 0;
    loop {
        let (mut table_ms, mut limit_ms) = (Vec::new(), 0);
        for &value_ms in &sorted_ms {
            if table_ms.is_empty() || u64::from(value_ms) > limit_ms {
                let start_ms = u64::from(value_ms);
                limit_ms = start_ms + (start_ms + OFFSET_MS) * width_percent / 100;
            } else {
                table_ms.pop();
            }
            table_ms.push(value_ms);
        }
        if table_ms.len() <= max_length {
            return table_ms;
        }
        width_percent += 1 + width_percent / 8;
    }
}

impl RoundTripReport {
    /// Builds the report for the next placement of `state`.
    ///
    /// `round_trips_ms` has one value for each member of the current set, in order. Values are
    /// rounded up if there are more distinct ones than the table holds. `sign_message` must sign
    /// with the identity key of `reporter`.
    pub fn new(
        state: &EpochState,
        reporter: ValidatorIndex,
        round_trips_ms: &[u16],
        sign_message: impl FnOnce(&[u8]) -> Signature,
    ) -> Self {
        let bit_count = get_index_bit_count(round_trips_ms.len());
        let table_ms = build_table(round_trips_ms, 1 << bit_count);
        let mut packed_indices = vec![0; (round_trips_ms.len() * bit_count).div_ceil(8)];
        for (index, value_ms) in round_trips_ms.iter().enumerate() {
            let table_index = table_ms.partition_point(|upper_ms| upper_ms < value_ms);
            for bit in (0..bit_count).filter(|bit| table_index >> bit & 1 == 1) {
                let offset = index * bit_count + bit;
                packed_indices[offset / 8] |= 1 << (offset % 8);
            }
        }
        let report = Self { reporter, table_ms, packed_indices, signature: Signature::default() };
        Self { signature: sign_message(&report.encode_message(state)), ..report }
    }

    /// Returns the reported round trip to the member of `validators` at `index`.
    pub fn get_round_trip_ms(&self, validators: &ValidatorSet, index: ValidatorIndex) -> u16 {
        let bit_count = get_index_bit_count(validators.get_members().len());
        let offset = usize::from(index) * bit_count;
        let get_byte = |index: usize| self.packed_indices.get(index).copied().unwrap_or(0);
        let bits = u16::from_le_bytes([get_byte(offset / 8), get_byte(offset / 8 + 1)]);
        let table_index = usize::from(bits >> (offset % 8)) % (1 << bit_count);
        self.table_ms.get(table_index).copied().unwrap_or(UNKNOWN_ROUND_TRIP_MS)
    }

    fn encode_message(&self, state: &EpochState) -> Vec<u8> {
        let context =
            (state.session.chain_id, state.start_block_hash, state.get_placement_sequence());
        Domain::RoundTrips.encode(&(context, self.reporter, &self.table_ms, &self.packed_indices))
    }

    fn check_form(&self, validators: &ValidatorSet) -> Result<(), PlacementError> {
        let (reporter, validator_count) = (self.reporter, validators.get_members().len());
        if usize::from(reporter) >= validator_count {
            return Err(PlacementError::Reporter { reporter, validator_count });
        }
        let bit_count = get_index_bit_count(validator_count);
        if self.table_ms.len() > 1 << bit_count
            || self.packed_indices.len() != (validator_count * bit_count).div_ceil(8)
        {
            return Err(PlacementError::Length { reporter, validator_count });
        }
        Ok(())
    }

    /// Checks that a member of the current set signed this report for the next placement.
    pub fn verify(&self, state: &EpochState) -> Result<(), PlacementError> {
        let validators = state.get_validators();
        self.check_form(validators)?;
        let identity_key = validators[self.reporter].keys.identity_key;
        let result = identity_key.verify(&self.encode_message(state), &self.signature);
        result.map_err(|_| PlacementError::Signature { reporter: self.reporter })
    }
}

/// Why a report or a [`Placement`] is invalid.
#[derive(Debug, thiserror::Error)]
pub enum PlacementError {
    #[error("the placement is for the epoch that block {actual} began, expected {expected}")]
    StartBlock { expected: Hash, actual: Hash },
    #[error("the placement has sequence number {actual}, expected {expected}")]
    Sequence { expected: u64, actual: u64 },
    #[error("the reports are not in strictly increasing order of reporter")]
    Order,
    #[error("the reporter index is {reporter}, expected less than {validator_count}")]
    Reporter { reporter: ValidatorIndex, validator_count: usize },
    #[error("validator {reporter} is not a landmark of this placement")]
    Landmark { reporter: ValidatorIndex },
    #[error("the report of validator {reporter} does not list {validator_count} round trips")]
    Length { reporter: ValidatorIndex, validator_count: usize },
    #[error("the report of validator {reporter} is not signed for this epoch and sequence number")]
    Signature { reporter: ValidatorIndex },
    #[error(transparent)]
    Stake(#[from] CertificateError),
}

/// The command that selects the preferred leaders: reports from enough of the [`Landmarks`].
///
/// More reports give better scores, so a proposer should include all that it has.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Placement {
    pub start_block_hash: Hash,
    pub sequence: u64,
    /// The reporters are in strictly increasing order.
    pub reports: Vec<RoundTripReport>,
}

impl Placement {
    /// Builds the next placement of `state` from one report of each reporter.
    pub fn new(state: &EpochState, reports: impl IntoIterator<Item = RoundTripReport>) -> Self {
        let mut reports: Vec<_> = reports.into_iter().collect();
        reports.sort_by_key(|report| report.reporter);
        reports.dedup_by_key(|report| report.reporter);
        let sequence = state.get_placement_sequence();
        Self { start_block_hash: state.start_block_hash, sequence, reports }
    }

    /// Checks everything but the signatures.
    pub fn check_form(
        &self,
        state: &EpochState,
        landmarks: &Landmarks,
    ) -> Result<(), PlacementError> {
        let (expected, actual) = (state.start_block_hash, self.start_block_hash);
        if actual != expected {
            return Err(PlacementError::StartBlock { expected, actual });
        }
        let (expected, actual) = (state.get_placement_sequence(), self.sequence);
        if actual != expected {
            return Err(PlacementError::Sequence { expected, actual });
        }
        if !self.reports.is_sorted_by(|first, second| first.reporter < second.reporter) {
            return Err(PlacementError::Order);
        }
        let validators = state.get_validators();
        self.reports.iter().try_for_each(|report| report.check_form(validators))?;
        let reporters = self.reports.iter().map(|report| report.reporter);
        if let Some(reporter) = reporters.clone().find(|index| landmarks.get_weight(*index) == 0) {
            return Err(PlacementError::Landmark { reporter });
        }
        Ok(landmarks.check_reporters(reporters)?)
    }
}

/// The result of the committed placements for one epoch's set.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeaderPreference {
    /// The number of placements that this epoch has applied.
    pub sequence: u64,
    /// The score of each validator in the latest placement. Lower is better.
    pub scores_ms: Vec<u16>,
    /// The indices are in increasing order, and hold more than 1/3 of stake.
    pub leaders: Vec<ValidatorIndex>,
}

impl LeaderPreference {
    /// Returns the preference before any placement: no scores, and every validator may lead.
    pub fn for_whole_set(validators: &ValidatorSet) -> Self {
        let count = validators.get_members().len();
        let leaders = (0..count as ValidatorIndex).collect();
        Self { sequence: 0, scores_ms: vec![UNKNOWN_ROUND_TRIP_MS; count], leaders }
    }
}
