//! Stake changes, and the dispatch of all system actions.
//!
//! The pending set is the result of every accepted change, and is always a valid set. A freeze
//! copies it, so an accepted change takes effect unless `drops` removes its validator. An
//! increase leaves the balance at once. A decrease joins the queue of `releases`. A change of a
//! suspended validator affects no set, so the limits of the pending set apply only to its resumption.

use handoff_chain::{ExecutionContext, ProvenValidator};
use handoff_types::limits::MAX_VALIDATORS;
use handoff_types::{
    AccountId, Action, Amount, Feature, FreeAction, Metadata, Outcome, ProvenKeys, Rejection,
    Stake, TransactionBody, Validator,
};

use crate::owners::EpochSet;
use crate::{Release, StakeFunds, Staking, StakingState, require};

/// The member that an entry into a full set displaces.
pub(crate) struct Displacement {
    account: AccountId,
    stake: Stake,
    /// Whether it has an accepted change, and so stays for one more epoch.
    is_deferred: bool,
}

impl Staking {
    /// Executes a system action, and changes nothing if it returns an error. Any other action has
    /// no effect.
    pub fn execute_action(
        &mut self,
        context: &ExecutionContext,
        funds: &mut dyn StakeFunds,
        sender: &AccountId,
        action: &Action,
    ) -> Result<Outcome, Rejection> {
        if context.has_feature(Feature::FeeAllowance)
            && let Some(free_action) = action.get_free_action()
        {
            self.authorize_action(context, sender, free_action)?;
        }
        let get_member = || self.find_registered_member(sender).ok_or(Rejection::NotValidator);
        let is_suspended = self.is_suspended(sender);
        let member = match action {
            Action::Transfer { .. } | Action::Application { .. } => {
                return Err(Rejection::NoEffect);
            }
            Action::Join { .. } if is_suspended => return Err(Rejection::AlreadyValidator),
            Action::Join { stake, keys, address } => {
                let (account, address) = (*sender, address.clone());
                let member = Validator { account, stake: *stake, keys: keys.keys.clone(), address };
                return self.join_set(context, funds, member, keys);
            }
            Action::Resume {} => return self.resume_member(context, sender),
            Action::Leave {} if is_suspended => None,
            Action::Leave {} => {
                self.check_leave(context, &*get_member()?)?;
                None
            }
            Action::SetStake { stake } => {
                let old = get_member()?;
                let parameters = self.state.governance.get_stake_parameters(context);
                require(*stake >= parameters.min_stake, Rejection::StakeTooLow)?;
                let is_meaningful = *stake >= self.compute_min_stake(context).min(old.stake);
                require(is_meaningful, Rejection::StakeBelowMeanShare)?;
                self.check_displacement(context.epoch_state, sender, *stake)?;
                check_balance(funds, sender, stake.0.saturating_sub(old.stake.0))?;
                let member = old.clone().with_stake(*stake);
                if !is_suspended {
                    self.check_pending_change(context, Some(&old), Some(&member))?;
                }
                Some(member)
            }
            Action::RotateKeys { keys } => {
                let member = get_member()?;
                Some(self.check_keys(context, &member, keys)?)
            }
            Action::SetAddress { address } => Some(get_member()?.with_address(address.clone())),
            Action::SetOwner { owner } => return self.offer_ownership(context, *sender, *owner),
            Action::AcceptOwnership { account } => {
                return self.accept_ownership(context, account, *sender);
            }
            Action::Withdraw { epoch } => return self.withdraw_member(context, sender, *epoch),
            Action::Vote { proposal } => return self.cast_vote(context, *sender, proposal),
            Action::RetractVote { proposal } => {
                return self.retract_vote(context, *sender, proposal);
            }
            Action::SetOperator { operator } => {
                return Ok(self.set_operator(context, *sender, *operator));
            }
            Action::SetMetadata { name, contact } => {
                let metadata = Metadata { name: name.clone(), contact: contact.clone() };
                return Ok(self.update_profile(context, *sender, |old| old.metadata = metadata));
            }
            Action::Operate { account, action } => {
                require(action.is_allowed_for_operator(), Rejection::NoEffect)?;
                return self.execute_action(context, funds, account, action);
            }
        };
        let effective_epoch = context.epoch_state.get_effective_epoch();
        match member {
            Some(member) => {
                if !is_suspended {
                    self.check_repeated_change(context, &member)?;
                }
                self.insert_member(context, funds, member);
            }
            None => self.remove_member(context, *sender),
        }
        Ok(Outcome::StakeChanged { effective_epoch })
    }

