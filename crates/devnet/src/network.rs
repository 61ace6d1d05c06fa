//! A running network as its clients see it: nodes, a failover client, a timeline and a record.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use handoff_api::Commit;
use handoff_client::{
    Attempt, AttemptResult, Client, ClientError, ClientOptions, DEFAULT_EXPIRY, NodeClient,
    Protocol,
};
use handoff_types::{
    AccountId, ChainId, Epoch, Genesis, Position, Round, Stake, Transaction, TransactionId,
};
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;

use crate::{
    Acknowledgement, Clock, Event, KeySource, Submission, SubmissionKind, Timeline, get_node_name,
};

/// What churn has planned and what the chain has acknowledged for one validator.
#[derive(Default)]
pub struct Membership {
    /// The stake from each effective epoch and position on. 0 means that it is not a member.
    stakes: BTreeMap<(Epoch, Position), Stake>,
    /// The effective epoch and the position of each join that displaced the node.
    displacements: Vec<(Epoch, Position)>,
    /// From the selection of a joiner until its join is resolved.
    pub is_joining: bool,
    /// From the selection of a leaver until it has retired.
    pub is_leaving: bool,
    /// Churn does not select a pinned node as a leaver.
    pub is_pinned: bool,
}

impl Membership {
    pub fn record_stake(&mut self, effective_epoch: Epoch, position: Position, stake: Stake) {
        self.stakes.insert((effective_epoch, position), stake);
    }

    pub fn record_displacement(&mut self, effective_epoch: Epoch, position: Position) {
        self.displacements.push((effective_epoch, position));
    }

    /// Returns 0 if the node is not a member in `epoch`.
    pub fn get_stake(&self, epoch: Epoch) -> Stake {
        let latest = self.stakes.range(..=(epoch, Position(u64::MAX))).next_back();
        // An earlier change for the same epoch postpones a departure, and may be acknowledged later.
        let departures = self.displacements.iter().map(|&(join_epoch, position)| {
            let mut changes = self.stakes.range((join_epoch, Position(0))..(join_epoch, position));
            ((changes.next().map_or(join_epoch, |_| join_epoch.next()), position), Stake(0))
        });
        (departures.filter(|((departure_epoch, _), _)| *departure_epoch <= epoch))
            .chain(latest.map(|(key, stake)| (*key, *stake)))
            .max()
            .map_or(Stake(0), |(_, stake)| stake)
    }

    /// The stake after every acknowledged change.
    pub fn get_pending_stake(&self) -> Stake {
        self.get_stake(Epoch(u64::MAX))
    }
}

pub struct Node {
    pub index: usize,
    pub name: String,
    pub account: AccountId,
    pub peer_address: String,
    pub client: NodeClient,
    /// Whether transactions are submitted to it. Reads go to every node.
    pub is_submit_target: bool,
    pub membership: Mutex<Membership>,
}

impl Node {
    pub fn new(keys: KeySource, index: usize, peer_address: String, api_url: &str) -> Result<Self> {
        Ok(Self {
            index,
            name: get_node_name(index),
            account: keys.derive_owner_key(index).get_public_key(),
            peer_address,
            client: NodeClient::new(api_url)?,
            is_submit_target: true,
            membership: Mutex::default(),
        })
    }
}

/// The API's error code, or the kind of transport failure.
pub fn describe_error(error: &ClientError) -> String {
    match error {
        ClientError::Api(error) => serde_json::json!(error.code).as_str().unwrap_or("other").into(),
        ClientError::Timeout { .. } | ClientError::Silent { .. } => "client_timeout".into(),
        ClientError::InvalidUrl(_) | ClientError::InvalidProxy | ClientError::Transport { .. } => {
            "connection_failed".into()
        }
        ClientError::InvalidResponse { .. }
        | ClientError::AccessDenied { .. }
        | ClientError::MissingGenesisHash
        | ClientError::WrongChain { .. } => "invalid_response".into(),
    }
}

