//! Sends an aggregator's candidate to the validators whose signatures on it are missing.
//!
//! A validator gets the transcript once. Later it gets an offer with the hash, and requests the
//! transcript if it lacks it, so a handoff that waits for an absent validator costs little traffic.

use std::collections::BTreeSet;

use handoff_crypto::Transcript;
use handoff_types::{Hash, KeySession, Peer, PublicKey, Threshold, ValidatorIndex, ValidatorSet};
use tracing::debug;

use crate::Message;
use crate::certification::{CandidateSignatures, Certifier};
use crate::context::Context;
use crate::handoff::Session;
use crate::schedule::Backoff;

/// Among validators that share cores, this much responsive incoming stake gets the candidate first.
const FIRST_RECIPIENTS_PERCENT: u128 = 72;

pub(crate) struct Proposal {
    transcript: Transcript,
    hash: Hash,
    /// Whether an earlier aggregator has already distributed a candidate.
    is_adopted: bool,
    /// Dealers whose dealings were expected and had not arrived when the candidate was made.
    silent_dealers: BTreeSet<PublicKey>,
    /// The validators that were sent the transcript.
    informed: BTreeSet<PublicKey>,
    /// The validators that may request the transcript, once for each offer.
    offered: BTreeSet<PublicKey>,
    /// The stake that had signed `Ready` when the first resend was last postponed.
    ready_stake: u128,
    backoff: Backoff,
}

fn iter_identities<'a>(
    validators: &'a ValidatorSet,
    indices: impl IntoIterator<Item = ValidatorIndex> + 'a,
) -> impl Iterator<Item = PublicKey> + 'a {
    indices.into_iter().map(|index| validators[index].keys.identity_key)
}

impl Proposal {
    pub fn new(
        session: &Session,
        transcript: Transcript,
        is_adopted: bool,
        silent_dealers: Vec<ValidatorIndex>,
    ) -> Self {
        Self {
            hash: transcript.get_hash(),
            transcript,
            is_adopted,
            silent_dealers: iter_identities(&session.key_session.dealers, silent_dealers).collect(),
            informed: BTreeSet::new(),
            offered: BTreeSet::new(),
            ready_stake: 0,
            backoff: Backoff::default(),
        }
    }

    pub fn handle_request(&mut self, session: &Session, peer: &Peer, context: &mut Context) {
        let identities = peer.get_identities().iter().copied();
        let offered = identities.filter(|identity| self.offered.remove(identity)).last();
        context.send_to_identities(offered, self.build_candidate(session));
    }

    /// Sends the candidate, or offers of it, if that is due.
    pub fn send_if_due(
        &mut self,
        session: &Session,
        certifier: &mut Certifier,
        context: &mut Context,
    ) {
        let is_certified = certifier.has_command();
        let signatures = certifier.get_or_insert_signatures(session, self.hash, context);
        let ready_stake = signatures.readiness.get_stake();
        self.postpone_first_resend(&session.key_session.recipients, ready_stake, context);
        let Some(attempt) = self.backoff.start_attempt(context.now, context.local.step_timeout)
        else {
            return;
        };
        // The next aggregators get the candidate so that they hold back.
        let attesters = signatures.attestations.get_signers();
        let mut collectors = session.select_collectors(attempt + 1, context);
        collectors.retain(|index| !attesters.contains(*index));
        let mut recipients: Vec<_> =
            iter_identities(&session.key_session.dealers, collectors).collect();
        if !is_certified {
            recipients.extend(self.select_signers(session, signatures, attempt, context));
        }
        self.send_candidate(session, recipients, context);
    }

    /// On shared cores, further recipients would compete for CPU time with those that still verify.
    /// So the first resend waits for a pause in the answers, and for a longer one before a majority.
    fn postpone_first_resend(
        &mut self,
        recipients: &ValidatorSet,
        ready_stake: u128,
        context: &Context,
    ) {
        if context.local.has_shared_cores
            && self.backoff.attempt_count == 1
            && ready_stake > self.ready_stake
        {
            self.ready_stake = ready_stake;
            let has_majority = ready_stake >= recipients.get_required_stake(Threshold::OneHalf);
            let step_timeout = context.local.step_timeout;
            self.backoff.deadline =
                context.now + if has_majority { step_timeout / 2 } else { step_timeout };
        }
    }

    fn build_candidate(&self, session: &Session) -> Message {
        Message::Candidate { session_id: session.get_id(), transcript: self.transcript.clone() }
    }

    fn send_candidate(
        &mut self,
        session: &Session,
        recipients: Vec<PublicKey>,
        context: &mut Context,
    ) {
        let (mut full_recipients, mut offer_recipients) = (Vec::new(), Vec::new());
        let mut visited = BTreeSet::new();
        for identity in recipients {
            if !visited.insert(identity) || context.local.excluded_identities.contains(&identity) {
                continue;
            }
            if !self.is_adopted && self.informed.insert(identity) {
                full_recipients.push(identity);
            } else {
                offer_recipients.push(identity);
            }
        }
        if !full_recipients.is_empty() {
            let (epoch, recipient_count) = (session.key_session.epoch.0, full_recipients.len());
            debug!(epoch, recipient_count, "sent a candidate");
        }
        self.offered.extend(&offer_recipients);
        let offer =
            Message::CandidateOffer { session_id: session.get_id(), transcript_hash: self.hash };
        context.send_to_identities(full_recipients, self.build_candidate(session));
        context.send_to_identities(offer_recipients, offer);
    }

    /// Returns the recipients of one transmission, the most urgent first. It may repeat some.
    fn select_signers(
        &self,
        session: &Session,
        signatures: &CandidateSignatures,
        attempt: u32,
        context: &Context,
    ) -> Vec<PublicKey> {
        let KeySession { dealers, recipients, .. } = &session.key_session;
        let mut outgoing = signatures.attestations.list_missing();
        let mut incoming = signatures.readiness.list_missing();
        if attempt == 0 && context.local.has_shared_cores {
            // The transcript's dealers have just responded, and hold more stake than is required.
            let transcript_dealers = self.transcript.get_dealers();
            outgoing.retain(|index| transcript_dealers.contains(index));
            let mut responsive = incoming.clone();
            responsive.retain(|index| {
                !self.silent_dealers.contains(&recipients[*index].keys.identity_key)
            });
            let stake = recipients.get_total_stake() * FIRST_RECIPIENTS_PERCENT / 100;
            let excess =
                responsive.get(context.select_prefix(recipients, &responsive, stake).len());
            incoming = incoming.into_iter().take_while(|index| Some(index) != excess).collect();
        }
        iter_identities(recipients, incoming).chain(iter_identities(dealers, outgoing)).collect()
    }
}
