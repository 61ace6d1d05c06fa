//! When a node claims to be ready, retired and removable.

use std::fs::{Permissions, set_permissions};
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use anyhow::{Context, Result};
use handoff_client::NodeClient;
use handoff_client::api::{ErrorCode, Recovery, Status};
use handoff_devnet::{CONFIG_FILE, NodePool, Process};
use handoff_node::files::{Config, KeyFile, Seed, WriteMode};
use handoff_storage::{JournalRecord, OsDisk, Storage};
use handoff_types::{Action, Epoch, Parameters, Randomness, Stake};

use crate::cluster::{
    Cluster, KEYS, LONG_EPOCH_MS, SHORT_EPOCH_MS, TIMEOUT, get_error_code, wait_until,
};

pub async fn wait_for_status(
    node: &NodeClient,
    is_match: impl Fn(&Status) -> bool,
) -> Result<Status> {
    let mut status = None;
    wait_until(async || {
        status = node.get_status().await.ok();
        status.as_ref().is_some_and(&is_match)
    })
    .await
    .with_context(|| format!("{status:#?}"))?;
    status.context("the node has responded")
}

pub fn has_warning(status: &Status, text: &str) -> bool {
    status.warnings.iter().any(|warning| warning.contains(text))
}

/// Waits until node 0 follows the chain and names `reason`, and asserts that it claims no health.
async fn assert_unhealthy(cluster: &Cluster, reason: &str) -> Result<()> {
    let node = cluster.get_node(0);
    wait_until(async || {
        let Ok(status) = node.get_status().await else { return false };
        assert!(!status.has_retired && !status.is_disk_removable);
        status.checkpoint_epoch.is_some()
            && status.not_ready_reason.is_some_and(|text| text.contains(reason))
            && node.get_current_epoch().await.is_ok()
    })
    .await?;
    let status = node.get_status().await?;
    assert!(!status.is_ready && !status.has_retired && !status.is_disk_removable);
    assert_eq!(get_error_code(node.check_readiness().await), Some(ErrorCode::Stale));
    let metrics = cluster.send_request("GET /metrics", b"").await?.body;
    assert!(metrics.contains("\nhandoff_is_ready 0"), "{metrics}");
    Ok(())
}

