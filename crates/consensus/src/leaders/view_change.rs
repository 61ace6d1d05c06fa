//! Ending a term against its leader's will: complaints, and then timeouts.
//!
//! Packet loss stalls single validators all the time, so a validator that finds fault with the
//! leader only complains, and retracts the complaint when the fault passes. It signs a timeout,
//! which ends its voting in the term, once more than 1/3 of stake has complained.
//!
//! Both go to a few *collectors*, which are the candidates to lead next. A collector sums the
//! complaints, and sends the sum to everyone with its own timeout. So a view change costs any other
//! validator a few messages. Only a complaint or a timeout that has had no effect goes to everyone.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use handoff_crypto::aggregate_signatures;
use handoff_signer::{Reservation, SafetyRules, Voter};
use handoff_types::{
    Round, Term, Threshold, TimeoutCertificate, ValidatorIndex, encode_complaint_message,
    encode_timeout_message,
};

use super::LeaderFault;
use crate::context::EpochContext;
use crate::effect::Outbox;
use crate::health::PeerHealth;
use crate::ordering::CertificateStore;
use crate::votes::{Contribution, sum_largest, sum_verified};
use crate::{
    Certificates, Complaint, ComplaintCertificate, ConsensusError, ConsensusMessage, Timeout,
};

/// This node's complaint or timeout for one term, which it repeats until the term ends.
struct Request {
    term: Term,
    sent_at: Duration,
    is_repeated: bool,
    /// The signature waits for the journal, or for a remote signer.
    unsigned: Option<(Certificates, Reservation)>,
}

pub(crate) struct ViewChange {
    context: Arc<EpochContext>,
    /// The term to which the complaints and timeouts belong.
    term: Term,
    /// Each standing complaint, with the time of its arrival.
    complaints: BTreeMap<ValidatorIndex, (Duration, Contribution)>,
    cause: Option<ComplaintCertificate>,
    /// Each timeout, with its lock round.
    timeouts: BTreeMap<ValidatorIndex, (Round, Contribution)>,
    is_changed: bool,
    own_complaint: Option<Request>,
    own_timeout: Option<Request>,
}

impl ViewChange {
    pub fn new(context: Arc<EpochContext>) -> Self {
        Self {
            context,
            term: Term::FIRST,
            complaints: BTreeMap::new(),
            cause: None,
            timeouts: BTreeMap::new(),
            is_changed: false,
            own_complaint: None,
            own_timeout: None,
        }
    }

    /// Follows the term that the certificates justify. Returns whether it is a new one.
    pub fn enter_term(&mut self, term: Term) -> bool {
        let is_new = std::mem::replace(&mut self.term, term) != term;
        if is_new {
            (self.complaints, self.timeouts, self.cause, self.own_complaint) = Default::default();
        }
        is_new
    }

    pub fn has_timed_out(&self, term: Term) -> bool {
        self.own_timeout.as_ref().is_some_and(|timeout| timeout.term >= term)
    }

    pub fn add_complaint(&mut self, sender: ValidatorIndex, complaint: &Complaint, now: Duration) {
        if complaint.term == self.term {
            let part =
                Contribution::from_signer(&self.context.validators, sender, complaint.signature);
            self.is_changed |= self.complaints.insert(sender, (now, part)).is_none();
        }
    }

    pub fn has_complaint(&self, sender: ValidatorIndex) -> bool {
        self.complaints.contains_key(&sender)
    }

    pub fn remove_complaint(&mut self, sender: ValidatorIndex) {
        self.complaints.remove(&sender);
    }

    /// The timeout's certificates have been adopted. Only a term's first cause is verified.
    pub fn add_timeout(
        &mut self,
        sender: ValidatorIndex,
        timeout: &Timeout,
    ) -> Result<(), ConsensusError> {
        if timeout.term != self.term || self.timeouts.contains_key(&sender) {
            return Ok(());
        }
        let validators = &self.context.validators;
        if self.cause.is_none() && timeout.cause.term == self.term {
            let message = self.encode_complaint();
            timeout.cause.complaints.verify(validators, Threshold::OneThird, &message)?;
            self.cause = Some(timeout.cause.clone());
        }
        let part = Contribution::from_signer(validators, sender, timeout.signature);
        self.timeouts.insert(sender, (timeout.certificates.highest.get_round(), part));
        self.is_changed = true;
        Ok(())
    }

    fn encode_complaint(&self) -> Vec<u8> {
        encode_complaint_message(&self.context.domains, self.term)
    }

