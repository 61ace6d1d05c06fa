//! `handoff export` and sealed reports, on real processes.

use std::time::Duration;

use anyhow::{Context, Result};
use handoff_devnet::{LocalNode, Signal};
use handoff_node::files::{Config, read_balances, read_json};
use handoff_types::{Amount, Epoch, Parameters};
use serde_json::{Value, json};

use super::{
    EXPORT_COMMAND, Load, REPORTS, assert_commits_kept, back_up_nodes, format_apply_command,
    format_seal_command, kill_nodes, plan_recovery, restore_backups, start_nodes,
    wait_for_log_line,
};
use crate::cluster::{Cluster, KEYS, LONG_EPOCH_MS, TIMEOUT, retry_request};
use crate::command::{assert_failure, build_command, run_command};
use crate::health::wait_for_status;

async fn write_sealed_report(cluster: &Cluster, index: usize) -> Result<Value> {
    run_command(&cluster.nodes[index].directory, &format_seal_command(cluster, index), 0).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stopped_node_exports_its_sets_and_balances() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    cluster.commit_transfers(0..7).await?;
    cluster.commit_stake(900).await?;
    let recipient = KEYS.derive_load_key(1).get_public_key();
    let account = retry_request(async || cluster.get_node(0).get_account(&recipient).await).await?;
    cluster.local.stop_nodes().await?;

    let (directory, arguments) = (&cluster.nodes[0].directory, EXPORT_COMMAND);
    let summary = run_command(directory, arguments, 0).await?;
    let balances =
        Vec::from_iter(read_balances(&directory.join("export/balances.csv"))?.iter_rows());
    assert!(balances.contains(&(recipient, account.balance)));
    let file: Value = read_json(&directory.join("export/validators.json"))?;
    let sum_field = |list: &str, field: &str| {
        let values = file[list].as_array().into_iter().flatten();
        values.filter_map(|value| value[field].as_str()?.parse::<u128>().ok()).sum::<u128>()
    };
    let stakes = [sum_field("current_set", "stake"), sum_field("pending_set", "stake")];
    assert_eq!((stakes, sum_field("unbonding", "amount")), ([4000, 3900], 100));
    let supply = Amount(balances.iter().map(|(_, balance)| balance.0).sum::<u128>() + 4000);
    assert_eq!((&summary["supply"], &summary["log_size"]), (&json!(supply), &json!(8)));
    assert_failure(directory, arguments, 3, "already exists").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failed_export_leaves_no_file_and_can_be_repeated() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    cluster.commit_transfers(0..1).await?;
    // Another node may have acknowledged the transfer. After this read barrier, node 0 has it too.
    let recipient = KEYS.derive_load_key(1).get_public_key();
    retry_request(async || cluster.get_node(0).get_account(&recipient).await).await?;
    cluster.local.stop_nodes().await?;

    let directory = &cluster.nodes[0].directory;
    let output_directory = directory.join("export");
    std::fs::create_dir(&output_directory)?;
    for file_name in ["balances.csv", "parameters.toml", "validators.json"] {
        let existing_path = output_directory.join(file_name);
        std::fs::write(&existing_path, "earlier content")?;
        assert_failure(directory, EXPORT_COMMAND, 3, &format!("{file_name}: already exists"))
            .await?;
        assert_eq!(std::fs::read_to_string(&existing_path)?, "earlier content");
        std::fs::remove_file(&existing_path)?;
        assert_eq!(output_directory.read_dir()?.count(), 0, "after the failure at {file_name}");
    }
    assert_eq!(run_command(directory, EXPORT_COMMAND, 0).await?["log_size"], 1);
    Ok(())
}

/// Returns the position of the log entry because of which `export` has refused a node's disk.
fn parse_uncertified_position(summary: &Value) -> Option<u64> {
    let message = summary["error"]["message"].as_str()?;
    let (prefix, _) = message.split_once(", whose block no report has certified")?;
    prefix.rsplit(' ').next()?.parse().ok()
}

