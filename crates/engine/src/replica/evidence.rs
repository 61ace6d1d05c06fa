//! What the replica concludes from the threshold signatures on checkpoints and handoffs.

use std::collections::BTreeMap;

use handoff_chain::Snapshot;
use handoff_storage::JournalRecord;
use handoff_sync::ProgressEvidence;
use handoff_types::{Epoch, Height, ResumeFloor, SignedCheckpoint, decode, encode};

use super::Replica;
use super::resumption::has_reached_floor;
use crate::penalties::Sender;
use crate::{ArchiveInput, Host, Message, SyncInput};

const MAX_PROOF_LENGTH: usize = 2;
/// About 2 MB, or 11 months of two-hour epochs.
const MAX_PENDING_EVIDENCE_COUNT: usize = 4096;
/// Beyond the limit, the element at this index is dropped. Restored peers are most likely in this
/// node's epoch or in a recent one, so the oldest and the newest evidence stay.
const EVICTION_INDEX: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum EvidenceKind {
    Checkpoint,
    Handoff,
}

/// Verified evidence by signing epoch.
#[derive(Default)]
pub(super) struct PendingEvidence(BTreeMap<(Epoch, EvidenceKind), ProgressEvidence>);

impl PendingEvidence {
    /// Returns whether `evidence` is new. Each epoch keeps its highest checkpoint.
    pub fn add_evidence(&mut self, evidence: &ProgressEvidence) -> bool {
        let kind = match evidence {
            ProgressEvidence::Checkpoint(_) => EvidenceKind::Checkpoint,
            ProgressEvidence::Handoff(_) => EvidenceKind::Handoff,
        };
        let key = (evidence.get_signing_epoch(), kind);
        let get_height =
            |evidence: &ProgressEvidence| evidence.raise_floor(ResumeFloor::default()).height;
        if self.0.get(&key).is_some_and(|known| get_height(known) >= get_height(evidence)) {
            return false;
        }
        self.0.insert(key, evidence.clone());
        if self.0.len() > MAX_PENDING_EVIDENCE_COUNT {
            let evicted_key = *self.0.keys().nth(EVICTION_INDEX).expect("the limit is higher");
            self.0.remove(&evicted_key);
        }
        true
    }

