//! Finding the validators that respond to pings but withhold their votes.
//!
//! A certificate closes at a quorum, so absence from it shows nothing. Each validator therefore asks
//! those that it has not seen in a certificate, one at a time, for a vote after the present round.
//! An honest validator has one even if no certificate needs it, since it also signs one overtaken
//! vote a second. The request and the vote pass no aggregator.
//!
//! A Byzantine leader can keep its proposals from a validator. So an audit fails only after leaders
//! with more than 1/3 of the stake, and thus an honest one, have each led for [`MIN_LEAD_POLLS`].
//!
//! Auditing 100 validators takes about 8 minutes, and no audit fails while terms are shorter than 4
//! s. A validator that sends its votes only to auditors passes, since it cannot be told from one
//! whose aggregators omit it.

use std::collections::BTreeMap;
use std::time::Duration;

use handoff_consensus::{Consensus, ConsensusMessage, Vote};
use handoff_signer::SafetyRules;
use handoff_types::{Epoch, PublicKey, Round, ValidatorIndex, ValidatorSet};

use super::epochs::LiveEpoch;
use crate::{Host, Message};

/// Each audit costs a pairing, so a validator opens at most one in this time.
const AUDIT_INTERVAL: Duration = Duration::from_secs(5);
/// A validator is not audited for this long after one of its votes.
const EVIDENCE_LIFETIME: Duration = Duration::from_secs(20);
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);
const REQUEST_INTERVAL_AFTER_INVALID_VOTE: Duration = Duration::from_secs(60);
/// A leader counts after commits at this many consecutive polls. That is 4 s, in which a validator can
/// bypass faulty aggregators, sign a vote, see it decided and respond to a request.
const MIN_LEAD_POLLS: u32 = 8;

type Position = (Epoch, Round);

enum Record {
    /// The validator has shown a vote at this time, or has joined the set.
    Voted(Duration),
    Audited(Audit),
}

struct Audit {
    opened_at: Duration,
    /// Only a vote for a later round closes the audit.
    position: Position,
    next_request_at: Duration,
    /// Only a requested vote is verified.
    is_requested: bool,
    has_failed: bool,
}

/// Consecutive polls with one leader, and with a commit between each two.
struct LeadPeriod {
    leader: PublicKey,
    started_at: Duration,
    poll_count: u32,
}

#[derive(Default)]
pub(super) struct VoteAudits {
    records: BTreeMap<PublicKey, Record>,
    next_audit_at: Duration,
    /// The head at the last poll.
    position: Position,
    lead_period: Option<LeadPeriod>,
    /// The start of each validator's last [`LeadPeriod`] of sufficient length.
    led_at: BTreeMap<PublicKey, Duration>,
}

impl VoteAudits {
    pub fn is_withholding(&self, identity: &PublicKey) -> bool {
        matches!(self.records.get(identity), Some(Record::Audited(audit)) if audit.has_failed)
    }

    /// The caller polls at the interval of its measurements.
    pub fn poll_audits(&mut self, live: &LiveEpoch, host: &mut dyn Host) {
        let (consensus, validators) = (&live.consensus, live.state.get_validators());
        let Some(own_index) = consensus.get_own_index() else { return *self = Self::default() };
        let now = host.get_time().monotonic;
        self.records.retain(|identity, _| validators.find_identity(identity).is_some());
        self.led_at.retain(|identity, _| validators.find_identity(identity).is_some());
        let position = (live.state.get_epoch(), consensus.get_core().get_head().round);
        if std::mem::replace(&mut self.position, position) == position {
            // A stopped chain has no new votes, and its validators may be overloaded.
            self.lead_period = None;
            return;
        }
        self.record_leader(consensus.get_leader().map(|index| live.get_identity(index)), now);
        let certificates = consensus.get_core().get_certificates();
        for (identity, index) in validators.iter_identities().zip(0..) {
            let mut certificates = certificates.commit.iter().chain([&certificates.highest]);
            let record = self.records.entry(identity).or_insert(Record::Voted(now));
            // A leader can add its vote to its own certificates without sending it to anyone.
            let is_certified = consensus.get_leader() != Some(index)
                && certificates.any(|certificate| certificate.quorum.votes.signers.contains(index));
            if let Record::Voted(voted_at) = record
                && (index == own_index || is_certified)
            {
                *voted_at = now;
            }
        }
        self.open_audit(now, host);
        self.request_votes(self.find_honest_lead_time(validators), host);
    }