/// Requires that node 0 refuses its key file, and then starts it with `--restored`.
async fn restart_without_key(cluster: &Cluster) -> Result<Process> {
    let local = &cluster.nodes[0];
    crate::command::assert_failure(&local.directory, "node", 1, "the key file lacks").await?;
    let command = [&local.command[..], &["--restored".into()]].concat();
    Process::spawn(&command, &local.get_log_path()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_without_usable_keys_is_neither_ready_nor_retired() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (local, node) = (&cluster.nodes[0], cluster.get_node(0));
    let path = Config::read(&local.directory.join(CONFIG_FILE))?.key_file;
    let keys = KeyFile::read(&path)?;

    set_permissions(&path, Permissions::from_mode(0o644))?;
    assert_unhealthy(&cluster, "the key file is unusable").await?;
    set_permissions(&path, Permissions::from_mode(0o600))?;
    wait_until(async || node.check_readiness().await.is_ok()).await?;

    KeyFile { seeds: vec![Seed::generate()] }.write(&path, WriteMode::Replace)?;
    assert_unhealthy(&cluster, "is still in the set").await?;
    local.take_process().context("the node is stopped")?.terminate(TIMEOUT).await?;
    let _process = restart_without_key(&cluster).await?;
    assert_unhealthy(&cluster, "is still in the set").await?;

    keys.write(&path, WriteMode::Replace)?;
    wait_until(async || {
        node.get_status().await.is_ok_and(|status| status.is_ready && status.validator.is_some())
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_on_a_copy_of_a_stopped_validators_directory_is_ready() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (local, node) = (&cluster.nodes[0], cluster.get_node(0));
    let config = Config::read(&local.directory.join(CONFIG_FILE))?;
    wait_until(async || config.data_directory.join("journal/validator").exists()).await?;
    local.take_process().context("the node is stopped")?.terminate(TIMEOUT).await?;
    KeyFile { seeds: vec![Seed::generate()] }.write(&config.key_file, WriteMode::Replace)?;
    crate::command::assert_failure(&local.directory, "node", 1, "set role = \"observer\"").await?;
    let config = Config { role: handoff_node::files::Role::Observer, ..config };
    config.write(&local.directory.join(CONFIG_FILE), WriteMode::Replace)?;
    local.start_process().await?;
    let is_settled = |status: &Status| {
        status.is_ready
            || status.not_ready_reason.iter().any(|reason| reason.contains("ran validator"))
    };
    let status = wait_for_status(node, is_settled).await?;
    assert!(status.is_ready, "the node reports the source's key as its own");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_validator_with_a_key_file_from_before_a_rotation_is_not_ready() -> Result<()> {
    check_restore_of_old_key_file(false).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_validator_with_a_key_file_older_than_its_disk_is_not_ready() -> Result<()> {
    check_restore_of_old_key_file(true).await
}

/// Rotates the keys of node 0 and stops it. Returns its key files from before and after the rotation.
async fn rotate_keys_and_stop_node(cluster: &Cluster) -> Result<(KeyFile, KeyFile)> {
    let (local, seed) = (&cluster.nodes[0], Seed::generate());
    let path = Config::read(&local.directory.join(CONFIG_FILE))?.key_file;
    let (old_file, mut new_file) = (KeyFile::read(&path)?, KeyFile::read(&path)?);
    let (chain_id, randomness) = (&cluster.local.network.chain_id, &mut Randomness::from_seed(1));
    let keys = seed.derive_online_keys().prove_keys(chain_id, &local.node.account, randomness);
    new_file.seeds.push(seed);
    new_file.write(&path, WriteMode::Replace)?;
    commit_action(cluster, 0, Action::RotateKeys { keys: Box::new(keys) }).await?;
    let status = wait_for_status(cluster.get_node(0), |status| status.log_size == 1).await?;
    let epoch = Epoch(status.local_epoch.0 + 4);
    wait_for_status(cluster.get_node(0), |status| {
        status.local_epoch >= epoch
            && status.validator.is_some()
            && status.recovery == Recovery::Recovered
    })
    .await?;
    local.take_process().context("the node is stopped")?.terminate(TIMEOUT).await?;
    Ok((old_file, new_file))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_file_from_before_a_rotation_is_refused_and_the_current_one_resumes() -> Result<()> {
    check_refusal_of_old_key_file(false).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_file_from_before_a_rotation_is_refused_with_a_legacy_record() -> Result<()> {
    check_refusal_of_old_key_file(true).await
}

/// If `is_record_legacy`, the safety record names no keys, like one of release 0.3.0.
async fn check_refusal_of_old_key_file(is_record_legacy: bool) -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let (old_file, new_file) = rotate_keys_and_stop_node(&cluster).await?;
    for other in &cluster.nodes[1..] {
        other.take_process().context("the node is stopped")?.terminate(TIMEOUT).await?;
    }
    let (local, node) = (&cluster.nodes[0], cluster.get_node(0));
    let path = Config::read(&local.directory.join(CONFIG_FILE))?.key_file;
    if is_record_legacy {
        let (storage, recovered) = Storage::open(Arc::new(OsDisk::open(&local.data_directory)?))?;
        let mut record = recovered.safety.context("the journal has no safety record")?;
        record.covered_keys = None;
        storage.journal.append(&JournalRecord::Safety(record))?;
        storage.journal.sync()?;
    }
    old_file.write(&path, WriteMode::Replace)?;
    let process = Process::spawn(&local.command, &local.get_log_path()).await?;
    wait_until(async || process.get_exit_status().is_some() || node.get_status().await.is_ok())
        .await?;
    assert_eq!(process.get_exit_status().and_then(|status| status.code()), Some(1));
    let identity_key = new_file.derive_keyring().iter_identities().last().context("no key")?;
    let log = std::fs::read_to_string(local.get_log_path())?;
    let expected = match is_record_legacy {
        true => "lacks the key that has voted".to_owned(),
        false => format!("lacks the identity key {identity_key}"),
    };
    assert!(log.contains(&expected), "{log}");

    new_file.write(&path, WriteMode::Replace)?;
    local.start_process().await?;
    let status = wait_for_status(node, |status| status.validator.is_some()).await?;
    assert_eq!(status.recovery, Recovery::AwaitingNonceOrQuorum);
    for other in &cluster.nodes[1..] {
        other.start_process().await?;
    }
    wait_for_status(node, |status| status.is_ready).await.map(drop)
}

/// If `is_disk_replaced`, the data directory has never been used with the old key.
async fn check_restore_of_old_key_file(is_disk_replaced: bool) -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let (old_file, mut new_file) = rotate_keys_and_stop_node(&cluster).await?;
    let local = &cluster.nodes[0];
    let path = Config::read(&local.directory.join(CONFIG_FILE))?.key_file;
    if is_disk_replaced {
        new_file.seeds.drain(..old_file.seeds.len());
        new_file.write(&path, WriteMode::Replace)?;
        let data_directory = Config::read(&local.directory.join(CONFIG_FILE))?.data_directory;
        std::fs::remove_dir_all(&data_directory)?;
        local.start_process().await?;
        wait_for_status(cluster.get_node(0), |status| status.is_ready).await?;
        wait_until(async || data_directory.join("journal/validator").exists()).await?;
        local.take_process().context("the node is stopped")?.terminate(TIMEOUT).await?;
    }

    old_file.write(&path, WriteMode::Replace)?;
    let command = [&local.command[..], &["--restored".into()]].concat();
    let process = Process::spawn(&command, &local.get_log_path()).await?;
    assert_unhealthy(&cluster, "is still in the set").await?;
    process.terminate(TIMEOUT).await.map(drop)
}

pub async fn commit_action(cluster: &Cluster, owner_index: usize, action: Action) -> Result<()> {
    let (key, chain_id) = (KEYS.derive_owner_key(owner_index), &cluster.local.network.chain_id);
    let transaction =
        handoff_client::sign_action(chain_id, &key, action, &mut Randomness::from_os());
    cluster.client.submit_transaction(&transaction).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_old_node_of_a_validator_that_moved_retires() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let target = cluster.local.acquire_node().await?.context("no node is free")?;
    let (chain_id, account) = (&cluster.local.network.chain_id, cluster.nodes[0].node.account);
    let keys = KEYS.derive_online_keys(target.index).prove_keys(
        chain_id,
        &account,
        &mut Randomness::from_os(),
    );
    commit_action(&cluster, 0, Action::SetAddress { address: target.peer_address.clone() }).await?;
    commit_action(&cluster, 0, Action::RotateKeys { keys: Box::new(keys) }).await?;
    wait_until(async || {
        cluster
            .get_node(0)
            .get_status()
            .await
            .is_ok_and(|status| status.is_ready && status.has_retired)
    })
    .await?;
    wait_until(async || {
        target.client.get_status().await.is_ok_and(|status| status.validator == Some(account))
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_joiner_stops_being_retired_when_its_join_commits() -> Result<()> {
    let parameters = Parameters {
        epoch_duration_ms: LONG_EPOCH_MS,
        checkpoint_interval_ms: 5000,
        ..Parameters::default()
    };
    let cluster = Cluster::start_with_parameters(parameters).await?;
    let joiner = cluster.local.acquire_node().await?.context("no node is free")?;
    let (chain_id, randomness) = (&cluster.local.network.chain_id, &mut Randomness::from_os());
    let owner_key = KEYS.derive_load_key(0);
    let keys = KEYS.derive_online_keys(joiner.index).prove_keys(
        chain_id,
        &owner_key.get_public_key(),
        randomness,
    );
    wait_for_status(&joiner.client, |status| status.has_retired).await?;
    let (keys, address) = (Box::new(keys), joiner.peer_address.clone());
    let action = Action::Join { stake: Stake(1000), keys, address };
    let join = handoff_client::sign_action(chain_id, &owner_key, action, randomness);
    cluster.client.submit_transaction(&join).await?;
    let status =
        wait_for_status(&joiner.client, |status| status.is_ready && status.log_size == 1).await?;
    assert!(!status.has_retired && !status.is_disk_removable);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_misses_its_keys_although_the_owner_changed_while_it_was_stopped() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let (local, account) = (&cluster.nodes[0], cluster.nodes[0].node.account);
    wait_until(async || local.data_directory.join("journal/validator").exists()).await?;
    local.take_process().context("the node is stopped")?.terminate(TIMEOUT).await?;
    let (chain_id, key) = (&cluster.local.network.chain_id, KEYS.derive_load_key(0));
    let owner = key.get_public_key();
    commit_action(&cluster, 0, Action::SetOwner { owner }).await?;
    let action = Action::AcceptOwnership { account };
    let acceptance =
        handoff_client::sign_action(chain_id, &key, action, &mut Randomness::from_os());
    let epoch = Epoch(cluster.client.submit_transaction(&acceptance).await?.epoch.0 + 2);
    wait_for_status(cluster.get_node(1), |status| status.local_epoch >= epoch).await?;

    let path = Config::read(&local.directory.join(CONFIG_FILE))?.key_file;
    KeyFile { seeds: vec![Seed::generate()] }.write(&path, WriteMode::Replace)?;
    let _process = restart_without_key(&cluster).await?;
    assert_unhealthy(&cluster, &format!("{owner}, which is still in the set")).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_misses_its_keys_although_the_owner_and_the_keys_changed_while_it_was_stopped()
-> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let (local, account) = (&cluster.nodes[0], cluster.nodes[0].node.account);
    wait_until(async || local.data_directory.join("journal/validator").exists()).await?;
    local.take_process().context("the node is stopped")?.terminate(TIMEOUT).await?;
    let (chain_id, key) = (&cluster.local.network.chain_id, KEYS.derive_load_key(0));
    let (owner, randomness) = (key.get_public_key(), &mut Randomness::from_seed(1));
    commit_action(&cluster, 0, Action::SetOwner { owner }).await?;
    let keys = Box::new(KEYS.derive_online_keys(9).prove_keys(chain_id, &owner, randomness));
    let mut epoch = Epoch(0);
    for action in [Action::AcceptOwnership { account }, Action::RotateKeys { keys }] {
        let transaction = handoff_client::sign_action(chain_id, &key, action, randomness);
        epoch = Epoch(cluster.client.submit_transaction(&transaction).await?.epoch.0 + 2);
    }
    wait_for_status(cluster.get_node(1), |status| status.local_epoch >= epoch).await?;
    local.start_process().await?;
    let identity_key = KEYS.derive_online_keys(9).public.identity_key;
    let reason = format!("{owner}, which is still in the set, but its identity key {identity_key}");
    assert_unhealthy(&cluster, &reason).await?;
    let epoch = cluster.get_node(1).get_status().await?.local_epoch.next().next();
    wait_for_status(cluster.get_node(0), |status| {
        assert!(!status.has_retired, "the node of a current validator has retired");
        status.local_epoch >= epoch
    })
    .await?;
    assert_unhealthy(&cluster, &reason).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leaver_retires_although_an_absent_joiner_has_copied_its_address() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let (chain_id, key) = (&cluster.local.network.chain_id, KEYS.derive_load_key(0));
    let randomness = &mut Randomness::from_seed(1);
    let keys = KEYS.derive_online_keys(9).prove_keys(chain_id, &key.get_public_key(), randomness);
    let address = cluster.nodes[0].node.peer_address.clone();
    let action = Action::Join { stake: Stake(100), keys: Box::new(keys), address };
    let join = handoff_client::sign_action(chain_id, &key, action, randomness);
    let commit = cluster.client.submit_transaction(&join).await?;
    cluster.wait_for_epoch(commit.effective_epoch.context("the join was rejected")?).await?;
    commit_action(&cluster, 0, Action::Leave {}).await?;
    wait_for_status(cluster.get_node(0), |status| status.has_retired).await.map(drop)
}

/// Delays each `fdatasync` by 6 s while the file `SLOW_SYNC_FLAG` exists.
#[cfg(target_os = "linux")]
const SLOW_SYNC_SOURCE: &str = r#"
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int descriptor) {
    if (access(getenv("SLOW_SYNC_FLAG"), F_OK) == 0) sleep(6);
    return syscall(SYS_fdatasync, descriptor);
}
"#;

/// Restarts node 0 with `library_source` preloaded. Returns the process and its `SLOW_SYNC_FLAG`.
#[cfg(target_os = "linux")]
async fn restart_with_library(
    cluster: &Cluster,
    library_source: &str,
) -> Result<(tokio::process::Child, std::path::PathBuf)> {
    use tokio::process::Command;

    let (local, node) = (&cluster.nodes[0], cluster.get_node(0));
    let [source, library, flag] =
        ["slow.c", "slow.so", "slow"].map(|name| local.directory.join(name));
    std::fs::write(&source, library_source)?;
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-Wall", "-Werror", "-o"]).args([&library, &source]);
    assert!(compiler.status().await?.success());
    local.take_process().context("the node is stopped")?.terminate(TIMEOUT).await?;
    let child = Command::new(&local.command[0])
        .args(&local.command[1..])
        .envs([("LD_PRELOAD", &library), ("SLOW_SYNC_FLAG", &flag)])
        .stderr(std::fs::File::create(local.get_log_path())?)
        .kill_on_drop(true)
        .spawn()?;
    wait_for_status(node, |status| status.is_ready).await?;
    Ok((child, flag))
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_validator_whose_syncs_take_seconds_is_not_ready() -> Result<()> {
    use tokio::time::{Duration, timeout};

    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let node = cluster.get_node(0);
    let (_child, flag) = restart_with_library(&cluster, SLOW_SYNC_SOURCE).await?;
    std::fs::write(&flag, "")?;
    wait_for_status(node, |status| {
        status.not_ready_reason.as_ref().is_some_and(|reason| reason.contains("signs no votes"))
    })
    .await?;
    let readiness =
        timeout(Duration::from_secs(13), wait_for_status(node, |status| status.is_ready)).await;
    assert!(readiness.is_err(), "a late vote has made the node ready");
    std::fs::remove_file(&flag)?;
    wait_for_status(node, |status| status.is_ready).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_displaced_validator_retires_although_the_absent_joiner_names_its_address() -> Result<()>
{
    let parameters = Parameters {
        epoch_duration_ms: SHORT_EPOCH_MS,
        max_validators: 4,
        ..Parameters::default()
    };
    let cluster = Cluster::start_with_parameters(parameters).await?;
    let epoch = cluster.get_node(1).get_status().await?.local_epoch.next().next();
    commit_action(&cluster, 0, Action::SetStake { stake: Stake(500) }).await?;
    cluster.wait_for_epoch(epoch.next()).await?;
    let (chain_id, key) = (&cluster.local.network.chain_id, KEYS.derive_load_key(0));
    let randomness = &mut Randomness::from_seed(1);
    let keys = KEYS.derive_online_keys(9).prove_keys(chain_id, &key.get_public_key(), randomness);
    let address = cluster.nodes[0].node.peer_address.clone();
    let action = Action::Join { stake: Stake(600), keys: Box::new(keys), address };
    let join = handoff_client::sign_action(chain_id, &key, action, randomness);
    let commit = cluster.client.submit_transaction(&join).await?;
    cluster.wait_for_epoch(commit.effective_epoch.context("the join was rejected")?).await?;
    wait_for_status(cluster.get_node(0), |status| status.has_retired).await.map(drop)
}

/// Blocks the syncs of `blobs/` while the file `SLOW_SYNC_FLAG` exists.
#[cfg(target_os = "linux")]
const BLOCKED_BLOB_SYNC_SOURCE: &str = r#"
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int descriptor) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    int is_blob = readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/blobs");
    while (is_blob && access(getenv("SLOW_SYNC_FLAG"), F_OK) == 0) usleep(10000);
    return syscall(SYS_fsync, descriptor);
}
"#;

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_a_slow_disk_serves_an_ended_epoch_without_a_barrier() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let node = cluster.get_node(0);
    let (_child, flag) = restart_with_library(&cluster, BLOCKED_BLOB_SYNC_SOURCE).await?;
    std::fs::write(&flag, "")?;
    for owner_index in 0..4 {
        let proposal = handoff_types::Proposal::FreezeNow { epoch: Epoch(0) }.into();
        let (key, chain_id) = (KEYS.derive_owner_key(owner_index), &cluster.local.network.chain_id);
        let (vote, randomness) = (Action::Vote { proposal }, &mut Randomness::from_os());
        let vote = handoff_client::sign_action(chain_id, &key, vote, randomness);
        cluster.client.submit_transaction(&vote).await?;
    }
    wait_for_status(node, |status| status.local_epoch == Epoch(1)).await?;
    for local in &cluster.nodes[1..] {
        local.take_process().context("the node is stopped")?.terminate(TIMEOUT).await?;
    }
    assert!(node.get_epoch(Epoch(0)).await?.end_timestamp_ms.is_some());
    assert_eq!(node.get_weights(Epoch(1)).await?.epoch, Epoch(1));
    assert_eq!(get_error_code(node.get_epoch(Epoch(1)).await), Some(ErrorCode::Stale));
    let page = cluster.send_request("GET /v1/handoffs", b"").await?.parse_json()?;
    assert_eq!(page["handoffs"].as_array().map(Vec::len), Some(1));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn epoch_0_has_no_start_time_on_a_node_without_its_first_block() -> Result<()> {
    let cluster = Cluster::create(LONG_EPOCH_MS, |_| {})?;
    let node = cluster.get_node(0);
    cluster.nodes[0].start_process().await?;
    wait_for_status(node, |_| true).await?;
    let mut expected: serde_json::Value = node.get_json("/v1/epochs/0/start").await?;
    assert_eq!(expected.get("start_timestamp_ms"), Some(&serde_json::Value::Null));
    for local in &cluster.nodes[1..] {
        local.start_process().await?;
    }
    let status = wait_for_status(node, |status| status.is_ready).await?;
    expected["start_timestamp_ms"] = status.epoch_start_timestamp_ms.into();
    assert_eq!(node.get_json::<serde_json::Value>("/v1/epochs/0/start").await?, expected);
    Ok(())
}

/// Discards the data of `sendmsg`, which only peer connections use, while the file `SLOW_SYNC_FLAG` exists.
#[cfg(target_os = "linux")]
const OUTBOUND_LOSS_SOURCE: &str = r#"
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t sendmsg(int descriptor, const struct msghdr *message, int flags) {
    if (access(getenv("SLOW_SYNC_FLAG"), F_OK) == 0) return message->msg_iov->iov_len;
    return syscall(SYS_sendmsg, descriptor, message, flags);
}
"#;

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn an_unwaited_submission_of_an_unknown_sender_waits_for_one_barrier_timeout() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (_child, flag) = restart_with_library(&cluster, OUTBOUND_LOSS_SOURCE).await?;
    let (key, chain_id) = (KEYS.derive_owner_key(1000), &cluster.local.network.chain_id);
    let leave =
        handoff_client::sign_action(chain_id, &key, Action::Leave {}, &mut Randomness::from_os());
    std::fs::write(&flag, "")?;
    let submission = cluster.get_node(0).enqueue_transaction(&leave);
    let result = tokio::time::timeout(std::time::Duration::from_secs(5), submission).await?;
    assert_eq!(get_error_code(result), Some(ErrorCode::Stale));
    Ok(())
}
