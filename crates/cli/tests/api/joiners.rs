//! A node that starts from a peer's snapshot, and has no file of opening balances.

use anyhow::Result;
use handoff_client::api::ErrorCode;
use handoff_devnet::CONFIG_FILE;
use handoff_node::files::{Config, WriteMode};
use handoff_types::{Epoch, Position};

use crate::cluster::{Cluster, LONG_EPOCH_MS, get_error_code, retry_request, wait_until};
use crate::command::{assert_failure, run_command};
use crate::retention::stop_node;

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_with_an_empty_disk_and_no_balances_file_votes_again() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    cluster.commit_transfers(0..20).await?;
    let (local, node) = (&cluster.nodes[0], cluster.get_node(0));
    stop_node(local).await?;
    std::fs::remove_dir_all(&local.data_directory)?;
    let path = local.directory.join(CONFIG_FILE);
    Config { balances_file: "absent.csv".into(), ..Config::read(&path)? }
        .write(&path, WriteMode::Replace)?;
    run_command(&local.directory, "config check", 0).await?;

    // Without a peer, it has no state about which it could respond.
    cluster.send_signal(&[1, 2, 3], rustix::process::Signal::STOP)?;
    local.start_process().await?;
    wait_until(async || node.get_status().await.is_ok()).await?;
    assert_eq!(get_error_code(node.get_epoch(Epoch(0)).await), Some(ErrorCode::Stale));
    stop_node(local).await?;
    run_command(&local.directory, "recover report --output report.json", 0).await?;
    assert_failure(&local.directory, "export --output-directory export", 1, "absent.csv").await?;
    local.start_process().await?;
    cluster.send_signal(&[1, 2, 3], rustix::process::Signal::CONT)?;

    retry_request(async || node.get_entry(Position(0)).await).await?;
    stop_node(&cluster.nodes[3]).await?;
    cluster.commit_transfers(20..30).await.map(drop)
}
