//! Replacing the leader: this file collects what the [`Policy`] needs, and applies its decisions.

use std::time::Duration;

use handoff_signer::SafetyRules;
use handoff_types::{Header, Height, Round, Time, ValidatorIndex, VotingRecord, planted_bug};

use super::Consensus;
use crate::leaders::{LeaderFault, LeaderLink, Observation, Policy, Role, Tip};
use crate::{ConsensusMessage, Effect, Proposal, Recipients, RoundTrips, Routing};

impl Consensus {
    /// Whether the term began without a timeout, or has outlasted the backlog of that timeout.
    pub(super) fn is_term_settled(&self, now: Duration) -> bool {
        self.leadership.timeout_count == 0
            || now >= self.monitor.term_started_at + self.context.tuning.short_term_duration
    }

    /// Records how long this leader has waited for a payload, or its streams for their verification.
    pub fn record_build_delay(&mut self, delay: Duration) {
        self.resignation.record_build_delay(delay);
    }

    /// Reports this leader's delay in `proposal`, and resigns with it if that delay is too long.
    ///
    /// A leader of several groups also resigns to a standby that stays in the set, if it leaves itself.
    /// Its switch would give the next epoch a random first leader, which may have stopped since its `Ready`.
    pub(super) fn report_own_delay(&mut self, proposal: &mut Proposal, now: Duration) {
        let (delay, round) = (self.resignation.get_persistent_delay(), proposal.header.round);
        proposal.delay_ms = delay.as_millis().try_into().unwrap_or(u16::MAX);
        // A standby could not propose past a full window, and the rest of a tail is due at once.
        let can_resign = !proposal.routing.standbys.is_empty()
            && proposal.max_gap_ms < u16::MAX
            && round != round.get_term().get_last_round()
            && self.core.boundary.is_none()
            && self.is_term_settled(now)
            && !self.leadership.takeovers.has_resigned;
        let Routing { groups, standbys, .. } = &proposal.routing;
        let has_standby_streams =
            now >= self.planner.standby_named_at + self.context.tuning.handover_notice;
        let takeovers = &self.leadership.takeovers;
        let leading_since = takeovers.followed_at.unwrap_or(self.monitor.term_started_at);
        let is_overloaded = has_standby_streams
            && self.resignation.is_overloaded(
                &self.condition,
                takeovers.former_leaders.len(),
                leading_since,
            );
        let is_leaving = self.health[proposal.header.proposer].is_leaving
            && groups.len() > 1
            && has_standby_streams
            && standbys.first().is_some_and(|standby| !self.health[*standby].is_leaving);
        if can_resign
            && (is_leaving || is_overloaded || self.resignation.should_resign(&self.condition))
        {
            tracing::info!(epoch = %self.context.epoch, %round, ?delay, is_leaving, is_overloaded, "this leader resigns");
            (proposal.max_gap_ms, self.leadership.takeovers.has_resigned) = (0, true);
        }
    }

