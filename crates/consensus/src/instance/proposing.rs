//! When a leader proposes, and how it hands its term over.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use handoff_signer::SafetyRules;
use handoff_types::{
    Block, Header, Payload, QuorumCertificate, Signers, Term, Time, ValidatorIndex,
};

use super::leadership::{Leadership, Tip};
use super::voting::find_boundary;
use super::{Consensus, Effect, Recipients, RoundTrips};
use crate::pacemaker::MAX_TERM_DURATION;
use crate::schedule::MAX_PREFERRED_TIMEOUTS;
use crate::tree::Node;
use crate::window::{LEADER_WINDOW, Window, is_term_open};
use crate::{ConsensusMessage, Justification, Proposal, Schedule};

/// A leader names its successor this long ahead, so that no transaction in flight misses both.
const HANDOVER_NOTICE: Duration = Duration::from_millis(300);
/// The next term's candidates show that they are running from this far into a term on.
const FIRST_STANDBY_DELAY: Duration = Duration::from_millis(300);
const STANDBY_INTERVAL: Duration = Duration::from_secs(1);
/// A validator that has restarted cannot vote until the term ends, and meanwhile counts as a fault.
/// So a term in which this share of the stake abstains is short. Its minimum duration bounds what
/// false abstentions gain.
const MIN_ABSTAINING_PERCENT: u128 = 2;
const SHORT_TERM_DURATION: Duration = Duration::from_secs(2);
const ABSTENTION_INTERVAL: Duration = Duration::from_millis(500);

/// When a connected candidate counts as running: early in a term, or after a recent standby
/// message. A leader is slower to pass one over than its voters are to agree.
struct Presence {
    max_term_age: Duration,
    max_standby_age: Duration,
}

const LEADER_PRESENCE: Presence = Presence {
    max_term_age: Duration::from_millis(1000),
    max_standby_age: Duration::from_millis(2500),
};
const VOTER_PRESENCE: Presence = Presence {
    max_term_age: Duration::from_millis(700),
    max_standby_age: Duration::from_millis(1500),
};

#[derive(Default)]
pub(super) struct Handover {
    /// When this node, as the leader, first named its successor under the present schedule.
    announced_at: Option<Duration>,
    next_standby_at: Duration,
    /// The validators that have told this node that they cannot vote in the followed term.
    abstainers: BTreeSet<ValidatorIndex>,
    next_abstention_at: Duration,
    /// When this node's last proposal was due. Lateness up to half an interval does not accumulate.
    last_slot_at: Duration,
    pub last_proposal: Option<Tip>,
    pub heartbeat_deadline: Option<Duration>,
}

impl Handover {
    pub fn start_term(&mut self) {
        self.announced_at = None;
        self.abstainers.clear();
    }
}

/// The block that this node may propose next.
pub struct ProposalSlot {
    /// When it is due if there is something to propose, and if there is not.
    pub busy_at: Duration,
    pub idle_at: Duration,
    pub must_be_empty: bool,
    /// Whether it should be empty, and travel with the other blocks that precede the boundary block.
    pub is_padding: bool,
    /// Whether an uncommitted ancestor has a reconfiguration command, or the switch has committed.
    pub has_command: bool,
    /// Whether the switch has committed, so that the blocks up to the boundary are all due.
    pub is_tail: bool,
    /// When its oldest uncommitted ancestor arrived.
    pub oldest_at: Option<Duration>,
}

impl Consensus {
    /// Follows a change of the preferred leaders.
    pub fn set_schedule(&mut self, schedule: Schedule) {
        self.schedule = schedule;
        self.handover.announced_at = None;
    }

    /// Lists the uncommitted blocks that the next proposal is expected to extend, newest first.
    pub fn list_uncommitted_blocks(&self) -> Vec<Block> {
        let hash = self
            .leadership
            .tip
            .map_or(self.store.get_highest().get_target().block_hash, |it| it.hash);
        self.tree.iter_ancestors(&hash).filter_map(Node::get_block).collect()
    }

    /// Whether the followed leader has proposed the epoch's last block.
    pub fn has_reached_boundary(&self) -> bool {
        let Some(tip) = self.leadership.tip else { return false };
        let find_uncommitted = || {
            let path = self.tree.find_path((tip.round, tip.hash)).ok()?;
            find_boundary(None, &path)
        };
        self.boundary.or_else(find_uncommitted).is_some_and(|boundary| tip.height >= boundary)
    }

