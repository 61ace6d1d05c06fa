//! One epoch's consensus instance, which carries messages and events between the components.
//!
//! The `handle_*` methods only verify and record. [`Consensus::poll`] then certifies, votes and
//! complains, so a node that has fallen behind signs for only a few of the blocks in its queue.

mod blocks;
mod following;
mod messages;
mod monitoring;
mod presence;
mod proposing;
mod replacing;

use std::sync::Arc;
use std::time::Duration;

use handoff_signer::{Membership, SafetyRules, Voter};
use handoff_types::{
    Certificate, ChainHead, Epoch, Hash, Height, ProtocolVersion, Term, Time, Validator,
    ValidatorIndex, VoteDomains,
};

pub use following::Acceptance;
pub use proposing::ProposalSlot;

use crate::condition::NetworkCondition;
use crate::context::EpochContext;
use crate::effect::Outbox;
use crate::health::{PeerHealth, is_within};
use crate::leaders::{LeaderMonitor, Leadership, Pacer, Resignation, Succession, Tip, ViewChange};
use crate::ordering::OwnVotes;
use crate::votes::{Aggregator, ConflictDetector, RoutePlanner, SpareVoters, VoteRouter};
use crate::{Effect, OrderingCore, RoundTrips, Routing, Schedule, TuningProfile};

pub struct EpochConfig {
    pub domains: VoteDomains,
    pub epoch: Epoch,
    pub protocol_version: ProtocolVersion,
    pub schedule: Schedule,
    pub tuning: TuningProfile,
    /// The block that began the epoch, and the leader of its first term.
    pub start_block_hash: Hash,
    pub first_leader: ValidatorIndex,
    /// The last committed block. At the epoch's start, its hash is `start_block_hash`.
    pub head: ChainHead,
    /// The height of the epoch's last block, once its switch has committed.
    pub boundary: Option<Height>,
    pub membership: Option<Membership>,
}

pub struct Consensus {
    core: OrderingCore,
    context: Arc<EpochContext>,
    voter: Option<Voter>,
    own_votes: OwnVotes,
    /// The certificates that were adopted since the last poll.
    new_certificates: Vec<Certificate>,

    health: PeerHealth,
    condition: NetworkCondition,
    next_ping_at: Duration,
    /// Since when this node has been able to sign, and has run without a stall.
    available_since: Option<Duration>,
    /// The last time at which this node followed a term in which a standby had replaced it.
    replaced_at: Option<Duration>,

    router: VoteRouter,
    spare_voters: SpareVoters,
    aggregator: Aggregator,
    planner: RoutePlanner,
    conflicts: ConflictDetector,

    leadership: Leadership,
    monitor: LeaderMonitor,
    succession: Succession,
    resignation: Resignation,
    view_change: ViewChange,
    pacer: Pacer,
    last_proposal: Option<Tip>,
    /// This node resumed from its record in this term, which nothing but a timeout can end.
    resumed_term: Option<Term>,
    /// Another host may have proposed with this node's key up to this term.
    inherited_term: Option<Term>,

    /// While it is set, this node neither proposes nor votes, and so appends nothing.
    pub is_storage_backlogged: bool,
    outbox: Outbox,
}

impl Consensus {
    /// `previous` is the instance of the epoch before, whose observations of the peers carry over.
    pub fn new(
        config: EpochConfig,
        safety: &SafetyRules,
        previous: Option<&Self>,
        now: Duration,
    ) -> Self {
        let EpochConfig { domains, epoch, schedule, tuning, start_block_hash, head, .. } = config;
        let validators = schedule.get_validators().clone();
        let context = Arc::new(EpochContext {
            domains,
            epoch,
            protocol_version: config.protocol_version,
            start_block_hash,
            validators,
            tuning,
        });
        let mut consensus = Self {
            core: OrderingCore::new(context.clone(), head, config.boundary, config.first_leader),
            voter: None,
            own_votes: OwnVotes::default(),
            new_certificates: Vec::new(),
            health: context.iter_indices().map(|_| Default::default()).collect(),
            condition: NetworkCondition::new(tuning),
            next_ping_at: now,
            available_since: None,
            replaced_at: None,
            router: VoteRouter::default(),
            spare_voters: SpareVoters::default(),
            aggregator: Aggregator::new(context.clone()),
            planner: RoutePlanner::new(context.clone()),
            conflicts: ConflictDetector::default(),
            leadership: Leadership::new(schedule, &head, config.first_leader),
            monitor: LeaderMonitor::new(head.timestamp_ms, now),
            succession: Succession::default(),
            resignation: Resignation::default(),
            view_change: ViewChange::new(context.clone()),
            pacer: Pacer::default(),
            last_proposal: None,
            resumed_term: None,
            inherited_term: None,
            is_storage_backlogged: false,
            outbox: Outbox::default(),
            context,
        };
        consensus.set_membership(config.membership);
        previous.into_iter().for_each(|previous| consensus.inherit_observations(previous, now));
        let record = safety.get_record().get_voting_record(epoch);
        if let Some(lock) = record.and_then(|record| record.lock.as_ref()) {
            consensus.core.store.adopt_certificate(lock);
            consensus.update_term(now);
        }
        consensus
    }

