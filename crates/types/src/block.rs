//! Blocks: a header that consensus orders and a payload that the ledger executes.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::{Hash, define_bytes};

use crate::limited::read_command;
use crate::limits::{MAX_PAYLOAD_BYTES, MAX_PLACEMENT_BYTES, MAX_SWITCH_BYTES};
use crate::{
    Activation, Announcements, CertifiedTranscript, Domain, Epoch, Generation, Height, Placement,
    QuorumCertificate, ReadyTranscript, Round, SharedPayload, Switch, Transaction, ValidatorIndex,
    VoteTarget, planted_bug,
};

/// The number of blocks that the outgoing set executes after its switch block.
pub const SWITCH_TAIL_LENGTH: u64 = 16;

/// Timers allow a millisecond for each of this many payload bytes.
const BYTES_PER_MS: usize = 8 << 10;

/// Returns the time that timers allow for `payload_bytes` to be sent, relayed, verified and stored.
pub fn compute_transfer_time(payload_bytes: usize) -> Duration {
    Duration::from_millis((payload_bytes / BYTES_PER_MS) as u64)
}

define_bytes!(
    /// A random nonce. The block that commits it was proposed after it was sampled.
    Barrier,
    16
);

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    pub epoch: Epoch,
    pub round: Round,
    pub height: Height,
    /// The proposer's network time.
    pub timestamp_ms: u64,
    pub proposer: ValidatorIndex,
    /// The leader of the next term, once the proposer has chosen it, and until then the proposer.
    pub next_leader: ValidatorIndex,
    /// Names the parent. It has votes only in blocks of release 0.3.0.
    pub parent: QuorumCertificate,
    pub payload_hash: Hash,
}

impl Header {
    pub fn compute_hash(&self) -> Hash {
        Domain::Block.hash(self)
    }

    pub fn get_parent_hash(&self) -> Hash {
        self.parent.target.block_hash
    }

    /// Returns who proposes this block's child, unless it fails.
    pub fn get_next_proposer(&self) -> ValidatorIndex {
        let is_last = self.round == self.round.get_term().get_last_round();
        if is_last { self.next_leader } else { self.proposer }
    }

    /// Returns the height of the epoch's last executed block, if this is its first switch block.
    pub fn get_switch_boundary(&self) -> Height {
        let tail_length = if self.round.is_legacy() {
            0
        } else {
            SWITCH_TAIL_LENGTH - u64::from(planted_bug!("short-tail"))
        };
        Height(self.height.0.saturating_add(tail_length))
    }

    pub fn compute_vote_target(&self) -> VoteTarget {
        VoteTarget {
            epoch: self.epoch,
            round: self.round,
            block_hash: self.compute_hash(),
            parent_round: self.parent.target.round,
            parent_hash: self.get_parent_hash(),
        }
    }
}

/// An entry that changes the epoch state. It executes after the block's transactions.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ReconfigurationCommand {
    /// Only blocks of release 0.3.0 carry it. It is replayed, and gets no vote.
    Transcript(
        #[borsh(deserialize_with = "read_command::<_, MAX_PAYLOAD_BYTES>")]
        Arc<CertifiedTranscript>,
    ),
    Switch(#[borsh(deserialize_with = "read_command::<_, MAX_SWITCH_BYTES>")] Arc<Switch>),
    Placement(#[borsh(deserialize_with = "read_command::<_, MAX_PLACEMENT_BYTES>")] Arc<Placement>),
    ReadyTranscript(
        #[borsh(deserialize_with = "read_command::<_, MAX_PAYLOAD_BYTES>")] Arc<ReadyTranscript>,
    ),
    /// Makes the freeze due at the start of its block. Only blocks from before version 5 carry it.
    Freeze,
    /// Appends the next generation of the voters' lineage to that of the state.
    Recover(Arc<Generation>),
    /// Records support for the next protocol version, until the epoch ends.
    Announcements(Announcements),
    /// Commits a transcript like [`Self::ReadyTranscript`], and confirms the selected version.
    Activation(#[borsh(deserialize_with = "read_command::<_, MAX_PAYLOAD_BYTES>")] Arc<Activation>),
}

impl ReconfigurationCommand {
    /// Returns the transcript that this command commits with `Ready`, under either version.
    pub fn get_ready_transcript(&self) -> Option<&ReadyTranscript> {
        match self {
            Self::ReadyTranscript(ready) => Some(ready),
            Self::Activation(activation) => Some(&activation.ready),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Payload {
    pub transactions: Vec<Transaction>,
    pub barriers: Vec<Barrier>,
    pub command: Option<ReconfigurationCommand>,
    /// The version that built it, if that precedes 5. Any later payload follows its epoch's version,
    /// and an empty one encodes none.
    pub legacy_version: Option<crate::ProtocolVersion>,
}

impl Payload {
    pub fn compute_hash(&self) -> Hash {
        Domain::Payload.hash(self)
    }

    pub fn is_empty(&self) -> bool {
        self.transactions.is_empty() && self.barriers.is_empty() && self.command.is_none()
    }

    pub fn get_switch(&self) -> Option<&Switch> {
        match &self.command {
            Some(ReconfigurationCommand::Switch(switch)) => Some(switch),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Block {
    pub header: Header,
    pub payload: SharedPayload,
}

impl Block {
    /// Returns the length of the encoding, without a pass over the payload's transactions.
    pub fn count_bytes(&self) -> usize {
        crate::get_encoded_size(&self.header) + self.payload.get_size()
    }
}

/// The last executed block, or genesis.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainHead {
    pub height: Height,
    pub block_hash: Hash,
    /// This is 0 until the current epoch has executed a block.
    pub round: Round,
    /// The chain time, which is the highest timestamp of an executed block.
    pub timestamp_ms: u64,
}

/// Proves that a block is committed.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommitProof {
    /// The headers from the block to the certified one, oldest first. Those past an epoch's
    /// boundary are never executed, and the next epoch reuses their heights.
    pub descendants: Vec<Header>,
    /// Commits the last descendant, or the block itself.
    pub certificate: QuorumCertificate,
}

/// Consecutive blocks of one epoch, oldest first, and the proof that commits the last.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CommittedBlocks {
    pub blocks: Vec<Block>,
    pub proof: CommitProof,
}
