//! What is fixed for an epoch, and shared by the components of its instance.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use handoff_types::{
    Epoch, Feature, Hash, ProtocolVersion, ValidatorIndex, ValidatorSet, VoteDomains,
};

use crate::{ConsensusError, TuningProfile};

/// Returns the round-trip time to a validator: zero to this node, and `None` without a connection.
pub type RoundTrips<'a> = &'a dyn Fn(ValidatorIndex) -> Option<Duration>;

pub(crate) struct EpochContext {
    pub domains: VoteDomains,
    pub epoch: Epoch,
    pub protocol_version: ProtocolVersion,
    pub start_block_hash: Hash,
    pub validators: Arc<ValidatorSet>,
    pub tuning: TuningProfile,
}

impl EpochContext {
    pub fn has_presence_proofs(&self) -> bool {
        self.protocol_version.has_feature(Feature::PresenceProofs)
    }

    pub fn iter_indices(&self) -> Range<ValidatorIndex> {
        0..self.validators.get_members().len() as ValidatorIndex
    }

    pub fn check_index(&self, index: ValidatorIndex) -> Result<(), ConsensusError> {
        self.iter_indices().contains(&index).then_some(()).ok_or(ConsensusError::Index(index))
    }

    pub fn check_epoch(&self, actual: Epoch) -> Result<(), ConsensusError> {
        let expected = self.epoch;
        (actual == expected).then_some(()).ok_or(ConsensusError::Epoch { expected, actual })
    }
}
