//! A second implementation of the staking rules. The simulator and `handoff-bench` check their logs
//! against it, and the Python checker has a third.
//!
//! The model shares only the types with the node. Its caller reports, in the log's order, each entry,
//! each freeze and each epoch's start. The model has no balances and no placements, so it takes as
//! reported the rejections and the suspensions that depend on them.

mod actions;
mod error;
mod governance;
mod rejections;
mod suspension;

use std::collections::{BTreeMap, BTreeSet};

use handoff_types::{
    AccountId, Action, Amount, ChainId, Epoch, GenesisSpec, Parameters, ProtocolVersion,
    Registration, Stake, TransactionBody, Validator,
};

pub use error::{EntryError, SuspensionError};
use governance::GovernanceModel;

/// A handoff is late this long after its freeze at the latest.
const LATE_HANDOFF_AGE_MS: u64 = 5000;

pub type Members = BTreeMap<AccountId, Validator>;

pub struct StakingModel {
    chain_id: ChainId,
    epoch: Epoch,
    protocol_version: ProtocolVersion,
    previous_members: Members,
    current_members: Members,
    /// From a freeze to the next epoch's start: the frozen set without its dropped members.
    frozen_members: Option<Members>,
    /// The genesis set after every accepted change so far.
    pending_members: Members,
    /// The validators that a freeze has taken out of the pending set. No run suspends more than 1,024.
    suspended_members: Members,
    /// The stake that each joiner has displaced since the latest freeze.
    displaced_stakes: BTreeMap<AccountId, Stake>,
    /// The senders of the changes that were accepted since the latest freeze.
    changed_accounts: BTreeSet<AccountId>,
    /// The accounts that have joined or resumed since the frozen set was fixed or replaced.
    joined_accounts: BTreeSet<AccountId>,
    /// The displaced members that stay until the next freeze has included their changes.
    departing_accounts: BTreeSet<AccountId>,
    drop_count: u64,
    governance: GovernanceModel,
}

fn sum_stake<'a>(members: impl IntoIterator<Item = &'a Validator>) -> u128 {
    members.into_iter().map(|member| u128::from(member.stake.0)).sum()
}

impl StakingModel {
    /// `protocol_version` is that of epoch 0.
    pub fn new(spec: &GenesisSpec, protocol_version: ProtocolVersion) -> Self {
        let registrations = spec.validators.iter().cloned();
        let members = Members::from_iter(registrations.map(
            |Registration { account, stake, keys, address }| {
                (account, Validator { account, stake, keys: keys.keys, address })
            },
        ));
        Self {
            chain_id: spec.get_chain_id(),
            epoch: Epoch(0),
            protocol_version,
            previous_members: Members::new(),
            current_members: members.clone(),
            frozen_members: None,
            pending_members: members,
            suspended_members: Members::new(),
            displaced_stakes: BTreeMap::new(),
            changed_accounts: BTreeSet::new(),
            joined_accounts: BTreeSet::new(),
            departing_accounts: BTreeSet::new(),
            drop_count: 0,
            governance: GovernanceModel::new(spec.parameters.clone()),
        }
    }

    /// Suspends `suspended_accounts`, and freezes the remaining pending set. An error has both effects too.
    pub fn freeze_set(&mut self, suspended_accounts: &[AccountId]) -> Result<(), SuspensionError> {
        let result = self.check_suspensions(suspended_accounts);
        let suspended = suspended_accounts.iter();
        self.suspended_members
            .extend(suspended.filter_map(|account| self.pending_members.remove_entry(account)));
        self.displaced_stakes.clear();
        self.changed_accounts.clear();
        self.joined_accounts.clear();
        self.frozen_members = Some(self.pending_members.clone());
        self.pending_members.retain(|account, _| !self.departing_accounts.remove(account));
        result
    }

    /// Starts the next epoch. The caller compares `validators` with [`Self::get_frozen_members`] first.
    pub fn start_epoch(&mut self, validators: &[Validator], protocol_version: ProtocolVersion) {
        let members = validators.iter().map(|member| (member.account, member.clone())).collect();
        self.previous_members = std::mem::replace(&mut self.current_members, members);
        self.frozen_members = None;
        self.epoch = self.epoch.next();
        self.protocol_version = protocol_version;
    }

    pub fn get_frozen_members(&self) -> Option<&Members> {
        self.frozen_members.as_ref()
    }

    /// Returns the set that a freeze without suspensions would fix now.
    pub fn get_pending_members(&self) -> &Members {
        &self.pending_members
    }

