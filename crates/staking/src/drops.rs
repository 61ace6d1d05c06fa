//! The exits from a late handoff: a member's withdrawal, and a vote to drop members.
//!
//! Either restarts the DKG. A withdrawal needs nobody's consent, so each restart doubles the time
//! that the next session gets before another one. Members therefore cannot take turns to keep a
//! handoff from completing, however long its DKG takes.
//!
//! A vote to drop every member replaces the frozen set, by validators that form a quorum of the
//! current set. So no vote gives the next key to a minority or to unknown joiners by mistake.
//!
//! The first such wait is 10 s. A drop in the same block as the transcript wins, and a later one is
//! rejected with `handoff_not_late`. The old key signs only after that commit, so it never endorses
//! a set that a drop replaces.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_chain::{ExecutionContext, ProvenSet};
use handoff_types::{
    AccountId, Epoch, Feature, Outcome, Phase, Proposal, Rejection, Threshold, Validator,
};

use crate::owners::EpochSet;
use crate::{Staking, require};

/// A handoff is late this long after its freeze, or after `epoch_duration_ms` if that is shorter.
const LATE_HANDOFF_AGE_MS: u64 = 5000;

/// The latest restart of a DKG.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SessionRestart {
    /// The epoch that the handoff would begin.
    epoch: Epoch,
    timestamp_ms: u64,
    /// No member can withdraw for this long after the restart.
    backoff_ms: u64,
}

/// The members that take the place of the whole frozen set of `epoch`.
#[derive(Clone)]
pub struct Replacement {
    pub epoch: Epoch,
    pub members: ProvenSet,
}

fn get_late_age_ms(context: &ExecutionContext) -> u64 {
    LATE_HANDOFF_AGE_MS.min(context.parameters.epoch_duration_ms)
}

/// Returns the chain time from which a vote can drop members from the frozen set.
/// There is none before the freeze, or once the transcript has committed.
pub fn get_late_time_ms(context: &ExecutionContext) -> Option<u64> {
    let freeze_ms = context.epoch_state.summary.freeze_timestamp_ms?;
    let is_frozen = matches!(context.epoch_state.phase, Phase::Frozen { .. });
    is_frozen.then_some(freeze_ms.saturating_add(get_late_age_ms(context)))
}

/// Returns the frozen set of `epoch`, from `late_time_ms` on.
fn get_late_set<'a>(
    context: &ExecutionContext<'a>,
    epoch: Epoch,
    late_time_ms: Option<u64>,
) -> Result<EpochSet<'a>, Rejection> {
    let is_late = late_time_ms.is_some_and(|time_ms| context.timestamp_ms >= time_ms);
    let frozen_set = EpochSet::get_frozen(context.epoch_state);
    frozen_set.filter(|set| is_late && set.epoch == epoch).ok_or(Rejection::HandoffNotLate)
}

/// Returns the accounts that a `drop` of `accounts` names.
pub fn expand_accounts(context: &ExecutionContext, accounts: &[AccountId]) -> Vec<AccountId> {
    let is_all =
        context.has_feature(Feature::FrozenSetReplacement) && accounts == [Proposal::ALL_MEMBERS];
    match context.epoch_state.get_next_validators() {
        Some(set) if is_all => set.get_members().iter().map(|member| member.account).collect(),
        _ => accounts.to_vec(),
    }
}

impl Staking {
    fn get_restart(&self, context: &ExecutionContext) -> Option<SessionRestart> {
        let epoch = context.epoch_state.get_epoch().next();
        self.state.session_restart.filter(|restart| restart.epoch == epoch)
    }

    /// Returns the chain time from which a member can withdraw. The withdrawals of one block share
    /// one restart.
    pub(crate) fn get_withdrawal_time_ms(&self, context: &ExecutionContext) -> Option<u64> {
        let late_time_ms = get_late_time_ms(context)?;
        let restart = self.get_restart(context).filter(|_| self.dropped_accounts.is_empty());
        let get_end_ms =
            |restart: SessionRestart| restart.timestamp_ms.saturating_add(restart.backoff_ms);
        Some(restart.map_or(late_time_ms, get_end_ms))
    }

    /// The stake limits apply to both sets that the member leaves.
    pub(crate) fn withdraw_member(
        &mut self,
        context: &ExecutionContext,
        owner: &AccountId,
        epoch: Epoch,
    ) -> Result<Outcome, Rejection> {
        let frozen_set = get_late_set(context, epoch, self.get_withdrawal_time_ms(context))?;
        let owners = self.get_owners();
        let member = owners.find_member(frozen_set, owner).ok_or(Rejection::NotValidator)?;
        let parameters = self.state.governance.get_set_parameters(context, epoch);
        let pending_parameters = self.state.governance.get_stake_parameters(context);
        let min_counts = [parameters.min_validators, pending_parameters.min_validators];
        let accounts = self.select_dropped(context, epoch, &[member.account], min_counts)?;
        require(!accounts.is_empty(), Rejection::NotValidator)?;
        if context.has_feature(Feature::WithdrawalLimits) {
            match self.state.pending_set.get(owner) {
                Some(pending) if context.has_feature(Feature::WithdrawalAsLeave) => {
                    self.check_leave(context, pending)?
                }
                pending => self.check_pending_change(context, pending, None)?,
            }
            let members = (owners.iter_members(frozen_set))
                .filter(|(_, member)| !self.dropped_accounts.contains(&member.account));
            self.check_unproven_stake(context, parameters, members, Some((*owner, member)), None)?;
        }
        self.drop_members(context, accounts);
        Ok(Outcome::StakeChanged { effective_epoch: epoch })
    }