    /// Returns `None` unless this node leads, has the blocks to extend and has room in its window.
    pub fn get_proposal_slot(&self, safety: &SafetyRules) -> Option<ProposalSlot> {
        let term = self.leadership.term;
        if !self.can_lead(safety) || self.is_storage_backlogged || term > self.get_term().next() {
            return None;
        }
        let path = self.find_parent_path()?;
        let mut window = Window::default();
        path.iter().for_each(|node| window.add_block(node.payload_bytes));
        window.add_block(0);
        let height = path.last().map_or(self.tree.get_head().height, |node| node.header.height);
        let must_be_empty = window.exceeds(LEADER_WINDOW)
            || !is_term_open(term, self.store.get_certified_term())
            || find_boundary(self.boundary, &path).is_some_and(|boundary| height >= boundary);
        if must_be_empty && self.leadership.tip.is_some() {
            return None;
        }
        let timing = &self.pacemaker.timing;
        // Once the switch has committed, the next epoch can take over, so the rest goes at once.
        let last_at = self.pacemaker.get_last_proposal_time().filter(|_| self.boundary.is_none());
        let last_at = last_at.map(|_| self.handover.last_slot_at);
        let min_at = self.get_commit_wait_deadline().unwrap_or_default();
        let busy_at = last_at.map_or(Duration::ZERO, |at| min_at.max(at + timing.block_interval));
        let follows_payload = path.last().is_some_and(|node| node.payload_bytes > 0);
        let idle_at = last_at
            .filter(|_| !follows_payload)
            .map_or(busy_at, |at| busy_at.max(at + timing.idle_interval));
        let has_command = self.boundary.is_some() || has_command(&path);
        let is_padding = timing.has_shared_cores
            && self.leadership.tip.is_some()
            && self.boundary.is_some_and(|boundary| height.next() < boundary);
        let oldest_at = path.first().map(|node| node.received_at);
        let is_tail = self.boundary.is_some();
        Some(ProposalSlot {
            busy_at,
            idle_at,
            must_be_empty,
            is_padding,
            has_command,
            is_tail,
            oldest_at,
        })
    }

    /// Builds the next proposal. It requires a [`ProposalSlot`], and a payload that the caller has
    /// verified. `localities` are the disjoint groups of validators that are near each other.
    ///
    /// The proposal is not made durable first, since a leader that restarts abandons its term.
    pub fn propose(
        &mut self,
        payload: Arc<Payload>,
        localities: &[Vec<ValidatorIndex>],
        get_round_trip: RoundTrips,
        now: Time,
    ) -> Proposal {
        let proposer = self.get_own_index().expect("a node that can propose is a member");
        let (term, certificates) = (self.leadership.term, self.store.get_certificates().clone());
        let path = self.find_parent_path().expect("a node that can propose has the path");
        let head = self.tree.get_head();
        let parent = path.last().map_or(
            Tip { round: head.round, hash: head.block_hash, height: head.height },
            |node| Tip { round: node.header.round, hash: node.hash, height: node.header.height },
        );
        // Nodes may disagree on the schedule while a command is uncommitted, and a switch keeps its
        // leader for the next epoch's first term.
        let can_hand_over = parent.round.get_term() == term
            && !(self.boundary.is_some() || has_command(&path) || payload.command.is_some());
        let next_round = parent.round.next().max(term.get_first_round());
        let (next_leader, is_due) =
            self.plan_handover(proposer, next_round.get_index(), get_round_trip, now.monotonic);
        let justification =
            certificates.timeout.clone().filter(|_| self.leadership.tip.is_none()).map(|timeout| {
                Box::new(Justification { timeout, parent: certificates.highest.clone() })
            });
        let header = Header {
            epoch: self.get_epoch(),
            round: if is_due && can_hand_over { term.get_last_round() } else { next_round },
            height: parent.height.next(),
            timestamp_ms: now.wall_ms,
            proposer,
            next_leader,
            parent: QuorumCertificate::from_block(self.get_epoch(), parent.round, parent.hash),
            payload_hash: payload.compute_hash(),
        };
        if justification.is_some() {
            (self.leadership.leader, self.leadership.justification) =
                (Some(proposer), justification.clone());
        }
        let mut routing = self.selector.update_routing(
            &self.schedule,
            (term, proposer),
            localities,
            &self.invalid_signers,
            get_round_trip,
            now.monotonic,
        );
        routing.backup_voters = self.select_backup_voters(get_round_trip, now.monotonic);
        // A prepare certificate would make the backup voters sign, and the others have it already.
        let highest = (routing.backup_voters == Signers::default()).then_some(certificates.highest);
        let mut certificates: Vec<_> = certificates.commit.into_iter().chain(highest).collect();
        certificates.dedup_by_key(|certificate| certificate.get_round());
        let (round, height) = (header.round, header.height);
        self.handover.last_proposal = Some(Tip { round, hash: header.compute_hash(), height });
        let interval = self.pacemaker.timing.block_interval;
        let slot_at = self.handover.last_slot_at + interval;
        let is_on_schedule = (slot_at..slot_at + interval / 2).contains(&now.monotonic);
        self.handover.last_slot_at = if is_on_schedule { slot_at } else { now.monotonic };
        let proposal = Proposal { header, justification, certificates, routing };
        if let Some(hash) = self.accept_proposal(&proposal, get_round_trip, now.monotonic) {
            self.tree.insert_payload(&hash, payload, true);
            self.approve_payload(&hash);
        }
        proposal
    }

