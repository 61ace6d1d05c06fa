//! Verifying a part of an application's state against a signed checkpoint.

use handoff_chain::{compute_table_proof_root, find_proved_value};
use handoff_types::StateProof;

use crate::{TrustedState, VerifyError};

/// Returns the value that a page of a `StateMap` shows for `proof.key`, or `None` if it shows that the
/// key is absent. [`TrustedState::verify_state_page`] must have accepted `proof`.
pub fn read_state_value(proof: &StateProof) -> Result<Option<Vec<u8>>, VerifyError> {
    find_proved_value(&proof.path.page, &proof.key)
        .map_err(|error| VerifyError::InvalidStateProof { key: proof.key.clone(), cause: error.0 })
}

impl TrustedState {
    /// Verifies that the application's table had `proof.path.page` at the proof's checkpoint. The
    /// caller reads the page with [`read_state_value`], or with its own decoder for another kind of table.
    ///
    /// The checkpoint may be old: the caller checks its `log_size` or its timestamp.
    pub fn verify_state_page(&self, proof: &StateProof, now_ms: u64) -> Result<Self, VerifyError> {
        let StateProof { key, path, checkpoint: signed } = proof;
        if compute_table_proof_root(path) != Some(signed.checkpoint.state_root) {
            let cause = "the page does not lead to the checkpoint's state_root".into();
            return Err(VerifyError::InvalidStateProof { key: key.clone(), cause });
        }
        self.verify_checkpoint(signed, now_ms)
    }
}
