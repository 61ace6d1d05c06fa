//! Creates each epoch's group key and signs with it. `docs/protocol/handoff.md` describes the protocol.
//!
//! Nothing here does I/O, reads a clock or keeps state on disk.

mod aggregation;
mod attestation;
pub mod ceremony;
mod certification;
mod checkpoints;
mod confirmation;
mod context;
mod dealing;
mod early;
mod gate;
mod handoff;
mod key;
mod lag;
mod message;
mod partials;
mod participant;
mod profile;
mod proposal;
mod schedule;
mod session;
mod signatures;
mod status;
mod summation;
mod switch;
mod tree;

pub use message::{Envelope, Message, Progress};
pub use participant::{Event, Participant};
pub use profile::DkgProfile;
pub use schedule::order_gate_collectors;
pub use status::{DkgPhase, DkgStatus};
