//! The effect and the outcome of each accepted stake change.

use handoff_types::limits::MAX_VALIDATORS;
use handoff_types::{AccountId, Action, Epoch, LogEntry, Outcome, Proposal, Rejection, Validator};

use crate::{EntryError, Members, StakingModel, sum_stake};

impl StakingModel {
    /// Applies the next entry if it is a stake change, and checks its outcome. `can_drop` says whether
    /// the handoff is late, and its transcript has not committed.
    pub fn apply_entry(&mut self, entry: &LogEntry, can_drop: bool) -> Result<(), EntryError> {
        if !entry.transaction.body.action.is_stake_change() {
            return Ok(());
        }
        let (position, actual, mut entry) = (entry.position, entry.outcome.clone(), entry.clone());
        let body = &mut entry.transaction.body;
        if let Action::Operate { account, action } = body.action.clone() {
            let is_operator = self.find_operator(&account) == Some(body.sender);
            if is_operator == (actual == Outcome::Rejected(Rejection::NotOperator)) {
                return Err(EntryError::WrongOperator { position, actual, is_operator });
            } else if !is_operator {
                return Ok(());
            }
            (body.sender, body.action) = (account, *action);
        }
        if let Outcome::Rejected(rejection) = actual {
            return match self.is_rejection_justified(&entry, rejection) {
                true => Ok(()),
                false => Err(EntryError::WronglyRejected { position, rejection }),
            };
        }
        let (effective_epoch, expected) =
            (self.get_effective_epoch(), self.apply_action(&entry, can_drop));
        self.governance.ownership_offers.retain(|owner, _| {
            self.pending_members.contains_key(owner) || self.suspended_members.contains_key(owner)
        });
        self.displaced_stakes.retain(|owner, _| self.pending_members.contains_key(owner));
        self.departing_accounts.retain(|owner| self.pending_members.contains_key(owner));
        let body = &entry.transaction.body;
        if matches!(actual, Outcome::StakeChanged { .. } | Outcome::Displaced { .. })
            && !matches!(body.action, Action::Withdraw { .. })
        {
            self.changed_accounts.insert(body.sender);
        }
        match expected {
            Some(expected) if expected == actual => Ok(()),
            Some(expected) => {
                Err(EntryError::WrongOutcome { position, actual, expected, effective_epoch })
            }
            None => Err(EntryError::WronglyAccepted { position }),
        }
    }

    /// Returns the suspended set if it has the validator of `owner`, and otherwise the pending set.
    fn select_set(&mut self, owner: &AccountId) -> &mut Members {
        match self.suspended_members.contains_key(owner) {
            true => &mut self.suspended_members,
            false => &mut self.pending_members,
        }
    }

    /// Returns the outcome of an accepted action, or `None` if it must not be accepted.
    fn apply_action(&mut self, entry: &LogEntry, can_drop: bool) -> Option<Outcome> {
        let effective_epoch = self.get_effective_epoch();
        let account = entry.transaction.body.sender;
        match entry.transaction.body.action.clone() {
            _ if self.is_displacement_pending(entry) => return None,
            Action::Join { .. } if self.is_registered(&account) => return None,
            Action::Join { stake, keys, address } => {
                let member = Validator { account, stake, keys: keys.keys, address };
                return self.apply_join(member);
            }
            Action::Resume {} => {
                let member = self.suspended_members.get(&account)?.clone();
                return self.apply_join(member);
            }
            Action::Leave {} => drop(self.select_set(&account).remove(&account)?),
            Action::SetStake { stake } => {
                self.select_set(&account).get_mut(&account)?.stake = stake
            }
            Action::RotateKeys { keys } => {
                self.select_set(&account).get_mut(&account)?.keys = keys.keys
            }
            Action::SetAddress { address } => {
                self.select_set(&account).get_mut(&account)?.address = address
            }
            Action::SetOwner { .. } if self.governance.is_owner_locked(&account, entry) => {
                return None;
            }
            Action::SetOwner { owner } => {
                self.select_set(&account).get(&account)?;
                self.governance.ownership_offers.insert(account, owner);
                self.governance
                    .ownership_offers
                    .retain(|old_owner, new_owner| old_owner != new_owner);
                return Some(Outcome::Transferred);
            }
            Action::AcceptOwnership { account: old_owner } => {
                self.governance.change_owner(entry, old_owner, effective_epoch)?;
                let displaced_stake = self.displaced_stakes.remove(&old_owner);
                self.displaced_stakes.extend(displaced_stake.map(|stake| (account, stake)));
                if self.departing_accounts.remove(&old_owner) {
                    self.departing_accounts.insert(account);
                }
                (!self.is_registered(&account)).then_some(())?;
                let members = self.select_set(&old_owner);
                let member = Validator { account, ..members.remove(&old_owner)? };
                members.insert(account, member);
            }
            Action::Withdraw { epoch } => {
                let account = self.find_frozen_account(&account)?;
                self.drop_members(epoch, &[account]).filter(|()| can_drop)?;
                return Some(Outcome::StakeChanged { effective_epoch: epoch });
            }
            Action::Vote { proposal } => {
                self.find_current(&account)?;
                if !self.governance.add_vote(
                    entry,
                    &proposal,
                    &self.current_members,
                    self.protocol_version,
                ) {
                    return Some(Outcome::VoteRecorded);
                }
                let effective_epoch = self.apply_proposal(entry, *proposal, can_drop)?;
                return Some(Outcome::ProposalPassed { effective_epoch });
            }
            Action::RetractVote { proposal } => {
                return self
                    .governance
                    .remove_vote(&account, &proposal)
                    .then_some(Outcome::VoteRecorded);
            }
            Action::SetOperator { operator } => {
                self.governance.set_operator(account, operator);
                return self.has_validator(&account).then_some(Outcome::Transferred);
            }
            Action::SetMetadata { .. } => {
                return self.has_validator(&account).then_some(Outcome::Transferred);
            }
            Action::Transfer { .. } | Action::Application { .. } | Action::Operate { .. } => {
                return None;
            }
        }
        Some(Outcome::StakeChanged { effective_epoch })
    }