pub struct Network {
    pub genesis: Genesis,
    pub chain_id: ChainId,
    pub keys: KeySource,
    pub clock: Clock,
    pub client: Client,
    pub timeline: watch::Sender<Timeline>,
    /// In order of completion. A long-running user must drain it.
    pub submissions: Mutex<Vec<Submission>>,
    /// The submission requests that did not end in an acknowledgement, by [`describe_error`].
    pub failed_attempts: Mutex<BTreeMap<String, u64>>,
    /// The leader at the highest round that any node has reported.
    pub(crate) leader: Mutex<(Epoch, Round, Option<AccountId>)>,
    /// Each change of that leader, and when it was observed.
    pub leader_changes: Mutex<Vec<(u64, AccountId)>>,
    nodes: RwLock<BTreeMap<usize, Arc<Node>>>,
    /// `client`, and those of [`Network::add_client`].
    clients: Mutex<Vec<Client>>,
}

fn create_client(genesis: &Genesis) -> Result<Client> {
    let genesis_hash = Some(genesis.compute_hash());
    Ok(Client::with_options([""; 0], ClientOptions { genesis_hash, protocol: Protocol::Http2 })?)
}

impl Network {
    pub fn new(genesis: Genesis, keys: KeySource) -> Result<Self> {
        let client = create_client(&genesis)?;
        Ok(Self {
            chain_id: genesis.spec.get_chain_id(),
            genesis,
            keys,
            clock: Clock::start(),
            clients: Mutex::new(vec![client.clone()]),
            client,
            timeline: watch::Sender::default(),
            submissions: Mutex::default(),
            failed_attempts: Mutex::default(),
            leader: Mutex::default(),
            leader_changes: Mutex::default(),
            nodes: RwLock::default(),
        })
    }

    /// The nodes that have not been removed, in order of index. Some may be down.
    pub fn list_nodes(&self) -> Vec<Arc<Node>> {
        self.nodes.read().values().cloned().collect()
    }

    pub fn add_nodes(&self, added: impl IntoIterator<Item = Arc<Node>>) -> Result<()> {
        self.update_nodes(|nodes| nodes.extend(added.into_iter().map(|node| (node.index, node))))
    }

    pub fn remove_node(&self, node: &Node) -> Result<()> {
        self.update_nodes(|nodes| drop(nodes.remove(&node.index)))
    }

    fn update_nodes(&self, update: impl FnOnce(&mut BTreeMap<usize, Arc<Node>>)) -> Result<()> {
        let mut nodes = self.nodes.write();
        update(&mut nodes);
        let targets = nodes.values().filter(|node| node.is_submit_target);
        let urls = targets.map(|node| node.client.get_url());
        Ok(self.clients.lock().iter().try_for_each(|client| client.set_nodes(urls.clone()))?)
    }

    /// Returns another client of the same nodes, with connections of its own.
    pub(crate) fn add_client(&self) -> Result<Client> {
        let client = create_client(&self.genesis)?;
        self.clients.lock().push(client.clone());
        self.update_nodes(|_| {}).map(|()| client)
    }

    /// Returns how many transactions all clients have sent, with hedges and retries.
    pub fn get_submission_count(&self) -> u64 {
        self.clients.lock().iter().map(Client::get_submission_count).sum()
    }

    pub fn get_epoch(&self) -> Epoch {
        self.timeline.borrow().get_epoch()
    }

    pub fn get_leader(&self) -> Option<AccountId> {
        self.leader.lock().2
    }

    pub fn get_epoch_duration_us(&self) -> u64 {
        self.genesis.spec.parameters.epoch_duration_ms * 1000
    }

    /// How long a transaction is valid: the SDK's default, within the chain's limit.
    pub(crate) fn get_validity_ms(&self) -> u64 {
        (self.genesis.spec.parameters.max_expiry_ms / 2).min(DEFAULT_EXPIRY.as_millis() as u64)
    }

    pub(crate) fn compute_expiry_ms(&self, created_us: u64) -> u64 {
        self.clock.convert_to_unix_ms(created_us) + self.get_validity_ms()
    }

