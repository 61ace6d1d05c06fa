//! A leader's choice of aggregators and standbys, and the replacement of those that fail.
//!
//! Roles are random by stake, so many small validators gain none. A *large* validator is one of
//! those that hold the first third of the stake. When they stop, a quorum needs every region. So
//! each role has at most one of them, and none is a standby while another can be.
//!
//! A role on a slow host delays its whole group, and its own clients even more. So a validator that
//! announces a vote delay far above the median gets none while another can take it. Among the
//! others, the faster half of the stake comes first, since a role's load turns a small delay into a queue.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use handoff_types::{Round, Signers, Threshold, ValidatorIndex, VoteKind};

use super::routing::{MAX_AGGREGATORS, MAX_GROUPS, REDUNDANCY, ROLE_SLOTS};
use crate::condition::{NetworkCondition, compute_max_vote_delay, find_median_vote_delay};
use crate::context::EpochContext;
use crate::health::{PeerHealth, is_within};
use crate::{RoundTrips, Routing, Schedule, VoteGroup};

/// What the leader knows when it proposes.
pub(crate) struct PlanningView<'a> {
    pub schedule: &'a Schedule,
    pub condition: &'a NetworkCondition,
    pub round: Round,
    pub leader: ValidatorIndex,
    /// The disjoint groups of validators that are near each other.
    pub localities: &'a [Vec<ValidatorIndex>],
    /// The standbys whose takeover has failed in this term.
    pub spent_standbys: &'a [ValidatorIndex],
    pub get_round_trip: RoundTrips<'a>,
    pub now: Duration,
}

impl PlanningView<'_> {
    fn is_eligible(&self, health: &PeerHealth, index: ValidatorIndex) -> bool {
        index != self.leader && (self.get_round_trip)(index).is_some() && !health[index].is_faulty()
    }

    fn is_active(&self, health: &PeerHealth, index: ValidatorIndex) -> bool {
        is_within(health[index].active_at, self.condition.get_commit_timeout(), self.now)
    }

    /// Returns how long `aggregator` may take to respond to a proposal with its group's votes.
    fn get_delivery_timeout(&self, aggregator: ValidatorIndex) -> Duration {
        (self.get_round_trip)(aggregator).unwrap_or_default()
            + 2 * self.condition.get_stage_timeout()
    }
}

#[derive(Clone, Copy)]
struct Assignment {
    /// The position in its group's list of aggregators.
    slot: usize,
    named_at: Duration,
    /// The time of the first proposal since the aggregator last delivered most of its group's votes.
    awaited_since: Option<Duration>,
    /// Whether the group's last delivery lacked the vote of this gateway.
    has_missed_vote: bool,
}

pub(crate) struct RoutePlanner {
    context: Arc<EpochContext>,
    /// A validator with more stake than this is large.
    max_small_stake: u128,
    /// The median by stake of the announced vote delays.
    median_vote_delay: Duration,
    routing: Routing,
    assignments: BTreeMap<ValidatorIndex, Assignment>,
    /// For each validator, whether its group's last sum lacked it. It may have stopped together with
    /// the aggregator that is being replaced, and counts as active for a commit timeout after that.
    is_missing_vote: Vec<bool>,
    /// Since when the first standby has had its role, and so has been receiving the streams.
    pub standby_named_at: Duration,
}

impl RoutePlanner {
    pub fn new(context: Arc<EpochContext>) -> Self {
        let validators = &context.validators;
        let mut remaining_stake = validators.get_required_stake(Threshold::OneThird);
        let stakes = validators.order_by_stake().into_iter();
        let last_stake = stakes.map(|index| validators.sum_stake([index])).find(|stake| {
            remaining_stake = remaining_stake.saturating_sub(*stake);
            remaining_stake == 0
        });
        let (median_vote_delay, routing, assignments) = Default::default();
        let is_missing_vote = vec![false; validators.get_members().len()];
        let max_small_stake = last_stake.unwrap_or_default();
        Self {
            max_small_stake,
            median_vote_delay,
            context,
            routing,
            assignments,
            is_missing_vote,
            standby_named_at: Duration::ZERO,
        }
    }

