//! The application of the `handoff` node: the staking module with accounts and fees. `docs/protocol/ledger.md` describes its rules.

mod accounts;
mod balance_cache;
mod fees;
mod growth;
mod history;
mod ledger;
mod legacy;
mod legacy_growth;
mod paid_entries;
mod queries;
#[cfg(feature = "testing")]
pub mod testing;
mod value;

pub use fees::FEE_ACCOUNT;
pub use growth::compute_default_account_fee;
pub use handoff_staking::{GovernanceSummary, OpenProposal, Unbonding};
pub use history::{RewindError, prove_balance, rewind_balance};
pub use ledger::{Ledger, LedgerError};
pub use queries::{Account, LedgerQueries};
