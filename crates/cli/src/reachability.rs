//! Checking that a node holds a validator's keys before a set depends on them.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use handoff_client::api::SuspendedValidator;
use handoff_network::{Network, Settings};
use handoff_node::files::Seed;
use handoff_signer::Keyring;
use handoff_types::{
    AccountId, Action, ChainId, PublicKey, Transaction, TransactionBody, Transport, Validator,
};

use crate::exit::Exit;
use crate::governance::fetch_suspended_validators;
use crate::nodes::Nodes;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Starts an observer with a throwaway identity.
fn start_network(chain_id: ChainId, seeds: Vec<String>) -> Result<Network> {
    let keyring = Keyring::from_iter([Seed::generate().derive_online_keys()]);
    let settings = Settings::new(chain_id, keyring, ([127, 0, 0, 1], 0).into());
    Ok(Network::start(Settings { seeds, ..settings }, drop)?)
}

/// Polls `find_value` for at most [`CONNECT_TIMEOUT`].
async fn wait_for_value<T>(find_value: impl Fn() -> Option<T>, failure: String) -> Result<T> {
    let started_at = Instant::now();
    while started_at.elapsed() < CONNECT_TIMEOUT {
        if let Some(value) = find_value() {
            return Ok(value);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Err(Exit::Unavailable.create_error(format!("{failure} in {CONNECT_TIMEOUT:?}")))
}

pub async fn measure_round_trip(
    chain_id: ChainId,
    identity_key: PublicKey,
    address: &str,
) -> Result<Duration> {
    let network = start_network(chain_id, Vec::new())?;
    network.set_peers(vec![(identity_key, address.into())]);
    let failure = format!("{address} did not prove identity {identity_key}");
    wait_for_value(|| network.get_round_trip(&identity_key), failure).await
}

/// Passes if a node of the chain responds at `address`, and is not that of another validator. It may
/// have new keys, whose rotation follows.
async fn check_new_address(
    chain_id: ChainId,
    address: &str,
    other_validators: &[(PublicKey, AccountId)],
) -> Result<()> {
    let network = start_network(chain_id, vec![address.into()])?;
    let find_peer = || network.find_peer(&network.find_seed(address)?);
    let peer =
        wait_for_value(find_peer, format!("no node of this chain responded at {address}")).await?;
    match other_validators.iter().find(|(identity, _)| peer.get_identities().contains(identity)) {
        Some((_, account)) => Err(Exit::Unavailable
            .create_error(format!("the node at {address} is that of validator {account}"))),
        None => Ok(()),
    }
}

#[derive(clap::Args)]
pub struct ReachabilityCheck {
    /// Submit a join, a resumption, a key rotation or an address even if this machine cannot reach its node
    #[arg(long)]
    skip_reachability_check: bool,
}

impl ReachabilityCheck {
    /// Passes unless `body` is an uncommitted join, resumption, rotation or change of address whose node
    /// does not respond. The transactions of `batch` are submitted with it, and may commit first.
    pub async fn check_transaction(
        &self,
        body: &TransactionBody,
        batch: &[Transaction],
        chain_id: ChainId,
        nodes: &Nodes,
    ) -> Result<()> {
        let is_checked = matches!(
            body.action.get_inner_action(),
            Action::Join { .. }
                | Action::RotateKeys { .. }
                | Action::SetAddress { .. }
                | Action::Resume {}
        );
        if self.skip_reachability_check || !is_checked {
            return Ok(());
        }
        // A node that has pruned recent entries cannot tell, and then the address is checked anyway.
        let status = nodes.select_chain()?.find_transaction(&body.compute_id(&chain_id)).await;
        if status.is_ok_and(|status| status.get_commit().is_some()) {
            return Ok(());
        }
        let advice = "nothing was submitted; start the validator's node at that address, or pass \
                      --skip-reachability-check if only its peers can reach it or it moves later";
        if let Action::Join { keys, address, .. } = &body.action {
            let round_trip = measure_round_trip(chain_id, keys.keys.identity_key, address).await;
            return round_trip.map(drop).context(advice);
        }
        let sets = nodes.query(async |node| node.get_next_validators().await).await?;
        let suspended = nodes.query(fetch_suspended_validators).await?;
        let suspended = Vec::from_iter(suspended.into_iter().map(
            |SuspendedValidator { account, stake, keys, address, .. }| Validator {
                account,
                stake,
                keys,
                address,
            },
        ));
        let members = sets.pending.validators.iter().chain(&suspended);
        let own_actions = batch
            .iter()
            .filter(|other| other.body.get_principal() == body.get_principal())
            .map(|other| other.body.action.get_inner_action());
        let is_own = |account: &AccountId| {
            account == body.get_principal()
                || own_actions.clone().any(|action| {
                    matches!(action, Action::AcceptOwnership { account: previous } if previous == account)
                })
        };
        let (own_members, other_members): (Vec<_>, Vec<_>) =
            members.partition(|member| is_own(&member.account));
        let future_address = own_actions.clone().rev().find_map(|action| match action {
            Action::Join { address, .. } | Action::SetAddress { address } => Some(address),
            _ => None,
        });
        let is_joining = own_actions.clone().any(|action| matches!(action, Action::Join { .. }));
        let result = match (
            body.action.get_inner_action(),
            future_address.or(own_members.first().map(|member| &member.address)),
        ) {
            // The ledger rejects the change of any other sender.
            _ if own_members.is_empty() && !is_joining => Ok(()),
            (Action::RotateKeys { keys }, Some(address)) => {
                measure_round_trip(chain_id, keys.keys.identity_key, address).await.map(drop)
            }
            (Action::Resume {}, Some(address)) if !is_joining => {
                let future_keys = own_actions.clone().rev().find_map(|action| match action {
                    Action::RotateKeys { keys } => Some(&keys.keys),
                    _ => None,
                });
                let identity_key = future_keys.unwrap_or(&own_members[0].keys).identity_key;
                measure_round_trip(chain_id, identity_key, address).await.map(drop)
            }
            (Action::SetAddress { address }, _) => {
                let others =
                    other_members.iter().map(|member| (member.keys.identity_key, member.account));
                check_new_address(chain_id, address, &Vec::from_iter(others)).await
            }
            _ => Ok(()),
        };
        result.context(advice)
    }
}
