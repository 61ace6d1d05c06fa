//! The identity of a validator across changes of its owner.
//!
//! A validator is identified by its present *owner*, which is its key in the pending set. A set that
//! was frozen before a change of the owner still names the former account, which may even register
//! another validator. So every rule finds a validator in such a set through [`Owners`].

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_chain::ExecutionContext;
use handoff_types::{
    AccountId, Epoch, EpochState, Feature, Outcome, Rejection, Validator, ValidatorSet,
};

use crate::governance::VOTE_LIFETIME_MS;
use crate::{Staking, require};

/// The validator set of `epoch`.
#[derive(Clone, Copy)]
pub struct EpochSet<'a> {
    pub epoch: Epoch,
    pub validators: &'a ValidatorSet,
}

impl<'a> EpochSet<'a> {
    /// Epoch 0 is its own predecessor.
    pub(crate) fn get_previous(state: &'a EpochState) -> Self {
        let epoch = Epoch(state.get_epoch().0.saturating_sub(1));
        Self { epoch, validators: &state.session.dealers }
    }

    pub(crate) fn get_current(state: &'a EpochState) -> Self {
        Self { epoch: state.get_epoch(), validators: state.get_validators() }
    }

    pub(crate) fn get_frozen(state: &'a EpochState) -> Option<Self> {
        Some(Self { epoch: state.get_epoch().next(), validators: state.get_next_validators()? })
    }

    /// Returns the set of the latest freeze.
    pub(crate) fn get_latest(state: &'a EpochState) -> Self {
        Self::get_frozen(state).unwrap_or(Self::get_current(state))
    }

    pub(crate) fn iter_sets(state: &'a EpochState) -> impl Iterator<Item = Self> {
        let sets = [Self::get_previous(state), Self::get_current(state)];
        sets.into_iter().chain(Self::get_frozen(state))
    }
}

#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Owners {
    /// The present owner of each member whose owner has changed, by its set's epoch and its account
    /// there. It covers three sets at most.
    pub changed_owners: BTreeMap<(Epoch, AccountId), AccountId>,
    /// The account to which each owner has offered its pending validator.
    pub offers: BTreeMap<AccountId, AccountId>,
}

impl Owners {
    /// Returns the present owner of the member that `set` names `account`.
    pub(crate) fn get_owner(&self, set: EpochSet, account: AccountId) -> AccountId {
        self.changed_owners.get(&(set.epoch, account)).copied().unwrap_or(account)
    }

    /// Returns the members of `set`, each after its present owner.
    pub(crate) fn iter_members<'a>(
        &'a self,
        set: EpochSet<'a>,
    ) -> impl Iterator<Item = (AccountId, &'a Validator)> {
        let members = set.validators.get_members().iter();
        members.map(move |member| (self.get_owner(set, member.account), member))
    }

    /// Returns the member of `set` that belongs to `owner` now.
    pub(crate) fn find_member<'a>(
        &self,
        set: EpochSet<'a>,
        owner: &AccountId,
    ) -> Option<&'a Validator> {
        let changes = self.changed_owners.iter().filter(|(_, new_owner)| *new_owner == owner);
        let mut accounts = changes.map(|((_, account), _)| account).chain([owner]);
        let account = accounts.find(|account| self.get_owner(set, **account) == *owner)?;
        Some(&set.validators[set.validators.find_account(account)?])
    }

    /// The record of a dropped member would hide its owner's next validator from `find_member`.
    fn prune_dropped_members(&mut self, state: &EpochState) {
        self.changed_owners.retain(|(epoch, account), _| {
            EpochSet::iter_sets(state)
                .any(|set| set.epoch == *epoch && set.validators.find_account(account).is_some())
        });
    }

    fn record_change(&mut self, state: &EpochState, old_owner: &AccountId, new_owner: AccountId) {
        self.changed_owners.retain(|(epoch, _), _| *epoch >= EpochSet::get_previous(state).epoch);
        for set in EpochSet::iter_sets(state) {
            if let Some(member) = self.find_member(set, old_owner) {
                self.changed_owners.insert((set.epoch, member.account), new_owner);
            }
        }
        self.offers.remove(old_owner);
    }
}

/// Moves the value of `old_owner`, if it has one, to `new_owner`.
pub fn move_value<T>(
    values: &mut BTreeMap<AccountId, T>,
    old_owner: &AccountId,
    new_owner: AccountId,
) {
    if let Some(value) = values.remove(old_owner) {
        values.insert(new_owner, value);
    }
}

