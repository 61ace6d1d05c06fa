//! Votes of the validators' owners.
//!
//! A vote counts with its sender's stake in the current set. The vote that brings a proposal above
//! 2/3 of that set's stake executes it. No rule here acts without a transaction in the log.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_chain::ExecutionContext;
use handoff_types::{
    AccountId, Epoch, EpochState, Feature, Outcome, Parameters, Phase, Proposal, Rejection, Stake,
    Threshold,
};

use crate::drops::{Replacement, expand_accounts};
use crate::owners::EpochSet;
use crate::{Staking, StakingState, require};

/// A vote expires after this much chain time.
pub(crate) const VOTE_LIFETIME_MS: u64 = 7 * 24 * 60 * 60 * 1000;
/// A further vote of an owner replaces its oldest. Emergency votes count separately, so that an operator
/// cannot replace the others. With 1,024 owners, votes take at most 10 MB.
const MAX_VOTES_PER_OWNER: usize = 8;

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    pub proposal: Proposal,
    pub expires_at_ms: u64,
}

#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Governance {
    /// The votes of each owner, oldest first.
    pub votes: BTreeMap<AccountId, Vec<Vote>>,
    /// The most stake with which each approved account may join.
    pub admissions: BTreeMap<AccountId, Stake>,
    /// The latest parameter changes, by the epoch in which they take effect.
    pub scheduled_parameters: BTreeMap<Epoch, Parameters>,
    /// How many consecutive placements have shown each owner's validator as unreachable.
    pub unreachable_counts: BTreeMap<AccountId, u8>,
}

fn is_active_epoch(state: &EpochState, epoch: Epoch) -> bool {
    epoch == state.get_epoch() && matches!(state.phase, Phase::Active)
}

impl Vote {
    fn is_open(&self, context: &ExecutionContext) -> bool {
        let is_obsolete = match self.proposal {
            Proposal::Drop { epoch, .. } => epoch <= context.epoch_state.get_epoch(),
            Proposal::FreezeNow { epoch } => !is_active_epoch(context.epoch_state, epoch),
            _ => false,
        };
        context.timestamp_ms < self.expires_at_ms && !is_obsolete
    }
}

impl StakingState {
    /// Returns the votes that count now, with the owner and the stake of each.
    pub(crate) fn iter_votes<'a>(
        &'a self,
        context: ExecutionContext<'a>,
    ) -> impl Iterator<Item = (AccountId, Stake, &'a Vote)> {
        let current_set = EpochSet::get_current(context.epoch_state);
        self.owners.iter_members(current_set).flat_map(move |(owner, member)| {
            let votes = self.governance.votes.get(&owner).into_iter().flatten();
            let open_votes = votes.filter(move |vote| vote.is_open(&context));
            open_votes.map(move |vote| (owner, member.stake, vote))
        })
    }
}

impl Governance {
    pub(crate) fn retain_votes(&mut self, is_retained: impl Fn(&AccountId, &Vote) -> bool) {
        self.votes.retain(|owner, votes| {
            votes.retain(|vote| is_retained(owner, vote));
            !votes.is_empty()
        });
    }

    /// Returns the parameters after every change that has passed.
    fn get_pending_parameters<'a>(&'a self, context: &ExecutionContext<'a>) -> &'a Parameters {
        self.scheduled_parameters.values().next_back().unwrap_or(context.parameters)
    }

    /// Returns the parameters that limit the validator set of `epoch`, which has not started.
    pub(crate) fn get_set_parameters<'a>(
        &'a self,
        context: &ExecutionContext<'a>,
        epoch: Epoch,
    ) -> &'a Parameters {
        match self.scheduled_parameters.range(..=epoch).next_back() {
            Some((_, parameters)) if context.has_feature(Feature::EffectiveEpochParameters) => {
                parameters
            }
            _ => context.parameters,
        }
    }

    /// Returns the parameters that limit a change of the pending set.
    pub(crate) fn get_stake_parameters<'a>(
        &'a self,
        context: &ExecutionContext<'a>,
    ) -> &'a Parameters {
        self.get_set_parameters(context, context.epoch_state.get_effective_epoch())
    }
}

