//! Checking that a node holds a validator's keys before a set depends on them.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use handoff_network::{Network, Settings};
use handoff_node::files::Seed;
use handoff_signer::Keyring;
use handoff_types::{Action, ChainId, PublicKey, Transaction, TransactionBody, Transport};

use crate::exit::Exit;
use crate::nodes::Nodes;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Connects to `address` as an observer with a throwaway identity.
pub async fn measure_round_trip(
    chain_id: ChainId,
    identity_key: PublicKey,
    address: &str,
) -> Result<Duration> {
    let keyring = Keyring::from_iter([Seed::generate().derive_online_keys()]);
    let settings = Settings::new(chain_id, keyring, ([127, 0, 0, 1], 0).into());
    let network = Network::start(settings, drop)?;
    network.set_peers(vec![(identity_key, address.into())]);
    let started_at = Instant::now();
    while started_at.elapsed() < CONNECT_TIMEOUT {
        if let Some(round_trip) = network.get_round_trip(&identity_key) {
            return Ok(round_trip);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    let message = format!("{address} did not prove identity {identity_key} in {CONNECT_TIMEOUT:?}");
    Err(Exit::Unavailable.create_error(message))
}

#[derive(clap::Args)]
pub struct ReachabilityCheck {
    /// Submit a join or a key rotation even if this machine cannot reach a node with its keys
    #[arg(long)]
    skip_reachability_check: bool,
}

impl ReachabilityCheck {
    /// Passes unless `body` is an uncommitted join or rotation whose keys no node proves.
    /// The transactions of `batch` are submitted with it, and may commit first.
    pub async fn check_transaction(
        &self,
        body: &TransactionBody,
        batch: &[Transaction],
        chain_id: ChainId,
        nodes: &Nodes,
    ) -> Result<()> {
        let (keys, address) = match &body.action {
            _ if self.skip_reachability_check => return Ok(()),
            Action::Join { keys, address, .. } => (keys, address.clone()),
            Action::RotateKeys { keys } => {
                let sets = nodes.query(async |node| node.get_next_validators().await).await?;
                let find_address = |account| {
                    let mut members = sets.pending.validators.iter();
                    members.find(|member| member.account == account).map(|member| &member.address)
                };
                let mut own_bodies = batch
                    .iter()
                    .map(|other| &other.body)
                    .filter(|other| other.sender == body.sender);
                let future_address = own_bodies.find_map(|other| match &other.action {
                    Action::AcceptOwnership { account } => find_address(*account),
                    Action::Join { address, .. } => Some(address),
                    _ => None,
                });
                // The ledger rejects the rotation of any other sender.
                let Some(address) = find_address(body.sender).or(future_address) else {
                    return Ok(());
                };
                (keys, address.clone())
            }
            _ => return Ok(()),
        };
        // A node that has pruned recent entries cannot tell, and then the keys are checked anyway.
        let status = nodes.select_chain()?.find_transaction(&body.compute_id(&chain_id)).await;
        if !status.is_ok_and(|status| status.get_commit().is_some()) {
            measure_round_trip(chain_id, keys.keys.identity_key, &address).await.context(
                "nothing was submitted; start the node with these keys, or pass \
                 --skip-reachability-check if only its peers can reach it",
            )?;
        }
        Ok(())
    }
}
