//! Collects attestations and `Ready` signatures, and builds the command that commits a candidate.
//!
//! Validators send their signatures to all of the first collectors, so any of those can complete the
//! candidate of an aggregator that has stopped. A signature may arrive before its candidate.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use handoff_crypto::Transcript;
use handoff_types::{
    Activation, CertifiedTranscript, Hash, KeySession, Peer, PublicKey, ReadyTranscript,
    ReconfigurationCommand, Threshold, Validator, ValidatorIndex, ValidatorSet,
};
use tracing::debug;

use crate::attestation::Attester;
use crate::confirmation::{Confirmations, Verdict};
use crate::context::Context;
use crate::gate::GateStep;
use crate::schedule::{GATE_FANOUT, MAX_READY_AGE, PendingCommand};
use crate::session::Session;
use crate::signatures::SignaturePool;
use crate::{Message, Progress};

/// The signatures on one candidate.
pub(crate) struct CandidateSignatures {
    pub attestations: SignaturePool,
    pub readiness: SignaturePool,
    /// They are present if the freeze has selected a protocol version.
    pub confirmations: Option<Confirmations>,
    /// The senders of `Ready`, and when their last signature arrived, or else their first report.
    pub prepared_members: BTreeMap<ValidatorIndex, Duration>,
    /// Whether [`Self::discard_expired_quorum`] has discarded signatures since the last offer.
    pub is_offer_due: bool,
}

impl CandidateSignatures {
    /// Returns the command that commits `transcript`, once no signature is awaited.
    fn build_command(
        &mut self,
        session: &Session,
        transcript: &Transcript,
        context: &mut Context,
    ) -> Option<ReconfigurationCommand> {
        let (attestations, readiness) =
            (self.attestations.get_result()?, self.readiness.get_result()?);
        let confirmations =
            match self.confirmations.as_mut().map(|pool| pool.decide_version(context)) {
                Some(Verdict::Pending) => return None,
                Some(Verdict::Confirmed(confirmations)) => Some(confirmations),
                Some(Verdict::Unconfirmed) | None => None,
            };
        let (epoch, is_activating) = (session.key_session.epoch.0, confirmations.is_some());
        debug!(epoch, is_activating, "certified a transcript");
        context.record_step(GateStep::TranscriptCertified);
        let (session_id, transcript) = (session.get_id(), Arc::new(transcript.clone()));
        let certified =
            CertifiedTranscript { session_id, transcript, attestations: attestations.clone() };
        let ready = ReadyTranscript { certified, readiness: readiness.clone() };
        Some(match confirmations {
            Some(confirmations) => {
                ReconfigurationCommand::Activation(Arc::new(Activation { ready, confirmations }))
            }
            None => ReconfigurationCommand::ReadyTranscript(Arc::new(ready)),
        })
    }

    /// Discards each `Ready` that is older than a step timeout and whose sender is unreachable. It
    /// could start an epoch without a running quorum. The sender responds to the next offer if it returns.
    fn discard_stale_readiness(&mut self, incoming: &ValidatorSet, context: &Context) {
        self.discard_readiness(|member| !context.is_reachable(incoming, member), context);
    }

    /// Discards the quorum if it includes a `Ready` older than [`MAX_READY_AGE`], whose sender may be
    /// connected and yet unable to vote. The others are discarded too, or they could expire in turn.
    fn discard_expired_quorum(&mut self, context: &Context) {
        let Some(quorum) = self.readiness.get_result() else { return };
        if self.prepared_members.iter().any(|(member, received_at)| {
            quorum.signers.contains(*member) && context.has_expired(*received_at + MAX_READY_AGE)
        }) {
            debug!("discarded a quorum with an expired ready");
            self.discard_readiness(|_| true, context);
            self.is_offer_due = true;
        }
    }

    /// Discards each `Ready` that is older than a step timeout and whose sender `is_selected`.
    fn discard_readiness(
        &mut self,
        is_selected: impl Fn(ValidatorIndex) -> bool,
        context: &Context,
    ) {
        self.prepared_members.retain(|member, received_at| {
            let is_stale = context.has_expired(*received_at + context.local.step_timeout)
                && is_selected(*member);
            if is_stale {
                self.readiness.remove_signature(*member);
                if let Some(confirmations) = &mut self.confirmations {
                    confirmations.remove_response(*member);
                }
            }
            !is_stale
        });
    }
}

