//! Commands whose `--node` is paused, is behind, has pruned its log or belongs to another chain.

use std::time::Duration;

use anyhow::{Context, Result};
use handoff_devnet::{CONFIG_FILE, Signal};
use handoff_node::files::Config;
use handoff_types::{Epoch, Position};

use crate::cluster::*;
use crate::command::{assert_failure, build_command, run_command};
use crate::static_provider::start_static_provider;

/// It is below the 15 s timeout of a request, which a command must not wait for.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(14);

#[tokio::test(flavor = "multi_thread")]
async fn commands_leave_a_paused_node_before_the_request_timeout() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let account = KEYS.derive_load_key(0).get_public_key();
    let urls = [0, 1].map(|index| cluster.get_node(index).get_url()).join(",");
    cluster.send_signal(&[0], Signal::STOP)?;
    cluster.commit_transfers(0..1).await?;
    for command in [
        format!("transfer --owner-key owner.key --recipient {account} --amount 1 --output tx.json"),
        "submit tx.json".into(),
        format!("entries {account}"),
        format!("verify-balance {account} --genesis genesis.json"),
    ] {
        let arguments = format!("{command} --node {urls}");
        let run = run_command(cluster.directory.path(), &arguments, 0);
        tokio::time::timeout(COMMAND_TIMEOUT, run).await.context(command)??;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pruned_node_does_not_prevent_the_reachability_check() -> Result<()> {
    let cluster = Cluster::start_with_config(SHORT_EPOCH_MS, |config| {
        (config.retained_log_entries, config.limits.snapshot_interval) = (Some(10), 100);
        config.archives = Some(Vec::new());
    })
    .await?;
    let (local, node) = (&cluster.nodes[0], cluster.get_node(0));
    cluster.commit_transfers(0..300).await?;
    let has_pruned =
        async || node.get_status().await.is_ok_and(|status| status.oldest_position > Position(0));
    wait_until(has_pruned).await?;
    let prove = format!("keys prove --account {} --output proof.json", local.node.account);
    let output =
        build_command(&local.directory, &prove).args(["--chain-name", CHAIN_NAME]).output().await?;
    assert!(output.status.success(), "{output:?}");
    let join = format!(
        "validator join --keys proof.json --stake 1000 --address {} --owner-key owner.key --node {}",
        local.node.peer_address,
        node.get_url()
    );
    // The sender is a validator already, so a rejection shows that the join was submitted.
    assert_failure(&local.directory, &join, 5, "was rejected").await
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_refuse_nodes_of_two_chains_with_one_name() -> Result<()> {
    let (cluster, other) =
        tokio::try_join!(Cluster::start(LONG_EPOCH_MS), Cluster::start(LONG_EPOCH_MS + 1))?;
    let id = cluster.commit_transfers(0..1).await?[0].id;
    let account = KEYS.derive_load_key(0).get_public_key();
    let urls = [&other, &cluster].map(|cluster| cluster.get_node(0).get_url()).join(",");
    for command in [format!("transaction {id}"), format!("entries {account}")] {
        let arguments = format!("{command} --node {urls}");
        assert_failure(cluster.directory.path(), &arguments, 3, "different chains").await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn pruning_keys_refuses_a_node_of_another_genesis_with_the_same_name() -> Result<()> {
    let other = Cluster::start(LONG_EPOCH_MS + 1).await?;
    other.wait_for_epoch(Epoch(0)).await?;
    let api_address = Config::read(&other.nodes[0].directory.join(CONFIG_FILE))?.api_address;
    let cluster = Cluster::create(LONG_EPOCH_MS, |config| config.api_address = api_address)?;
    assert_failure(&cluster.nodes[0].directory, "keys prune", 3, "genesis_hash").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_receipt_comes_from_a_node_that_is_not_ready_only_as_a_fallback() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let (directory, node) = (cluster.directory.path(), cluster.get_node(0));
    cluster.commit_transfers(0..1).await?;
    let old_receipt = retry_request(async || node.get_receipt(Position(0)).await).await?;
    let old_epoch = old_receipt.checkpoint.epoch;
    let stale_url = start_static_provider("/v1/receipts/0", &old_receipt).await?;
    cluster.wait_for_epoch(old_epoch.next()).await?;
    let fetch_epoch = async |file: &str, urls: &str| {
        let from = old_epoch.next();
        let arguments = format!("receipt 0 --from-epoch {from} --output {file} --node {urls}");
        let result = run_command(directory, &arguments, 0).await?;
        result["checkpoint_epoch"].as_u64().map(Epoch).context("checkpoint_epoch is missing")
    };
    let urls = [0, 1, 2, 3].map(|index| cluster.get_node(index).get_url()).join(",");
    assert!(fetch_epoch("new.json", &format!("{stale_url},{urls}")).await? > old_epoch);
    assert_eq!(fetch_epoch("old.json", &stale_url).await?, old_epoch);
    Ok(())
}
