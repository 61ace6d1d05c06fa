//! What the HTTP layer may ask of a running node.
//!
//! Waiting clients are bounded: submissions by the limits of `submissions.rs`, reads by
//! [`MAX_WAITING_READS`]. Dropping any future or receiver from this module is safe.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwapOption;
use handoff_chain::Snapshot;
use handoff_dkg::DkgStatus;
use handoff_engine::{PayloadInput, ReplicaStatus};
use handoff_network::Network;
use handoff_remote_signer::RemoteSigner;
use handoff_storage::{AccountIndex, Storage};
use handoff_sync::SyncStatus;
use handoff_types::{
    ChainId, Epoch, Genesis, Round, SignedCheckpoint, Time, TransactionId, VerifiedTransaction,
};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use crate::clock::Clock;
use crate::diagnosis::Diagnosis;
use crate::files::WitnessFiles;
use crate::health::Findings;
use crate::mailbox::Mailbox;
use crate::metrics::Metrics;
use crate::participation::ParticipationStore;
use crate::resources::Usage;
use crate::submissions::{Submission, Submissions};
use crate::votes::VoteTimes;

pub const MAX_WAITING_READS: usize = 16_384;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error("{MAX_WAITING_READS} reads are already waiting for a barrier")]
    Overloaded,
    #[error("the read barrier did not commit in time")]
    Timeout,
}

/// The newest value of each notification. Call `borrow` to read one and `subscribe` to follow it.
///
/// Release a borrow at once: it blocks the actor that publishes the next value.
#[derive(Default)]
pub struct Latest {
    /// The state at the last checkpoint height. Only for immutable facts.
    pub snapshot: watch::Sender<Option<Snapshot>>,
    /// The checkpoint may be ahead of the local history.
    pub checkpoint: watch::Sender<Option<SignedCheckpoint>>,
    /// The size to which the history extends.
    pub archived_log_size: watch::Sender<u64>,
    pub replica_status: watch::Sender<Option<ReplicaStatus>>,
    /// The same value without a lock, which a preempted thread of low priority could hold.
    pub(crate) replica_status_copy: ArcSwapOption<ReplicaStatus>,
    /// The identity keys of the key file, which are those that a restart would have.
    pub identities: watch::Sender<Vec<handoff_types::PublicKey>>,
    /// The progress of the durable safety record. It is zero until the first sync.
    pub vote_counter: watch::Sender<(Epoch, Round)>,
    pub dkg_status: watch::Sender<DkgStatus>,
    pub sync_status: watch::Sender<SyncStatus>,
    pub(crate) vote_times: watch::Sender<VoteTimes>,
    pub(crate) findings: watch::Sender<Findings>,
    pub(crate) diagnosis: watch::Sender<Diagnosis>,
    pub(crate) resources: watch::Sender<Vec<Usage>>,
}

#[derive(Default)]
struct Reads {
    last_read_id: u64,
    waiters: VecDeque<(u64, oneshot::Sender<Arc<Snapshot>>)>,
}

/// The clients that wait for the payload actor.
pub(crate) struct Clients {
    payload: Arc<Mailbox<PayloadInput>>,
    pub submissions: Submissions,
    reads: Mutex<Reads>,
}

impl Clients {
    pub(crate) fn new(payload: Arc<Mailbox<PayloadInput>>) -> Self {
        Self { payload, submissions: Submissions::default(), reads: Mutex::default() }
    }

    pub(crate) fn finish_reads(&self, last_read_id: u64, snapshot: &Snapshot) {
        let snapshot = Arc::new(snapshot.clone());
        let waiters = &mut self.reads.lock().waiters;
        while let Some((_, waiter)) = waiters.pop_front_if(|(id, _)| *id <= last_read_id) {
            waiter.send(snapshot.clone()).ok();
        }
    }
}

