//! Stake changes, and the return of unbonded stake.
//!
//! The pending set is the result of every accepted change, and is always a valid set. A freeze
//! copies it, so an accepted change takes effect unless `drops` removes its validator. An
//! increase leaves the balance at once. A decrease joins a queue that is ordered by effective
//! epoch, and so by release time.
//!
//! Invariant: balances, pending stakes and the unreleased queue sum to the genesis supply.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_chain::{ExecutionContext, Hashed, MerkleVector};
use handoff_types::{
    AccountId, Action, Amount, Epoch, EpochState, Feature, Outcome, ProvenKeys, Rejection, Stake,
    Validator,
};

use crate::Ledger;
use crate::displacement::PendingChanges;
use crate::drops::SessionRestart;
use crate::fees::Fees;
use crate::governance::Governance;
use crate::owners::{EpochSet, Owners};
use crate::paid_entries::PaidEntries;

/// Bounds the work of one block. The rest is released by the following blocks.
const MAX_RELEASES_PER_BLOCK: usize = 256;

/// Further decreases of an account with the same effective epoch add to its last release.
const MAX_RELEASES_PER_ACCOUNT_AND_EPOCH: usize = 16;

pub const RELEASES_PER_PAGE: usize = 32;
pub type Releases = MerkleVector<Release, RELEASES_PER_PAGE>;

/// The ledger's state besides the balances and the releases. `legacy` has its encoding.
#[derive(Clone, Default)]
pub struct StakingValue {
    pub pending_set: BTreeMap<AccountId, Validator>,
    pub governance: Governance,
    /// The chain time before which a validator cannot change its owner again.
    pub owner_lock_ends_ms: BTreeMap<AccountId, u64>,
    pub extension: StakingExtension,
    pub pending_changes: PendingChanges,
    pub paid_entries: PaidEntries,
    /// Whether a block of revision 4 has completed the migration of the owners.
    pub has_migrated_owners: bool,
    /// The number of accounts at the first block of revision 4 since the fee is 0.
    pub initial_account_count: Option<u64>,
    /// The effective epoch of a passed `require_bound_signatures` proposal.
    pub bound_signature_epoch: Option<Epoch>,
}

/// The fields that release 0.4.0 lacks. Its blocks leave them at their defaults.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StakingExtension {
    pub owners: Owners,
    pub fees: Fees,
    /// For each pending validator whose join displaced a member: the effective epoch of that join,
    /// and the stake of that member.
    pub displacements: BTreeMap<AccountId, (Epoch, Stake)>,
    pub session_restart: Option<SessionRestart>,
    /// The latest epoch for which a `freeze_now` proposal has passed.
    pub requested_freeze_epoch: Option<Epoch>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Release {
    pub account: AccountId,
    pub stake: Stake,
    pub effective_epoch: Epoch,
}

impl Release {
    pub fn describe_unbonding(&self, context: &ExecutionContext) -> Unbonding {
        let Self { stake, effective_epoch, .. } = *self;
        let release_at_ms = context.get_epoch_summary(effective_epoch).map(|summary| {
            summary.start_timestamp_ms.saturating_add(context.parameters.unbonding_period_ms)
        });
        Unbonding { amount: Amount(stake.0.into()), effective_epoch, release_at_ms }
    }
}

/// Stake that will return to its owner's balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unbonding {
    pub amount: Amount,
    /// The unbonding period starts with this epoch.
    pub effective_epoch: Epoch,
    /// `None` until `effective_epoch` has started.
    pub release_at_ms: Option<u64>,
}

#[derive(Clone)]
pub struct Staking {
    pub value: Arc<Hashed<StakingValue>>,
    pub releases: Releases,
    /// How many of `releases` have been credited.
    pub released_count: usize,
    /// This index lists at least the owners of unreleased stake that have never been credited.
    unbonding_owners: Arc<BTreeSet<AccountId>>,
}

impl Staking {
    pub fn new(
        value: Arc<Hashed<StakingValue>>,
        releases: Releases,
        released_count: usize,
    ) -> Self {
        let owners = releases.iter_from(released_count).map(|release| release.account).collect();
        Self { value, releases, released_count, unbonding_owners: Arc::new(owners) }
    }

