//! `handoff signer`: the process that holds a validator's keys, apart from its node.

use anyhow::Result;
use handoff_node::NodeStatus;
use handoff_node::files::{Config, read_genesis};
use handoff_types::Hash;
use serde_json::json;

use crate::config::ConfigPath;
use crate::output::Output;
use crate::service::ServiceOptions;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create the signer's record, and the connection key to copy to the node
    Init(ConfigPath),
    /// Sign for the nodes that have the connection key, until SIGTERM or SIGINT
    Run {
        #[command(flatten)]
        config: ConfigPath,
        #[command(flatten)]
        service: ServiceOptions,
    },
    /// List the signer's nodes, and which of them is active. It takes a node's configuration
    Status(ConfigPath),
    /// Make a standby the active node of its signer. It takes a node's configuration
    Promote {
        #[command(flatten)]
        config: ConfigPath,
        /// A name from `handoff signer status` [default: the node with this configuration]
        #[arg(long, value_name = "NAME")]
        name: Option<String>,
    },
}

fn read_node_config(path: &ConfigPath) -> Result<(Config, Hash)> {
    let config = path.read_config()?;
    let genesis_hash = read_genesis(&config.genesis_file)?.compute_hash();
    Ok((config, genesis_hash))
}

fn print_nodes(nodes: Vec<NodeStatus>, output: &Output) -> Result<()> {
    let describe_node = |NodeStatus { name, is_active, is_lagging, height }| json!({ "name": name, "is_active": is_active, "is_lagging": is_lagging, "height": height });
    output.print_result(&json!({ "nodes": Vec::from_iter(nodes.into_iter().map(describe_node)) }))
}

impl Command {
    pub fn run_command(self, output: &Output) -> Result<()> {
        match self {
            Self::Init(config) => {
                let config = config.read_key_config()?;
                handoff_node::initialize_signer(&config)?;
                output.print_result(&json!(config.get_signer_config()))
            }
            Self::Status(config) => {
                let (config, genesis_hash) = read_node_config(&config)?;
                print_nodes(handoff_node::list_signer_nodes(&config, genesis_hash)?, output)
            }
            Self::Promote { config, name } => {
                let (config, genesis_hash) = read_node_config(&config)?;
                let name = name.unwrap_or_else(|| handoff_node::get_node_name(&config));
                print_nodes(handoff_node::promote_standby(&config, genesis_hash, &name)?, output)
            }
            Self::Run { config, .. } => Ok(handoff_node::run_signer(&config.read_key_config()?)?),
        }
    }
}
