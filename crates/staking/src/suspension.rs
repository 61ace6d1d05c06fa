//! The suspension of validators that stay unreachable, and their return.
//!
//! A freeze moves such a validator from the pending set to the suspended set, where its stake stays
//! bonded and its owner keeps every right but the vote. `docs/protocol/safety.md` shows that a minority
//! cannot cause that.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_chain::{ExecutionContext, ProvenSet, ProvenValidator, Reachability};
use handoff_types::limits::{MAX_SUSPENSIONS_PER_EPOCH, MAX_VALIDATORS};
use handoff_types::{AccountId, Epoch, EpochState, Outcome, Rejection, Validator};

use crate::Staking;
use crate::owners::{EpochSet, move_value};

/// One freeze suspends at most the pending stake divided by this, so a share of the remaining stake
/// grows by at most a fifth.
const SUSPENDED_STAKE_DIVISOR: u128 = 6;
/// A larger validator is suspended alone, if it has less than the pending stake divided by this.
const SINGLE_STAKE_DIVISOR: u128 = 3;

/// The epochs in which a placement has shown a validator as unreachable, since one last reached it.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InactiveEpochs {
    count: u32,
    last_epoch: Epoch,
}

/// Each key is a validator's present owner.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Suspensions {
    /// The map has only members of the current set.
    pub(crate) inactive_epochs: BTreeMap<AccountId, InactiveEpochs>,
    /// The set has at most [`MAX_VALIDATORS`] members, of which none is in the pending set.
    pub(crate) members: ProvenSet,
    /// For each of `members`, the first epoch whose set lacks it.
    first_epochs: BTreeMap<AccountId, Epoch>,
}

impl Suspensions {
    pub(crate) fn change_owner(&mut self, old_owner: &AccountId, new_owner: AccountId) {
        move_value(&mut self.inactive_epochs, old_owner, new_owner);
        move_value(&mut self.first_epochs, old_owner, new_owner);
        self.members.move_member(old_owner, new_owner);
    }

    pub(crate) fn remove_member(&mut self, owner: &AccountId) -> Option<Validator> {
        self.first_epochs.remove(owner);
        self.members.remove_member(owner)
    }
}

impl Staking {
    pub(crate) fn get_suspensions(&self) -> &Suspensions {
        &self.state.extension.suspensions
    }

    pub(crate) fn is_suspended(&self, owner: &AccountId) -> bool {
        self.get_suspensions().members.contains_key(owner)
    }

    /// Whether `owner` has a validator in the pending or the suspended set.
    pub(crate) fn is_registered(&self, owner: &AccountId) -> bool {
        self.state.pending_set.contains_key(owner) || self.is_suspended(owner)
    }

    /// Returns the validator of `owner` in the pending or the suspended set.
    pub fn find_registered_member(&self, owner: &AccountId) -> Option<ProvenValidator> {
        let sets = [&self.state.pending_set, &self.get_suspensions().members];
        sets.into_iter().find_map(|set| set.get_proven_member(owner))
    }

    /// Returns each suspended validator, with the first epoch whose set lacks it.
    pub fn iter_suspended_members(&self) -> impl Iterator<Item = (&Validator, Epoch)> {
        let Suspensions { members, first_epochs, .. } = self.get_suspensions();
        members.values().zip(first_epochs.values().copied())
    }

    /// Returns the present owner of each current validator that has inactive epochs, and their number.
    pub fn iter_inactive_epoch_counts(&self) -> impl Iterator<Item = (AccountId, u32)> {
        self.get_suspensions().inactive_epochs.iter().map(|(owner, epochs)| (*owner, epochs.count))
    }

