//! Nodes whose files are deleted or replaced while they run.

use std::fs;

use anyhow::{Context, Result, ensure};
use handoff_devnet::LocalNode;

use crate::cluster::{Cluster, LONG_EPOCH_MS, TIMEOUT, sign_transfers, wait_until};

/// Waits until the node has failed by itself, with an error that contains `expected`.
async fn wait_for_failure(local: &LocalNode, expected: &str) -> Result<()> {
    let process = local.take_process().context("the node is stopped")?;
    let status = tokio::time::timeout(TIMEOUT, process.wait_for_exit()).await??;
    let log = fs::read_to_string(local.get_log_path())?;
    ensure!(status.code() == Some(1) && log.contains(expected), "{status}:\n{log}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn validators_whose_data_directories_are_deleted_acknowledge_no_transfer() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    cluster.commit_transfers(0..1).await?;
    for local in &cluster.nodes {
        // The node may create a file during the removal.
        let directory = &local.data_directory;
        wait_until(async || fs::remove_dir_all(directory).is_ok() || !directory.exists()).await?;
    }
    let transfers = sign_transfers(1..5);
    for (index, transfer) in transfers.iter().enumerate() {
        let result = cluster.get_node(index).submit_transaction(transfer).await;
        ensure!(result.is_err(), "node {index} acknowledged a transfer");
    }
    for local in &cluster.nodes {
        wait_for_failure(local, "cannot access").await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn validators_stop_when_their_files_are_moved_and_resume_when_those_return() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let commit = cluster.commit_transfers(0..1).await?[0].clone();
    let paths = ["data", "data/journal", "data/journal/bounds", "node.key.counter"];
    let moves =
        cluster.nodes.iter().zip(paths).map(|(local, path)| {
            (local, local.directory.join(path), local.directory.join("moved"))
        });
    for (_, path, moved_path) in moves.clone().rev() {
        wait_until(async || fs::rename(&path, &moved_path).is_ok()).await?;
    }
    for (local, path, moved_path) in moves {
        let name = path.file_name().context("the path has no name")?;
        let is_counter = name == "node.key.counter";
        wait_for_failure(local, if is_counter { "node.key.counter" } else { "cannot access" })
            .await?;
        fs::rename(moved_path, path)?;
    }
    cluster.local.start_nodes(TIMEOUT).await?;
    let status = cluster.get_node(0).get_transaction(&commit.id).await?;
    assert_eq!(status.get_commit(), Some(commit));
    cluster.commit_transfers(1..2).await.map(drop)
}