    pub fn get_owners(&self) -> &Owners {
        &self.value.extension.owners
    }

    /// Whether `account` names or owns a member of the previous, current or frozen set.
    pub fn is_in_epoch_set(&self, state: &EpochState, account: &AccountId) -> bool {
        EpochSet::iter_sets(state).any(|set| {
            set.validators.find_account(account).is_some()
                || self.get_owners().find_member(set, account).is_some()
        })
    }

    /// Whether `account` has a validator in any set, or unbonding stake and no balance.
    pub fn has_owner(&self, state: &EpochState, account: &AccountId) -> bool {
        self.value.pending_set.contains_key(account)
            || self.unbonding_owners.contains(account)
            || self.is_in_epoch_set(state, account)
    }

    /// Moves the later releases of `accounts` to `epoch`, and keeps `releases` ordered by epoch.
    pub fn advance_releases(&mut self, accounts: &BTreeSet<AccountId>, epoch: Epoch) {
        let start_index = self.released_count
            + self.iter_unreleased().take_while(|it| it.effective_epoch <= epoch).count();
        let mut releases: Vec<_> = self.releases.iter_from(start_index).cloned().collect();
        for release in releases.iter_mut().filter(|it| accounts.contains(&it.account)) {
            release.effective_epoch = epoch;
        }
        releases.sort_by_key(|release| release.effective_epoch);
        for (index, release) in (start_index..).zip(releases) {
            *self.releases.get_item_mut(index) = release;
        }
    }

    /// `release` has the latest effective epoch.
    fn add_release(&mut self, context: &ExecutionContext, release: Release) {
        let own_releases: Vec<_> = (self.released_count..self.releases.get_length())
            .rev()
            .filter_map(|index| Some((index, self.releases.get_item(index)?)))
            .take_while(|(_, other)| other.effective_epoch == release.effective_epoch)
            .filter(|(_, other)| other.account == release.account)
            .take(MAX_RELEASES_PER_ACCOUNT_AND_EPOCH)
            .collect();
        if context.has_feature(Feature::MergedReleases)
            && own_releases.len() == MAX_RELEASES_PER_ACCOUNT_AND_EPOCH
            && let (index, last) = own_releases[0]
            && let Some(sum) = last.stake.0.checked_add(release.stake.0)
        {
            self.releases.get_item_mut(index).stake = Stake(sum);
        } else {
            self.releases.push_item(release);
        }
    }

    pub fn iter_unreleased(&self) -> impl Iterator<Item = &Release> {
        self.releases.iter_from(self.released_count)
    }
}

pub fn require(condition: bool, rejection: Rejection) -> Result<(), Rejection> {
    if condition { Ok(()) } else { Err(rejection) }
}

