//! The set that a freeze selects if some uncommitted transactions commit first.

use handoff_chain::{ExecutionContext, ProvenSet};
use handoff_types::{AccountId, Amount, Feature, TransactionBody};

use crate::{StakeFunds, Staking};

/// Assumes that every sender can pay, since uncommitted transfers may change any balance.
struct UnlimitedFunds;

impl StakeFunds for UnlimitedFunds {
    fn get_balance(&self, _: &AccountId) -> Amount {
        Amount(u128::MAX)
    }

    fn debit_stake(&mut self, _: &AccountId, _: Amount) {}

    fn credit_stake(&mut self, _: &AccountId, _: Amount) {}
}

impl Staking {
    pub(crate) fn predict_members(
        &self,
        context: &ExecutionContext,
        changes: &[TransactionBody],
    ) -> ProvenSet {
        let mut staking = self.clone();
        for TransactionBody { sender, action, .. } in changes {
            // A rejected action changes nothing.
            staking.execute_action(context, &mut UnlimitedFunds, sender, action).ok();
        }
        if context.has_feature(Feature::Suspension) {
            staking.suspend_members(context);
        }
        staking.remove_excess_members(context);
        staking.state.pending_set.clone()
    }
}
