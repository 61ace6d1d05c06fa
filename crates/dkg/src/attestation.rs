//! Verifies candidate transcripts. For every valid one, an outgoing validator attests and an incoming
//! validator signs `Ready`.
//!
//! Each sender has one inbox for each aggregator's candidate, and the earliest aggregator goes first.
//! The verifications from an inbox are spaced by a backoff, and a sender's end at its first invalid
//! candidate. Results are cached by hash, so a resent, adopted or committed candidate costs nothing.
//! A relay passes a candidate on only after it has verified it, so it is blamed for an invalid one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use handoff_crypto::{ConsensusSignature, Transcript, VerifiedTranscript};
use handoff_types::{Hash, Peer, PublicKey, Threshold, ValidatorIndex, planted_bug};
use tracing::{debug, error};

use crate::context::Context;
use crate::gate::GateStep;
use crate::schedule::{GATE_FANOUT, MAX_READY_AGE, ResendTimer};
use crate::session::Session;
use crate::{DkgStatus, Message};

const MAX_CACHED_CANDIDATES: usize = 8;
/// A relay sends this many candidates in a session, and its group accepts no more from it.
const MAX_RELAYED_CANDIDATES: usize = GATE_FANOUT;

struct Candidate {
    hash: Hash,
    verified: VerifiedTranscript,
    attestation: Option<ConsensusSignature>,
    /// The number of shares that this node decrypted. The shares themselves are not kept.
    share_count: Option<usize>,
    /// This node's `Ready`, and when it was signed.
    readiness: Option<(ConsensusSignature, Duration)>,
    /// This node's confirmation of the selected version, which is signed with `readiness`.
    confirmation: Option<ConsensusSignature>,
}

#[derive(Default)]
struct Inbox {
    pending: Option<(Hash, Transcript)>,
    resend_timer: ResendTimer,
}

#[derive(Default)]
struct Slot {
    /// The valid candidate for which this aggregator lacks this node's `Ready`.
    awaited_hash: Option<Hash>,
    /// Whether the aggregator was told that this node lacks only connections.
    is_prepared_reported: bool,
}

#[derive(Default)]
pub(crate) struct Attester {
    /// Oldest first.
    candidates: VecDeque<Candidate>,
    /// The keys are the aggregator's position in the collector order, and the sender.
    inboxes: BTreeMap<(usize, PublicKey), Inbox>,
    slots: BTreeMap<ValidatorIndex, Slot>,
    /// How many candidates each relay has put into an inbox.
    relayed_counts: BTreeMap<PublicKey, usize>,
    /// The candidates that this node has sent to its group.
    forwarded_hashes: BTreeSet<Hash>,
    /// When this node first verified another aggregator's candidate.
    pub first_received_at: Option<Duration>,
    /// The earliest position in the collector order from which a valid candidate was verified.
    earliest_position: Option<usize>,
    /// The only acceptable candidate, if release 0.3.0 committed a transcript without `Ready`.
    legacy_hash: Option<Hash>,
}

impl Attester {
    /// Makes `transcript`, which is committed without `Ready`, the only candidate.
    pub fn for_legacy_transcript(
        session: &Session,
        transcript: &Transcript,
        context: &mut Context,
    ) -> Self {
        let mut attester = Self { legacy_hash: Some(transcript.get_hash()), ..Self::default() };
        match session.dkg_session.verify_transcript(transcript, &mut context.local.randomness) {
            Ok(verified) => attester.add_verified(verified),
            Err(cause) => error!(%cause, "the committed transcript is invalid"),
        }
        attester
    }

    pub fn get_first_candidate(&self) -> Option<&VerifiedTranscript> {
        self.candidates.front().map(|candidate| &candidate.verified)
    }

    /// Iterates over the valid candidates with their hashes, oldest first.
    pub fn iter_candidates(&self) -> impl Iterator<Item = (Hash, &Transcript)> {
        self.candidates
            .iter()
            .map(|candidate| (candidate.hash, candidate.verified.get_transcript()))
    }

    pub fn find_verified(&self, transcript: &Transcript) -> Option<VerifiedTranscript> {
        let mut candidates = self.candidates.iter().map(|candidate| &candidate.verified);
        candidates.find(|verified| verified.get_transcript() == transcript).cloned()
    }

    pub fn add_verified(&mut self, verified: VerifiedTranscript) {
        if self.candidates.len() == MAX_CACHED_CANDIDATES {
            // The first candidate stays, since it is the one that this node proposes and certifies.
            self.candidates.remove(if planted_bug!("own-candidate-evicted") { 0 } else { 1 });
        }
        let hash = verified.get_transcript().get_hash();
        let (attestation, share_count, readiness) = (None, None, None);
        self.candidates.push_back(Candidate {
            hash,
            verified,
            attestation,
            share_count,
            readiness,
            confirmation: None,
        });
    }

    pub fn record_status(&self, status: &mut DkgStatus) {
        if let Some(count) = self.candidates.iter().find_map(|candidate| candidate.share_count) {
            (status.next_share_count, status.has_valid_next_shares) = (count, Some(true));
        }
    }

