//! Stake-weighted BFT consensus for one epoch: pipelined, with a commit in three message delays.
//!
//! Rounds are grouped into *terms*. A term's leader proposes a chain of blocks without waiting for
//! votes. Prepare votes from more than 2/3 of stake certify a block, and commit votes on that
//! certificate commit it. Every proposal, vote and certificate passes through two aggregators at
//! once. A standby continues the term of a silent leader, and timeouts from more than 2/3 of stake
//! end a term that does not commit.
//!
//! | Module | Decides | Affects safety |
//! | --- | --- | --- |
//! | `ordering` | Which headers are stored, what is voted for and what commits | Yes |
//! | `leaders` | Who leads, when it proposes and when it is replaced | No |
//! | `votes` | How votes become certificates | No |
//! | `health`, `condition` | Who is running, and how slow the network is | No |
//!
//! The crate does no I/O. Of a payload it knows the size, and whether it is the switch that fixes
//! the epoch's boundary. [`Consensus`] takes messages and the time, and queues [`Effect`]s.
//! `docs/protocol/safety.md` has the safety argument.

mod condition;
mod context;
mod effect;
mod error;
mod health;
mod instance;
mod leaders;
mod message;
mod ordering;
mod tuning;
mod votes;

pub use context::RoundTrips;
pub use effect::{Effect, Recipients};
pub use error::ConsensusError;
pub use handoff_types::MAX_CLOCK_DRIFT_MS;
pub use instance::{Acceptance, Consensus, EpochConfig, ProposalSlot};
pub use leaders::Schedule;
pub use message::{
    Certificates, Complaint, ComplaintCertificate, ConsensusMessage, Justification,
    PartialAggregate, PresenceProof, Proposal, Timeout, Vote,
};
pub use ordering::{MissingBlock, OrderingCore, PayloadCodec};
pub use tuning::TuningProfile;
pub use votes::{Fanout, Role, Routing, Shares, VoteGroup};