    /// Starts from these roles: none in a new term, and the present ones after a takeover or a switch.
    pub fn reset_roles(
        &mut self,
        slots: impl IntoIterator<Item = (ValidatorIndex, usize)>,
        standbys: Vec<ValidatorIndex>,
        now: Duration,
    ) {
        let assign_slot =
            |slot| Assignment { slot, named_at: now, awaited_since: None, has_missed_vote: false };
        self.assignments =
            slots.into_iter().map(|(index, slot)| (index, assign_slot(slot))).collect();
        self.routing = Routing { standbys, ..Routing::default() };
    }

    /// `signers` are those of a partial aggregate or a certificate that `aggregator` sent. They
    /// also show that the group gets its proposals, for which the gateways among them are credited.
    pub fn record_delivery(
        &mut self,
        aggregator: ValidatorIndex,
        (signers, is_certificate): (&Signers, bool),
        is_active: impl Fn(ValidatorIndex) -> bool,
    ) {
        if self.assignments.contains_key(&aggregator)
            && let Some(group) = self.routing.find_group(aggregator)
            && !lacks_most_votes(&self.context, group, &is_active, signers)
        {
            for index in group.get_gateways().iter().chain([&aggregator]) {
                let Some(assignment) = self.assignments.get_mut(index) else { continue };
                let is_missing = *index != aggregator && !signers.contains(*index);
                // A certificate may replace a sum, and has only the votes that a quorum needs.
                if !is_missing || (is_certificate && !assignment.has_missed_vote) {
                    assignment.awaited_since = None;
                }
                assignment.has_missed_vote = is_missing;
            }
            for index in self.context.iter_indices().filter(|index| group.members.contains(*index))
            {
                self.is_missing_vote[usize::from(index)] = !signers.contains(index);
            }
        }
    }

    /// Returns the roles for the next proposal. It keeps those that work.
    pub fn plan_routing(&mut self, view: &PlanningView, health: &mut PeerHealth) -> Routing {
        self.median_vote_delay = find_median_vote_delay(&self.context.validators, health);
        self.remove_failed_aggregators(view, health);
        let groups = self.split_localities(view.localities).into_iter().map(|members| VoteGroup {
            aggregators: self.select_aggregators(view, health, &members),
            members: members.into_iter().collect(),
        });
        let groups = groups.filter(|group| !group.aggregators.is_empty()).collect();
        if groups != self.routing.groups {
            self.routing.groups = groups;
            let aggregators: Vec<_> = self.routing.iter_aggregators().collect();
            tracing::debug!(?aggregators, "naming the aggregators");
        }
        self.routing.samples_sums = self.can_sample_sums(view, health);
        let is_reported = self.routing.is_reported(VoteKind::Prepare, view.round);
        let previous = std::mem::take(&mut self.assignments);
        for (index, slot) in self.routing.iter_slots() {
            let new = Assignment {
                slot,
                named_at: view.now,
                awaited_since: None,
                has_missed_vote: false,
            };
            let assignment = previous.get(&index).copied().unwrap_or(new);
            let has_turn = is_reported
                && (self.routing.find_gateway_group(index).is_some()
                    || self.routing.find_served_group(index, view.round).is_some());
            let awaited_since = assignment.awaited_since.or(has_turn.then_some(view.now));
            self.assignments.insert(index, Assignment { slot, awaited_since, ..assignment });
        }
        let standbys = self.select_standbys(view, health);
        if standbys.first() != self.routing.standbys.first() {
            self.standby_named_at = view.now;
        }
        self.routing.standbys = standbys;
        self.routing.clone()
    }

    /// A leader to which a validator votes directly needs every sum, to add that vote to it.
    fn can_sample_sums(&self, view: &PlanningView, health: &PeerHealth) -> bool {
        let lifetime = view.condition.get_commit_timeout();
        let votes_directly = |index| {
            is_within(health[index].bypassed_at, lifetime, view.now)
                || (self.routing.find_group(index).is_none()
                    && (view.get_round_trip)(index).is_some())
        };
        self.routing.has_redundant_group(view.leader)
            && !self.context.iter_indices().any(votes_directly)
    }

