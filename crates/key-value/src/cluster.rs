//! Four validators as child processes, and a client of the store, for the demo and the test.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use handoff_chain::Application;
use handoff_client::api::{Commit, MAX_BATCH_SIZE};
use handoff_client::{Client, NodeClient, sign_action};
use handoff_crypto::SigningKey;
use handoff_devnet::{KeySource, LocalCluster, NetworkSpec};
use handoff_types::{Action, Epoch, Parameters, ProtocolVersion, Randomness, Stake, Transaction};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

use crate::{AtomicWrite, KeyValueStore, Operation, WriteResult};

pub const TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the present value of `key`. It retries while `node` is starting or catching up.
pub async fn get_value(node: &NodeClient, key: &str) -> Result<Option<String>> {
    let request = async {
        loop {
            match node.get_state_value(key).await {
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
    pub local: Arc<LocalCluster>,
    pub client: Client,
    _directory: TempDir,
}

impl Cluster {
    /// `program` is this crate's executable. It returns once every node is ready.
    pub async fn start_nodes(program: &Path, epoch_duration_ms: u64) -> Result<Self> {
        Self::start_with_spec(program, Self::build_spec(epoch_duration_ms)).await
    }

    pub fn build_spec(epoch_duration_ms: u64) -> NetworkSpec {
        NetworkSpec {
            protocol_version: ProtocolVersion::NEWEST,
            application: KeyValueStore::get_name().map(Into::into),
            chain_name: "key-value-demo".into(),
            keys: KeySource { seed: Randomness::from_os().sample_u64() },
            parameters: Parameters { epoch_duration_ms, min_validators: 3, ..Default::default() },
            stakes: vec![Stake(1000); 4],
            load_account_count: 1,
        }
    }

    pub async fn start_with_spec(program: &Path, spec: NetworkSpec) -> Result<Self> {
        let directory = tempfile::tempdir()?;
        let local = LocalCluster::create(spec, directory.path(), &[program.into()])?;
        local.start_nodes(TIMEOUT).await?;
        let nodes = local.list_nodes();
        let urls = nodes.iter().map(|local| local.node.client.get_url());
        let client = Client::with_genesis_hash(urls, local.network.genesis.compute_hash())?;
        Ok(Self { local: Arc::new(local), client, _directory: directory })
    }

    pub fn sign_transaction(&self, key: &SigningKey, action: Action) -> Transaction {
        sign_action(&self.local.network.chain_id, key, action, &mut Randomness::from_os())
    }

    pub fn sign_write(&self, operations: Vec<Operation>) -> Result<Transaction> {
        let action = AtomicWrite::new(operations).map_err(anyhow::Error::msg)?.build_action();
        Ok(self.sign_transaction(&self.local.network.keys.derive_load_key(0), action))
    }

    pub async fn commit_write(&self, operations: Vec<Operation>) -> Result<(Commit, WriteResult)> {
        let commit = self.client.submit_transaction(&self.sign_write(operations)?).await?;
        let result = commit.result.as_ref().and_then(WriteResult::decode_result);
        Ok((commit, result.context("the entry has no result of the store")?))
    }

    /// Sends one transaction for each row, and returns once all have committed, in any order.
    pub async fn put_values(&self, rows: &[(String, String)]) -> Result<()> {
        for batch in rows.chunks(MAX_BATCH_SIZE) {
            let sign_put = |(key, value)| self.sign_write(vec![Operation::Put { key, value }]);
            let transactions = batch.iter().cloned().map(sign_put).collect::<Result<Vec<_>>>()?;
            for commit in self.client.submit_batch(&transactions).await {
                let outcome = commit?.get_outcome();
                ensure!(!outcome.is_rejection(), "a put has the outcome {outcome:?}");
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