    /// Returns whether a vote has approved the join, and the member that it displaces.
    pub(crate) fn check_join_eligibility(
        &self,
        context: &ExecutionContext,
        account: &AccountId,
        stake: Stake,
    ) -> Result<(bool, Option<&Validator>), Rejection> {
        let StakingState { pending_set, governance, .. } = &*self.state;
        let parameters = governance.get_stake_parameters(context);
        require(!pending_set.contains_key(account), Rejection::AlreadyValidator)?;
        require(stake >= parameters.min_stake, Rejection::StakeTooLow)?;
        require(stake >= self.compute_min_stake(context), Rejection::StakeBelowMeanShare)?;
        let is_approved = governance.admissions.get(account).is_some_and(|max| stake <= *max);
        let needs_approval = parameters.requires_join_approval && !self.is_suspended(account);
        require(is_approved || !needs_approval, Rejection::JoinNotApproved)?;
        let mut displaced = None;
        if self.iter_remaining_members().count() >= parameters.max_validators.into()
            || (context.has_feature(Feature::BoundedPendingSet)
                && pending_set.len() >= MAX_VALIDATORS)
        {
            displaced = self.select_displaced_member(context, stake);
            require(displaced.is_some(), Rejection::TooManyValidators)?;
        }
        Ok((is_approved, displaced))
    }

    /// Checks the limits on unproven stake for a joining or resuming `member`. An approved one is
    /// exempt, so that a small set can grow. The last argument is from [`Self::check_join_eligibility`].
    pub(crate) fn check_entry_limits(
        &self,
        context: &ExecutionContext,
        member: &Validator,
        (is_approved, displaced): (bool, Option<&Validator>),
    ) -> Result<Option<Displacement>, Rejection> {
        let is_deferred = context.has_feature(Feature::DeferredDisplacement)
            && displaced.is_some_and(|old| self.has_pending_change(context.epoch_state, old));
        if !is_approved {
            self.check_pending_change(context, displaced, Some(member))?;
            if is_deferred {
                self.check_pending_change(context, None, Some(member))?;
            }
            self.check_repeated_change(context, member)?;
        }
        Ok(displaced.map(|old| Displacement {
            account: old.account,
            stake: old.stake,
            is_deferred,
        }))
    }

    fn join_set(
        &mut self,
        context: &ExecutionContext,
        funds: &mut dyn StakeFunds,
        member: Validator,
        keys: &ProvenKeys,
    ) -> Result<Outcome, Rejection> {
        let Validator { account, stake, .. } = member;
        let eligibility = self.check_join_eligibility(context, &account, stake)?;
        check_balance(funds, &account, stake.0)?;
        let displacement = self.check_entry_limits(context, &member, eligibility)?;
        let member = self.check_keys(context, &member, keys)?;

        self.insert_member(context, funds, member);
        if !self.is_in_epoch_set(context.epoch_state, &account) {
            let state = self.make_state_mut();
            state.owner_lock_ends_ms.remove(&account);
            state.extension.profiles.remove(&account);
        }
        Ok(self.complete_entry(context, account, displacement))
    }

    /// Records that the validator of `account` has entered the pending set, by a join or a resumption.
    pub(crate) fn complete_entry(
        &mut self,
        context: &ExecutionContext,
        account: AccountId,
        displacement: Option<Displacement>,
    ) -> Outcome {
        let StakingState { governance, owners, displacements, pending_changes, .. } =
            self.make_state_mut();
        governance.admissions.remove(&account);
        if context.has_feature(Feature::PendingChangeRecord) {
            pending_changes.joined_accounts.insert(account);
        }
        if owners.find_member(EpochSet::get_current(context.epoch_state), &account).is_none() {
            governance.unreachable_counts.remove(&account);
        }
        let effective_epoch = context.epoch_state.get_effective_epoch();
        let Some(displaced) = displacement else {
            return Outcome::StakeChanged { effective_epoch };
        };
        if context.has_feature(Feature::RecordedDisplacements) {
            displacements.insert(account, (effective_epoch, displaced.stake));
        }
        if displaced.is_deferred {
            pending_changes.record_departure(context, displaced.account);
        } else {
            self.remove_member(context, displaced.account);
        }
        Outcome::Displaced { effective_epoch, account: displaced.account }
    }

    /// Peers are addressed by identity key across the previous, current and next sets, so one
    /// key never names two validators in any of them. The pairing check comes last.
    fn check_keys(
        &self,
        context: &ExecutionContext,
        Validator { account, stake, address, .. }: &Validator,
        proven: &ProvenKeys,
    ) -> Result<ProvenValidator, Rejection> {
        let (view, keys) = (context.epoch_state, &proven.keys);
        let registered = self.state.pending_set.iter().chain(&*self.get_suspensions().members);
        let is_duplicate = EpochSet::iter_sets(view)
            .flat_map(|set| self.get_owners().iter_members(set))
            .chain(registered.map(|(owner, member)| (*owner, member)))
            .chain(self.iter_replacement_members().map(|member| (member.account, member)))
            .filter(|(owner, _)| owner != account)
            .any(|(_, other)| {
                other.keys.identity_key == keys.identity_key
                    || other.keys.consensus_key == keys.consensus_key
                    || other.keys.encryption_key == keys.encryption_key
            });
        require(!is_duplicate, Rejection::DuplicateKey)?;
        ProvenValidator::verify(context, *account, *stake, proven, address.clone())
    }