    fn get_policy(&self, get_round_trip: RoundTrips) -> Policy<'_> {
        let round_trip = self.get_leader().map_or(Some(Duration::ZERO), get_round_trip);
        let leader_link = round_trip.map_or(LeaderLink::Disconnected, LeaderLink::Connected);
        Policy { monitor: &self.monitor, condition: &self.condition, leader_link }
    }

    /// Returns since when this node follows a standby whose branch has no certificate yet.
    fn get_uncertified_takeover_time(&self) -> Option<Duration> {
        let takeovers = &self.leadership.takeovers;
        takeovers.followed_at.filter(|_| takeovers.first_round > self.core.get_highest_id().0)
    }

    /// Returns the parent of the tip, while a standby's block may still replace the tip. The leader
    /// cannot know whether its last proposal has left in time, and may stop before it sends the shards.
    fn find_contested_parent(&self) -> Option<Tip> {
        let is_contested = self.monitor.held_until.is_some()
            || self.outbox.is_own(self.leadership.leader)
            || self.lacks_tip_payload();
        let tip = self.leadership.tip.filter(|_| is_contested && !self.monitor.awaits_leader())?;
        let (round, hash) = self.core.tree.get_node(&tip.hash)?.get_parent_id();
        Some(Tip { round, hash, height: Height(tip.height.0.checked_sub(1)?) })
    }

    fn lacks_tip_payload(&self) -> bool {
        let node = self.leadership.tip.and_then(|tip| self.core.tree.get_node(&tip.hash));
        node.is_some_and(|node| node.payload.is_none())
    }

    /// Returns the round of the block with which this node can claim the term. With `can_replace_tip`,
    /// that block replaces a tip without its payload.
    fn find_claim_round(&mut self, safety: &SafetyRules, can_replace_tip: bool) -> Option<Round> {
        let tip = self.leadership.tip;
        if can_replace_tip && self.lacks_tip_payload() {
            self.leadership.tip = Some(self.find_contested_parent()?);
        }
        let round = self.find_slot(safety).map(|_| self.leadership.get_next_round());
        self.leadership.tip = tip;
        round
    }

    pub(super) fn is_claim(&self, header: &Header) -> bool {
        let mut parents = self.leadership.tip.into_iter().chain(self.find_contested_parent());
        parents.any(|parent| self.leadership.is_claim(header, parent))
    }

    /// Call it after accepting a proposal.
    pub(super) fn hold_late_vote(&mut self) {
        let (monitor, condition) = (&self.monitor, &self.condition);
        let policy =
            Policy { monitor, condition, leader_link: LeaderLink::Connected(Duration::ZERO) };
        let is_contestable =
            !self.leadership.standbys.is_empty() && !self.outbox.is_own(self.leadership.leader);
        self.monitor.held_until = policy.find_vote_hold_end().filter(|_| is_contestable);
    }

    fn find_takeover_role(&self, get_round_trip: RoundTrips) -> Option<Role> {
        let leadership = &self.leadership;
        if leadership.takeovers.claim.is_some() {
            return Some(Role::Voter);
        }
        let first_standby = *leadership.standbys.first()?;
        if self.outbox.is_own(leadership.leader) {
            return self.monitor.held_until.is_none().then_some(Role::Leader);
        }
        let rank = leadership.find_standby_rank(self.outbox.own_index?)? as u32;
        let round_trip = get_round_trip(first_standby);
        let are_both_disconnected =
            round_trip.or_else(|| get_round_trip(leadership.leader?)).is_none();
        let (rank, round_trip) =
            (if are_both_disconnected { 0 } else { rank }, round_trip.unwrap_or_default());
        // The successor may be silent only because this node's handover has yet to reach it.
        let is_own_tip_uncertified =
            self.last_proposal.zip(leadership.tip).is_some_and(|(last, tip)| {
                last.hash == tip.hash && last.round > self.core.get_highest_id().0
            });
        (self.get_uncertified_takeover_time().is_none() && !is_own_tip_uncertified)
            .then_some(Role::Standby { rank, round_trip })
    }

    /// Once the leader is silent, follows a standby's claim or makes this node's own. The leader
    /// itself waits for that claim.
    pub(super) fn poll_takeover(
        &mut self,
        safety: &SafetyRules,
        get_round_trip: RoundTrips,
        now: Duration,
    ) {
        if !self.outbox.is_own(self.leadership.leader) && self.leadership.takeovers.claim.is_none()
        {
            self.monitor.held_until.take_if(|end| self.outbox.poll_deadline(*end, now));
        }
        let Some(role) = self.find_takeover_role(get_round_trip) else { return };
        let policy = self.get_policy(get_round_trip);
        let second_standby = self.leadership.iter_usable_standbys().nth(1);
        let second_round_trip =
            second_standby.filter(|index| !self.outbox.is_own(*index)).and_then(get_round_trip);
        let postpone_block = |block_at| {
            second_round_trip.map_or(block_at, |round_trip| {
                policy.postpone_contested_block(role, block_at, round_trip)
            })
        };
        let (hold_end, can_take_over) =
            (postpone_block(policy.get_hold_end(now)), policy.can_take_over());
        let payload_deadline = policy.find_payload_deadline();
        let mut takeover_at = policy.get_takeover_time(role);
        if matches!(role, Role::Standby { rank: 0, .. }) && now >= takeover_at {
            takeover_at = postpone_block(now);
        }
        if !self.outbox.poll_deadline(takeover_at, now) {
            return;
        }
        let claim = match role {
            Role::Leader => return self.monitor.held_until = Some(hold_end),
            Role::Voter => self.leadership.takeovers.claim,
            Role::Standby { rank, .. } => {
                // The shards of a large block reach the other localities through the first standby's.
                let can_replace_tip = payload_deadline
                    .is_some_and(|at| rank == 0 && self.outbox.poll_deadline(at, now));
                let round = self.find_claim_round(safety, can_replace_tip);
                self.outbox.own_index.zip(round).filter(|_| can_take_over)
            }
        };
        let Some((standby, round)) = claim else { return };
        if let Some(routing) = self.get_routing().filter(|_| self.outbox.is_own(standby)).cloned() {
            self.planner.reset_roles(routing.iter_slots(), routing.standbys.clone(), now);
        }
        let (epoch, leader) = (self.context.epoch, self.leadership.leader);
        tracing::info!(%epoch, %round, leader, standby, "a standby takes over");
        leader.into_iter().for_each(|leader| self.health[leader].record_replacement(now));
        let is_tip_replaced = round < self.leadership.get_next_round();
        if let Some(parent) = self.find_contested_parent().filter(|_| is_tip_replaced) {
            self.leadership.tip = Some(parent);
            self.outbox.effects.push_back(Effect::BranchChanged);
        }
        self.leadership.install_standby(standby, round);
        self.leadership.takeovers.followed_at = Some(now);
        self.monitor.record_new_leader(0, now);
    }

    pub(super) fn poll_view_change(
        &mut self,
        safety: &mut SafetyRules,
        get_round_trip: RoundTrips,
        time: Time,
    ) {
        let (interval, now) = (self.condition.get_commit_timeout(), time.monotonic);
        // This node's own complaint or timeout may complete a sum.
        loop {
            if let Some(timeout) = self.view_change.try_certify(&mut self.health, 3 * interval, now)
            {
                self.core.store.adopt_timeout(&timeout);
                self.update_term(now);
            }
            let Some(record) = self.find_voting_record(safety) else { return };
            let fault = self.find_first_fault(record, get_round_trip, time);
            let fault = fault.filter(|(deadline, _)| self.outbox.poll_deadline(*deadline, now));
            let fault = fault.map(|(_, fault)| fault);
            let voter = self.voter.as_ref().expect("a node with a voting record is a voter");
            let (store, outbox) = (&self.core.store, &mut self.outbox);
            let (signer, cause) = ((&mut *safety, voter), (fault, interval));
            let should_retract =
                self.view_change.reserve_requests(store, signer, cause, outbox, now);
            let term = self.core.get_term();
            if self.view_change.has_timed_out(term) {
                self.own_votes.abandon_term(term);
                self.router.abandon_term(term);
            }
            let mut messages = self.view_change.release_requests(safety);
            let retraction = ConsensusMessage::Retraction { epoch: self.context.epoch };
            messages.extend(should_retract.then_some((retraction, false)));
            if messages.is_empty() {
                return;
            }
            for (message, is_repeated) in messages {
                self.send_to_collectors(message.clone(), is_repeated);
                self.handle_own_message(message, safety, now);
            }
        }
    }

    /// A collector's own messages go to everyone, and show that it is running. So does the complaint
    /// of a leader that cannot begin its term.
    fn send_to_collectors(&mut self, message: ConsensusMessage, is_repeated: bool) {
        let mut recipients = self.leadership.list_collectors(self.core.get_term());
        let is_resigning = self.leadership.tip.is_none() && self.outbox.is_own(self.get_leader());
        if is_repeated || is_resigning || recipients.iter().any(|index| self.outbox.is_own(*index))
        {
            return self.outbox.effects.push_back(Effect::Send(Recipients::AllValidators, message));
        }
        recipients.extend(self.get_leader().filter(|leader| !recipients.contains(leader)));
        self.outbox.send_message(recipients, message);
    }

    fn find_first_fault(
        &self,
        record: &VotingRecord,
        get_round_trip: RoundTrips,
        time: Time,
    ) -> Option<(Duration, LeaderFault)> {
        let (term, tip) = (self.leadership.term, self.leadership.tip);
        let commit_round = self.core.store.get_commit_round();
        // Past the boundary, the leader has nothing to propose and may have left this epoch.
        let has_reached_boundary = self.has_reached_boundary();
        if has_reached_boundary && tip.is_some_and(|tip| tip.round <= commit_round) {
            return None;
        }
        let ancestors = tip.iter().flat_map(|tip| self.core.tree.iter_ancestors(tip.get_id()));
        let voted = ancestors.filter(|node| node.is_journaled && node.header.round > commit_round);
        // A restart forgets timeout certificates, so the record may be terms ahead. A vote beyond a
        // handover that then timed out keeps this node from voting for the term's new first block.
        // A successor whose handover timed out has likewise used the term's first round.
        let is_term_unstarted = tip.is_none() && self.core.store.get_certified_term() < term;
        let own_proposal = self.last_proposal.filter(|_| self.outbox.is_own(self.get_leader()));
        let used_round = own_proposal.map(|last| last.round).max(Some(record.last_voted_round));
        let has_complained =
            |index| !self.outbox.is_own(index) && self.view_change.has_complaint(index);
        let is_connected = |index: &ValidatorIndex| get_round_trip(*index).is_some();
        let observed = Observation {
            has_reached_boundary,
            has_connected_standby: self.leadership.standbys.iter().any(is_connected),
            has_declined_term: tip.is_none() && self.get_leader().is_some_and(has_complained),
            is_term_settled: self.is_term_settled(time.monotonic),
            uncertified_takeover_at: self.get_uncertified_takeover_time(),
            voted_bytes: voted.map(|node| node.payload_bytes).sum(),
            is_handover_disputed: time.monotonic < self.succession.disputed_until,
            cannot_vote: self.resumed_term >= Some(term)
                || record.abandoned_term > term
                || (is_term_unstarted && used_round.is_some_and(|round| round.get_term() >= term)),
        };
        let (deadline, fault) = self.get_policy(get_round_trip).find_first_fault(&observed, time);
        let is_commit_timer_stopped = planted_bug!("unknown-parents")
            && fault == LeaderFault::NoCommit
            && tip.is_some_and(|tip| {
                self.core.tree.find_path(tip.get_id()).is_err()
                    && self.core.tree.iter_ancestors(tip.get_id()).count() == 1
            });
        (!is_commit_timer_stopped).then_some((deadline, fault))
    }
}