    fn record_leader(&mut self, leader: Option<PublicKey>, now: Duration) {
        self.lead_period.take_if(|period| Some(period.leader) != leader);
        let Some(leader) = leader else { return };
        let period =
            self.lead_period.get_or_insert(LeadPeriod { leader, started_at: now, poll_count: 0 });
        period.poll_count += 1;
        if period.poll_count > MIN_LEAD_POLLS {
            self.led_at.insert(leader, period.started_at);
            self.lead_period = None;
        }
    }

    /// Returns the latest time since which leaders with more than 1/3 of the stake have led.
    fn find_honest_lead_time(&self, validators: &ValidatorSet) -> Option<Duration> {
        let leaders = self.led_at.iter();
        validators.find_confirmed_value(
            leaders.filter_map(|(identity, led_at)| {
                Some((*led_at, validators.find_identity(identity)?))
            }),
        )
    }

    /// Opens an audit of the connected validator with the oldest evidence, if one is due.
    fn open_audit(&mut self, now: Duration, host: &dyn Host) {
        if now < self.next_audit_at {
            return;
        }
        self.next_audit_at = now + AUDIT_INTERVAL;
        let candidates = self.records.iter().filter_map(|(identity, record)| match record {
            Record::Voted(voted_at) if now >= *voted_at + EVIDENCE_LIFETIME => {
                host.is_connected(identity).then_some((*voted_at, *identity))
            }
            _ => None,
        });
        if let Some((_, identity)) = candidates.min() {
            let audit = Audit {
                opened_at: now,
                position: self.position,
                next_request_at: now + REQUEST_INTERVAL,
                is_requested: false,
                has_failed: false,
            };
            self.records.insert(identity, Record::Audited(audit));
        }
    }

    fn request_votes(&mut self, honest_lead_time: Option<Duration>, host: &mut dyn Host) {
        let now = host.get_time().monotonic;
        for (identity, record) in &mut self.records {
            let Record::Audited(audit) = record else { continue };
            if !audit.has_failed && honest_lead_time >= Some(audit.opened_at) {
                tracing::warn!(%identity, "a validator has sent no vote on request");
                audit.has_failed = true;
            }
            if now >= audit.next_request_at && host.is_connected(identity) {
                (audit.next_request_at, audit.is_requested) = (now + REQUEST_INTERVAL, true);
                Message::VoteRequest { after: audit.position }.send(&[*identity], host);
            }
        }
    }

    /// Returns whether `vote` matches a request and is of no use to consensus, whose leader would take
    /// it for a bypass of the aggregators.
    pub fn consume_vote(
        &mut self,
        live: &LiveEpoch,
        (sender, Vote { kind, target, signature }): (ValidatorIndex, &Vote),
        now: Duration,
    ) -> bool {
        let Some(record) = self.records.get_mut(&live.get_identity(sender)) else { return false };
        let Record::Audited(audit) = record else { return false };
        if (target.epoch, target.round) <= audit.position
            || !std::mem::take(&mut audit.is_requested)
        {
            return false;
        }
        let message = target.encode_message(*kind, live.consensus.get_domains());
        let keys = live.state.get_validators().get_key_table();
        match keys.verify(&[sender.into()], &message, signature) {
            Ok(()) => *record = Record::Voted(now),
            Err(_) => audit.next_request_at = now + REQUEST_INTERVAL_AFTER_INVALID_VOTE,
        }
        target.round <= live.consensus.get_core().get_head().round
    }
}

/// Returns the response to a [`Message::VoteRequest`], if this node has a vote for it.
pub(super) fn build_response(
    consensus: &Consensus,
    safety: &SafetyRules,
    after: Position,
) -> Option<Message> {
    let vote = consensus.get_decided_vote(safety)?.clone();
    ((vote.target.epoch, vote.target.round) > after)
        .then_some(Message::Consensus(ConsensusMessage::Vote(vote)))
}
