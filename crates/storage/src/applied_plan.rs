//! The last recovery plan that this node has applied, if that plan relies on intact reports.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::{Epoch, Hash, ValidatorSet};

use crate::frame::Format;
use crate::{Storage, StorageError};

const PATH: &str = "journal/plan";

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct AppliedPlan {
    pub plan_hash: Hash,
    /// The sets in which the plan's record covers this node's lost votes only if the intact reports
    /// were current. The node does not resume before members of each set have attested that.
    pub unattested_sets: Vec<(Epoch, Arc<ValidatorSet>)>,
}

impl AppliedPlan {
    pub fn is_attested(&self) -> bool {
        self.unattested_sets.is_empty()
    }
}

impl Storage {
    pub fn read_applied_plan(&self) -> Result<Option<AppliedPlan>, StorageError> {
        self.volume.read_value(PATH, Format::Recovery)
    }

    /// Durably stores `plan`, or removes the stored one.
    pub fn write_applied_plan(&self, plan: Option<&AppliedPlan>) -> Result<(), StorageError> {
        match plan {
            Some(plan) => self.volume.write_value(PATH, Format::Recovery, plan),
            None => self.volume.remove_file_durably(PATH),
        }
    }
}
