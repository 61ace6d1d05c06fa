//! When a node deletes data, permits the deletion of its disk, or cannot write a file.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use handoff_client::api::ErrorCode;
use handoff_devnet::{CONFIG_FILE, LocalNode};
use handoff_ledger::Ledger;
use handoff_node::files::{Config, KeyFile, WriteMode, read_genesis};
use handoff_storage::{Disk, DiskFile, OsDisk, Storage};
use handoff_types::{Action, Epoch, Position};

use crate::cluster::{
    Cluster, LONG_EPOCH_MS, SHORT_EPOCH_MS, TIMEOUT, get_error_code, retry_request, sign_transfer,
    wait_until,
};
use crate::command::{assert_failure, run_command};
use crate::health::{commit_action, has_warning, wait_for_status};

pub fn enable_pruning(local: &LocalNode, archives: Option<Vec<String>>) -> Result<()> {
    let path = local.directory.join(CONFIG_FILE);
    let mut config = Config::read(&path)?;
    (config.retained_log_entries, config.archives) = (Some(10), archives);
    config.limits.snapshot_interval = 100;
    Ok(config.write(&path, WriteMode::Replace)?)
}

pub async fn stop_node(local: &LocalNode) -> Result<()> {
    local.take_process().context("the node is stopped")?.terminate(TIMEOUT).await.map(drop)
}

async fn restart_with_pruning(local: &LocalNode) -> Result<()> {
    enable_pruning(local, Some(Vec::new()))?;
    stop_node(local).await?;
    local.start_process().await?;
    let client = &local.node.client;
    wait_for_status(client, |status| status.is_ready && status.oldest_position.0 > 0)
        .await
        .map(drop)
}

/// Stops node 3, an archive, while the others commit positions 300 to 599 and two handoffs.
async fn run_archive_outage(
    pruning_count: usize,
    list_archives: impl Fn(&str) -> Option<Vec<String>>,
) -> Result<Cluster> {
    let cluster = Cluster::create(SHORT_EPOCH_MS, |_| {})?;
    for local in &cluster.nodes[..pruning_count] {
        enable_pruning(local, list_archives(&cluster.nodes[3].node.peer_address))?;
    }
    cluster.local.start_nodes(TIMEOUT).await?;
    cluster.commit_prunable_transfers(0..300).await?;
    wait_for_status(cluster.get_node(0), |status| status.oldest_position.0 == 290).await?;
    wait_for_status(cluster.get_node(3), |status| status.log_size == 300).await?;
    stop_node(&cluster.nodes[3]).await?;
    let commits = cluster.commit_prunable_transfers(300..600).await?;
    let epoch = commits.iter().map(|commit| Epoch(commit.epoch.0 + 2)).max();
    for index in 0..3 {
        wait_for_status(cluster.get_node(index), |status| status.checkpoint_epoch >= epoch).await?;
    }
    Ok(cluster)
}

