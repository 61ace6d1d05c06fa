//! Reads of epochs, balances and receipts from single nodes, recorded for the checker.

use std::sync::Arc;
use std::time::Duration;

use handoff_api::EpochInfo;
use handoff_client::{ClientError, NodeClient};
use handoff_devnet::{Load, Network, Node, derive_generator, describe_error};
use handoff_types::{AccountId, Epoch, Position};
use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::task::JoinSet;

use crate::history::{
    BalanceResponse, EpochResponse, History, PastEpochResponse, Read, ReceiptResponse,
};

/// One read is sent to a random node at this interval: epochs, balances and a few receipts.
const READ_INTERVAL: Duration = Duration::from_millis(25);
const RECEIPT_FRACTION: f64 = 0.05;
/// Above the 5 s in which a node must respond or refuse.
pub const READ_TIMEOUT: Duration = Duration::from_secs(7);
/// The resolution of the time until a node serves.
const RETRY_INTERVAL: Duration = Duration::from_millis(25);
const FAULTED_READ_INTERVAL: Duration = Duration::from_millis(500);

impl From<&EpochInfo> for EpochResponse {
    fn from(info: &EpochInfo) -> Self {
        Self {
            epoch: info.epoch,
            validator_set_hash: info.validator_set_hash,
            group_key: info.group_key,
        }
    }
}

pub struct Probes {
    pub network: Arc<Network>,
    pub load: Arc<Load>,
    pub history: Mutex<History>,
    /// The reads that got no response, by [`describe_error`].
    pub refusals: Mutex<std::collections::BTreeMap<String, u64>>,
}

impl Probes {
    pub fn new(network: Arc<Network>, load: Arc<Load>) -> Self {
        Self { network, load, history: Mutex::default(), refusals: Mutex::default() }
    }

    async fn send_read<T>(
        &self,
        node: &Node,
        request: impl AsyncFnOnce(NodeClient) -> Result<T, ClientError>,
    ) -> Read<T> {
        let sent_us = self.network.clock.get_time_us();
        let result = request(node.client.with_timeout(READ_TIMEOUT)).await;
        let received_us = self.network.clock.get_time_us();
        if let Err(error) = &result {
            *self.refusals.lock().entry(describe_error(error)).or_default() += 1;
        }
        Read { node_index: node.index, sent_us, received_us, response: result.ok() }
    }

    pub async fn read_epoch(&self, node: &Node) -> Option<Epoch> {
        let request = async |client: NodeClient| Ok((&client.get_current_epoch().await?).into());
        let read: Read<EpochResponse> = self.send_read(node, request).await;
        let epoch = read.response.map(|response| response.epoch);
        self.history.lock().epoch_reads.push(read);
        epoch
    }

    pub async fn read_balance(&self, node: &Node, account: AccountId) {
        let request = async |client: NodeClient| {
            let info = client.get_account(&account).await?;
            Ok(BalanceResponse { account, balance: info.balance, log_size: info.log_size })
        };
        let read = self.send_read(node, request).await;
        self.history.lock().balance_reads.push(read);
    }

    pub async fn read_past_epoch(&self, node: &Node, epoch: Epoch) {
        let request = async |client: NodeClient| Ok((&client.get_epoch(epoch).await?).into());
        if let Some(response) = self.send_read(node, request).await.response {
            self.history
                .lock()
                .past_epochs
                .push(PastEpochResponse { node_index: node.index, response });
        }
    }

    pub async fn read_receipt(&self, node: &Node, position: Position) {
        let request = async |client: NodeClient| client.get_receipt(position).await;
        let Some(info) = self.send_read(node, request).await.response else { return };
        let (node_index, history) = (node.index, &mut *self.history.lock());
        match info.decode() {
            Ok(receipt) => history.receipts.push(ReceiptResponse { node_index, position, receipt }),
            Err(_) => history.malformed_receipts.push((node_index, position)),
        }
    }

    /// The position of a random acknowledged transaction. `fraction` is from 0 to 1, exclusive.
    pub fn find_acknowledged_position(&self, fraction: f64) -> Option<Position> {
        let submissions = self.network.submissions.lock();
        let submission = submissions.get((fraction * submissions.len() as f64) as usize)?;
        Some(submission.acknowledgement.as_ref()?.position)
    }

    /// Reads from all nodes, whatever their health, until it is dropped.
    pub async fn run_random_reads(self: Arc<Self>) {
        let generator = &mut derive_generator(self.network.keys.seed, "reads", 0);
        let mut reads = JoinSet::new();
        loop {
            tokio::time::sleep(READ_INTERVAL).await;
            while reads.try_join_next().is_some() {}
            let Some(node) = self.network.list_nodes().choose(generator).cloned() else { continue };
            let position = self.find_acknowledged_position(generator.random());
            let (probes, account) = (self.clone(), self.load.sample_account(generator));
            match position.filter(|_| generator.random_bool(RECEIPT_FRACTION)) {
                Some(position) => {
                    reads.spawn(async move { probes.read_receipt(&node, position).await })
                }
                None if generator.random() => {
                    reads.spawn(async move { probes.read_balance(&node, account).await })
                }
                None => reads.spawn(async move { _ = probes.read_epoch(&node).await }),
            };
        }
    }

    /// Reads from a faulted node until it is dropped. A stale response is most likely here.
    pub async fn run_faulted_reads(&self, node: &Node) {
        loop {
            self.read_present(node).await;
            tokio::time::sleep(FAULTED_READ_INTERVAL).await;
        }
    }

    async fn read_present(&self, node: &Node) -> Option<Epoch> {
        let most_active_account = self.network.keys.derive_load_key(0).get_public_key();
        tokio::join!(self.read_epoch(node), self.read_balance(node, most_active_account)).0
    }

    /// Returns once `node` responds to a read of the current epoch.
    pub async fn wait_until_serving(&self, node: &Node) {
        while self.read_present(node).await.is_none() {
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}