impl Staking {
    /// Whether the validator of `owner` has had another owner. Its lock stays after it has ended.
    pub fn has_changed_owner(&self, owner: &AccountId) -> bool {
        self.state.owner_lock_ends_ms.contains_key(owner)
    }

    /// Nothing moves until `new_owner` accepts, so a mistyped account loses no stake.
    pub(crate) fn offer_ownership(
        &mut self,
        context: &ExecutionContext,
        owner: AccountId,
        new_owner: AccountId,
    ) -> Result<Outcome, Rejection> {
        let state = &self.state;
        if new_owner == owner && state.owners.offers.contains_key(&owner) {
            self.make_state_mut().owners.offers.remove(&owner);
            return Ok(Outcome::Transferred);
        }
        self.check_owner_change(context, &owner, &new_owner)?;
        if !context.has_feature(Feature::OwnershipOffers) {
            return Ok(self.move_pending_member(context, &owner, new_owner));
        }
        self.make_state_mut().owners.offers.insert(owner, new_owner);
        Ok(Outcome::Transferred)
    }

    /// The stake stays bonded, and only `new_owner` controls the validator from this transaction on.
    /// The votes and the profile of the old key end, because a thief may have set them.
    pub(crate) fn accept_ownership(
        &mut self,
        context: &ExecutionContext,
        old_owner: &AccountId,
        new_owner: AccountId,
    ) -> Result<Outcome, Rejection> {
        self.check_owner_change(context, old_owner, &new_owner)?;
        let state = self.make_state_mut();
        if context.has_feature(Feature::MembershipScopedRecords) {
            state.owners.prune_dropped_members(context.epoch_state);
        }
        state.owners.record_change(context.epoch_state, old_owner, new_owner);
        move_value(&mut state.displacements, old_owner, new_owner);
        move_value(&mut state.governance.unreachable_counts, old_owner, new_owner);
        state.governance.votes.remove(old_owner);
        state.extension.profiles.retain(|owner, _| owner != old_owner && *owner != new_owner);
        state.pending_changes.copy_records(old_owner, new_owner);
        state.pending_changes.record_change(context, new_owner);
        if state.pending_changes.remove_account(old_owner) {
            state.pending_changes.record_departure(context, new_owner);
        }
        if let Some(replacement) = &mut self.replacement {
            replacement.members.move_member(old_owner, new_owner);
        }
        Ok(self.move_pending_member(context, old_owner, new_owner))
    }

    /// A `remove` proposal names an account, so a new owner stays for the lifetime of a vote.
    fn check_owner_change(
        &self,
        context: &ExecutionContext,
        old_owner: &AccountId,
        new_owner: &AccountId,
    ) -> Result<(), Rejection> {
        let state = &self.state;
        require(self.is_registered(old_owner), Rejection::NotValidator)?;
        let is_in_use = self.has_validator(context.epoch_state, new_owner);
        require(!is_in_use, Rejection::OwnerInUse)?;
        let lock_end_ms = state.owner_lock_ends_ms.get(old_owner);
        let is_unlocked = lock_end_ms.is_none_or(|end_ms| context.timestamp_ms >= *end_ms);
        require(is_unlocked, Rejection::OwnerChangedRecently)
    }

    /// A validator that has left keeps its lock while a set contains it, since a join by its owner
    /// then continues the same validator.
    pub(crate) fn prune_owner_locks(&mut self, context: &ExecutionContext) {
        let mut lock_ends_ms = self.state.owner_lock_ends_ms.clone();
        lock_ends_ms.retain(|owner, _| {
            self.is_registered(owner)
                || (context.has_feature(Feature::MembershipScopedRecords)
                    && self.is_in_epoch_set(context.epoch_state, owner))
        });
        self.make_state_mut().owner_lock_ends_ms = lock_ends_ms;
    }

    fn move_pending_member(
        &mut self,
        context: &ExecutionContext,
        old_owner: &AccountId,
        new_owner: AccountId,
    ) -> Outcome {
        let state = self.make_state_mut();
        state.pending_set.move_member(old_owner, new_owner);
        state.extension.suspensions.change_owner(old_owner, new_owner);
        state.owner_lock_ends_ms.remove(old_owner);
        let lock_end_ms = context.timestamp_ms.saturating_add(VOTE_LIFETIME_MS);
        state.owner_lock_ends_ms.insert(new_owner, lock_end_ms);
        Outcome::StakeChanged { effective_epoch: context.epoch_state.get_effective_epoch() }
    }
}
