//! Retrying a request for a proof until a checkpoint covers it. A node's own wait for a checkpoint may be
//! shorter than `checkpoint_interval_ms`.

use std::time::{Duration, Instant};

use handoff_client::api::ErrorCode;
use handoff_client::{ClientError, LightClientError, NodeClient};
use handoff_types::{ChainId, Position};

use crate::light_client::Providers;
use crate::nodes::NodeList;

/// The timeout exceeds the longest `checkpoint_interval_ms`.
pub const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(65);
pub const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// Calls `fetch_proof` with a `min_position`, which is fixed from the first retry on, since each would
/// otherwise require a later checkpoint. `read_log_size` returns the log size of the present state.
pub async fn wait_for_state_proof<T>(
    providers: &Providers,
    chain_id: ChainId,
    mut min_position: Option<Position>,
    mut fetch_proof: impl AsyncFnMut(Option<Position>) -> Result<T, LightClientError>,
    read_log_size: impl AsyncFn(&NodeClient) -> Result<u64, ClientError>,
) -> Result<T, LightClientError> {
    // A trusted state has no genesis hash. Another chain's size would select a checkpoint from before
    // the request, or one that never follows.
    let read_log_size = async |node: &NodeClient| match node.get_status().await?.chain_id {
        actual if actual == chain_id => read_log_size(node).await,
        actual => {
            let cause = format!("its chain id is {actual}, expected {chain_id}");
            Err(ClientError::InvalidResponse { url: node.get_url().into(), status: 200, cause })
        }
    };
    let started_at = Instant::now();
    loop {
        let proof_error = match fetch_proof(min_position).await {
            Err(LightClientError::Request(error))
                if error.get_code() == Some(ErrorCode::HistoryUnavailable)
                    && started_at.elapsed() < CHECKPOINT_TIMEOUT =>
            {
                error
            }
            result => return result,
        };
        let nodes = NodeList(providers.nodes.create_linked_clients()?);
        // This read fails if the chain has stopped, and then no checkpoint follows.
        let log_size = match nodes.query(&read_log_size).await {
            // That node's checkpoint is unverified, so its `not_found` does not count.
            Err(error) if error.get_code() == Some(ErrorCode::NotFound) => {
                return Err(proof_error.into());
            }
            result => result?,
        };
        min_position = min_position.or(log_size.checked_sub(1).map(Position));
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}
