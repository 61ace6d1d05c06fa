//! A node as actors that do no network I/O and read no clock of their own.
//!
//! The `handoff` binary runs each actor on a thread. The simulator runs the same actors on one.

mod archive;
mod checkpoint_schedule;
mod executor;
mod freshness;
mod generation_proof;
mod hasher;
mod inputs;
mod interface;
mod journal;
mod keys;
mod last_entry;
mod message;
mod open;
mod overflow;
mod payload;
mod penalties;
mod relay_plan;
mod replay;
mod replayed_checkpoints;
mod replica;
mod snapshot_loader;
mod snapshots;
mod synchronizer;
mod verifier;

pub use executor::{BlockOutcome, ExecutionResult};
pub use freshness::{WitnessStore, WitnessUpdate};
pub use generation_proof::GenerationProof;
pub use handoff_consensus::TuningProfile;
pub use handoff_mempool::{Admission, FullQueue, Resolution, Segment};
pub use handoff_resume::{Freshness, RecordState, RecordVersion, Witness};
pub use inputs::{
    ActorId, ActorInput, ArchiveInput, ExecutorInput, FetchedChain, HasherInput, Input,
    JournalInput, KeysInput, PayloadInput, ReplicaInput, SignedSnapshot, SnapshotsInput, SyncInput,
    VerifierInput,
};
pub use interface::{
    Actor, Actors, BoxedActor, Engine, EngineError, Host, MIN_CPU_BOUND_VALIDATOR_COUNT,
    MemberIdentity, Notification, Options, RecoveryState, ReplicaStatus, Setup,
};
pub use last_entry::{is_block_of_entry, read_last_entry};
pub use message::{Delivery, MAX_REPLICA_MESSAGE_BYTES, Message, hash_proposal};
pub use open::{open_engine, read_chain, read_lineage, read_states, suspend_voting};
pub use overflow::{MAX_BACKLOG_BYTES, OverflowPolicy, QueuedInput};
pub use payload::{
    ConsensusView, PayloadEvent, ReplicaEvent, ReplicaUpdate, StreamGauges, StreamTargets,
};
pub use relay_plan::RelayPlan;
pub use replica::Failover;
pub use snapshot_loader::{LoadedSnapshot, load_snapshot};
pub use snapshots::accepts_increment;
pub use verifier::{PayloadError, VerificationJob, VerificationResult, VerifiedBatches};
