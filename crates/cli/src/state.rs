//! Reading the state of an application other than the ledger.

use anyhow::Result;
use handoff_client::{LightClient, NodeClient, VerifiedValue};
use handoff_types::Position;
use serde_json::json;

use crate::checkpoint_wait::wait_for_state_proof;
use crate::light_client::Providers;
use crate::nodes::Nodes;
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
    pub async fn run_command(self, output: &Output) -> Result<()> {
        let fetch_value = async |client: &mut LightClient| {
            let chain_id = client.get_state().chain_id;
            let fetch_proof = async |position| client.fetch_state_value(&self.key, position).await;
            let read_log_size =
                async |node: &NodeClient| Ok(node.get_state_value(&self.key).await?.log_size);
            wait_for_state_proof(
                &self.providers,
                chain_id,
                self.min_position,
                fetch_proof,
                read_log_size,
            )
            .await
        };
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
