//! One session, from the freeze to the switch: routes messages and work to the roles of its phase.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use handoff_crypto::Transcript;
use handoff_types::limits::MAX_VALIDATORS;
use handoff_types::{
    AccountId, Amount, EpochState, KeySession, Peer, Phase, Signers, Threshold, ValidatorIndex,
    ValidatorSet, get_encoded_size,
};

use crate::aggregation::Aggregation;
use crate::attestation::Attester;
use crate::certification::Certifier;
use crate::context::Context;
use crate::dealing::Dealer;
use crate::key::CommittedKey;
use crate::schedule::{GATE_FANOUT, get_verification_delay};
use crate::session::Session;
use crate::summation::Summation;
use crate::switch::SwitchPreparation;
use crate::{DkgStatus, Message, Progress};

/// After this time in one phase, and at this interval, the first collectors report their progress.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PROGRESS_BYTES: usize = MAX_VALIDATORS;

struct TranscriptRoles {
    dealer: Dealer,
    summation: Summation,
    attester: Attester,
    aggregation: Aggregation,
    certifier: Certifier,
}

enum Stage {
    Frozen(Box<TranscriptRoles>),
    /// `switch` is `None` once the switch is committed.
    KeyCommitted {
        next_key: Box<CommittedKey>,
        switch: Option<Box<SwitchPreparation>>,
    },
}

pub(crate) struct Handoff {
    pub session: Session,
    stage: Stage,
    next_report_at: Duration,
    /// The last report of each of the first collectors.
    reports: BTreeMap<ValidatorIndex, Progress>,
}

impl Handoff {
    pub fn new(view: &EpochState, key_session: &KeySession, context: &Context) -> Self {
        let session = Session::new(view, key_session, context);
        let stage = Stage::Frozen(TranscriptRoles::new(&session, Attester::default(), context));
        let next_report_at = context.now + REPORT_INTERVAL;
        Self { session, stage, next_report_at, reports: BTreeMap::new() }
    }

    /// Moves to a committed phase of this session, and drops the work of the earlier ones.
    pub fn enter_phase(&mut self, phase: &Phase, context: &mut Context) {
        self.session.is_committed = true;
        let (transcript, preparation) = match phase {
            Phase::Active | Phase::Frozen { .. } => return,
            // Release 0.3.0 committed this transcript. It is now committed again, with `Ready`.
            Phase::KeyCommitted { transcript, readiness: None, .. } => {
                let attester = Attester::for_legacy_transcript(&self.session, transcript, context);
                self.stage = Stage::Frozen(TranscriptRoles::new(&self.session, attester, context));
                return;
            }
            Phase::KeyCommitted { transcript, statement, readiness: Some(readiness), .. } => {
                (transcript, Some(Box::new(SwitchPreparation::new(statement, readiness))))
            }
            Phase::Switching { next, .. } => (&next.transcript, None),
        };
        match &mut self.stage {
            Stage::KeyCommitted { switch, .. } => *switch = preparation,
            Stage::Frozen(roles) => {
                let mut next_key = Box::new(build_key(&self.session, &roles.attester, transcript));
                let KeySession { dealers, recipients, .. } = &self.session.key_session;
                let get_delay = |set| get_verification_delay(set, context.local);
                next_key.verify_at = context.now + get_delay(recipients).min(get_delay(dealers));
                self.stage = Stage::KeyCommitted { next_key, switch: preparation };
            }
        }
        self.next_report_at = context.now + REPORT_INTERVAL;
        self.reports.clear();
    }

    /// Ends the session, whose committed transcript is `transcript`.
    pub fn into_key(self, transcript: &Arc<Transcript>) -> CommittedKey {
        match self.stage {
            Stage::Frozen(roles) => build_key(&self.session, &roles.attester, transcript),
            Stage::KeyCommitted { next_key, .. } => *next_key,
        }
    }

    /// When to call [`Self::advance`] again, besides the regular polls.
    pub fn get_deadline(&self, now: Duration) -> Option<Duration> {
        let deadline = match &self.stage {
            Stage::Frozen(roles) => roles.aggregation.get_deadline(),
            Stage::KeyCommitted { next_key, .. } => next_key.get_deferral(now),
        };
        deadline.filter(|deadline| *deadline > now)
    }

    pub fn erase_shares(&mut self) {
        if let Stage::KeyCommitted { next_key, .. } = &mut self.stage {
            next_key.erase_shares();
        }
    }

