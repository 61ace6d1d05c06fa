//! What each log entry costs.
//!
//! While the chain has a fee, every entry is paid for: from a validator's allowance of free
//! entries, or else from its sender's balance. A transaction that can be paid by neither gets no
//! entry.
//!
//! An acceptance of ownership counts against its sender's free entries. An operator key that has
//! used its part of them pays from its own balance.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_chain::{ExecutionContext, Refusal};
use handoff_types::{
    AccountId, Action, Amount, Epoch, Feature, FreeAction, LogEntry, Outcome, Position, PublicKey,
    Rejection, TransactionBody,
};

use crate::{Ledger, legacy};

/// Receives the fees. Its key has small order, so nobody can spend them.
pub const FEE_ACCOUNT: AccountId = PublicKey([0; 32]);
/// A validator's allowance gains one free entry in each interval, up to the maximum.
const FREE_ENTRY_INTERVAL_MS: u64 = 60_000;
const MAX_FREE_ENTRY_COUNT: u64 = 64;
/// An operator cannot use this many of the last free entries, so a stolen key cannot prevent its revocation.
const OWNER_RESERVE_COUNT: u64 = 32;

/// The part of a validator's allowance that one sender may use.
#[derive(Clone, Copy)]
struct Allowance {
    owner: AccountId,
    max_entry_count: u64,
}

fn is_allowance_eligible(entry: &LogEntry) -> bool {
    let action = &entry.transaction.body.action;
    let is_unauthorized = match entry.outcome {
        Outcome::Rejected(Rejection::NoOwnershipOffer | Rejection::NotOperator) => true,
        // An operator's entry is free even if its validator is not in the set that the action needs.
        Outcome::Rejected(Rejection::NotValidator | Rejection::NotSuspended) => {
            !matches!(action, Action::Operate { .. })
        }
        _ => false,
    };
    action.is_free_for_validators() && !is_unauthorized
}

#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fees {
    /// The fee from each epoch on.
    pub history: BTreeMap<Epoch, Amount>,
    /// The position of the first entry after those of release 0.4.0, once later rules have executed
    /// a block.
    pub first_position: Option<Position>,
    /// The chain time at which each owner's allowance is full again.
    pub refill_times_ms: BTreeMap<AccountId, u64>,
}

impl Fees {
    fn find_recorded_fee(&self, epoch: Epoch) -> Option<Amount> {
        self.history.range(..=epoch).next_back().map(|(_, fee)| *fee)
    }
}

impl Ledger {
    pub(crate) fn find_epoch_fee(
        &self,
        context: &ExecutionContext,
        epoch: Epoch,
    ) -> Option<Amount> {
        match epoch.cmp(&context.epoch_state.get_epoch()) {
            Ordering::Less => self.get_fees(context).find_recorded_fee(epoch),
            Ordering::Equal => Some(context.parameters.transaction_fee),
            Ordering::Greater => None,
        }
    }

    /// `entry` may be later than this state.
    pub(crate) fn find_paid_fee(
        &self,
        context: &ExecutionContext,
        entry: &LogEntry,
    ) -> Option<Amount> {
        if let Outcome::AccountCreated { account_fee } = entry.outcome {
            return Some(account_fee);
        }
        let fee = self.find_epoch_fee(context, entry.epoch)?;
        match self.records.fees.first_position {
            _ if fee.0 == 0 => Some(fee),
            Some(first_position) if entry.position >= first_position => {
                if !is_allowance_eligible(entry) {
                    return Some(fee);
                }
                let id = entry.transaction.body.compute_id(&context.epoch_state.session.chain_id);
                let is_paid = self.records.paid_entries.is_paid(entry.timestamp_ms, id)?;
                (entry.position.0 < context.log_size).then_some(if is_paid {
                    fee
                } else {
                    Amount(0)
                })
            }
            _ if entry.position.0 < context.log_size => legacy::find_paid_fee(entry, fee),
            _ => None,
        }
    }

    /// Returns the allowance that covers `body`, or `None` if the action is never free.
    /// Fails if the action is free for validators, and the sender may not act for one.
    fn authorize_free_action(
        &self,
        context: &ExecutionContext,
        TransactionBody { sender, action, .. }: &TransactionBody,
    ) -> Result<Option<Allowance>, Rejection> {
        let authorize = |action| self.find_allowance(context, sender, action);
        action.get_free_action().map(authorize).transpose()
    }

    /// Returns the actions for which the allowance would pay if `sender` sent them now.
    pub(crate) fn list_free_actions(
        &self,
        context: &ExecutionContext,
        sender: &AccountId,
    ) -> Vec<FreeAction> {
        let offers = self.staking.get_ownership_offers().keys();
        let acceptances = offers.map(|account| FreeAction::AcceptOwnership { account: *account });
        let actions =
            [FreeAction::Vote, FreeAction::Withdraw, FreeAction::RotateKeys, FreeAction::Resume];
        let profiles = self.staking.iter_profiles(context.epoch_state);
        let profile_actions = [FreeAction::SetOperator, FreeAction::SetMetadata]
            .into_iter()
            .chain(profiles.map(|(account, _)| FreeAction::Operate { account: *account }))
            .filter(|_| context.has_feature(Feature::ValidatorProfiles));
        let is_free = |action: &FreeAction| {
            self.find_allowance(context, sender, *action).is_ok_and(|allowance| {
                context.timestamp_ms >= self.get_free_entry_time_ms(allowance)
            })
        };
        actions.into_iter().chain(acceptances).chain(profile_actions).filter(is_free).collect()
    }

