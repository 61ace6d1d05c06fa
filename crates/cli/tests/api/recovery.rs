//! The runbook's procedures for a chain that no restart can revive, and the export of a stopped node.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use handoff_client::api::{Commit, Cursor, Recovery};
use handoff_devnet::{GENESIS_FILE, LocalNode, NodePool, Process, Signal};
use handoff_engine::suspend_voting;
use handoff_node::files::{Config, WriteMode, read_balances, read_json, write_json};
use handoff_storage::{JournalRecord, OsDisk, Storage};
use handoff_types::{Amount, CommittedBlocks, Epoch, Height, Parameters, Position};
use serde_json::{Value, json};
use tokio::task::JoinSet;

use crate::cluster::{
    Cluster, KEYS, LONG_EPOCH_MS, SHORT_EPOCH_MS, TIMEOUT, retry_request, sign_transfers,
    wait_until,
};
use crate::command::{assert_failure, build_command, run_command};
use crate::health::wait_for_status;

const REPORTS: &str = "../../0.json ../../1.json ../../2.json ../../3.json";
const EXPORT_COMMAND: &str = "export --output-directory export";
const CLIENT_COUNT: u64 = 8;
const BATCH_LENGTH: u64 = 10;

/// Clients that submit transfers to nodes 0 and 1 without a pause, and record what is acknowledged.
struct Load {
    commits: Arc<Mutex<Vec<Commit>>>,
    _tasks: JoinSet<()>,
}

impl Load {
    fn start(cluster: &Cluster) -> Self {
        let (commits, mut tasks) = (Arc::<Mutex<Vec<Commit>>>::default(), JoinSet::new());
        for client_index in 0..CLIENT_COUNT {
            let (node, commits) =
                (cluster.get_node(client_index as usize % 2).clone(), commits.clone());
            tasks.spawn(async move {
                for first in ((client_index + 1) << 32..u64::MAX).step_by(BATCH_LENGTH as usize) {
                    let items =
                        node.submit_batch(sign_transfers(first..first + BATCH_LENGTH)).await;
                    let acknowledged = items
                        .into_iter()
                        .flatten()
                        .filter_map(|item| item.into_result().ok()?.get_commit());
                    commits.lock().expect("no client panics").extend(acknowledged);
                    tokio::time::sleep(Duration::from_millis(5 + 3 * client_index)).await;
                }
            });
        }
        Self { commits, _tasks: tasks }
    }

    fn list_commits(&self) -> Vec<Commit> {
        self.commits.lock().expect("no client panics").clone()
    }

    /// Waits until further transfers are acknowledged, the last of them in `epoch` or a later one.
    async fn wait_for_commits(&self, epoch: Epoch) -> Result<()> {
        let min_count = self.list_commits().len() + 500;
        let has_commits = async || {
            let commits = self.list_commits();
            commits.len() >= min_count && commits.last().is_some_and(|commit| commit.epoch >= epoch)
        };
        wait_until(has_commits).await
    }
}

/// Kills the nodes at the same time, as a power loss would.
pub async fn kill_nodes(nodes: &[Arc<LocalNode>]) -> Result<()> {
    let processes: Vec<_> = nodes.iter().filter_map(|local| local.take_process()).collect();
    processes.iter().try_for_each(|process| process.send_signal(Signal::KILL))?;
    for process in processes {
        process.wait_for_exit().await?;
    }
    Ok(())
}

pub async fn start_nodes(nodes: &[Arc<LocalNode>]) -> Result<()> {
    for local in nodes {
        local.start_process().await?;
    }
    Ok(())
}

/// Runs each node once with `--restored`.
async fn run_as_restored(nodes: &[Arc<LocalNode>]) -> Result<()> {
    for local in nodes {
        let command = [&local.command[..], &["--restored".into()]].concat();
        let process = Process::spawn(&command, &local.get_log_path()).await?;
        wait_until_awaiting_nonce(local).await?;
        wait_for_log_line(local, "only `handoff recover` restarts it").await?;
        process.terminate(Duration::from_secs(60)).await?;
    }
    Ok(())
}

async fn wait_until_awaiting_nonce(local: &LocalNode) -> Result<()> {
    let node = &local.node.client;
    wait_until(async || {
        node.get_status().await.is_ok_and(|status| status.recovery == Recovery::AwaitingNonce)
    })
    .await
}

async fn wait_for_log_line(local: &LocalNode, text: &str) -> Result<()> {
    let path = local.get_log_path();
    wait_until(async || std::fs::read_to_string(&path).is_ok_and(|log| log.contains(text))).await
}

pub fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    let status = std::process::Command::new("cp").arg("-r").args([source, destination]).status()?;
    ensure!(status.success(), "cp exited with {status}");
    Ok(())
}

/// Stops every node, copies its data directory and starts it again.
pub async fn back_up_nodes(cluster: &Cluster) -> Result<()> {
    cluster.local.stop_nodes().await?;
    for local in &cluster.nodes {
        copy_directory(&local.data_directory, &local.directory.join("backup"))?;
    }
    cluster.local.start_nodes(TIMEOUT).await
}

pub fn restore_backups(nodes: &[Arc<LocalNode>]) -> Result<()> {
    for local in nodes {
        std::fs::remove_dir_all(&local.data_directory)?;
        std::fs::rename(local.directory.join("backup"), &local.data_directory)?;
    }
    Ok(())
}

async fn write_reports(cluster: &Cluster, intact_indices: &[usize]) -> Result<()> {
    let mut nodes: Vec<_> = cluster.nodes.iter().enumerate().collect();
    nodes.sort_by_key(|(index, _)| intact_indices.contains(index));
    for (index, local) in nodes {
        std::fs::remove_file(cluster.directory.path().join(format!("{index}.json"))).ok();
        let flag = if intact_indices.contains(&index) { " --intact" } else { "" };
        let arguments = format!("recover report --output ../../{index}.json{flag}");
        run_command(&local.directory, &arguments, 0).await?;
    }
    Ok(())
}

