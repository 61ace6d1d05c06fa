//! Restarts of a quorum: after a kill, after a power loss, and from old copies.

use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use handoff_client::api::{AbsenceReason, RecordFreshness, Recovery, Status};
use handoff_devnet::{CONFIG_FILE, LocalNode, LocalSigner, Signal};
use handoff_node::files::{Config, ConnectionKeyFile, KeyFile, Role, WriteMode, read_genesis};
use handoff_remote_signer::{Credentials, RecordFile, SigningService, serve_nodes};
use handoff_types::Epoch;
use tokio::task::JoinHandle;

use crate::cluster::{Cluster, LONG_EPOCH_MS, TIMEOUT, wait_until};
use crate::command::{assert_failure, run_command};
use crate::recovery::{
    back_up_nodes, format_apply_command, plan_recovery, restore_backups, resume_chain,
};

const QUORUM: [usize; 3] = [0, 1, 2];
const ALL_NODES: [usize; 4] = [0, 1, 2, 3];
/// A node with a current record resumes 3.5 s after its start.
const OBSERVED_STOP_MS: u64 = 6000;

async fn kill_nodes(cluster: &Cluster, indices: &[usize]) -> Result<()> {
    cluster.send_signal(indices, Signal::KILL)?;
    for index in indices {
        cluster.nodes[*index]
            .take_process()
            .context("the node is stopped")?
            .wait_for_exit()
            .await?;
    }
    Ok(())
}

async fn start_nodes(cluster: &Cluster, indices: &[usize]) -> Result<()> {
    for index in indices {
        cluster.nodes[*index].start_process().await?;
    }
    for index in indices {
        wait_for_status(&cluster.nodes[*index], |_| true).await?;
    }
    Ok(())
}

async fn wait_for_status(local: &LocalNode, is_match: impl Fn(&Status) -> bool) -> Result<Status> {
    let mut matching_status = None;
    wait_until(async || {
        matching_status = local.node.client.get_status().await.ok().filter(&is_match);
        matching_status.is_some()
    })
    .await?;
    matching_status.context("the condition has held")
}

/// Waits until the nodes would have resumed, and requires that they are still in `expected`.
async fn assert_nodes_wait(cluster: &Cluster, indices: &[usize], expected: Recovery) -> Result<()> {
    let get_stop_ms = |status: &Status| status.chain_stopped_for_ms.unwrap_or_default();
    let start_ms = get_stop_ms(
        &wait_for_status(&cluster.nodes[indices[0]], |status| get_stop_ms(status) > 0).await?,
    );
    for index in indices {
        let status = wait_for_status(&cluster.nodes[*index], |status| {
            status.recovery != expected || get_stop_ms(status) > start_ms + OBSERVED_STOP_MS
        });
        assert_eq!(status.await?.recovery, expected, "node {index}");
    }
    Ok(())
}

async fn confirm_node(local: &LocalNode) -> Result<()> {
    let result = run_command(&local.directory, "confirm-intact", 0).await?;
    assert_ne!(result["record_freshness"], "unknown");
    Ok(())
}

fn edit_config(local: &LocalNode, edit: impl FnOnce(&mut Config)) -> Result<()> {
    let path = local.directory.join(CONFIG_FILE);
    let mut config = Config::read(&path)?;
    edit(&mut config);
    Ok(config.write(&path, WriteMode::Replace)?)
}

fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    let status = Command::new("cp").arg("-aT").args([source, destination]).status()?;
    ensure!(status.success(), "cp exited with {status}");
    Ok(())
}

fn get_backup_path(local: &LocalNode) -> PathBuf {
    local.directory.with_extension("backup")
}

