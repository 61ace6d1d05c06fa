//! Restarts a chain on which too much stake has lost its safety record for any nonce to commit.
//!
//! Each stopped node writes a [`Report`]. Every operator computes the same [`Plan`] from all of the
//! reports, and applies it to its own node. The nodes then resume as they do after any full restart.
//! Nothing here votes or contacts a peer. `docs/protocol/safety.md` has the argument.

mod error;
mod export;
mod log_verification;
mod plan;
mod report;
mod stopped_node;
#[cfg(test)]
mod tests;

pub use error::RecoveryError;
pub use export::{ExportSummary, export_state};
pub use log_verification::LogVerification;
pub use plan::{NamedReport, Plan, PlanSummary};
pub use report::Report;
pub use stopped_node::StoppedNode;