    /// Returns those of `accounts` that are still in the late set of `epoch`. Without them, that
    /// set must keep `min_frozen_count` members, and the pending set `min_pending_count`.
    pub(crate) fn select_dropped(
        &self,
        context: &ExecutionContext,
        epoch: Epoch,
        accounts: &[AccountId],
        [min_frozen_count, min_pending_count]: [u16; 2],
    ) -> Result<Vec<AccountId>, Rejection> {
        let frozen_set = get_late_set(context, epoch, get_late_time_ms(context))?;
        let is_member = |account: &AccountId| {
            frozen_set.validators.find_account(account).is_some()
                && !self.dropped_accounts.contains(account)
        };
        let selected: Vec<_> = accounts.iter().copied().filter(is_member).collect();
        let dropped_count = self.dropped_accounts.len() + selected.len();
        let frozen_count = frozen_set.validators.get_members().len() - dropped_count;
        if !selected.is_empty() {
            require(frozen_count >= min_frozen_count.into(), Rejection::TooFewValidators)?;
            let get_owner = |account: &_| self.get_owners().get_owner(frozen_set, *account);
            let owners: Vec<_> = selected.iter().map(get_owner).collect();
            self.check_member_count(&owners, min_pending_count)?;
        }
        Ok(selected)
    }

    /// If `accounts` name all that is left of the late set of `epoch`, returns those accounts and
    /// the set's replacement. That has the current validators that have joined again since the
    /// freeze, or changed their keys or their address, and needs more than 2/3 of the current stake.
    pub(crate) fn select_replacement(
        &self,
        context: &ExecutionContext,
        epoch: Epoch,
        accounts: &[AccountId],
    ) -> Option<(Vec<AccountId>, Replacement)> {
        let frozen_set = get_late_set(context, epoch, get_late_time_ms(context)).ok()?;
        let is_remaining = |member: &&Validator| !self.dropped_accounts.contains(&member.account);
        let remaining = frozen_set.validators.get_members().iter().filter(is_remaining);
        let remaining_accounts: Vec<_> = remaining.map(|member| member.account).collect();
        if !context.has_feature(Feature::FrozenSetReplacement)
            || remaining_accounts.is_empty()
            || !remaining_accounts.iter().all(|account| accounts.contains(account))
        {
            return None;
        }
        let (owners, current_set) = (self.get_owners(), EpochSet::get_current(context.epoch_state));
        let (mut members, mut current_stake) = (ProvenSet::default(), 0);
        let joined_accounts = &self.state.pending_changes.joined_accounts;
        for member in self.state.pending_set.iter_proven_members() {
            let is_unchanged = (owners.find_member(frozen_set, &member.account))
                .filter(|old| is_remaining(old) && !joined_accounts.contains(&member.account))
                .is_some_and(|old| old.keys == member.keys && old.address == member.address);
            if !is_unchanged && let Some(current) = owners.find_member(current_set, &member.account)
            {
                members.insert_member(member.clone());
                // Otherwise the next freeze could leave the pending set to a minority, or empty.
                if !self.is_departing(&member.account) {
                    current_stake += u128::from(current.stake.0);
                }
            }
        }
        (current_stake >= current_set.validators.get_required_stake(Threshold::TwoThirds))
            .then_some((remaining_accounts, Replacement { epoch, members }))
    }

    pub(crate) fn iter_replacement_members(&self) -> impl Iterator<Item = &Validator> {
        self.replacement.iter().flat_map(|replacement| replacement.members.values())
    }

    /// The epoch machine restarts the DKG after this block's transactions. A member of the
    /// replacement stays in the pending set.
    pub(crate) fn drop_members(&mut self, context: &ExecutionContext, accounts: Vec<AccountId>) {
        let frozen_set = EpochSet::get_frozen(context.epoch_state).expect("the handoff is late");
        if context.has_feature(Feature::WithdrawalBackoff) && self.dropped_accounts.is_empty() {
            let previous = self.get_restart(context).map(|restart| restart.backoff_ms);
            let restart = SessionRestart {
                epoch: frozen_set.epoch,
                timestamp_ms: context.timestamp_ms,
                backoff_ms: previous.unwrap_or(get_late_age_ms(context)).saturating_mul(2),
            };
            self.make_state_mut().session_restart = Some(restart);
        }
        let get_owner = |account: &_| self.get_owners().get_owner(frozen_set, *account);
        let mut owners: Vec<_> = accounts.iter().map(get_owner).collect();
        let kept_owners: Vec<_> =
            self.iter_replacement_members().map(|kept| kept.account).collect();
        if self.replacement.is_some() {
            self.make_state_mut().pending_changes.joined_accounts.clear();
        }
        owners.retain(|owner| !kept_owners.contains(owner));
        owners.iter().for_each(|owner| self.remove_member(context, *owner));
        if context.has_feature(Feature::ReleaseAtDrop) {
            // A release that precedes a change of owner belongs to the account in the frozen set.
            let accounts = accounts.iter().copied().chain(owners).chain(kept_owners).collect();
            self.advance_releases(&accounts, frozen_set.epoch);
        }
        self.dropped_accounts.extend(accounts);
    }
}
