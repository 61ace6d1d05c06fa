//! P3 and P4: each entry's epoch, the freeze positions, and the sets that the log implies.

use std::collections::{BTreeMap, BTreeSet};

use handoff_types::limits::MAX_VALIDATORS;
use handoff_types::{
    AccountId, Action, Amount, Epoch, Genesis, GenesisSpec, LogEntry, Outcome, Parameters,
    Proposal, Registration, Rejection, SignedHandoff, Stake, Validator,
};

use super::epochs::find_epoch;
use super::governance::GovernanceModel;
use super::log::Fees;
use super::suspension::{PendingSet, find_suspension_error};
use super::{Findings, Promise, require};
use crate::history::{EpochRecord, History};

/// A handoff is late this long after its freeze at the latest.
const LATE_HANDOFF_AGE_MS: u64 = 5000;

type Members = BTreeMap<AccountId, Validator>;

pub(super) struct StakingChecker<'a> {
    spec: &'a GenesisSpec,
    epochs: &'a [EpochRecord],
    handoffs: &'a [SignedHandoff],
    /// The genesis set after every accepted change so far.
    members: Members,
    /// The validators that a freeze has taken out of `members`. No run suspends more than 1,024.
    suspended_members: Members,
    /// From a freeze to the next epoch's start: the frozen set without its dropped members.
    frozen_members: Option<Members>,
    /// The stake that each joiner has displaced since the latest freeze.
    displaced_stakes: BTreeMap<AccountId, Stake>,
    /// The senders of the changes that were accepted since the latest freeze.
    changed_accounts: BTreeSet<AccountId>,
    /// The displaced members that stay until the next freeze has included their changes.
    departing_accounts: BTreeSet<AccountId>,
    /// The epochs whose successor's set has not been compared with the model.
    unchecked_epochs: &'a [EpochRecord],
    governance: GovernanceModel,
}

impl<'a> StakingChecker<'a> {
    pub fn new(genesis: &'a Genesis, history: &'a History) -> Self {
        let registrations = genesis.spec.validators.iter().cloned();
        let members = registrations.map(|Registration { account, stake, keys, address }| {
            (account, Validator { account, stake, keys: keys.keys, address })
        });
        Self {
            spec: &genesis.spec,
            epochs: &history.epochs,
            handoffs: &history.handoffs,
            members: members.collect(),
            suspended_members: Members::new(),
            frozen_members: None,
            displaced_stakes: BTreeMap::new(),
            changed_accounts: BTreeSet::new(),
            departing_accounts: BTreeSet::new(),
            unchecked_epochs: &history.epochs,
            governance: GovernanceModel::new(genesis.spec.parameters.clone()),
        }
    }

    /// Compares the model with each set whose epoch started within the first `log_size` entries.
    pub fn check_frozen_sets(&mut self, log_size: u64, findings: &mut Findings) {
        while let [outgoing, later @ ..] = self.unchecked_epochs
            && outgoing.freeze_position.is_some_and(|position| position.0 <= log_size)
        {
            if self.frozen_members.is_none() {
                self.suspend_members(outgoing, findings);
            }
            let expected = self.frozen_members.get_or_insert_with(|| {
                self.displaced_stakes.clear();
                self.changed_accounts.clear();
                let frozen_members = self.members.clone();
                self.members.retain(|account, _| !self.departing_accounts.remove(account));
                frozen_members
            });
            let Some(incoming) = later.first().filter(|record| record.start_position.0 <= log_size)
            else {
                return;
            };
            let actual: BTreeMap<_, _> =
                incoming.validators.iter().map(|member| (&member.account, member)).collect();
            let accounts = expected.keys().chain(actual.keys().copied());
            let get_pair = |account| (actual.get(account).copied(), expected.get(account));
            if let Some((actual, expected)) = accounts.map(get_pair).find(|pair| pair.0 != pair.1) {
                let epoch = incoming.response.epoch;
                let message = format_args!(
                    "epoch {epoch} has {actual:?}, but the changes before its freeze give {expected:?}"
                );
                findings.add_violation(Promise::P4, message);
            }
            (self.unchecked_epochs, self.frozen_members) = (later, None);
        }
    }

