//! A node's client of its signer: one thread that connects, reconnects and carries the requests.
//!
//! A request fails at once while there is no connection, and when the connection ends. Nothing is
//! repeated here: consensus goes on with its next vote, and the DKG with its next resend.

use std::convert::Infallible;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use handoff_network::NegotiationError;
use handoff_signer::{Keyring, PendingVote, VoteOutcome};
use handoff_types::{Epoch, EpochState, EpochSummary, Lineage, VersionRange};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{mpsc, oneshot, watch};

use crate::Credentials;
use crate::protocol::{Lease, NodeProgress, NodeRole, Request, Response};
use crate::session::Session;

/// Limits the requests that wait to be sent, and separately those that wait for a response. Only one
/// at a time holds a transcript. A vote takes 170 bytes for each uncommitted block.
pub(crate) const MAX_PENDING_REQUESTS: usize = 256;
const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);
/// Follows a [`NegotiationError`]. It is short, because an upgraded signer cannot dial its node.
const VERSION_ERROR_BACKOFF: Duration = Duration::from_secs(5);

/// What the client needs from the node. No method may block.
pub trait NodeLink: Send + Sync {
    /// Makes the replica poll, because a [`PendingVote`] was set.
    fn wake_replica(&self);

    /// Returns `None` unless the node has entered `epoch`.
    fn find_epoch_summary(&self, epoch: Epoch) -> Option<EpochSummary>;

    fn record_vote_latency(&self, latency: Duration);

    /// Returns `None` until the node has loaded its state.
    fn get_progress(&self) -> Option<NodeProgress> {
        None
    }
}

/// The signer's last decision on this node. A lost connection does not change it.
#[derive(Clone, Debug, Default)]
pub enum LeaseState {
    #[default]
    Undecided,
    /// The lease is as the signer first described it.
    Active(Arc<Lease>),
    Standby,
}

