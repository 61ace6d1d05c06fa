//! Each validator's operator key and metadata.
//!
//! A profile belongs to one owner's validator. It ends with a change of the owner, and once no set
//! contains the validator. An operator's transaction names that owner, so one key can operate several
//! validators, and naming a key as an operator takes nothing from its holder.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_chain::ExecutionContext;
use handoff_types::{AccountId, Epoch, EpochState, Metadata, Outcome};

use crate::Staking;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Profile {
    pub operator: Option<AccountId>,
    pub metadata: Metadata,
}

/// The profiles by owner. One that has ended may stay until the next change of a profile, so every
/// reader uses [`Staking::get_profile`].
pub type Profiles = BTreeMap<AccountId, Profile>;

impl Staking {
    /// Whether `owner` has a validator in the previous, the current, the frozen, the pending or the
    /// suspended set.
    pub(crate) fn has_validator(&self, state: &EpochState, owner: &AccountId) -> bool {
        self.is_registered(owner) || self.is_in_epoch_set(state, owner)
    }

    /// Returns `None` if the validator of `owner` has neither an operator nor metadata.
    pub fn get_profile(&self, state: &EpochState, owner: &AccountId) -> Option<&Profile> {
        self.state.extension.profiles.get(owner).filter(|_| self.has_validator(state, owner))
    }

    /// Like [`Self::get_profile`], for the member that the set of `epoch` names `account`.
    pub fn get_member_profile(
        &self,
        state: &EpochState,
        epoch: Epoch,
        account: AccountId,
    ) -> Option<&Profile> {
        let owner = self.get_owners().changed_owners.get(&(epoch, account));
        self.get_profile(state, owner.unwrap_or(&account))
    }

    /// Returns each profile after its validator's present owner.
    pub fn iter_profiles<'a>(
        &'a self,
        state: &'a EpochState,
    ) -> impl Iterator<Item = (&'a AccountId, &'a Profile)> {
        self.state.extension.profiles.iter().filter(|(owner, _)| self.has_validator(state, owner))
    }

    pub(crate) fn is_operator(
        &self,
        state: &EpochState,
        owner: &AccountId,
        key: &AccountId,
    ) -> bool {
        self.get_profile(state, owner).is_some_and(|profile| profile.operator == Some(*key))
    }

    /// The validator's emergency votes end with its previous operator, because a thief may have cast them.
    pub(crate) fn set_operator(
        &mut self,
        context: &ExecutionContext,
        owner: AccountId,
        operator: Option<AccountId>,
    ) -> Outcome {
        let profile = self.get_profile(context.epoch_state, &owner);
        if profile.is_some_and(|old| old.operator.is_some() && old.operator != operator) {
            let governance = &mut self.make_state_mut().governance;
            governance.retain_votes(|voter, vote| *voter != owner || !vote.proposal.is_emergency());
        }
        self.update_profile(context, owner, |profile| profile.operator = operator)
    }

    /// `owner` has a validator. The profiles that have ended are removed, which bounds their number.
    pub(crate) fn update_profile(
        &mut self,
        context: &ExecutionContext,
        owner: AccountId,
        update: impl FnOnce(&mut Profile),
    ) -> Outcome {
        let mut profiles = std::mem::take(&mut self.make_state_mut().extension.profiles);
        update(profiles.entry(owner).or_default());
        profiles.retain(|owner, profile| {
            *profile != Profile::default() && self.has_validator(context.epoch_state, owner)
        });
        self.make_state_mut().extension.profiles = profiles;
        Outcome::Transferred
    }
}
