//! Verifies candidate transcripts. For every valid one, an outgoing validator attests and an incoming
//! validator signs `Ready`.
//!
//! Each aggregator has one slot for a candidate that awaits verification, and the earliest
//! aggregator goes first. Its verifications are spaced by a backoff, and end at its first invalid
//! candidate. Results are cached by hash, so a resent, adopted or committed candidate costs nothing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use handoff_crypto::{ConsensusSignature, Transcript, VerifiedTranscript};
use handoff_types::{Hash, Threshold, ValidatorIndex};
use tracing::{debug, error};

use crate::context::Context;
use crate::handoff::Session;
use crate::schedule::Backoff;
use crate::{DkgStatus, Message};

const MAX_CACHED_CANDIDATES: usize = 8;

struct Candidate {
    hash: Hash,
    verified: VerifiedTranscript,
    attestation: Option<ConsensusSignature>,
    /// The number of shares that this node decrypted. The shares themselves are not kept.
    share_count: Option<usize>,
    readiness: Option<ConsensusSignature>,
}

#[derive(Default)]
struct Slot {
    pending: Option<(Hash, Transcript)>,
    backoff: Backoff,
    /// The valid candidate for which this aggregator lacks this node's `Ready`.
    awaited_hash: Option<Hash>,
    /// Whether the aggregator was told that this node lacks only connections.
    is_prepared_reported: bool,
}

#[derive(Default)]
pub(crate) struct Attester {
    /// Oldest first.
    candidates: VecDeque<Candidate>,
    slots: BTreeMap<ValidatorIndex, Slot>,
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
            self.candidates.pop_front();
        }
        let hash = verified.get_transcript().get_hash();
        let (attestation, share_count, readiness) = (None, None, None);
        self.candidates.push_back(Candidate {
            hash,
            verified,
            attestation,
            share_count,
            readiness,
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
        let hash = transcript.get_hash();
        if !self.answer_candidate(session, aggregator, hash, context)
            && self.legacy_hash.is_none_or(|legacy_hash| legacy_hash == hash)
        {
            self.slots.entry(aggregator).or_default().pending = Some((hash, transcript));
        }
    }

    pub fn handle_offer(
        &mut self,
        session: &Session,
        aggregator: ValidatorIndex,
        hash: Hash,
        context: &mut Context,
    ) {
        let pending = self.slots.get(&aggregator).and_then(|slot| slot.pending.as_ref());
        let is_pending = pending.is_some_and(|(pending_hash, _)| *pending_hash == hash);
        if !is_pending && !self.answer_candidate(session, aggregator, hash, context) {
            let message = Message::CandidateRequest { session_id: session.get_id() };
            context.send(&session.key_session.dealers, [aggregator], message);
        }
    }

    /// Returns whether `hash` is a valid candidate. If so, it attests if this node is outgoing, and
    /// leaves `Ready` to [`Self::send_readiness`].
    fn answer_candidate(
        &mut self,
        session: &Session,
        aggregator: ValidatorIndex,
        hash: Hash,
        context: &mut Context,
    ) -> bool {
        let Some(candidate) = self.candidates.iter_mut().find(|held| held.hash == hash) else {
            return false;
        };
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
            send_answer(session, aggregator, is_new, message, context);
        }
        true
    }

    /// Answers the aggregators that wait for `Ready`, if this node is incoming and has the state.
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
            let is_new = is_connected && candidate.readiness.is_none();
            if is_new {
                let transcript = candidate.verified.get_transcript();
                let Ok(signature) = member.keys.sign_ready(&session.key_session, transcript) else {
                    // The aggregator repeats its offer.
                    slot.awaited_hash = None;
                    continue;
                };
                debug!(epoch = session.key_session.epoch.0, "signed ready");
                candidate.readiness = Some(signature);
            }
            let (transcript_hash, signature) = (candidate.hash, candidate.readiness);
            if signature.is_some() {
                slot.awaited_hash = None;
            } else if std::mem::replace(&mut slot.is_prepared_reported, true) {
                continue;
            }
            let message =
                Message::Ready { session_id: session.get_id(), transcript_hash, signature };
            send_answer(session, *aggregator, is_new, message, context);
        }
    }

    /// Verifies one pending candidate. Returns whether there was one.
    pub fn verify_candidate(&mut self, session: &Session, context: &mut Context) -> bool {
        let (now, step_timeout) = (context.now, context.local.step_timeout);
        // For one step timeout, a valid candidate makes those of later aggregators unnecessary.
        let is_recent =
            self.first_received_at.is_some_and(|at| !context.has_expired(at + step_timeout));
        let position_limit = self.earliest_position.filter(|_| is_recent).unwrap_or(usize::MAX);
        let mut aggregators = session.collector_order.iter().enumerate().take(position_limit);
        let next = aggregators.find_map(|(position, aggregator)| {
            let slot = self.slots.get_mut(aggregator).filter(|slot| slot.pending.is_some())?;
            slot.backoff.start_attempt(context, 2 * step_timeout)?;
            Some((position, *aggregator, slot.pending.take()?))
        });
        let Some((position, aggregator, (hash, transcript))) = next else { return false };
        if self.answer_candidate(session, aggregator, hash, context) {
            return true;
        }
        let epoch = session.key_session.epoch.0;
        match session.dkg_session.verify_transcript(&transcript, &mut context.local.randomness) {
            Ok(verified) => {
                debug!(epoch, aggregator, "verified a candidate");
                self.first_received_at.get_or_insert(now);
                self.earliest_position = Some(position);
                self.add_verified(verified);
                self.answer_candidate(session, aggregator, hash, context);
            }
            Err(cause) => {
                debug!(epoch, aggregator, %cause, "rejected a candidate");
                let sender = &session.key_session.dealers[aggregator];
                context.exclude_validator(sender, "candidate transcript");
            }
        }
        true
    }
}

/// Sends `message` to `aggregator`. A new signature also goes to the first collectors, any of which
/// can complete the candidate.
fn send_answer(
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
