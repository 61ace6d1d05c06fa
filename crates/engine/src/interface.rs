//! The contract between the actors and whatever runs them: a node or the simulator.
//!
//! The runner gives each [`ActorId`] one first-in, first-out queue, calls [`Actor::handle_input`] for
//! each input, and calls [`Actor::poll`] after it has drained a queue and when a deadline passes.
//! An error from either call is fatal: the runner stops the whole node.

use std::sync::Arc;
use std::time::Duration;

use handoff_chain::{BalanceTable, ChainReader, ExecutedBlock, Snapshot};
use handoff_dkg::{DkgProfile, DkgStatus};
use handoff_mempool::{Admission, Resolution};
use handoff_resume::Freshness;
use handoff_signer::Keyring;
use handoff_storage::StorageError;
use handoff_sync::{Archives, SyncStatus};
use handoff_types::{
    AccountId, ChainHead, ClockReading, ClockStatus, ConflictingVotes, Epoch, EpochState, Genesis,
    Header, Height, PublicKey, Randomness, Round, SignedCheckpoint, Signers, Time, TransactionId,
    Transport, TrustedHash, ValidatorIndex, ValidatorSet, VersionError, VersionRange,
};

use crate::{
    ActorId, ActorInput, ArchiveInput, ExecutorInput, HasherInput, Input, JournalInput, KeysInput,
    PayloadInput, ReplicaInput, SnapshotsInput, SyncInput, VerifierInput, WitnessStore,
};

/// Why the replica does not sign consensus messages yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryState {
    /// The node has a safety record: it waits for its nonce, or resumes if the whole chain has stopped.
    AwaitingNonceOrQuorum,
    /// The safety record has no witness, so the node resumes only after its operator has confirmed it.
    AwaitingNonceOrConfirmation,
    /// The node's disk was lost or restored: only its committed nonce ends the recovery.
    AwaitingNonce,
    Recovered,
}

/// The replica's local state. It may be stale.
#[derive(Clone, Debug)]
pub struct ReplicaStatus {
    pub view: Arc<EpochState>,
    /// The newest lineage that this node knows. That of `view` follows once `Recover` has committed.
    pub lineage: handoff_types::Lineage,
    /// The members that a freeze at `head` would select, and the suspended validators.
    pub registered_members: Arc<[MemberIdentity]>,
    /// The parameters of the current epoch.
    pub parameters: handoff_types::Parameters,
    pub head: ChainHead,
    /// The state at `head`. It includes every entry that the archive has received.
    pub head_state: Arc<ChainReader>,
    pub log_size: u64,
    pub round: Round,
    pub leader: Option<ValidatorIndex>,
    pub own_index: Option<ValidatorIndex>,
    pub recovery: RecoveryState,
    pub freshness: Freshness,
    /// Recovered, not known to be behind, and committing.
    pub is_current: bool,
    /// The version that this program lacks, by verified data. The node is then not current.
    pub version_error: Option<VersionError>,
    /// Whether the node began with an empty directory, and may have copied a discarded history.
    pub is_history_unconfirmed: bool,
    pub clock: ClockStatus,
    /// The monotonic time of the last commit.
    pub last_commit_at: Option<Duration>,
    /// The highest height that any peer has claimed lately. Unverified.
    pub peer_height: Height,
    pub stream_gauges: Arc<crate::StreamGauges>,
    /// The terms that a timeout certificate has ended since the start.
    pub timeout_count: u64,
    /// The takeovers by a standby that have committed since the start.
    pub takeover_count: u64,
}

impl ReplicaStatus {
    pub fn get_pending_transaction_count(&self) -> usize {
        self.stream_gauges.get_pending_count()
    }

    /// Yields the members of the current set, and then those of the frozen set.
    pub fn iter_live_members(&self) -> impl Iterator<Item = MemberIdentity> {
        let sets = [self.view.get_validators()].into_iter().chain(self.view.get_next_validators());
        sets.flat_map(|set| set.get_members()).map(MemberIdentity::from)
    }

    /// Yields the members of the current, the frozen, the pending and the suspended set, in that order.
    pub fn iter_members(&self) -> impl Iterator<Item = MemberIdentity> {
        self.iter_live_members().chain(self.registered_members.iter().copied())
    }
}

/// How one set names a validator. Either field may differ in the next set.
#[derive(Clone, Copy, Debug)]
pub struct MemberIdentity {
    pub account: AccountId,
    pub identity_key: PublicKey,
}

impl From<&handoff_types::Validator> for MemberIdentity {
    fn from(member: &handoff_types::Validator) -> Self {
        Self { account: member.account, identity_key: member.keys.identity_key }
    }
}

