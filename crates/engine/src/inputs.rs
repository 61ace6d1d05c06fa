//! What each actor receives. An input's type determines its actor, so none can be misrouted.
//!
//! `overflow.rs` states what bounds each mailbox.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use handoff_chain::{Chain, ExecutedBlock, Snapshot};
use handoff_mempool::Batch;
use handoff_signer::Keyring;
use handoff_storage::JournalRecord;
use handoff_sync::ProgressEvidence;
use handoff_types::{
    Block, ChainHead, Channel, Checkpoint, CommittedBlocks, EpochState, Hash, HashedTransaction,
    Height, Lineage, Peer, PublicKey, ReconfigurationCommand, SignedCheckpoint, VerifiedSignature,
    VerifiedTransaction,
};

use crate::payload::{PayloadEvent, ReplicaUpdate};
use crate::{
    ExecutionResult, Message, OverflowPolicy, QueuedInput, VerificationJob, VerificationResult,
    VerifiedBatches, WitnessUpdate,
};

/// The inputs of the replica. A runner creates the first seven variants.
pub enum ReplicaInput {
    Message {
        peer: Peer,
        bytes: Bytes,
    },
    /// The last connection to `peer` closed.
    Disconnected {
        peer: Peer,
    },
    /// The key file changed.
    Keyring(Keyring),
    /// This node has obtained a remote signer's lease, which another host may have held.
    Failover(Box<crate::Failover>),
    /// These keys in the key file were generated for this data directory.
    GeneratedKeys(Vec<PublicKey>),
    /// The operator has stated that the safety record is current.
    RecordConfirmed,
    /// The synchronizer has verified a state of this version, which the program lacks.
    UnknownVersion(handoff_types::ProtocolVersion),
    /// A remote signer responded to a request for a vote, or the request failed.
    SignerResponded,
    /// Every record up to the [`JournalInput::Append`] with this `sync_id` is durable.
    Synced {
        sync_id: u64,
    },
    Command(ReconfigurationCommand),
    /// Committed blocks that the sync actor fetched and verified.
    Blocks(Box<CommittedBlocks>),
    /// A state that the sync actor fetched and verified.
    Chain(Box<FetchedChain>),
    /// A handoff or a checkpoint that the sync actor verified.
    Evidence(Box<ProgressEvidence>),
    /// A checkpoint with a valid signature of this node's epoch, whose trust may have expired.
    Checkpoint(Box<SignedCheckpoint>),
    Verified(VerificationResult),
    Executed(Box<ExecutionResult>),
    Payload(PayloadEvent),
}

/// The inputs of the payload actor. A runner creates the first three variants.
pub enum PayloadInput {
    Message {
        peer: Peer,
        bytes: Bytes,
    },
    /// The response to each transaction is in [`crate::Notification::Admissions`]. An admitted one later
    /// gets [`crate::Notification::Resolved`], once for all submissions of its id.
    Submit(Vec<VerifiedTransaction>),
    /// The same for the transactions of one request. The queue has capacity for all or for none.
    SubmitBatch(Vec<VerifiedTransaction>),
    /// Ids must increase. The response is [`crate::Notification::ReadReady`], which may never come.
    Read {
        read_id: u64,
    },
    Update(Box<ReplicaUpdate>),
    Verified(VerifiedBatches),
}

/// The inputs of the executor. The response to each but a prediction is [`ReplicaInput::Executed`].
pub enum ExecutorInput {
    /// At least one committed block, the first of which follows the head.
    Execute(Vec<Block>),
    /// Replaces the state by a later one.
    Install(Box<Chain>),
    /// The uncommitted blocks from the head to a freeze. It is posted at most once in an epoch.
    PredictFreeze(Vec<Block>),
}

/// The inputs of the journal writer.
pub enum JournalInput {
    /// The response to a `sync_id` is [`ReplicaInput::Synced`], possibly with a later id. `witness` is
    /// written between that sync and its response.
    Append {
        records: Vec<JournalRecord>,
        sync_id: Option<u64>,
        witness: Option<WitnessUpdate>,
    },
    /// The lineage is stored after every earlier record is durable, and before any later one.
    Lineage(handoff_types::Lineage),
    HistoryConfirmed,
    /// Replaces or removes the stored plan.
    AppliedPlan(Option<handoff_storage::AppliedPlan>),
    /// Replaces the stored former validators that this node's routes need, with their addresses.
    FormerRelays(BTreeMap<PublicKey, String>),
    /// The state goes on to the snapshot writer once the journal is durable.
    Persist(Box<SignedSnapshot>),
}

/// The inputs of the archive.
pub enum ArchiveInput {
    Executed(Arc<ExecutedBlock>),
    /// The replica continues from this state, and has skipped the blocks before it.
    Installed(Box<Snapshot>),
    Checkpoint(Box<SignedCheckpoint>),
}

/// The inputs of the snapshot writer.
pub enum SnapshotsInput {
    Persist(Box<SignedSnapshot>),
}

/// The inputs of the actor that runs the DKG and signs checkpoints.
pub enum KeysInput {
    Message {
        peer: Peer,
        bytes: Bytes,
    },
    /// The epoch or its phase changed.
    EpochState(Arc<EpochState>),
    /// The state that an uncommitted freeze is expected to have.
    PredictedFreeze(Arc<EpochState>),
    /// Whether every key has recovered and the replica follows the chain.
    Ready(bool),
    Keyring(Keyring),
    /// The state in which an epoch began. No [`KeysInput::Snapshot`] displaces it in the mailbox.
    InitialState(Box<Snapshot>),
    /// The state at any other checkpoint height.
    Snapshot(Box<Snapshot>),
    Checkpoint(Box<Checkpoint>),
}