    /// Bonds or unbonds the difference in stake. The caller has checked the balance.
    fn insert_member(
        &mut self,
        context: &ExecutionContext,
        funds: &mut dyn StakeFunds,
        member: ProvenValidator,
    ) {
        let (account, new_stake) = (member.account, member.stake.0);
        let is_suspended = self.is_suspended(&account);
        let state = self.make_state_mut();
        let old = if is_suspended {
            state.extension.suspensions.members.insert_member(member)
        } else {
            state.pending_changes.record_change(context, account);
            state.pending_set.insert_member(member)
        };
        let old_stake = old.map_or(0, |old| old.stake.0);
        if new_stake > old_stake {
            let increase = Amount((new_stake - old_stake).into());
            funds.debit_stake(&account, increase);
        } else if new_stake < old_stake {
            self.unbond_stake(context, account, Stake(old_stake - new_stake));
        }
    }

    /// Does nothing if `account` is in neither the pending nor the suspended set.
    pub(crate) fn remove_member(&mut self, context: &ExecutionContext, account: AccountId) {
        let state = self.make_state_mut();
        state.owners.offers.remove(&account);
        state.displacements.remove(&account);
        state.pending_changes.remove_account(&account);
        let suspended = state.extension.suspensions.remove_member(&account);
        if let Some(old) = state.pending_set.remove_member(&account).or(suspended) {
            self.unbond_stake(context, account, old.stake);
        }
        self.prune_owner_locks(context);
    }

    fn unbond_stake(&mut self, context: &ExecutionContext, account: AccountId, stake: Stake) {
        let effective_epoch = context.epoch_state.get_effective_epoch();
        self.add_release(context, Release { account, stake, effective_epoch });
    }

    /// Checks that `sender` owns or operates the validator for which it sends `action`, or has an
    /// offer of it.
    pub fn authorize_action(
        &self,
        context: &ExecutionContext,
        sender: &AccountId,
        action: FreeAction,
    ) -> Result<(), Rejection> {
        let (state, owners) = (context.epoch_state, self.get_owners());
        let is_owner = match (action, EpochSet::get_frozen(state)) {
            (FreeAction::AcceptOwnership { account }, _) => {
                return require(
                    owners.offers.get(&account) == Some(sender),
                    Rejection::NoOwnershipOffer,
                );
            }
            (FreeAction::Operate { account }, _) => {
                return require(self.is_operator(state, &account, sender), Rejection::NotOperator);
            }
            // An owner that has left can still revoke the key that votes for it.
            (FreeAction::SetOperator | FreeAction::SetMetadata, _) => {
                self.has_validator(state, sender)
            }
            (FreeAction::Resume, _) => {
                return require(self.is_suspended(sender), Rejection::NotSuspended);
            }
            (FreeAction::RotateKeys, _) => self.is_registered(sender),
            (FreeAction::Vote, _) => {
                owners.find_member(EpochSet::get_current(state), sender).is_some()
            }
            (FreeAction::Withdraw, Some(frozen_set)) => (owners.find_member(frozen_set, sender))
                .is_some_and(|member| !self.dropped_accounts.contains(&member.account)),
            _ => self.state.pending_set.contains_key(sender),
        };
        require(is_owner, Rejection::NotValidator)
    }

    /// Whether `body` is a system action of an account that owns stake, operates a validator or has an
    /// offer of one. An application must not refuse those, since such an account may have no balance.
    pub fn is_owner_action(&self, context: &ExecutionContext, body: &TransactionBody) -> bool {
        let is_authorized = |action| self.authorize_action(context, &body.sender, action).is_ok();
        body.action.is_stake_change()
            && (self.has_owner(context.epoch_state, &body.sender)
                || body.action.get_free_action().is_some_and(is_authorized))
    }

    /// Implements [`handoff_chain::Admission::predict_rejection`]. The owners are few, so their
    /// actions other than a join are not examined.
    pub fn predict_rejection(
        &self,
        context: &ExecutionContext,
        funds: &dyn StakeFunds,
        TransactionBody { sender, action, .. }: &TransactionBody,
    ) -> bool {
        match action {
            Action::Join { stake, .. } => {
                // The balance comes first, since the other checks scan the pending set.
                check_balance(funds, sender, stake.0).is_err()
                    || self.check_join_eligibility(context, sender, *stake).is_err()
            }
            Action::AcceptOwnership { account } => {
                self.get_owners().offers.get(account) != Some(sender)
            }
            Action::Operate { account, .. } => {
                !self.is_operator(context.epoch_state, account, sender)
            }
            _ => !self.has_validator(context.epoch_state, sender),
        }
    }
}

fn check_balance(
    funds: &dyn StakeFunds,
    account: &AccountId,
    increase: u64,
) -> Result<(), Rejection> {
    require(funds.get_balance(account).0 >= increase.into(), Rejection::InsufficientBalance)
}
