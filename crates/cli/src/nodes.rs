//! The nodes that a command talks to.
//!
//! Any one of several nodes may be the only one that responds, so comparing them with each other
//! cannot show that they belong to the intended chain. A command that trusts their responses needs
//! the genesis hash, and skips a node that has another.
//!
//! `receipt`, `audit` and `trusted-hash` use a ready node. If none is ready, they take the newest
//! response, which `trusted-hash` does only with `--allow-not-ready`.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use handoff_client::api::{ErrorCode, Status, TransactionStatus};
use handoff_client::{Client, ClientError, ClientOptions, NodeClient};
use handoff_node::files;
use handoff_types::{Genesis, Hash, TransactionId};

use crate::exit::Exit;
use crate::output::print_progress;

const LOCAL_GENESIS_PATH: &str = "./genesis.json";
/// How long a command waits for a response that it can do without.
pub const OPTIONAL_QUERY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Nodes {
    /// The API of a node: http[s]://[USER:PASSWORD@]HOST[:PORT]. Repeat it, or separate URLs with
    /// commas, to use several
    #[allow(rustdoc::broken_intra_doc_links, reason = "the brackets are help text")]
    #[arg(long = "node", value_name = "URL", env = "HANDOFF_NODE", value_delimiter = ',')]
    #[arg(default_value = "http://127.0.0.1:7480", hide_env_values = true)]
    urls: Vec<String>,
    /// Use only nodes of the chain with this genesis hash. Several nodes require it, and its default
    /// is then the hash of ./genesis.json
    #[arg(long, value_name = "HASH", env = "HANDOFF_GENESIS_HASH")]
    genesis_hash: Option<Hash>,
}

impl Nodes {
    /// Takes the genesis hash from `genesis`, unless the option is set.
    pub fn set_default_chain(&mut self, genesis: &Genesis) {
        self.set_default_genesis_hash(genesis.compute_hash());
    }

    pub fn set_default_genesis_hash(&mut self, genesis_hash: Hash) {
        self.genesis_hash.get_or_insert(genesis_hash);
    }

    pub fn get_configured_genesis_hash(&self) -> Option<Hash> {
        self.genesis_hash
    }

    /// Returns `None` only for a single node, which then names the chain.
    pub fn require_genesis_hash(&self) -> Result<Option<Hash>> {
        if self.genesis_hash.is_some() || self.urls.len() == 1 {
            return Ok(self.genesis_hash);
        }
        let path = Path::new(LOCAL_GENESIS_PATH);
        if !path.try_exists()? {
            return Err(Exit::InvalidInput.create_error(format!(
                "several nodes require the genesis hash of their chain: pass --genesis-hash, set \
                 HANDOFF_GENESIS_HASH or provide {LOCAL_GENESIS_PATH}. If you trust {}, run\n  \
                 export HANDOFF_GENESIS_HASH=$(handoff status --node {0} --field genesis_hash)",
                self.create_first_client()?.get_url()
            )));
        }
        Ok(Some(files::read_json::<Genesis>(path)?.compute_hash()))
    }

    fn create_clients_for_chain(
        &self,
        genesis_hash: Option<Hash>,
    ) -> Result<Vec<NodeClient>, ClientError> {
        let create_client = |url: &String| {
            let client = NodeClient::new(url)?;
            Ok(genesis_hash.map(|hash| client.with_genesis_hash(hash)).unwrap_or(client))
        };
        self.urls.iter().map(create_client).collect()
    }

    /// Returns clients for responses that the caller verifies, so no genesis hash is required.
    pub fn create_clients(&self) -> Result<Vec<NodeClient>, ClientError> {
        self.create_clients_for_chain(self.genesis_hash)
    }

    /// Returns the first node, for questions about one node's own state, which no other can provide.
    pub fn create_first_client(&self) -> Result<NodeClient, ClientError> {
        Ok(self.create_clients()?.swap_remove(0))
    }

    /// Like [`Nodes::create_clients`], with the early failure of [`link_clients`].
    pub fn create_linked_clients(&self) -> Result<Vec<NodeClient>, ClientError> {
        Ok(link_clients(&self.create_clients()?))
    }

    /// Returns the nodes for responses that the caller does not verify.
    pub fn select_chain(&self) -> Result<NodeList> {
        Ok(NodeList(link_clients(&self.create_clients_for_chain(self.require_genesis_hash()?)?)))
    }

    /// Without a configured genesis hash, the client uses that of `status`.
    pub fn create_failover_client(&self, status: Option<&Status>) -> Result<Client> {
        let genesis_hash =
            self.require_genesis_hash()?.or(status.and_then(|status| status.genesis_hash));
        Ok(Client::with_options(&self.urls, ClientOptions { genesis_hash, ..Default::default() })?)
    }

