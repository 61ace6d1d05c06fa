//! What the replica concludes from the threshold signatures that other actors have verified.

use handoff_storage::{Conflict, JournalRecord};
use handoff_sync::ProgressEvidence;
use handoff_types::{Epoch, ResumeFloor, SignedCheckpoint, encode};

use super::Replica;
use crate::{ArchiveInput, Host, SyncInput};

impl Replica {
    /// Restores the journal's floor.
    pub fn set_resume_floor(&mut self, floor: ResumeFloor) {
        self.recovery.floor = floor;
    }

    pub(super) fn receive_checkpoint(
        &mut self,
        signed: Box<SignedCheckpoint>,
        host: &mut dyn Host,
    ) {
        if self.has_trust_expired(host.get_time()) {
            return;
        }
        self.receive_evidence(&ProgressEvidence::Checkpoint(*signed.clone()));
        if self.conflict.is_none() {
            host.post(SyncInput::Checkpoint(signed.clone()));
            host.post(ArchiveInput::Checkpoint(signed));
        }
    }

    /// Passes the operator's trust to an epoch that this node has entered from `previous_epoch`, if
    /// the blocks that entered it are too old to renew the trust themselves.
    pub(super) fn transfer_trust(&mut self, previous_epoch: Epoch, host: &mut dyn Host) {
        if self.get_state().get_epoch() > previous_epoch
            && self.options.trusted_hash.is_some()
            && self.has_trust_expired(host.get_time())
        {
            let trusted_hash = self.get_state().compute_statement_hash();
            self.options.trusted_hash = Some(trusted_hash);
            host.post(SyncInput::TrustedHash(trusted_hash));
        }
    }

    pub(super) fn receive_evidence(&mut self, evidence: &ProgressEvidence) {
        // This epoch's key may have signed a history that a recovery plan discarded.
        if self.get_state().get_epoch() < self.commands.first_trusted_epoch {
            return;
        }
        if evidence.contradicts_state(&self.chain) {
            let height = self.chain.get_head().height;
            let description = format!(
                "{evidence} contradicts the blocks that this node executed up to height {height}"
            );
            self.conflict = Some(Conflict { description, evidence: encode(evidence) });
        }
        let floor = evidence.raise_floor(self.recovery.floor);
        if floor != self.recovery.floor && !self.safety.has_recovered_all_keys() {
            self.recovery.floor = floor;
            self.unposted_records.push(JournalRecord::ResumeFloor(floor));
        }
    }
}
