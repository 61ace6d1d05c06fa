//! The boundary between the chain and the state machine that it replicates, with one trait for each job.

mod admission;
mod execution;
mod persistence;
mod queries;
mod validators;

use std::any::Any;

pub use admission::{Admission, Cost, Spending};
pub use execution::{Execution, ExecutionContext, Refusal};
pub(crate) use execution::{check_chain_rules, check_transaction};
use handoff_types::{Genesis, GenesisError};
pub(crate) use persistence::Restorer;
pub use persistence::{ApplicationChunks, ApplicationLayout, Persistence, ValueCache};
pub use queries::{ProvedItem, Queries};
pub(crate) use validators::load_state;
pub use validators::{ProvenSet, ProvenValidator, ValidatorPolicy};

use crate::BalanceTable;

/// A deterministic state machine over the transactions of the log.
///
/// The chain checks each transaction's signature, expiry and uniqueness, and gives it a position.
///
/// `docs/integrators/applications.md` describes how to implement it and run it on a node.
pub trait Application: Execution + Admission + Queries + Persistence + Any + Send + Sync {
    type GenesisError: std::error::Error + From<GenesisError>
    where
        Self: Sized;

    /// Returns the `application` of every genesis that these rules may run. Only the ledger has none.
    fn get_name() -> Option<&'static str>
    where
        Self: Sized;

    /// `balances` are the opening balances, whose hash the application compares with `genesis`.
    fn from_genesis(genesis: &Genesis, balances: &BalanceTable) -> Result<Self, Self::GenesisError>
    where
        Self: Sized;

    /// Returns the part of the state that selects the validators.
    fn get_validator_policy(&self) -> &dyn ValidatorPolicy;

    fn get_validator_policy_mut(&mut self) -> &mut dyn ValidatorPolicy;
}
