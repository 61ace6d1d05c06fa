//! When a node claims to be ready, retired and removable.

use std::fs::{Permissions, set_permissions};
use std::os::unix::fs::PermissionsExt;

use anyhow::{Context, Result};
use handoff_client::NodeClient;
use handoff_client::api::{ErrorCode, Status};
use handoff_devnet::{CONFIG_FILE, NodePool};
use handoff_node::files::{Config, KeyFile, Seed, WriteMode};
use handoff_types::{Action, Randomness};

use crate::cluster::{
    Cluster, KEYS, LONG_EPOCH_MS, SHORT_EPOCH_MS, TIMEOUT, get_error_code, wait_until,
};

pub async fn wait_for_status(
    node: &NodeClient,
    is_match: impl Fn(&Status) -> bool,
) -> Result<Status> {
    let mut status = None;
    wait_until(async || {
        status = node.get_status().await.ok();
        status.as_ref().is_some_and(&is_match)
    })
    .await
    .with_context(|| format!("{status:#?}"))?;
    status.context("the node has answered")
}

pub fn has_warning(status: &Status, text: &str) -> bool {
    status.warnings.iter().any(|warning| warning.contains(text))
}

/// Waits until node 0 follows the chain and names `reason`, and asserts that it claims no health.
async fn assert_unhealthy(cluster: &Cluster, reason: &str) -> Result<()> {
    let node = cluster.get_node(0);
    wait_until(async || {
        let Ok(status) = node.get_status().await else { return false };
        assert!(!status.has_retired && !status.is_disk_removable);
        status.checkpoint_epoch.is_some()
            && status.not_ready_reason.is_some_and(|it| it.contains(reason))
            && node.get_current_epoch().await.is_ok()
    })
    .await?;
    let status = node.get_status().await?;
    assert!(!status.is_ready && !status.has_retired && !status.is_disk_removable);
    assert_eq!(get_error_code(node.check_readiness().await), Some(ErrorCode::Stale));
    let metrics = cluster.send_request("GET /metrics", b"").await?.body;
    assert!(metrics.contains("\nhandoff_is_ready 0"), "{metrics}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_without_usable_keys_is_neither_ready_nor_retired() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (local, node) = (&cluster.nodes[0], cluster.get_node(0));
    let path = Config::read(&local.directory.join(CONFIG_FILE))?.key_file;
    let keys = KeyFile::read(&path)?;

    set_permissions(&path, Permissions::from_mode(0o644))?;
    assert_unhealthy(&cluster, "the key file is unusable").await?;
    set_permissions(&path, Permissions::from_mode(0o600))?;
    wait_until(async || node.check_readiness().await.is_ok()).await?;

    KeyFile { seeds: vec![Seed::generate()] }.write(&path, WriteMode::Replace)?;
    assert_unhealthy(&cluster, "is still in the set").await?;
    local.take_process().context("the node is stopped")?.terminate(TIMEOUT).await?;
    local.start_process().await?;
    assert_unhealthy(&cluster, "is still in the set").await?;

    keys.write(&path, WriteMode::Replace)?;
    wait_until(async || {
        node.get_status().await.is_ok_and(|it| it.is_ready && it.validator.is_some())
    })
    .await
}

pub async fn commit_action(cluster: &Cluster, owner_index: usize, action: Action) -> Result<()> {
    let (key, chain_id) = (KEYS.derive_owner_key(owner_index), &cluster.local.network.chain_id);
    let transaction =
        handoff_client::sign_action(chain_id, &key, action, &mut Randomness::from_os());
    cluster.client.submit_transaction(&transaction).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_old_node_of_a_validator_that_moved_retires() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let target = cluster.local.acquire_node().await?.context("no node is free")?;
    let (chain_id, account) = (&cluster.local.network.chain_id, cluster.nodes[0].node.account);
    let keys = KEYS.derive_online_keys(target.index).prove_keys(
        chain_id,
        &account,
        &mut Randomness::from_os(),
    );
    commit_action(&cluster, 0, Action::SetAddress { address: target.peer_address.clone() }).await?;
    commit_action(&cluster, 0, Action::RotateKeys { keys: Box::new(keys) }).await?;
    wait_until(async || {
        cluster.get_node(0).get_status().await.is_ok_and(|it| it.is_ready && it.has_retired)
    })
    .await?;
    wait_until(async || {
        target.client.get_status().await.is_ok_and(|it| it.validator == Some(account))
    })
    .await
}
