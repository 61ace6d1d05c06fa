//! Which leader and which branch this node follows.
//!
//! A standby *claims* the term by proposing the block that its silent leader owes. To the voting
//! rules that is a leader that equivocates, so a takeover needs no rule of its own. A voter follows
//! a claim only once it finds the leader silent itself. A claim that the leader's next proposal
//! refutes is the last that its standby gets in the term.

use std::collections::BTreeMap;
use std::time::Duration;

use handoff_types::{ChainHead, Hash, Header, Height, Round, Term, ValidatorIndex};

use super::schedule::MAX_PREFERRED_TIMEOUTS;
use crate::ordering::BlockId;
use crate::{Justification, Schedule};

/// A block that the next proposal extends.
#[derive(Clone, Copy)]
pub(crate) struct Tip {
    pub round: Round,
    pub hash: Hash,
    pub height: Height,
}

impl Tip {
    pub fn new(hash: Hash, header: &Header) -> Self {
        Self { round: header.round, hash, height: header.height }
    }

    pub fn from_head(head: &ChainHead) -> Self {
        Self { round: head.round, hash: head.block_hash, height: head.height }
    }

    pub fn get_id(self) -> BlockId {
        (self.round, self.hash)
    }
}

/// The takeovers of one term.
#[derive(Default)]
pub(crate) struct Takeovers {
    /// The standby whose claim waits for the leader's silence, and the round of its block.
    pub claim: Option<(ValidatorIndex, Round)>,
    pub spent_standbys: Vec<ValidatorIndex>,
    /// The validators that this node has followed before, starting with the term's first leader.
    pub former_leaders: Vec<ValidatorIndex>,
    /// The present leader extends its predecessors' blocks below this round.
    pub first_round: Round,
    /// Whether this node has resigned. If no standby has followed, it keeps the term.
    pub has_resigned: bool,
    /// When this node followed the latest claim.
    pub followed_at: Option<Duration>,
}

pub(crate) struct Leadership {
    pub schedule: Schedule,
    /// The current term, or the next one if this node has accepted the current one's last block.
    pub term: Term,
    /// The number of consecutive terms before this one that timed out.
    pub timeout_count: u64,
    /// `leader` is `None` until a proposal or a certified block shows who leads.
    pub leader: Option<ValidatorIndex>,
    /// The newest block of that leader, or the one that it must extend.
    pub tip: Option<Tip>,
    /// The successor that the leader has announced.
    pub successor: Option<ValidatorIndex>,
    /// They outlast a switch, since the next leader may never propose.
    pub standbys: Vec<ValidatorIndex>,
    pub takeovers: Takeovers,
    pub justification: Option<Box<Justification>>,
    /// The leader of the term that timed out, which is not a candidate to follow itself.
    pub timed_out_leader: Option<ValidatorIndex>,
    /// The highest term that each validator has asked to end, which shows that it was running then.
    requested_timeout_terms: BTreeMap<ValidatorIndex, Term>,
}

impl Leadership {
    pub fn new(schedule: Schedule, head: &ChainHead, first_leader: ValidatorIndex) -> Self {
        let is_start = head.round == Round(0);
        Self {
            schedule,
            term: Term::FIRST,
            timeout_count: 0,
            leader: is_start.then_some(first_leader),
            tip: is_start.then_some(Tip::from_head(head)),
            successor: None,
            standbys: Vec::new(),
            takeovers: Takeovers::default(),
            justification: None,
            timed_out_leader: None,
            requested_timeout_terms: BTreeMap::new(),
        }
    }

    /// Whether this node has followed no block and no takeover of the epoch.
    pub fn awaits_first_block(&self) -> bool {
        self.term == Term::FIRST
            && self.tip.is_some_and(|tip| tip.round == Round(0))
            && self.takeovers.followed_at.is_none()
    }

