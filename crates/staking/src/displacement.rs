//! The displacement of a member that has an accepted change.
//!
//! That change must take effect, and it must not protect the member. So the member stays beside the
//! joiner in the set that the next freeze copies, and leaves the pending set right after that
//! freeze. Until then it is *departing*, and counts toward neither `min_validators` nor
//! `max_validators`.
//!
//! An inactive member that stays beside a joiner can take the set past the limit on unproven stake.
//! Such a member cannot make changes for two consecutive epochs, so a join waits for one freeze at most.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_chain::ExecutionContext;
use handoff_types::limits::MAX_VALIDATORS;
use handoff_types::{AccountId, Epoch, EpochState, Feature, Rejection, Validator};

use crate::owners::EpochSet;
use crate::{Staking, StakingState, require};

/// What has happened to the members of the pending set since the latest freeze.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PendingChanges {
    /// `effective_epoch` is `None` if nothing is recorded.
    effective_epoch: Option<Epoch>,
    changed_accounts: BTreeSet<AccountId>,
    departing_accounts: BTreeSet<AccountId>,
    /// The inactive members of which the latest freeze included a change.
    throttled_accounts: BTreeSet<AccountId>,
    /// The members that have joined. A replacement of the frozen set clears it.
    pub joined_accounts: BTreeSet<AccountId>,
}

impl PendingChanges {
    pub(crate) fn record_change(&mut self, context: &ExecutionContext, account: AccountId) {
        if context.has_feature(Feature::PendingChangeRecord) {
            self.effective_epoch = Some(context.epoch_state.get_effective_epoch());
            self.changed_accounts.insert(account);
        }
    }

    pub(crate) fn record_departure(&mut self, context: &ExecutionContext, account: AccountId) {
        self.record_change(context, account);
        self.departing_accounts.insert(account);
    }

    /// Gives `new_owner` the records of `old_owner`, except for a departure.
    pub(crate) fn copy_records(&mut self, old_owner: &AccountId, new_owner: AccountId) {
        for accounts in
            [&mut self.changed_accounts, &mut self.throttled_accounts, &mut self.joined_accounts]
        {
            if accounts.contains(old_owner) {
                accounts.insert(new_owner);
            }
        }
    }

    /// Returns whether `account` was departing.
    pub(crate) fn remove_account(&mut self, account: &AccountId) -> bool {
        self.changed_accounts.remove(account);
        self.joined_accounts.remove(account);
        self.departing_accounts.remove(account)
    }
}

impl Staking {
    pub(crate) fn is_departing(&self, account: &AccountId) -> bool {
        self.state.pending_changes.departing_accounts.contains(account)
    }

    /// Returns the members of the pending set that are not departing.
    pub(crate) fn iter_remaining_members(&self) -> impl Iterator<Item = &Validator> {
        self.state.pending_set.values().filter(|member| !self.is_departing(&member.account))
    }

    /// Whether the pending validator `member` has an accepted change that no freeze has included.
    /// The comparison finds the changes that earlier rules did not record.
    pub(crate) fn has_pending_change(&self, state: &EpochState, member: &Validator) -> bool {
        let StakingState { pending_changes, owners, .. } = &*self.state;
        pending_changes.changed_accounts.contains(&member.account)
            || owners.find_member(EpochSet::get_latest(state), &member.account) != Some(member)
    }

    fn is_inactive_owner(&self, state: &EpochState, owner: &AccountId) -> bool {
        let member = self.get_owners().find_member(EpochSet::get_current(state), owner);
        member.is_some_and(|member| self.is_inactive(state, member))
    }

    /// Checks that a change which results in `member` does not keep the inactive smallest member of
    /// a full set beside a joiner for a second epoch.
    pub(crate) fn check_repeated_change(
        &self,
        context: &ExecutionContext,
        member: &Validator,
    ) -> Result<(), Rejection> {
        let parameters = self.state.governance.get_stake_parameters(context);
        let iter_others =
            || self.iter_remaining_members().filter(|other| other.account != member.account);
        let latest_set = EpochSet::get_latest(context.epoch_state);
        let old = self.get_owners().find_member(latest_set, &member.account).unwrap_or(member);
        let is_blocking = self.state.pending_changes.throttled_accounts.contains(&member.account)
            && parameters.has_stake_limits
            && self.is_inactive_owner(context.epoch_state, &member.account)
            && iter_others().count() + 1 >= parameters.max_validators.into()
            && iter_others().all(|other| other.stake >= member.stake.min(old.stake));
        require(!is_blocking, Rejection::TooMuchUnprovenStake)
    }

    /// The removal acts in the block of a freeze. That block may be empty, and then names no version, so
    /// it acts under the version that first recorded a departure.
    pub(crate) fn remove_departing_members(&mut self, context: &ExecutionContext) {
        let effective_epoch = context.epoch_state.get_effective_epoch();
        let recorded_epoch = self.state.pending_changes.effective_epoch;
        if recorded_epoch.is_some_and(|epoch| epoch < effective_epoch) {
            let changes = std::mem::take(&mut self.make_state_mut().pending_changes);
            let mut context = *context;
            context.protocol_version = Feature::DeferredDisplacement.get_first_version();
            for account in changes.departing_accounts {
                self.remove_member(&context, account);
            }
            let mut throttled_accounts = changes.changed_accounts;
            throttled_accounts.retain(|owner| self.is_inactive_owner(context.epoch_state, owner));
            if !throttled_accounts.is_empty() {
                self.make_state_mut().pending_changes = PendingChanges {
                    effective_epoch: Some(effective_epoch),
                    throttled_accounts,
                    ..PendingChanges::default()
                };
            }
        }
    }

    /// Lets the smallest departing members leave one epoch early while the pending set is too large to
    /// freeze. Only joins before [`Feature::BoundedPendingSet`] cause that. It needs no feature, since
    /// no earlier program has executed such a freeze.
    pub(crate) fn remove_excess_members(&mut self, context: &ExecutionContext) {
        while let members = &self.state.pending_set
            && members.len() > MAX_VALIDATORS
            && let Some(smallest) = (members.values())
                .filter(|member| self.is_departing(&member.account))
                .min_by_key(|member| member.stake)
        {
            self.remove_member(context, smallest.account);
        }
    }
}
