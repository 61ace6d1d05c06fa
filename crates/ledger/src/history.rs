//! Proofs of balances, and earlier balances computed from a later one.

use handoff_chain::{Snapshot, is_state_map_page};
use handoff_types::{AccountId, Action, Amount, LogEntry, Outcome, Position, TableProof, encode};

use crate::FEE_ACCOUNT;
use crate::queries::get_ledger;

/// Returns the balance of `account` with its proof, or `None` if it has never been credited.
///
/// The proof costs as much as [`Snapshot::compute_checkpoint`].
pub fn prove_balance(state: &Snapshot, account: &AccountId) -> Option<(Amount, TableProof)> {
    let accounts = &get_ledger(state).accounts;
    let (item_index, balance) = accounts.find_account(account)?;
    let table = accounts.build_balances();
    let (page, branches) = table.prove_row(item_index)?;
    // A sender chooses the id of a new account, whereas the first page begins with one of the genesis.
    let first_page = is_state_map_page(&page).then(|| table.prove_row(0)).flatten();
    let manifest = encode(&state.compute_manifest());
    Some((balance, TableProof { page, branches, manifest, first_page }))
}

/// Why an account's entries do not determine its earlier balance.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RewindError {
    #[error("the account has received unbonded stake, which the log does not record")]
    ReleasedStake,
    #[error("the entry at position {0} does not show how it changed the account's balance")]
    OpaqueEntry(Position),
    #[error("the fee at position {0} is unknown, because the state does not record it")]
    UnknownFee(Position),
    #[error("the account receives the fees, which the log does not record")]
    FeeAccount,
}

/// Returns the balance of `account` before `entries`, which are all of its entries from some
/// position to the log size of `state`, oldest first. It never returns an estimate.
pub fn rewind_balance(
    state: &Snapshot,
    account: &AccountId,
    entries: &[LogEntry],
) -> Result<Amount, RewindError> {
    let ledger = get_ledger(state);
    if ledger.staking.iter_released().any(|release| release.account == *account) {
        return Err(RewindError::ReleasedStake);
    }
    if *account == FEE_ACCOUNT && ledger.accounts.has_account(account) {
        return Err(RewindError::FeeAccount);
    }
    let context = state.get_context();
    let mut balance = ledger.accounts.get_balance(account).0;
    for entry @ LogEntry { position, epoch, transaction, outcome, .. } in entries.iter().rev() {
        let is_sender = transaction.body.sender == *account;
        match (&transaction.body.action, outcome) {
            (_, Outcome::Rejected(_)) => {}
            (Action::Transfer { recipient, amount, .. }, _) => {
                if recipient == account {
                    balance -= amount.0;
                }
                if is_sender {
                    balance += amount.0;
                }
            }
            (Action::Join { .. } | Action::SetStake { .. }, _) => {
                return Err(RewindError::OpaqueEntry(*position));
            }
            _ => {}
        }
        if is_sender {
            // A sender that had the fee after its transfer cannot have lacked it before.
            let is_transfer = !transaction.body.action.is_stake_change();
            let affordable_fee = ledger
                .find_epoch_fee(&context, *epoch)
                .filter(|fee| is_transfer && balance >= fee.0);
            let fee = ledger.find_paid_fee(&context, entry).or(affordable_fee);
            balance += fee.ok_or(RewindError::UnknownFee(*position))?.0;
        }
    }
    Ok(Amount(balance))
}