    fn suspend_members(&mut self, record: &EpochRecord, findings: &mut Findings) {
        let epoch = record.response.epoch;
        let pending_set = PendingSet {
            members: &self.members,
            changed_accounts: &self.changed_accounts,
            departing_count: self.departing_accounts.len(),
        };
        let parameters = self.governance.get_parameters(epoch.next());
        if let Some(error) = find_suspension_error(record, parameters, pending_set) {
            let message =
                format_args!("the freeze of epoch {epoch} suspends validators, but {error}");
            findings.add_violation(Promise::P4, message);
        }
        let accounts = record.suspended_validators.iter();
        self.suspended_members
            .extend(accounts.filter_map(|account| self.members.remove_entry(account)));
    }

    fn is_registered(&self, owner: &AccountId) -> bool {
        self.members.contains_key(owner) || self.suspended_members.contains_key(owner)
    }

    /// Returns the suspended set if it has the validator of `owner`, and otherwise the pending set.
    fn select_set(&mut self, owner: &AccountId) -> &mut Members {
        match self.suspended_members.contains_key(owner) {
            true => &mut self.suspended_members,
            false => &mut self.members,
        }
    }

    /// Returns the fees of `entry`. Call it after [`Self::check_entry`].
    pub fn get_fees(&self, entry: &LogEntry) -> Fees {
        let body = &entry.transaction.body;
        let is_exempt = match body.action {
            Action::Vote { .. } | Action::RetractVote { .. } => {
                self.find_current(entry.epoch, &body.sender).is_some()
            }
            Action::Withdraw { .. } => {
                !matches!(entry.outcome, Outcome::Rejected(_)) || self.can_withdraw(entry)
            }
            Action::RotateKeys { .. } => self.is_registered(&body.sender),
            Action::Resume {} => entry.outcome != Outcome::Rejected(Rejection::NotSuspended),
            Action::AcceptOwnership { .. } => {
                entry.outcome != Outcome::Rejected(Rejection::NoOwnershipOffer)
            }
            Action::SetOperator { .. } | Action::SetMetadata { .. } => {
                self.has_validator(entry.epoch, &body.sender)
            }
            Action::Operate { account, .. } => self.is_operator(entry, &account),
            _ => false,
        };
        let parameters = self.governance.get_parameters(entry.epoch);
        let fee = if is_exempt { Amount(0) } else { parameters.transaction_fee };
        Fees { fee, account_fee: parameters.account_fee }
    }

