//! The model's rules for transactions: which get an entry, their fees and the balances.

use std::sync::Arc;

use handoff_chain::ExecutedBlock;
use handoff_types::*;

use super::Model;
use crate::Violation;
use crate::violation::{describe, require};

impl Model {
    pub(super) fn apply_transactions(
        &mut self,
        block: &Block,
        executed: &ExecutedBlock,
    ) -> Result<(), Violation> {
        let (height, timestamp_ms) = (block.header.height, self.timestamp_ms);
        self.skipped_count +=
            block.payload.transactions.len().saturating_sub(executed.entries.len());
        let mut entries = executed.entries.iter();
        for transaction in &block.payload.transactions {
            let id = transaction.body.compute_id(&self.chain.chain_id);
            let is_signed = transaction.clone().verify(&self.chain.chain_id).is_ok();
            require!(
                is_signed,
                ValidExecution,
                "invalid transaction {id} committed at height {height}"
            );
            let lifetime_ms = transaction.body.expires_at_ms.saturating_sub(timestamp_ms);
            let is_executable = (1..=self.get_parameters().max_expiry_ms).contains(&lifetime_ms);
            if !self.positions.contains_key(&id) && is_executable && self.can_pay(&transaction.body)
            {
                let entry = entries.next().filter(|entry| entry.transaction == *transaction);
                let entry = entry.ok_or_else(|| describe!(ValidExecution, "no entry for {id}"))?;
                self.apply_entry(id, entry)?;
            }
        }
        require!(
            entries.next().is_none(),
            ValidExecution,
            "height {height} has an entry for a repeated, expired or unpaid transaction"
        );
        Ok(())
    }

    fn apply_entry(&mut self, id: TransactionId, entry: &LogEntry) -> Result<(), Violation> {
        let position = Position(self.log.len() as u64);
        require!(
            (entry.position, entry.epoch) == (position, self.get_epoch()),
            StableLog,
            "expected position {position}, found {entry:?}"
        );
        let TransactionBody { sender, action, .. } = &entry.transaction.body;
        let fee = self.staking.get_fee(&entry.transaction.body);
        if fee.0 > 0 {
            self.move_amount(sender, &AccountId::default(), fee);
        }
        if let Action::Transfer { recipient, amount, .. } = action {
            let expected = self.apply_transfer(sender, recipient, *amount);
            require!(
                entry.outcome == expected,
                ValidExecution,
                "expected {expected:?}, found {entry:?}"
            );
        } else if action.is_stake_change() {
            self.apply_stake_change(entry)?;
        } else {
            require!(
                matches!(entry.outcome, Outcome::Rejected(_)),
                ValidExecution,
                "the ledger accepted an application transaction: {entry:?}"
            );
        }
        self.frontier.append_leaf(entry.compute_leaf_hash());
        self.positions.insert(id, position);
        self.log.push(entry.clone());
        Ok(())
    }

    /// Runs end before any unbonding period does, so only bonding changes a balance.
    fn apply_stake_change(&mut self, entry: &LogEntry) -> Result<(), Violation> {
        let TransactionBody { sender, action, .. } = &entry.transaction.body;
        let previous_stake =
            self.staking.find_registered(sender).map_or(0, |member| member.stake.0);
        let drop_count = self.staking.get_drop_count();
        (self.staking.apply_entry(entry, self.is_handoff_late()))
            .map_err(|error| describe!(StakeChanges, "{error}: {entry:?}"))?;
        if let Action::Join { stake, .. } | Action::SetStake { stake } = action
            && !matches!(entry.outcome, Outcome::Rejected(_))
        {
            let balance = Arc::make_mut(&mut self.balances).entry(*sender).or_default();
            *balance = (balance.checked_sub(stake.0.saturating_sub(previous_stake).into()))
                .ok_or_else(|| describe!(StakeChanges, "{entry:?} bonds more than {balance}"))?;
        }
        if self.staking.get_drop_count() > drop_count {
            self.start_session()?;
        }
        Ok(())
    }

    /// `sender` has paid the transaction fee. No run uses up the free accounts.
    fn apply_transfer(
        &mut self,
        sender: &AccountId,
        recipient: &AccountId,
        amount: Amount,
    ) -> Outcome {
        let Parameters { transaction_fee, account_fee, .. } = *self.get_parameters();
        let is_charged = account_fee > transaction_fee && !self.balances.contains_key(recipient);
        let remaining_fee = if is_charged { account_fee.0 - transaction_fee.0 } else { 0 };
        if !self.move_amount(sender, recipient, Amount(amount.0.saturating_add(remaining_fee))) {
            Outcome::Rejected(Rejection::InsufficientBalance)
        } else if is_charged {
            self.move_amount(recipient, &AccountId::default(), Amount(remaining_fee));
            Outcome::AccountCreated { account_fee }
        } else {
            Outcome::Transferred
        }
    }

    /// Returns whether `sender` had `amount`.
    fn move_amount(&mut self, sender: &AccountId, recipient: &AccountId, amount: Amount) -> bool {
        let balances = Arc::make_mut(&mut self.balances);
        let Some(rest) = balances.get(sender).unwrap_or(&0).checked_sub(amount.0) else {
            return false;
        };
        balances.insert(*sender, rest);
        *balances.entry(*recipient).or_default() += amount.0;
        true
    }

    /// Every owner has a balance from genesis on, and an operator needs none.
    pub(crate) fn can_pay(&self, body: &TransactionBody) -> bool {
        let is_operator = matches!(&body.action, Action::Operate { account, .. }
            if self.staking.find_operator(account) == Some(body.sender));
        let fee = self.staking.get_fee(body);
        is_operator || self.balances.get(&body.sender).is_some_and(|balance| *balance >= fee.0)
    }
}
