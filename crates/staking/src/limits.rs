//! The limits that keep an accepted stake change from stalling a handoff.
//!
//! A handoff needs more than 2/3 of the incoming stake to run. *Unproven* stake is the part of the
//! pending set for which the log gives no reason to expect that.

use handoff_chain::ExecutionContext;
use handoff_types::limits::MAX_VALIDATORS;
use handoff_types::{
    AccountId, EpochState, Feature, Parameters, Rejection, Stake, UNKNOWN_ROUND_TRIP_MS, Validator,
};

use crate::owners::EpochSet;
use crate::{Staking, legacy, require};

/// A member of the frozen or the pending set, after its present owner.
type OwnedMember<'a> = (AccountId, &'a Validator);

/// A validator is inactive once this many consecutive placements have shown it as unreachable.
pub const INACTIVE_PLACEMENT_COUNT: u8 = 2;
/// A stake must be at least the current set's mean stake divided by this.
const MEAN_STAKE_DIVISOR: u128 = 100;

fn has_stake_limits(context: &ExecutionContext, parameters: &Parameters) -> bool {
    parameters.has_stake_limits && context.has_feature(Feature::StakeLimits)
}

impl Staking {
    /// Returns the least stake that a join or a decrease may result in.
    pub(crate) fn compute_min_stake(&self, context: &ExecutionContext) -> Stake {
        let parameters = self.state.governance.get_stake_parameters(context);
        let validators = context.epoch_state.get_validators();
        let mean = validators.get_total_stake() / validators.get_members().len() as u128;
        let has_limits = has_stake_limits(context, parameters);
        let share = if has_limits { (mean / MEAN_STAKE_DIVISOR) as u64 } else { 0 };
        parameters.min_stake.max(Stake(share))
    }

    /// Forgets the placements of validators outside the current set, so that one that returns is
    /// a joiner like any other.
    pub(crate) fn clear_former_inactivity(&mut self, state: &EpochState) {
        let current_set = EpochSet::get_current(state);
        let former_owners: Vec<_> = (self.state.governance.unreachable_counts.keys())
            .chain(self.get_suspensions().inactive_epochs.keys())
            .copied()
            .filter(|owner| self.get_owners().find_member(current_set, owner).is_none())
            .collect();
        for owner in former_owners {
            let state = self.make_state_mut();
            state.governance.unreachable_counts.remove(&owner);
            state.extension.suspensions.inactive_epochs.remove(&owner);
        }
    }

    /// Counts the placement that `state` has just applied. A score is unknown only if more than
    /// 1/3 of stake could not reach the validator, so a faulty minority cannot cause it.
    pub(crate) fn count_unreachable_members(&mut self, state: &EpochState) {
        let owners = self.get_owners();
        let unreachable = (owners.iter_members(EpochSet::get_current(state)))
            .zip(&state.leader_preference.scores_ms)
            .filter(|(_, score_ms)| **score_ms == UNKNOWN_ROUND_TRIP_MS);
        let old_counts = &self.state.governance.unreachable_counts;
        let count_placement = |((owner, _), _)| {
            let is_joiner = owners.find_member(EpochSet::get_previous(state), &owner).is_none();
            let is_unseen = is_joiner && state.get_placement_sequence() == 1;
            let count = old_counts.get(&owner).map_or(1, |count| count + 1);
            let count = if is_unseen { INACTIVE_PLACEMENT_COUNT } else { count };
            (owner, count.min(INACTIVE_PLACEMENT_COUNT))
        };
        let counts = unreachable.map(count_placement).collect();
        if counts != *old_counts {
            self.make_state_mut().governance.unreachable_counts = counts;
        }
    }

    /// `member` is in the current set.
    pub(crate) fn is_inactive(&self, state: &EpochState, member: &Validator) -> bool {
        let owner = self.get_owners().get_owner(EpochSet::get_current(state), member.account);
        self.state.governance.unreachable_counts.get(&owner) == Some(&INACTIVE_PLACEMENT_COUNT)
    }