    fn find_allowance(
        &self,
        context: &ExecutionContext,
        sender: &AccountId,
        action: FreeAction,
    ) -> Result<Allowance, Rejection> {
        self.staking.authorize_action(context, sender, action)?;
        let (owner, reserve_count) = match action {
            FreeAction::AcceptOwnership { account }
                if !context.has_feature(Feature::NewOwnerAllowance) =>
            {
                (account, 0)
            }
            FreeAction::Operate { account } => (account, OWNER_RESERVE_COUNT),
            _ => (*sender, 0),
        };
        Ok(Allowance { owner, max_entry_count: MAX_FREE_ENTRY_COUNT - reserve_count })
    }

    /// Returns the chain time from which `allowance` has a free entry.
    fn get_free_entry_time_ms(&self, allowance: Allowance) -> u64 {
        let refill_time_ms = self.records.fees.refill_times_ms.get(&allowance.owner);
        let burst_ms = (allowance.max_entry_count - 1) * FREE_ENTRY_INTERVAL_MS;
        refill_time_ms.map_or(0, |time_ms| time_ms.saturating_sub(burst_ms))
    }

    /// Checks that the sender exists, and that its balance or an allowance covers the entry.
    pub(crate) fn check_payment(
        &self,
        context: &ExecutionContext,
        body: &TransactionBody,
    ) -> Result<(), Refusal> {
        let fee = context.parameters.transaction_fee;
        if let Ok(Some(allowance)) = self.authorize_free_action(context, body) {
            let retry_at_ms = self.get_free_entry_time_ms(allowance);
            let can_pay = context.has_feature(Feature::PaidFreeActions)
                && self.accounts.get_balance(&body.sender) >= fee;
            let is_covered = fee.0 == 0 || context.timestamp_ms >= retry_at_ms || can_pay;
            return if is_covered { Ok(()) } else { Err(Refusal::FreeEntryLimit { retry_at_ms }) };
        }
        if fee.0 == 0 && self.accounts.has_account(&body.sender) {
            return Ok(());
        }
        let balance = match self.accounts.find_account(&body.sender) {
            Some((_, balance)) => balance,
            None if self.staking.has_owner(context.epoch_state, &body.sender) => Amount(0),
            None => return Err(Refusal::from_unknown_sender(body)),
        };
        if balance < fee { Err(Refusal::UnpaidFee { balance, fee }) } else { Ok(()) }
    }

    /// Charges for the entry of `body`. A sender that may not send its action pays too.
    pub(crate) fn charge_entry(
        &mut self,
        context: &ExecutionContext,
        body: &TransactionBody,
    ) -> Result<(), Rejection> {
        if !context.has_feature(Feature::FeeAllowance) {
            return self.collect_fee(&body.sender, legacy::get_fee(context, body));
        }
        let fee = context.parameters.transaction_fee;
        let authorization = self.authorize_free_action(context, body);
        match authorization {
            _ if fee.0 == 0 => {}
            Ok(Some(allowance))
                if context.timestamp_ms >= self.get_free_entry_time_ms(allowance) =>
            {
                self.consume_allowance(allowance.owner, context.timestamp_ms);
            }
            _ => {
                self.collect_fee(&body.sender, fee).expect("the payment was checked");
                if matches!(authorization, Ok(Some(_))) {
                    let id = body.compute_id(&context.epoch_state.session.chain_id);
                    let records = Arc::make_mut(&mut self.records);
                    records.paid_entries.insert_entry(context.timestamp_ms, id);
                }
            }
        }
        authorization.map(drop)
    }

    fn collect_fee(&mut self, sender: &AccountId, fee: Amount) -> Result<(), Rejection> {
        if fee.0 > 0 {
            self.accounts.debit_account(sender, fee)?;
            self.accounts.credit_account(&FEE_ACCOUNT, fee);
        }
        Ok(())
    }

    fn consume_allowance(&mut self, owner: AccountId, timestamp_ms: u64) {
        let fees = &mut Arc::make_mut(&mut self.records).fees;
        fees.refill_times_ms.retain(|_, refill_time_ms| *refill_time_ms > timestamp_ms);
        let refill_time_ms = fees.refill_times_ms.entry(owner).or_insert(timestamp_ms);
        *refill_time_ms = refill_time_ms.saturating_add(FREE_ENTRY_INTERVAL_MS);
    }

    /// Adds the current epoch's fee to the history if it has changed.
    pub(crate) fn record_fee(&mut self, context: &ExecutionContext) {
        let (epoch, fee) = (context.epoch_state.get_epoch(), context.parameters.transaction_fee);
        if self.records.fees.find_recorded_fee(epoch) != Some(fee) {
            Arc::make_mut(&mut self.records).fees.history.insert(epoch, fee);
        }
    }
}
