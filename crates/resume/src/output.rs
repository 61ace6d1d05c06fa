//! What the machine tells its node to do.

use handoff_types::PublicKey;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    /// The node sends its challenge to these peers.
    Challenge(Vec<PublicKey>),
    /// The node abandons the current term of each live epoch, and signs from its record.
    Resume,
    Wait(WaitReason),
}

/// The first condition for a resumption that does not hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitReason {
    /// Blocks commit, so the nonce can too.
    NotStalled,
    /// The node has no key in the current set that can resume from the record.
    NoRecord,
    /// The record has no witness, and the operator has not confirmed it.
    Unconfirmed,
    /// The history has an entry that no certified block leads to.
    UncertifiedEntry,
    /// Too little stake has responded with a current record.
    NoQuorum,
    /// Running peers have not had the time to connect since the start.
    Reconnecting,
    /// A connected peer has yet to respond, or to prove its report.
    PeerPending,
    /// A signed checkpoint or handoff is above the node's certified blocks.
    BelowFloor,
    /// Too little stake has attested the recovery plan that wrote the record.
    UnattestedPlan,
    /// Too much of the previous set lacks the block that ended its epoch.
    LostBoundaryVotes,
}