    /// Takes the standbys of the previous epoch's `tail`, and its leader if that has replaced this
    /// epoch's first one there. Returns whether the first leader has led that tail. `find_index` maps
    /// an index of that epoch to one of this epoch.
    pub fn follow_tail(
        &mut self,
        tail: &Self,
        find_index: impl Fn(ValidatorIndex) -> Option<ValidatorIndex> + Copy,
    ) -> bool {
        self.standbys = tail.standbys.iter().copied().filter_map(find_index).collect();
        let mut former_leaders = tail.takeovers.former_leaders.iter().copied();
        let is_replaced = former_leaders.any(|index| find_index(index) == self.get_first_leader());
        let tail_leader = tail.leader.and_then(find_index);
        if let Some(leader) = tail_leader.filter(|_| is_replaced && tail_leader != self.leader) {
            self.install_standby(leader, Term::FIRST.get_first_round());
        }
        is_replaced || tail_leader == self.leader
    }

    pub fn start_term(&mut self, term: Term, timeout_count: u64) {
        self.standbys.clear();
        (self.term, self.timeout_count, self.takeovers) = (term, timeout_count, Default::default());
        (self.leader, self.tip, self.successor) = (None, None, None);
        (self.timed_out_leader, self.justification) = (None, None);
    }

    /// Until `successor` proposes, its standby is the next candidate of the schedule. A leader that could
    /// name it would hide each handover from the successor, and keep the lead as its standby.
    pub fn follow_successor(&mut self, successor: ValidatorIndex) {
        let candidates = self.schedule.list_candidates(self.term, 0);
        let later = candidates.into_iter().skip_while(|candidate| *candidate != successor);
        (self.leader, self.standbys) = (Some(successor), later.skip(1).take(1).collect());
    }

    /// Returns the leader that this node follows or, after a timeout, expects.
    pub fn get_expected_leader(&self) -> Option<ValidatorIndex> {
        let find_candidate = || self.list_running_candidates().pop();
        self.leader.or_else(|| (self.timeout_count > 0).then(find_candidate).flatten())
    }

    /// Returns the leader with which the term began, on which nodes agree despite a failed takeover.
    pub fn get_first_leader(&self) -> Option<ValidatorIndex> {
        self.takeovers.former_leaders.first().copied().or(self.leader)
    }

    /// Returns the round of the tip's child, unless that ends the term.
    pub fn get_next_round(&self) -> Round {
        self.tip.map_or(Round(0), |tip| tip.round.next()).max(self.term.get_first_round())
    }

    /// Whether `header` is from a standby that may still take over, and continues the followed
    /// branch after `parent`. It may overtake the leader's last proposal.
    pub fn is_claim(&self, header: &Header, parent: Tip) -> bool {
        let Header { round, proposer, .. } = header;
        let next_round = parent.round.next().max(self.term.get_first_round());
        let is_child = parent.hash == header.get_parent_hash();
        self.standbys.contains(proposer)
            && !self.takeovers.spent_standbys.contains(proposer)
            && self.leader.is_some_and(|leader| leader != *proposer)
            && round.get_term() == self.term
            && ((*round == next_round && is_child) || *round == next_round.next())
    }

    pub fn install_standby(&mut self, standby: ValidatorIndex, first_round: Round) {
        let former_leaders = &mut self.takeovers.former_leaders;
        let is_new = |leader: &_| *leader != standby && !former_leaders.contains(leader);
        former_leaders.extend(self.leader.filter(is_new));
        (self.takeovers.claim, self.takeovers.first_round) = (None, first_round);
        (self.leader, self.successor) = (Some(standby), None);
    }

    /// Yields the standbys that may still take over, in their order.
    pub fn iter_usable_standbys(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.standbys.iter().copied().filter(|standby| {
            self.leader.is_some_and(|leader| leader != *standby)
                && !self.takeovers.spent_standbys.contains(standby)
        })
    }

    /// Returns how many standbys take over before `index`, if it is one that may.
    pub fn find_standby_rank(&self, index: ValidatorIndex) -> Option<usize> {
        self.iter_usable_standbys().position(|standby| standby == index)
    }

