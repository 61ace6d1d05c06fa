//! Reading balances and stakes from a state.

use handoff_chain::Snapshot;
use handoff_staking::{GovernanceSummary, Unbonding};
use handoff_types::{AccountId, Amount, FreeAction, Stake, Validator};

use crate::Ledger;

/// What one account owns. An account that never received anything has the default.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Account {
    pub balance: Amount,
    /// The account's stake in the pending or the suspended set, which includes every accepted change.
    pub bonded_stake: Stake,
    /// Oldest first.
    pub unbondings: Vec<Unbonding>,
}

/// The getters of a state whose application is [`Ledger`]. They panic on any other state.
pub trait LedgerQueries {
    fn get_account_count(&self) -> usize;

    /// Returns whether `account` has ever been credited.
    fn has_account(&self, account: &AccountId) -> bool;

    fn get_balance(&self, account: &AccountId) -> Amount;

    /// Returns what a transfer to a new account pays now, if that exceeds the transaction fee.
    fn find_account_fee(&self) -> Option<Amount>;

    /// Scans the unreleased stake decreases of all validators.
    fn get_account(&self, account: &AccountId) -> Account;

    /// Returns the actions for which `account` has a free entry now.
    fn list_free_actions(&self, account: &AccountId) -> Vec<FreeAction>;

    /// Returns the set that the next freeze will copy, ordered by account.
    fn iter_pending_set(&self) -> impl ExactSizeIterator<Item = &Validator>;

    fn get_pending_validator(&self, account: &AccountId) -> Option<&Validator>;

    fn iter_balances(&self) -> impl Iterator<Item = (AccountId, Amount)>;

    /// Returns each stake decrease that has not been released yet, with its owner.
    fn iter_unbonding_stake(&self) -> impl Iterator<Item = (AccountId, Amount)>;

    fn summarize_governance(&self) -> GovernanceSummary;

    /// Sums balances, bonded stake and unbonding stake. It reads every account.
    fn compute_supply(&self) -> Amount;
}

pub(crate) fn get_ledger(state: &Snapshot) -> &Ledger {
    state.get_application().expect("the chain was opened with the application `Ledger`")
}

impl LedgerQueries for Snapshot {
    fn get_account_count(&self) -> usize {
        get_ledger(self).accounts.get_account_count()
    }

    fn has_account(&self, account: &AccountId) -> bool {
        get_ledger(self).accounts.has_account(account)
    }

    fn get_balance(&self, account: &AccountId) -> Amount {
        get_ledger(self).accounts.get_balance(account)
    }

    fn find_account_fee(&self) -> Option<Amount> {
        get_ledger(self).find_account_fee(&self.get_context())
    }

    fn get_account(&self, account: &AccountId) -> Account {
        let releases = get_ledger(self)
            .staking
            .iter_unreleased()
            .filter(|release| release.account == *account);
        Account {
            balance: self.get_balance(account),
            bonded_stake: (get_ledger(self).staking.find_registered_member(account))
                .map_or(Stake(0), |member| member.stake),
            unbondings: releases
                .map(|release| release.describe_unbonding(&self.get_context()))
                .collect(),
        }
    }

    fn iter_pending_set(&self) -> impl ExactSizeIterator<Item = &Validator> {
        get_ledger(self).staking.get_state().pending_set.values()
    }

    fn get_pending_validator(&self, account: &AccountId) -> Option<&Validator> {
        get_ledger(self).staking.get_state().pending_set.get(account)
    }

    fn list_free_actions(&self, account: &AccountId) -> Vec<FreeAction> {
        get_ledger(self).list_free_actions(&self.get_context(), account)
    }

    fn summarize_governance(&self) -> GovernanceSummary {
        get_ledger(self).staking.summarize_governance(self.get_context())
    }

    fn iter_balances(&self) -> impl Iterator<Item = (AccountId, Amount)> {
        get_ledger(self).accounts.build_balances().iter_rows()
    }

    fn iter_unbonding_stake(&self) -> impl Iterator<Item = (AccountId, Amount)> {
        let releases = get_ledger(self).staking.iter_unreleased();
        releases.map(|release| (release.account, Amount(release.stake.0.into())))
    }

    fn compute_supply(&self) -> Amount {
        get_ledger(self).compute_supply()
    }
}

impl Ledger {
    /// The block's cache of balances must be empty.
    pub(crate) fn compute_supply(&self) -> Amount {
        let Self { accounts, staking, .. } = self;
        let balances = accounts.build_balances().iter_rows().map(|(_, balance)| balance.0);
        let stakes = (staking.get_state().pending_set.values().map(|member| member.stake))
            .chain(staking.iter_suspended_members().map(|(member, _)| member.stake))
            .chain(staking.iter_unreleased().map(|release| release.stake));
        Amount(balances.chain(stakes.map(|stake| stake.0.into())).sum())
    }
}
