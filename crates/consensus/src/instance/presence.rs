//! The messages with which a candidate proves its presence. `leaders/absence.rs` has the rules.

use std::time::Duration;

use handoff_signer::SafetyRules;
use handoff_types::{Domain, Hash, Signers, ValidatorIndex};

use super::Consensus;
use crate::{ConsensusError, ConsensusMessage, PresenceProof};

impl Consensus {
    /// Asks the candidates among `absent_validators`, which the proposal of `block_hash` lists.
    pub(super) fn request_presence_proofs(
        &mut self,
        absent_validators: &Signers,
        block_hash: Hash,
        now: Duration,
    ) {
        if *absent_validators == Signers::default()
            || !self.context.has_presence_proofs()
            || self.outbox.own_index.is_none()
        {
            return;
        }
        let mut candidates =
            self.leadership.schedule.list_candidates(self.leadership.term.next(), 0);
        candidates.retain(|index| {
            absent_validators.contains(*index)
                && !self.outbox.is_own(*index)
                && self.succession.requests.start_request(
                    &self.condition,
                    (*index, block_hash),
                    now,
                )
        });
        let request = ConsensusMessage::PresenceRequest { epoch: self.context.epoch, block_hash };
        self.outbox.send_message(candidates, request);
    }

    pub(super) fn handle_presence_request(
        &mut self,
        sender: ValidatorIndex,
        block_hash: Hash,
        safety: &SafetyRules,
        now: Duration,
    ) {
        let is_available = self.can_lead(safety) && self.find_available_since(now).is_some();
        let Some(voter) = self.voter.as_ref().filter(|_| is_available) else { return };
        // Each response costs a signature. A voter asks once in a ping interval, and again in a new term.
        let interval = self.context.tuning.ping_interval;
        let refilled_at = &mut self.health[sender].presence_refilled_at;
        if *refilled_at > now + interval {
            return;
        }
        *refilled_at = now.max(*refilled_at) + interval / 2;
        let proof = PresenceProof {
            epoch: self.context.epoch,
            candidate: voter.membership.index,
            block_hash,
            signature: voter.membership.keys.sign_presence(&self.context.domains, &block_hash),
        };
        self.outbox.send_message([sender], ConsensusMessage::PresenceProof(Box::new(proof)));
    }

    /// A proof is verified only while this node waits for it, as the leader or as a voter.
    pub(super) fn handle_presence_proof(
        &mut self,
        sender: ValidatorIndex,
        proof: Box<PresenceProof>,
        now: Duration,
    ) -> Result<(), ConsensusError> {
        let PresenceProof { candidate, block_hash, signature, .. } = *proof;
        let is_queried = self.succession.queries.expects_proof(candidate, block_hash);
        let is_requested = sender == candidate
            && self.succession.requests.expects_proof(candidate, block_hash, now);
        if !is_queried && !is_requested {
            return Ok(());
        }
        let message = Domain::Presence.encode(&(self.context.domains.newest, block_hash));
        let identity_key = &self.context.validators[candidate].keys.identity_key;
        identity_key
            .verify(&message, &signature)
            .map_err(|_| ConsensusError::Presence(candidate))?;
        if is_queried {
            self.succession.queries.record_proof(candidate, now);
        } else {
            self.succession.requests.record_proof(candidate);
            self.outbox
                .send_message(self.leadership.leader, ConsensusMessage::PresenceProof(proof));
        }
        Ok(())
    }
}
