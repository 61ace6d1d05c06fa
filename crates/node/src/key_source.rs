//! Where a node's keys come from: its key file, or a remote signer.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use handoff_chain::Snapshot;
use handoff_engine::ReplicaInput;
use handoff_network::bind_listener;
use handoff_remote_signer::{Credentials, NodeLink, RemoteSigner, fetch_status, seal_signer};
use handoff_signer::{Keyring, Seal};
use handoff_types::{Epoch, EpochSummary, Genesis, Hash, PublicKey};
use prometheus_client::metrics::histogram::Histogram;
use tokio::sync::watch;

use crate::NodeError;
use crate::files::{
    Config, ConnectionKeyFile, FileError, KEY_FILE_POLL_INTERVAL, KeyFile, KeyFileWatcher,
    RemoteSignerConfig, VoteCounterFile,
};
use crate::handle::{Node, NodeHandle};
use crate::http::serve_without_keys;
use crate::mailbox::Mailbox;
use crate::runtime::describe_listen;

const SIGNER_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) enum KeySource {
    File(KeyFileWatcher),
    Remote(watch::Receiver<Option<Keyring>>),
}

fn read_credentials(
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
    let Some(signer) = &config.remote_signer else {
        return Ok(read_keyring(config)?.iter_identities().collect());
    };
    let status = fetch_status(&signer.address, &read_credentials(config, signer, genesis_hash)?);
    let status =
        status.map_err(|cause| NodeError::Signer { address: signer.address.clone(), cause })?;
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
    let Some(signer) = &config.remote_signer else {
        return Ok(read_keyring(config)?.sign_seals(&report_hash));
    };
    seal_signer(&signer.address, &read_credentials(config, signer, genesis_hash)?, report_hash)
        .map_err(|cause| NodeError::Signer { address: signer.address.clone(), cause })
}

async fn wait_for_keyring(receiver: &mut watch::Receiver<Option<Keyring>>) -> io::Result<Keyring> {
    receiver
        .changed()
        .await
        .map_err(|_| io::Error::other("the thread that loads the keys has stopped"))?;
    Ok(receiver.borrow_and_update().clone().expect("only keyrings are sent"))
}

impl KeySource {
    /// Waits until a remote signer answers, because a node needs an identity key to reach its peers.
    pub(crate) async fn open(
        config: &Config,
        genesis: &Genesis,
    ) -> Result<(Self, Keyring, Option<RemoteSigner>), NodeError> {
        let Some(signer) = &config.remote_signer else {
            refuse_signer_config(config)?;
            let (file, watcher) = KeyFileWatcher::open(config)?;
            return Ok((Self::File(watcher), file.derive_keyring(), None));
        };
        let credentials = read_credentials(config, signer, genesis.compute_hash())?;
        tracing::info!(address = signer.address, "waiting for the signer");
        let signer = RemoteSigner::start(signer.address.clone(), credentials)?;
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
        let keyring = tokio::select! {
            result = wait_for_keyring(&mut receiver) => result?,
            result = serve_api => match result? {},
        };
        Ok((Self::Remote(receiver), keyring, Some(signer)))
    }

    /// Returns only with an error. It applies the keys that no duplicate process has taken, unless
    /// none is left.
    pub(crate) async fn follow_keys(
        self,
        node: &NodeHandle,
        mut keyring: Keyring,
        mut apply_keyring: impl FnMut(Keyring),
    ) -> io::Result<()> {
        let mut receiver = match self {
            Self::Remote(receiver) => receiver,
            Self::File(watcher) => {
                let ((sender, receiver), node) = (watch::channel(None), node.clone());
                let thread = std::thread::Builder::new().name("key-file".into());
                thread.spawn(move || reload_keys(watcher, &node, &sender))?;
                receiver
            }
        };
        loop {
            tokio::select! {
                result = wait_for_keyring(&mut receiver) => keyring = result?,
                () = node.network.wait_for_key_loss() => {}
            }
            let usable_keyring = node.network.exclude_lost_keys(&keyring);
            if !usable_keyring.0.is_empty() {
                apply_keyring(usable_keyring);
            }
        }
    }
}

/// It has a thread of its own, because the file system may hang. An unusable key file leaves the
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
    pub snapshot: watch::Receiver<Option<Snapshot>>,
    pub vote_latency: Histogram,
}

impl NodeLink for SignerHost {
    fn wake_replica(&self) {
        self.replica.push(ReplicaInput::SignerAnswered);
    }

    fn find_epoch_summary(&self, epoch: Epoch) -> Option<EpochSummary> {
        self.snapshot.borrow().as_ref()?.get_epoch_summary(epoch).cloned()
    }

    fn record_vote_latency(&self, latency: Duration) {
        self.vote_latency.observe(latency.as_secs_f64());
    }
}