/// Stops every node, writes the reports and returns the plan.
pub async fn plan_recovery(cluster: &Cluster, intact_indices: &[usize]) -> Result<Value> {
    cluster.local.stop_nodes().await?;
    write_reports(cluster, intact_indices).await?;
    run_command(&cluster.nodes[0].directory, &format!("recover plan {REPORTS}"), 0).await
}

fn format_seal_command(cluster: &Cluster, index: usize) -> String {
    let genesis_hash = cluster.local.network.genesis.compute_hash();
    format!("recover report --intact --seal {genesis_hash} --output ../../{index}.json")
}

async fn write_sealed_report(cluster: &Cluster, index: usize) -> Result<Value> {
    run_command(&cluster.nodes[index].directory, &format_seal_command(cluster, index), 0).await
}

pub fn format_apply_command(plan: &Value) -> String {
    format!(
        "recover apply {REPORTS} --plan-hash {}",
        plan["plan_hash"].as_str().unwrap_or_default()
    )
}

/// Applies the plan on every node, and waits until all are ready.
pub async fn resume_chain(cluster: &Cluster, arguments: &str) -> Result<()> {
    for local in &cluster.nodes {
        run_command(&local.directory, arguments, 0).await?;
    }
    cluster.local.start_nodes(TIMEOUT).await
}

/// Checks that all nodes have one log with each of `commits` at its position, and that a receipt of
/// a new transfer verifies from genesis.
async fn assert_commits_kept(cluster: &Cluster, commits: &[Commit]) -> Result<()> {
    let last = cluster.commit_transfers(0..1).await?[0].clone();
    let mut logs = Vec::new();
    for node in cluster.client.get_nodes() {
        let (mut ids, mut from) = (Vec::new(), Cursor::default());
        while ids.len() as u64 <= last.position.0 {
            let page =
                retry_request(async || node.get_log(from, 1000, Duration::from_secs(1)).await)
                    .await?;
            ids.extend(page.entries.iter().map(|entry| entry.commit.id));
            from = page.get_next_cursor();
        }
        ids.truncate(last.position.0 as usize + 1);
        logs.push(ids);
    }
    assert!(logs.iter().all(|log| *log == logs[0]), "the nodes have different logs");
    for commit in commits {
        assert_eq!(logs[0].get(commit.position.0 as usize), Some(&commit.id), "{commit:?}");
    }
    let (directory, url) = (cluster.directory.path(), cluster.get_node(0).get_url());
    let file = format!("receipt-{}.json", last.position);
    run_command(directory, &format!("receipt {} --output {file} --node {url}", last.position), 0)
        .await?;
    run_command(directory, &format!("verify {file} --genesis {GENESIS_FILE}"), 0).await.map(drop)
}

fn get_plan_epoch(plan: &Value) -> Result<Epoch> {
    plan["epoch"].as_u64().map(Epoch).context("the plan has no epoch")
}