    /// Aggregators can feign delivery, so they also fail when most of their group bypasses them.
    fn remove_failed_aggregators(&mut self, view: &PlanningView, health: &mut PeerHealth) {
        self.assignments.retain(|&aggregator, Assignment { named_at, awaited_since, .. }| {
            let timeout = view.get_delivery_timeout(aggregator);
            // For a while, the votes for earlier blocks still bypass a new aggregator.
            let settled_at = *named_at + timeout + view.condition.get_commit_timeout();
            let has_bypassed = |index| {
                let bypassed_at = health[index].bypassed_at.filter(|at| *at > settled_at);
                is_within(bypassed_at, timeout, view.now)
            };
            let is_active = |index| view.is_active(health, index);
            let is_bypassed = |group| is_majority(&self.context, group, is_active, has_bypassed);
            let is_working = view.is_eligible(health, aggregator)
                && awaited_since.is_none_or(|since| view.now < since + timeout)
                && !self.routing.find_group(aggregator).is_some_and(is_bypassed);
            if !is_working {
                tracing::debug!(validator_index = aggregator, "replacing an aggregator");
                health[aggregator].failed_at = Some(view.now);
            }
            is_working
        });
    }

    fn split_localities(&self, localities: &[Vec<ValidatorIndex>]) -> Vec<Vec<ValidatorIndex>> {
        let (tuning, mut groups) = (&self.context.tuning, Vec::new());
        for members in localities {
            if localities.len() > 1 || members.len() > tuning.max_direct_voters {
                let group_count = members.len().div_ceil(tuning.max_group_size).max(1);
                let group_size = members.len().div_ceil(group_count).max(1);
                groups.extend(members.chunks(group_size).map(<[_]>::to_vec));
            }
        }
        let validators = &self.context.validators;
        groups.sort_by_cached_key(|group| Reverse(validators.sum_stake(group.iter().copied())));
        groups.truncate(MAX_GROUPS);
        groups
    }

    pub fn is_large(&self, index: ValidatorIndex) -> bool {
        self.context.validators.sum_stake([index]) > self.max_small_stake
    }

    fn is_slow(&self, health: &PeerHealth, index: ValidatorIndex) -> bool {
        health[index].vote_delay > compute_max_vote_delay(self.median_vote_delay)
    }

    fn is_in_slower_half(&self, health: &PeerHealth, index: ValidatorIndex) -> bool {
        health[index].vote_delay > self.median_vote_delay
    }

    /// Returns `holder`, or the best candidate if there is no holder or a much faster one exists.
    fn keep_or_replace(
        &self,
        health: &PeerHealth,
        holder: Option<ValidatorIndex>,
        find_best: impl FnOnce() -> Option<ValidatorIndex>,
    ) -> Option<ValidatorIndex> {
        match holder {
            None => find_best(),
            Some(index)
                if health[index].vote_delay / 2
                    > compute_max_vote_delay(self.median_vote_delay) =>
            {
                find_best().filter(|best| !self.is_slow(health, *best)).or(holder)
            }
            Some(_) => holder,
        }
    }

    fn select_aggregators(
        &self,
        view: &PlanningView,
        health: &PeerHealth,
        members: &[ValidatorIndex],
    ) -> Vec<ValidatorIndex> {
        let eligible_count =
            members.iter().filter(|index| view.is_eligible(health, **index)).count();
        let is_shared = members.len() >= self.context.tuning.min_shared_group_size
            && eligible_count >= MAX_AGGREGATORS;
        let find_holder = |slot| {
            let is_holder = |index: &_| {
                self.assignments.get(index).is_some_and(|assignment| assignment.slot == slot)
            };
            members.iter().copied().find(is_holder)
        };
        let slot_count = if is_shared { MAX_AGGREGATORS } else { REDUNDANCY };
        let mut slots: Vec<_> = (0..slot_count).map(find_holder).collect();
        for slot in 0..slot_count {
            let role_slots = ROLE_SLOTS.into_iter().find(|role_slots| role_slots.contains(&slot));
            let mut partners = role_slots
                .into_iter()
                .flatten()
                .filter(|other| *other != slot)
                .filter_map(|slot| *slots.get(slot)?);
            let has_large = partners.any(|partner| self.is_large(partner));
            let is_free =
                |index: &_| !slots.contains(&Some(*index)) && view.is_eligible(health, *index);
            slots[slot] = self.keep_or_replace(health, slots[slot], || {
                members.iter().copied().filter(is_free).min_by_key(|&index| {
                    let is_busy = self.routing.standbys.contains(&index);
                    let rank = view.schedule.rank_validator(view.round.get_term(), index);
                    let is_missing = self.is_missing_vote[usize::from(index)];
                    let preference = (
                        has_large && self.is_large(index),
                        self.is_slow(health, index),
                        is_missing,
                        is_busy,
                        self.is_in_slower_half(health, index),
                        rank,
                    );
                    (!view.is_active(health, index), health[index].failed_at, preference)
                })
            });
        }
        slots.into_iter().flatten().collect()
    }

