//! Four validators as child processes, and a client of the store, for the demo and the test.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use handoff_chain::Application;
use handoff_client::api::{MAX_BATCH_SIZE, StateValue};
use handoff_client::{Client, NodeClient, sign_action};
use handoff_crypto::SigningKey;
use handoff_devnet::{KeySource, LocalCluster, NetworkSpec};
use handoff_types::{Action, Epoch, Outcome, Parameters, Randomness, Stake, Transaction};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

use crate::KeyValueStore;
use crate::encode_put;
use crate::put::encode_key;

pub const TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the present value of `key`. It retries while `node` is starting or catching up.
pub async fn get_value(node: &NodeClient, key: &str) -> Result<Option<String>> {
    encode_key(key)?;
    let request = async {
        loop {
            match node.get_json::<StateValue>(&format!("/v1/state/{key}")).await {
                Err(error) if error.is_retryable() => sleep(POLL_INTERVAL).await,
                result => return Ok(result?.value),
            }
        }
    };
    let describe = || format!("{} did not return key {key} within {TIMEOUT:?}", node.get_url());
    timeout(TIMEOUT, request).await.with_context(describe)?
}

/// Dropping it kills the nodes and deletes their files.
pub struct Cluster {
    pub local: LocalCluster,
    pub client: Client,
    _directory: TempDir,
}

impl Cluster {
    /// `program` is this crate's executable. It returns once every node is ready.
    pub async fn start_nodes(program: &Path, epoch_duration_ms: u64) -> Result<Self> {
        let spec = NetworkSpec {
            protocol_version: Default::default(),
            application: KeyValueStore::get_name().map(Into::into),
            chain_name: "key-value-demo".into(),
            keys: KeySource { seed: Randomness::from_os().sample_u64() },
            parameters: Parameters { epoch_duration_ms, min_validators: 3, ..Default::default() },
            stakes: vec![Stake(1000); 4],
            load_account_count: 1,
        };
        let directory = tempfile::tempdir()?;
        let local = LocalCluster::create(spec, directory.path(), &[program.into()])?;
        local.start_nodes(TIMEOUT).await?;
        let nodes = local.list_nodes();
        let urls = nodes.iter().map(|local| local.node.client.get_url());
        let client = Client::with_genesis_hash(urls, local.network.genesis.compute_hash())?;
        Ok(Self { local, client, _directory: directory })
    }

    pub fn sign_transaction(&self, key: &SigningKey, action: Action) -> Transaction {
        sign_action(&self.local.network.chain_id, key, action, &mut Randomness::from_os())
    }

    /// Returns once every put has committed. Their order in the log is unspecified.
    pub async fn put_values(&self, rows: &[(String, String)]) -> Result<()> {
        let writer = self.local.network.keys.derive_load_key(0);
        for batch in rows.chunks(MAX_BATCH_SIZE) {
            let sign_put = |(key, value): &(String, String)| {
                Ok(self.sign_transaction(&writer, encode_put(key, value)?))
            };
            let transactions = batch.iter().map(sign_put).collect::<Result<Vec<_>>>()?;
            for commit in self.client.submit_batch(&transactions).await {
                let outcome = commit?.get_outcome();
                ensure!(outcome == Outcome::Transferred, "a put has the outcome {outcome:?}");
            }
        }
        Ok(())
    }

    /// Waits until node 0 has entered `count` more epochs, and returns its epoch.
    pub async fn wait_for_handoffs(&self, count: u64) -> Result<Epoch> {
        let node = self.local.list_nodes()[0].node.clone();
        let target_epoch = Epoch(node.client.get_status().await?.local_epoch.0 + count);
        let poll = async {
            loop {
                match node.client.get_status().await?.local_epoch {
                    epoch if epoch >= target_epoch => return Ok(epoch),
                    _ => sleep(POLL_INTERVAL).await,
                }
            }
        };
        let describe = || format!("epoch {target_epoch} did not start within {TIMEOUT:?}");
        timeout(TIMEOUT, poll).await.with_context(describe)?
    }
}