    fn inherit_observations(&mut self, previous: &Self, now: Duration) {
        let (validators, previous_validators) =
            (&self.context.validators, &previous.context.validators);
        let find_index =
            |index| validators.find_identity(&previous_validators[index].keys.identity_key);
        for previous_index in previous.context.iter_indices() {
            if let Some(index) = find_index(previous_index) {
                self.health[index] = previous.health[previous_index];
            }
        }
        self.condition = previous.condition.carry_over(self.context.tuning);
        self.monitor.timeout_scale = previous.monitor.timeout_scale;
        self.monitor.timeout_scale.start_term(&self.condition, 0, now);
        self.monitor.timeout_scale.last_timely_commit_at = Some(now);
        (self.available_since, self.resignation) = (previous.available_since, previous.resignation);
        (self.own_votes, self.replaced_at) =
            (previous.own_votes.carry_over(), previous.replaced_at);
        // A leader gains no time by rotating its keys, or by passing the switch to a standby.
        let is_staying = |index| validators.find_account(&previous_validators[index].account);
        if previous.leadership.leader.and_then(is_staying).is_some() {
            self.monitor.leading_since = previous.monitor.leading_since;
        }
        self.follow_tail(previous, now);
    }

    /// Until this epoch's first block, its roles are those of the previous epoch's `tail`. So a
    /// takeover there needs no second one here.
    pub fn follow_tail(&mut self, tail: &Self, now: Duration) {
        if !self.leadership.awaits_first_block() {
            return;
        }
        let (validators, tail_validators) = (&self.context.validators, &tail.context.validators);
        let find_index =
            |index| validators.find_identity(&tail_validators[index].keys.identity_key);
        let previous_leader = self.leadership.leader;
        let is_leader_continuing = self.leadership.follow_tail(&tail.leadership, find_index);
        self.monitor.follow_tail(&tail.monitor, is_leader_continuing);
        if let Some(leader) = previous_leader.filter(|_| previous_leader != self.leadership.leader)
        {
            self.health[leader].record_replacement(now);
        }
        // Connections that carried the old epoch's blocks are already at full speed.
        let slots = tail.get_routing().into_iter().flat_map(Routing::iter_slots);
        let slots = slots.filter_map(|(index, slot)| Some((find_index(index)?, slot)));
        self.planner.reset_roles(slots, self.leadership.standbys.clone(), now);
    }

