//! Checks that the nodes of a client belong to one chain. A node of another chain with the same name
//! would commit a transaction there, or answer `expired` for one that has committed.
//!
//! A URL keeps the first identity that it reports, but its node may be replaced at any time. So each
//! request names the expected genesis hash, which a node of another chain refuses, and each response is
//! compared by its headers. A node before release 0.5.0 has no such header, so its status stands in.

use std::fmt::{self, Debug, Display, Formatter};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use handoff_api::headers;
use handoff_types::{ChainId, Genesis, Hash};
use hyper::Response;
use serde::Deserialize;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, timeout_at};

use crate::{ClientError, NodeClient};

/// Submissions wait this long for the first response of a new node. A later response still counts.
const IDENTITY_TIMEOUT: Duration = Duration::from_secs(1);
/// The minimum interval between requests to a node whose identity is unknown.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

const STATUS_PATH: &str = "/v1/status";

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

    fn from_headers(response: &Response<Bytes>) -> Option<Self> {
        let chain_id = parse_header(response, headers::CHAIN_ID)?;
        Some(Self { chain_id, genesis_hash: parse_header(response, headers::GENESIS_HASH) })
    }

    pub fn is_other_chain(&self, other: &Self) -> bool {
        let genesis_hashes = self.genesis_hash.zip(other.genesis_hash);
        self.chain_id != other.chain_id || genesis_hashes.is_some_and(|(own, other)| own != other)
    }
}

impl Display for ChainIdentity {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        write!(formatter, "chain_id {}", self.chain_id)?;
        self.genesis_hash.map_or(Ok(()), |hash| write!(formatter, " and genesis_hash {hash}"))
    }
}

fn parse_header<T: FromStr>(response: &Response<Bytes>, name: &str) -> Option<T> {
    response.headers().get(name)?.to_str().ok()?.parse().ok()
}

/// The result of a request for a node's status, which also answers the calls before this time.
type StatusResult = (Instant, Result<ChainIdentity, ClientError>);

#[derive(Clone)]
struct Entry {
    /// It has no [`ChainCheck`].
    client: NodeClient,
    identity: Option<ChainIdentity>,
    /// No request to this node has started.
    is_new: bool,
    /// While a request is in flight, submissions wait for it until this time.
    request_deadline: Option<Instant>,
    /// It is locked during a request, so that concurrent callers share the next one.
    last_status: Arc<Mutex<Option<StatusResult>>>,
}

impl Entry {
    /// Returns the result of a request that has started after this call, or has failed after it.
    async fn fetch_identity(&self) -> Result<ChainIdentity, ClientError> {
        let called_at = Instant::now();
        let mut last_status = self.last_status.lock().await;
        if let Some((_, result)) = last_status.as_ref().filter(|(time, _)| *time > called_at) {
            return result.clone();
        }
        let started_at = Instant::now();
        let result = self.client.fetch_response(STATUS_PATH, None).await.and_then(|response| {
            let (status, body) = self.client.check_status(STATUS_PATH, response)?;
            self.client.parse_json(status, &body)
        });
        let has_failed = result.as_ref().is_err_and(|error| !error.is_route_denied());
        *last_status = Some((if has_failed { Instant::now() } else { started_at }, result.clone()));
        result
    }
}

#[derive(Default)]
struct State {
    entries: Vec<Entry>,
    configured_identity: Option<ChainIdentity>,
    next_request_at: Option<Instant>,
    /// This and the following fields are derived, so that a submission does not scan `entries`.
    wait_deadline: Option<Instant>,
    expected_identity: Option<ChainIdentity>,
    mismatch: Option<ClientError>,
}

impl State {
    fn update_derived_fields(&mut self) {
        self.wait_deadline = self.entries.iter().filter_map(|entry| entry.request_deadline).max();
        let known = (self.entries.iter())
            .filter_map(|entry| Some((entry.client.get_url(), entry.identity?)))
            .chain(self.configured_identity.map(|identity| ("the expected chain", identity)));
        let reference = known.clone().max_by_key(|(_, identity)| identity.genesis_hash.is_some());
        self.expected_identity = reference.map(|(_, identity)| identity);
        self.mismatch = reference.and_then(|(other_url, expected)| {
            let (url, _) = known.clone().find(|(_, actual)| actual.is_other_chain(&expected))?;
            Some(ClientError::ChainMismatch { url: url.into(), other_url: other_url.into() })
        });
    }

    fn find_entry(&self, client: &NodeClient) -> Option<&Entry> {
        self.entries.iter().find(|entry| entry.client.has_same_endpoint(client))
    }

    fn lacks_genesis_hash(&self, client: &NodeClient) -> bool {
        let entry = self.find_entry(client);
        entry.is_some_and(|entry| entry.identity.and_then(|known| known.genesis_hash).is_none())
    }