    pub fn handle_candidate(
        &mut self,
        session: &Session,
        aggregator: ValidatorIndex,
        transcript: Transcript,
        context: &mut Context,
    ) {
        context.record_step(GateStep::CandidateReceived);
        let hash = transcript.get_hash();
        if !self.respond_to_candidate(session, aggregator, hash, context) {
            let sender = session.key_session.dealers[aggregator].keys.identity_key;
            self.enqueue_candidate(session, aggregator, sender, (hash, transcript));
        }
    }

    /// `aggregator` is the relay's claim, and may be out of range.
    pub fn handle_relayed_candidate(
        &mut self,
        session: &Session,
        peer: &Peer,
        aggregator: ValidatorIndex,
        transcript: Transcript,
        context: &mut Context,
    ) {
        let is_own_relay = |sender: &&PublicKey| {
            let mut identities = context.local.keyring.iter_identities();
            identities.any(|identity| session.verifier_tree.is_relay(sender, &identity, context))
        };
        let Some(&relay) = peer.get_identities().iter().find(is_own_relay) else { return };
        context.record_step(GateStep::CandidateReceived);
        let hash = transcript.get_hash();
        let is_known = self.candidates.iter().any(|candidate| candidate.hash == hash)
            || self.is_pending(session, aggregator, hash);
        let relayed_count = self.relayed_counts.entry(relay).or_default();
        if !is_known
            && *relayed_count < MAX_RELAYED_CANDIDATES
            && session.may_aggregate(aggregator, context)
        {
            *relayed_count += 1;
            self.enqueue_candidate(session, aggregator, relay, (hash, transcript));
        }
    }

    fn enqueue_candidate(
        &mut self,
        session: &Session,
        aggregator: ValidatorIndex,
        sender: PublicKey,
        (hash, transcript): (Hash, Transcript),
    ) {
        if let Some(position) =
            session.collector_order.iter().position(|index| *index == aggregator)
            && self.legacy_hash.is_none_or(|legacy_hash| legacy_hash == hash)
        {
            self.inboxes.entry((position, sender)).or_default().pending = Some((hash, transcript));
        }
    }

    fn is_pending(&self, session: &Session, aggregator: ValidatorIndex, hash: Hash) -> bool {
        self.inboxes.iter().any(|((position, _), inbox)| {
            session.collector_order[*position] == aggregator
                && inbox.pending.as_ref().is_some_and(|(pending_hash, _)| *pending_hash == hash)
        })
    }

    pub fn handle_offer(
        &mut self,
        session: &Session,
        aggregator: ValidatorIndex,
        hash: Hash,
        context: &mut Context,
    ) {
        let is_pending = self.is_pending(session, aggregator, hash);
        if !is_pending && !self.respond_to_candidate(session, aggregator, hash, context) {
            let message = Message::CandidateRequest { session_id: session.get_id() };
            context.send(&session.key_session.dealers, [aggregator], message);
        }
    }

    /// Returns whether `hash` is a valid candidate. If so, it attests if this node is outgoing, and
    /// leaves `Ready` to [`Self::send_readiness`].
    fn respond_to_candidate(
        &mut self,
        session: &Session,
        aggregator: ValidatorIndex,
        hash: Hash,
        context: &mut Context,
    ) -> bool {
        let Some(candidate) = self.candidates.iter_mut().find(|held| held.hash == hash) else {
            return false;
        };
        if self.forwarded_hashes.len() < MAX_RELAYED_CANDIDATES
            && self.forwarded_hashes.insert(hash)
        {
            forward_candidate(session, aggregator, candidate.verified.get_transcript(), context);
        }
        let slot = self.slots.entry(aggregator).or_default();
        (slot.awaited_hash, slot.is_prepared_reported) = (Some(hash), false);
        let dealers = &session.key_session.dealers;
        if let Some(member) = context.local.keyring.find_membership(dealers) {
            let transcript = candidate.verified.get_transcript();
            let sign_attestation =
                || member.keys.sign_attestation(&session.key_session, transcript).ok();
            let is_new = candidate.attestation.is_none();
            candidate.attestation = candidate.attestation.or_else(sign_attestation);
            // If a remote signer fails, the aggregator repeats its offer.
            let Some(signature) = candidate.attestation else { return true };
            let session_id = session.get_id();
            let message = Message::Attestation { session_id, transcript_hash: hash, signature };
            send_response(session, aggregator, is_new, message, context);
            context.record_step(GateStep::Attested);
        }
        true
    }

