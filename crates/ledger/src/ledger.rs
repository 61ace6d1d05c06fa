//! The ledger as an [`Application`].
//!
//! In a snapshot, the value is the pending set with the governance state, the queue holds the
//! releases and the table holds the balances.

use handoff_chain::{
    Application, ApplicationChunks, ApplicationLayout, Chunk, ChunkId, ExecutionContext, Hashed,
    Refusal, Spending,
};
use handoff_types::{
    AccountId, Action, Amount, DecodeError, Epoch, EpochState, Feature, Genesis, GenesisError,
    Hash, LogEntry, Outcome, Parameters, Transaction, TransactionBody, Validator, ValidatorSet,
    hash_balances,
};

use crate::accounts::{Accounts, Balances};
use crate::drops::Replacement;
use crate::staking::{Releases, Staking, StakingValue};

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
    /// The members that the current block has dropped from the frozen set. Empty between blocks.
    pub(crate) dropped_accounts: Vec<AccountId>,
    /// The frozen set that follows the current block. `None` between blocks.
    pub(crate) replacement: Option<Replacement>,
}

impl Application for Ledger {
    type GenesisError = LedgerError;

    fn get_name() -> Option<&'static str> {
        None
    }

    fn from_genesis(
        genesis: &Genesis,
        balances: &[(AccountId, Amount)],
    ) -> Result<Self, LedgerError> {
        let validators = genesis.spec.build_session()?.recipients;
        let (expected, actual) = (genesis.spec.balances_hash, hash_balances(balances));
        if actual != expected {
            return Err(LedgerError::BalancesHash { expected, actual });
        }
        let mut amounts = balances.iter().map(|(_, balance)| balance.0);
        let supply = amounts.try_fold(validators.get_total_stake(), u128::checked_add);
        supply.ok_or(LedgerError::SupplyOverflow)?;
        let accounts = Accounts::from_rows(balances).map_err(LedgerError::DuplicateAccount)?;
        let members = validators.get_members().iter();
        let pending_set = members.map(|member| (member.account, member.clone())).collect();
        let value = Hashed::new(StakingValue { pending_set, ..StakingValue::default() });
        let staking = Staking::new(value, Releases::default(), 0);
        Ok(Self { accounts, staking, dropped_accounts: Vec::new(), replacement: None })
    }

    fn check_transaction(
        &self,
        context: &ExecutionContext,
        body: &TransactionBody,
    ) -> Result<(), Refusal> {
        self.check_payment(context, body)?;
        self.check_account_creation(context, &body.action)
    }

    fn get_bound_signature_epoch(&self) -> Option<Epoch> {
        self.staking.value.bound_signature_epoch
    }

    /// Covers only transfers. Other actions may be free, and their number in a block is limited.
    fn get_spending(&self, context: &ExecutionContext, body: &TransactionBody) -> Option<Spending> {
        let (Action::Transfer { amount, .. }, fee @ 1..) =
            (&body.action, context.parameters.transaction_fee.0)
        else {
            return None;
        };
        let balance_after_fee =
            Amount(self.accounts.get_balance(&body.sender).0.saturating_sub(fee));
        // A transfer above the balance is rejected, and pays only the fee.
        let paid_amount = if *amount <= balance_after_fee { amount.0 } else { 0 };
        Some(Spending { max_debit: Amount(paid_amount + fee), balance_after_fee })
    }

    /// The owners are few, so their actions other than a join are not examined.
    fn predict_rejection(&self, context: &ExecutionContext, body: &TransactionBody) -> bool {
        let (sender, staking) = (&body.sender, &self.staking);
        match &body.action {
            Action::Join { stake, .. } => {
                // The balance comes first, since the other checks scan the pending set.
                self.check_balance(sender, stake.0).is_err()
                    || self.check_join_eligibility(context, sender, *stake).is_err()
            }
            Action::AcceptOwnership { account } => {
                staking.get_owners().offers.get(account) != Some(sender)
            }
            _ => {
                !staking.value.pending_set.contains_key(sender)
                    && !staking.is_in_epoch_set(context.epoch_state, sender)
            }
        }
    }

    fn begin_block(&mut self, context: &ExecutionContext) {
        if context.has_feature(Feature::FeeAllowance) {
            self.migrate_state(context);
            self.record_fee(context);
        }
        if context.has_feature(Feature::MembershipScopedRecords) {
            self.migrate_to_revision_4(context.epoch_state);
            self.staking.clear_former_inactivity(context.epoch_state);
        }
        if context.has_feature(Feature::AccountGrowthLimit) {
            self.update_initial_account_count(context);
        }
        self.remove_departing_members(context);
        self.release_unbonded_stake(context);
    }

    fn prefetch_state(&mut self, transactions: &[Transaction]) {
        let transfers = transactions.iter().filter_map(|it| match &it.body.action {
            Action::Transfer { recipient, .. } => Some([&it.body.sender, recipient]),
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

    fn select_next_validators(&self) -> ValidatorSet {
        let validators =
            ValidatorSet::new(self.staking.value.pending_set.values().cloned().collect());
        validators.expect("each accepted change leaves the pending set valid")
    }

    fn list_pending_validators(&self) -> Vec<&Validator> {
        self.staking.value.pending_set.values().collect()
    }

    fn is_freeze_requested(&self, epoch: Epoch) -> bool {
        self.staking.value.extension.requested_freeze_epoch == Some(epoch)
    }

    fn get_paid_fee(&self, context: &ExecutionContext, entry: &LogEntry) -> Option<Amount> {
        self.find_paid_fee(context, entry)
    }

    fn take_dropped_validators(&mut self) -> Vec<AccountId> {
        std::mem::take(&mut self.dropped_accounts)
    }

    fn take_replacement_set(&mut self) -> Option<ValidatorSet> {
        let Replacement { epoch, members } = self.replacement.take()?;
        // The new set names each member by its present owner.
        let owners = &mut Hashed::make_mut(&mut self.staking.value).extension.owners;
        owners.changed_owners.retain(|(set_epoch, _), _| *set_epoch != epoch);
        Some(ValidatorSet::new(members).expect("the members are a part of a valid pending set"))
    }

    fn get_changed_parameters(&self, epoch: Epoch) -> Option<&Parameters> {
        self.staking.value.governance.scheduled_parameters.get(&epoch)
    }

    fn record_placement(&mut self, state: &EpochState) {
        self.staking.record_placement(state);
    }

    fn take_snapshot(&self) -> Box<dyn Application> {
        Box::new(self.clone())
    }

    fn get_layout(&self) -> ApplicationLayout {
        let table_length = self.accounts.get_account_count();
        ApplicationLayout {
            queue_chunk_count: self.staking.releases.get_chunk_count(),
            queue_offset: self.staking.released_count,
            table_chunk_count: Balances::count_chunks(table_length),
            table_length,
        }
    }

    fn get_chunk(&self, id: ChunkId) -> Option<Chunk> {
        match id {
            ChunkId::ApplicationValue => Some(Chunk::from_value(&self.staking.value)),
            ChunkId::ApplicationQueue(index) => self.staking.releases.get_chunk(index),
            ChunkId::ApplicationTable(index) => self.accounts.build_balances().get_chunk(index),
            _ => None,
        }
    }

    fn decode_chunk(id: ChunkId, bytes: &[u8]) -> Result<Chunk, DecodeError> {
        match id {
            ChunkId::ApplicationQueue(_) => Releases::decode_chunk(bytes),
            ChunkId::ApplicationTable(_) => Balances::decode_chunk(bytes),
            _ => Chunk::decode_value::<StakingValue>(bytes),
        }
    }

    fn restore_snapshot(chunks: ApplicationChunks, earlier: Option<&Self>) -> Option<Self> {
        let ApplicationChunks { value, queue, queue_offset, table } = chunks;
        let earlier_accounts = earlier.map(|ledger| ledger.accounts.clone());
        Some(Self {
            accounts: Accounts::from_balances(Balances::from_chunks(table)?, earlier_accounts),
            staking: Staking::new(value.into_value()?, Releases::from_chunks(queue)?, queue_offset),
            dropped_accounts: Vec::new(),
            replacement: None,
        })
    }
}