    /// A known identity changes only by gaining its genesis hash.
    fn record_identity(&mut self, client: &NodeClient, identity: ChainIdentity) {
        for entry in &mut self.entries {
            let is_refinement = (entry.identity).is_none_or(|known| {
                known.genesis_hash.is_none() && !known.is_other_chain(&identity)
            });
            if is_refinement && entry.client.has_same_endpoint(client) {
                entry.identity = Some(identity);
            }
        }
        self.update_derived_fields();
    }
}

#[derive(Clone, Default)]
pub(crate) struct ChainCheck(watch::Sender<State>);

impl Debug for ChainCheck {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        formatter.debug_struct("ChainCheck").finish_non_exhaustive()
    }
}

impl ChainCheck {
    /// Keeps the identities of the nodes that remain.
    pub fn replace_nodes(&self, clients: &[NodeClient]) {
        self.0.send_modify(|state| {
            let reuse_or_create = |client: &NodeClient| {
                state.find_entry(client).cloned().unwrap_or_else(|| Entry {
                    client: client.clone(),
                    identity: None,
                    is_new: true,
                    request_deadline: None,
                    last_status: Arc::default(),
                })
            };
            state.entries = clients.iter().map(reuse_or_create).collect();
            state.next_request_at = Some(Instant::now());
            state.update_derived_fields();
        });
    }

    pub fn set_chain(&self, identity: ChainIdentity) {
        self.0.send_modify(|state| {
            state.configured_identity = Some(identity);
            state.update_derived_fields();
        });
    }

    pub fn get_genesis_hash(&self) -> Option<Hash> {
        self.0.borrow().expected_identity?.genesis_hash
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
                tokio::spawn(self.clone().identify_node(entry.clone()));
            }
        }
        state.next_request_at = Some(now + RETRY_INTERVAL);
        state.update_derived_fields();
    }

    async fn identify_node(self, node: Entry) {
        let identity = node.fetch_identity().await;
        self.0.send_modify(|state| {
            for entry in &mut state.entries {
                if entry.client.has_same_endpoint(&node.client) {
                    entry.request_deadline = None;
                }
            }
            match identity {
                Ok(identity) => state.record_identity(&node.client, identity),
                Err(_) => state.update_derived_fields(),
            }
        });
    }

    /// Like [`NodeClient::fetch_response`], but fails unless the node belongs to the expected chain.
    pub async fn fetch_response(
        &self,
        client: &NodeClient,
        path: &str,
        body: Option<Bytes>,
    ) -> Result<Response<Bytes>, ClientError> {
        self.check_identity(client, None)?;
        if body.is_some() && self.0.borrow().lacks_genesis_hash(client) {
            self.check_status(client).await?;
        }
        let response = client.fetch_response(path, body).await?;
        let identity = ChainIdentity::from_headers(&response);
        let has_genesis_hash = identity.is_some_and(|identity| identity.genesis_hash.is_some());
        let is_final = !matches!(response.status().as_u16(), 408 | 429 | 500..);
        if let Some(identity) = identity.filter(|_| has_genesis_hash) {
            self.record_identity(client, identity);
        } else if is_final {
            self.check_status(client).await?;
        }
        self.check_identity(client, identity).map(|()| response)
    }

    /// Compares the node's present status with the expected genesis hash, unless a proxy denies it.
    async fn check_status(&self, client: &NodeClient) -> Result<(), ClientError> {
        let entry =
            self.get_genesis_hash().and_then(|_| self.0.borrow().find_entry(client).cloned());
        let Some(entry) = entry else { return Ok(()) };
        let identity = match Box::pin(entry.fetch_identity()).await {
            Err(error) if error.is_route_denied() => return Ok(()),
            result => result?,
        };
        self.record_identity(client, identity);
        self.check_identity(client, Some(identity))
    }

    fn record_identity(&self, client: &NodeClient, identity: ChainIdentity) {
        if self.0.borrow().lacks_genesis_hash(client) {
            self.0.send_modify(|state| state.record_identity(client, identity));
        }
    }

    /// Fails if `actual` is not the expected chain, or if the nodes' first identities differ.
    fn check_identity(
        &self,
        client: &NodeClient,
        actual: Option<ChainIdentity>,
    ) -> Result<(), ClientError> {
        let state = self.0.borrow();
        let cause = match (&state.mismatch, actual.zip(state.expected_identity)) {
            (Some(mismatch), _) => mismatch.to_string(),
            (None, Some((actual, expected))) if actual.is_other_chain(&expected) => {
                format!("it has {actual}, expected {expected}")
            }
            _ => return Ok(()),
        };
        Err(ClientError::WrongChain { url: client.get_url().into(), cause })
    }
}
