//! Verifying a balance against a signed checkpoint.

use handoff_chain::{compute_table_proof_root, is_state_map_page};
use handoff_types::{BalanceProof, Hash, TableProof, encode};

use crate::{TrustedState, VerifyError};

/// Whether `path` shows a page of the state that no state map has. A map's row can contain any bytes.
fn excludes_state_map(path: &TableProof, state_root: Hash) -> bool {
    !is_state_map_page(&path.page)
        || path.first_page.clone().is_some_and(|(page, branches)| {
            let manifest = path.manifest.clone();
            let first = TableProof { page, branches, manifest, first_page: None };
            !is_state_map_page(&first.page) && compute_table_proof_root(&first) == Some(state_root)
        })
}

impl TrustedState {
    /// Verifies that `proof.account` had `proof.balance` at the proof's checkpoint.
    ///
    /// The checkpoint may be old: the caller checks its `log_size` or its timestamp.
    pub fn verify_balance(&self, proof: &BalanceProof, now_ms: u64) -> Result<Self, VerifyError> {
        let BalanceProof { account, balance, path, checkpoint: signed } = proof;
        let row = encode(&(account, balance));
        if !path.page.chunks_exact(row.len()).any(|candidate| candidate == row)
            || compute_table_proof_root(path) != Some(signed.checkpoint.state_root)
            || !excludes_state_map(path, signed.checkpoint.state_root)
        {
            return Err(VerifyError::InvalidBalanceProof { account: *account, balance: *balance });
        }
        self.verify_checkpoint(signed, now_ms)
    }
}
