//! A peer that has connections and heartbeats, but no engine.

use anyhow::Result;
use handoff_devnet::GENESIS_FILE;
use handoff_network::{Network, Settings};
use handoff_node::files::read_json;
use handoff_types::Genesis;

use crate::cluster::{Cluster, KEYS};

/// Starts a peer with the keys of `node_index`, which dials node 0 and discards every message.
pub fn start_mock_peer(cluster: &Cluster, node_index: usize) -> Result<Network> {
    let genesis: Genesis = read_json(&cluster.local.directory.join(GENESIS_FILE))?;
    let keyring = [KEYS.derive_online_keys(node_index)].into_iter().collect();
    let settings = Settings {
        genesis_hash: Some(genesis.compute_hash()),
        seeds: vec![cluster.nodes[0].node.peer_address.clone()],
        ..Settings::new(genesis.spec.get_chain_id(), keyring, ([127, 0, 0, 1], 0).into())
    };
    Ok(Network::start(settings, drop)?)
}