/// The inputs of the actor that computes state roots.
pub enum HasherInput {
    /// The response is [`KeysInput::Checkpoint`], and the state goes on to the sync actor.
    ComputeCheckpoint(Box<Snapshot>),
}

pub struct FetchedChain {
    pub chain: Box<Chain>,
    /// A lineage whose history has this state. Only an operator's hash proves one that the state
    /// does not name.
    pub lineage: Lineage,
}

/// The inputs of the actor that serves and fetches blocks, snapshots and history.
pub enum SyncInput {
    Message {
        peer: Peer,
        bytes: Bytes,
    },
    /// The replica's position, and a peer that advertises a greater height.
    Progress {
        epoch_state: Arc<EpochState>,
        head: ChainHead,
        peer_ahead: Option<PublicKey>,
        /// The replica holds the committed blocks from this height on.
        first_held_height: Option<Height>,
        /// What the synchronizer has supplied is executing, or waits for the executor or the disk.
        is_busy: bool,
    },
    /// What the commit path needs of this node's capacity, whenever that changes.
    Load {
        /// The node is the leader or a standby of a chain with large blocks.
        is_loaded_proposer: bool,
        /// More than a voter's window of blocks waits for execution.
        has_backlog: bool,
    },
    /// A validator reports an earlier epoch or a lower height, while the replica sees no commits.
    ValidatorBehind(PublicKey),
    /// The state at a checkpoint height.
    Snapshot(Box<Snapshot>),
    Checkpoint(Box<SignedCheckpoint>),
    /// The state in which an epoch began.
    InitialState(Box<Snapshot>),
    Lineage(Lineage),
    /// Replaces [`crate::Options::trusted_hash`].
    TrustedHash(Hash),
    /// A snapshot of `log_size` entries is durable.
    SnapshotWritten {
        log_size: u64,
    },
    Keyring(Keyring),
}

/// The inputs of the verifier.
pub enum VerifierInput {
    /// The response is [`ReplicaInput::Verified`].
    Verify(VerificationJob),
    /// The response is [`PayloadInput::Verified`].
    VerifyBatches(Vec<Batch<HashedTransaction>>),
    /// The signatures of this node's clients, which a block will have. It has no response.
    RecordSignatures(Vec<VerifiedSignature>),
}

/// A state with the signed checkpoint that authenticates it.
pub struct SignedSnapshot {
    pub snapshot: Snapshot,
    pub checkpoint: SignedCheckpoint,
}

/// The input type of one actor.
pub trait ActorInput: QueuedInput + Into<Input> + Send + 'static {
    const ACTOR_ID: ActorId;
}

/// Declares the actors, each with its input type.
macro_rules! declare_actors {
    ($($actor:ident($input:ident)),* $(,)?) => {
        /// Names one actor, with its mailbox and its thread.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub enum ActorId {
            $($actor),*
        }

        impl ActorId {
            pub const ALL: [Self; [$(Self::$actor),*].len()] = [$(Self::$actor),*];
        }

        /// An input on its way to the actor that its type determines.
        pub enum Input {
            $($actor($input)),*
        }

        impl Input {
            pub fn get_actor_id(&self) -> ActorId {
                match self {
                    $(Self::$actor(_) => ActorId::$actor),*
                }
            }
        }

        impl QueuedInput for Input {
            fn get_overflow_policy(&self) -> OverflowPolicy {
                match self {
                    $(Self::$actor(input) => input.get_overflow_policy()),*
                }
            }
        }

        $(
            impl From<$input> for Input {
                fn from(input: $input) -> Self {
                    Self::$actor(input)
                }
            }

            impl ActorInput for $input {
                const ACTOR_ID: ActorId = ActorId::$actor;
            }
        )*
    };
}

declare_actors! {
    Replica(ReplicaInput),
    Journal(JournalInput),
    Archive(ArchiveInput),
    Snapshots(SnapshotsInput),
    Keys(KeysInput),
    Sync(SyncInput),
    Verifier(VerifierInput),
    Executor(ExecutorInput),
    Payload(PayloadInput),
    Hasher(HasherInput),
}

impl ActorId {
    /// Whether the actor should run at low priority, because no commit waits for it.
    pub fn is_background(self) -> bool {
        matches!(self, Self::Snapshots | Self::Keys | Self::Sync)
    }
}

impl Input {
    /// Addresses a peer's message to the actor that serves `channel`.
    pub fn from_message(peer: Peer, channel: Channel, bytes: Bytes) -> Self {
        match channel {
            Channel::Consensus if Message::is_stream_encoding(&bytes) => {
                PayloadInput::Message { peer, bytes }.into()
            }
            Channel::Consensus => ReplicaInput::Message { peer, bytes }.into(),
            Channel::Keys => KeysInput::Message { peer, bytes }.into(),
            Channel::Sync => SyncInput::Message { peer, bytes }.into(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::ActorId;

    /// [`crate::Host::is_storage_backlogged`] suspends execution for each of these actors.
    #[test]
    fn no_actor_that_execution_waits_for_has_a_low_priority() {
        for actor_id in [ActorId::Journal, ActorId::Archive, ActorId::Payload] {
            assert!(!actor_id.is_background(), "{actor_id:?}");
        }
    }
}
