//! Sends an aggregator's candidate to the validators whose signatures on it are missing.
//!
//! A validator gets the transcript once, directly or from its relays.
//! Later it gets an offer with the hash, and requests the
//! transcript if it lacks it, so a handoff that waits for an absent validator costs little traffic.

use std::collections::BTreeSet;
use std::time::Duration;

use handoff_crypto::Transcript;
use handoff_types::{Hash, KeySession, Peer, PublicKey, Threshold, ValidatorIndex};
use tracing::debug;

use crate::Message;
use crate::certification::{CandidateSignatures, Certifier};
use crate::context::Context;
use crate::gate::GateStep;
use crate::schedule::ResendTimer;
use crate::session::{Session, iter_identities};
use crate::tree::RELAYS_PER_GROUP;

/// From this transmission on, all validators get the candidate, even if few of the first responded.
const FIRST_BROADCAST_ATTEMPT: u32 = 3;

pub(crate) struct Proposal {
    transcript: Transcript,
    hash: Hash,
    /// Whether an earlier aggregator has already distributed a candidate.
    is_adopted: bool,
    /// Dealers whose dealings were expected and had not arrived when the candidate was made.
    silent_dealers: BTreeSet<PublicKey>,
    /// The validators that were sent the transcript, or an offer of an adopted one.
    informed: BTreeSet<PublicKey>,
    /// The validators that may request the transcript, once for each offer.
    offered: BTreeSet<PublicKey>,
    /// The stake that had signed `Ready` at the last call.
    ready_stake: u128,
    /// When the validators beyond the first verifiers get the candidate, unless another one responds.
    broadcast_at: Option<Duration>,
    is_broadcast: bool,
    resend_timer: ResendTimer,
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
            broadcast_at: None,
            // A new version needs more signers than the first verifiers.
            is_broadcast: session.selected_version.is_some(),
            resend_timer: ResendTimer::default(),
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
        certifier.proposed_hash = Some(self.hash);
        let is_certified = certifier.has_command();
        let signatures = certifier.get_or_insert_signatures(session, self.hash, context);
        let KeySession { dealers, recipients, .. } = &session.key_session;
        // Further verifiers compete with the first for CPU time. They are needed only if the responses
        // stop after enough of them to show that the silent validators are not merely slow.
        let ready_stake = signatures.readiness.get_stake();
        if ready_stake > std::mem::replace(&mut self.ready_stake, ready_stake)
            && ready_stake >= recipients.get_required_stake(Threshold::OneThird)
        {
            self.broadcast_at = Some(context.now + context.get_quiet_period());
        }
        if !is_certified && self.broadcast_at.take_if(|at| context.now >= *at).is_some() {
            self.is_broadcast = true;
            let mut signers = self.select_signers(session, signatures, context);
            signers.retain(|identity| !self.informed.contains(identity));
            self.send_candidate(session, &[], &signers, context);
        }
        if std::mem::take(&mut signatures.is_offer_due) {
            self.resend_timer.deadline = Duration::ZERO;
        }
        let Some(attempt) = self.resend_timer.start_attempt(context, context.local.step_timeout)
        else {
            return;
        };
        self.is_broadcast |= attempt >= FIRST_BROADCAST_ATTEMPT;
        // The next aggregators get the candidate so that they hold back.
        let attesters = signatures.attestations.get_signers();
        let mut collectors = session.select_collectors(attempt + 1, context);
        collectors.retain(|index| !attesters.contains(*index));
        let collectors: Vec<_> = iter_identities(dealers, collectors).collect();
        let signers = if is_certified {
            Vec::new()
        } else {
            self.select_signers(session, signatures, context)
        };
        self.send_candidate(session, &collectors, &signers, context);
    }

    fn build_candidate(&self, session: &Session) -> Message {
        Message::Candidate { session_id: session.get_id(), transcript: self.transcript.clone() }
    }

    /// `collectors` get the transcript directly, and `signers` through their relays if they have any.
    fn send_candidate(
        &mut self,
        session: &Session,
        collectors: &[PublicKey],
        signers: &[PublicKey],
        context: &mut Context,
    ) {
        // One relay of each group comes first, because its path is the longest.
        let mut relays: [Vec<PublicKey>; RELAYS_PER_GROUP] = Default::default();
        let (mut direct_recipients, mut offer_recipients) = (Vec::new(), Vec::new());
        let mut visited = BTreeSet::new();
        for &identity in collectors.iter().chain(signers) {
            if !visited.insert(identity) || context.local.excluded_identities.contains(&identity) {
                continue;
            }
            let own_relays = session.verifier_tree.select_relays(&identity, context);
            if !self.informed.insert(identity) || self.is_adopted {
                offer_recipients.push(identity);
            } else if own_relays.is_empty() || collectors.contains(&identity) {
                direct_recipients.push(identity);
            } else {
                relays.iter_mut().zip(own_relays).for_each(|(relays, relay)| relays.push(relay));
            }
        }
        let [first_relays, second_relays] = relays;
        let mut full_recipients = [first_relays, direct_recipients, second_relays].concat();
        visited.clear();
        full_recipients.retain(|identity| visited.insert(*identity));
        if !full_recipients.is_empty() {
            let (epoch, recipient_count) = (session.key_session.epoch.0, full_recipients.len());
            debug!(epoch, recipient_count, "sent a candidate");
            context.record_step(GateStep::CandidateSent);
        }
        self.offered.extend(&offer_recipients);
        let offer =
            Message::CandidateOffer { session_id: session.get_id(), transcript_hash: self.hash };
        context.send_to_identities(full_recipients, self.build_candidate(session));
        context.send_to_identities(offer_recipients, offer);
    }

    /// Returns the verifiers whose signatures are missing, the most urgent first. It may repeat some.
    fn select_signers(
        &self,
        session: &Session,
        signatures: &CandidateSignatures,
        context: &Context,
    ) -> Vec<PublicKey> {
        let KeySession { dealers, recipients, .. } = &session.key_session;
        let percent = context.local.profile.first_verifiers_percent;
        let confirmers = signatures.confirmations.iter().flat_map(|pool| pool.list_awaited());
        let mut signers: Vec<_> = iter_identities(recipients, confirmers).collect();
        for (set, pool) in
            [(recipients, &signatures.readiness), (dealers, &signatures.attestations)]
        {
            let mut responsive = set.order_by_stake();
            responsive
                .retain(|index| !self.silent_dealers.contains(&set[*index].keys.identity_key));
            let stake = (set.get_total_stake() * percent).div_ceil(100);
            let first_count = context.select_prefix(set, &responsive, stake).len();
            let end = responsive.get(first_count).filter(|_| !self.is_broadcast);
            let verifiers = set.order_by_stake().into_iter().take_while(|index| Some(index) != end);
            signers.extend(iter_identities(set, verifiers.filter(|index| pool.is_missing(*index))));
        }
        signers
    }
}
