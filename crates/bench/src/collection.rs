//! After the load: reads the final epochs, handoffs and log, and runs the checker over them.
//!
//! Order matters. The final log size is read after the last recorded response, and the epochs after
//! that size, so each covers everything before it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use handoff_api::{MAX_PAGE_SIZE, Status};
use handoff_client::{ClientError, NodeClient};
use handoff_devnet::{Node, derive_generator};
use handoff_types::{AccountId, Epoch, LogEntry, Position, SignedHandoff};
use rand::RngExt;
use tokio::time::Instant;

use crate::history::{EpochRecord, History};
use crate::probes::Probes;

const CONCURRENT_REQUESTS: usize = 16;
/// A page has about 190 KB, so this many fill 1 Gbit/s at a round trip of 200 ms.
const CONCURRENT_PAGES: usize = 128;
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// Each node is asked for this many receipts, and for at most this many past epochs.
const SAMPLES_PER_NODE: u64 = 8;

/// Waits until each of `nodes` serves, and records its responses about the past. Returns the nodes
/// that served and the names of those that did not.
pub async fn sample_nodes(
    probes: &Probes,
    nodes: Vec<Arc<Node>>,
    timeout: Duration,
) -> (Vec<Arc<Node>>, Vec<String>) {
    let deadline = Instant::now() + timeout;
    let wait_for_node = async |node: &Arc<Node>| {
        tokio::time::timeout_at(deadline, probes.wait_until_serving(node)).await.is_ok()
    };
    let results = join_all(nodes.iter().map(wait_for_node)).await;
    let (serving, late): (Vec<_>, Vec<_>) = nodes.into_iter().zip(results).partition(|pair| pair.1);
    let serving: Vec<_> = serving.into_iter().map(|(node, _)| node).collect();

    let epoch_count = probes.network.get_epoch().0 + 1;
    let sample_node = async |node: &Arc<Node>| {
        let mut generator =
            derive_generator(probes.network.keys.seed, "samples", node.index as u64);
        let first_epoch = generator.random_range(0..epoch_count);
        for index in 0..SAMPLES_PER_NODE {
            if index < epoch_count {
                probes.read_past_epoch(node, Epoch((first_epoch + index) % epoch_count)).await;
            }
            if let Some(position) = probes.find_acknowledged_position(generator.random()) {
                probes.read_receipt(node, position).await;
            }
        }
    };
    stream::iter(&serving).for_each_concurrent(4 * CONCURRENT_REQUESTS, sample_node).await;
    (serving, late.into_iter().map(|(node, _)| node.name.clone()).collect())
}

/// The status of each of `nodes` that responds, by name.
pub async fn read_statuses(nodes: &[Arc<Node>]) -> BTreeMap<String, Status> {
    let read_status = async |node: &Arc<Node>| {
        Some((node.name.clone(), node.client.with_timeout(STATUS_TIMEOUT).get_status().await.ok()?))
    };
    join_all(nodes.iter().map(read_status)).await.into_iter().flatten().collect()
}

/// Reads the final chain, spread over several nodes.
#[derive(Clone)]
pub struct ChainReader {
    clients: Arc<[NodeClient]>,
    timeout: Duration,
}

impl ChainReader {
    /// Prefers the submit targets among `nodes`, which are the nearest.
    pub fn new(nodes: &[Arc<Node>], timeout: Duration) -> Result<Self> {
        ensure!(!nodes.is_empty(), "no node serves, so the history cannot be checked");
        let has_target = nodes.iter().any(|node| node.is_submit_target);
        let nodes = nodes.iter().filter(|node| node.is_submit_target == has_target);
        Ok(Self { clients: nodes.map(|node| node.client.clone()).collect(), timeout })
    }