impl Staking {
    pub(crate) fn cast_vote(
        &mut self,
        context: &ExecutionContext,
        owner: AccountId,
        proposal: &Proposal,
    ) -> Result<Outcome, Rejection> {
        let current_set = EpochSet::get_current(context.epoch_state);
        let voters = self.get_owners().iter_members(current_set);
        let voters: BTreeSet<_> = voters.map(|(owner, _)| owner).collect();
        require(voters.contains(&owner), Rejection::NotValidator)?;
        let effect = self.check_proposal(context, proposal)?;

        let state = self.make_state_mut();
        state.governance.retain_votes(|voter, vote| {
            let is_replaced = *voter == owner && vote.proposal == *proposal;
            vote.is_open(context) && voters.contains(voter) && !is_replaced
        });
        let votes = state.governance.votes.entry(owner).or_default();
        let shares_limit = |vote: &Vote| {
            !context.has_feature(Feature::ValidatorProfiles)
                || vote.proposal.is_emergency() == proposal.is_emergency()
        };
        if votes.iter().filter(|vote| shares_limit(vote)).count() == MAX_VOTES_PER_OWNER
            && let Some(oldest_index) = votes.iter().position(shares_limit)
        {
            votes.remove(oldest_index);
        }
        let expires_at_ms = context.timestamp_ms.saturating_add(VOTE_LIFETIME_MS);
        votes.push(Vote { proposal: proposal.clone(), expires_at_ms });

        let votes = state.iter_votes(*context).filter(|(.., vote)| vote.proposal == *proposal);
        let stake: u128 = votes.map(|(_, stake, _)| u128::from(stake.0)).sum();
        if stake < current_set.validators.get_required_stake(Threshold::TwoThirds) {
            return Ok(Outcome::VoteRecorded);
        }
        state.governance.retain_votes(|_, vote| vote.proposal != *proposal);
        Ok(Outcome::ProposalPassed { effective_epoch: self.execute_effect(context, effect) })
    }

    pub(crate) fn retract_vote(
        &mut self,
        context: &ExecutionContext,
        owner: AccountId,
        proposal: &Proposal,
    ) -> Result<Outcome, Rejection> {
        let is_match =
            |voter: &AccountId, vote: &Vote| *voter == owner && vote.proposal == *proposal;
        let state = &self.state;
        let has_vote = state.iter_votes(*context).any(|(voter, _, vote)| is_match(&voter, vote));
        require(has_vote, Rejection::NoEffect)?;
        let governance = &mut self.make_state_mut().governance;
        governance.retain_votes(|voter, vote| !is_match(voter, vote));
        Ok(Outcome::VoteRecorded)
    }

    /// Returns the owners of the pending and suspended validators that `accounts` name. An account names
    /// one validator: the first that it has in the current, the frozen or those two sets. Earlier
    /// rules select all of them, and also the validator of a dropped member's last owner.
    fn select_removed(&self, context: &ExecutionContext, accounts: &[AccountId]) -> Vec<AccountId> {
        let names_one_validator = context.has_feature(Feature::OneRemovalPerAccount);
        let max_count = if names_one_validator { 1 } else { usize::MAX };
        let selected = accounts.iter().flat_map(|account| {
            (EpochSet::iter_sets(context.epoch_state).skip(1))
                .filter(|set| {
                    !names_one_validator || set.validators.find_account(account).is_some()
                })
                .map(|set| self.get_owners().get_owner(set, *account))
                .chain([*account])
                .filter(|owner| self.is_registered(owner))
                .take(max_count)
        });
        BTreeSet::from_iter(selected).into_iter().collect()
    }