    /// Returns the part of the stake of `member` that is new or inactive. A joiner's stake is new
    /// until its first epoch has had a placement or has ended.
    pub(crate) fn compute_unproven_stake<'a>(
        &self,
        context: &ExecutionContext<'a>,
        (owner, member): OwnedMember,
    ) -> u128 {
        let state = context.epoch_state;
        let find_member = |set: EpochSet<'a>, member: &Validator| match context
            .has_feature(Feature::OwnershipOffers)
        {
            true => self.get_owners().find_member(set, &owner),
            false => legacy::find_member(set.validators, member),
        };
        let is_proven = |current: &&Validator| {
            let is_observed = state.get_placement_sequence() > 0
                || find_member(EpochSet::get_previous(state), current).is_some();
            is_observed && !self.is_inactive(state, current)
        };
        let current = find_member(EpochSet::get_current(state), member).filter(is_proven);
        member.stake.0.saturating_sub(current.map_or(0, |current| current.stake.0)).into()
    }

    /// Checks the set of `members` in which `added` replaces `removed`. A change that neither adds
    /// unproven stake nor removes proven stake always passes.
    pub(crate) fn check_unproven_stake<'a>(
        &self,
        context: &ExecutionContext,
        parameters: &Parameters,
        members: impl Iterator<Item = OwnedMember<'a>>,
        removed: Option<OwnedMember>,
        added: Option<OwnedMember>,
    ) -> Result<(), Rejection> {
        if !has_stake_limits(context, parameters) {
            return Ok(());
        }
        let add_stake = |(proven, unproven), (owner, member): OwnedMember| {
            let part = self.compute_unproven_stake(context, (owner, member));
            (proven + u128::from(member.stake.0) - part, unproven + part)
        };
        let (old_proven, old_unproven) = members.fold((0, 0), add_stake);
        let [removed, added] =
            [removed, added].map(|member| member.into_iter().fold((0, 0), add_stake));
        let (proven, unproven) =
            (old_proven - removed.0 + added.0, old_unproven - removed.1 + added.1);
        let is_no_worse = unproven <= old_unproven && proven >= old_proven;
        require(2 * unproven < proven || is_no_worse, Rejection::TooMuchUnprovenStake)
    }

    /// Checks the pending set in which `added` replaces `removed`, with and without its departing
    /// members.
    pub(crate) fn check_pending_change<'a>(
        &'a self,
        context: &ExecutionContext,
        removed: Option<&'a Validator>,
        added: Option<&'a Validator>,
    ) -> Result<(), Rejection> {
        let add_owner = |member: &'a Validator| (member.account, member);
        let parameters = self.state.governance.get_stake_parameters(context);
        [true, false].into_iter().try_for_each(|includes_departing| {
            let is_included =
                |member: &&Validator| includes_departing || !self.is_departing(&member.account);
            let members = self.state.pending_set.values().filter(is_included).map(add_owner);
            let [removed, added] =
                [removed, added].map(|member| member.filter(is_included).map(add_owner));
            self.check_unproven_stake(context, parameters, members, removed, added)
        })
    }

    /// Checks that the pending set keeps `min_count` members without those of `removed_owners`.
    /// A repeated owner counts each time, which the replay of revision 3 requires.
    pub(crate) fn check_member_count(
        &self,
        removed_owners: &[AccountId],
        min_count: u16,
    ) -> Result<(), Rejection> {
        let is_remaining = |owner: &&AccountId| {
            self.state.pending_set.contains_key(owner) && !self.is_departing(owner)
        };
        let required_count =
            usize::from(min_count) + removed_owners.iter().filter(is_remaining).count();
        require(
            self.iter_remaining_members().count() >= required_count,
            Rejection::TooFewValidators,
        )
    }

    /// Checks that `removed_owners` do not have all proven stake of the pending set. Only the
    /// replacement of the whole frozen set ends a handoff to a set in which no member runs.
    pub(crate) fn check_proven_member_remains(
        &self,
        context: &ExecutionContext,
        removed_owners: &[AccountId],
    ) -> Result<(), Rejection> {
        let parameters = self.state.governance.get_stake_parameters(context);
        if !context.has_feature(Feature::ProvenStakeAfterRemoval) || !parameters.has_stake_limits {
            return Ok(());
        }
        let has_proven_stake = |member: &&Validator| {
            self.compute_unproven_stake(context, (member.account, member)) < member.stake.0.into()
        };
        let (removed, remaining): (Vec<_>, Vec<_>) = (self.state.pending_set.values())
            .filter(has_proven_stake)
            .partition(|member| removed_owners.contains(&member.account));
        require(removed.is_empty() || !remaining.is_empty(), Rejection::TooMuchUnprovenStake)?;
        let are_all_departing = |members: &[&Validator]| {
            members.iter().all(|member| self.is_departing(&member.account))
        };
        require(
            are_all_departing(&removed) || !are_all_departing(&remaining),
            Rejection::TooMuchUnprovenStake,
        )
    }

    /// Checks that its owner may take `member` out of the pending set, by a leave or a withdrawal.
    pub(crate) fn check_leave(
        &self,
        context: &ExecutionContext,
        member: &Validator,
    ) -> Result<(), Rejection> {
        let parameters = self.state.governance.get_stake_parameters(context);
        self.check_member_count(&[member.account], parameters.min_validators)?;
        self.check_displacement(context.epoch_state, &member.account, Stake(0))?;
        self.check_pending_change(context, Some(member), None)
    }

    /// Returns the member that a join with `stake` displaces from a full set: the smallest one that
    /// the latest freeze included. It skips a member with a pending change only while the pending set
    /// has `MAX_VALIDATORS` members. The caller checks the limit on unproven stake, which the join
    /// can exceed if an inactive member with a pending change stays beside it.
    pub(crate) fn select_displaced_member(
        &self,
        context: &ExecutionContext,
        stake: Stake,
    ) -> Option<&Validator> {
        let smallest = if context.has_feature(Feature::RecordedDisplacements) {
            let (state, pending_set) = (context.epoch_state, &self.state.pending_set);
            let has_capacity = pending_set.len() < MAX_VALIDATORS
                || !context.has_feature(Feature::DeferredDisplacement);
            let members = (self.get_owners().iter_members(EpochSet::get_latest(state)))
                .filter_map(|(owner, _)| pending_set.get(&owner))
                .filter(|member| !self.is_departing(&member.account))
                .filter(|member| has_capacity || !self.has_pending_change(state, member));
            members.min_by_key(|member| (member.stake, member.account))
        } else {
            legacy::find_displaceable_member(self, context)
        };
        smallest.filter(|member| member.stake < stake)
    }

    /// Checks that `owner`, if its join has displaced a member, enters with more `stake` than that.
    pub(crate) fn check_displacement(
        &self,
        state: &EpochState,
        owner: &AccountId,
        stake: Stake,
    ) -> Result<(), Rejection> {
        let displacement = self.state.displacements.get(owner);
        let is_allowed = displacement.is_none_or(|(effective_epoch, displaced_stake)| {
            *effective_epoch < state.get_effective_epoch() || stake > *displaced_stake
        });
        require(is_allowed, Rejection::DisplacementPending)
    }
}