/// Copies the directories of `QUORUM`, with their vote counters, commits a transfer, stops all nodes
/// and restores the copies.
async fn roll_back_quorum(cluster: &Cluster) -> Result<()> {
    kill_nodes(cluster, &ALL_NODES).await?;
    for local in &cluster.nodes[..QUORUM.len()] {
        copy_directory(&local.directory, &get_backup_path(local))?;
    }
    start_nodes(cluster, &QUORUM).await?;
    cluster.commit_transfers(0..1).await?;
    kill_nodes(cluster, &QUORUM).await?;
    for local in &cluster.nodes[..QUORUM.len()] {
        std::fs::remove_dir_all(&local.directory)?;
        std::fs::rename(get_backup_path(local), &local.directory)?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_killed_quorum_resumes_without_a_confirmation() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let commit = cluster.commit_transfers(0..1).await?[0].clone();
    kill_nodes(&cluster, &ALL_NODES).await?;
    start_nodes(&cluster, &QUORUM).await?;
    let status = cluster.get_node(0).get_status().await?;
    assert_eq!(status.record_freshness, Some(RecordFreshness::Witnessed));
    assert!(cluster.commit_transfers(1..2).await?[0].position > commit.position);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_power_loss_the_chain_names_the_missing_confirmations_and_resumes_with_a_quorum()
-> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let commit = cluster.commit_transfers(0..1).await?[0].clone();
    kill_nodes(&cluster, &ALL_NODES).await?;
    cluster.nodes.iter().try_for_each(|local| cluster.local.remove_witness(local))?;
    start_nodes(&cluster, &ALL_NODES).await?;

    // A confirmation ends with its run.
    confirm_node(&cluster.nodes[2]).await?;
    kill_nodes(&cluster, &[2]).await?;
    start_nodes(&cluster, &[2]).await?;
    confirm_node(&cluster.nodes[0]).await?;
    confirm_node(&cluster.nodes[1]).await?;
    assert_nodes_wait(&cluster, &[2, 3], Recovery::AwaitingNonceOrConfirmation).await?;

    let status = wait_for_status(&cluster.nodes[0], |status| {
        let validators = status.missing_validators.iter();
        validators.filter(|missing| missing.reason == AbsenceReason::AwaitingConfirmation).count()
            == 2
    })
    .await?;
    assert_eq!(status.recovery, Recovery::AwaitingNonceOrQuorum);
    let warning = status.warnings.iter().find(|text| text.contains("these validators wait for"));
    let warning = warning.context("no warning names the validators")?;
    let is_named = |index: usize| warning.contains(&cluster.nodes[index].node.peer_address);
    assert_eq!(ALL_NODES.map(is_named), [false, false, true, true], "{warning}");
    let log = std::fs::read_to_string(cluster.nodes[3].get_log_path())?;
    assert!(log.contains("wait for `handoff confirm-intact`"), "{log}");

    confirm_node(&cluster.nodes[2]).await?;
    assert!(cluster.commit_transfers(1..2).await?[0].position > commit.position);
    wait_for_status(&cluster.nodes[3], |status| status.is_ready).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_confirmed_quorum_that_waits_for_one_validator_calls_only_that_one_missing() -> Result<()>
{
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    kill_nodes(&cluster, &ALL_NODES).await?;
    cluster.nodes.iter().try_for_each(|local| cluster.local.remove_witness(local))?;
    start_nodes(&cluster, &QUORUM).await?;
    for index in QUORUM {
        confirm_node(&cluster.nodes[index]).await?;
    }
    let expected = "1 validator is missing, with 25.0% of the stake (1000 of 4000). \
        The validators that have restarted hold 75.0%";
    let node = cluster.get_node(0);
    wait_until(async || {
        node.check_readiness().await.is_err_and(|error| error.to_string().contains(expected))
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_quorum_of_restored_machines_does_not_resume_by_itself() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    roll_back_quorum(&cluster).await?;
    QUORUM.iter().try_for_each(|index| cluster.local.remove_witness(&cluster.nodes[*index]))?;
    start_nodes(&cluster, &ALL_NODES).await?;
    assert_nodes_wait(&cluster, &QUORUM, Recovery::AwaitingNonceOrConfirmation).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_record_behind_its_witness_cannot_be_confirmed() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    roll_back_quorum(&cluster).await?;
    start_nodes(&cluster, &QUORUM).await?;
    assert_failure(&cluster.nodes[0].directory, "confirm-intact", 5, "only a committed nonce")
        .await?;
    assert_nodes_wait(&cluster, &QUORUM, Recovery::AwaitingNonce).await
}

/// The copies are in a later epoch than the recovered chain, so only their generation is lower.
#[tokio::test(flavor = "multi_thread")]
async fn a_quorum_on_copies_of_a_discarded_history_does_not_resume() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    // Each recovery with a loss causes one handoff.
    let recover_until = async |epoch, nonce| {
        let plan = plan_recovery(&cluster, &[]).await?;
        resume_chain(&cluster, &format!("{} --accept-loss", format_apply_command(&plan))).await?;
        cluster.wait_for_epoch(epoch).await?;
        cluster.commit_transfers(nonce..nonce + 1).await?;
        cluster.local.stop_nodes().await
    };
    back_up_nodes(&cluster).await?;
    recover_until(Epoch(1), 0).await?;
    recover_until(Epoch(2), 1).await?;
    for local in &cluster.nodes {
        copy_directory(&local.data_directory, &get_backup_path(local))?;
    }
    restore_backups(&cluster.nodes)?;
    recover_until(Epoch(1), 2).await?;

    // Like `rsync --delete`, this keeps the directory that the witness names.
    for local in &cluster.nodes {
        for entry in std::fs::read_dir(&local.data_directory)? {
            let path = entry?.path();
            std::fs::remove_dir_all(&path).or_else(|_| std::fs::remove_file(&path))?;
        }
        copy_directory(&get_backup_path(local), &local.data_directory)?;
    }
    start_nodes(&cluster, &QUORUM).await?;
    assert_nodes_wait(&cluster, &QUORUM, Recovery::AwaitingNonce).await?;
    let arguments = "recover report --intact --output report.json";
    assert_failure(&cluster.nodes[3].directory, arguments, 3, "witness shows a rollback").await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_exact_copy_of_a_data_directory_has_no_witness() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    kill_nodes(&cluster, &ALL_NODES).await?;
    let (local, copy) = (&cluster.nodes[0], cluster.directory.path().join("copy"));
    copy_directory(&local.data_directory, &copy)?;
    for (directory, expected) in
        [(&copy, RecordFreshness::Unknown), (&local.data_directory, RecordFreshness::Witnessed)]
    {
        edit_config(local, |config| config.data_directory = directory.clone())?;
        start_nodes(&cluster, &[0]).await?;
        assert_eq!(cluster.get_node(0).get_status().await?.record_freshness, Some(expected));
        kill_nodes(&cluster, &[0]).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_vm_generation_stops_the_node_and_counts_as_a_restore() -> Result<()> {
    let set_file = |config: &mut Config| config.vm_generation_file = Some("generation".into());
    let cluster = Cluster::start_with_config(LONG_EPOCH_MS, set_file).await?;
    let local = &cluster.nodes[0];
    std::fs::write(local.directory.join("generation"), "2")?;
    let process = local.take_process().context("the node is stopped")?;
    assert!(!tokio::time::timeout(TIMEOUT, process.wait_for_exit()).await??.success());
    kill_nodes(&cluster, &[1]).await?;
    start_nodes(&cluster, &[0]).await?;
    assert_eq!(cluster.get_node(0).get_status().await?.recovery, Recovery::AwaitingNonce);
    start_nodes(&cluster, &[1]).await?;
    wait_for_status(local, |status| status.is_ready).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_resumes_a_stopped_chain_after_a_start_with_another_key_file() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    kill_nodes(&cluster, &ALL_NODES).await?;
    let local = &cluster.nodes[0];
    let (key_file, saved_file) = (local.directory.join("node.key"), local.directory.join("saved"));
    std::fs::rename(&key_file, &saved_file)?;
    std::fs::copy(cluster.nodes[3].directory.join("node.key"), &key_file)?;
    assert_failure(&local.directory, "node", 1, "the key file lacks the identity key").await?;
    std::fs::rename(&saved_file, &key_file)?;
    start_nodes(&cluster, &QUORUM).await?;
    cluster.commit_transfers(0..1).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_observer_does_not_run_with_the_key_of_a_validator() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    kill_nodes(&cluster, &ALL_NODES).await?;
    let local = &cluster.nodes[0];
    edit_config(local, |config| config.role = Role::Observer)?;
    assert_failure(&local.directory, "node", 1, "role is \"observer\"").await?;
    edit_config(local, |config| config.role = Role::Validator)?;
    start_nodes(&cluster, &QUORUM).await?;
    cluster.commit_transfers(0..1).await.map(drop)
}

/// Runs the signer of node 0 in this process, with the boot id of another machine.
fn spawn_distant_signer(cluster: &Cluster, signer: &LocalSigner) -> Result<JoinHandle<io::Error>> {
    let config = Config::read(&signer.directory.join(CONFIG_FILE))?;
    let (files, genesis_hash) = (config.get_signer_config(), cluster.get_genesis_hash());
    let record = RecordFile::open(&files.record_file, genesis_hash)?;
    let seeds = KeyFile::read(&config.key_file)?.seeds;
    let service = SigningService::new(&read_genesis(&config.genesis_file)?.spec, record, &seeds);
    service.set_boot_id("another machine".into());
    let key = ConnectionKeyFile::unlock(
        &files.connection_key_file,
        &mut config.build_passphrase_source(),
    )?;
    let credentials = Credentials::new(key.derive_signing_key(), genesis_hash)?;
    let listener = handoff_network::bind_listener(signer.address)?;
    Ok(tokio::spawn(serve_nodes(listener, credentials, Arc::new(service))))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_remote_signer_is_a_witness_only_on_another_machine() -> Result<()> {
    let cluster = Cluster::create(LONG_EPOCH_MS, |_| {})?;
    let _task = spawn_distant_signer(&cluster, cluster.local.add_signer(&cluster.nodes[0])?)?;
    cluster.local.add_signer(&cluster.nodes[1])?.start_process().await?;
    start_nodes(&cluster, &QUORUM).await?;
    cluster.commit_transfers(0..1).await?;
    // On a stopped chain, no vote is between a node's record and its signer's.
    kill_nodes(&cluster, &[2]).await?;
    wait_for_status(&cluster.nodes[0], |status| status.chain_stopped_for_ms.is_some()).await?;
    kill_nodes(&cluster, &[0, 1]).await?;
    cluster.nodes[..2].iter().try_for_each(|local| cluster.local.remove_witness(local))?;
    start_nodes(&cluster, &QUORUM).await?;
    for (index, expected) in [(0, RecordFreshness::Witnessed), (1, RecordFreshness::Unknown)] {
        assert_eq!(cluster.get_node(index).get_status().await?.record_freshness, Some(expected));
    }
    confirm_node(&cluster.nodes[1]).await?;
    cluster.commit_transfers(1..2).await.map(drop)
}