    /// Returns what `proposal` would do if it passed now.
    fn check_proposal(
        &self,
        context: &ExecutionContext,
        proposal: &Proposal,
    ) -> Result<Effect, Rejection> {
        let StakingState { pending_set, governance, requested_freeze_epoch, .. } = &*self.state;
        match proposal {
            // `min_validators` must not block this exit, since it changes only at a handoff.
            Proposal::Drop { epoch, accounts } => {
                let accounts = &expand_accounts(context, accounts);
                if let Some((accounts, replacement)) =
                    self.select_replacement(context, *epoch, accounts)
                {
                    return Ok(Effect::Drop(accounts, Some(replacement)));
                }
                let accounts = self.select_dropped(context, *epoch, accounts, [1, 1])?;
                require(!accounts.is_empty(), Rejection::NoEffect)?;
                Ok(Effect::Drop(accounts, None))
            }
            Proposal::Remove { accounts } => {
                let owners = self.select_removed(context, accounts);
                require(!owners.is_empty(), Rejection::NoEffect)?;
                let min_count = governance.get_stake_parameters(context).min_validators;
                self.check_member_count(&owners, min_count)?;
                self.check_proven_member_remains(context, &owners)?;
                Ok(Effect::Remove(owners))
            }
            Proposal::Admit { account, stake } => {
                // An admitted account can enter the pending set by a change of owner.
                let is_revocation =
                    stake.0 == 0 && context.has_feature(Feature::MemberAdmissionRevocation);
                require(is_revocation || !pending_set.contains_key(account), Rejection::NoEffect)?;
                let approved_stake = governance.admissions.get(account).copied();
                require(approved_stake.unwrap_or_default() != *stake, Rejection::NoEffect)?;
                Ok(Effect::Admit(*account, *stake))
            }
            Proposal::SetParameters { changes } => {
                let pending = governance.get_pending_parameters(context);
                let parameters = changes.apply_to(pending);
                require(parameters != *pending, Rejection::NoEffect)?;
                let member_count = self.iter_remaining_members().count();
                let is_valid = match context.has_feature(Feature::CheckedValidatorLimits) {
                    true => changes.check_changes(pending, member_count).is_ok(),
                    false => parameters.validate().is_ok(),
                };
                require(is_valid, Rejection::InvalidParameters)?;
                Ok(Effect::SetParameters(parameters))
            }
            Proposal::FreezeNow { epoch } => {
                let is_active = is_active_epoch(context.epoch_state, *epoch);
                let has_passed = *requested_freeze_epoch == Some(*epoch);
                require(is_active && !has_passed, Rejection::NoEffect).map(|()| Effect::FreezeNow)
            }
            Proposal::RequireBoundSignatures {} => {
                let has_passed = self.state.bound_signature_epoch.is_some();
                require(!has_passed, Rejection::NoEffect).map(|()| Effect::RequireBoundSignatures)
            }
        }
    }

    /// Returns the epoch in which `effect` takes effect.
    fn execute_effect(&mut self, context: &ExecutionContext, effect: Effect) -> Epoch {
        let (epoch, effective_epoch) =
            (context.epoch_state.get_epoch(), context.epoch_state.get_effective_epoch());
        let StakingState { governance, requested_freeze_epoch, bound_signature_epoch, .. } =
            self.make_state_mut();
        match effect {
            Effect::FreezeNow => {
                *requested_freeze_epoch = Some(epoch);
                epoch.next()
            }
            Effect::RequireBoundSignatures => *bound_signature_epoch.insert(effective_epoch),
            Effect::Drop(accounts, replacement) => {
                self.replacement = replacement;
                self.drop_members(context, accounts);
                epoch.next()
            }
            Effect::Remove(owners) => {
                owners.into_iter().for_each(|owner| self.remove_member(context, owner));
                effective_epoch
            }
            Effect::Admit(account, stake) => {
                governance.admissions.insert(account, stake);
                governance.admissions.retain(|_, stake| stake.0 > 0);
                epoch
            }
            Effect::SetParameters(parameters) => {
                governance.scheduled_parameters.retain(|scheduled, _| *scheduled > epoch);
                governance.scheduled_parameters.insert(effective_epoch, parameters);
                effective_epoch
            }
        }
    }
}

/// A proposal that has been checked against the current state.
enum Effect {
    Drop(Vec<AccountId>, Option<Replacement>),
    Remove(Vec<AccountId>),
    Admit(AccountId, Stake),
    SetParameters(Parameters),
    FreezeNow,
    RequireBoundSignatures,
}