    fn apply_join(&mut self, member: Validator) -> Option<Outcome> {
        let effective_epoch = self.get_effective_epoch();
        self.joined_accounts.insert(member.account);
        if !self.has_validator(&member.account) {
            self.governance.operators.remove(&member.account);
            self.governance.owner_lock_ends_ms.remove(&member.account);
        }
        let approved_stake = self.governance.admissions.remove(&member.account);
        let parameters = self.governance.get_parameters(effective_epoch);
        let is_approved = self.suspended_members.remove(&member.account).is_some()
            || approved_stake >= Some(member.stake)
            || !parameters.requires_join_approval;
        let mut outcome = Outcome::StakeChanged { effective_epoch };
        if self.count_remaining_members() >= parameters.max_validators.into()
            || self.pending_members.len() >= MAX_VALIDATORS
        {
            let has_entered = |other: &&Validator| match self.frozen_members {
                Some(_) => self.find_frozen_account(&other.account).is_some(),
                None => self.find_current(&other.account).is_some(),
            };
            let is_displaceable = |other: &&Validator| {
                !self.departing_accounts.contains(&other.account)
                    && (self.pending_members.len() < MAX_VALIDATORS
                        || !self.changed_accounts.contains(&other.account))
            };
            let smallest = self
                .pending_members
                .values()
                .filter(has_entered)
                .filter(is_displaceable)
                .min_by_key(|other| other.stake);
            let &Validator { account, stake, .. } =
                smallest.filter(|other| other.stake < member.stake)?;
            self.displaced_stakes.insert(member.account, stake);
            if self.changed_accounts.contains(&account) {
                self.departing_accounts.insert(account);
            } else {
                self.pending_members.remove(&account);
            }
            outcome = Outcome::Displaced { effective_epoch, account };
        }
        (self.pending_members.insert(member.account, member).is_none() && is_approved)
            .then_some(outcome)
    }

    /// Returns the epoch in which `proposal` takes effect.
    fn apply_proposal(
        &mut self,
        entry: &LogEntry,
        proposal: Proposal,
        can_drop: bool,
    ) -> Option<Epoch> {
        let effective_epoch = self.get_effective_epoch();
        match proposal {
            Proposal::Drop { epoch, accounts } => {
                return self.drop_members(epoch, &accounts).filter(|()| can_drop).map(|()| epoch);
            }
            Proposal::Remove { accounts } => {
                for account in accounts {
                    let is_current = self.current_members.contains_key(&account);
                    let is_frozen =
                        self.frozen_members.as_ref().is_some_and(|set| set.contains_key(&account));
                    let epochs = [
                        (self.epoch, is_current),
                        (self.epoch.next(), is_frozen),
                        (effective_epoch, true),
                    ];
                    for (epoch, is_member) in epochs {
                        let owner = self.governance.get_owner(epoch, account);
                        if is_member && self.select_set(&owner).remove(&owner).is_some() {
                            break;
                        }
                    }
                }
            }
            Proposal::FreezeNow { epoch } => {
                (epoch == self.epoch && self.frozen_members.is_none()).then_some(())?;
                self.governance.freeze_request = Some((epoch, entry.timestamp_ms));
            }
            Proposal::RequireBoundSignatures {} => {}
            Proposal::Admit { account, stake } => {
                self.governance.admissions.insert(account, stake);
                return Some(self.epoch);
            }
            Proposal::SetParameters { changes } => {
                let parameters = changes.apply_to(self.governance.get_parameters(effective_epoch));
                self.governance.schedule_parameters(effective_epoch, parameters);
            }
        }
        Some(effective_epoch)
    }

    /// Fails unless `accounts` has a member of the frozen set of `epoch`.
    fn drop_members(&mut self, epoch: Epoch, accounts: &[AccountId]) -> Option<()> {
        let mut members = self.frozen_members.clone()?;
        let dropped = Vec::from_iter(accounts.iter().filter_map(|account| members.remove(account)));
        (epoch == self.epoch.next() && !dropped.is_empty()).then_some(())?;
        if members.is_empty() {
            members = self.select_replacement(&dropped)?;
            self.joined_accounts.clear();
        }
        for member in dropped.iter().filter(|member| !members.contains_key(&member.account)) {
            self.pending_members.remove(&self.governance.get_owner(epoch, member.account));
        }
        self.frozen_members = Some(members);
        self.drop_count += 1;
        Some(())
    }

    /// Returns the current validators that have joined again or whose pending node is not one of
    /// `frozen`, if they are a quorum.
    fn select_replacement(&self, frozen: &[Validator]) -> Option<Members> {
        let is_frozen = |new: &Validator| {
            frozen.iter().any(|old| *old == Validator { stake: old.stake, ..new.clone() })
        };
        let (current, members): (Vec<_>, _) = (self.pending_members.values())
            .filter(|member| self.joined_accounts.contains(&member.account) || !is_frozen(member))
            .filter_map(|member| {
                Some((self.find_current(&member.account)?, (member.account, member.clone())))
            })
            .unzip();
        (3 * sum_stake(current) > 2 * sum_stake(self.current_members.values())).then_some(members)
    }
}
