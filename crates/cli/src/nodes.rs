//! The nodes that a command talks to.
//!
//! With several nodes, an answer counts only if all nodes that respond belong to one chain. Otherwise
//! a failover could report a committed transaction as expired, or return a cursor of another log.
//! The nodes that respond may all belong to the wrong chain, which only an expected genesis reveals.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::path::Path;
use std::time::Duration;

use handoff_client::api::{ErrorCode, Status, TransactionStatus};
use handoff_client::{ChainIdentity, Client, ClientError, NodeClient};
use handoff_node::files;
use handoff_types::{ChainId, Hash, TransactionId};
use tokio::sync::OnceCell;
use tokio::task::JoinSet;

const LOCAL_GENESIS_PATH: &str = "./genesis.json";
const OPTIONAL_STATUS_TIMEOUT: Duration = Duration::from_secs(5);

async fn fetch_identity(node: &NodeClient) -> Result<ChainIdentity, ClientError> {
    node.get_json("/v1/status").await
}

/// Fails unless `node` reports the `expected` hash, or serves a genesis with that hash.
async fn check_genesis_hash(node: &NodeClient, expected: Hash) -> Result<(), ClientError> {
    let actual = match fetch_identity(node).await {
        Ok(ChainIdentity { genesis_hash: Some(hash), .. }) => hash,
        Err(error @ (ClientError::Silent { .. } | ClientError::Timeout { .. })) => {
            return Err(error);
        }
        _ => node.get_genesis().await?.compute_hash(),
    };
    if actual != expected {
        let (url, other_url) = (node.get_url().into(), format!("--genesis-hash {expected}"));
        return Err(ClientError::ChainMismatch { url, other_url });
    }
    Ok(())
}

#[derive(clap::Args)]
pub struct Nodes {
    /// The API of a node: http[s]://[USER:PASSWORD@]HOST[:PORT]. Repeat it, or separate URLs with
    /// commas, to use several
    #[allow(rustdoc::broken_intra_doc_links, reason = "the brackets are help text")]
    #[arg(long = "node", value_name = "URL", env = "HANDOFF_NODE", value_delimiter = ',')]
    #[arg(default_value = "http://127.0.0.1:7480", hide_env_values = true)]
    urls: Vec<String>,
    /// Trust only answers from the chain with this genesis hash. Without it, the nodes are compared
    /// with each other, and with ./genesis.json if one of them does not respond
    #[arg(long, value_name = "HASH", env = "HANDOFF_GENESIS_HASH")]
    genesis_hash: Option<Hash>,
    /// The URL and the identity of each node that responded during the first query. The local
    /// genesis file, if there is one, represents the others.
    #[arg(skip)]
    identities: OnceCell<Vec<(String, ChainIdentity)>>,
}

impl Nodes {
    pub fn create_clients(&self) -> Result<Vec<NodeClient>, ClientError> {
        self.urls.iter().map(|url| NodeClient::new(url)).collect()
    }

    /// Returns the first node, for questions about one node's own state, which no other can answer.
    pub fn create_first_client(&self) -> Result<NodeClient, ClientError> {
        Ok(self.create_clients()?.swap_remove(0))
    }

    /// A call of one of these clients fails early if its node is silent and another answers.
    pub fn create_linked_clients(&self) -> Result<Vec<NodeClient>, ClientError> {
        let clients = self.create_clients()?;
        Ok(clients.iter().map(|client| client.with_alternatives(&clients)).collect())
    }

    /// The client uses only nodes of the chain that has `chain_id`, and the genesis hash of `status`.
    pub fn create_failover_client(
        &self,
        chain_id: ChainId,
        status: Option<&Status>,
    ) -> Result<Client, ClientError> {
        let client = Client::new(&self.urls)?;
        let genesis_hash = self.genesis_hash.or(status.and_then(|status| status.genesis_hash));
        client.set_chain(ChainIdentity { chain_id, genesis_hash });
        Ok(client)
    }

    /// Checks `--genesis-hash`, and returns a node's status if one arrives in time. A submission must
    /// not depend on it, since the nodes may be restarting or may hide that route.
    pub async fn fetch_optional_status(&self) -> Result<Option<Status>, ClientError> {
        if self.genesis_hash.is_some() {
            self.query(async |_| Ok(())).await?;
        }
        // The identities are requested concurrently, so the delays of silent nodes do not add up.
        let request = async {
            let identities = self.fetch_identities().await?;
            let has_responded =
                |node: &NodeClient| identities.iter().any(|(url, _)| url == node.get_url());
            let node = self.create_linked_clients()?.into_iter().find(has_responded);
            let Some(node) = node else { return Ok(None) };
            self.run_with_chain_check(&node, node.get_status()).await.map(Some)
        };
        match tokio::time::timeout(OPTIONAL_STATUS_TIMEOUT, request).await {
            Ok(result @ (Ok(_) | Err(ClientError::ChainMismatch { .. }))) => result,
            _ => Ok(None),
        }
    }

    /// Returns the status of `node` alone, which must match `--genesis-hash` if that is set.
    pub async fn fetch_node_status(&self, node: &NodeClient) -> Result<Status, ClientError> {
        if let Some(expected) = self.genesis_hash {
            check_genesis_hash(node, expected).await?;
        }
        node.get_status().await
    }