impl Ledger {
    /// Changes nothing if it returns an error. [`Ledger::charge_entry`] has authorized `sender`.
    pub(crate) fn apply_action(
        &mut self,
        context: &ExecutionContext,
        sender: &AccountId,
        action: &Action,
    ) -> Result<Outcome, Rejection> {
        let get_member = || {
            let member = self.staking.value.pending_set.get(sender);
            member.cloned().ok_or(Rejection::NotValidator)
        };
        let member = match action {
            Action::Transfer { recipient, amount, .. } => {
                self.accounts.debit_account(sender, *amount)?;
                self.accounts.credit_account(recipient, *amount);
                return Ok(Outcome::Transferred);
            }
            Action::Join { stake, keys, address } => {
                let (account, address) = (*sender, address.clone());
                let member = Validator { account, stake: *stake, keys: keys.keys.clone(), address };
                return self.join_set(context, member, keys);
            }
            Action::Leave {} => {
                self.staking.check_leave(context, &get_member()?)?;
                None
            }
            Action::SetStake { stake } => {
                let old = get_member()?;
                let parameters = self.staking.value.governance.get_stake_parameters(context);
                require(*stake >= parameters.min_stake, Rejection::StakeTooLow)?;
                let is_meaningful =
                    *stake >= self.staking.compute_min_stake(context).min(old.stake);
                require(is_meaningful, Rejection::StakeBelowMeanShare)?;
                self.staking.check_displacement(context.epoch_state, sender, *stake)?;
                self.check_balance(sender, stake.0.saturating_sub(old.stake.0))?;
                let member = Validator { stake: *stake, ..old.clone() };
                self.staking.check_pending_change(context, Some(&old), Some(&member))?;
                Some(member)
            }
            Action::RotateKeys { keys } => {
                let member = get_member()?;
                self.check_keys(context, sender, keys)?;
                Some(Validator { keys: keys.keys.clone(), ..member })
            }
            Action::SetAddress { address } => {
                Some(Validator { address: address.clone(), ..get_member()? })
            }
            Action::SetOwner { owner } => return self.offer_ownership(context, *sender, *owner),
            Action::AcceptOwnership { account } => {
                return self.accept_ownership(context, account, *sender);
            }
            Action::Withdraw { epoch } => return self.withdraw_member(context, sender, *epoch),
            Action::Vote { proposal } => return self.cast_vote(context, *sender, proposal),
            Action::RetractVote { proposal } => {
                return self.retract_vote(context, *sender, proposal);
            }
        };
        let effective_epoch = context.epoch_state.get_effective_epoch();
        match member {
            Some(member) => {
                self.staking.check_repeated_change(context, &member)?;
                self.insert_member(context, member);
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
        let StakingValue { pending_set, governance, .. } = &**self.staking.value;
        let parameters = governance.get_stake_parameters(context);
        require(!pending_set.contains_key(account), Rejection::AlreadyValidator)?;
        require(stake >= parameters.min_stake, Rejection::StakeTooLow)?;
        require(stake >= self.staking.compute_min_stake(context), Rejection::StakeBelowMeanShare)?;
        let is_approved = governance.admissions.get(account).is_some_and(|max| stake <= *max);
        require(is_approved || !parameters.requires_join_approval, Rejection::JoinNotApproved)?;
        let mut displaced = None;
        if self.staking.iter_remaining_members().count() >= parameters.max_validators.into() {
            displaced = self.staking.select_displaced_member(context, stake);
            require(displaced.is_some(), Rejection::TooManyValidators)?;
        }
        Ok((is_approved, displaced))
    }

    /// An approved join is exempt from the limit on unproven stake, so that a small set can grow.
    fn join_set(
        &mut self,
        context: &ExecutionContext,
        member: Validator,
        keys: &ProvenKeys,
    ) -> Result<Outcome, Rejection> {
        let (account, stake, state) = (member.account, member.stake, context.epoch_state);
        let (is_approved, displaced) = self.check_join_eligibility(context, &account, stake)?;
        self.check_balance(&account, stake.0)?;
        let is_deferred = context.has_feature(Feature::DeferredDisplacement)
            && displaced.is_some_and(|member| self.staking.has_pending_change(state, member));
        if !is_approved {
            self.staking.check_pending_change(context, displaced, Some(&member))?;
            if is_deferred {
                self.staking.check_pending_change(context, None, Some(&member))?;
            }
            self.staking.check_repeated_change(context, &member)?;
        }
        self.check_keys(context, &account, keys)?;

        let displaced = displaced.map(|member| (member.account, member.stake));
        self.insert_member(context, member);
        let is_returning = self.staking.is_in_epoch_set(state, &account);
        let StakingValue { governance, extension, owner_lock_ends_ms, pending_changes, .. } =
            Hashed::make_mut(&mut self.staking.value);
        governance.admissions.remove(&account);
        if context.has_feature(Feature::PendingChangeRecord) {
            pending_changes.joined_accounts.insert(account);
        }
        if !is_returning {
            owner_lock_ends_ms.remove(&account);
        }
        let current_set = EpochSet::get_current(state);
        if extension.owners.find_member(current_set, &account).is_none() {
            governance.unreachable_counts.remove(&account);
        }
        let effective_epoch = context.epoch_state.get_effective_epoch();
        let Some((displaced_account, displaced_stake)) = displaced else {
            return Ok(Outcome::StakeChanged { effective_epoch });
        };
        if context.has_feature(Feature::RecordedDisplacements) {
            extension.displacements.insert(account, (effective_epoch, displaced_stake));
        }
        if is_deferred {
            pending_changes.record_departure(context, displaced_account);
        } else {
            self.remove_member(context, displaced_account);
        }
        Ok(Outcome::Displaced { effective_epoch, account: displaced_account })
    }

    pub(crate) fn check_balance(
        &self,
        account: &AccountId,
        increase: u64,
    ) -> Result<(), Rejection> {
        let is_funded = self.accounts.get_balance(account).0 >= increase.into();
        require(is_funded, Rejection::InsufficientBalance)
    }

    /// Peers are addressed by identity key across the previous, current and next sets, so one
    /// key never names two validators in any of them. The pairing check comes last.
    fn check_keys(
        &self,
        context: &ExecutionContext,
        account: &AccountId,
        proven: &ProvenKeys,
    ) -> Result<(), Rejection> {
        let (view, keys) = (context.epoch_state, &proven.keys);
        let pending = self.staking.value.pending_set.iter().map(|(owner, member)| (*owner, member));
        let is_duplicate = EpochSet::iter_sets(view)
            .flat_map(|set| self.staking.get_owners().iter_members(set))
            .chain(pending)
            .chain(self.iter_replacement_members().map(|member| (member.account, member)))
            .filter(|(owner, _)| owner != account)
            .any(|(_, other)| {
                other.keys.identity_key == keys.identity_key
                    || other.keys.consensus_key == keys.consensus_key
                    || other.keys.encryption_key == keys.encryption_key
            });
        require(!is_duplicate, Rejection::DuplicateKey)?;
        proven.verify(&view.session.chain_id, account).map_err(|_| Rejection::InvalidKeyProof)
    }

    /// Bonds or unbonds the difference in stake. The caller has checked the balance.
    fn insert_member(&mut self, context: &ExecutionContext, member: Validator) {
        let (account, new_stake) = (member.account, member.stake.0);
        let value = Hashed::make_mut(&mut self.staking.value);
        value.pending_changes.record_change(context, account);
        let old = value.pending_set.insert(account, member);
        let old_stake = old.map_or(0, |old| old.stake.0);
        if new_stake > old_stake {
            let increase = Amount((new_stake - old_stake).into());
            self.accounts.debit_account(&account, increase).expect("the balance was checked");
        } else if new_stake < old_stake {
            self.unbond_stake(context, account, Stake(old_stake - new_stake));
        }
    }

    /// Does nothing if `account` is not in the pending set.
    pub(crate) fn remove_member(&mut self, context: &ExecutionContext, account: AccountId) {
        let value = Hashed::make_mut(&mut self.staking.value);
        value.extension.owners.offers.remove(&account);
        value.extension.displacements.remove(&account);
        value.pending_changes.remove_account(&account);
        if let Some(old) = value.pending_set.remove(&account) {
            self.unbond_stake(context, account, old.stake);
        }
        self.prune_owner_locks(context);
    }

    fn unbond_stake(&mut self, context: &ExecutionContext, account: AccountId, stake: Stake) {
        let effective_epoch = context.epoch_state.get_effective_epoch();
        self.staking.add_release(context, Release { account, stake, effective_epoch });
        if !self.accounts.has_account(&account) {
            Arc::make_mut(&mut self.staking.unbonding_owners).insert(account);
        }
    }

    pub(crate) fn release_unbonded_stake(&mut self, context: &ExecutionContext) {
        for _ in 0..MAX_RELEASES_PER_BLOCK {
            let Some(release) = self.staking.iter_unreleased().next() else { return };
            let Unbonding { amount, release_at_ms, .. } = release.describe_unbonding(context);
            if release_at_ms.is_none_or(|release_at_ms| context.timestamp_ms < release_at_ms) {
                return;
            }
            self.accounts.credit_account(&release.account, amount);
            self.staking.released_count += 1;
        }
    }
}