    pub fn handle_message(
        &mut self,
        key: &CommittedKey,
        peer: &Peer,
        message: Message,
        context: &mut Context,
    ) {
        let session = &self.session;
        if message.get_session_id().is_some_and(|session_id| session_id != session.get_id()) {
            return;
        }
        let sender = session.key_session.dealers.find_peer(peer);
        match (&mut self.stage, sender, message) {
            (_, Some(sender), Message::Progress { progress, .. }) => {
                if get_encoded_size(&progress) <= MAX_PROGRESS_BYTES
                    && session.get_rank(sender, context) < GATE_FANOUT
                {
                    self.reports.insert(sender, progress);
                }
            }
            (Stage::Frozen(roles), _, message) => {
                roles.handle_message(session, peer, message, context)
            }
            (Stage::KeyCommitted { switch: Some(switch), .. }, Some(sender), message) => {
                switch.handle_message(key, sender, message);
            }
            (Stage::KeyCommitted { .. }, ..) => {}
        }
    }

    /// Takes the steps that are due, at most one of them heavy. Returns whether more may follow.
    pub fn advance(
        &mut self,
        key: &CommittedKey,
        can_endorse: bool,
        context: &mut Context,
    ) -> bool {
        self.report_progress(context);
        let session = &self.session;
        match &mut self.stage {
            Stage::Frozen(roles) => roles.advance(session, context),
            Stage::KeyCommitted { next_key, switch } => {
                switch.as_mut().is_some_and(|switch| {
                    switch.advance(session, key, next_key, can_endorse, context)
                }) || next_key.load_shares(context)
            }
        }
    }

    fn get_progress(&self) -> Progress {
        let mut progress = Progress::default();
        match &self.stage {
            Stage::Frozen(roles) => {
                roles.aggregation.record_progress(&mut progress);
                roles.certifier.record_progress(&roles.attester, &mut progress);
                if let Some(verified) = roles.attester.get_first_candidate() {
                    progress.dealers =
                        verified.get_transcript().get_dealers().into_iter().collect();
                }
            }
            Stage::KeyCommitted { next_key, switch } => {
                progress.dealers = next_key.transcript.get_dealers().into_iter().collect();
                switch.iter().for_each(|switch| switch.record_progress(&mut progress));
            }
        }
        progress
    }

    fn report_progress(&mut self, context: &mut Context) {
        if context.now < self.next_report_at || !self.session.is_committed {
            return;
        }
        self.next_report_at = context.now + REPORT_INTERVAL;
        let own_index = context.find_own_index(&self.session.key_session.dealers);
        if own_index.is_some_and(|index| self.session.get_rank(index, context) < GATE_FANOUT) {
            let (session_id, progress) = (self.session.get_id(), self.get_progress());
            context.broadcast(Message::Progress { session_id, progress });
        }
    }

    /// Fills in the session's fields, from the local progress and the reported one.
    pub fn record_status(&self, key: &CommittedKey, status: &mut DkgStatus) {
        let KeySession { dealers, recipients, .. } = &self.session.key_session;
        let local_progress = self.get_progress();
        let merge = |validators: &ValidatorSet, select: fn(&Progress) -> &Signers| -> Vec<_> {
            let sources = || self.reports.values().chain([&local_progress]).map(select);
            let indices = 0..validators.get_members().len() as ValidatorIndex;
            indices.filter(|index| sources().any(|signers| signers.contains(*index))).collect()
        };
        let sum_stake = |validators: &ValidatorSet, indices: &[ValidatorIndex]| {
            Amount(validators.sum_stake(indices.iter().copied()))
        };
        let received = merge(dealers, |progress| &progress.dealers);
        status.session_id = Some(self.session.get_id());
        status.dealer_stake_received = sum_stake(dealers, &received);
        status.dealer_stake_required = Amount(dealers.get_required_stake(Threshold::OneHalf));
        status.missing_dealers =
            list_accounts(dealers, |index| received.binary_search(&index).is_err());
        status.attested_stake = sum_stake(dealers, &merge(dealers, |progress| &progress.attesters));
        status.attested_stake_required = Amount(dealers.get_required_stake(Threshold::OneThird));
        status.endorsed_weight_required = key.get_threshold();
        status.ready_stake_required = Amount(recipients.get_required_stake(Threshold::TwoThirds));

        let prepared = merge(recipients, |progress| &progress.prepared);
        status.ready_stake = sum_stake(recipients, &prepared);

        let (next_key, switch) = match &self.stage {
            Stage::Frozen(roles) => {
                roles.attester.record_status(status);
                if status.attested_stake >= status.attested_stake_required {
                    let ready = merge(recipients, |progress| &progress.ready);
                    status.not_ready =
                        list_accounts(recipients, |index| prepared.binary_search(&index).is_err());
                    status.awaiting_connections = list_accounts(recipients, |index| {
                        prepared.binary_search(&index).is_ok()
                            && ready.binary_search(&index).is_err()
                    });
                }
                return;
            }
            Stage::KeyCommitted { next_key, switch } => (next_key, switch),
        };
        status.attested_stake = status.attested_stake_required;
        status.ready_stake = status.ready_stake.max(status.ready_stake_required);
        status.next_share_count = next_key.get_share_count();
        status.has_valid_next_shares = next_key.has_valid_shares();
        status.transcript_bytes = next_key.transcript_bytes;
        if switch.is_none() {
            status.endorsed_weight = status.endorsed_weight_required;
            return;
        }
        let endorsers = merge(dealers, |progress| &progress.endorsers);
        status.endorsed_weight = endorsers.iter().map(|index| key.get_weight(*index)).sum();
        status.missing_endorsers = list_accounts(dealers, |index| {
            key.get_weight(index) > 0 && endorsers.binary_search(&index).is_err()
        });
    }
}

