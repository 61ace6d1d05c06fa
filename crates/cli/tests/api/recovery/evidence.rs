//! A validator resumes, and a plan is lossless, only if nothing acknowledged can be overwritten.

use anyhow::{Context, Result};
use handoff_client::api::Recovery;
use handoff_devnet::{CONFIG_FILE, LocalNode};
use handoff_node::files::Config;

use super::{
    assert_commits_kept, back_up_nodes, copy_directory, format_apply_command, kill_nodes,
    plan_recovery, restore_backups, resume_chain, start_nodes, wait_for_log_line,
};
use crate::cluster::{Cluster, LONG_EPOCH_MS, TIMEOUT, sign_transfers, wait_until};
use crate::command::{assert_failure, run_command};
use crate::health::wait_for_status;

/// Waits until the node has logged `reason`, the last condition that prevents its resumption.
async fn assert_node_waits(local: &LocalNode, reason: &str) -> Result<()> {
    wait_for_log_line(local, reason).await?;
    assert_eq!(local.node.client.get_status().await?.recovery, Recovery::AwaitingNonceOrQuorum);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_disks_resume_from_a_plan_only_once_the_intact_stake_has_applied_it() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (commits, nodes) = (cluster.commit_transfers(1..4).await?, &cluster.nodes);
    kill_nodes(nodes).await?;
    nodes[2..].iter().try_for_each(|local| std::fs::remove_dir_all(&local.data_directory))?;
    let plan = plan_recovery(&cluster, &[0, 1]).await?;
    assert_eq!(plan["is_lossless"], true, "{plan}");
    for local in &nodes[1..] {
        run_command(&local.directory, &format_apply_command(&plan), 0).await?;
    }
    start_nodes(&nodes[1..]).await?;
    for local in &nodes[2..] {
        assert_node_waits(local, "does not resume from its recovery plan").await?;
    }
    kill_nodes(&nodes[3..]).await?;
    let report = "recover report --intact --output report.json";
    assert_failure(&nodes[3].directory, report, 3, "no intact stake has attested").await?;

    run_command(&nodes[0].directory, &format_apply_command(&plan), 0).await?;
    start_nodes(&nodes[..1]).await?;
    wait_for_status(cluster.get_node(2), |status| status.is_ready).await?;
    // The chain now needs node 3, and node 2 attests in place of node 0.
    kill_nodes(&nodes[..1]).await?;
    start_nodes(&nodes[3..]).await?;
    wait_for_status(cluster.get_node(3), |status| status.is_ready).await?;
    start_nodes(&nodes[..1]).await?;
    assert_commits_kept(&cluster, &commits).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_entry_that_no_certificate_leads_to_prevents_a_resumption_and_a_lossless_plan()
-> Result<()> {
    check_uncertified_entry(false).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_entry_of_a_generation_without_any_journaled_block_prevents_a_resumption() -> Result<()>
{
    check_uncertified_entry(true).await
}

/// With `is_recovered`, the journals return to the application of a plan that begins a generation.
async fn check_uncertified_entry(is_recovered: bool) -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (commits, nodes) = (cluster.commit_transfers(1..3).await?, &cluster.nodes);
    if is_recovered {
        let command = format_apply_command(&plan_recovery(&cluster, &[]).await?);
        for local in nodes {
            run_command(&local.directory, &format!("{command} --accept-loss"), 0).await?;
        }
    }
    back_up_nodes(&cluster).await?;
    let position = cluster.commit_transfers(3..4).await?[0].position;
    for node in cluster.client.get_nodes() {
        let read_entry = async || node.get_log(position, 1, Default::default()).await;
        wait_until(async || read_entry().await.is_ok_and(|page| !page.entries.is_empty())).await?;
    }
    cluster.local.stop_nodes().await?;
    for local in nodes {
        copy_directory(&local.data_directory.join("history"), &local.directory.join("backup"))?;
        std::fs::remove_file(local.directory.join("node.key.counter"))?;
        cluster.local.remove_witness(local)?;
    }
    restore_backups(nodes)?;
    start_nodes(nodes).await?;
    for local in nodes {
        wait_for_status(&local.node.client, |_| true).await?;
        run_command(&local.directory, "confirm-intact", 0).await?;
    }
    for local in nodes {
        assert_node_waits(local, "does not resume before its certified blocks lead to").await?;
    }

    let plan = plan_recovery(&cluster, &[0, 1, 2, 3]).await?;
    let expected = format!("has a log entry at position {position}");
    assert!(plan["possible_loss"].to_string().contains(&expected), "{plan}");
    resume_chain(&cluster, &format!("{} --accept-loss", format_apply_command(&plan))).await?;
    assert_commits_kept(&cluster, &commits).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_report_is_not_intact_before_a_recovered_node_has_completed_a_new_signer_record()
-> Result<()> {
    let cluster = Cluster::create(LONG_EPOCH_MS, |_| {})?;
    let (local, nodes) = (&cluster.nodes[0], &cluster.nodes[..1]);
    let signer = cluster.local.add_signer(local)?;
    cluster.local.start_nodes(TIMEOUT).await?;
    cluster.commit_transfers(0..1).await?;
    kill_nodes(nodes).await?;

    signer.take_process().context("the signer is stopped")?.terminate(TIMEOUT).await?;
    let config = Config::read(&signer.directory.join(CONFIG_FILE))?;
    std::fs::remove_file(config.get_signer_config().record_file)?;
    run_command(&signer.directory, "signer init", 0).await?;
    signer.start_process().await?;
    wait_until(async || std::net::TcpStream::connect(signer.address).is_ok()).await?;
    let report = "recover report --intact --output report.json";
    assert_failure(&local.directory, report, 3, "signer's record may lack the votes").await?;

    kill_nodes(&cluster.nodes[3..]).await?;
    start_nodes(nodes).await?;
    wait_for_status(&local.node.client, |status| status.is_ready).await?;
    // This commit needs the signer's vote, which follows the offer.
    for item in local.node.client.submit_batch(sign_transfers(1..2)).await? {
        assert!(item.into_result().is_ok_and(|status| status.get_commit().is_some()));
    }
    kill_nodes(nodes).await?;
    run_command(&local.directory, report, 0).await.map(drop)
}