    pub fn iter(&self) -> impl Iterator<Item = &ProgressEvidence> {
        self.0.values()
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

    /// Returns the content of a [`Message::FloorProof`] for a peer in `epoch`.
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

/// The evidence that has raised the resume floor, from this node's epoch on. The journal keeps it.
#[derive(Default)]
pub(super) struct FloorEvidence {
    evidence: PendingEvidence,
    is_journal_outdated: bool,
}

impl FloorEvidence {
    pub fn remove_before(&mut self, epoch: Epoch) {
        while self.evidence.0.first_key_value().is_some_and(|((first, _), _)| *first < epoch) {
            self.evidence.0.pop_first();
            self.is_journal_outdated = true;
        }
    }

    /// Returns the record of `floor` with this evidence, if that has changed since the last call.
    pub fn take_record(&mut self, floor: &ResumeFloor) -> Option<JournalRecord> {
        std::mem::take(&mut self.is_journal_outdated).then(|| {
            let encoded_proof = encode(&Vec::from_iter(self.evidence.0.values()));
            JournalRecord::ResumeFloor(ResumeFloor { encoded_proof, ..*floor })
        })
    }
}

impl Replica {
    /// Restores the journal's floor.
    pub fn set_resume_floor(&mut self, mut floor: ResumeFloor) {
        let encoded_proof = std::mem::take(&mut floor.encoded_proof);
        for evidence in decode::<Vec<_>>(&encoded_proof).unwrap_or_default() {
            self.floor_evidence.evidence.add_evidence(&evidence);
        }
        self.resumption.floor = floor;
    }

    /// Forgets the evidence of a history that a new generation may have discarded.
    pub(super) fn reset_resume_floor(&mut self) {
        (self.resumption.floor, self.forks.pending_evidence) = Default::default();
        self.floor_evidence = FloorEvidence { is_journal_outdated: true, ..Default::default() };
    }

    /// Restores the height of the journal's highest block.
    pub fn set_journaled_height(&mut self, height: Height) {
        self.resumption.record_journaled_height(height);
    }

    /// Sends the proof of a later history for a peer in `epoch`, if there is one. Below its floor, this
    /// node does so even while it executes blocks, because those may come from peers with old records.
    pub(super) fn send_floor_proof(&mut self, sender: &Sender, epoch: Epoch, host: &mut dyn Host) {
        let stall = self.resumption.measure_stall(&self.epochs.current, host.get_time().monotonic);
        let proof = match has_reached_floor(&self.epochs, &self.resumption.floor) {
            true => stall.and_then(|_| self.forks.pending_evidence.build_proof(epoch)),
            false => self.floor_evidence.evidence.build_proof(epoch),
        };
        if let Some(proof) = proof {
            self.limits.record_response(sender.source, 0);
            Message::FloorProof(proof).send(&[sender.identity], host);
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
        if !self.forks.has_conflict() {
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
            self.options.trusted_hash = Some(trusted_hash.into());
            host.post(SyncInput::TrustedHash(trusted_hash));
        }
    }

    /// Verifies only a proof that raises the floor above this node, so a valid one is not verified again.
    pub(super) fn receive_floor_proof(
        &mut self,
        sender: &Sender,
        proof: &[ProgressEvidence],
        host: &dyn Host,
    ) {
        let (key, floor, now) =
            (self.get_state().get_key(), &self.resumption.floor, host.get_time());
        let claimed_floor =
            proof.iter().fold(floor.clone(), |floor, evidence| evidence.raise_floor(floor));
        let is_relevant = !self.safety.has_recovered_all_keys()
            && proof.len() <= MAX_PROOF_LENGTH
            && proof.first().is_some_and(|evidence| evidence.get_signing_epoch() == key.epoch)
            && key.epoch >= self.generations.lineage.get_first_trusted_epoch()
            && !self.has_trust_expired(now)
            && claimed_floor != *floor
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

    pub(super) fn receive_evidence(&mut self, evidence: &ProgressEvidence) {
        // This epoch's key may have signed a history that a recovery plan discarded.
        if self.get_state().get_epoch() < self.generations.lineage.get_first_trusted_epoch() {
            return;
        }
        self.forks.check_evidence(evidence, &self.chain);
        // A node that follows the chain journals the commits that this evidence covers.
        if !evidence.is_ahead_of(&self.chain)
            && self.safety.has_recovered_all_keys()
            && has_reached_floor(&self.epochs, &self.resumption.floor)
        {
            return;
        }
        self.resumption.floor = evidence.raise_floor(self.resumption.floor.clone());
        self.floor_evidence.is_journal_outdated |=
            self.floor_evidence.evidence.add_evidence(evidence);
    }
}

#[cfg(test)]
mod tests {
    use handoff_ledger::testing::{TestChain, build_parameters};
    use handoff_types::Checkpoint;

    use super::*;

    fn build_evidence(template: &Checkpoint, epoch: u64, height: u64) -> ProgressEvidence {
        let checkpoint =
            Checkpoint { epoch: Epoch(epoch), height: Height(height), ..template.clone() };
        ProgressEvidence::Checkpoint(SignedCheckpoint { checkpoint, signature: Default::default() })
    }

    #[test]
    fn a_lower_checkpoint_does_not_replace_a_higher_one() {
        let template = TestChain::new(4, build_parameters()).ledger.compute_checkpoint();
        let mut pending = PendingEvidence::default();
        for (height, expected_height) in [(20, 20), (10, 20), (30, 30)] {
            pending.add_evidence(&build_evidence(&template, 0, height));
            assert_eq!(pending.find_checkpoint_height(), Some(Height(expected_height)));
        }
    }

    #[test]
    fn the_oldest_and_the_newest_evidence_stay_at_the_limit() {
        let template = TestChain::new(4, build_parameters()).ledger.compute_checkpoint();
        let mut pending = PendingEvidence::default();
        for epoch in 0..5000 {
            pending.add_evidence(&build_evidence(&template, epoch, epoch));
        }
        let epochs = (0..5000).filter(|epoch| pending.build_proof(Epoch(*epoch)).is_some());
        assert!(epochs.eq((0..16).chain(920..5000)));
    }
}