/// What the actors tell the runner.
pub enum Notification {
    /// A block was committed and executed. Not sent for blocks replayed from the local journal.
    Executed(Arc<ExecutedBlock>),
    Admissions(Vec<Admission>),
    /// The queue had no capacity for a batch.
    QueueFull(crate::FullQueue),
    /// The resolutions of a block precede the [`Notification::ReadReady`] of that block.
    Resolved(Vec<(TransactionId, Resolution)>),
    /// `snapshot` holds everything committed anywhere before each read up to `last_read_id` arrived.
    ReadReady {
        last_read_id: u64,
        snapshot: Snapshot,
    },
    /// The state at start, at each checkpoint height and after a catch-up: for immutable facts.
    /// By now the set and transcript of its epoch are in the blob store.
    Snapshot(Snapshot),
    /// The history now extends to this size (it may have gaps).
    Archived {
        log_size: u64,
    },
    /// A verified checkpoint of an executed block, and higher than the last.
    Checkpoint(SignedCheckpoint),
    /// The peers to stay connected to, besides the configured seeds. Replaces the last list.
    Peers(Vec<(PublicKey, String)>),
    /// Sent at start, after each commit and when the node stops being current.
    ReplicaStatus(ReplicaStatus),
    /// The progress of a safety record that is durable.
    VoteCounter((Epoch, Round)),
    /// The safety record of a new prepare vote is durable.
    VoteRecorded,
    /// These blocks of the epoch of `state` have committed, and follow the chain time `chain_time_ms`.
    Committed {
        state: Arc<EpochState>,
        chain_time_ms: u64,
        headers: Vec<Header>,
    },
    /// A member of this set has sent conflicting votes, whose signatures are unverified.
    Conflict(Arc<EpochState>, Box<ConflictingVotes>),
    /// The signers of the verified certificate of a new commit.
    CommitSigners(Arc<ValidatorSet>, Signers),
    DkgStatus(DkgStatus),
    SyncStatus(SyncStatus),
}

/// An actor's only way to affect the world besides its storage.
pub trait Host: Transport {
    /// The result's `wall_ms` is the system clock, by which the trusting period is measured.
    fn get_time(&self) -> Time;

    /// Reads the clocks from which the replica derives network time.
    fn read_clocks(&self) -> ClockReading {
        let Time { monotonic, wall_ms } = self.get_time();
        ClockReading { uptime: monotonic, system_ms: wall_ms }
    }

    /// Never waits. The [`crate::OverflowPolicy`] of `input` bounds its mailbox.
    fn post_input(&mut self, input: Input);

    /// Whether the journal, the archive or the payload actor is [`crate::MAX_BACKLOG_BYTES`] behind.
    /// The replica must then postpone appending and executing blocks. No input reports the end of a
    /// backlog, so it asks again after a timer.
    fn is_storage_backlogged(&self) -> bool;

    fn notify(&mut self, notification: Notification);
}

impl dyn Host + '_ {
    /// The result's `wall_ms` is network time, given the replica's [`ClockStatus::offset_ms`].
    pub(crate) fn get_network_time(&self, offset_ms: i64) -> Time {
        Time { wall_ms: self.read_clocks().add_offset(offset_ms), ..self.get_time() }
    }

    /// Posts `input` to the actor that receives its type.
    pub fn post(&mut self, input: impl ActorInput) {
        self.post_input(input.into());
    }
}

#[derive(Debug, thiserror::Error)]
pub enum EngineError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("cannot update the witness: {0}")]
    Witness(std::io::Error),
    #[error("{0}")]
    State(String),
}

pub trait Actor: Send {
    type Input: ActorInput;

    fn handle_input(&mut self, input: Self::Input, host: &mut dyn Host) -> Result<(), EngineError>;

    /// Does batched and timed work. Returns the monotonic time at which to poll again. The runner
    /// polls each actor once at start.
    fn poll(&mut self, host: &mut dyn Host) -> Result<Option<Duration>, EngineError>;
}

pub type BoxedActor<T> = Box<dyn Actor<Input = T>>;

/// The actors of one node. A runner moves each to a thread, or runs them all through the methods.
pub struct Actors {
    pub replica: BoxedActor<ReplicaInput>,
    pub journal: BoxedActor<JournalInput>,
    pub archive: BoxedActor<ArchiveInput>,
    pub snapshots: BoxedActor<SnapshotsInput>,
    pub keys: BoxedActor<KeysInput>,
    pub sync: BoxedActor<SyncInput>,
    pub verifier: BoxedActor<VerifierInput>,
    pub executor: BoxedActor<ExecutorInput>,
    pub payload: BoxedActor<PayloadInput>,
    pub hasher: BoxedActor<HasherInput>,
}

impl Actors {
    pub fn handle_input(&mut self, input: Input, host: &mut dyn Host) -> Result<(), EngineError> {
        match input {
            Input::Replica(input) => self.replica.handle_input(input, host),
            Input::Journal(input) => self.journal.handle_input(input, host),
            Input::Archive(input) => self.archive.handle_input(input, host),
            Input::Snapshots(input) => self.snapshots.handle_input(input, host),
            Input::Keys(input) => self.keys.handle_input(input, host),
            Input::Sync(input) => self.sync.handle_input(input, host),
            Input::Verifier(input) => self.verifier.handle_input(input, host),
            Input::Executor(input) => self.executor.handle_input(input, host),
            Input::Payload(input) => self.payload.handle_input(input, host),
            Input::Hasher(input) => self.hasher.handle_input(input, host),
        }
    }

