//! The handoff state machine. Only committed blocks change its state.
//!
//! | Phase | Input | Result |
//! | --- | --- | --- |
//! | `Active` | A `Placement` command | New preferred leaders |
//! | `Active` | A block at or after the epoch's start plus its duration, or after the application has requested the freeze | `Frozen`: the next set is fixed |
//! | `Frozen` | Transactions that drop members | `Frozen`, in a new session without them |
//! | `Frozen` | A `ReadyTranscript` command | `KeyCommitted`: the next key is fixed, and the old key may endorse it |
//! | `KeyCommitted` | A `Switch` command | `Switching`: the next epoch and the boundary are fixed |
//! | `Switching` | The block at the boundary | `Active`, in the next epoch |
//!
//! Every other command is ignored. A validator calls [`verify_command`] before it votes, so
//! [`EpochMachine::apply_block`] verifies no signature. Nothing here does I/O or reads a clock.
//! The state, [`handoff_types::EpochState`], is plain data that other components read.

mod commands;
mod leaders;
mod machine;
mod placement;
mod reachability;
mod trust;
mod versions;

pub use commands::{CommandError, match_command, verify_command};
pub use leaders::{predict_first_leader, select_first_leader};
pub use machine::{BlockExecutor, EpochMachine, EpochTransition};
pub use placement::compute_preference;
pub use reachability::{Reachability, assess_reachability};
pub use trust::{get_trusted_at_ms, has_trust_expired};
