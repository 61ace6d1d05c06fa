//! Checks that the nodes of a client belong to one chain. A node of another chain with the same name
//! would commit a transaction there, or answer `expired` for one that has committed.

use std::time::Duration;

use handoff_types::{ChainId, Genesis, Hash};
use serde::Deserialize;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::{ClientError, NodeClient};

/// Submissions wait this long for the first response of a new node. A later response still counts.
const IDENTITY_TIMEOUT: Duration = Duration::from_secs(1);
/// The minimum interval between requests to a node whose identity is unknown.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The fields of `/v1/status` that identify a chain. Release 0.3.0 has no `genesis_hash`.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct ChainIdentity {
    pub chain_id: ChainId,
    pub genesis_hash: Option<Hash>,
}

impl ChainIdentity {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        Self { chain_id: genesis.spec.get_chain_id(), genesis_hash: Some(genesis.compute_hash()) }
    }

    pub fn is_other_chain(&self, other: &Self) -> bool {
        let genesis_hashes = self.genesis_hash.zip(other.genesis_hash);
        self.chain_id != other.chain_id || genesis_hashes.is_some_and(|(own, other)| own != other)
    }
}

#[derive(Clone)]
struct Entry {
    client: NodeClient,
    identity: Option<ChainIdentity>,
    /// No request to this node has started.
    is_new: bool,
    /// While a request is in flight, submissions wait for it until this time.
    request_deadline: Option<Instant>,
}

#[derive(Default)]
struct State {
    entries: Vec<Entry>,
    next_request_at: Option<Instant>,
    /// This and `mismatch` are derived from `entries`, so that a submission does not scan them.
    wait_deadline: Option<Instant>,
    mismatch: Option<ClientError>,
}

impl State {
    fn update_derived_fields(&mut self) {
        self.wait_deadline = self.entries.iter().filter_map(|entry| entry.request_deadline).max();
        let known = self.entries.iter().filter_map(|entry| Some((&entry.client, entry.identity?)));
        let reference = known.clone().max_by_key(|(_, identity)| identity.genesis_hash.is_some());
        self.mismatch = reference.and_then(|(other, expected)| {
            let (node, _) = known.clone().find(|(_, actual)| actual.is_other_chain(&expected))?;
            let (url, other_url) = (node.get_url().into(), other.get_url().into());
            Some(ClientError::ChainMismatch { url, other_url })
        });
    }
}

#[derive(Clone, Default)]
pub(super) struct ChainCheck(watch::Sender<State>);

impl ChainCheck {
    /// Keeps the identities of the nodes that remain.
    pub fn replace_nodes(&self, clients: &[NodeClient]) {
        self.0.send_modify(|state| {
            let reuse_or_create = |client: &NodeClient| {
                let known = state.entries.iter().find(|old| old.client.has_same_endpoint(client));
                known.cloned().unwrap_or_else(|| Entry {
                    client: client.clone(),
                    identity: None,
                    is_new: true,
                    request_deadline: None,
                })
            };
            state.entries = clients.iter().map(reuse_or_create).collect();
            state.next_request_at = (clients.len() > 1).then(Instant::now);
            state.update_derived_fields();
        });
    }

    /// Fails if two nodes have reported different chains. Returns by `deadline`.
    pub async fn check_nodes(&self, deadline: Instant) -> Result<(), ClientError> {
        let next_request_at = self.0.borrow().next_request_at;
        if next_request_at.is_some_and(|time| time <= Instant::now()) {
            self.0.send_modify(|state| self.start_requests(state));
        }
        let wait_deadline = self.0.borrow().wait_deadline.filter(|time| *time > Instant::now());
        if let Some(wait_deadline) = wait_deadline {
            let is_done = |state: &State| state.wait_deadline <= Some(Instant::now());
            let mut receiver = self.0.subscribe();
            let _ = timeout_at(wait_deadline.min(deadline), receiver.wait_for(is_done)).await;
        }
        self.0.borrow().mismatch.clone().map_or(Ok(()), Err)
    }

    fn start_requests(&self, state: &mut State) {
        let now = Instant::now();
        for entry in &mut state.entries {
            if entry.identity.is_none() && entry.request_deadline.is_none() {
                let is_new = std::mem::take(&mut entry.is_new);
                entry.request_deadline = Some(if is_new { now + IDENTITY_TIMEOUT } else { now });
                tokio::spawn(self.clone().fetch_identity(entry.client.clone()));
            }
        }
        state.next_request_at = Some(now + RETRY_INTERVAL);
        state.update_derived_fields();
    }

    async fn fetch_identity(self, client: NodeClient) {
        let identity = client.get_json("/v1/status").await.ok();
        self.0.send_modify(|state| {
            for entry in &mut state.entries {
                if entry.client.has_same_endpoint(&client) {
                    (entry.identity, entry.request_deadline) = (identity.or(entry.identity), None);
                }
            }
            state.update_derived_fields();
        });
    }
}