    pub fn get_suspended_members(&self) -> &Members {
        &self.suspended_members
    }

    /// Whether a change of `owner` was accepted since the latest freeze.
    pub fn has_changed(&self, owner: &AccountId) -> bool {
        self.changed_accounts.contains(owner)
    }

    /// Returns how often a frozen set has changed. Each change restarts its DKG.
    pub fn get_drop_count(&self) -> u64 {
        self.drop_count
    }

    pub fn get_parameters(&self, epoch: Epoch) -> &Parameters {
        self.governance.get_parameters(epoch)
    }

    /// Returns the timestamp of the vote that has passed a `freeze_now` proposal in this epoch.
    pub fn get_freeze_request_ms(&self) -> Option<u64> {
        let (epoch, timestamp_ms) = self.governance.freeze_request?;
        (epoch == self.epoch).then_some(timestamp_ms)
    }

    /// Returns how long after its freeze this epoch's handoff is late.
    pub fn get_late_age_ms(&self) -> u64 {
        self.get_parameters(self.epoch).epoch_duration_ms.min(LATE_HANDOFF_AGE_MS)
    }

    /// Returns the transaction fee of the next entry. No run uses up an allowance of free entries.
    pub fn get_fee(&self, TransactionBody { sender, action, .. }: &TransactionBody) -> Amount {
        let is_exempt = match action {
            Action::Vote { .. } | Action::RetractVote { .. } => self.find_current(sender).is_some(),
            Action::Withdraw { .. } => self.can_withdraw(sender),
            Action::RotateKeys { .. } => self.is_registered(sender),
            Action::Resume {} => self.suspended_members.contains_key(sender),
            Action::AcceptOwnership { account } => {
                self.governance.ownership_offers.get(account) == Some(sender)
            }
            Action::SetOperator { .. } | Action::SetMetadata { .. } => self.has_validator(sender),
            Action::Operate { account, .. } => self.find_operator(account) == Some(*sender),
            _ => false,
        };
        if is_exempt { Amount(0) } else { self.get_parameters(self.epoch).transaction_fee }
    }

    pub fn find_operator(&self, owner: &AccountId) -> Option<AccountId> {
        self.governance.operators.get(owner).copied().filter(|_| self.has_validator(owner))
    }

    /// Returns the validator of `owner` in the pending or the suspended set.
    pub fn find_registered(&self, owner: &AccountId) -> Option<&Validator> {
        self.pending_members.get(owner).or_else(|| self.suspended_members.get(owner))
    }

    fn is_registered(&self, owner: &AccountId) -> bool {
        self.find_registered(owner).is_some()
    }

    /// Returns the epoch in which a change that is accepted now takes effect.
    fn get_effective_epoch(&self) -> Epoch {
        if self.frozen_members.is_some() { self.epoch.next().next() } else { self.epoch.next() }
    }

    /// Returns the validator of `owner` in `members`, which is the set of `epoch`.
    fn find_member<'a>(
        &self,
        members: &'a Members,
        epoch: Epoch,
        owner: &AccountId,
    ) -> Option<&'a Validator> {
        members.values().find(|member| self.governance.get_owner(epoch, member.account) == *owner)
    }

    fn find_current(&self, owner: &AccountId) -> Option<&Validator> {
        self.find_member(&self.current_members, self.epoch, owner)
    }

    /// Returns the account by which the frozen set names the validator of `owner`.
    fn find_frozen_account(&self, owner: &AccountId) -> Option<AccountId> {
        Some(self.find_member(self.frozen_members.as_ref()?, self.epoch.next(), owner)?.account)
    }

    /// Whether `owner` has a validator that is registered, or in the previous, current or frozen set.
    fn has_validator(&self, owner: &AccountId) -> bool {
        let previous_epoch = Epoch(self.epoch.0.saturating_sub(1));
        self.is_registered(owner)
            || self.find_member(&self.previous_members, previous_epoch, owner).is_some()
            || self.find_current(owner).is_some()
            || self.find_frozen_account(owner).is_some()
    }

    /// Whether `owner` has a validator in the next epoch's set, frozen or not.
    fn can_withdraw(&self, owner: &AccountId) -> bool {
        match self.frozen_members {
            Some(_) => self.find_frozen_account(owner).is_some(),
            None => self.pending_members.contains_key(owner),
        }
    }

    /// Returns the number of pending validators that stay after the next freeze.
    fn count_remaining_members(&self) -> usize {
        self.pending_members.len() - self.departing_accounts.len()
    }
}