    fn can_lead(&self, safety: &SafetyRules) -> bool {
        let record = self.voter.as_ref().and_then(|voter| safety.find_voting_record(voter));
        // A timeout certificate can overrule a handover on which this node has proposed.
        let Leadership { term, tip, .. } = self.leadership;
        let is_round_unused = self.handover.last_proposal.is_none_or(|last| {
            last.round.get_term() < term || tip.is_some_and(|tip| tip.round >= last.round)
        });
        record.is_some_and(|record| record.abandoned_term < term)
            && self.is_own(self.get_leader())
            && is_round_unused
            && !self.is_finished()
    }

    /// Returns the uncommitted ancestors of the next proposal, if all of their payloads are here.
    fn find_parent_path(&self) -> Option<Vec<&Node>> {
        let certified = self.store.get_highest().get_target();
        let parent = self
            .leadership
            .tip
            .map_or((certified.round, certified.block_hash), |it| (it.round, it.hash));
        self.tree.find_path(parent).ok().filter(|path| path.iter().all(|it| it.payload.is_some()))
    }

    pub(super) fn record_abstention(&mut self, sender: ValidatorIndex, term: Term) {
        if term == self.leadership.term {
            self.handover.abstainers.insert(sender);
        }
    }

    fn get_handover_time(&self) -> Duration {
        let validators = &self.store.validators;
        let stake = validators.sum_stake(self.handover.abstainers.iter().copied());
        let full_term_end = self.pacemaker.leading_since + MAX_TERM_DURATION;
        match stake * 100 >= validators.get_total_stake() * MIN_ABSTAINING_PERCENT {
            true => full_term_end.min(self.pacemaker.started_at + SHORT_TERM_DURATION),
            false => full_term_end,
        }
    }

    /// Tells the leader if this node has recovered, but only for later terms.
    fn send_abstention(&mut self, safety: &SafetyRules, now: Duration) {
        let (epoch, term) = (self.get_epoch(), self.leadership.term);
        let record = self.voter.as_ref().and_then(|voter| safety.find_voting_record(voter));
        if record.is_some_and(|record| record.abandoned_term >= term)
            && self.own_complaint.timed_out_term < Some(term)
            && now >= self.handover.next_abstention_at
            && let Some(leader) = self.leadership.leader
        {
            self.handover.next_abstention_at = now + ABSTENTION_INTERVAL;
            self.send_message(vec![leader], ConsensusMessage::Abstention { epoch, term });
        }
    }