    async fn fetch_identities(&self) -> Result<&Vec<(String, ChainIdentity)>, ClientError> {
        let fetch_all = async || {
            let requests = self.create_linked_clients()?.into_iter().map(|node| async move {
                Some((node.get_url().to_owned(), fetch_identity(&node).await.ok()?))
            });
            let responses = JoinSet::from_iter(requests).join_all().await;
            let mut identities: Vec<_> = responses.into_iter().flatten().collect();
            if identities.len() < self.urls.len()
                && let Ok(genesis) = files::read_json(Path::new(LOCAL_GENESIS_PATH))
            {
                identities.push((LOCAL_GENESIS_PATH.into(), ChainIdentity::from_genesis(&genesis)));
            }
            Ok(identities)
        };
        self.identities.get_or_try_init(fetch_all).await
    }

    /// Returns the result of `request` to `node`, unless another node belongs to another chain.
    async fn run_with_chain_check<T>(
        &self,
        node: &NodeClient,
        request: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        if let Some(expected) = self.genesis_hash {
            check_genesis_hash(node, expected).await?;
            return request.await;
        }
        if self.urls.len() == 1 {
            return request.await;
        }
        let (result, identities) = tokio::join!(request, self.fetch_identities());
        if result.as_ref().is_err_and(ClientError::is_retryable) {
            return result;
        }
        let (url, identities) = (node.get_url().to_owned(), identities?);
        let identity = match identities.iter().find(|(other_url, _)| *other_url == url) {
            Some((_, identity)) => *identity,
            // The node's identity could not differ from any other, so its status is not needed.
            None if identities.is_empty() => return result,
            None => match fetch_identity(node).await {
                Err(error) if error.is_route_denied() => return result,
                identity => identity?,
            },
        };
        match identities.iter().find(|(_, other)| identity.is_other_chain(other)) {
            Some((other_url, _)) => {
                Err(ClientError::ChainMismatch { url, other_url: other_url.clone() })
            }
            None => result,
        }
    }

    /// Asks each node in turn until one answers, or shows that the item does not exist. A silent
    /// node is asked again last, with the full timeout.
    pub async fn query<T>(
        &self,
        request: impl AsyncFn(&NodeClient) -> Result<T, ClientError>,
    ) -> Result<T, ClientError> {
        let (mut nodes, mut errors) = (VecDeque::from(self.create_linked_clients()?), Vec::new());
        while let Some(node) = nodes.pop_front() {
            match self.run_with_chain_check(&node, request(&node)).await {
                Err(error @ ClientError::ChainMismatch { .. }) => return Err(error),
                Err(ClientError::Silent { .. }) => nodes.push_back(node.with_alternatives(&[])),
                Err(error) if error.get_code() != Some(ErrorCode::NotFound) => errors.push(error),
                result => return result,
            }
        }
        Err(select_error(errors))
    }

    /// Like [`Nodes::query`], for an answer without a read barrier, which is current only on a ready
    /// node. While the chain is stopped no node is ready, so the highest `get_rank` then decides.
    pub async fn query_ready_node<T, Rank: Ord>(
        &self,
        request: impl AsyncFn(&NodeClient) -> Result<T, ClientError>,
        get_rank: impl Fn(&T) -> Rank,
    ) -> Result<T, ClientError> {
        let fallback_answers = RefCell::new(Vec::new());
        let request_if_ready = async |node: &NodeClient| {
            // The check comes first, since a node may catch up between the two requests.
            let readiness = node.check_readiness().await;
            if let Err(error @ (ClientError::Silent { .. } | ClientError::Timeout { .. })) =
                readiness
            {
                return Err(error);
            }
            let answer = request(node).await?;
            if let Err(error) = readiness {
                fallback_answers.borrow_mut().push((node.with_alternatives(&[]), answer));
                return Err(error);
            }
            Ok(answer)
        };
        match self.query(request_if_ready).await {
            Err(error @ ClientError::ChainMismatch { .. }) => Err(error),
            Err(error) if error.get_code() != Some(ErrorCode::NotFound) => {
                let mut answers = Vec::new();
                for (node, answer) in fallback_answers.take() {
                    match self.run_with_chain_check(&node, async { Ok(answer) }).await {
                        Err(error @ ClientError::ChainMismatch { .. }) => return Err(error),
                        result => answers.extend(result.ok()),
                    }
                }
                answers.into_iter().max_by_key(get_rank).ok_or(error)
            }
            result => result,
        }
    }

    /// Asks each node in turn until one knows the transaction, since only some may have it queued.
    pub async fn find_transaction(
        &self,
        id: &TransactionId,
    ) -> Result<TransactionStatus, ClientError> {
        let (mut unknown_status, mut errors) = (None, Vec::new());
        for node in self.create_linked_clients()? {
            match self.run_with_chain_check(&node, node.get_transaction(id)).await {
                Err(error @ ClientError::ChainMismatch { .. }) => return Err(error),
                Ok(status @ TransactionStatus::Unknown { .. }) => unknown_status = Some(status),
                Ok(status) => return Ok(status),
                Err(error) => errors.push(error),
            }
        }
        match unknown_status {
            Some(status) => Ok(status),
            None if errors.iter().any(|error| matches!(error, ClientError::Silent { .. })) => {
                self.query(async |node| node.get_transaction(id).await).await
            }
            None => Err(select_error(errors)),
        }
    }
}

/// Prefers a retryable error, because an unavailable node may have what the others have pruned.
/// It would repeat an error that describes the request, so those come first.
fn select_error(errors: Vec<ClientError>) -> ClientError {
    let get_priority = |error: &ClientError| {
        let code = error.get_code();
        let describes_request =
            matches!(code, Some(ErrorCode::InvalidRequest | ErrorCode::TooLarge));
        (describes_request, error.is_retryable(), code == Some(ErrorCode::Pruned))
    };
    errors.into_iter().max_by_key(get_priority).expect("--node has at least one value")
}
