//! The runbook's procedures for a chain that no restart can revive.

mod evidence;
mod exports;
mod forks;

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use handoff_client::api::{Commit, Cursor, Recovery};
use handoff_devnet::{GENESIS_FILE, LocalNode, NodePool, Process, Signal};
use handoff_engine::suspend_voting;
use handoff_node::files::{Config, WriteMode, read_json, write_json};
use handoff_storage::{OsDisk, Storage};
use handoff_types::Epoch;
use serde_json::{Value, json};
use tokio::task::JoinSet;

use crate::cluster::{
    Cluster, LONG_EPOCH_MS, SHORT_EPOCH_MS, TIMEOUT, retry_request, sign_transfers, wait_until,
};
use crate::command::{assert_failure, run_command};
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