impl LeaseState {
    pub fn get_role(&self) -> NodeRole {
        match self {
            Self::Undecided => NodeRole::Starting,
            Self::Active(lease) => NodeRole::Active { lease_number: lease.number },
            Self::Standby => NodeRole::Standby,
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct LinkStatus {
    /// Whether the signer responds in time, also to the requests that wait for its disk.
    pub is_connected: bool,
    /// Whether it refuses the node's epoch, or all of its recent votes.
    pub is_refusing: bool,
    /// Why the signer is unusable or needs attention.
    pub fault: Option<String>,
    pub refusal_count: u64,
    /// The protocol versions of the signer's last handshake.
    pub versions: Option<VersionRange>,
    /// The progress of the signer's record. It is `None` for a signer on this machine, whose record
    /// one restore would roll back together with the node's.
    pub witnessed_progress: Option<(Epoch, handoff_types::Round)>,
    /// When the signer last signed a vote.
    pub signed_at: Option<Instant>,
    /// When a vote last timed out.
    pub timed_out_at: Option<Instant>,
}

/// Dropping it without an outcome fails the vote.
pub(crate) struct VoteReply {
    pub vote: PendingVote,
    pub node: Arc<OnceLock<Box<dyn NodeLink>>>,
}

impl Drop for VoteReply {
    fn drop(&mut self) {
        self.vote.get_or_init(|| VoteOutcome::NotSigned);
        self.node.get().inspect(|node| node.wake_replica());
    }
}

/// Who waits for a response.
pub(crate) enum Waiter {
    Vote(VoteReply),
    Dkg(std::sync::mpsc::Sender<Response>),
    Heartbeat,
    Lease,
    Offer,
    Follow,
    IdentityKeys,
}

/// What the node's threads share with the client's.
pub(crate) struct Link {
    pub node_name: String,
    pub lease: watch::Sender<LeaseState>,
    /// Whether the signer's record does not cover the keys yet, and this node should offer its own.
    pub needs_offer: AtomicBool,
    pub calls: mpsc::Sender<(Request, Waiter)>,
    pub node: Arc<OnceLock<Box<dyn NodeLink>>>,
    pub status: Mutex<LinkStatus>,
    pub epoch_state: watch::Sender<Option<(Arc<EpochState>, Lineage)>>,
}

/// Dropping it closes the connection.
pub struct RemoteSigner {
    link: Arc<Link>,
    keyring: watch::Receiver<Option<Keyring>>,
    _stop: oneshot::Sender<Infallible>,
}

pub(crate) fn build_runtime() -> io::Result<Runtime> {
    Builder::new_current_thread().enable_all().build()
}

async fn maintain_connection(
    (address, credentials): (&str, &Credentials),
    link: &Arc<Link>,
    calls: &mut mpsc::Receiver<(Request, Waiter)>,
    keyring: &watch::Sender<Option<Keyring>>,
) -> Infallible {
    let mut delay = Duration::ZERO;
    loop {
        let connect = async {
            tokio::time::sleep(std::mem::replace(&mut delay, RECONNECT_INTERVAL)).await;
            credentials.connect(address).await
        };
        let fail_calls = async { while calls.recv().await.is_some() {} };
        let result = tokio::select! {
            result = connect => result,
            () = fail_calls => unreachable!("the link has a sender"),
        };
        let Err(error) = match result {
            Ok((stream, program)) => {
                tracing::info!(address, %program, "connected to the signer");
                link.status.lock().versions = Some(program.versions);
                Session::new(link, keyring).exchange_messages(stream, calls).await
            }
            Err(error) => Err(error),
        };
        if NegotiationError::is_cause_of(&error) {
            delay = VERSION_ERROR_BACKOFF;
        }
        let fault = Some(format!("no connection to {address}: {error}"));
        let status = &mut *link.status.lock();
        if status.fault != fault {
            tracing::warn!(address, %error, "no connection to the signer; retrying");
        }
        (status.is_connected, status.fault) = (false, fault);
    }
}

impl RemoteSigner {
    /// Starts to connect to `address`, which is `host:port`. The operator's commands call this node `node_name`.
    pub fn start(address: String, credentials: Credentials, node_name: String) -> io::Result<Self> {
        let (sender, mut calls) = mpsc::channel(MAX_PENDING_REQUESTS);
        let link = Arc::new(Link {
            node_name,
            lease: watch::Sender::default(),
            needs_offer: AtomicBool::new(false),
            calls: sender,
            node: Arc::default(),
            status: Mutex::default(),
            epoch_state: watch::Sender::default(),
        });
        let ((keyring_sender, keyring), (stop, stopped)) =
            (watch::channel(None), oneshot::channel());
        let (runtime, thread_link) = (build_runtime()?, link.clone());
        std::thread::Builder::new().name("signer".into()).spawn(move || {
            let signer = (address.as_str(), &credentials);
            runtime.block_on(async {
                tokio::select! {
                    _ = maintain_connection(signer, &thread_link, &mut calls, &keyring_sender) => {}
                    _ = stopped => {}
                }
            });
        })?;
        Ok(Self { link, keyring, _stop: stop })
    }

    /// Only the first call has an effect.
    pub fn attach_node(&self, node: impl NodeLink + 'static) {
        self.link.node.get_or_init(|| Box::new(node));
    }

    /// Holds the signer's keys from the first connection on, and follows its key file.
    pub fn subscribe_keyring(&self) -> watch::Receiver<Option<Keyring>> {
        self.keyring.clone()
    }

    pub fn subscribe_lease(&self) -> watch::Receiver<LeaseState> {
        self.link.lease.subscribe()
    }

    /// Reports the node's committed state and its lineage. It must precede the first vote of each
    /// epoch and generation.
    pub fn follow_state(&self, state: &Arc<EpochState>, lineage: &Lineage) {
        self.link.epoch_state.send_if_modified(|known| {
            let is_new = known.as_ref().is_none_or(|(known_state, known_lineage)| {
                !Arc::ptr_eq(known_state, state)
                    || known_lineage.get_number() != lineage.get_number()
            });
            if is_new {
                *known = Some((state.clone(), lineage.clone()));
            }
            is_new
        });
    }

    pub fn get_status(&self) -> LinkStatus {
        self.link.status.lock().clone()
    }
}
