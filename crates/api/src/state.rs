//! The response of an application other than the ledger to a query.

use handoff_types::{DecodeError, Hash, StateProof, TableProof};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::CheckpointInfo;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StateValue {
    /// `value` is null if the application has no value for the key.
    pub value: Option<String>,
    /// The log size at which the value holds.
    pub log_size: u64,
}

/// The page that decides the value of `key` after exactly the entries below the checkpoint's `log_size`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StateProofInfo {
    pub key: String,
    /// A page of the application's table. In a state map, it is the row of `key` or of the next smaller key.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub page: Vec<u8>,
    /// The hashes of all children of each branch above the page, lowest branch first.
    pub branches: Vec<Vec<Hash>>,
    /// The encoded manifest of the state. Its hash is the checkpoint's `state_root`.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub manifest: Vec<u8>,
    pub checkpoint: CheckpointInfo,
}

impl From<StateProof> for StateProofInfo {
    fn from(StateProof { key, path, checkpoint }: StateProof) -> Self {
        let TableProof { page, branches, manifest, .. } = path;
        Self { key, page, branches, manifest, checkpoint: (&checkpoint).into() }
    }
}

impl StateProofInfo {
    /// Verifies neither the proof nor the signature.
    pub fn decode(&self) -> Result<StateProof, DecodeError> {
        let Self { key, page, branches, manifest, checkpoint } = self.clone();
        let path = TableProof { page, branches, manifest, first_page: None };
        Ok(StateProof { key, path, checkpoint: checkpoint.decode()? })
    }
}
