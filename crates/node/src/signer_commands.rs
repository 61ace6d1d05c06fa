//! What an operator asks of a remote signer with a node's configuration.

use std::io;
use std::time::{Duration, Instant};

use handoff_remote_signer::lease::LEASE_TIMEOUT;
use handoff_remote_signer::protocol::{NodeStatus, SignedVotes, SignerStatus};
use handoff_remote_signer::{
    Credentials, fetch_covered_keys, fetch_signed_votes, fetch_status, list_nodes, promote_node,
};
use handoff_types::{Hash, PublicKey};

use crate::NodeError;
use crate::files::{Config, FileError};
use crate::key_source::read_credentials;

const PROMOTION_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the name by which the signer and its commands know the node with `config`.
pub fn get_node_name(config: &Config) -> String {
    let host_name = rustix::system::uname().nodename().to_string_lossy().into_owned();
    format!("{host_name}:{}", config.listen_address.port())
}

pub(crate) fn call_signer<T>(
    config: &Config,
    genesis_hash: Hash,
    call: impl FnOnce(&str, &Credentials) -> io::Result<T>,
) -> Result<T, NodeError> {
    let cause = "has no signer, because the configuration lacks a [remote_signer] table";
    let signer = config.remote_signer.as_ref();
    let signer = signer.ok_or_else(|| FileError::new(&config.data_directory, cause))?;
    call(&signer.address, &read_credentials(config, signer, genesis_hash)?)
        .map_err(|cause| NodeError::Signer { address: signer.address.clone(), cause })
}

/// Returns `None` if the node has no remote signer.
pub fn fetch_signer_status(
    config: &Config,
    genesis_hash: Hash,
) -> Result<Option<SignerStatus>, NodeError> {
    let fetch = |_| call_signer(config, genesis_hash, fetch_status);
    config.remote_signer.as_ref().map(fetch).transpose()
}

/// Returns `None` if the node has no remote signer.
pub fn fetch_signer_votes(
    config: &Config,
    genesis_hash: Hash,
) -> Result<Option<SignedVotes>, NodeError> {
    let fetch = |_| call_signer(config, genesis_hash, fetch_signed_votes);
    config.remote_signer.as_ref().map(fetch).transpose()
}

/// Returns the keys of which the signer's record is known to have every vote.
pub fn fetch_signer_covered_keys(
    config: &Config,
    genesis_hash: Hash,
) -> Result<Vec<PublicKey>, NodeError> {
    call_signer(config, genesis_hash, fetch_covered_keys)
}

pub fn list_signer_nodes(
    config: &Config,
    genesis_hash: Hash,
) -> Result<Vec<NodeStatus>, NodeError> {
    call_signer(config, genesis_hash, list_nodes)
}

/// Moves the signer's lease to `node_name`, and returns the signer's nodes once that has it.
pub fn promote_standby(
    config: &Config,
    genesis_hash: Hash,
    node_name: &str,
) -> Result<Vec<NodeStatus>, NodeError> {
    call_signer(config, genesis_hash, |address, credentials| {
        promote_node(address, credentials, node_name)?;
        let timeout = 2 * LEASE_TIMEOUT;
        let deadline = Instant::now() + timeout;
        while Instant::now() < deadline {
            let nodes = list_nodes(address, credentials)?;
            if nodes.iter().any(|node| node.is_active && node.name == node_name) {
                return Ok(nodes);
            }
            std::thread::sleep(PROMOTION_POLL_INTERVAL);
        }
        Err(io::Error::other(format!("{node_name:?} has not taken the lease within {timeout:?}")))
    })
}
