//! The `--trusted-hash` with which nodes whose trust has expired resume from a plan.

use handoff_types::TrustedHash;

use super::Plan;
use crate::RecoveryError;

impl Plan {
    /// Nothing verifies a reported state, so the hash names one only if no node of the plan's epoch
    /// offers a signed checkpoint. Call it once `lineage` is final.
    pub(super) fn compute_trusted_hash(&self) -> Result<TrustedHash, RecoveryError> {
        let statement_hash = self.summary.trusted_hash.statement_hash;
        let reports = self.files.iter().zip(&self.reports);
        let checkpoints: Option<Vec<_>> = reports
            .filter(|(_, report)| report.state.epoch == self.summary.epoch)
            .map(|(file, report)| Some((file, report.initial_checkpoint.as_ref()?)))
            .collect();
        let Some([(file, checkpoint), others @ ..]) = checkpoints.as_deref() else {
            return Ok(statement_hash.into());
        };
        if let Some((other_file, _)) = others.iter().find(|(_, other)| other != checkpoint) {
            let (file, other_file) = (file.to_string(), other_file.to_string());
            return Err(RecoveryError::Fork { file, other_file, height: checkpoint.height });
        }
        Ok(TrustedHash::with_state(statement_hash, checkpoint, &self.lineage))
    }
}