    /// Certifies, votes and complains as far as the recorded messages allow.
    pub fn poll(&mut self, safety: &mut SafetyRules, get_round_trip: RoundTrips, time: Time) {
        let now = time.monotonic;
        self.record_wake_time(safety, now);
        if self.core.is_finished() {
            // The caller may have committed the last block since its certificate arrived.
            self.distribute_certificates(now);
            return;
        }
        for vote in self.own_votes.release_votes(&self.core, safety, now) {
            tracing::trace!(epoch = %vote.target.epoch, round = %vote.target.round, kind = ?vote.kind, "voting");
            self.outbox.own_index.into_iter().for_each(|index| self.handle_vote(index, &vote, now));
            let leader = self.get_leader();
            self.router.send_vote(vote, leader, &self.health, &mut self.outbox, now);
        }
        let peers = (&mut self.health, &self.condition);
        for certificate in
            self.aggregator.poll_tallies(&self.core, peers, get_round_trip, &mut self.outbox, now)
        {
            self.adopt_certificate(&certificate, now);
        }
        self.follow_certified_block(now);
        self.poll_takeover(safety, get_round_trip, now);
        self.poll_view_change(safety, get_round_trip, time);
        let certificates = self.distribute_certificates(now);
        self.router.remove_decided_routes(self.core.store.get_commit_round());
        if let Some(voter) = self.voter.as_ref().filter(|_| !self.is_storage_backlogged) {
            self.own_votes.reserve_commit_votes(&self.core, (safety, voter), &certificates, now);
            let withheld_round =
                self.succession.find_withheld_round(self.core.store.get_certified_term(), now);
            if let Some(tip) = self.leadership.tip
                && withheld_round.is_none_or(|round| tip.round < round)
                && self.monitor.held_until.is_none_or(|end| now >= end)
            {
                let branch = (tip.get_id(), self.leadership.justification.as_deref());
                let (core, outbox) = (&mut self.core, &mut self.outbox);
                self.own_votes.reserve_prepare_votes(core, (safety, voter), branch, outbox, time);
            }
        }
        let (store, leader) = (&self.core.store, self.get_leader());
        self.router.resend_votes(store, &self.condition, leader, &mut self.outbox, now);
        self.send_pings(safety, get_round_trip, now);
    }

    /// Returns how long an aggregator waits for a partner's confirmation. Further copies would only
    /// lengthen the queues that delay it.
    pub fn get_confirmation_delay(&self) -> Duration {
        self.context.tuning.vote_linger + self.condition.get_queue_delay()
    }

    /// Passes on the certificates that were adopted since the last poll, and returns them.
    fn distribute_certificates(&mut self, now: Duration) -> Vec<Certificate> {
        let certificates = std::mem::take(&mut self.new_certificates);
        let due = (self.get_confirmation_delay(), now);
        for certificate in &certificates {
            let voters = self.list_bypassing_voters(now);
            let Self { context, condition, health, router, spare_voters, outbox, .. } = self;
            let is_active =
                |index| is_within(health[index].active_at, condition.get_commit_timeout(), now);
            let due_at = now + context.tuning.block_interval + condition.get_load_allowance();
            let remove_spares = |voters: &mut _| {
                spare_voters.postpone_certificate(context, certificate, voters, is_active, due_at)
            };
            router.distribute_certificate(
                context,
                certificate,
                &voters,
                remove_spares,
                outbox,
                due,
            );
        }
        self.spare_voters.poll(&self.core.store, &mut self.outbox, now);
        self.router.send_overdue_certificates(&mut self.outbox, now);
        certificates
    }

    pub fn pop_effect(&mut self) -> Option<Effect> {
        self.outbox.effects.pop_front()
    }