async fn assert_pruning_waits(cluster: &Cluster, expected_cause: &str) -> Result<()> {
    let (node, archive) = (cluster.get_node(0), cluster.get_node(3));
    wait_for_status(node, |status| {
        assert!(status.oldest_position.0 <= 300, "pruned below {}", status.oldest_position);
        has_warning(status, expected_cause)
    })
    .await?;
    let metrics = cluster.send_request("GET /metrics", b"").await?.body;
    assert!(metrics.contains("\nhandoff_is_pruning_suspended 1"), "{metrics}");
    cluster.nodes[3].start_process().await?;
    wait_for_status(node, |status| {
        status.oldest_position.0 == 590 && !has_warning(status, "pruning is suspended")
    })
    .await?;
    assert_eq!(archive.get_log(Position(0), 1000, Duration::ZERO).await?.entries.len(), 600);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn pruning_waits_for_a_stopped_archive_by_default() -> Result<()> {
    let cluster = run_archive_outage(2, |_| None).await?;
    assert_pruning_waits(&cluster, "neither two seeds nor").await
}

#[tokio::test(flavor = "multi_thread")]
async fn pruning_waits_for_a_listed_archive_and_names_it() -> Result<()> {
    let cluster = run_archive_outage(3, |address| Some(vec![address.into()])).await?;
    let cause = format!("have not confirmed them: {}", cluster.nodes[3].node.peer_address);
    assert_pruning_waits(&cluster, &cause).await
}

#[tokio::test(flavor = "multi_thread")]
async fn entries_that_every_peer_has_pruned_are_reported_as_a_permanent_gap() -> Result<()> {
    let cluster = run_archive_outage(3, |_| Some(Vec::new())).await?;
    for index in 0..3 {
        wait_for_status(cluster.get_node(index), |status| status.oldest_position.0 == 590).await?;
    }
    cluster.nodes[3].start_process().await?;
    let archive = cluster.get_node(3);
    wait_for_status(archive, |status| has_warning(status, "the log has a permanent gap")).await?;
    let error = archive.get_entry(Position(589)).await.err().context("the entry exists")?;
    assert_eq!(error.get_code(), Some(ErrorCode::Pruned));
    assert!(error.to_string().contains("permanent gap"), "{error}");
    // The id's expiry allows a position in the gap.
    let id = sign_transfer(0, 1, 60_000).body.compute_id(&cluster.local.network.chain_id);
    let result = retry_request(async || archive.get_transaction(&id).await).await;
    assert_eq!(get_error_code(result), Some(ErrorCode::Pruned));
    wait_until(async || archive.get_entry(Position(590)).await.is_ok()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retired_disk_stops_being_removable_when_the_validators_prune() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    cluster.commit_prunable_transfers(0..300).await?;
    commit_action(&cluster, 0, Action::Leave {}).await?;
    wait_for_status(cluster.get_node(0), |status| status.is_disk_removable).await?;
    for local in &cluster.nodes[1..] {
        restart_with_pruning(local).await?;
    }
    let (directory, url) = (cluster.directory.path(), cluster.get_node(0).get_url());
    let arguments = format!("wait --node {url} --disk-removable --timeout-seconds 120");
    assert_failure(directory, &arguments, 4, "this node may have the last copy").await?;
    restart_with_pruning(&cluster.nodes[0]).await?;
    assert_eq!(run_command(directory, &arguments, 0).await?["is_disk_removable"], true);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_keeps_committing_while_it_cannot_write_snapshots() -> Result<()> {
    let set_interval = |config: &mut Config| config.limits.snapshot_interval = 100;
    let cluster = Cluster::start_with_config(LONG_EPOCH_MS, set_interval).await?;
    let local = &cluster.nodes[0];
    let directory = local.data_directory.join("snapshots");
    // The node recreates a missing directory, but not in the place of a file.
    wait_until(async || {
        std::fs::remove_dir_all(&directory).is_ok() && std::fs::write(&directory, "").is_ok()
    })
    .await?;
    wait_until(async || {
        let log = std::fs::read_to_string(local.get_log_path());
        log.is_ok_and(|log| log.contains("cannot access snapshots"))
    })
    .await?;
    stop_node(&cluster.nodes[3]).await?;
    cluster.local.check_processes()?;
    cluster.commit_transfers(0..10).await?;
    std::fs::remove_file(&directory)?;
    wait_until(async || directory.read_dir().is_ok_and(|entries| entries.count() > 0)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_stops_pruning_backfills_its_log() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let (local, node) = (&cluster.nodes[0], cluster.get_node(0));
    cluster.commit_prunable_transfers(0..300).await?;
    let path = local.directory.join(CONFIG_FILE);
    let archive_config = Config::read(&path)?;
    restart_with_pruning(local).await?;
    stop_node(local).await?;
    archive_config.write(&path, WriteMode::Replace)?;
    local.start_process().await?;
    wait_until(async || node.get_entry(Position(0)).await.is_ok()).await
}

/// A data directory that reports no free space.
struct FullDisk(OsDisk);

impl Disk for FullDisk {
    fn open_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.0.open_file(path)
    }

    fn create_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.0.create_file(path)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename_file(from, to)
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.0.remove_file(path)
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        self.0.create_directory(path)
    }

    fn remove_directory(&self, path: &str) -> io::Result<()> {
        self.0.remove_directory(path)
    }

    fn list_files(&self, directory: &str) -> io::Result<Vec<String>> {
        self.0.list_files(directory)
    }

    fn sync_directory(&self, directory: &str) -> io::Result<()> {
        self.0.sync_directory(directory)
    }

    fn get_available_bytes(&self) -> Option<u64> {
        Some(0)
    }

    fn get_segment_bytes(&self) -> u64 {
        self.0.get_segment_bytes()
    }

    fn sample_salt(&self) -> u32 {
        self.0.sample_salt()
    }
}

/// Returns the first retained position of the stopped `local` after it has pruned as on a full disk.
pub fn prune_as_on_full_disk(local: &LocalNode, archives: Option<Vec<String>>) -> Result<Position> {
    Ok(run_full_disk_pruning(local, archives)?.0)
}

/// Like [`prune_as_on_full_disk`], but also returns the warning.
fn run_full_disk_pruning(
    local: &LocalNode,
    archives: Option<Vec<String>>,
) -> Result<(Position, Option<String>)> {
    enable_pruning(local, archives)?;
    let config = Config::read(&local.directory.join(CONFIG_FILE))?;
    let disk: Arc<dyn Disk> = Arc::new(FullDisk(OsDisk::open(&config.data_directory)?));
    let (genesis, keys) = (read_genesis(&config.genesis_file)?, KeyFile::read(&config.key_file)?);
    let warning = tokio::task::block_in_place(|| {
        handoff_node::prune_full_disk::<Ledger>(&disk, &config, &genesis, &keys.derive_keyring())
    })?;
    Ok((Storage::open(disk)?.0.history.get_first_retained(), warning))
}

async fn wait_for_next_snapshot(local: &LocalNode) -> Result<()> {
    let height = local.node.client.get_status().await?.height;
    wait_until(async || {
        let files = local.data_directory.join("snapshots").read_dir().into_iter().flatten();
        let parse_height = |name: &str| name.strip_suffix(".snapshot")?.parse().ok();
        files
            .flatten()
            .any(|file| file.file_name().to_str().and_then(parse_height) > Some(height.0))
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_disk_is_pruned_only_after_the_archives_confirm() -> Result<()> {
    let set_interval = |config: &mut Config| config.limits.snapshot_interval = 100;
    let cluster = Cluster::start_with_config(LONG_EPOCH_MS, set_interval).await?;
    cluster.commit_transfers(0..300).await?;
    let (local, archive) = (&cluster.nodes[0], &cluster.nodes[3]);
    wait_for_next_snapshot(local).await?;
    stop_node(local).await?;
    stop_node(archive).await?;
    let archives = vec![archive.node.peer_address.clone()];
    assert_eq!(prune_as_on_full_disk(local, Some(archives))?, Position(0));
    // By default, the two running validators suffice.
    assert_eq!(prune_as_on_full_disk(local, None)?, Position(290));
    local.start_process().await?;
    archive.start_process().await?;
    cluster.commit_transfers(300..310).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_catches_up_from_a_node_with_a_full_disk() -> Result<()> {
    let set_interval = |config: &mut Config| config.limits.snapshot_interval = 100;
    let cluster = Cluster::start_with_config(SHORT_EPOCH_MS, set_interval).await?;
    let (local, archive) = (&cluster.nodes[0], &cluster.nodes[3]);
    stop_node(archive).await?;
    // An archive that is two epochs behind needs the snapshot.
    let epoch = cluster.get_node(0).get_status().await?.local_epoch;
    wait_for_status(cluster.get_node(0), |status| status.local_epoch > epoch.next()).await?;
    cluster.commit_transfers(0..300).await?;
    wait_for_status(cluster.get_node(0), |status| status.log_size == 300).await?;
    wait_for_next_snapshot(local).await?;
    cluster.local.stop_nodes().await?;
    archive.start_process().await?;
    wait_for_status(cluster.get_node(3), |_| true).await?;
    let archives = vec![archive.node.peer_address.clone()];
    // A service restarts the node if the archive needs longer than one attempt.
    let mut first_retained = Position(0);
    for _ in 0..4 {
        first_retained = prune_as_on_full_disk(local, Some(archives.clone()))?;
    }
    assert_eq!(first_retained, Position(290));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_a_full_disk_names_the_trusted_hash_of_its_offer() -> Result<()> {
    let set_interval = |config: &mut Config| config.limits.snapshot_interval = 100;
    let cluster = Cluster::start_with_config(SHORT_EPOCH_MS, set_interval).await?;
    let (local, node) = (&cluster.nodes[0], cluster.get_node(1));
    cluster.wait_for_epoch(Epoch(1)).await?;
    cluster.commit_transfers(0..300).await?;
    wait_for_status(cluster.get_node(0), |status| status.log_size == 300).await?;
    wait_for_next_snapshot(local).await?;
    stop_node(local).await?;
    // No archive responds at the stopped node's own address.
    let (_, warning) = run_full_disk_pruning(local, Some(vec![local.node.peer_address.clone()]))?;
    let warning = warning.context("pruning is not suspended")?;
    let (_, description) = warning.split_once("snapshot of epoch ").context(warning.clone())?;
    let epoch = Epoch(description.split_once(',').context(warning.clone())?.0.parse()?);
    let page =
        retry_request(async || node.get_handoffs(epoch, 1, Duration::from_secs(30)).await).await?;
    let expected = page.decode()?[0].statement.compute_hash();
    assert!(warning.ends_with(&format!("--trusted-hash {expected}")), "{warning}");
    Ok(())
}