    /// Returns the `next_leader` of the block with `index`, and whether the term should end with it.
    fn plan_handover(
        &mut self,
        own_index: ValidatorIndex,
        index: u64,
        get_round_trip: RoundTrips,
        now: Duration,
    ) -> (ValidatorIndex, bool) {
        let candidates = self.schedule.list_candidates(self.leadership.term.next(), 0);
        let is_present =
            |it: &ValidatorIndex| self.is_present(*it, &LEADER_PRESENCE, get_round_trip, now);
        let successor = candidates.iter().copied().find(is_present).unwrap_or(candidates[0]);
        let is_preferred = |index| self.schedule.get_preferred_leaders().contains(&index);
        // A leader that got its term because the preferred ones failed keeps all of it.
        let is_misplaced = !is_preferred(own_index)
            && is_preferred(successor)
            && is_present(&successor)
            && self.pacemaker.timeout_count < MAX_PREFERRED_TIMEOUTS;
        let timing = &self.pacemaker.timing;
        let remaining_rounds = timing.term_rounds.saturating_sub(index + 1);
        let remaining_time = self.get_handover_time().saturating_sub(now);
        let remaining_time = remaining_time.min(timing.block_interval * remaining_rounds as u32);
        if remaining_time > HANDOVER_NOTICE && !is_misplaced {
            return (own_index, false);
        }
        // Early in a term, a candidate that has stopped silently still counts as present.
        let has_stood_by =
            self.standby_at.get(&successor).is_some_and(|at| now < *at + STANDBY_INTERVAL);
        if now < self.pacemaker.started_at + LEADER_PRESENCE.max_term_age
            && !(successor == own_index || has_stood_by || self.selector.is_active(successor, now))
        {
            return (own_index, false);
        }
        let announced_at = *self.handover.announced_at.get_or_insert(now);
        let has_given_notice = now >= announced_at + HANDOVER_NOTICE;
        (
            successor,
            remaining_rounds == 0
                || (has_given_notice && (is_misplaced || remaining_time.is_zero())),
        )
    }

    /// Whether a leader that names `successor` passes over a candidate that is running.
    pub(super) fn has_skipped_candidate(
        &self,
        successor: ValidatorIndex,
        get_round_trip: RoundTrips,
        now: Duration,
    ) -> bool {
        let candidates = self.schedule.list_candidates(self.leadership.term.next(), 0);
        let mut skipped = candidates.iter().take_while(|index| **index != successor);
        !candidates.contains(&successor)
            || skipped.any(|index| self.is_present(*index, &VOTER_PRESENCE, get_round_trip, now))
    }

    fn is_present(
        &self,
        index: ValidatorIndex,
        presence: &Presence,
        get_round_trip: RoundTrips,
        now: Duration,
    ) -> bool {
        let has_stood_by =
            self.standby_at.get(&index).is_some_and(|at| now < *at + presence.max_standby_age);
        get_round_trip(index).is_some()
            && (has_stood_by || now < self.pacemaker.started_at + presence.max_term_age)
    }

    /// The leader, when it cannot propose, and the next term's candidates show that they are running.
    pub(super) fn send_heartbeats(&mut self, safety: &SafetyRules, now: Duration) {
        self.send_abstention(safety, now);
        let can_lead = self.can_lead(safety);
        if can_lead
            && now >= self.pacemaker.get_heartbeat_time()
            && self.get_proposal_slot(safety).is_none()
        {
            self.record_heartbeat(now);
            let message =
                ConsensusMessage::Certificates(Box::new(self.store.get_certificates().clone()));
            self.effects.push_back(Effect::Send(Recipients::AllValidators, message));
        }
        self.handover.heartbeat_deadline =
            can_lead.then(|| self.pacemaker.get_heartbeat_time()).filter(|at| now < *at);
        let Some(voter) = self.voter.as_ref().filter(|it| safety.find_voting_record(it).is_some())
        else {
            return;
        };
        let own_index = voter.membership.index;
        if now >= self.handover.next_standby_at.max(self.pacemaker.started_at + FIRST_STANDBY_DELAY)
        {
            let is_candidate =
                self.schedule.list_candidates(self.leadership.term.next(), 0).contains(&own_index);
            self.handover.next_standby_at =
                now + if is_candidate { STANDBY_INTERVAL } else { STANDBY_INTERVAL / 20 };
            if is_candidate {
                self.standby_at.insert(own_index, now);
                let message = ConsensusMessage::Standby { epoch: self.get_epoch() };
                self.effects.push_back(Effect::Send(Recipients::AllValidators, message));
            }
        }
    }
}

fn has_command(path: &[&Node]) -> bool {
    path.iter().any(|node| node.payload.as_ref().is_some_and(|payload| payload.command.is_some()))
}
