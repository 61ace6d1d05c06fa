//! Reading balances and stakes from a state.

use std::collections::BTreeMap;

use handoff_chain::Snapshot;
use handoff_types::{
    AccountId, Amount, Epoch, FreeAction, Parameters, Proposal, Stake, Validator, encode,
};

use crate::drops::get_late_time_ms;
use crate::{Ledger, Unbonding};

/// What one account owns. An account that never received anything has the default.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Account {
    pub balance: Amount,
    /// Its stake in the pending set, which includes every accepted change.
    pub bonded_stake: Stake,
    /// Oldest first.
    pub unbondings: Vec<Unbonding>,
}

/// A proposal with the votes that count now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OpenProposal {
    pub proposal: Proposal,
    pub voters: Vec<AccountId>,
    pub stake: Amount,
    /// When its oldest vote expires.
    pub expires_at_ms: u64,
}

/// What decides the outcome of the next vote or stake change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GovernanceSummary {
    pub proposals: Vec<OpenProposal>,
    pub admissions: Vec<(AccountId, Stake)>,
    /// The parameters of each later epoch in which they change.
    pub scheduled_parameters: Vec<(Epoch, Parameters)>,
    pub min_stake: Stake,
    /// The new and inactive stake of the pending set.
    pub unproven_stake: Amount,
    pub inactive_validators: Vec<AccountId>,
    /// The displaced members that leave the pending set after the next freeze.
    pub departing_validators: Vec<AccountId>,
    /// The chain time from which members can be dropped, while the phase is `Frozen`.
    pub late_at_ms: Option<u64>,
    /// The chain time from which a member can withdraw, which each restart of the DKG postpones.
    pub withdrawal_at_ms: Option<u64>,
    /// Each owner that has offered its validator, with the account that may accept it.
    pub ownership_offers: Vec<(AccountId, AccountId)>,
}

/// The getters of a state whose application is [`Ledger`]. They panic on any other state.
pub trait LedgerQueries {
    fn get_account_count(&self) -> usize;

    /// Returns whether `account` has ever been credited.
    fn has_account(&self, account: &AccountId) -> bool;

    fn get_balance(&self, account: &AccountId) -> Amount;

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

    fn get_account(&self, account: &AccountId) -> Account {
        let releases =
            get_ledger(self).staking.iter_unreleased().filter(|it| it.account == *account);
        Account {
            balance: self.get_balance(account),
            bonded_stake: self.get_pending_validator(account).map_or(Stake(0), |it| it.stake),
            unbondings: releases.map(|it| it.describe_unbonding(&self.get_context())).collect(),
        }
    }

    fn iter_pending_set(&self) -> impl ExactSizeIterator<Item = &Validator> {
        get_ledger(self).staking.value.pending_set.values()
    }

    fn get_pending_validator(&self, account: &AccountId) -> Option<&Validator> {
        get_ledger(self).staking.value.pending_set.get(account)
    }

    fn list_free_actions(&self, account: &AccountId) -> Vec<FreeAction> {
        get_ledger(self).list_free_actions(&self.get_context(), account)
    }

    fn summarize_governance(&self) -> GovernanceSummary {
        let (staking, state) = (&get_ledger(self).staking, self.get_view());
        let (governance, context) = (&staking.value.governance, self.get_context());
        let mut proposals = BTreeMap::new();
        for (voter, stake, vote) in staking.value.iter_votes(context) {
            let open = proposals.entry(encode(&vote.proposal)).or_insert_with(|| OpenProposal {
                proposal: vote.proposal.clone(),
                voters: Vec::new(),
                stake: Amount(0),
                expires_at_ms: u64::MAX,
            });
            open.voters.push(voter);
            open.stake.0 += u128::from(stake.0);
            open.expires_at_ms = open.expires_at_ms.min(vote.expires_at_ms);
        }
        let scheduled = governance.scheduled_parameters.range(state.get_epoch().next()..);
        let unproven = (self.iter_pending_set())
            .map(|member| staking.compute_unproven_stake(&context, (member.account, member)));
        let members = state.get_validators().get_members().iter();
        let inactive = members.filter(|member| staking.is_inactive(state, member));
        GovernanceSummary {
            proposals: proposals.into_values().collect(),
            admissions: governance.admissions.clone().into_iter().collect(),
            scheduled_parameters: scheduled.map(|(epoch, it)| (*epoch, it.clone())).collect(),
            min_stake: staking.compute_min_stake(&context),
            unproven_stake: Amount(unproven.sum()),
            inactive_validators: inactive.map(|member| member.account).collect(),
            departing_validators: (self.iter_pending_set().map(|member| member.account))
                .filter(|account| staking.is_departing(account))
                .collect(),
            late_at_ms: get_late_time_ms(&context),
            withdrawal_at_ms: get_ledger(self).get_withdrawal_time_ms(&context),
            ownership_offers: staking.get_owners().offers.clone().into_iter().collect(),
        }
    }

    fn iter_balances(&self) -> impl Iterator<Item = (AccountId, Amount)> {
        get_ledger(self).accounts.build_balances().iter_from(0).copied()
    }

    fn iter_unbonding_stake(&self) -> impl Iterator<Item = (AccountId, Amount)> {
        let releases = get_ledger(self).staking.iter_unreleased();
        releases.map(|release| (release.account, Amount(release.stake.0.into())))
    }

    fn compute_supply(&self) -> Amount {
        let Ledger { accounts, staking, .. } = get_ledger(self);
        let balances = accounts.build_balances().iter_from(0).map(|(_, balance)| balance.0);
        let stakes = (self.iter_pending_set().map(|member| member.stake))
            .chain(staking.iter_unreleased().map(|release| release.stake));
        Amount(balances.chain(stakes.map(|stake| stake.0.into())).sum())
    }
}
