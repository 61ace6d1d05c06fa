//! The nodes that a command talks to.

use std::collections::VecDeque;

use handoff_client::api::{ErrorCode, TransactionStatus};
use handoff_client::{Client, ClientError, NodeClient};
use handoff_types::TransactionId;

#[derive(clap::Args)]
pub struct Nodes {
    /// The API of a node: http[s]://[USER:PASSWORD@]HOST[:PORT]. Repeat it, or separate URLs with
    /// commas, to use several
    #[allow(rustdoc::broken_intra_doc_links, reason = "the brackets are help text")]
    #[arg(long = "node", value_name = "URL", env = "HANDOFF_NODE", value_delimiter = ',')]
    #[arg(default_value = "http://127.0.0.1:7480", hide_env_values = true)]
    urls: Vec<String>,
}

impl Nodes {
    pub fn create_clients(&self) -> Result<Vec<NodeClient>, ClientError> {
        self.urls.iter().map(|url| NodeClient::new(url)).collect()
    }

    /// A call of one of these clients fails early if its node is silent and another answers.
    pub fn create_linked_clients(&self) -> Result<Vec<NodeClient>, ClientError> {
        let clients = self.create_clients()?;
        Ok(clients.iter().map(|client| client.with_alternatives(&clients)).collect())
    }

    pub fn create_failover_client(&self) -> Result<Client, ClientError> {
        Client::new(&self.urls)
    }

    /// Asks each node in turn until one answers, or shows that the item does not exist. A silent
    /// node is asked again last, with the full timeout.
    pub async fn query<T>(
        &self,
        request: impl AsyncFn(&NodeClient) -> Result<T, ClientError>,
    ) -> Result<T, ClientError> {
        let (mut nodes, mut errors) = (VecDeque::from(self.create_linked_clients()?), Vec::new());
        while let Some(node) = nodes.pop_front() {
            match request(&node).await {
                Err(ClientError::Silent { .. }) => nodes.push_back(node.with_alternatives(&[])),
                Err(error) if error.get_code() != Some(ErrorCode::NotFound) => errors.push(error),
                result => return result,
            }
        }
        Err(select_error(errors))
    }

    /// Asks each node in turn until one knows the transaction, since only some may have it queued.
    pub async fn find_transaction(
        &self,
        id: &TransactionId,
    ) -> Result<TransactionStatus, ClientError> {
        let (mut unknown_status, mut errors) = (None, Vec::new());
        for node in self.create_linked_clients()? {
            match node.get_transaction(id).await {
                Ok(status @ TransactionStatus::Unknown { .. }) => unknown_status = Some(status),
                Ok(status) => return Ok(status),
                Err(error) => errors.push(error),
            }
        }
        unknown_status.ok_or_else(|| select_error(errors))
    }
}

/// Prefers a retryable error, because an unavailable node may have what the others have pruned.
fn select_error(errors: Vec<ClientError>) -> ClientError {
    let get_priority =
        |error: &ClientError| (error.is_retryable(), error.get_code() == Some(ErrorCode::Pruned));
    errors.into_iter().max_by_key(get_priority).expect("--node has at least one value")
}