    fn find_current(&self, epoch: Epoch, owner: &AccountId) -> Option<&'a Validator> {
        let mut members = find_epoch(self.epochs, epoch)?.validators.iter();
        members.find(|member| self.governance.get_owner(epoch, member.account) == *owner)
    }

    /// Returns the account by which the frozen set that follows `epoch` names the validator of `owner`.
    fn find_frozen_account(&self, epoch: Epoch, owner: &AccountId) -> Option<AccountId> {
        let mut accounts = self.frozen_members.as_ref()?.keys().copied();
        accounts.find(|account| self.governance.get_owner(epoch.next(), *account) == *owner)
    }

    /// Whether `owner` has a validator that is registered, or in the set of `epoch` or one next to it.
    fn has_validator(&self, epoch: Epoch, owner: &AccountId) -> bool {
        let epochs = [Epoch(epoch.0.saturating_sub(1)), epoch];
        self.is_registered(owner)
            || epochs.iter().any(|epoch| self.find_current(*epoch, owner).is_some())
            || self.find_frozen_account(epoch, owner).is_some()
    }

    /// Whether the sender of `entry` operates the validator of `owner`.
    fn is_operator(&self, entry: &LogEntry, owner: &AccountId) -> bool {
        self.governance.operators.get(owner) == Some(&entry.transaction.body.sender)
            && self.has_validator(entry.epoch, owner)
    }

    /// Whether the sender of `entry` has a validator in the next epoch's set, frozen or not.
    fn can_withdraw(&self, entry: &LogEntry) -> bool {
        let sender = &entry.transaction.body.sender;
        match self.frozen_members {
            Some(_) => self.find_frozen_account(entry.epoch, sender).is_some(),
            None => self.members.contains_key(sender),
        }
    }

    pub fn check_entry(&mut self, entry: &LogEntry, findings: &mut Findings) {
        let LogEntry { position, epoch, timestamp_ms, .. } = *entry;
        let outcome = entry.outcome.clone();
        self.check_frozen_sets(position.0, findings);
        let next_start = find_epoch(self.epochs, epoch.next()).map(|next| next.start_position);
        let record = find_epoch(self.epochs, epoch).filter(|record| {
            record.start_position <= position && next_start.is_none_or(|start| position < start)
        });
        let Some(record) = record else {
            let message = format_args!("position {position} is outside its epoch {epoch}");
            return findings.add_violation(Promise::P3, message);
        };
        let is_frozen = record.freeze_position.is_some_and(|freeze| freeze <= position);
        let duration_ms = self.governance.get_parameters(epoch).epoch_duration_ms;
        // A requested freeze is in the block after its vote, which may have the same timestamp.
        let request = self.governance.freeze_request.filter(|request| request.0 == epoch);
        let scheduled_ms = record.start_timestamp_ms.saturating_add(duration_ms);
        let due_ms = request.map_or(scheduled_ms, |(_, requested_at_ms)| requested_at_ms);
        require!(
            findings,
            P4,
            is_frozen == (timestamp_ms >= due_ms) || request.is_some() && timestamp_ms == due_ms,
            "position {position} has timestamp {timestamp_ms} and the freeze was due at {due_ms}, \
             but the freeze position is {:?}",
            record.freeze_position
        );

        if !entry.transaction.body.action.is_stake_change() {
            return;
        }
        let mut entry = entry.clone();
        if let Action::Operate { account, action } = entry.transaction.body.action.clone() {
            let is_operator = self.is_operator(&entry, &account);
            require!(
                findings,
                P4,
                is_operator != (outcome == Outcome::Rejected(Rejection::NotOperator)),
                "position {position} has outcome {outcome:?}, but is_operator is {is_operator}"
            );
            if !is_operator {
                return;
            }
            (entry.transaction.body.sender, entry.transaction.body.action) = (account, *action);
        }
        let entry = &entry;
        let effective_epoch = if is_frozen { epoch.next().next() } else { epoch.next() };
        if let Outcome::Rejected(rejection) = outcome {
            return require!(
                findings,
                P4,
                self.is_justified(entry, rejection, effective_epoch),
                "the stake change at position {position} was wrongly rejected: {rejection}"
            );
        }
        let is_late = timestamp_ms >= due_ms.saturating_add(duration_ms.min(LATE_HANDOFF_AGE_MS));
        let expected = self.apply_action(entry, record, effective_epoch, is_late);
        self.governance.ownership_offers.retain(|owner, _| {
            self.members.contains_key(owner) || self.suspended_members.contains_key(owner)
        });
        self.displaced_stakes.retain(|owner, _| self.members.contains_key(owner));
        self.departing_accounts.retain(|owner| self.members.contains_key(owner));
        if matches!(outcome, Outcome::StakeChanged { .. } | Outcome::Displaced { .. }) {
            self.changed_accounts.insert(entry.transaction.body.sender);
        }
        match expected {
            Some(expected) => require!(
                findings,
                P4,
                outcome == expected,
                "position {position} has outcome {outcome:?}, expected effective epoch \
                 {effective_epoch} and outcome {expected:?}"
            ),
            None => findings.add_violation(
                Promise::P4,
                format_args!("the change accepted at position {position} cannot apply"),
            ),
        }
    }

    fn is_justified(&self, entry: &LogEntry, rejection: Rejection, effective_epoch: Epoch) -> bool {
        let (sender, action) = (&entry.transaction.body.sender, &entry.transaction.body.action);
        let parameters = self.governance.get_parameters(effective_epoch);
        let Parameters { min_stake, min_validators, max_validators, .. } = *parameters;
        let is_member = self.is_registered(sender);
        let member_count = self.members.len() - self.departing_accounts.len();
        if let Action::Resume {} = action {
            let Some(Validator { stake, .. }) = self.suspended_members.get(sender) else {
                return rejection == Rejection::NotSuspended;
            };
            return match rejection {
                Rejection::StakeTooLow => *stake < min_stake,
                Rejection::TooManyValidators => member_count >= max_validators.into(),
                Rejection::StakeBelowMeanShare | Rejection::TooMuchUnprovenStake => {
                    parameters.has_stake_limits
                }
                _ => false,
            };
        }
        match (rejection, action) {
            (Rejection::AlreadyValidator, Action::Join { .. }) => is_member,
            (Rejection::NotValidator, Action::Join { .. }) => false,
            (Rejection::NotValidator, Action::Vote { .. } | Action::RetractVote { .. }) => {
                self.find_current(entry.epoch, sender).is_none()
            }
            (Rejection::NotValidator, Action::Withdraw { .. }) => !self.can_withdraw(entry),
            (Rejection::NotValidator, Action::SetOperator { .. } | Action::SetMetadata { .. }) => {
                !self.has_validator(entry.epoch, sender)
            }
            (Rejection::NotValidator, _) => !is_member,
            (Rejection::TooManyValidators, Action::Join { .. }) => {
                member_count >= max_validators.into()
            }
            (Rejection::TooFewValidators, Action::Leave {}) => {
                member_count + usize::from(self.departing_accounts.contains(sender))
                    <= min_validators.into()
            }
            (Rejection::StakeTooLow, Action::Join { stake, .. } | Action::SetStake { stake }) => {
                *stake < min_stake
            }
            (
                Rejection::StakeBelowMeanShare,
                Action::Join { stake, .. } | Action::SetStake { stake },
            ) => find_epoch(self.epochs, entry.epoch).is_some_and(|record| {
                let total: u128 =
                    record.validators.iter().map(|member| u128::from(member.stake.0)).sum();
                u128::from(stake.0) * 100 * (record.validators.len() as u128) < total
            }),
            (Rejection::JoinNotApproved, Action::Join { stake, .. }) => {
                parameters.requires_join_approval
                    && self.governance.admissions.get(sender).is_none_or(|max| stake > max)
            }
            (
                Rejection::InvalidKeyProof,
                Action::Join { keys, .. } | Action::RotateKeys { keys },
            ) => keys.verify(&self.spec.get_chain_id(), sender).is_err(),
            // The log does not list the placements that show inactivity.
            (
                Rejection::TooMuchUnprovenStake,
                Action::Join { .. } | Action::SetStake { .. } | Action::Leave {},
            ) => parameters.has_stake_limits,
            // The model has neither owners' balances nor the keys of former validators.
            (Rejection::InsufficientBalance, Action::Join { .. } | Action::SetStake { .. })
            | (Rejection::DuplicateKey, Action::Join { .. } | Action::RotateKeys { .. }) => true,
            (Rejection::DisplacementPending, _) => self.is_displacement_pending(entry),
            (Rejection::NoOwnershipOffer, Action::AcceptOwnership { account }) => {
                self.governance.ownership_offers.get(account) != Some(sender)
            }
            (Rejection::OwnerChangedRecently, Action::SetOwner { .. }) => {
                self.governance.is_owner_locked(sender, entry)
            }
            // A rejection of these loses no accepted change, so the model takes it as reported.
            (Rejection::OwnerInUse, Action::SetOwner { .. } | Action::AcceptOwnership { .. })
            | (_, Action::Withdraw { .. } | Action::Vote { .. } | Action::RetractVote { .. }) => {
                true
            }
            _ => false,
        }
    }

    /// Whether `entry` would keep a joiner from entering with more stake than it has displaced.
    fn is_displacement_pending(&self, entry: &LogEntry) -> bool {
        let displaced_stake = self.displaced_stakes.get(&entry.transaction.body.sender);
        displaced_stake.is_some_and(|displaced_stake| match &entry.transaction.body.action {
            Action::SetStake { stake } => stake <= displaced_stake,
            action => matches!(action, Action::Leave {} | Action::Withdraw { .. }),
        })
    }

    /// Returns the outcome of an accepted action, or `None` if it must not be accepted.
    fn apply_action(
        &mut self,
        entry: &LogEntry,
        record: &EpochRecord,
        effective_epoch: Epoch,
        is_late: bool,
    ) -> Option<Outcome> {
        let account = entry.transaction.body.sender;
        match entry.transaction.body.action.clone() {
            _ if self.is_displacement_pending(entry) => return None,
            Action::Join { .. } if self.is_registered(&account) => return None,
            Action::Join { stake, keys, address } => {
                let member = Validator { account, stake, keys: keys.keys, address };
                return self.apply_join(entry, member, effective_epoch);
            }
            Action::Resume {} => {
                let member = self.suspended_members.get(&account)?.clone();
                return self.apply_join(entry, member, effective_epoch);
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
                let account = self.find_frozen_account(entry.epoch, &account)?;
                self.drop_members(entry, epoch, &[account]).filter(|()| is_late)?;
                return Some(Outcome::StakeChanged { effective_epoch: epoch });
            }
            Action::Vote { proposal } => {
                self.find_current(entry.epoch, &account)?;
                if !self.governance.add_vote(entry, &proposal, record) {
                    return Some(Outcome::VoteRecorded);
                }
                let effective_epoch =
                    self.apply_proposal(entry, *proposal, effective_epoch, is_late)?;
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
                return self.has_validator(entry.epoch, &account).then_some(Outcome::Transferred);
            }
            Action::SetMetadata { .. } => {
                return self.has_validator(entry.epoch, &account).then_some(Outcome::Transferred);
            }
            Action::Transfer { .. } | Action::Application { .. } | Action::Operate { .. } => {
                return None;
            }
        }
        Some(Outcome::StakeChanged { effective_epoch })
    }

    fn apply_join(
        &mut self,
        entry: &LogEntry,
        member: Validator,
        effective_epoch: Epoch,
    ) -> Option<Outcome> {
        if !self.has_validator(entry.epoch, &member.account) {
            self.governance.operators.remove(&member.account);
            self.governance.owner_lock_ends_ms.remove(&member.account);
        }
        let approved_stake = self.governance.admissions.remove(&member.account);
        let parameters = self.governance.get_parameters(effective_epoch);
        let is_approved = self.suspended_members.remove(&member.account).is_some()
            || approved_stake >= Some(member.stake)
            || !parameters.requires_join_approval;
        let mut outcome = Outcome::StakeChanged { effective_epoch };
        if self.members.len() - self.departing_accounts.len() >= parameters.max_validators.into() {
            let has_entered = |other: &&Validator| match self.frozen_members {
                Some(_) => self.find_frozen_account(entry.epoch, &other.account).is_some(),
                None => self.find_current(entry.epoch, &other.account).is_some(),
            };
            let is_displaceable = |other: &&Validator| {
                !self.departing_accounts.contains(&other.account)
                    && (self.members.len() < MAX_VALIDATORS
                        || !self.changed_accounts.contains(&other.account))
            };
            let smallest = self
                .members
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
                self.members.remove(&account);
            }
            outcome = Outcome::Displaced { effective_epoch, account };
        }
        (self.members.insert(member.account, member).is_none() && is_approved).then_some(outcome)
    }

    /// Returns the epoch in which `proposal` takes effect.
    fn apply_proposal(
        &mut self,
        entry: &LogEntry,
        proposal: Proposal,
        effective_epoch: Epoch,
        is_late: bool,
    ) -> Option<Epoch> {
        match proposal {
            Proposal::Drop { epoch, accounts } => {
                return self
                    .drop_members(entry, epoch, &accounts)
                    .filter(|()| is_late)
                    .map(|()| epoch);
            }
            Proposal::Remove { accounts } => {
                for account in accounts {
                    let mut current_members =
                        find_epoch(self.epochs, entry.epoch)?.validators.iter();
                    let is_current = current_members.any(|member| member.account == account);
                    let is_frozen =
                        self.frozen_members.as_ref().is_some_and(|set| set.contains_key(&account));
                    let epochs = [
                        (entry.epoch, is_current),
                        (entry.epoch.next(), is_frozen),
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
                (epoch == entry.epoch && self.frozen_members.is_none()).then_some(())?;
                self.governance.freeze_request = Some((epoch, entry.timestamp_ms));
            }
            Proposal::RequireBoundSignatures {} => {}
            Proposal::Admit { account, stake } => {
                self.governance.admissions.insert(account, stake);
                return Some(entry.epoch);
            }
            Proposal::SetParameters { changes } => {
                let parameters = changes.apply_to(self.governance.get_parameters(effective_epoch));
                self.governance.schedule_parameters(effective_epoch, parameters);
            }
        }
        Some(effective_epoch)
    }

    /// Fails unless `entry` precedes the transcript of `epoch` and drops a member of its frozen set.
    fn drop_members(
        &mut self,
        entry: &LogEntry,
        epoch: Epoch,
        accounts: &[AccountId],
    ) -> Option<()> {
        let mut statements = self.handoffs.iter().map(|handoff| &handoff.statement);
        let is_too_late = statements
            .any(|statement| statement.epoch == epoch && statement.log_size <= entry.position.0);
        let frozen_members = self.frozen_members.as_mut()?;
        let dropped: Vec<_> =
            accounts.iter().filter_map(|account| frozen_members.remove(account)).collect();
        for member in &dropped {
            self.members.remove(&self.governance.get_owner(epoch, member.account));
        }
        (epoch == entry.epoch.next() && !is_too_late && !dropped.is_empty()).then_some(())
    }
}
