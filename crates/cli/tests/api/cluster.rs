//! A cluster of four validators for one test.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use handoff_client::api::{Commit, ErrorCode};
use handoff_client::{Client, ClientError, NodeClient, get_unix_time_ms};
use handoff_devnet::{
    CONFIG_FILE, KeySource, LocalCluster, LocalNode, NetworkSpec, Signal, TestDirectory,
};
use handoff_node::files::{Config, WriteMode};
use handoff_types::*;
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

pub const KEYS: KeySource = KeySource { seed: 1 };
/// A chain name is chosen by users, and appears on the status page.
pub const CHAIN_NAME: &str = "<b>test</b> & more";
/// Bounds the wait for something that must happen.
pub const TIMEOUT: Duration = Duration::from_secs(120);
pub const SHORT_EPOCH_MS: u64 = 1500;
pub const LONG_EPOCH_MS: u64 = 3_600_000;

pub struct Cluster {
    pub local: LocalCluster,
    pub nodes: Vec<Arc<LocalNode>>,
    /// Fails over between all nodes.
    pub client: Client,
    pub directory: TestDirectory,
}

pub struct Response {
    pub status: u16,
    /// The status line and the headers.
    pub head: String,
    pub body: String,
}

impl Response {
    pub fn parse_json(&self) -> Result<Value> {
        serde_json::from_str(&self.body).with_context(|| format!("{}\n{}", self.head, self.body))
    }
}

pub fn get_error_code<T>(result: Result<T, ClientError>) -> Option<ErrorCode> {
    result.err()?.get_code()
}

pub fn sign_transfer(nonce: u64, amount: u128, expiry_ms: u64) -> Transaction {
    let (key, recipient) = (KEYS.derive_load_key(0), KEYS.derive_load_key(1).get_public_key());
    let body = TransactionBody {
        sender: key.get_public_key(),
        nonce: Nonce(nonce),
        expires_at_ms: get_unix_time_ms() + expiry_ms,
        action: Action::Transfer { recipient, amount: Amount(amount), reference: "é\"<".into() },
    };
    body.sign(&ChainId::from_name(CHAIN_NAME), &key)
}

pub fn sign_transfers(nonces: std::ops::Range<u64>) -> Vec<Transaction> {
    nonces.map(|nonce| sign_transfer(nonce, 1, 200_000)).collect()
}

pub async fn wait_until(mut is_satisfied: impl AsyncFnMut() -> bool) -> Result<()> {
    let poll = async {
        while !is_satisfied().await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll).await.context("the condition never held")
}

/// Repeats `request` while its error is retryable, as a client should.
pub async fn retry_request<T>(
    request: impl AsyncFn() -> Result<T, ClientError>,
) -> Result<T, ClientError> {
    let mut result = request().await;
    let is_final = async || {
        let is_final = !result.as_ref().is_err_and(ClientError::is_retryable);
        if !is_final {
            result = request().await;
        }
        is_final
    };
    wait_until(is_final).await.ok();
    result
}

impl Cluster {
    pub async fn start(epoch_duration_ms: u64) -> Result<Self> {
        Self::start_with_config(epoch_duration_ms, |_| {}).await
    }

    /// `change_config` applies to node 0.
    pub async fn start_with_config(
        epoch_duration_ms: u64,
        change_config: impl FnOnce(&mut Config),
    ) -> Result<Self> {
        let cluster = Self::create(epoch_duration_ms, change_config)?;
        cluster.local.start_nodes(TIMEOUT).await?;
        Ok(cluster)
    }

    /// Writes the files of [`Cluster::start_with_config`], and starts no node.
    pub fn create(epoch_duration_ms: u64, change_config: impl FnOnce(&mut Config)) -> Result<Self> {
        let parameters =
            Parameters { epoch_duration_ms, checkpoint_interval_ms: 200, ..Default::default() };
        Self::create_with_parameters(parameters, true, change_config)
    }

    /// Starts nodes with the default configuration, so without `shared_cores`.
    pub async fn start_with_parameters(parameters: Parameters) -> Result<Self> {
        let cluster = Self::create_with_parameters(parameters, false, |_| {})?;
        cluster.local.start_nodes(TIMEOUT).await?;
        Ok(cluster)
    }

    fn create_with_parameters(
        parameters: Parameters,
        has_shared_cores: bool,
        change_config: impl FnOnce(&mut Config),
    ) -> Result<Self> {
        Self::create_with_accounts(parameters, 2, has_shared_cores, change_config)
    }