    /// Returns a node's status if one arrives in time, and fails if all nodes belong to another chain.
    /// A submission must not depend on the status, since the nodes may be restarting.
    pub async fn fetch_optional_status(&self) -> Result<Option<Status>> {
        let nodes = self.select_chain()?;
        let request = nodes.query(NodeClient::get_status);
        match tokio::time::timeout(OPTIONAL_QUERY_TIMEOUT, request).await {
            Ok(Err(error @ ClientError::WrongChain { .. })) => Err(error.into()),
            result => Ok(result.ok().and_then(Result::ok)),
        }
    }

    /// See [`NodeList::query`].
    pub async fn query<T>(
        &self,
        request: impl AsyncFn(&NodeClient) -> Result<T, ClientError>,
    ) -> Result<T> {
        Ok(self.select_chain()?.query(request).await?)
    }
}

/// A call of one of the returned clients fails early if its node is silent and another responds.
fn link_clients(clients: &[NodeClient]) -> Vec<NodeClient> {
    clients.iter().map(|client| client.with_alternatives(clients)).collect()
}

/// The linked clients of one or more nodes, in order of preference.
pub struct NodeList(pub Vec<NodeClient>);

impl NodeList {
    /// Asks each node in turn until one responds, or shows that the item does not exist or that the
    /// cursor's history is replaced. A silent node is asked again last, with the full timeout.
    pub async fn query<T>(
        &self,
        request: impl AsyncFn(&NodeClient) -> Result<T, ClientError>,
    ) -> Result<T, ClientError> {
        let (mut nodes, mut errors) = (VecDeque::from(self.0.clone()), Vec::new());
        while let Some(node) = nodes.pop_front() {
            match request(&node).await {
                Err(ClientError::Silent { .. }) => nodes.push_back(node.with_alternatives(&[])),
                Err(error)
                    if !matches!(
                        error.get_code(),
                        Some(ErrorCode::NotFound | ErrorCode::HistoryReplaced)
                    ) =>
                {
                    self.record_error(error, &mut errors);
                }
                result => return result,
            }
        }
        Err(select_error(errors))
    }

    /// Warns about a node of another chain, since another node's response would hide that mistake.
    fn record_error(&self, error: ClientError, errors: &mut Vec<ClientError>) {
        if self.0.len() > 1 && matches!(error, ClientError::WrongChain { .. }) {
            print_progress(format_args!("warning: {error}"));
        }
        errors.push(error);
    }

    /// Like [`NodeList::query`], for a response without a read barrier, which is current only on a ready
    /// node. While the chain is stopped no node is ready, so the highest `get_rank` then decides.
    pub async fn query_ready_node<T, Rank: Ord>(
        &self,
        request: impl AsyncFn(&NodeClient) -> Result<T, ClientError>,
        get_rank: impl Fn(&T) -> Rank,
    ) -> Result<T, ClientError> {
        let fallback_responses = RefCell::new(Vec::new());
        let request_if_ready = async |node: &NodeClient| {
            // The check comes first, since a node may catch up between the two requests.
            let readiness = node.check_readiness().await;
            if let Err(error @ (ClientError::Silent { .. } | ClientError::Timeout { .. })) =
                readiness
            {
                return Err(error);
            }
            let response = request(node).await?;
            if let Err(error) = readiness {
                fallback_responses.borrow_mut().push(response);
                return Err(error);
            }
            Ok(response)
        };
        match self.query(request_if_ready).await {
            Err(error) if error.get_code() != Some(ErrorCode::NotFound) => {
                fallback_responses.take().into_iter().max_by_key(get_rank).ok_or(error)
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
        for node in &self.0 {
            match node.get_transaction(id).await {
                Ok(status @ TransactionStatus::Unknown { .. }) => unknown_status = Some(status),
                Ok(status) => return Ok(status),
                Err(error) => self.record_error(error, &mut errors),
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
/// That node would repeat an error that describes the request, so those come first.
fn select_error(errors: Vec<ClientError>) -> ClientError {
    let get_priority = |error: &ClientError| {
        let code = error.get_code();
        let describes_request =
            matches!(code, Some(ErrorCode::InvalidRequest | ErrorCode::TooLarge));
        let is_own_chain = !matches!(error, ClientError::WrongChain { .. });
        (describes_request, error.is_retryable(), code == Some(ErrorCode::Pruned), is_own_chain)
    };
    errors.into_iter().max_by_key(get_priority).expect("--node has at least one value")
}