    /// Returns the first value that `find_value` finds in the timeline.
    pub async fn wait_for_timeline<T>(&self, find_value: impl Fn(&Timeline) -> Option<T>) -> T {
        let mut receiver = self.timeline.subscribe();
        loop {
            if let Some(value) = find_value(&receiver.borrow_and_update()) {
                return value;
            }
            receiver.changed().await.expect("the network holds the sender");
        }
    }

    /// Returns when `event` was observed, or the first observation if `event` precedes it.
    pub async fn wait_for_event(&self, event: Event) -> u64 {
        self.wait_for_timeline(|timeline| Some(*timeline.events.range(event..).next()?.1)).await
    }

    /// Returns when the freeze of `epoch` is due, once that epoch has started.
    pub async fn predict_freeze_us(&self, epoch: Epoch) -> u64 {
        let find_start =
            |timeline: &Timeline| Some(*timeline.start_timestamps_ms.range(epoch..).next()?.1);
        let start_ms = self.wait_for_timeline(find_start).await;
        let duration_ms = self.genesis.spec.parameters.epoch_duration_ms;
        self.clock.convert_from_unix_ms(start_ms.saturating_add(duration_ms))
    }

    /// Waits until `offset_ms` after `event`, and returns that time. A negative offset counts from
    /// the time at which the epoch's freeze is due.
    pub async fn wait_for_trigger(&self, event: Event, offset_ms: i64) -> u64 {
        let base_us = match offset_ms < 0 {
            true => self.predict_freeze_us(event.epoch).await,
            false => self.wait_for_event(event).await,
        };
        let time_us = base_us.saturating_add_signed(offset_ms * 1000);
        self.clock.sleep_until(time_us).await;
        time_us
    }

    pub(crate) fn count_attempt(&self, attempt: Attempt) {
        let name = match attempt.result {
            AttemptResult::Committed(_) => return,
            AttemptResult::Failed(error) => describe_error(error),
            AttemptResult::Abandoned => "abandoned".into(),
        };
        *self.failed_attempts.lock().entry(name).or_default() += 1;
    }

    pub(crate) fn record_submission(
        &self,
        id: TransactionId,
        kind: SubmissionKind,
        scheduled_us: u64,
        commit: Option<Commit>,
    ) -> Option<Acknowledgement> {
        let record = Submission::new(id, kind, scheduled_us..self.clock.get_time_us(), commit);
        let acknowledgement = record.acknowledgement.clone();
        self.submissions.lock().push(record);
        acknowledgement
    }

    /// Submits through the SDK's failover client and records the result.
    pub async fn submit_transaction(
        &self,
        transaction: &Transaction,
        kind: SubmissionKind,
        scheduled_us: u64,
    ) -> Option<Acknowledgement> {
        self.submit_with_client(&self.client, transaction, kind, scheduled_us).await
    }

    pub(crate) async fn submit_with_client(
        &self,
        client: &Client,
        transaction: &Transaction,
        kind: SubmissionKind,
        scheduled_us: u64,
    ) -> Option<Acknowledgement> {
        let id = transaction.body.compute_id(&self.chain_id);
        let result =
            client.submit_with_observer(transaction, |attempt| self.count_attempt(attempt));
        self.record_submission(id, kind, scheduled_us, result.await.ok())
    }
}

#[cfg(test)]
mod tests {
    use super::{Epoch, Membership, Position, Stake};

    #[test]
    fn change_before_a_displacement_postpones_the_departure() {
        let list_stakes =
            |membership: &Membership| [0, 1, 2].map(|epoch| membership.get_stake(Epoch(epoch)).0);
        let mut membership = Membership::default();
        membership.record_stake(Epoch(0), Position(0), Stake(100));
        membership.record_displacement(Epoch(1), Position(5));
        assert_eq!(list_stakes(&membership), [100, 0, 0]);
        membership.record_stake(Epoch(1), Position(4), Stake(90));
        assert_eq!(list_stakes(&membership), [100, 90, 0]);
        membership.record_stake(Epoch(2), Position(6), Stake(200));
        assert_eq!(list_stakes(&membership), [100, 90, 200]);
    }
}
