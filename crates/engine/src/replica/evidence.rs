//! What the replica concludes from the threshold signatures on checkpoints and handoffs.

use std::collections::BTreeMap;

use handoff_chain::Snapshot;
use handoff_storage::{Conflict, JournalRecord};
use handoff_sync::ProgressEvidence;
use handoff_types::{Epoch, Height, ResumeFloor, SignedCheckpoint, decode, encode};

use super::Replica;
use super::recovery::has_reached_floor;
use crate::penalties::Sender;
use crate::{ArchiveInput, ExecutionResult, Host, SyncInput};

const MAX_PROOF_LENGTH: usize = 2;
/// Beyond this, the evidence of the highest epoch is dropped.
const MAX_PENDING_EVIDENCE_COUNT: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum EvidenceKind {
    Checkpoint,
    Handoff,
}

/// Verified evidence that is ahead of the executed state, by signing epoch.
#[derive(Default)]
pub(super) struct PendingEvidence(BTreeMap<(Epoch, EvidenceKind), ProgressEvidence>);

impl PendingEvidence {
    fn add_evidence(&mut self, evidence: &ProgressEvidence) {
        let kind = match evidence {
            ProgressEvidence::Checkpoint(_) => EvidenceKind::Checkpoint,
            ProgressEvidence::Handoff(_) => EvidenceKind::Handoff,
        };
        self.0.insert((evidence.get_signing_epoch(), kind), evidence.clone());
        if self.0.len() > MAX_PENDING_EVIDENCE_COUNT {
            self.0.pop_last();
        }
    }

    pub fn remove_reached(&mut self, state: &Snapshot) {
        self.0.retain(|_, evidence| evidence.is_ahead_of(state));
    }

    pub fn find_checkpoint_height(&self) -> Option<Height> {
        self.0.values().rev().find_map(|evidence| match evidence {
            ProgressEvidence::Checkpoint(signed) => Some(signed.checkpoint.height),
            ProgressEvidence::Handoff(_) => None,
        })
    }

    /// Returns the content of a [`crate::Message::FloorProof`] for a peer in `epoch`.
    fn build_proof(&self, epoch: Epoch) -> Option<Vec<ProgressEvidence>> {
        let find_evidence = |epoch, kind| self.0.get(&(epoch, kind)).cloned();
        let next_evidence = find_evidence(epoch.next(), EvidenceKind::Handoff)
            .or_else(|| find_evidence(epoch.next(), EvidenceKind::Checkpoint));
        match find_evidence(epoch, EvidenceKind::Handoff).zip(next_evidence) {
            Some((handoff, next_evidence)) => Some(vec![handoff, next_evidence]),
            None => Some(vec![find_evidence(epoch, EvidenceKind::Checkpoint)?]),
        }
    }
}

fn find_conflict(evidence: &ProgressEvidence, state: &Snapshot) -> Option<Conflict> {
    let height = state.get_head().height;
    evidence.contradicts_state(state).then(|| Conflict {
        description: format!(
            "{evidence} contradicts the blocks that this node executed up to height {height}"
        ),
        evidence: encode(evidence),
    })
}

impl Replica {
    /// Restores the journal's floor.
    pub fn set_resume_floor(&mut self, floor: ResumeFloor) {
        self.recovery.floor = floor;
    }

    /// Restores the height of the journal's highest block.
    pub fn set_journaled_height(&mut self, height: Height) {
        self.recovery.record_journaled_height(height);
    }

    /// Returns the proof of a later history from this run's evidence, or else from the journal.
    pub(super) fn find_floor_proof(&self) -> Option<Vec<ProgressEvidence>> {
        let floor = &self.recovery.floor;
        match self.pending_evidence.build_proof(self.get_state().get_epoch()) {
            None if !has_reached_floor(&self.epochs, floor) => decode(&floor.encoded_proof).ok(),
            proof => proof,
        }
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

    /// Verifies only a proof that would prevent a resumption, so a valid one is not verified again.
    pub(super) fn receive_floor_proof(
        &mut self,
        sender: &Sender,
        proof: &[ProgressEvidence],
        host: &dyn Host,
    ) {
        let (key, floor, now) = (self.get_state().get_key(), &self.recovery.floor, host.get_time());
        let claimed_floor =
            proof.iter().fold(floor.clone(), |floor, evidence| evidence.raise_floor(floor));
        let is_relevant = !self.safety.has_recovered_all_keys()
            && proof.len() <= MAX_PROOF_LENGTH
            && proof.first().is_some_and(|evidence| evidence.get_signing_epoch() == key.epoch)
            && key.epoch >= self.commands.first_trusted_epoch
            && !self.has_trust_expired(now)
            && has_reached_floor(&self.epochs, floor)
            && !has_reached_floor(&self.epochs, &claimed_floor);
        if !is_relevant || !(sender.is_validator() || self.limits.take_probe(&sender.peer)) {
            return;
        }
        if ProgressEvidence::is_valid_proof(proof, key) {
            proof.iter().for_each(|evidence| self.receive_evidence(evidence));
        } else {
            self.penalties.penalize_peer(sender, &"invalid signature in FloorProof", now.monotonic);
        }
    }

    /// Compares `result` with the earlier evidence, before any of its blocks is acknowledged.
    pub(super) fn find_execution_conflict(&self, result: &ExecutionResult) -> Option<Conflict> {
        let mut evidence = self.pending_evidence.0.values();
        evidence.find_map(|evidence| find_conflict(evidence, &result.chain)).or_else(|| {
            result
                .outcomes
                .iter()
                .find_map(|outcome| self.recovery.find_nonce_conflict(&outcome.block))
        })
    }

    pub(super) fn receive_evidence(&mut self, evidence: &ProgressEvidence) {
        // This epoch's key may have signed a history that a recovery plan discarded.
        if self.get_state().get_epoch() < self.commands.first_trusted_epoch {
            return;
        }
        if let Some(conflict) = find_conflict(evidence, &self.chain) {
            self.conflict = Some(conflict);
        } else if evidence.is_ahead_of(&self.chain) {
            self.pending_evidence.add_evidence(evidence);
        }
        if self.safety.has_recovered_all_keys() {
            return;
        }
        let mut floor = evidence.raise_floor(self.recovery.floor.clone());
        if let Some(proof) = self.pending_evidence.build_proof(self.get_state().get_epoch()) {
            floor.encoded_proof = encode(&proof);
        }
        if floor != self.recovery.floor {
            self.recovery.floor = floor.clone();
            self.unposted_records.push(JournalRecord::ResumeFloor(floor));
        }
    }
}
