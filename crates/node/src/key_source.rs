//! Where a node's keys come from: its key file, or a remote signer.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use handoff_engine::ReplicaInput;
use handoff_network::{Presence, bind_listener};
use handoff_remote_signer::protocol::NodeProgress;
use handoff_remote_signer::{Credentials, LeaseState, NodeLink, RemoteSigner, seal_signer};
use handoff_signer::{Keyring, Seal};
use handoff_types::{Epoch, EpochSummary, Genesis, Hash, PublicKey};
use tokio::sync::watch;

use crate::NodeError;
use crate::files::{
    Config, ConnectionKeyFile, FileError, KEY_FILE_POLL_INTERVAL, KeyFile, KeyFileWatcher,
    RemoteSignerConfig, VoteCounterFile,
};
use crate::handle::{Node, NodeHandle};
use crate::http::serve_without_keys;
use crate::key_updates::NodeKeys;
use crate::mailbox::Mailbox;
use crate::runtime::describe_listen;
use crate::signer_commands::{call_signer, fetch_signer_status, get_node_name};

const SIGNER_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) enum KeySource {
    File(KeyFileWatcher),
    Remote(watch::Receiver<Option<Keyring>>),
}

pub(crate) fn read_credentials(
    config: &Config,
    signer: &RemoteSignerConfig,
    genesis_hash: Hash,
) -> Result<Credentials, NodeError> {
    let source = &mut config.build_passphrase_source();
    let key = ConnectionKeyFile::unlock(&signer.connection_key_file, source)?.derive_signing_key();
    Ok(Credentials::new(key, genesis_hash)?)
}

/// A node that read a signer's key file would vote without the signer's record, and both could sign.
fn refuse_signer_config(config: &Config) -> Result<(), FileError> {
    let cause = "the configuration has a [signer] table, so these keys are for `handoff signer run`; \
                 run this with the node's configuration";
    match config.signer {
        Some(_) => Err(FileError::new(&config.key_file, cause)),
        None => Ok(()),
    }
}

pub(crate) fn read_keyring(config: &Config) -> Result<Keyring, NodeError> {
    refuse_signer_config(config)?;
    Ok(KeyFile::unlock(&config.key_file, &mut config.build_passphrase_source())?.derive_keyring())
}

/// Returns the identities of the node's keys, oldest first. A remote signer must be running.
pub fn list_identities(config: &Config, genesis_hash: Hash) -> Result<Vec<PublicKey>, NodeError> {
    let Some(status) = fetch_signer_status(config, genesis_hash)? else {
        return Ok(read_keyring(config)?.iter_identities().collect());
    };
    Ok(status.keys.iter().map(|keys| keys.identity_key).collect())
}

/// Seals the vote counter and a remote signer, and then signs `report_hash` with each key. The caller
/// has sealed the data directory.
pub fn seal_keys(
    config: &Config,
    genesis_hash: Hash,
    report_hash: Hash,
) -> Result<Vec<Seal>, NodeError> {
    VoteCounterFile::read_for_recovery(&config.get_vote_counter_file(), genesis_hash)?
        .write_seal()?;
    if config.remote_signer.is_none() {
        return Ok(read_keyring(config)?.sign_seals(&report_hash));
    }
    call_signer(config, genesis_hash, |address, credentials| {
        seal_signer(address, credentials, report_hash)
    })
}

pub(crate) async fn wait_for_keyring(
    receiver: &mut watch::Receiver<Option<Keyring>>,
) -> io::Result<Keyring> {
    receiver
        .changed()
        .await
        .map_err(|_| io::Error::other("the thread that loads the keys has stopped"))?;
    Ok(receiver.borrow_and_update().clone().expect("only keyrings are sent"))
}