    /// `results` are those of the placement that `state` has just applied.
    pub(crate) fn count_inactive_epochs(&mut self, state: &EpochState, results: &[Reachability]) {
        let (old_epochs, epoch) = (&self.get_suspensions().inactive_epochs, state.get_epoch());
        let count_result = |((owner, _), result): ((AccountId, _), &Reachability)| {
            let old = old_epochs.get(&owner).copied();
            let new = match result {
                Reachability::Reachable => return None,
                Reachability::Inconclusive => old?,
                Reachability::Unreachable => {
                    let add_epoch = |old: InactiveEpochs| {
                        old.count.saturating_add((old.last_epoch < epoch).into())
                    };
                    InactiveEpochs { count: old.map_or(1, add_epoch), last_epoch: epoch }
                }
            };
            Some((owner, new))
        };
        let members = self.get_owners().iter_members(EpochSet::get_current(state));
        let new_epochs = members.zip(results).filter_map(count_result).collect();
        if new_epochs != *old_epochs {
            self.make_state_mut().extension.suspensions.inactive_epochs = new_epochs;
        }
    }

    /// Returns the pending validators that a freeze suspends now, in increasing order.
    fn select_suspended(&self, context: &ExecutionContext) -> Vec<AccountId> {
        let (state, pending_set) = (context.epoch_state, &self.state.pending_set);
        let parameters = self.state.governance.get_stake_parameters(context);
        if parameters.max_inactive_epochs == 0 {
            return Vec::new();
        }
        // Without evidence from this epoch, leaders could keep an old count by omitting placements.
        let is_due = |epochs: &InactiveEpochs| {
            epochs.count >= parameters.max_inactive_epochs && epochs.last_epoch == state.get_epoch()
        };
        let mut candidates: Vec<_> = (self.get_suspensions().inactive_epochs.iter())
            .filter(|(_, epochs)| is_due(epochs))
            .filter_map(|(owner, _)| pending_set.get(owner))
            .filter(|member| !self.has_pending_change(state, member))
            .collect();
        candidates.sort_by_key(|member| Reverse(member.stake));

        let total_stake: u128 = pending_set.values().map(|member| u128::from(member.stake.0)).sum();
        let max_count = (self.iter_remaining_members().count())
            .saturating_sub(parameters.min_validators.into())
            .min(MAX_SUSPENSIONS_PER_EPOCH);
        let (mut selected, mut selected_stake) = (Vec::new(), 0);
        for member in candidates {
            let stake = selected_stake + u128::from(member.stake.0);
            let is_within_bound = SUSPENDED_STAKE_DIVISOR * stake <= total_stake
                || (selected.is_empty() && SINGLE_STAKE_DIVISOR * stake < total_stake);
            if is_within_bound && selected.len() < max_count {
                selected.push(member.account);
                selected_stake = stake;
            }
        }
        selected.sort_unstable();
        selected
    }

    /// Runs directly before a freeze copies the pending set, and returns the suspended accounts.
    pub(crate) fn suspend_members(&mut self, context: &ExecutionContext) -> Vec<AccountId> {
        let accounts = self.select_suspended(context);
        for account in &accounts {
            let state = self.make_state_mut();
            let member = state.pending_set.get_proven_member(account).expect("it is pending");
            state.pending_set.remove_member(account);
            state.displacements.remove(account);
            let suspensions = &mut state.extension.suspensions;
            suspensions.inactive_epochs.remove(account);
            suspensions.members.insert_member(member);
            suspensions.first_epochs.insert(*account, context.epoch_state.get_effective_epoch());
        }
        while let members = &self.get_suspensions().members
            && members.len() > MAX_VALIDATORS
            && let Some(smallest) = members.values().min_by_key(|member| member.stake)
        {
            self.remove_member(context, smallest.account);
        }
        self.remove_excess_members(context);
        accounts
    }

    /// Returns the suspended validator of `owner` to the pending set, under the limits of a join. It
    /// needs no second approval.
    pub(crate) fn resume_member(
        &mut self,
        context: &ExecutionContext,
        owner: &AccountId,
    ) -> Result<Outcome, Rejection> {
        let member = self.get_suspensions().members.get_proven_member(owner);
        let member = member.ok_or(Rejection::NotSuspended)?;
        let eligibility = self.check_join_eligibility(context, owner, member.stake)?;
        let displacement = self.check_entry_limits(context, &member, eligibility)?;
        let state = self.make_state_mut();
        state.extension.suspensions.remove_member(owner);
        state.pending_changes.record_change(context, *owner);
        state.pending_set.insert_member(member);
        Ok(self.complete_entry(context, *owner, displacement))
    }
}