fn build_key(session: &Session, attester: &Attester, transcript: &Arc<Transcript>) -> CommittedKey {
    let verified = attester.find_verified(transcript);
    CommittedKey::new(&session.key_session, session.dkg_session.clone(), transcript, verified)
}

fn list_accounts(
    validators: &ValidatorSet,
    is_listed: impl Fn(ValidatorIndex) -> bool,
) -> Vec<AccountId> {
    let members = validators.get_members().iter().zip(0..);
    members.filter(|(_, index)| is_listed(*index)).map(|(member, _)| member.account).collect()
}

impl TranscriptRoles {
    fn new(session: &Session, attester: Attester, context: &Context) -> Box<Self> {
        let aggregation = Aggregation::new(session, context);
        Box::new(Self {
            dealer: Dealer::default(),
            summation: Summation::new(session),
            attester,
            aggregation,
            certifier: Certifier::default(),
        })
    }

    /// Takes the steps that are due, at most one of them heavy. Returns whether more may follow.
    fn advance(&mut self, session: &Session, context: &mut Context) -> bool {
        let Self { dealer, summation, attester, aggregation, certifier } = self;
        if let Some(proposal) = &mut aggregation.proposal {
            proposal.send_if_due(session, certifier, context);
        }
        let has_candidate = attester.get_first_candidate().is_some();
        // A command is repeated unchanged, so its `Ready` signatures would age until the freeze commits.
        let has_work = (session.is_committed && certifier.advance(session, attester, context))
            || attester.verify_candidate(session, context)
            || aggregation.advance(session, dealer, attester, context)
            || dealer.send_dealing(session, has_candidate, context)
            || summation.send_sum(session, context);
        attester.send_readiness(session, context);
        has_work
    }

    fn handle_message(
        &mut self,
        session: &Session,
        peer: &Peer,
        message: Message,
        context: &mut Context,
    ) {
        let sender = session.key_session.dealers.find_peer(peer);
        match (sender, message) {
            (Some(sender), Message::Dealing { dealing, .. }) if dealing.get_dealer() == sender => {
                self.summation.handle_dealing(session, sender, &dealing, context);
                self.aggregation.handle_dealing(session, sender, &dealing, context);
            }
            (Some(sender), Message::PartialSum { sum, .. }) => {
                self.aggregation.handle_partial_sum(session, sender, &sum, context);
            }
            (Some(aggregator), Message::DealingRequest { .. })
                if session.may_aggregate(aggregator, context) =>
            {
                self.dealer.responses.handle_request(aggregator, context);
            }
            (Some(aggregator), Message::PartialSumRequest { .. })
                if session.may_aggregate(aggregator, context) =>
            {
                self.summation.responses.handle_request(aggregator, context);
            }
            (Some(aggregator), Message::Candidate { transcript, .. })
                if session.may_aggregate(aggregator, context) =>
            {
                self.attester.handle_candidate(session, aggregator, transcript, context);
            }
            (Some(aggregator), Message::CandidateOffer { transcript_hash, .. })
                if session.may_aggregate(aggregator, context) =>
            {
                self.attester.handle_offer(session, aggregator, transcript_hash, context);
            }
            (_, Message::RelayedCandidate { aggregator, transcript, .. }) => {
                self.attester
                    .handle_relayed_candidate(session, peer, aggregator, transcript, context);
            }
            (_, Message::CandidateRequest { .. }) => {
                if let Some(proposal) = &mut self.aggregation.proposal {
                    proposal.handle_request(session, peer, context);
                }
            }
            (_, message) => self.certifier.handle_message(session, peer, message, context),
        }
    }
}
