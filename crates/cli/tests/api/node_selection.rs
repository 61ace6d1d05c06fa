//! Commands whose `--node` is paused or has pruned its log.

use std::time::Duration;

use anyhow::{Context, Result};
use handoff_devnet::Signal;
use handoff_types::Position;

use crate::cluster::*;
use crate::command::{assert_failure, build_command, run_command};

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