impl KeySource {
    /// Waits until a remote signer responds, because a node needs an identity key to reach its peers.
    pub(crate) async fn open(
        config: &Config,
        genesis: &Genesis,
    ) -> Result<(Self, NodeKeys, Option<RemoteSigner>), NodeError> {
        let Some(signer) = &config.remote_signer else {
            refuse_signer_config(config)?;
            let (file, watcher) = KeyFileWatcher::open(config)?;
            let keys = NodeKeys::new(file.derive_keyring(), LeaseState::Undecided);
            return Ok((Self::File(watcher), keys, None));
        };
        let credentials = read_credentials(config, signer, genesis.compute_hash())?;
        tracing::info!(address = signer.address, "waiting for the signer");
        let signer =
            RemoteSigner::start(signer.address.clone(), credentials, get_node_name(config))?;
        let mut receiver = signer.subscribe_keyring();
        let serve_api = async {
            // The port closes again while the state loads, so it opens only if the signer is down.
            while signer.get_status().fault.is_none() {
                tokio::time::sleep(SIGNER_POLL_INTERVAL).await;
            }
            let address = config.api_address;
            let listener =
                bind_listener(address).map_err(describe_listen("api_address", address))?;
            serve_without_keys(listener, genesis, &signer).await.map_err(NodeError::from)
        };
        let wait_for_keys = async {
            let (keyring, mut leases) =
                (wait_for_keyring(&mut receiver).await?, signer.subscribe_lease());
            let lease = leases.wait_for(|lease| !matches!(lease, LeaseState::Undecided)).await;
            io::Result::Ok(NodeKeys::new(keyring, lease.map_err(io::Error::other)?.clone()))
        };
        let keys = tokio::select! {
            result = wait_for_keys => result?,
            result = serve_api => match result? {},
        };
        Ok((Self::Remote(receiver), keys, Some(signer)))
    }

    /// Returns the later contents of the key file.
    pub(crate) fn subscribe_keyrings(
        self,
        node: &NodeHandle,
    ) -> io::Result<watch::Receiver<Option<Keyring>>> {
        match self {
            Self::Remote(receiver) => Ok(receiver),
            Self::File(watcher) => {
                let ((sender, receiver), node) = (watch::channel(None), node.clone());
                let thread = std::thread::Builder::new().name("key-file".into());
                thread.spawn(move || reload_keys(watcher, &node, &sender))?;
                Ok(receiver)
            }
        }
    }
}

/// The watcher has a thread of its own, because the file system may hang. An unusable key file leaves the
/// previous keys in use.
fn reload_keys(mut watcher: KeyFileWatcher, node: &Node, keyring: &watch::Sender<Option<Keyring>>) {
    while !keyring.is_closed() {
        std::thread::sleep(KEY_FILE_POLL_INTERVAL);
        let Some(result) = watcher.reload_keys() else { continue };
        let error = result.as_ref().err().map(|error| error.to_string());
        if let Ok(file) = result {
            keyring.send_replace(Some(file.derive_keyring()));
        }
        node.latest.findings.send_modify(|findings| findings.key_file_error = error);
    }
}

/// What the client of a remote signer sees of its node.
pub(crate) struct SignerHost {
    pub replica: Arc<Mailbox<ReplicaInput>>,
    /// The node owns the client.
    pub node: Weak<Node>,
}

impl NodeLink for SignerHost {
    fn wake_replica(&self) {
        self.replica.push(ReplicaInput::SignerResponded);
    }

    fn find_epoch_summary(&self, epoch: Epoch) -> Option<EpochSummary> {
        self.node.upgrade()?.latest.snapshot.borrow().as_ref()?.get_epoch_summary(epoch).cloned()
    }

    fn record_vote_latency(&self, latency: Duration) {
        if let Some(node) = self.node.upgrade() {
            node.metrics.signer_vote_latency.observe(latency.as_secs_f64());
        }
    }

    fn get_progress(&self) -> Option<NodeProgress> {
        let node = self.node.upgrade()?;
        let status = node.latest.replica_status_copy.load_full()?;
        let validators = status.view.get_validators();
        let is_responsive =
            |identity| matches!(node.network.get_presence(&identity), Presence::Connected(_));
        Some(NodeProgress {
            has_peers: validators.get_members().len() == 1
                || validators.iter_identities().any(is_responsive),
            generation_number: status.lineage.get_number(),
            height: status.head.height,
        })
    }
}