#[tokio::test(flavor = "multi_thread")]
async fn the_highest_export_after_a_kill_under_load_has_every_acknowledged_transfer() -> Result<()>
{
    for attempt in 0..10 {
        let parameters = Parameters { epoch_duration_ms: LONG_EPOCH_MS, ..Parameters::default() };
        let cluster = Cluster::start_with_parameters(parameters).await?;
        let load = Load::start(&cluster);
        load.wait_for_commits(Epoch(0)).await?;
        tokio::time::sleep(Duration::from_millis(7 * attempt)).await;
        kill_nodes(&cluster.nodes).await?;
        let (mut log_size, mut uncertified_position) = (None, None);
        for local in &cluster.nodes {
            // A commit vote needs only the certificate, so a node that lags may lack its lock's blocks.
            let output =
                build_command(&local.directory, EXPORT_COMMAND).arg("--json").output().await?;
            let summary: Value = serde_json::from_slice(&output.stdout)?;
            let lacks_blocks = output.status.code() == Some(3)
                && summary.to_string().contains("a certificate whose blocks no report holds");
            // A node executes a committed block before it journals the certificate that it has received.
            let position =
                parse_uncertified_position(&summary).filter(|_| output.status.code() == Some(3));
            assert!(output.status.success() || lacks_blocks || position.is_some(), "{output:?}");
            uncertified_position = uncertified_position.max(position);
            log_size = log_size.max(summary["log_size"].as_u64());
        }
        let last_position = load.list_commits().iter().map(|commit| commit.position.0).max();
        let last_position = last_position.max(uncertified_position);
        assert!(log_size > last_position, "log_size {log_size:?} omits position {last_position:?}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn sealed_reports_of_half_the_stake_prove_that_an_export_is_lossless() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (load, nodes) = (Load::start(&cluster), &cluster.nodes);
    load.wait_for_commits(Epoch(0)).await?;
    // The clients have used nodes 0 and 1, whose keys and disks are lost.
    kill_nodes(nodes).await?;
    let mut heights = Vec::new();
    for index in [2, 3] {
        let report = write_sealed_report(&cluster, index).await?;
        heights.push(report["height"].as_u64());
    }
    let directory = &nodes[if heights[0] >= heights[1] { 2 } else { 3 }].directory;
    let arguments = format!("{EXPORT_COMMAND} ../../2.json");
    assert_failure(&nodes[2].directory, &arguments, 3, "hold 1000 of 4000 stake").await?;
    let summary = run_command(directory, &format!("{arguments} ../../3.json"), 0).await?;
    let last_position = load.list_commits().iter().map(|commit| commit.position.0).max();
    assert_eq!(summary["is_lossless"], true, "{summary}");
    assert!(summary["log_size"].as_u64() > last_position, "{summary} omits {last_position:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sealed_node_never_runs_again_even_from_a_backup() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let LocalNode { directory, data_directory, .. } = &*cluster.nodes[0];
    back_up_nodes(&cluster).await?;
    cluster.local.stop_nodes().await?;
    let arguments = format!("recover report --seal {} --output wrong.json", "0".repeat(64));
    assert_failure(directory, &arguments, 3, "nothing was sealed").await?;
    let apply_arguments = format_apply_command(&plan_recovery(&cluster, &[0, 1, 2, 3]).await?);

    // The output exists, so this fails after the seal. A repetition still yields an intact report.
    assert_failure(directory, &format_seal_command(&cluster, 0), 3, "already exists").await?;
    assert_failure(directory, &apply_arguments, 3, "has sealed").await?;
    std::fs::remove_file(cluster.directory.path().join("0.json"))?;
    let report = write_sealed_report(&cluster, 0).await?;
    assert_eq!((&report["is_intact"], &report["is_sealed"]), (&json!(true), &json!(true)));
    assert_failure(directory, &format!("recover plan {REPORTS}"), 3, "0.json is sealed").await?;

    let (counter_path, moved_path) = (directory.join("node.key.counter"), directory.join("moved"));
    std::fs::rename(&counter_path, &moved_path)?;
    assert_failure(directory, "node", 1, "has sealed the data directory").await?;
    std::fs::rename(moved_path, counter_path)?;
    restore_backups(&cluster.nodes[..1])?;
    assert_failure(directory, "node", 3, "has sealed this key").await?;
    std::fs::remove_dir_all(data_directory)?;
    assert_failure(directory, "recover report --output empty.json", 3, "has sealed this key").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sealed_remote_signer_signs_its_report_and_refuses_a_new_node() -> Result<()> {
    let cluster = Cluster::create(LONG_EPOCH_MS, |_| {})?;
    let (local, signer) = (&cluster.nodes[0], cluster.local.add_signer(&cluster.nodes[0])?);
    cluster.local.start_nodes(TIMEOUT).await?;
    let position = cluster.commit_transfers(0..5).await?.iter().map(|commit| commit.position).max();
    kill_nodes(&cluster.nodes).await?;
    let mut heights = Vec::new();
    for index in 0..2 {
        heights.push(write_sealed_report(&cluster, index).await?["height"].as_u64());
    }
    let directory = &cluster.nodes[usize::from(heights[1] > heights[0])].directory;
    let arguments = format!("{EXPORT_COMMAND} ../../0.json ../../1.json");
    let summary = run_command(directory, &arguments, 0).await?;
    assert_eq!(summary["is_lossless"], true, "{summary}");
    assert_eq!(summary["log_size"].as_u64(), position.map(|position| position.0 + 1));

    let process = signer.take_process().context("the signer is stopped")?;
    process.send_signal(Signal::KILL)?;
    process.wait_for_exit().await?;
    signer.start_process().await?;
    std::fs::remove_dir_all(&local.data_directory)?;
    std::fs::remove_file(
        Config::read(&local.directory.join("config.toml"))?.get_vote_counter_file(),
    )?;
    local.start_process().await?;
    wait_for_log_line(local, "has sealed the signer").await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_export_of_an_old_or_empty_data_directory_is_refused() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let local = &cluster.nodes[0];
    back_up_nodes(&cluster).await?;
    cluster.commit_transfers(0..7).await?;
    cluster.local.stop_nodes().await?;

    std::fs::remove_dir_all(&local.data_directory)?;
    std::fs::create_dir(&local.data_directory)?;
    assert_failure(&local.directory, EXPORT_COMMAND, 3, "has no committed block").await?;
    restore_backups(&cluster.nodes[..1])?;
    assert_failure(&local.directory, EXPORT_COMMAND, 3, "older than the vote counter").await?;
    let summary =
        run_command(&local.directory, &format!("{EXPORT_COMMAND} --accept-loss"), 0).await?;
    assert_eq!((&summary["is_lossless"], &summary["log_size"]), (&json!(false), &json!(0)));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_from_the_reports_of_an_earlier_stop_is_refused() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    plan_recovery(&cluster, &[0, 1, 2, 3]).await?;
    cluster.local.start_nodes(TIMEOUT).await?;
    assert_commits_kept(&cluster, &[]).await?;
    cluster.local.stop_nodes().await?;
    let (directory, arguments) =
        (&cluster.nodes[0].directory, format!("{EXPORT_COMMAND} {REPORTS}"));
    assert_failure(directory, &arguments, 3, "Intact, sealed reports hold 0 of 4000").await?;
    let summary = run_command(directory, &format!("{arguments} --accept-loss"), 0).await?;
    assert_eq!(summary["is_lossless"], false);
    Ok(())
}

/// Three nodes commit a transfer after all reports were written. The fourth then exports without it.
async fn export_after_run_of_other_nodes() -> Result<Value> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    cluster.commit_transfers(0..1).await?;
    plan_recovery(&cluster, &[0, 1, 2, 3]).await?;
    // Only a node that has stopped at the highest height can export.
    let (mut nodes, mut exporter_index) = (cluster.nodes.clone(), None);
    let arguments = format!("export --output-directory first {REPORTS} --accept-loss");
    for (index, local) in nodes.iter().enumerate() {
        if build_command(&local.directory, &arguments).output().await?.status.success() {
            exporter_index = Some(index);
        }
    }
    let exporter = nodes.remove(exporter_index.context("no node can export")?);
    start_nodes(&nodes).await?;
    wait_for_status(&nodes[0].node.client, |status| status.is_ready).await?;
    cluster.commit_transfers(1..2).await?;
    cluster.local.stop_nodes().await?;
    run_command(&exporter.directory, &format!("{EXPORT_COMMAND} {REPORTS} --accept-loss"), 0).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_is_not_lossless_after_a_run_without_the_exporting_node() {
    let summary = export_after_run_of_other_nodes().await.expect("the set-up succeeds");
    assert_ne!(
        summary["is_lossless"], true,
        "an export without an acknowledged transfer is lossless"
    );
}