    /// Tries the nodes in turn, from `first_index`.
    async fn call_any_node<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        first_index: u64,
        request: impl Fn(NodeClient) -> F,
    ) -> Result<T> {
        let deadline = Instant::now() + self.timeout;
        let mut index = first_index as usize;
        loop {
            match request(self.clients[index % self.clients.len()].clone()).await {
                Ok(value) => return Ok(value),
                Err(error) if Instant::now() >= deadline => {
                    return Err(anyhow!("no node responded within {:?}: {error}", self.timeout));
                }
                Err(_) => index += 1,
            }
            if index.is_multiple_of(self.clients.len()) {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
    }

    /// Fills in the epochs and the handoffs. Returns the size of the final log.
    pub async fn read_chain(&self, history: &mut History) -> Result<u64> {
        let read_head = async |client: NodeClient| client.get_account(&AccountId::default()).await;
        let head = self.call_any_node(0, read_head).await.context("cannot read the log size")?;
        let epochs = stream::iter(0..=head.epoch.0).map(|epoch| self.read_epoch(Epoch(epoch)));
        history.epochs = epochs.buffered(CONCURRENT_REQUESTS).try_collect().await?;
        while (history.handoffs.len() as u64) < head.epoch.0 {
            let page = self.read_handoffs(Epoch(history.handoffs.len() as u64 + 1)).await?;
            if page.is_empty() {
                break;
            }
            history.handoffs.extend(page);
        }
        history.handoffs.truncate(head.epoch.0 as usize);
        Ok(head.log_size)
    }

    async fn read_handoffs(&self, from: Epoch) -> Result<Vec<SignedHandoff>> {
        let request = async |client: NodeClient| {
            client.get_handoffs(from, MAX_PAGE_SIZE, Duration::ZERO).await
        };
        Ok(self
            .call_any_node(from.0, request)
            .await
            .context("cannot read the handoffs")?
            .decode()?)
    }

    async fn read_epoch(&self, epoch: Epoch) -> Result<EpochRecord> {
        let request = async |client: NodeClient| {
            tokio::try_join!(client.get_epoch(epoch), client.get_transcript(epoch))
        };
        let result = self.call_any_node(epoch.0, request).await;
        let (info, transcript) = result.with_context(|| format!("cannot read epoch {epoch}"))?;
        Ok(EpochRecord {
            response: (&info).into(),
            protocol_version: info.protocol_version,
            validators: info.validators,
            start_position: info.start_position,
            start_timestamp_ms: info.start_timestamp_ms,
            freeze_position: info.freeze_position,
            suspended_validators: info.suspended_validators,
            anchor_hash: transcript.anchor_hash,
            transcript: transcript.transcript,
        })
    }

    /// Returns fewer entries than `start..end` holds only if a node says that the log ends there.
    async fn read_entries(self, start: u64, end: u64) -> Result<Vec<LogEntry>> {
        let mut entries = Vec::with_capacity((end - start) as usize);
        while let from = start + entries.len() as u64
            && from < end
        {
            let request = |client: NodeClient| async move {
                client.get_binary_log(Position(from), (end - from) as usize, Duration::ZERO).await
            };
            let page = self.call_any_node(start / MAX_PAGE_SIZE as u64, request).await;
            let page = page.with_context(|| format!("cannot read the log at position {from}"))?;
            if page.entries.is_empty() {
                break;
            }
            entries.extend(page.entries);
        }
        Ok(entries)
    }

    /// Passes the first `log_size` entries to `handle_page` in order.
    pub async fn stream_log(
        &self,
        log_size: u64,
        mut handle_page: impl FnMut(&[LogEntry]) -> Result<()>,
    ) -> Result<()> {
        let spawn_read = |start: u64| {
            tokio::spawn(
                self.clone().read_entries(start, log_size.min(start + MAX_PAGE_SIZE as u64)),
            )
        };
        let starts = stream::iter((0..log_size).step_by(MAX_PAGE_SIZE));
        let mut pages = starts.map(spawn_read).buffered(CONCURRENT_PAGES);
        while let Some(page) = pages.next().await {
            handle_page(&page??)?;
        }
        Ok(())
    }
}