/// The parts of a node that its threads share.
pub struct Node {
    pub genesis: Genesis,
    pub genesis_hash: handoff_types::Hash,
    pub chain_id: ChainId,
    /// Calls to this field block on the disk.
    pub storage: Storage,
    /// Calls to this field block on the disk.
    pub accounts: AccountIndex,
    /// The log in the object stores, if the configuration has any.
    pub(crate) stored_log: Option<Arc<handoff_store::StoredLog>>,
    /// A random value that names this run in a confirmation.
    pub(crate) run_id: handoff_types::Hash,
    pub(crate) witnesses: Arc<WitnessFiles>,
    pub latest: Latest,
    pub metrics: Metrics,
    pub(crate) clients: Clients,
    pub(crate) clock: Clock,
    pub(crate) network: Network,
    pub(crate) participation: ParticipationStore,
    pub(crate) signer: Option<RemoteSigner>,
    /// The only one of [`Latest::identities`] while this node is a standby.
    pub(crate) standby_identity: handoff_types::PublicKey,
}

/// The HTTP layer gets one only after the first snapshot and replica status are published.
pub type NodeHandle = Arc<Node>;

impl Node {
    /// Hands `transactions` to the payload actor.
    pub fn submit_batch(&self, transactions: Vec<VerifiedTransaction>) -> Arc<Submission> {
        let ids = transactions.iter().map(VerifiedTransaction::get_id).collect();
        let post_transactions =
            || self.clients.payload.push(PayloadInput::SubmitBatch(transactions));
        self.clients.submissions.add_submission(ids, post_transactions, &self.metrics)
    }

    /// Like [`Node::submit_batch`], with one submission for each of `transactions`.
    pub fn submit_each(&self, transactions: Vec<VerifiedTransaction>) -> Vec<Arc<Submission>> {
        let create_submission =
            |transaction: &VerifiedTransaction| Submission::new(vec![transaction.get_id()]);
        let submissions = Vec::from_iter(transactions.iter().map(create_submission));
        let post_transactions = || self.clients.payload.push(PayloadInput::Submit(transactions));
        self.clients.submissions.add_submissions(&submissions, post_transactions, &self.metrics);
        submissions
    }

    /// Whether this node has admitted the transaction and still holds it.
    pub fn is_pending(&self, id: &TransactionId) -> bool {
        self.clients.submissions.is_pending(id)
    }

    /// Returns a state that holds everything committed anywhere before this call.
    pub async fn read_current_snapshot(
        &self,
        timeout: Duration,
    ) -> Result<Arc<Snapshot>, ReadError> {
        let (waiter, receiver) = oneshot::channel();
        {
            let mut reads = self.clients.reads.lock();
            while reads.waiters.pop_front_if(|(_, waiter)| waiter.is_closed()).is_some() {}
            if reads.waiters.len() >= MAX_WAITING_READS {
                return Err(ReadError::Overloaded);
            }
            reads.last_read_id += 1;
            let read_id = reads.last_read_id;
            reads.waiters.push_back((read_id, waiter));
            // Posting under the lock keeps the ids increasing.
            self.clients.payload.push(PayloadInput::Read { read_id });
        }
        let result = tokio::time::timeout(timeout, receiver).await;
        result.ok().and_then(Result::ok).ok_or(ReadError::Timeout)
    }

    /// The state at the last checkpoint height. It may be stale.
    pub fn get_snapshot(&self) -> Snapshot {
        self.latest.snapshot.borrow().clone().expect("the API starts after the first snapshot")
    }

    pub fn get_replica_status(&self) -> ReplicaStatus {
        self.read_replica_status(ReplicaStatus::clone)
    }

    pub fn read_replica_status<T>(&self, read_value: impl FnOnce(&ReplicaStatus) -> T) -> T {
        let status = self.latest.replica_status_copy.load();
        read_value(status.as_ref().expect("the API starts after the first status"))
    }

    /// The result's `wall_ms` is network time, which block timestamps follow.
    pub fn get_time(&self) -> Time {
        self.clock.get_network_time()
    }

    pub fn get_peer_count(&self) -> usize {
        self.network.get_peer_count()
    }

    /// Returns the body of `/metrics`, in the OpenMetrics text format.
    pub fn encode_metrics(&self) -> String {
        self.metrics.encode_text(self)
    }
}
