//! The limits that keep an accepted stake change from stalling a handoff.
//!
//! A handoff needs more than 2/3 of the incoming stake to run. *Unproven* stake is the part of the
//! pending set for which the log gives no reason to expect that.

use handoff_chain::{ExecutionContext, Hashed};
use handoff_types::{
    AccountId, EpochState, Rejection, RulesVersion, Stake, UNKNOWN_ROUND_TRIP_MS, Validator,
};

use crate::legacy;
use crate::owners::EpochSet;
use crate::staking::{Staking, require};

/// A member of the frozen or the pending set, after its present owner.
type OwnedMember<'a> = (AccountId, &'a Validator);

/// A validator is inactive once this many consecutive placements have shown it as unreachable.
pub const INACTIVE_PLACEMENT_COUNT: u8 = 2;
/// A stake must be at least the current set's mean stake divided by this.
const MEAN_STAKE_DIVISOR: u128 = 100;

pub fn has_stake_limits(context: &ExecutionContext) -> bool {
    context.parameters.has_stake_limits && context.rules_version != RulesVersion::Release030
}

/// Returns the least stake that a join or a decrease may result in.
pub fn compute_min_stake(context: &ExecutionContext) -> Stake {
    let validators = context.epoch_state.get_validators();
    let mean = validators.get_total_stake() / validators.get_members().len() as u128;
    let share = if has_stake_limits(context) { (mean / MEAN_STAKE_DIVISOR) as u64 } else { 0 };
    context.parameters.min_stake.max(Stake(share))
}

impl Staking {
    /// Counts the placement that `state` has just applied. A score is unknown only if more than
    /// 1/3 of stake could not reach the validator, so a faulty minority cannot cause it.
    pub fn record_placement(&mut self, state: &EpochState) {
        let owners = self.get_owners();
        let unreachable = (owners.iter_members(EpochSet::get_current(state)))
            .zip(&state.leader_preference.scores_ms)
            .filter(|(_, score_ms)| **score_ms == UNKNOWN_ROUND_TRIP_MS);
        let old_counts = &self.value.governance.unreachable_counts;
        let count_placement = |((owner, _), _)| {
            let is_joiner = owners.find_member(EpochSet::get_previous(state), &owner).is_none();
            let is_unseen = is_joiner && state.get_placement_sequence() == 1;
            let count = old_counts.get(&owner).map_or(1, |count| count + 1);
            let count = if is_unseen { INACTIVE_PLACEMENT_COUNT } else { count };
            (owner, count.min(INACTIVE_PLACEMENT_COUNT))
        };
        let counts = unreachable.map(count_placement).collect();
        if counts != *old_counts {
            Hashed::make_mut(&mut self.value).governance.unreachable_counts = counts;
        }
    }

    /// `member` is in the current set.
    pub fn is_inactive(&self, state: &EpochState, member: &Validator) -> bool {
        let owner = self.get_owners().get_owner(EpochSet::get_current(state), member.account);
        self.value.governance.unreachable_counts.get(&owner) == Some(&INACTIVE_PLACEMENT_COUNT)
    }

    /// Returns the part of the stake of `member` that is new or inactive. A joiner's stake is new
    /// until its first epoch has had a placement or has ended.
    pub fn compute_unproven_stake<'a>(
        &self,
        context: &ExecutionContext<'a>,
        (owner, member): OwnedMember,
    ) -> u128 {
        let state = context.epoch_state;
        let find_member = |set: EpochSet<'a>, member: &Validator| match context.rules_version {
            RulesVersion::Current => self.get_owners().find_member(set, &owner),
            _ => legacy::find_member(set.validators, member),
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
    pub fn check_unproven_stake<'a>(
        &self,
        context: &ExecutionContext,
        members: impl Iterator<Item = OwnedMember<'a>>,
        removed: Option<OwnedMember>,
        added: Option<OwnedMember>,
    ) -> Result<(), Rejection> {
        if !has_stake_limits(context) {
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

    /// Checks the pending set in which `added` replaces `removed`.
    pub fn check_pending_change<'a>(
        &'a self,
        context: &ExecutionContext,
        removed: Option<&'a Validator>,
        added: Option<&'a Validator>,
    ) -> Result<(), Rejection> {
        let add_owner = |member: &'a Validator| (member.account, member);
        let members = self.value.pending_set.values().map(add_owner);
        self.check_unproven_stake(context, members, removed.map(add_owner), added.map(add_owner))
    }

    /// Returns the member that a join with `stake` displaces from a full set: the smallest one that
    /// the latest freeze included. So every accepted join takes effect, and no other change protects
    /// a member.
    pub fn select_displaced_member(
        &self,
        context: &ExecutionContext,
        stake: Stake,
    ) -> Option<&Validator> {
        let smallest = if context.rules_version.is_current() {
            let latest_set = EpochSet::iter_sets(context.epoch_state).last()?;
            let members = self.get_owners().iter_members(latest_set);
            let members = members.filter_map(|(owner, _)| self.value.pending_set.get(&owner));
            members.min_by_key(|member| (member.stake, member.account))
        } else {
            legacy::find_displaceable_member(self, context)
        };
        smallest.filter(|member| member.stake < stake)
    }

    /// Checks that `owner`, if its join has displaced a member, enters with more `stake` than that.
    pub fn check_displacement(
        &self,
        state: &EpochState,
        owner: &AccountId,
        stake: Stake,
    ) -> Result<(), Rejection> {
        let displacement = self.value.extension.displacements.get(owner);
        let is_allowed = displacement.is_none_or(|(effective_epoch, displaced_stake)| {
            *effective_epoch < state.get_effective_epoch() || stake > *displaced_stake
        });
        require(is_allowed, Rejection::DisplacementPending)
    }
}
