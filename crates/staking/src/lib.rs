//! Staking and governance, as a module that an application composes with its own state.
//! `docs/protocol/ledger.md` describes its rules, and `docs/integrators/applications.md` the composition.
//!
//! An application holds a [`Staking`], returns it as its [`handoff_chain::ValidatorPolicy`], and
//! calls [`Staking::begin_block`] and [`Staking::execute_action`]. In a snapshot, the module takes
//! the queue and the end of the value.
//!
//! Invariant: the application's balances, the pending and the suspended stakes and the unreleased queue
//! keep their sum.

mod actions;
mod displacement;
mod drops;
mod funds;
mod governance;
mod legacy;
mod limits;
mod module;
mod owners;
mod prediction;
mod profiles;
mod queries;
mod releases;
mod state;
mod suspension;

pub use funds::StakeFunds;
use handoff_types::Rejection;
pub use module::Staking;
pub use profiles::Profile;
pub use queries::{GovernanceSummary, OpenProposal};
pub use releases::{Release, Releases, Unbonding};
pub use state::{StakingState, read_unless_ended};

fn require(condition: bool, rejection: Rejection) -> Result<(), Rejection> {
    if condition { Ok(()) } else { Err(rejection) }
}
