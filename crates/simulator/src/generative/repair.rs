//! Recomputes the hashes and the signatures of a mutated message with the adversary's keys.

use handoff_consensus::{ConsensusMessage, Proposal, Timeout, Vote};
use handoff_crypto::ConsensusSignature;
use handoff_dkg::Message as KeyMessage;
use handoff_engine::{Delivery, Message, hash_proposal};
use handoff_signer::Membership;
use handoff_types::{
    Block, Epoch, MultiSignature, encode_complaint_message, encode_timeout_message,
};

use super::Generator;
use crate::Simulation;
use crate::sampler::Sampler;

impl Generator {
    /// Uses the current set for an epoch that has not begun.
    pub(super) fn find_membership(
        &self,
        simulation: &Simulation,
        epoch: Epoch,
    ) -> Option<Membership> {
        let model = simulation.get_model();
        let record = model.find_epoch(epoch).unwrap_or(model.get_current());
        simulation.get_keyring(self.node).find_membership(&record.validators)
    }

    pub(super) fn sign_bytes(
        &self,
        simulation: &Simulation,
        epoch: Epoch,
        bytes: &[u8],
    ) -> Option<ConsensusSignature> {
        Some(self.find_membership(simulation, epoch)?.keys.expose_consensus_key().sign(bytes))
    }

    /// Leaves the message as it is, and returns `None`, if the adversary has no key for it.
    pub(super) fn repair_message(
        &mut self,
        simulation: &Simulation,
        message: &mut Message,
    ) -> Option<()> {
        match message {
            Message::Consensus(message) => self.repair_consensus_message(simulation, message)?,
            Message::Proposal { proposal, payload } => self.repair_proposal(proposal, payload),
            Message::SignedProposal { proposal, payload, signature } => {
                self.repair_proposal(proposal, payload);
                let member = self.find_membership(simulation, proposal.header.epoch)?;
                let domains = &simulation.get_model().find_epoch(proposal.header.epoch)?.domains;
                *signature = member.keys.sign_proposal(&hash_proposal(domains, proposal, payload));
            }
            Message::RoundTrips { report, .. } => {
                let state = &simulation.get_status(self.node)?.view;
                let member = self.find_membership(simulation, state.get_epoch())?;
                let round_trips_ms: Vec<_> = (state.get_validators().get_members().iter())
                    .map(|_| self.randomness.sample_choice([0, 0, 100, 1000, u16::MAX]))
                    .collect();
                *report =
                    member.keys.create_round_trip_report(state, report.reporter, &round_trips_ms);
            }
            _ => {}
        }
        Some(())
    }

    fn repair_proposal(&mut self, proposal: &mut Proposal, delivery: &Delivery) {
        if let Delivery::Inline(payload) = delivery {
            proposal.header.payload_hash = payload.compute_hash();
            let block = Block { header: proposal.header.clone(), payload: payload.clone() };
            self.branches.store_block(block);
        }
    }

    fn repair_consensus_message(
        &self,
        simulation: &Simulation,
        message: &mut ConsensusMessage,
    ) -> Option<()> {
        let epoch = message.get_epoch();
        let domains = &simulation.get_model().find_epoch(epoch)?.domains;
        let sign_bytes = |bytes: Vec<u8>| self.sign_bytes(simulation, epoch, &bytes);
        match message {
            ConsensusMessage::Vote(Vote { kind, target, signature }) => {
                *signature = sign_bytes(target.encode_message(*kind, domains))?;
            }
            ConsensusMessage::PartialAggregate(partial) => {
                let signers =
                    [self.find_membership(simulation, epoch)?.index].into_iter().collect();
                let signature = sign_bytes(partial.target.encode_message(partial.kind, domains))?;
                partial.votes = MultiSignature { signers, signature };
            }
            ConsensusMessage::Complaint(complaint) => {
                complaint.signature =
                    sign_bytes(encode_complaint_message(domains, complaint.term))?;
            }
            ConsensusMessage::PresenceProof(proof) => {
                let member = self.find_membership(simulation, epoch)?;
                proof.signature = member.keys.sign_presence(domains, &proof.block_hash);
            }
            ConsensusMessage::Timeout(timeout) => {
                let Timeout { term, certificates, signature, .. } = &mut **timeout;
                let lock_round = certificates.highest.get_round();
                *signature = sign_bytes(encode_timeout_message(domains, *term, lock_round))?;
            }
            _ => {}
        }
        Some(())
    }

    pub(super) fn repair_key_message(
        &self,
        simulation: &Simulation,
        message: &mut KeyMessage,
    ) -> Option<()> {
        let state = &simulation.get_status(self.node)?.view;
        let adversary = simulation.nodes[self.node].adversary.as_ref()?;
        let (epoch, session) = (state.get_epoch(), adversary.find_session(state)?);
        let (signature, bytes) = match message {
            KeyMessage::Attestation { transcript_hash, signature, .. } => {
                (signature, session.encode_attestation_message(transcript_hash))
            }
            KeyMessage::Ready { transcript_hash, signature: Some(signature), .. } => {
                (signature, session.encode_ready_message(transcript_hash))
            }
            _ => return Some(()),
        };
        *signature = self.sign_bytes(simulation, epoch, &bytes)?;
        Some(())
    }
}