    /// Sums the complaints and the timeouts. A complaint lapses unless it is repeated in `lifetime`.
    pub fn try_certify(
        &mut self,
        health: &mut PeerHealth,
        lifetime: Duration,
        now: Duration,
    ) -> Option<TimeoutCertificate> {
        std::mem::take(&mut self.is_changed).then_some(())?;
        let (EpochContext { domains, validators, .. }, term) = (&*self.context, self.term);
        if self.cause.is_none() {
            self.complaints.retain(|_, (arrived_at, _)| now < *arrived_at + lifetime);
            let stake = validators.get_required_stake(Threshold::OneThird);
            let parts = self.complaints.values().map(|(_, part)| part);
            let sum_complaints =
                |parts: &[&Contribution]| sum_verified(validators, &self.encode_complaint(), parts);
            let sum = sum_largest(health, parts, (stake, stake), sum_complaints);
            self.cause = sum.map(|complaints| ComplaintCertificate { term, complaints });
        }
        let sum_timeouts = |parts: &[&Contribution]| {
            let mut groups = BTreeMap::<Round, Vec<_>>::new();
            for Contribution { sender, .. } in parts {
                groups.entry(self.timeouts[sender].0).or_default().push(*sender);
            }
            let signature = aggregate_signatures(parts.iter().map(|part| &part.signature)).ok()?;
            let messages = groups.iter().map(|(round, signers)| {
                let indices = signers.iter().copied().map(usize::from).collect();
                (indices, encode_timeout_message(domains, term, *round))
            });
            let messages: Vec<_> = messages.collect();
            validators.get_key_table().verify_groups(&messages, &signature).ok()?;
            let groups =
                groups.into_iter().map(|(round, signers)| (round, signers.into_iter().collect()));
            Some(TimeoutCertificate { term, groups: groups.collect(), signature })
        };
        let quorum = validators.get_required_stake(Threshold::TwoThirds);
        let parts = self.timeouts.values().map(|(_, part)| part);
        sum_largest(health, parts, (quorum, quorum), sum_timeouts)
    }

    /// Reserves this node's timeout if there is a cause, and otherwise its complaint if there is a
    /// `fault`. Each is repeated after `interval`. Returns whether a complaint must be retracted.
    pub fn reserve_requests(
        &mut self,
        store: &CertificateStore,
        (safety, voter): (&mut SafetyRules, &Voter),
        (fault, interval): (Option<LeaderFault>, Duration),
        outbox: &mut Outbox,
        now: Duration,
    ) -> bool {
        let (term, certificates) = (self.term, store.get_certificates());
        let request = match (&self.cause, fault) {
            (Some(_), _) => &mut self.own_timeout,
            (None, Some(_)) => &mut self.own_complaint,
            (None, None) => return self.own_complaint.take().is_some(),
        };
        let previous = request.as_ref().filter(|previous| previous.term == term);
        // A repetition need not queue behind a stalled disk.
        let is_due = previous.is_none_or(|previous| {
            previous.unsigned.is_none() && outbox.poll_deadline(previous.sent_at + interval, now)
        });
        if is_due {
            tracing::debug!(epoch = %voter.epoch, %term, ?fault, "asking to end the term");
            let Certificates { highest, timeout, .. } = certificates;
            let reservation = match self.cause {
                Some(_) => safety.reserve_timeout(voter, term, highest, timeout.as_ref()),
                None => safety.reserve_complaint(voter, term),
            };
            let unsigned = reservation.map(|reservation| (certificates.clone(), reservation));
            *request =
                Some(Request { term, sent_at: now, is_repeated: previous.is_some(), unsigned });
        }
        false
    }

    /// Signs the requests that are ready. Returns each with whether it is a repetition.
    pub fn release_requests(&mut self, safety: &SafetyRules) -> Vec<(ConsensusMessage, bool)> {
        let sign_request = |request: &mut Option<Request>| {
            let Request { term, is_repeated, unsigned, .. } = request.as_mut()?;
            let (certificates, reservation) =
                unsigned.take_if(|(_, reservation)| safety.is_releasable(reservation))?;
            // A crash can lose a commit vote's record that a remote signer has synced.
            if let Some(lock) = reservation.get_remote_lock() {
                return Some((Err(lock.clone()), false));
            }
            Some((Ok((*term, certificates, safety.sign_reservation(&reservation)?)), *is_repeated))
        };
        let requests = [(&mut self.own_complaint, false), (&mut self.own_timeout, true)];
        let messages = requests.into_iter().filter_map(|(request, is_timeout)| {
            let (result, is_repeated) = sign_request(request)?;
            let message = match result {
                Err(lock) => ConsensusMessage::Certificate(lock),
                Ok((term, certificates, signature)) if is_timeout => {
                    let cause = self.cause.clone().unwrap_or_default();
                    let timeout = Timeout { term, certificates, signature, cause };
                    ConsensusMessage::Timeout(Box::new(timeout))
                }
                Ok((term, certificates, signature)) => {
                    ConsensusMessage::Complaint(Box::new(Complaint {
                        term,
                        certificates,
                        signature,
                    }))
                }
            };
            Some((message, is_repeated))
        });
        messages.collect()
    }
}
