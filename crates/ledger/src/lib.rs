//! The application of the `handoff` node: accounts and staking. `docs/ledger.md` describes its rules.

mod accounts;
mod displacement;
mod drops;
mod fees;
mod governance;
mod growth;
mod history;
mod ledger;
mod legacy;
mod limits;
mod owners;
mod paid_entries;
mod queries;
mod staking;
#[cfg(feature = "testing")]
pub mod testing;

pub use fees::FEE_ACCOUNT;
pub use history::{RewindError, prove_balance, rewind_balance};
pub use ledger::{Ledger, LedgerError};
pub use legacy::list_pending_owners;
pub use queries::{Account, GovernanceSummary, LedgerQueries, OpenProposal};
pub use staking::Unbonding;