    pub fn poll_actor(
        &mut self,
        actor_id: ActorId,
        host: &mut dyn Host,
    ) -> Result<Option<Duration>, EngineError> {
        match actor_id {
            ActorId::Replica => self.replica.poll(host),
            ActorId::Journal => self.journal.poll(host),
            ActorId::Archive => self.archive.poll(host),
            ActorId::Snapshots => self.snapshots.poll(host),
            ActorId::Keys => self.keys.poll(host),
            ActorId::Sync => self.sync.poll(host),
            ActorId::Verifier => self.verifier.poll(host),
            ActorId::Executor => self.executor.poll(host),
            ActorId::Payload => self.payload.poll(host),
            ActorId::Hasher => self.hasher.poll(host),
        }
    }
}

/// Local settings. None of them affects what the chain commits.
#[derive(Clone, Debug)]
pub struct Options {
    /// The data directory was restored from a backup.
    pub is_restored: bool,
    /// The highest [`Notification::VoteCounter`] that the runner has kept outside the data
    /// directory. If the safety record is behind it, the start counts as restored.
    pub vote_counter: (Epoch, Round),
    pub witness_store: Option<Arc<dyn WitnessStore>>,
    /// The progress of the safety record of a remote signer on another machine.
    pub signer_progress: Option<(Epoch, Round)>,
    /// A record counts as confirmed if its last executed block is less than this old at the start.
    pub max_unwitnessed_downtime_ms: u64,
    /// The node never votes, so it discards what the data directory records about a validator.
    pub is_observer: bool,
    /// Another host runs the validator, so the keyring may lack the keys that the record covers.
    pub is_standby: bool,
    /// Transactions of this node's clients that await their commit.
    pub max_pending_transactions: usize,
    /// Keep at least this many log entries and delete older ones. `None` keeps everything.
    pub retained_log_entries: Option<u64>,
    /// Who must hold an entry before `retained_log_entries` deletes it.
    pub archives: Archives,
    /// The runner publishes the log to these stores, and they count toward pruning.
    pub stores: Option<Arc<dyn handoff_sync::ObjectStores>>,
    /// Holds the large replay window of a state that is being loaded or downloaded.
    pub spill_directory: Option<Arc<dyn handoff_chain::SpillDirectory>>,
    /// A snapshot is written to disk before this many transactions follow the last. A block
    /// counts as 20.
    pub snapshot_interval: u64,
    /// Without a snapshot on disk, the node fetches one instead of loading the opening balances,
    /// unless the chain or its own journal may depend on them.
    pub avoids_opening_balances: bool,
    /// The operator has confirmed that it is recent. Needed only after this node, or the whole
    /// chain, was down for the trusting period.
    pub trusted_hash: Option<TrustedHash>,
    /// Many validators run on this machine's cores. Work that is not urgent is then spread over
    /// time, which only adds delay for a validator that has its own cores.
    pub has_shared_cores: bool,
    /// The number of threads over which a large batch of signatures is split.
    pub verifier_thread_count: usize,
    pub dkg_profile: DkgProfile,
    /// The protocol versions that the node speaks. Only the simulator sets another range.
    pub versions: VersionRange,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            is_restored: false,
            vote_counter: Default::default(),
            witness_store: None,
            signer_progress: None,
            max_unwitnessed_downtime_ms: 0,
            is_observer: false,
            is_standby: false,
            max_pending_transactions: 20_000,
            retained_log_entries: None,
            archives: Archives::SeedsOrValidators(Vec::new()),
            stores: None,
            spill_directory: None,
            snapshot_interval: 500_000,
            avoids_opening_balances: false,
            trusted_hash: None,
            has_shared_cores: false,
            verifier_thread_count: 1,
            dkg_profile: DkgProfile::DEDICATED_CORES,
            versions: VersionRange::SUPPORTED,
        }
    }
}

/// Everything that [`crate::open_engine`] needs.
pub struct Setup<'a> {
    pub disk: Arc<dyn handoff_storage::Disk>,
    pub genesis: &'a Genesis,
    /// Called only if the disk has no snapshot.
    pub load_balances: &'a dyn Fn() -> Result<BalanceTable, String>,
    pub keyring: Keyring,
    pub options: Options,
    pub randomness: Randomness,
}

/// The result of `open_engine(Setup) -> Result<Engine, EngineError>`, which blocks while it loads
/// the snapshot and replays the journal.
pub struct Engine {
    pub actors: Actors,
    /// For reading the history and the blobs.
    pub storage: handoff_storage::Storage,
}

/// From this many validators on, a network with [`Options::has_shared_cores`] fills its machine.
pub const MIN_CPU_BOUND_VALIDATOR_COUNT: usize = 100;