    pub fn spend_standby(&mut self, standby: ValidatorIndex) {
        if !self.takeovers.spent_standbys.contains(&standby) {
            self.takeovers.spent_standbys.push(standby);
        }
    }

    /// Whether the certified `header` shows that this node has missed proposals, or follows another
    /// leader than a quorum does.
    pub fn should_follow(&self, header: &Header) -> bool {
        let round = header.round;
        // A leader that a timeout certificate justified takes precedence over a handover.
        let is_superseded = round.get_term() < self.term && self.justification.is_some();
        let is_ahead = self.tip.is_none_or(|tip| round > tip.round);
        round.next().get_term() == self.term
            && round >= self.takeovers.first_round
            && !is_superseded
            && (is_ahead || self.leader != Some(header.get_next_proposer()))
    }

    /// Follows the `leader` of a certified block in `round`. Returns whether it replaces another.
    pub fn follow_certified_leader(&mut self, leader: ValidatorIndex, round: Round) -> bool {
        let is_replacement = self.leader.is_some_and(|previous| previous != leader);
        if self.timeout_count > 0 && self.takeovers.former_leaders.is_empty() {
            // This node followed a losing candidate, which never led the term.
            self.leader = None;
        }
        self.install_standby(leader, round);
        if round.get_term() < self.term {
            self.follow_successor(leader);
        }
        is_replacement
    }

    /// Whether `header` is the first block of a term that a timeout began, from a candidate that
    /// may lead it.
    pub fn awaits_justification(&self, Header { round, proposer, .. }: &Header) -> bool {
        round.get_term() == self.term
            && self.tip.is_none_or(|tip| tip.round < *round)
            && self.justification.is_none()
            && (self.leader == Some(*proposer) || self.list_running_candidates().contains(proposer))
    }

    /// Lists the validators that collect the complaints and timeouts of `term`: the candidates to
    /// lead after it. Some terms of a long outage have no substitutes, who collect all the same.
    pub fn list_collectors(&self, term: Term) -> Vec<ValidatorIndex> {
        let timeout_count = (self.timeout_count + 1).min(MAX_PREFERRED_TIMEOUTS);
        self.schedule.list_candidates(term.next(), timeout_count)
    }

    /// Returns who leads if the followed term times out.
    pub fn find_replacement(&self) -> Option<ValidatorIndex> {
        let (term, timeout_count) = (self.term.next(), self.timeout_count + 1);
        self.list_candidates_up_to_running(term, timeout_count, self.get_first_leader()).pop()
    }

    pub fn record_timeout_request(&mut self, sender: ValidatorIndex, term: Term) {
        let requested_term = self.requested_timeout_terms.entry(sender).or_default();
        *requested_term = term.max(*requested_term);
    }

    /// Whether the validator asked to end the term before `term`, or a later one.
    pub fn was_running_before(&self, index: ValidatorIndex, term: Term) -> bool {
        self.requested_timeout_terms.get(&index).is_some_and(|requested| requested.next() >= term)
    }

    /// Lists the candidates that precede the expected leader, and that may yet prove to be running.
    pub fn list_silent_candidates(&self) -> Vec<ValidatorIndex> {
        let mut candidates = self.list_running_candidates();
        candidates.pop();
        candidates.retain(|index| Some(*index) != self.timed_out_leader);
        candidates
    }

    /// Lists the candidates of a term that a timeout began, up to the first that is running.
    fn list_running_candidates(&self) -> Vec<ValidatorIndex> {
        self.list_candidates_up_to_running(self.term, self.timeout_count, self.timed_out_leader)
    }

    fn list_candidates_up_to_running(
        &self,
        term: Term,
        timeout_count: u64,
        timed_out_leader: Option<ValidatorIndex>,
    ) -> Vec<ValidatorIndex> {
        let mut candidates = self.schedule.list_candidates(term, timeout_count);
        let is_running = |index: &ValidatorIndex| {
            Some(*index) != timed_out_leader && self.was_running_before(*index, term)
        };
        candidates.truncate(candidates.iter().position(is_running).unwrap_or(0) + 1);
        candidates
    }
}
