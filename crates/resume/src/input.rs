//! What the machine learns from its node.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::{Epoch, PublicKey, Round, Threshold, ValidatorIndex, ValidatorSet};

/// What shows that the safety record covers every signature that its keys have released.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Freshness {
    /// Nothing does, so the record may be a restored copy.
    Unknown,
    /// The operator has stated it for this run.
    Confirmed,
    /// State outside the data directory matches the record, or the node has recovered in this run.
    Witnessed,
}

/// What a node reports about its safety record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum RecordState {
    /// The node cannot vote without a committed nonce.
    Missing,
    Present,
    /// The node has a record, but has entered its epoch by a snapshot: the record has no entry for
    /// the epoch, and the journal ends below the previous epoch's last block.
    BeforeBoundary,
    /// The node has a record of [`Freshness::Unknown`].
    Unconfirmed,
}

/// The response of a member that sees no commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Response {
    pub index: ValidatorIndex,
    pub stake: u128,
    /// The member's index and stake in the previous epoch's set.
    pub previous_membership: Option<(ValidatorIndex, u128)>,
    pub record_state: RecordState,
}

/// The sizes of a validator set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StakeTotals {
    pub member_count: usize,
    pub total_stake: u128,
    pub quorum_stake: u128,
}

impl From<&ValidatorSet> for StakeTotals {
    fn from(set: &ValidatorSet) -> Self {
        Self {
            member_count: set.get_members().len(),
            total_stake: set.get_total_stake(),
            quorum_stake: set.get_required_stake(Threshold::TwoThirds),
        }
    }
}

/// The node's state at a poll. It has adopted the certificates in all responses so far.
#[derive(Clone, Copy, Debug)]
pub struct LocalView<'a> {
    pub stall_timeout: Duration,
    /// `own_response` is `None` unless the record covers a key of the current set that has yet to recover.
    pub own_response: Option<Response>,
    pub validators: StakeTotals,
    pub previous_validators: StakeTotals,
    pub connected_peers: &'a [PublicKey],
    pub has_reached_floor: bool,
    /// Whether the executed and the certified blocks have every entry that the node has stored.
    pub has_certified_history: bool,
    /// It is false while the record is from a recovery plan whose intact reports may be outdated.
    pub is_plan_attested: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Input<'a> {
    /// The run begins. `is_launch` means that no earlier run of any node can have signed.
    Start { is_launch: bool },
    /// The operator has stated that the record is current.
    Confirm,
    /// A witness matches the record, or a nonce has recovered every key.
    RecordWitnessed,
    /// Blocks up to this round have committed.
    Commit(Epoch, Round),
    /// The live epochs have changed, or a snapshot has replaced the state. Earlier responses are void.
    StateReplaced,
    /// A stall has begun, and the blocks up to this round were certified before it.
    Stall(Epoch, Round),
    /// The node can send a challenge to its connected peers and to the members, in index order.
    Challenge { members: &'a [PublicKey], connected_peers: &'a [PublicKey] },
    /// A peer has reported its progress. `is_ahead` means a later epoch or a greater height.
    PeerReport { peer: PublicKey, is_ahead: bool },
    /// A member of the current epoch has responded to this run's challenge.
    Response(Response),
    /// The node asks whether it may resume.
    Poll(LocalView<'a>),
}
