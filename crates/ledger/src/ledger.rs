//! The ledger as an [`Application`].
//!
//! In a snapshot, the value is a [`LedgerValue`], the queue holds the staking module's releases and
//! the table holds the balances.

use std::sync::Arc;

use handoff_chain::{
    Admission, Application, ApplicationChunks, ApplicationLayout, BalanceTable, Chunk, ChunkId,
    Cost, Execution, ExecutionContext, Persistence, Queries, Refusal, Spending, ValidatorPolicy,
    ValueCache,
};
use handoff_staking::{Releases, StakeFunds, Staking};
use handoff_types::{
    AccountId, Action, Amount, DecodeError, Feature, Genesis, GenesisError, Hash, LogEntry,
    Outcome, Rejection, Transaction, TransactionBody,
};

use crate::accounts::Accounts;
use crate::value::{LedgerValue, Records};

/// Why a genesis file and its balances do not give a ledger.
#[derive(Debug, thiserror::Error)]
pub enum LedgerError {
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error("the balances have hash {actual}, but balances_hash in genesis is {expected}")]
    BalancesHash { expected: Hash, actual: Hash },
    #[error("the balances list account {0} twice")]
    DuplicateAccount(AccountId),
    #[error("the balances and stakes sum to more than {}", u128::MAX)]
    SupplyOverflow,
}

/// Balances and stakes. Clones share all data.
#[derive(Clone)]
pub struct Ledger {
    pub(crate) accounts: Accounts,
    pub(crate) staking: Staking,
    pub(crate) records: Arc<Records>,
    value_cache: ValueCache<LedgerValue>,
}

impl Application for Ledger {
    type GenesisError = LedgerError;

    fn get_name() -> Option<&'static str> {
        None
    }

    fn from_genesis(genesis: &Genesis, balances: &BalanceTable) -> Result<Self, LedgerError> {
        let validators = genesis.spec.build_session()?.recipients;
        let (expected, actual) = (genesis.spec.balances_hash, balances.hash_rows());
        if actual != expected {
            return Err(LedgerError::BalancesHash { expected, actual });
        }
        let mut amounts = balances.iter_rows().map(|(_, balance)| balance.0);
        let supply = amounts.try_fold(validators.get_total_stake(), u128::checked_add);
        supply.ok_or(LedgerError::SupplyOverflow)?;
        let accounts =
            Accounts::from_opening_balances(balances).map_err(LedgerError::DuplicateAccount)?;
        let (records, value_cache) = Default::default();
        Ok(Self { accounts, staking: Staking::from_genesis(genesis)?, records, value_cache })
    }

    fn get_validator_policy(&self) -> &dyn ValidatorPolicy {
        &self.staking
    }

    fn get_validator_policy_mut(&mut self) -> &mut dyn ValidatorPolicy {
        &mut self.staking
    }
}

impl Execution for Ledger {
    fn check_transaction(
        &self,
        context: &ExecutionContext,
        body: &TransactionBody,
    ) -> Result<(), Refusal> {
        if let Action::Application { .. } = body.action {
            return Err(Refusal::Application("the ledger has no application transactions"));
        }
        self.check_payment(context, body)?;
        self.check_account_creation(context, &body.action)
    }

    fn begin_block(&mut self, context: &ExecutionContext) {
        if context.has_feature(Feature::FeeAllowance) {
            self.migrate_state(context);
            self.record_fee(context);
        }
        if context.has_feature(Feature::MembershipScopedRecords) {
            self.migrate_to_revision_4(context.epoch_state);
        }
        if context.has_feature(Feature::AccountFee) {
            self.update_default_account_fee(context);
        } else if context.has_feature(Feature::AccountGrowthLimit) {
            self.update_initial_account_count(context);
        }
        self.staking.begin_block(context, &mut self.accounts);
    }

    fn prefetch_state(&mut self, transactions: &[Transaction]) {
        let transfers =
            transactions.iter().filter_map(|transaction| match &transaction.body.action {
                Action::Transfer { recipient, .. } => Some([&transaction.body.sender, recipient]),
                _ => None,
            });
        self.accounts.prefetch_accounts(transfers.flatten());
    }

    fn execute_transaction(
        &mut self,
        context: &ExecutionContext,
        body: &TransactionBody,
    ) -> Outcome {
        self.charge_entry(context, body)
            .and_then(|()| self.apply_action(context, &body.sender, &body.action))
            .unwrap_or_else(Outcome::Rejected)
    }

    fn end_block(&mut self) {
        self.accounts.flush_cache();
    }
}

impl Ledger {
    /// Changes nothing if it returns an error.
    fn apply_action(
        &mut self,
        context: &ExecutionContext,
        sender: &AccountId,
        action: &Action,
    ) -> Result<Outcome, Rejection> {
        let Action::Transfer { recipient, amount, .. } = action else {
            return self.staking.execute_action(context, &mut self.accounts, sender, action);
        };
        self.execute_transfer(context, sender, recipient, *amount)
    }
}

impl StakeFunds for Accounts {
    fn get_balance(&self, account: &AccountId) -> Amount {
        Accounts::get_balance(self, account)
    }

    fn debit_stake(&mut self, account: &AccountId, amount: Amount) {
        self.debit_account(account, amount).expect("the balance was checked");
    }

