//! A node that restarts with an old data directory, an unwritable counter or a blocked log.

use std::io::Write;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use handoff_client::api::Recovery;
use handoff_devnet::LocalNode;
use handoff_node::files::read_json;
use handoff_recovery::Report;

use crate::cluster::{Cluster, LONG_EPOCH_MS, TIMEOUT, wait_until};
use crate::command::run_command;

async fn stop_node(local: &LocalNode) -> Result<()> {
    let status = local.take_process().context("the node is stopped")?.terminate(TIMEOUT).await?;
    ensure!(status.success(), "the node exited with {status}");
    Ok(())
}

async fn wait_until_ready(local: &LocalNode) -> Result<()> {
    wait_until(async || local.node.client.check_readiness().await.is_ok()).await
}

async fn get_recovery(local: &LocalNode) -> Result<Recovery> {
    wait_until(async || local.node.client.get_status().await.is_ok()).await?;
    Ok(local.node.client.get_status().await?.recovery)
}

fn count_log_lines(local: &LocalNode, text: &str) -> usize {
    std::fs::read_to_string(local.get_log_path()).unwrap_or_default().matches(text).count()
}

fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    let status = Command::new("cp").arg("-r").args([source, destination]).status()?;
    ensure!(status.success(), "cp exited with {status}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_data_directory_needs_a_nonce_even_without_the_restored_flag() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (nodes, backup) = (&cluster.nodes, cluster.directory.path().join("backup"));
    stop_node(&nodes[0]).await?;
    copy_directory(&nodes[0].data_directory, &backup)?;
    nodes[0].start_process().await?;
    wait_until_ready(&nodes[0]).await?;
    // Without node 3, a commit needs the vote of node 0, which the backup does not record.
    stop_node(&nodes[3]).await?;
    let commit = cluster.commit_transfers(0..1).await?[0].clone();
    for local in &nodes[..3] {
        stop_node(local).await?;
    }
    std::fs::remove_dir_all(&nodes[0].data_directory)?;
    std::fs::rename(backup, &nodes[0].data_directory)?;
    std::fs::remove_file(nodes[0].get_log_path())?;

    for local in &nodes[..3] {
        local.start_process().await?;
    }
    assert_eq!(get_recovery(&nodes[0]).await?, Recovery::AwaitingNonce);
    assert_ne!(get_recovery(&nodes[1]).await?, Recovery::AwaitingNonce);
    wait_until(async || count_log_lines(&nodes[0], "older than the vote counter") == 1).await?;

    nodes[3].start_process().await?;
    wait_until_ready(&nodes[0]).await?;
    assert_eq!(count_log_lines(&nodes[0], "resuming from the safety record"), 0);
    let status = cluster.get_node(0).get_transaction(&commit.id).await?;
    assert_eq!(status.get_commit(), Some(commit));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_cannot_write_its_vote_counter_logs_one_error_and_keeps_voting() -> Result<()> {
    // Unlike a permission, a link into a missing directory also stops a test that runs as root.
    let cluster = Cluster::create(LONG_EPOCH_MS, |_| {})?;
    let (local, message) = (&cluster.nodes[0], "cannot write the vote counter");
    std::os::unix::fs::symlink("missing/counter", local.directory.join("node.key.counter"))?;
    cluster.local.start_nodes(TIMEOUT).await?;
    wait_until(async || count_log_lines(local, message) > 0).await?;
    stop_node(&cluster.nodes[3]).await?;
    cluster.commit_transfers(0..1).await?;
    stop_node(local).await?;
    assert_eq!(count_log_lines(local, message), 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_standard_error_is_blocked_keeps_voting() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let local = &cluster.nodes[0];
    stop_node(local).await?;
    // The thread keeps the pipe full until the reader is dropped.
    let (_reader, writer) = std::io::pipe()?;
    let mut filler = writer.try_clone()?;
    std::thread::spawn(move || filler.write_all(&vec![0; 4 << 20]));
    let _child = tokio::process::Command::new(&local.command[0])
        .args(&local.command[1..])
        .stderr(writer)
        .kill_on_drop(true)
        .spawn()?;
    wait_until_ready(local).await?;
    stop_node(&cluster.nodes[3]).await?;
    cluster.commit_transfers(0..1).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_intact_report_covers_a_key_that_was_generated_while_the_node_was_down() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    cluster.local.stop_nodes().await?;
    for local in &cluster.nodes[..2] {
        run_command(&local.directory, "keys add", 0).await?;
    }
    // Without its marker, the key of node 1 equals one that was copied into the key file.
    std::fs::remove_dir_all(cluster.nodes[1].data_directory.join("generated_keys"))?;
    for (index, expected_count) in [2, 1, 1].into_iter().enumerate() {
        let arguments = format!("recover report --intact --output ../../{index}.json");
        run_command(&cluster.nodes[index].directory, &arguments, 0).await?;
        let report: Report = read_json(&cluster.directory.path().join(format!("{index}.json")))?;
        assert_eq!(report.iter_intact_keys().count(), expected_count, "node {index}");
    }
    let (directory, reports) =
        (&cluster.nodes[0].directory, "../../0.json ../../1.json ../../2.json");
    let plan = run_command(directory, &format!("recover plan {reports}"), 0).await?;
    let plan_hash = plan["plan_hash"].as_str().context("the plan has no plan_hash")?;
    run_command(directory, &format!("recover apply {reports} --plan-hash {plan_hash}"), 0).await?;
    Ok(())
}
