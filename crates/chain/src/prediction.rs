//! Predicts a freeze from blocks that have not committed, so that the DKG can start one commit earlier.
//!
//! The blocks are untrusted, and the result may be wrong. No rule and no state depends on it.

use std::sync::Arc;

use handoff_epoch::{BlockExecutor, EpochTransition};
use handoff_types::limits::{MAX_KEY_PROOFS_PER_BLOCK, MAX_STAKE_CHANGES_PER_BLOCK};
use handoff_types::merkle::Frontier;
use handoff_types::{Block, Epoch, EpochState, Transaction, TransactionBody, ValidatorSet};

use crate::Snapshot;

/// A prediction delays the next commit's execution by about 1 ms for each key proof.
const MAX_KEY_PROOF_COUNT: usize = 2 * MAX_KEY_PROOFS_PER_BLOCK;
const MAX_STAKE_CHANGE_COUNT: usize = 4 * MAX_STAKE_CHANGES_PER_BLOCK;

impl Snapshot {
    /// Returns the chain time from which a block freezes the next set, if the phase is `Active`.
    pub fn get_freeze_time_ms(&self) -> Option<u64> {
        self.machine.get_freeze_time_ms(&self.parameters)
    }

    /// Returns the epoch state after the first of `blocks` that freezes the next set. Only its session,
    /// its preferred leaders and its selected version are meaningful.
    ///
    /// Returns `None` if the blocks up to that one do not continue this state, have a command, or have
    /// too many stake changes.
    pub fn predict_freeze(&self, blocks: &[Block]) -> Option<Arc<EpochState>> {
        let mut machine = self.machine.clone();
        let mut predictor = SetPredictor { state: self, changes: Vec::new() };
        for block in blocks {
            let key_proofs = predictor.changes.iter().filter(|body| body.action.has_key_proof());
            if !machine.state.is_next_block(&machine.head, &block.header)
                || block.payload.command.is_some()
                || predictor.changes.len() > MAX_STAKE_CHANGE_COUNT
                || key_proofs.count() > MAX_KEY_PROOF_COUNT
            {
                return None;
            }
            if machine.apply_block(block, &self.parameters, &mut predictor)
                == EpochTransition::Frozen
            {
                return Some(machine.state);
            }
        }
        None
    }
}

/// Collects the stake changes that precede the freeze, and ignores all other transactions.
struct SetPredictor<'a> {
    state: &'a Snapshot,
    changes: Vec<TransactionBody>,
}

impl BlockExecutor for SetPredictor<'_> {
    fn get_log(&self) -> &Frontier {
        self.state.get_frontier()
    }

    fn select_next_validators(&self) -> ValidatorSet {
        let (policy, context) = (self.state.get_validator_policy(), self.state.get_context());
        policy.predict_next_set(&context, &self.changes).build_validator_set()
    }

    fn is_freeze_requested(&self, epoch: Epoch) -> bool {
        self.state.get_validator_policy().is_freeze_requested(epoch)
    }

    fn execute_transactions(
        &mut self,
        _: &Arc<EpochState>,
        timestamp_ms: u64,
        transactions: &[Transaction],
    ) {
        let changes = transactions.iter().filter(|transaction| {
            transaction.body.action.is_stake_change()
                && transaction.body.is_valid_at(timestamp_ms, &self.state.parameters)
                && self.state.check_transaction(transaction).is_ok()
        });
        self.changes.extend(changes.map(|transaction| transaction.body.clone()));
    }
}
