//! What the replica and the payload actor tell each other.

use std::sync::Arc;
use std::time::Duration;

use handoff_chain::ChainReader;
use handoff_consensus::VoteGroup;
use handoff_mempool::{InclusionBound, OwnBarrier};
use handoff_types::{
    Barrier, Block, PublicKey, ReconfigurationCommand, SharedPayload, ValidatorSet,
};

use crate::BlockOutcome;

/// The events of one step of the replica, and its view after them.
pub struct ReplicaUpdate {
    pub view: ConsensusView,
    pub events: Vec<ReplicaEvent>,
}

pub enum ReplicaEvent {
    /// A block has arrived, or this node has proposed it.
    Proposed(Box<Block>),
    /// The next proposal extends these unexecuted blocks, so all others are orphaned.
    BranchSelected(Vec<Block>),
    /// There are no outcomes if the state is from a snapshot.
    Executed {
        outcomes: Vec<BlockOutcome>,
        chain: Box<ChainReader>,
    },
    /// This node's recovery waits for the commit of this nonce.
    NonceSampled(Barrier),
    /// The executed blocks include every block that had committed before this barrier was sampled.
    BarrierConfirmed(OwnBarrier),
    CommandVerified(ReconfigurationCommand),
    /// The response is [`PayloadEvent::Built`].
    PayloadRequested {
        max_bytes: usize,
    },
}

/// All that the payload actor knows of consensus and of this node's role.
#[derive(Default)]
pub struct ConsensusView {
    pub own_identities: Vec<PublicKey>,
    pub targets: StreamTargets,
    /// The validators and the vote groups of each live epoch, newest first.
    pub groups: Vec<(Arc<ValidatorSet>, Vec<VoteGroup>)>,
    pub subscribers: Vec<PublicKey>,
    pub admits_transactions: bool,
    pub is_aggregating: bool,
    pub is_leading: bool,
    /// Whether the replica asks for [`PayloadEvent::Barrier`].
    pub queries_locks: bool,
    /// Whether the load is too high for a stream to take several gateways.
    pub is_loaded: bool,
    /// The flag is false at a node that gets no proposals, which cannot tell which leader is at fault.
    pub can_complain: bool,
    pub bound: InclusionBound,
    pub commit_timeout: Duration,
    /// See [`handoff_types::ClockStatus::offset_ms`].
    pub clock_offset_ms: i64,
}

#[derive(Clone, Default, PartialEq, Eq)]
pub struct StreamTargets {
    /// The reachable proposers other than this node.
    pub proposers: Vec<PublicKey>,
    /// The identity with which this node is a proposer.
    pub own_identity: Option<PublicKey>,
    /// An observer's upstream, while it has to relay the stream to an unreachable proposer.
    pub upstream_gateway: Option<PublicKey>,
}

/// This node's position among the gateways of its group.
pub(super) struct GatewayTurn {
    pub rank: usize,
    pub gateway_count: usize,
    pub group_count: usize,
}

impl ConsensusView {
    /// Returns this node's turn in the newest live epoch in which it is a gateway.
    pub(super) fn find_gateway_turn(&self) -> Option<GatewayTurn> {
        self.groups.iter().find_map(|(validators, groups)| {
            let index = self.own_identities.iter().find_map(|own| validators.find_identity(own))?;
            groups.iter().map(VoteGroup::get_gateways).find_map(|gateways| {
                let rank = gateways.iter().position(|gateway| *gateway == index)?;
                Some(GatewayTurn { rank, gateway_count: gateways.len(), group_count: groups.len() })
            })
        })
    }

    /// Yields the gateways of `origin` in the newest live epoch that gives it any.
    pub(super) fn iter_gateways(&self, origin: PublicKey) -> impl Iterator<Item = PublicKey> {
        let gateways = self.groups.iter().find_map(|(validators, groups)| {
            let index = validators.find_identity(&origin)?;
            let group = groups.iter().find(|group| group.members.contains(index))?;
            Some(group.get_gateways().iter().map(|index| validators[*index].keys.identity_key))
        });
        gateways.into_iter().flatten()
    }
}

pub enum PayloadEvent {
    /// There is something to propose. It is not repeated until a payload has emptied the queue.
    Available,
    Built(BuiltPayload),
    /// The newest uncommitted barrier, for which the replica queries the validators' locks.
    Barrier(Option<OwnBarrier>),
    /// The start time of the term whose leader has omitted an item, or `None` if nothing is overdue.
    Overdue(Option<Duration>),
}

#[derive(Default)]
pub struct BuiltPayload {
    pub payload: SharedPayload,
    /// The compressed bytes are present if the payload will probably travel as shards.
    pub compressed: Option<Vec<u8>>,
    pub has_more_items: bool,
    /// How long the streams now wait for the verifier.
    pub verification_delay: Duration,
}