    /// Responds to the aggregators that wait for `Ready`, if this node is incoming and has the state.
    pub fn send_readiness(&mut self, session: &Session, context: &mut Context) {
        let recipients = &session.key_session.recipients;
        let is_awaited = self.slots.values().any(|slot| slot.awaited_hash.is_some());
        if !is_awaited || !context.local.is_replica_ready {
            return;
        }
        let Some(member) = context.local.keyring.find_membership(recipients) else { return };
        let members = 0..recipients.get_members().len() as ValidatorIndex;
        let reachable_stake =
            recipients.sum_stake(context.select_reachable(recipients, members, usize::MAX));
        let is_connected = reachable_stake >= recipients.get_required_stake(Threshold::TwoThirds);
        for (aggregator, slot) in &mut self.slots {
            let is_awaited = |candidate: &&mut Candidate| Some(candidate.hash) == slot.awaited_hash;
            let Some(candidate) = self.candidates.iter_mut().find(is_awaited) else { continue };
            if candidate.share_count.is_none() {
                let shares = member.keys.load_shares(
                    &session.key_session,
                    &candidate.verified,
                    member.index,
                );
                let Ok(shares) = shares else { continue };
                candidate.share_count = Some(shares.get_share_count());
            }
            // The connections or a remote signer may have failed since.
            candidate.readiness.take_if(|(_, signed_at)| context.now >= *signed_at + MAX_READY_AGE);
            let is_new = is_connected && candidate.readiness.is_none();
            if is_new {
                let transcript = candidate.verified.get_transcript();
                let Ok(signature) = member.keys.sign_ready(&session.key_session, transcript) else {
                    // The aggregator repeats its offer.
                    slot.awaited_hash = None;
                    continue;
                };
                context.record_step(GateStep::ReadySent);
                candidate.readiness = Some((signature, context.now));
                let is_supported = |version: &_| {
                    context.local.versions.contains(*version)
                        && member.keys.supports_version(*version)
                };
                candidate.confirmation =
                    session.selected_version.filter(is_supported).and_then(|version| {
                        member
                            .keys
                            .sign_confirmation(&session.key_session, transcript, version)
                            .ok()
                    });
            }
            let transcript_hash = candidate.hash;
            let signature = candidate.readiness.map(|(signature, _)| signature);
            if signature.is_some() {
                slot.awaited_hash = None;
            } else if std::mem::replace(&mut slot.is_prepared_reported, true) {
                continue;
            }
            let (session_id, confirmation) =
                (session.get_id(), signature.and(candidate.confirmation));
            let message = Message::Ready { session_id, transcript_hash, signature, confirmation };
            send_response(session, *aggregator, is_new, message, context);
        }
    }

    /// Verifies one pending candidate. Returns whether there was one.
    pub fn verify_candidate(&mut self, session: &Session, context: &mut Context) -> bool {
        let (now, step_timeout) = (context.now, context.local.step_timeout);
        // For one step timeout, a valid candidate makes those of later aggregators unnecessary.
        let is_recent =
            self.first_received_at.is_some_and(|at| !context.has_expired(at + step_timeout));
        let position_limit = self.earliest_position.filter(|_| is_recent).unwrap_or(usize::MAX);
        let mut inboxes =
            self.inboxes.iter_mut().take_while(|((position, _), _)| *position <= position_limit);
        let next = inboxes.find_map(|(key, inbox)| {
            inbox.pending.as_ref()?;
            inbox.resend_timer.start_attempt(context, 2 * step_timeout)?;
            Some((*key, inbox.pending.take()?))
        });
        let Some(((position, sender), (hash, transcript))) = next else { return false };
        let aggregator = session.collector_order[position];
        if self.respond_to_candidate(session, aggregator, hash, context) {
            return true;
        }
        let epoch = session.key_session.epoch.0;
        match session.dkg_session.verify_transcript(&transcript, &mut context.local.randomness) {
            Ok(verified) => {
                debug!(epoch, aggregator, "verified a candidate");
                context.record_step(GateStep::CandidateVerified);
                self.first_received_at.get_or_insert(now);
                self.earliest_position = Some(position);
                self.add_verified(verified);
                self.respond_to_candidate(session, aggregator, hash, context);
            }
            Err(cause) => {
                debug!(epoch, aggregator, %cause, "rejected a candidate");
                self.inboxes.retain(|(_, other_sender), _| *other_sender != sender);
                if let Some(validator) = session.find_validator(&sender) {
                    context.exclude_validator(validator, "candidate transcript");
                }
            }
        }
        true
    }
}

/// Sends `message` to `aggregator`. A new signature also goes to the first collectors, any of which
/// can complete the candidate.
fn send_response(
    session: &Session,
    aggregator: ValidatorIndex,
    is_new_signature: bool,
    message: Message,
    context: &mut Context,
) {
    let mut recipients = BTreeSet::from([aggregator]);
    if is_new_signature {
        recipients.extend(session.select_collectors(0, context));
    }
    context.send(&session.key_session.dealers, recipients, message);
}

/// Sends a valid candidate to each group of which this node is a relay.
fn forward_candidate(
    session: &Session,
    aggregator: ValidatorIndex,
    transcript: &Transcript,
    context: &mut Context,
) {
    let (tree, mut members) = (&session.verifier_tree, Vec::new());
    for identity in context.local.keyring.iter_identities() {
        let relays = tree.select_relays(&identity, context);
        if relays.contains(&identity) {
            members
                .extend(tree.get_group(&identity).iter().filter(|member| !relays.contains(member)));
        }
    }
    let (session_id, transcript) = (session.get_id(), transcript.clone());
    context
        .send_to_peers(&members, Message::RelayedCandidate { session_id, aggregator, transcript });
}