#[derive(Default)]
pub(crate) struct Certifier {
    signatures: BTreeMap<Hash, CandidateSignatures>,
    /// The candidate that this node proposes. Signatures on it are always accepted.
    pub proposed_hash: Option<Hash>,
    /// The other hashes on which each validator has sent a signature, up to [`GATE_FANOUT`].
    signed_hashes: BTreeMap<PublicKey, BTreeSet<Hash>>,
    command: Option<PendingCommand>,
}

impl Certifier {
    pub fn has_command(&self) -> bool {
        self.command.is_some()
    }

    pub fn get_or_insert_signatures(
        &mut self,
        session: &Session,
        hash: Hash,
        context: &Context,
    ) -> &mut CandidateSignatures {
        self.signatures.entry(hash).or_insert_with(|| {
            let key_session @ KeySession { dealers, recipients, .. } = &session.key_session;
            let attestation = key_session.encode_attestation_message(&hash);
            let ready = key_session.encode_ready_message(&hash);
            CandidateSignatures {
                attestations: SignaturePool::new(
                    dealers,
                    Threshold::OneThird,
                    attestation,
                    context,
                ),
                readiness: SignaturePool::new(recipients, Threshold::TwoThirds, ready, context),
                confirmations: session.selected_version.map(|version| {
                    let message = key_session.encode_confirmation_message(&hash, version);
                    Confirmations::new(recipients, message, context)
                }),
                prepared_members: BTreeMap::new(),
                is_offer_due: false,
            }
        })
    }

    fn admit_hash(&mut self, sender: &Validator, hash: Hash) -> bool {
        if self.proposed_hash == Some(hash) {
            return true;
        }
        let hashes = self.signed_hashes.entry(sender.keys.identity_key).or_default();
        hashes.contains(&hash) || (hashes.len() < GATE_FANOUT && hashes.insert(hash))
    }

    /// `message` must belong to `session`.
    pub fn handle_message(
        &mut self,
        session: &Session,
        peer: &Peer,
        message: Message,
        context: &Context,
    ) {
        let KeySession { dealers, recipients, .. } = &session.key_session;
        match message {
            Message::Attestation { transcript_hash: hash, signature, .. } => {
                if let Some(attester) = dealers.find_peer(peer)
                    && self.admit_hash(&dealers[attester], hash)
                {
                    let signatures = self.get_or_insert_signatures(session, hash, context);
                    signatures.attestations.add_signature(attester, signature);
                }
            }
            Message::Ready { transcript_hash: hash, signature, confirmation, .. } => {
                if let Some(member) = recipients.find_peer(peer)
                    && self.admit_hash(&recipients[member], hash)
                {
                    let signatures = self.get_or_insert_signatures(session, hash, context);
                    signatures.prepared_members.entry(member).or_insert(context.now);
                    if let Some(signature) = signature {
                        signatures.prepared_members.insert(member, context.now);
                        signatures.readiness.add_signature(member, signature);
                        if let Some(confirmations) = &mut signatures.confirmations {
                            confirmations.add_response(member, confirmation);
                        }
                    }
                }
            }
            _ => {}
        }
    }

    /// Records the signers of the valid candidate that has the most.
    pub fn record_progress(&self, attester: &Attester, progress: &mut Progress) {
        let valid = attester.iter_candidates().filter_map(|(hash, _)| self.signatures.get(&hash));
        let count_signers = |signatures: &&CandidateSignatures| {
            (signatures.prepared_members.len(), signatures.attestations.get_stake())
        };
        if let Some(signatures) = valid.max_by_key(count_signers) {
            progress.attesters = signatures.attestations.get_signers();
            progress.prepared = signatures.prepared_members.keys().copied().collect();
            progress.ready = signatures.readiness.get_signers();
        }
    }

    /// Takes the steps that are due. Returns whether more may follow at once.
    pub fn advance(
        &mut self,
        session: &Session,
        attester: &Attester,
        context: &mut Context,
    ) -> bool {
        if let Some(command) = &mut self.command {
            command.emit_if_due(context);
            return false;
        }
        for (hash, transcript) in attester.iter_candidates() {
            let Some(signatures) = self.signatures.get_mut(&hash) else { continue };
            let incoming = &session.key_session.recipients;
            signatures.discard_stale_readiness(incoming, context);
            let CandidateSignatures { attestations, readiness, prepared_members, .. } = signatures;
            let has_verified = attestations.verify_sum(context) || readiness.verify_sum(context);
            if has_verified {
                prepared_members.retain(|member, _| !context.is_excluded(&incoming[*member]));
                signatures.discard_expired_quorum(context);
            }
            self.command =
                signatures.build_command(session, transcript, context).map(PendingCommand::new);
            if has_verified || self.command.is_some() {
                return true;
            }
        }
        false
    }
}
