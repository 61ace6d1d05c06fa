//! What each node tells its direct peers about itself. Only diagnostics may use it.

use borsh::{BorshDeserialize, BorshSerialize};

/// A node's unverified statement about its part in consensus.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Activity {
    Committing,
    /// The validator can vote, but sees no commits.
    Waiting,
    /// The validator has restarted, and may resume from its safety record.
    Recovering,
    AwaitingNonce,
    CatchingUp,
    /// The node's disk or its replica makes no progress.
    Stalled,
    /// This node is a validator that has recovered, but signs no prepare votes.
    NotVoting,
    /// The validator has restarted without a witness, and its operator has not run `handoff confirm-intact`.
    AwaitingConfirmation,
    /// The node's program lacks the chain's protocol version.
    Outdated,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    Unreachable,
    /// The connection is open, but a heartbeat is overdue.
    Silent,
    /// The activity is unknown for a relayed peer, and until a new connection's first report.
    Connected(Option<Activity>),
}