    /// Returns when to poll again. The caller also polls at least ten times a second.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.outbox.deadline
    }

    /// Follows a change of the key file.
    pub fn set_membership(&mut self, membership: Option<Membership>) {
        let EpochContext { ref domains, epoch, start_block_hash, .. } = *self.context;
        self.outbox.own_index = membership.as_ref().map(|membership| membership.index);
        tracing::trace!(%epoch, stake = self.context.validators.sum_stake(self.outbox.own_index), "has stake");
        self.voter = membership.map(|membership| Voter {
            domains: domains.clone(),
            epoch,
            start_block_hash,
            membership,
        });
    }

    /// Continues from a record that another host has voted with. Its lock becomes known, so that a
    /// timeout can report it.
    pub fn inherit_record(&mut self, record: &handoff_types::VotingRecord, now: Duration) {
        if let Some(lock) = &record.lock
            && let Err(error) = self.handle_certificate(lock, now)
        {
            tracing::warn!(%error, "the lock in the signer's record is invalid");
        }
        self.inherited_term = Some(self.core.get_term().max(record.last_voted_round.get_term()));
    }

    pub fn get_domains(&self) -> &VoteDomains {
        &self.context.domains
    }

    pub fn get_voter(&self) -> Option<&Voter> {
        self.voter.as_ref()
    }

    /// Returns a recent vote of this node for a round that the commits have reached. No vote leaves
    /// this node after it has abandoned the vote's term.
    pub fn get_decided_vote(&self, safety: &SafetyRules) -> Option<&crate::Vote> {
        let abandoned_term = self.find_voting_record(safety)?.abandoned_term;
        self.own_votes
            .decided_vote
            .as_ref()
            .filter(|vote| vote.target.round.get_term() > abandoned_term)
    }

    pub fn get_own_index(&self) -> Option<ValidatorIndex> {
        self.outbox.own_index
    }

    pub fn get_tuning(&self) -> &TuningProfile {
        &self.context.tuning
    }

    /// Sets the round-trip time within which this node reaches a quorum. `leader_round_trip` is the
    /// same for the farthest preferred leader, as the chain records it, and may be outdated.
    pub fn set_quorum_round_trip(&mut self, round_trip: Duration, leader_round_trip: Duration) {
        self.condition.commit_round_trip = leader_round_trip.clamp(round_trip / 2, round_trip);
        self.condition.quorum_round_trip = round_trip;
    }

    pub fn get_quorum_round_trip(&self) -> Duration {
        self.condition.quorum_round_trip
    }

    /// Returns the round trip within which validators form a locality.
    pub fn get_near_round_trip(&self) -> Duration {
        self.condition.get_near_round_trip()
    }

    /// Returns how long a commit takes at most in a healthy network.
    pub fn get_base_timeout(&self) -> Duration {
        self.condition.get_base_timeout()
    }

    /// Returns what the present shortage of CPU time, disk or bandwidth may add to one vote phase.
    pub fn get_load_allowance(&self) -> Duration {
        self.condition.get_load_allowance()
    }

    /// Returns how long a quorum's votes wait for disks and signers in one vote phase.
    pub fn get_sync_delay(&self) -> Duration {
        self.condition.get_sync_delay()
    }

    /// Returns how long this node's last votes have waited for its threads, its disk and its signer.
    pub fn get_own_vote_delay(&self) -> Duration {
        self.own_votes.sync_delay
    }

    /// Records a validator's announcement of its usual vote delay. A slow validator gets no role.
    pub fn record_vote_delay(&mut self, index: ValidatorIndex, delay: Duration) {
        self.health[index].vote_delay = delay;
    }

    /// Records which validators are not in the next set. They should not propose the switch.
    pub fn set_leavers(&mut self, is_leaving: impl Fn(&Validator) -> bool) {
        for index in self.context.iter_indices() {
            self.health[index].is_leaving = is_leaving(&self.context.validators[index]);
        }
    }

    /// Returns the mean payload size of the recently committed blocks.
    pub fn get_block_bytes(&self) -> usize {
        self.condition.block_bytes
    }

    /// Returns the roles in the newest proposal that this node follows.
    fn get_routing(&self) -> Option<&Routing> {
        Some(&self.router.find_route(self.leadership.get_next_round())?.routing)
    }

    /// Lists the groups of the newest routing. Their aggregators are also their gateways.
    pub fn list_vote_groups(&self) -> Vec<crate::VoteGroup> {
        self.get_routing().map(|routing| routing.groups.clone()).unwrap_or_default()
    }

    /// Whether the validator has taken part in consensus within a commit timeout.
    pub fn is_active(&self, index: ValidatorIndex, now: Duration) -> bool {
        is_within(self.health[index].active_at, self.condition.get_commit_timeout(), now)
    }

    /// Whether the validator is one of the largest, which hold the first third of the stake.
    pub fn is_large(&self, index: ValidatorIndex) -> bool {
        self.planner.is_large(index)
    }

    /// If this node leads, lists the validators that complain or vote past their aggregators, in
    /// ascending order. They may be missing proposals and certificates, and get both directly.
    pub fn list_bypassing_voters(&self, now: Duration) -> Vec<ValidatorIndex> {
        if !self.outbox.is_own(self.leadership.leader) {
            return Vec::new();
        }
        let lifetime = self.condition.get_commit_timeout();
        let has_bypassed = |index: &_| is_within(self.health[*index].bypassed_at, lifetime, now);
        self.context.iter_indices().filter(has_bypassed).collect()
    }
}
