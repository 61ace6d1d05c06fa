//! Reading the state of an application other than the ledger.

use std::time::Instant;

use anyhow::Result;
use handoff_client::api::ErrorCode;
use handoff_client::{LightClient, LightClientError, NodeClient, VerifiedValue};
use handoff_types::Position;
use serde_json::json;

use crate::accounts::{CHECKPOINT_TIMEOUT, RETRY_INTERVAL};
use crate::light_client::Providers;
use crate::nodes::{NodeList, Nodes};
use crate::output::Output;
use crate::proofs::TrustSource;

#[derive(clap::Args)]
pub struct ShowState {
    key: String,
    #[command(flatten)]
    nodes: Nodes,
}

impl ShowState {
    pub async fn run_command(self, output: &Output) -> Result<()> {
        let fetch_value = async |node: &NodeClient| node.get_state_value(&self.key).await;
        output.print_result(&self.nodes.query(fetch_value).await?)
    }
}

#[derive(clap::Args)]
pub struct VerifyState {
    key: String,
    /// Accept only a checkpoint that includes the entry at this position
    #[arg(long, value_name = "POSITION")]
    min_position: Option<Position>,
    #[command(flatten)]
    trust: TrustSource,
    #[command(flatten)]
    providers: Providers,
}

impl VerifyState {
    /// A node's wait for a checkpoint may be shorter than `checkpoint_interval_ms`. The retries have
    /// a fixed `min_position`, since each would otherwise require a later checkpoint.
    async fn fetch_value(
        &self,
        client: &mut LightClient,
    ) -> Result<VerifiedValue, LightClientError> {
        let (started_at, mut min_position) = (Instant::now(), self.min_position);
        loop {
            match client.fetch_state_value(&self.key, min_position).await {
                Err(LightClientError::Request(error))
                    if error.get_code() == Some(ErrorCode::HistoryUnavailable)
                        && started_at.elapsed() < CHECKPOINT_TIMEOUT => {}
                result => return result,
            }
            // This read fails if the chain has stopped, and then no checkpoint follows.
            let fetch_present = async |node: &NodeClient| node.get_state_value(&self.key).await;
            let nodes = NodeList(self.providers.nodes.create_linked_clients()?);
            let log_size = nodes.query(fetch_present).await?.log_size;
            min_position = min_position.or(log_size.checked_sub(1).map(Position));
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    pub async fn run_command(self, output: &Output) -> Result<()> {
        let fetch_value = async |client: &mut LightClient| self.fetch_value(client).await;
        let (VerifiedValue { value, checkpoint }, uncompared_providers) =
            self.trust.run_light_client(&self.providers, fetch_value).await?;
        output.print_result(&json!({
            "key": self.key,
            "is_present": value.is_some(),
            "value": value.as_deref().and_then(|bytes| str::from_utf8(bytes).ok()),
            "value_hex": value.as_ref().map(hex::encode),
            "log_size": checkpoint.log_size,
            "timestamp_ms": checkpoint.timestamp_ms,
            "verified_with_epoch": checkpoint.epoch,
            "uncompared_providers": uncompared_providers,
        }))
    }
}
