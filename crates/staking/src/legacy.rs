//! The rules by which the ledger's blocks of releases 0.3.0 and 0.4.0 replay, and the migrations of
//! their state. None of this may change, and no other application needs it.

use std::collections::{BTreeMap, BTreeSet};

use handoff_chain::ExecutionContext;
use handoff_types::{AccountId, EpochState, Feature, Validator, ValidatorSet};

use crate::owners::{EpochSet, move_value};
use crate::{Staking, StakingState};

/// Finds the pending validator `member` by its account, or else by its identity key.
pub fn find_member<'a>(validators: &'a ValidatorSet, member: &Validator) -> Option<&'a Validator> {
    let index = (validators.find_account(&member.account))
        .or_else(|| validators.find_identity(&member.keys.identity_key))?;
    Some(&validators[index])
}

/// Returns the smallest member without a pending change, if its stake is at most the mean.
pub fn find_displaceable_member<'a>(
    staking: &'a Staking,
    context: &ExecutionContext,
) -> Option<&'a Validator> {
    let (pending_set, state) = (&staking.state.pending_set, context.epoch_state);
    let total_stake: u128 = pending_set.values().map(|member| u128::from(member.stake.0)).sum();
    let is_settled = |member: &&Validator| {
        state.iter_sets().skip(1).all(|set| {
            set.find_account(&member.account).is_some_and(|index| set[index] == **member)
        })
    };
    let smallest = pending_set.values().filter(is_settled).min_by_key(|member| member.stake)?;
    let is_small = u128::from(smallest.stake.0) * pending_set.len() as u128 <= total_stake;
    (is_small && context.has_feature(Feature::Displacement)).then_some(smallest)
}

/// Finds the members of `set` that changed both their owner and their identity key. Such a member's
/// account has less pending and unbonded stake than it had in `set`, and its new owner has a lock.
///
/// Any joiner can copy an address or a stake, so only the absence of any alternative identifies the
/// new owner. Otherwise the zero key becomes the owner, so that no key votes for that member.
fn migrate_rotated_owners(staking: &mut Staking, state: &EpochState, set: EpochSet) {
    let (value, owners) = (&staking.state, staking.get_owners());
    let mut unbonded_stakes = BTreeMap::<_, u128>::new();
    for release in
        staking.releases.iter_from(0).filter(|release| release.effective_epoch > set.epoch)
    {
        *unbonded_stakes.entry(release.account).or_default() += u128::from(release.stake.0);
    }
    let transferred: Vec<_> = (owners.iter_members(set))
        .filter(|(owner, member)| {
            let pending_stake = value.pending_set.get(owner).map_or(0, |pending| pending.stake.0);
            let held_stake = u128::from(pending_stake) + unbonded_stakes.get(owner).unwrap_or(&0);
            // If the new owner is known, the old account may have unbonded a part of the stake.
            *owner == member.account && held_stake < member.stake.0.into()
        })
        .map(|(_, member)| member.account)
        .collect();
    let candidates: Vec<_> = (value.owner_lock_ends_ms.keys())
        .filter(|owner| owners.find_member(set, owner).is_none())
        .filter_map(|owner| value.pending_set.get(owner))
        .collect();
    // A new owner that has left has lost its lock, even if it has joined again.
    let has_other_leaver = |candidate: &Validator| {
        (unbonded_stakes.keys()).any(|account| {
            *account != candidate.account && set.validators.find_account(account).is_none()
        })
    };
    let owner = match (&transferred[..], &candidates[..]) {
        ([_], [candidate]) if !has_other_leaver(candidate) => Some(candidate.account),
        _ => None,
    };
    for account in transferred {
        let StakingState { owners, governance, .. } = staking.make_state_mut();
        owners.changed_owners.insert((set.epoch, account), owner.unwrap_or_default());
        if let Some(owner) = owner.filter(|_| set.epoch == state.get_epoch()) {
            move_value(&mut governance.unreachable_counts, &account, owner);
        }
    }
}

#[doc(hidden)]
impl Staking {
    /// Lists the accounts that may have taken over a member of the current set, in a state of release
    /// 0.4.0. If there is none, the migration gives every member's vote to its true owner.
    ///
    /// A new owner is no member. It has a lock unless it has left since, and then it has a release. A
    /// joiner that has left before its first epoch has one too, so it is listed as well.
    pub fn list_pending_owners(&self, view: &EpochState) -> BTreeSet<AccountId> {
        let releases = self.iter_unreleased();
        let pending_releases =
            releases.filter(|release| release.effective_epoch > view.get_epoch());
        let lock_holders = self.state.owner_lock_ends_ms.keys().copied();
        let accounts = lock_holders.chain(pending_releases.map(|release| release.account));
        accounts.filter(|account| view.get_validators().find_account(account).is_none()).collect()
    }

    /// Release 0.4.0 did not record changes of owners, so the identity keys reveal them.
    pub fn migrate_owners(&mut self, state: &EpochState) {
        let value = self.make_state_mut();
        for set in EpochSet::iter_sets(state) {
            for (owner, pending) in value.pending_set.iter() {
                let index = set.validators.find_identity(&pending.keys.identity_key);
                let account = index.map(|index| set.validators[index].account);
                let Some(account) = account.filter(|account| account != owner) else { continue };
                value.owners.changed_owners.insert((set.epoch, account), *owner);
                if set.epoch == state.get_epoch() {
                    move_value(&mut value.governance.unreachable_counts, &account, *owner);
                }
            }
        }
    }

    /// Completes the migration of the owners.
    pub fn migrate_to_revision_4(&mut self, state: &EpochState) {
        for set in EpochSet::iter_sets(state) {
            migrate_rotated_owners(self, state, set);
        }
        // A validator that a placement could not reach is not a preferred leader until it returns
        // to the set. So these counts predate a return, and no placement is due to correct them.
        if state.get_preferred_leaders().len() == state.get_validators().get_members().len() {
            self.make_state_mut().governance.unreachable_counts.clear();
        }
    }
}