    pub fn create_with_accounts(
        parameters: Parameters,
        load_account_count: u64,
        has_shared_cores: bool,
        change_config: impl FnOnce(&mut Config),
    ) -> Result<Self> {
        let spec = NetworkSpec {
            protocol_version: Default::default(),
            application: None,
            chain_name: CHAIN_NAME.into(),
            keys: KEYS,
            parameters,
            stakes: vec![Stake(1000); 4],
            load_account_count,
        };
        let directory = TestDirectory::create()?;
        let program = Path::new(env!("CARGO_BIN_EXE_handoff"));
        let local = LocalCluster::create_with_shared_cores(
            spec,
            directory.path(),
            &[program.into()],
            has_shared_cores,
        )?;
        let nodes = local.list_nodes();
        let config_path = nodes[0].directory.join(CONFIG_FILE);
        let mut config = Config::read(&config_path)?;
        change_config(&mut config);
        config.write(&config_path, WriteMode::Replace)?;
        let urls = nodes.iter().map(|local| local.node.client.get_url());
        let client = Client::with_genesis_hash(urls, local.network.genesis.compute_hash())?;
        Ok(Self { local, nodes, client, directory })
    }

    pub fn get_genesis_hash(&self) -> Hash {
        self.local.network.genesis.compute_hash()
    }

    pub fn get_node(&self, index: usize) -> &NodeClient {
        &self.nodes[index].node.client
    }

    pub fn send_signal(&self, indices: &[usize], signal: Signal) -> Result<()> {
        indices.iter().try_for_each(|index| {
            self.nodes[*index].get_process().context("the node is stopped")?.send_signal(signal)
        })
    }

    pub async fn commit_transfers(&self, nonces: std::ops::Range<u64>) -> Result<Vec<Commit>> {
        let results = self.client.submit_batch(&sign_transfers(nonces)).await;
        Ok(results.into_iter().collect::<Result<_, _>>()?)
    }

    /// Like [`Cluster::commit_transfers`], but the last 10 begin an epoch. A node that retains 10
    /// entries then prunes all others. The cluster needs short epochs.
    pub async fn commit_prunable_transfers(
        &self,
        nonces: std::ops::Range<u64>,
    ) -> Result<Vec<Commit>> {
        let mut commits = self.commit_transfers(nonces.start..nonces.end - 10).await?;
        let epoch = commits.iter().map(|commit| commit.epoch).max();
        let node = self.get_node(0);
        wait_until(async || {
            node.get_status().await.is_ok_and(|status| Some(status.local_epoch) > epoch)
        })
        .await?;
        commits.extend(self.commit_transfers(nonces.end - 10..nonces.end).await?);
        Ok(commits)
    }

    /// Sets the stake of node 0.
    pub async fn commit_stake(&self, stake: u64) -> Result<Commit> {
        let (key, action) = (KEYS.derive_owner_key(0), Action::SetStake { stake: Stake(stake) });
        let (chain_id, randomness) =
            (&self.local.network.chain_id, &mut Randomness::from_seed(stake));
        let transaction = handoff_client::sign_action(chain_id, &key, action, randomness);
        Ok(self.client.submit_transaction(&transaction).await?)
    }

    /// Waits until every node has a checkpoint of `epoch` or a later one.
    pub async fn wait_for_epoch(&self, epoch: Epoch) -> Result<()> {
        for node in self.client.get_nodes() {
            let has_epoch = async || {
                node.get_status().await.is_ok_and(|status| status.checkpoint_epoch >= Some(epoch))
            };
            wait_until(has_epoch).await?;
        }
        Ok(())
    }

    /// Sends `request`, such as `GET /v1/epoch`, to node 0 without the SDK.
    pub async fn send_request(&self, request: &str, body: &[u8]) -> Result<Response> {
        let address = self.get_node(0).get_url().trim_start_matches("http://");
        let mut stream = tokio::net::TcpStream::connect(address).await?;
        let length = body.len();
        let head = format!(
            "{request} HTTP/1.1\r\nhost: {address}\r\nconnection: close\r\ncontent-length: {length}\r\n\r\n"
        );
        stream.write_all(&[head.as_bytes(), body].concat()).await?;
        let mut text = String::new();
        stream.read_to_string(&mut text).await?;
        let (head, body) = text.split_once("\r\n\r\n").context("the response has no head")?;
        let status = head.split(' ').nth(1).context("the response has no status")?.parse()?;
        Ok(Response { status, head: head.into(), body: body.into() })
    }
}