#[tokio::test(flavor = "multi_thread")]
async fn two_of_four_lost_disks_lose_no_acknowledged_transfer() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let (load, nodes) = (Load::start(&cluster), &cluster.nodes);
    load.wait_for_commits(Epoch(1)).await?;
    // The first incident is at an arbitrary moment, and the second is in the overlap of two epochs.
    for is_in_overlap in [false, true] {
        if is_in_overlap {
            let count_switches = || {
                let log = std::fs::read_to_string(nodes[0].get_log_path()).unwrap_or_default();
                log.matches("is_switching=true").count()
            };
            let (initial_count, deadline) = (count_switches(), Instant::now() + TIMEOUT);
            while count_switches() == initial_count {
                ensure!(Instant::now() < deadline, "no switch committed");
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        }
        // The clients use only the two nodes that lose their disks.
        kill_nodes(nodes).await?;
        nodes[..2].iter().try_for_each(|local| std::fs::remove_dir_all(&local.data_directory))?;
        if !is_in_overlap {
            start_nodes(nodes).await?;
            wait_until_awaiting_nonce(&nodes[0]).await?;
            let arguments = "recover report --output running.json";
            assert_failure(&nodes[0].directory, arguments, 1, "another process").await?;
            cluster.local.stop_nodes().await?;
        }
        let arguments = "recover report --intact --output false.json";
        assert_failure(&nodes[0].directory, arguments, 3, "is not intact").await?;

        let plan = plan_recovery(&cluster, &[2, 3]).await?;
        assert_eq!(plan["is_lossless"], true, "{plan}");
        resume_chain(&cluster, &format_apply_command(&plan)).await?;
        load.wait_for_commits(get_plan_epoch(&plan)?.next()).await?;
        assert_commits_kept(&cluster, &load.list_commits()).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_restored_flag_on_intact_disks_is_undone() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (load, nodes) = (Load::start(&cluster), &cluster.nodes);
    load.wait_for_commits(Epoch(0)).await?;
    kill_nodes(&nodes[..2]).await?;
    run_as_restored(&nodes[..2]).await?;
    start_nodes(&nodes[..2]).await?;
    wait_until_awaiting_nonce(&nodes[1]).await?;

    let plan = plan_recovery(&cluster, &[0, 1, 2, 3]).await?;
    assert_eq!(plan["is_lossless"], true, "{plan}");
    let arguments = format_apply_command(&plan);
    resume_chain(&cluster, &arguments).await?;
    load.wait_for_commits(Epoch(0)).await?;
    assert_commits_kept(&cluster, &load.list_commits()).await?;

    // Applied again, the plan would roll the record back, also after the loss of the disk.
    kill_nodes(&nodes[..1]).await?;
    assert_failure(&nodes[0].directory, &arguments, 3, "no report matches").await?;
    std::fs::remove_dir_all(&nodes[0].data_directory)?;
    assert_failure(&nodes[0].directory, &arguments, 3, "no report matches").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chain_restored_from_backups_keeps_all_that_the_newest_backup_holds() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let (load, nodes) = (Load::start(&cluster), &cluster.nodes);
    let mut saved_commits = Vec::new();
    for (local, epoch) in nodes.iter().rev().zip([0, 0, 1, 2]) {
        load.wait_for_commits(Epoch(epoch)).await?;
        saved_commits = load.list_commits();
        let log_size = saved_commits.iter().map(|commit| commit.position.0 + 1).max().unwrap_or(0);
        let node = &local.node.client;
        wait_until(async || {
            node.get_status().await.is_ok_and(|status| status.log_size >= log_size)
        })
        .await?;
        local.take_process().context("the node is stopped")?.terminate(TIMEOUT).await?;
        copy_directory(&local.data_directory, &local.directory.join("backup"))?;
        local.start_process().await?;
    }
    let saved_epoch =
        load.list_commits().iter().map(|commit| commit.epoch).max().unwrap_or_default();
    load.wait_for_commits(Epoch(saved_epoch.0 + 3)).await?;
    kill_nodes(nodes).await?;
    drop(load);
    restore_backups(nodes)?;
    run_as_restored(nodes).await?;
    let arguments = "recover report --intact --output false.json";
    assert_failure(&nodes[0].directory, arguments, 3, "older than the vote counter").await?;

    let plan = plan_recovery(&cluster, &[]).await?;
    assert_eq!(plan["is_lossless"], false, "{plan}");
    assert!(plan["possible_loss"].to_string().contains("The vote counter in"), "{plan}");
    let arguments = format_apply_command(&plan);
    let warning = format!("from log position {} on", plan["log_size"]);
    assert_failure(&nodes[0].directory, &arguments, 3, &warning).await?;
    resume_chain(&cluster, &format!("{arguments} --accept-loss")).await?;
    cluster.wait_for_epoch(get_plan_epoch(&plan)?.next()).await?;
    assert_commits_kept(&cluster, &saved_commits).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plan_with_a_loss_removes_the_entries_that_it_discards() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let mut commits = cluster.commit_transfers(1..5).await?;
    back_up_nodes(&cluster).await?;
    let discarded = cluster.commit_transfers(5..6).await?[0].clone();
    let (local, node) = (&cluster.nodes[0], cluster.get_node(0));
    wait_until(async || {
        let page = node.get_log(discarded.position, 1, Duration::ZERO).await;
        page.is_ok_and(|page| !page.entries.is_empty())
    })
    .await?;
    cluster.local.stop_nodes().await?;
    // One backup's history is ahead of every journal, as after a crash with a slow journal.
    copy_directory(&local.data_directory.join("history"), &local.directory.join("backup"))?;
    restore_backups(&cluster.nodes)?;

    let plan = plan_recovery(&cluster, &[]).await?;
    resume_chain(&cluster, &format!("{} --accept-loss", format_apply_command(&plan))).await?;
    commits.extend(cluster.commit_transfers(6..9).await?);
    assert_commits_kept(&cluster, &commits).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_launch_with_a_wrong_genesis_on_two_nodes_is_repaired() -> Result<()> {
    let cluster = Cluster::create(LONG_EPOCH_MS, |_| {})?;
    let rehearsal = Cluster::create(LONG_EPOCH_MS, |_| {})?;
    let (load, nodes) = (Load::start(&cluster), &cluster.nodes);
    let set_genesis = |source: &Cluster| {
        nodes[..2].iter().try_for_each(|local| {
            let path = local.directory.join("config.toml");
            let genesis_file = source.directory.path().join(GENESIS_FILE);
            Config { genesis_file, ..Config::read(&path)? }.write(&path, WriteMode::Replace)
        })
    };
    set_genesis(&rehearsal)?;
    start_nodes(nodes).await?;
    let has_named_genesis = |local: &Arc<LocalNode>| {
        let log = std::fs::read_to_string(local.get_log_path()).unwrap_or_default();
        log.contains("the genesis files differ")
    };
    wait_until(async || nodes.iter().all(has_named_genesis)).await?;
    cluster.local.stop_nodes().await?;
    set_genesis(&cluster)?;
    assert_failure(&nodes[0].directory, "recover report --output 0.json", 1, "genesis").await?;
    nodes[..2].iter().try_for_each(|local| std::fs::remove_dir_all(&local.data_directory))?;

    let plan = plan_recovery(&cluster, &[2, 3]).await?;
    assert_eq!((&plan["is_lossless"], &plan["height"]), (&json!(true), &json!(0)), "{plan}");
    resume_chain(&cluster, &format_apply_command(&plan)).await?;
    load.wait_for_commits(Epoch(0)).await?;
    assert_commits_kept(&cluster, &load.list_commits()).await
}

/// Like a migrated record of release 0.3.0, a test network's first record names no key.
#[tokio::test(flavor = "multi_thread")]
async fn a_record_that_names_no_key_counts_as_intact() -> Result<()> {
    let cluster = Cluster::create(LONG_EPOCH_MS, |_| {})?;
    let plan = plan_recovery(&cluster, &[0, 1]).await?;
    assert_eq!(plan["is_lossless"], true, "{plan}");
    resume_chain(&cluster, &format_apply_command(&plan)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_launch_with_only_the_key_files_is_repaired() -> Result<()> {
    let cluster = Cluster::create(LONG_EPOCH_MS, |_| {})?;
    let (load, nodes) = (Load::start(&cluster), &cluster.nodes);
    nodes.iter().try_for_each(|local| std::fs::remove_dir_all(&local.data_directory))?;
    start_nodes(nodes).await?;
    wait_until_awaiting_nonce(&nodes[3]).await?;

    let plan = plan_recovery(&cluster, &[]).await?;
    assert_eq!((&plan["is_lossless"], &plan["height"]), (&json!(false), &json!(0)), "{plan}");
    resume_chain(&cluster, &format!("{} --accept-loss", format_apply_command(&plan))).await?;
    load.wait_for_commits(Epoch(0)).await?;
    assert_commits_kept(&cluster, &load.list_commits()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_missing_and_outdated_reports_are_refused() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    cluster.wait_for_epoch(Epoch(1)).await?;
    let transcript_hash = cluster.get_node(0).get_epoch(Epoch(1)).await?.transcript_hash;
    let plan = plan_recovery(&cluster, &[0, 1, 2, 3]).await?;
    let (root, directory) = (cluster.directory.path(), &cluster.nodes[0].directory);
    let (arguments, zero_hash) = (format_apply_command(&plan), "0".repeat(64));

    let missing_address = &cluster.nodes[3].node.peer_address;
    assert_failure(directory, "recover plan ../../0.json ../../1.json", 3, missing_address).await?;
    assert_failure(directory, &format!("recover plan {REPORTS} ../../1.json"), 3, "same key")
        .await?;
    let fewer_reports = arguments.replace(" ../../3.json", "");
    assert_failure(directory, &fewer_reports, 3, "needs the same reports").await?;
    let genesis_hash = cluster.local.network.genesis.compute_hash();
    for (old_text, new_text, expected_code, expected_text) in [
        (genesis_hash.to_string(), &zero_hash[..], 3, "has genesis hash 0000"),
        (transcript_hash.to_string(), &zero_hash, 7, "the handoff to epoch 1"),
        (r#""format_version":3"#.into(), r#""format_version":4"#, 3, "format_version 4"),
    ] {
        for index in 0..4 {
            let text = read_json::<Value>(&root.join(format!("{index}.json")))?.to_string();
            let changed: Value = serde_json::from_str(&text.replace(&old_text, new_text))?;
            write_json(&directory.join(format!("{index}.json")), &changed, WriteMode::Replace)?;
        }
        let arguments = "recover plan 0.json 1.json 2.json 3.json";
        assert_failure(directory, arguments, expected_code, expected_text).await?;
    }

    cluster.local.start_nodes(TIMEOUT).await?;
    cluster.commit_transfers(0..1).await?;
    cluster.local.stop_nodes().await?;
    assert_failure(directory, &arguments, 3, "no report matches").await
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
async fn the_highest_export_after_a_kill_under_load_has_every_acknowledged_transfer() -> Result<()>
{
    for attempt in 0..10 {
        let parameters = Parameters { epoch_duration_ms: LONG_EPOCH_MS, ..Parameters::default() };
        let cluster = Cluster::start_with_parameters(parameters).await?;
        let load = Load::start(&cluster);
        load.wait_for_commits(Epoch(0)).await?;
        tokio::time::sleep(Duration::from_millis(7 * attempt)).await;
        kill_nodes(&cluster.nodes).await?;
        let mut log_size = None;
        for local in &cluster.nodes {
            // A commit vote needs only the certificate, so a node that lags may lack its lock's blocks.
            let output =
                build_command(&local.directory, EXPORT_COMMAND).arg("--json").output().await?;
            let summary: Value = serde_json::from_slice(&output.stdout)?;
            let lacks_blocks = output.status.code() == Some(3)
                && summary.to_string().contains("a certificate whose blocks no report holds");
            assert!(output.status.success() || lacks_blocks, "{output:?}");
            log_size = log_size.max(summary["log_size"].as_u64());
        }
        let last_position = load.list_commits().iter().map(|commit| commit.position.0).max();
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
async fn a_witness_refutes_an_intact_report_of_a_backup_without_the_vote_counter() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let directory = &cluster.nodes[0].directory;
    back_up_nodes(&cluster).await?;
    kill_nodes(&cluster.nodes[3..]).await?;
    cluster.commit_transfers(0..1).await?;
    cluster.local.stop_nodes().await?;
    restore_backups(&cluster.nodes[..1])?;
    std::fs::remove_file(directory.join("node.key.counter"))?;
    assert_failure(directory, &format_seal_command(&cluster, 0), 3, "witness shows a rollback")
        .await?;
    run_command(directory, "recover report --output unsealed.json", 0).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_apply_that_was_interrupted_after_it_stored_the_lineage_can_be_repeated() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (commits, nodes) = (cluster.commit_transfers(1..4).await?, &cluster.nodes);
    let plan = plan_recovery(&cluster, &[]).await?;
    let arguments = format!("{} --accept-loss", format_apply_command(&plan));
    run_command(&nodes[0].directory, &arguments, 0).await?;
    let open_storage =
        |local: &LocalNode| Storage::open(Arc::new(OsDisk::open(&local.data_directory)?));
    let lineage = open_storage(&nodes[0])?.0.read_lineage()?;
    assert_eq!(plan["generation"], json!(lineage.get_generations()[0]));
    for local in &nodes[1..] {
        let (storage, recovered) = open_storage(local)?;
        suspend_voting(&storage, &mut recovered.safety.context("no safety record")?)?;
        storage.write_lineage(&lineage)?;
    }
    resume_chain(&cluster, &arguments).await?;
    assert_commits_kept(&cluster, &commits).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_is_copied_to_another_data_directory_does_not_count_as_intact() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let client = cluster.local.acquire_node().await?.context("no observer")?.client.clone();
    wait_until(async || client.check_readiness().await.is_ok()).await?;
    let nodes = cluster.local.list_nodes();
    kill_nodes(&nodes[3..]).await?;
    cluster.commit_transfers(0..10).await?;
    cluster.local.stop_nodes().await?;
    nodes[..3].iter().try_for_each(|local| std::fs::remove_dir_all(&local.data_directory))?;

    let observer = &nodes[4];
    std::fs::copy(nodes[0].directory.join("node.key"), observer.directory.join("node.key"))?;
    for (index, local) in [observer, &nodes[1], &nodes[2], &nodes[3]].into_iter().enumerate() {
        let flag = if matches!(index, 0 | 3) { " --intact" } else { "" };
        let arguments = format!("recover report --output ../../{index}.json{flag}");
        run_command(&local.directory, &arguments, 0).await?;
    }
    let plan = run_command(&observer.directory, &format!("recover plan {REPORTS}"), 0).await?;
    assert_eq!((&plan["is_lossless"], &plan["log_size"]), (&json!(false), &json!(0)), "{plan}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lossy_recovery_retires_the_key_and_light_clients_refuse_the_other_log() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (root, url) = (cluster.directory.path(), cluster.get_node(0).get_url());
    let format_update = |state_file: &str| {
        format!("light-client --once --genesis {GENESIS_FILE} --state {state_file} --node {url}")
    };
    cluster.commit_transfers(10..13).await?;
    back_up_nodes(&cluster).await?;
    let position = cluster.commit_transfers(20..21).await?[0].position;
    run_command(root, &format!("receipt {position} --output lost.json --node {url}"), 0).await?;
    run_command(root, &format_update("old.json"), 0).await?;
    let node = cluster.get_node(0);
    cluster.local.stop_nodes().await?;
    restore_backups(&cluster.nodes)?;

    let plan = plan_recovery(&cluster, &[]).await?;
    resume_chain(&cluster, &format!("{} --accept-loss", format_apply_command(&plan))).await?;
    let position = cluster.commit_transfers(30..35).await?[4].position;
    run_command(root, &format!("receipt {position} --output kept.json --node {url}"), 0).await?;
    assert_eq!(plan["first_trusted_epoch"], 1, "{plan}");
    wait_until(async || {
        node.get_checkpoint().await.is_ok_and(|checkpoint| checkpoint.epoch == Epoch(1))
    })
    .await?;
    assert_failure(root, &format_update("old.json"), 9, "from position 3 on").await?;
    run_command(root, &format_update("new.json"), 0).await?;
    assert_failure(root, "verify lost.json --state new.json", 7, "is retired").await?;

    // The plan causes no further handoff, also after a restart.
    cluster.local.stop_nodes().await?;
    cluster.local.start_nodes(TIMEOUT).await?;
    assert_commits_kept(&cluster, &[]).await?;
    let status = cluster.get_node(0).get_status().await?;
    assert_eq!((status.local_epoch, status.freeze_timestamp_ms), (Epoch(1), None));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_launch_that_waits_for_two_validators_calls_only_those_missing() -> Result<()> {
    let cluster = Cluster::create(LONG_EPOCH_MS, |_| {})?;
    let (nodes, node) = (&cluster.nodes, cluster.get_node(0));
    start_nodes(&nodes[..2]).await?;
    let expected = "2 validators are missing, with 50.0% of the stake (2000 of 4000)";
    wait_until(async || {
        node.check_readiness().await.is_err_and(|error| error.to_string().contains(expected))
    })
    .await?;

    start_nodes(&nodes[2..]).await?;
    let deadline = Instant::now() + TIMEOUT;
    let mut status = node.get_status().await?;
    while !status.is_ready && Instant::now() < deadline {
        status = node.get_status().await?;
    }
    assert_eq!(
        (status.is_ready, status.chain_stopped_for_ms),
        (true, None),
        "{:?}",
        status.warnings
    );
    let log = std::fs::read_to_string(nodes[0].get_log_path())?;
    assert!(!log.contains("missing validator"), "{log}");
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

#[tokio::test(flavor = "multi_thread")]
async fn a_plan_names_the_entries_that_no_disk_holds() -> Result<()> {
    let enable_pruning = |config: &mut Config| {
        (config.retained_log_entries, config.limits.snapshot_interval) = (Some(10), 100);
    };
    let cluster = Cluster::start_with_config(SHORT_EPOCH_MS, enable_pruning).await?;
    cluster.commit_prunable_transfers(0..300).await?;
    wait_for_status(cluster.get_node(0), |status| status.oldest_position.0 == 290).await?;
    assert_eq!(plan_recovery(&cluster, &[0, 1, 2, 3]).await?["is_lossless"], true);
    cluster.nodes[1..]
        .iter()
        .try_for_each(|local| std::fs::remove_dir_all(&local.data_directory))?;
    let plan = plan_recovery(&cluster, &[0]).await?;
    assert!(plan["possible_loss"].to_string().contains("log positions 0 to 289."), "{plan}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn apply_can_be_repeated_also_on_a_copied_directory() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (commits, nodes) = (cluster.commit_transfers(1..8).await?, &cluster.nodes);
    plan_recovery(&cluster, &[]).await?;
    for local in &nodes[2..] {
        std::fs::remove_dir_all(&local.data_directory)?;
        copy_directory(&nodes[0].data_directory, &local.data_directory)?;
    }
    let arguments = format_apply_command(&plan_recovery(&cluster, &[0, 1]).await?);
    run_command(&nodes[0].directory, &arguments, 0).await?;
    resume_chain(&cluster, &arguments).await?;
    assert_commits_kept(&cluster, &commits).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_report_gives_a_new_data_directory_the_owner_of_its_parent() -> Result<()> {
    let cluster = Cluster::create(LONG_EPOCH_MS, |_| {})?;
    let LocalNode { directory, data_directory, .. } = &*cluster.nodes[0];
    let parent = data_directory.parent().context("the data directory has no parent")?;
    if rustix::process::geteuid().is_root() {
        std::os::unix::fs::chown(parent, Some(54_321), None)?;
    }
    std::fs::remove_dir_all(data_directory)?;
    run_command(directory, "recover report --output report.json", 0).await?;
    assert_eq!(data_directory.join("journal").metadata()?.uid(), parent.metadata()?.uid());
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

#[tokio::test(flavor = "multi_thread")]
async fn a_plan_detects_an_outdated_report_without_the_vote_counters() {
    let compute_plan = async {
        let cluster = Cluster::start(LONG_EPOCH_MS).await?;
        let (nodes, directory) = (&cluster.nodes, &cluster.nodes[0].directory);
        kill_nodes(&nodes[..2]).await?;
        run_command(directory, "recover report --intact --output outdated.json", 0).await?;
        start_nodes(&nodes[..1]).await?;
        wait_for_status(cluster.get_node(0), |status| status.is_ready).await?;
        cluster.commit_transfers(0..1).await?;
        cluster.local.stop_nodes().await?;
        for local in &nodes[2..] {
            std::fs::remove_dir_all(&local.data_directory)?;
            std::fs::remove_file(local.directory.join("node.key.counter"))?;
        }
        plan_recovery(&cluster, &[1]).await?;
        let reports = REPORTS.replace("../../0.json", "outdated.json");
        run_command(directory, &format!("recover plan {reports}"), 0).await
    };
    let plan = compute_plan.await.expect("the reports give a plan");
    assert_eq!(plan["is_lossless"], false, "a lossless plan omits an acknowledged transfer");
}

/// Rewrites the stopped node's journal as after a crash before it recorded the commit of `position`.
/// Only its lock then certifies that block and the later ones.
fn remove_commit_records(local: &LocalNode, position: Position) -> Result<()> {
    let source_directory = local.directory.join("complete-journal");
    std::fs::rename(&local.data_directory, &source_directory)?;
    std::fs::create_dir(&local.data_directory)?;
    let (source, recovered) = Storage::open(Arc::new(OsDisk::open(&source_directory)?))?;
    let (destination, _) = Storage::open(Arc::new(OsDisk::open(&local.data_directory)?))?;
    let mut record = recovered.safety.context("the journal has no safety record")?;
    let (mut height, mut log_size) = (Height(0), 0);
    while let Some(CommittedBlocks { blocks, proof }) =
        source.journal.read_committed(height.next(), 0)?
    {
        let block_hash = blocks.last().context("the page is empty")?.header.compute_hash();
        for block in blocks {
            height = block.header.height;
            log_size += block.payload.transactions.len() as u64;
            destination.journal.append(&JournalRecord::Block(block))?;
        }
        record.epochs[0].lock = Some(proof.get_commit().0);
        if log_size <= position.0 {
            destination.journal.append(&JournalRecord::Commit { height, block_hash, proof })?;
        }
    }
    for block in recovered.blocks {
        destination.journal.append(&JournalRecord::Block(block))?;
    }
    destination.journal.append(&JournalRecord::Safety(record))?;
    Ok(destination.journal.sync()?)
}

/// Commits a transfer with `nonce` and stops all nodes. Node 0 stops first, and holds that transfer
/// only under its lock.
async fn stop_with_locked_transfer(cluster: &Cluster, nonce: u64) -> Result<Commit> {
    let commit = cluster.commit_transfers(nonce..nonce + 1).await?[0].clone();
    let node = cluster.get_node(0);
    wait_for_status(node, |status| status.log_size > commit.position.0).await?;
    let height = node.get_status().await?.height;
    wait_for_status(node, |status| status.height > height).await?;
    cluster.nodes[0].take_process().context("the node is stopped")?.terminate(TIMEOUT).await?;
    let height = cluster.get_node(1).get_status().await?.height;
    wait_for_status(cluster.get_node(1), |status| status.height.0 > height.0 + 20).await?;
    cluster.local.stop_nodes().await?;
    // The rewritten record may have a lower lock than the witness, which a power loss removes too.
    cluster.local.remove_witness(&cluster.nodes[0])?;
    remove_commit_records(&cluster.nodes[0], commit.position).map(|()| commit)
}

/// Returns stopped nodes with their reports, and the last commit of the fork of node 0. The other
/// nodes have a higher fork.
async fn create_reported_forks(intact_indices: &[usize]) -> Result<(Cluster, Commit)> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    cluster.commit_transfers(1..2).await?;
    back_up_nodes(&cluster).await?;
    cluster.commit_transfers(2..5).await?;
    let commit = stop_with_locked_transfer(&cluster, 5).await?;
    let height = plan_recovery(&cluster, &[0]).await?["height"].as_u64().context("no height")?;
    let report_path = cluster.directory.path().join("0.json");
    let report = std::fs::read(&report_path)?;
    let lower_node = &cluster.nodes[0];
    let counter_path = lower_node.directory.join("node.key.counter");
    let counter = std::fs::read(&counter_path)?;
    copy_directory(&lower_node.data_directory, &lower_node.directory.join("lower-fork"))?;
    let (_, recovered) = Storage::open(Arc::new(OsDisk::open(&lower_node.data_directory)?))?;
    let record = recovered.safety.context("the journal has no safety record")?;
    let lower_term = record.epochs[0].get_lock_round().get_term();

    restore_backups(&cluster.nodes)?;
    for local in &cluster.nodes {
        std::fs::remove_file(local.directory.join("node.key.counter"))?;
    }
    // Only a false confirmation lets the restored quorum fork. Node 0 has no witness already.
    cluster.nodes[1..].iter().try_for_each(|local| cluster.local.remove_witness(local))?;
    start_nodes(&cluster.nodes).await?;
    for local in &cluster.nodes {
        wait_until(async || {
            let output = build_command(&local.directory, "confirm-intact").output().await;
            output.is_ok_and(|output| output.status.success())
                || local.node.client.check_readiness().await.is_ok()
        })
        .await?;
    }
    cluster.commit_transfers(6..20).await?;
    // A lower term would reveal the fork by itself. Each restart begins a new one.
    loop {
        cluster.local.stop_nodes().await?;
        cluster.local.start_nodes(TIMEOUT).await?;
        if cluster.get_node(1).get_status().await?.round.get_term() > lower_term {
            break;
        }
    }
    for node in cluster.client.get_nodes() {
        wait_for_status(&node, |status| status.height.0 > height + 20).await?;
    }
    plan_recovery(&cluster, intact_indices).await?;
    std::fs::write(report_path, report)?;
    std::fs::write(counter_path, counter)?;
    std::fs::rename(lower_node.directory.join("lower-fork"), lower_node.directory.join("backup"))?;
    restore_backups(&cluster.nodes[..1])?;
    Ok((cluster, commit))
}

/// Edits the reports of nodes 1 to 3 as if their journals were pruned above the head of node 0.
fn remove_block_fingerprints(cluster: &Cluster) -> Result<()> {
    for index in 1..4 {
        let path = cluster.directory.path().join(format!("{index}.json"));
        let mut report: Value = read_json(&path)?;
        // This is the encoding of an empty list.
        report["block_fingerprints"] = json!("00000000");
        write_json(&path, &report, WriteMode::Replace)?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_refuses_a_lower_report_of_another_fork() -> Result<()> {
    let (cluster, _) = create_reported_forks(&[1]).await?;
    let directory = &cluster.nodes[1].directory;
    assert_failure(directory, &format!("recover plan {REPORTS}"), 7, "have different blocks")
        .await?;

    remove_block_fingerprints(&cluster)?;
    let plan = run_command(directory, &format!("recover plan {REPORTS}"), 0).await?;
    for command in [format_apply_command(&plan), format!("{EXPORT_COMMAND} {REPORTS}")] {
        let arguments = format!("{command} --accept-loss");
        assert_failure(directory, &arguments, 7, "have different blocks").await?;
    }
    Ok(())
}

/// Applies the plan on node 0, which the reports without fingerprints cannot prove, and starts only it.
async fn start_unproven_node(cluster: &Cluster) -> Result<Value> {
    remove_block_fingerprints(cluster)?;
    let (local, node) = (&cluster.nodes[0], cluster.get_node(0));
    let plan = run_command(&local.directory, &format!("recover plan {REPORTS}"), 0).await?;
    let log_size = &plan["reports"][0]["log_size"];
    assert_eq!(plan["reports"][0]["unproven_positions"], json!({ "start": 0, "end": log_size }));
    let arguments = format!("{} --accept-loss", format_apply_command(&plan));
    run_command(&local.directory, &arguments, 0).await?;
    local.start_process().await?;
    wait_for_status(node, |status| json!(status.log_size) == *log_size).await?;
    assert_entries_withheld(cluster, log_size.as_u64().context("no log_size")?).await;
    Ok(plan)
}

async fn assert_entries_withheld(cluster: &Cluster, log_size: u64) {
    for position in (0..log_size).map(Position) {
        let page = cluster.get_node(0).get_log(position, 1, Duration::ZERO).await;
        assert!(page.is_err(), "position {position} is served: {page:?}");
        assert!(cluster.get_node(0).get_receipt(position).await.is_err(), "position {position}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_lower_node_of_a_fork_that_no_report_shows_serves_none_of_it_and_stops() -> Result<()> {
    let (cluster, _) = create_reported_forks(&[1, 2, 3]).await?;
    // The plan begins no generation, so the higher nodes can resume although they refuse it.
    assert_eq!(start_unproven_node(&cluster).await?["generation"], Value::Null);
    start_nodes(&cluster.nodes[1..]).await?;
    wait_for_log_line(&cluster.nodes[0], "conflicts with the verified chain").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lower_node_serves_its_unproven_entries_once_it_has_caught_up() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let mut commits = cluster.commit_transfers(1..5).await?;
    wait_for_status(cluster.get_node(0), |status| status.log_size == 4).await?;
    cluster.nodes[0].take_process().context("the node is stopped")?.terminate(TIMEOUT).await?;
    commits.extend(cluster.commit_transfers(5..9).await?);
    plan_recovery(&cluster, &[0, 1, 2, 3]).await?;
    let arguments = format_apply_command(&start_unproven_node(&cluster).await?);
    for local in &cluster.nodes[1..] {
        run_command(&local.directory, &arguments, 0).await?;
    }
    start_nodes(&cluster.nodes[1..]).await?;
    assert_commits_kept(&cluster, &commits).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plan_refuses_a_report_of_a_discarded_history_by_name() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (mut commits, local) = (cluster.commit_transfers(1..3).await?, &cluster.nodes[0]);
    back_up_nodes(&cluster).await?;
    cluster.commit_transfers(3..5).await?;
    wait_for_status(cluster.get_node(0), |status| status.log_size == 4).await?;
    cluster.local.stop_nodes().await?;
    let discarded_directory = local.directory.join("discarded");
    copy_directory(&local.data_directory, &discarded_directory)?;
    restore_backups(&cluster.nodes)?;
    let first = plan_recovery(&cluster, &[]).await?;
    resume_chain(&cluster, &format!("{} --accept-loss", format_apply_command(&first))).await?;
    commits.extend(cluster.commit_transfers(5..9).await?);
    cluster.local.stop_nodes().await?;

    std::fs::rename(discarded_directory, local.directory.join("backup"))?;
    restore_backups(&cluster.nodes[..1])?;
    write_reports(&cluster, &[]).await?;
    let number = &first["generation"]["number"];
    let expected = format!("0.json holds a history that the recovery of generation {number}");
    assert_failure(&local.directory, &format!("recover plan {REPORTS}"), 3, &expected).await?;

    std::fs::remove_dir_all(&local.data_directory)?;
    std::fs::remove_file(local.directory.join("node.key.counter"))?;
    let second = plan_recovery(&cluster, &[]).await?;
    assert!(second["generation"]["number"].as_u64() > number.as_u64(), "{second}");
    resume_chain(&cluster, &format!("{} --accept-loss", format_apply_command(&second))).await?;
    assert_commits_kept(&cluster, &commits).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plan_of_a_fork_with_pruned_journals_loses_no_transfer_of_the_lower_node() -> Result<()> {
    let (cluster, commit) = create_reported_forks(&[1]).await?;
    remove_block_fingerprints(&cluster)?;
    let nodes = &cluster.nodes;
    let plan = run_command(&nodes[0].directory, &format!("recover plan {REPORTS}"), 0).await?;
    let arguments = format!("{} --accept-loss", format_apply_command(&plan));
    run_command(&nodes[0].directory, &arguments, 0).await?;
    assert_failure(&nodes[1].directory, &arguments, 7, "have different blocks").await?;
    assert_first_node_recovers_commit(&cluster, commit).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lower_node_keeps_its_locked_transfer_if_the_higher_disks_fail_after_apply() -> Result<()>
{
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let commit = stop_with_locked_transfer(&cluster, 1).await?;
    // The second plan must retain the lock that the first one replaced.
    for _ in 0..2 {
        let plan = plan_recovery(&cluster, &[1, 2, 3]).await?;
        run_command(&cluster.nodes[0].directory, &format_apply_command(&plan), 0).await?;
    }
    assert_first_node_recovers_commit(&cluster, commit).await
}

/// Checks that a recovery and an export from the data directory of node 0 alone keep `commit`.
async fn assert_first_node_recovers_commit(cluster: &Cluster, commit: Commit) -> Result<()> {
    let nodes = &cluster.nodes;
    nodes[1..].iter().try_for_each(|local| std::fs::remove_dir_all(&local.data_directory))?;
    let plan = plan_recovery(cluster, &[]).await?;
    assert_ne!(plan["certified_transaction_count"], 0, "{plan}");
    let arguments = format!("{EXPORT_COMMAND} --accept-loss");
    let summary = run_command(&nodes[0].directory, &arguments, 0).await?;
    assert_eq!(summary["log_size"], commit.position.0 + 1, "{summary}");
    resume_chain(cluster, &format!("{} --accept-loss", format_apply_command(&plan))).await?;
    assert_commits_kept(cluster, &[commit]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recorded_conflict_is_a_possible_loss_of_an_export_and_of_a_plan() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let commits = cluster.commit_transfers(1..2).await?;
    cluster.local.stop_nodes().await?;
    let local = &cluster.nodes[0];
    std::fs::write(local.data_directory.join("history/conflict"), [0; 64])?;
    assert_failure(&local.directory, EXPORT_COMMAND, 3, "has recorded a conflict").await?;
    run_command(&local.directory, &format!("{EXPORT_COMMAND} --accept-loss"), 0).await?;

    let plan = plan_recovery(&cluster, &[1, 2, 3]).await?;
    assert!(plan["possible_loss"].to_string().contains("0.json has recorded a conflict"), "{plan}");
    resume_chain(&cluster, &format!("{} --accept-loss", format_apply_command(&plan))).await?;
    assert_commits_kept(&cluster, &commits).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_plan_with_the_same_safety_record_is_refused() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let first_plan = plan_recovery(&cluster, &[0, 1]).await?;
    let directory = &cluster.nodes[0].directory;
    run_command(directory, &format_apply_command(&first_plan), 0).await?;

    std::fs::remove_file(cluster.directory.path().join("1.json"))?;
    run_command(&cluster.nodes[1].directory, "recover report --output ../../1.json", 0).await?;
    let plan = run_command(directory, &format!("recover plan {REPORTS}"), 0).await?;
    assert_eq!(plan["is_lossless"], false);
    let arguments = format!("{} --accept-loss", format_apply_command(&plan));
    assert_failure(directory, &arguments, 3, "no report matches").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_a_backup_of_a_discarded_later_epoch_stops() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let recover_until = async |epoch| {
        let plan = plan_recovery(&cluster, &[]).await?;
        resume_chain(&cluster, &format!("{} --accept-loss", format_apply_command(&plan))).await?;
        cluster.wait_for_epoch(epoch).await?;
        cluster.local.stop_nodes().await
    };
    back_up_nodes(&cluster).await?;
    // Each recovery with a loss causes one handoff.
    recover_until(Epoch(1)).await?;
    recover_until(Epoch(2)).await?;
    let local = &cluster.nodes[3];
    let discarded_directory = local.directory.join("discarded");
    copy_directory(&local.data_directory, &discarded_directory)?;
    restore_backups(&cluster.nodes)?;
    recover_until(Epoch(1)).await?;

    std::fs::rename(discarded_directory, local.directory.join("backup"))?;
    restore_backups(&cluster.nodes[3..])?;
    start_nodes(&cluster.nodes).await?;
    wait_for_log_line(local, "conflicts with the verified chain").await?;
    assert!(local.data_directory.join("history/conflict").exists());
    wait_for_status(cluster.get_node(0), |status| status.is_ready).await.map(drop)
}