    /// The first standby is near the leader, so it notices silence at once. The second is in the
    /// nearest other locality, so it survives the loss of the leader's region. A standby that leaves
    /// the set could not continue past the switch, so it is replaced.
    fn select_standbys(&self, view: &PlanningView, health: &PeerHealth) -> Vec<ValidatorIndex> {
        let is_usable = |index: &ValidatorIndex| {
            view.is_eligible(health, *index)
                && view.is_active(health, *index)
                && !view.spent_standbys.contains(index)
        };
        let find_locality =
            |index| view.localities.iter().find(|members| members.binary_search(&index).is_ok());
        let is_near = |index| find_locality(index) == find_locality(view.leader);
        let mut standbys = Vec::new();
        for should_be_near in [true, false] {
            let is_free = |index: &_| !standbys.contains(index) && is_usable(index);
            let is_misplaced =
                |index| view.localities.len() > 1 && is_near(index) != should_be_near;
            let mut current = self.routing.standbys.iter().copied().filter(is_free);
            let holder = current.find(|index| !is_misplaced(*index) && !health[*index].is_leaving);
            let best = self.keep_or_replace(health, holder, || {
                self.context.iter_indices().filter(is_free).min_by_key(|&index| {
                    let round_trip = (view.get_round_trip)(index).unwrap_or_default();
                    let distance = round_trip.div_duration_f64(self.context.tuning.max_wake_delay);
                    let is_busy = self.assignments.contains_key(&index);
                    let rank = view.schedule.rank_validator(view.round.get_term(), index);
                    let preference = (
                        health[index].is_leaving,
                        health[index].failed_at,
                        self.is_large(index),
                        self.is_slow(health, index),
                        is_busy,
                        self.is_in_slower_half(health, index),
                        rank,
                    );
                    (is_misplaced(index), distance.round() as u64, preference)
                })
            });
            standbys.extend(best);
        }
        standbys
    }
}

/// Whether `signers` lack most active members of `group`, both by stake and by number.
///
/// Validators that stop count as active for a second, and a few of them can hold most of a group's
/// stake. If they run after all, they bypass the aggregator, which then fails for that reason.
fn lacks_most_votes(
    context: &EpochContext,
    group: &VoteGroup,
    is_active: impl Fn(ValidatorIndex) -> bool,
    signers: &Signers,
) -> bool {
    let members =
        context.iter_indices().filter(|index| group.members.contains(*index) && is_active(*index));
    let balance: isize = members.map(|index| if signers.contains(index) { -1 } else { 1 }).sum();
    balance > 0 && is_majority(context, group, is_active, |index| !signers.contains(index))
}

/// Whether the active members of `group` that satisfy `predicate` outweigh the other active ones.
fn is_majority(
    context: &EpochContext,
    group: &VoteGroup,
    is_active: impl Fn(ValidatorIndex) -> bool,
    predicate: impl Fn(ValidatorIndex) -> bool,
) -> bool {
    let members = context.iter_indices().filter(|index| group.members.contains(*index));
    let (matching, others): (Vec<_>, Vec<_>) =
        members.filter(|index| is_active(*index)).partition(|index| predicate(*index));
    context.validators.sum_stake(matching) > context.validators.sum_stake(others)
}