    fn credit_stake(&mut self, account: &AccountId, amount: Amount) {
        self.credit_account(account, amount);
    }
}

impl Admission for Ledger {
    /// Covers only transfers.
    fn are_accepted(&self, context: &ExecutionContext, transactions: &[&Transaction]) -> bool {
        let senders = transactions.iter().map(|transaction| &transaction.body.sender);
        self.accounts.have_balances(&Vec::from_iter(senders), context.parameters.transaction_fee)
            && transactions.iter().all(|Transaction { body, .. }| {
                matches!(body.action, Action::Transfer { .. })
                    && self.check_account_creation(context, &body.action).is_ok()
            })
    }

    /// Covers only transfers. Other actions may be free, and their number in a block is limited.
    fn get_spending(&self, context: &ExecutionContext, body: &TransactionBody) -> Option<Spending> {
        let (Action::Transfer { recipient, amount, .. }, fee @ 1..) =
            (&body.action, context.parameters.transaction_fee.0)
        else {
            return None;
        };
        let balance_after_fee =
            Amount(self.accounts.get_balance(&body.sender).0.saturating_sub(fee));
        let remaining_fee =
            self.find_recipient_fee(context, recipient).map_or(0, |total| total.0 - fee);
        // A transfer above the balance is rejected, and pays only the transaction fee.
        let paid_amount = (amount.0.checked_add(remaining_fee))
            .filter(|sum| *sum <= balance_after_fee.0)
            .unwrap_or(0);
        Some(Spending { max_debit: Amount(paid_amount + fee), balance_after_fee })
    }

    fn prefetch_spendings(&self, context: &ExecutionContext, transactions: &[&Transaction]) {
        let has_account_fee = self.find_account_fee(context).is_some();
        let accounts =
            transactions.iter().flat_map(|Transaction { body, .. }| match &body.action {
                Action::Transfer { recipient, .. } => {
                    [Some(&body.sender), has_account_fee.then_some(recipient)]
                }
                _ => [None, None],
            });
        self.accounts.touch_accounts(accounts.flatten());
    }

    fn get_cost(&self, context: &ExecutionContext, body: &TransactionBody) -> Option<Cost> {
        let fee = Some(context.parameters.transaction_fee).filter(|fee| fee.0 > 0)?;
        let cost = Cost { fee, max_fee: fee, amount: Amount(0), recipient: None };
        Some(match body.action {
            Action::Transfer { recipient, amount, .. } => {
                let max_fee = self.find_account_fee(context).unwrap_or(fee);
                Cost { fee, max_fee, amount, recipient: Some(recipient) }
            }
            Action::Join { stake, .. } | Action::SetStake { stake } => {
                Cost { amount: Amount(stake.0.into()), ..cost }
            }
            _ => cost,
        })
    }

    fn predict_rejection(&self, context: &ExecutionContext, body: &TransactionBody) -> bool {
        self.staking.predict_rejection(context, &self.accounts, body)
    }

    fn get_paid_fee(&self, context: &ExecutionContext, entry: &LogEntry) -> Option<Amount> {
        self.find_paid_fee(context, entry)
    }
}

impl Queries for Ledger {
    fn iter_balances(&self) -> Box<dyn Iterator<Item = (AccountId, Amount)> + '_> {
        Box::new(self.accounts.build_balances().iter_rows())
    }
}

impl Persistence for Ledger {
    fn take_snapshot(&self) -> Box<dyn Application> {
        Box::new(self.clone())
    }

    fn get_layout(&self) -> ApplicationLayout {
        let table_length = self.accounts.get_account_count();
        ApplicationLayout {
            table_chunk_count: BalanceTable::count_chunks(table_length),
            table_length,
            ..self.staking.get_layout()
        }
    }

    fn get_chunk(&self, id: ChunkId) -> Option<Chunk> {
        match id {
            ChunkId::ApplicationValue => Some(self.value_cache.get_chunk(LedgerValue {
                staking: self.staking.get_state().clone(),
                records: self.records.clone(),
            })),
            ChunkId::ApplicationQueue(index) => self.staking.get_queue_chunk(index),
            ChunkId::ApplicationTable(index) => self.accounts.build_balances().get_chunk(index),
            _ => None,
        }
    }

    fn decode_chunk(id: ChunkId, bytes: &[u8]) -> Result<Chunk, DecodeError> {
        match id {
            ChunkId::ApplicationQueue(_) => Releases::decode_chunk(bytes),
            ChunkId::ApplicationTable(_) => BalanceTable::decode_chunk(bytes),
            _ => Chunk::decode_value::<LedgerValue>(bytes),
        }
    }

    fn restore_snapshot(chunks: ApplicationChunks, earlier: Option<&Self>) -> Option<Self> {
        let ApplicationChunks { value, queue, queue_offset, table } = chunks;
        let value = value.into_value::<LedgerValue>()?;
        let earlier_accounts = earlier.map(|ledger| ledger.accounts.clone());
        Some(Self {
            accounts: Accounts::from_balances(BalanceTable::from_chunks(table)?, earlier_accounts),
            staking: Staking::restore_snapshot(value.staking.clone(), queue, queue_offset)?,
            records: value.records.clone(),
            value_cache: ValueCache::default(),
        })
    }
}
