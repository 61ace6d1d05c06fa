//! Commands and edits that change the files of a node, and `config check`.

use std::fs;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{MetadataExt, chown};
use std::os::unix::net::UnixStream;

use anyhow::{Context, Result};
use handoff_client::sign_action;
use handoff_devnet::{CONFIG_FILE, Signal};
use handoff_node::files::{Config, KeyFile, Seed, WriteMode};
use handoff_signer::OnlineKeys;
use handoff_types::{Action, Epoch, Outcome, Parameters, Randomness};

use crate::cluster::{
    Cluster, KEYS, LONG_EPOCH_MS, SHORT_EPOCH_MS, TIMEOUT, retry_request, sign_transfer, wait_until,
};
use crate::command::{assert_failure, build_command, run_command};
use crate::health::wait_for_status;
use crate::mock_peer::start_mock_peer;

#[tokio::test]
async fn root_leaves_the_files_of_a_node_to_its_user() -> Result<()> {
    const NODE_USER: u32 = 54_321;
    if !rustix::process::geteuid().is_root() {
        eprintln!("skipped: only root can write the files of another user");
        return Ok(());
    }
    let directory = tempfile::tempdir()?;
    let path = directory.path();
    let get_owner =
        |name: &str| fs::metadata(path.join(name)).map(|metadata| (metadata.uid(), metadata.gid()));
    // A replaced file keeps its owner, also in a directory of root.
    run_command(path, "config init", 0).await?;
    run_command(path, "keys generate", 0).await?;
    chown(path.join("node.key"), Some(NODE_USER), Some(NODE_USER))?;
    run_command(path, "keys add", 0).await?;
    assert_eq!(get_owner("node.key")?, (NODE_USER, NODE_USER));
    assert_eq!(fs::metadata(path.join("node.key"))?.mode() & 0o777, 0o600);

    chown(path, Some(NODE_USER), Some(NODE_USER))?;
    run_command(path, "config init --config new/config.toml", 0).await?;
    run_command(path, "keys generate --config new/config.toml", 0).await?;
    let mut pending_paths = vec![path.join("new")];
    while let Some(created) = pending_paths.pop() {
        assert_eq!(created.metadata()?.uid(), NODE_USER, "{}", created.display());
        pending_paths
            .extend(created.read_dir().into_iter().flatten().flatten().map(|entry| entry.path()));
    }
    // The node's user must not gain the key that controls the stake.
    run_command(path, "keys generate-owner --output owner.key", 0).await?;
    assert_eq!(get_owner("owner.key")?.0, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_validator_refuses_to_drop_its_current_key() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let directory = &cluster.nodes[0].directory;
    let key_file = Config::read(&directory.join(CONFIG_FILE))?.key_file;
    KeyFile { seeds: vec![Seed::generate()] }.write(&key_file, WriteMode::Replace)?;
    let has_logged = async || {
        fs::read_to_string(directory.join("node.log")).is_ok_and(|log| log.contains("lacks a key"))
    };
    wait_until(has_logged).await?;
    // A node looks up its key at the start of each epoch.
    let epoch = cluster.get_node(0).get_status().await?.local_epoch;
    cluster.wait_for_epoch(epoch.next().next()).await?;
    // Without node 1, a quorum needs the vote of node 0.
    cluster.send_signal(&[1], Signal::STOP)?;
    let (node, transfer) = (cluster.get_node(0), sign_transfer(0, 1, 200_000));
    retry_request(async || node.submit_transaction(&transfer).await).await?;
    let status = node.get_status().await?;
    assert_eq!(
        (status.validator, status.has_retired),
        (Some(cluster.nodes[0].node.account), false)
    );
    cluster.send_signal(&[1], Signal::CONT)
}

#[tokio::test(flavor = "multi_thread")]
async fn config_check_fails_when_the_node_would() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let directory = &cluster.nodes[0].directory;
    run_command(directory, "config check", 0).await?;
    cluster.nodes[0].take_process().context("the node is running")?.terminate(TIMEOUT).await?;

    let config = Config::read(&directory.join(CONFIG_FILE))?;
    let mut genesis: serde_json::Value = serde_json::from_slice(&fs::read(&config.genesis_file)?)?;
    genesis["spec"]["created_at_ms"] = 1.into();
    fs::write(directory.join("other.json"), genesis.to_string())?;
    fs::write(directory.join("other.csv"), format!("{},1", "ab".repeat(32)))?;
    let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
    let unused = Config { data_directory: "unused".into(), ..config.clone() };
    let cases = [
        (Config { genesis_file: "other.json".into(), ..config.clone() }, 3, "belongs to genesis"),
        (
            Config { data_directory: "other.csv/data".into(), ..config.clone() },
            3,
            "not a directory",
        ),
        (Config { api_address: listener.local_addr()?, ..config.clone() }, 1, "api_address"),
        (Config { balances_file: "absent.csv".into(), ..config.clone() }, 3, "absent.csv"),
        (Config { balances_file: "other.csv".into(), ..unused.clone() }, 3, "other.csv"),
        (Config { genesis_file: "other.json".into(), ..unused }, 3, "transcript is invalid"),
    ];
    for (changed, expected_code, expected_text) in cases {
        changed.write(&directory.join("changed.toml"), WriteMode::Replace)?;
        let arguments = "config check --config changed.toml";
        assert_failure(directory, arguments, expected_code, expected_text).await?;
        assert!(!directory.join("unused").exists());
        let mut node = build_command(directory, "node --config changed.toml");
        let output = tokio::time::timeout(TIMEOUT, node.kill_on_drop(true).output()).await??;
        assert!(!output.status.success(), "{expected_text}");
        fs::remove_dir_all(directory.join("unused")).ok();
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn config_check_refuses_a_genesis_validator_with_only_its_key_file() -> Result<()> {
    let cluster = Cluster::create(LONG_EPOCH_MS, |_| {})?;
    let (directory, data_directory) =
        (&cluster.nodes[0].directory, &cluster.nodes[0].data_directory);
    run_command(directory, "config check", 0).await?;
    fs::remove_dir_all(data_directory)?;
    assert_failure(directory, "config check", 3, "has no safety record").await?;
    run_command(directory, "config check --restored", 0).await?;
    // Any other node needs no record.
    let key_file = Config::read(&directory.join(CONFIG_FILE))?.key_file;
    KeyFile { seeds: vec![Seed::generate()] }.write(&key_file, WriteMode::Replace)?;
    run_command(directory, "config check", 0).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn config_check_ignores_the_entries_of_the_file_system() -> Result<()> {
    let cluster = Cluster::create(LONG_EPOCH_MS, |_| {})?;
    let local = &cluster.nodes[0];
    for (name, expected_code) in [("lost+found", 0), (".snapshot", 0), ("participation-v1", 3)] {
        // A link to itself is inaccessible even to root.
        std::os::unix::fs::symlink(name, local.data_directory.join(name))?;
        run_command(&local.directory, "config check", expected_code).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_failed_node_exits_although_its_standard_error_is_blocked() -> Result<()> {
    let (directory, (mut writer, _reader)) = (tempfile::tempdir()?, UnixStream::pair()?);
    writer.set_nonblocking(true)?;
    while writer.write(&[0; 4096]).is_ok() {}
    writer.set_nonblocking(false)?;
    let mut command = build_command(directory.path(), "node --config absent.toml");
    let status = command.stderr(OwnedFd::from(writer)).kill_on_drop(true).status();
    assert_eq!(tokio::time::timeout(TIMEOUT, status).await??.code(), Some(3));
    Ok(())
}

/// Returns whether node 0 drops a key that leaves its key file just after a rotation has named it.
async fn detect_dropped_pending_key() -> Result<bool> {
    let parameters = Parameters { checkpoint_interval_ms: 60_000, ..Parameters::default() };
    let cluster = Cluster::start_with_parameters(parameters).await?;
    cluster.wait_for_epoch(Epoch(0)).await?;
    let (local, observer) = (&cluster.nodes[0], start_mock_peer(&cluster, 9)?);
    let path = Config::read(&local.directory.join(CONFIG_FILE))?.key_file;
    let replace_second_key = async |byte: u8| {
        let mut key_file = KeyFile::read(&path)?;
        key_file.seeds.truncate(1);
        key_file.seeds.push(Seed::from_bytes([byte; 32]));
        key_file.write(&path, WriteMode::Replace)?;
        let keys = OnlineKeys::from_seed(&[byte; 32]);
        wait_until(async || observer.find_peer(&keys.public.identity_key).is_some()).await?;
        anyhow::Ok(keys)
    };
    // A checkpoint between a rotation and the reload protects that key, so there are three attempts.
    for attempt in 1..=3 {
        let pending_keys = replace_second_key(2 * attempt).await?;
        let (chain_id, randomness) = (&cluster.local.network.chain_id, &mut Randomness::from_os());
        let keys = Box::new(pending_keys.prove_keys(chain_id, &local.node.account, randomness));
        let rotation = sign_action(
            chain_id,
            &KEYS.derive_owner_key(0),
            Action::RotateKeys { keys },
            randomness,
        );
        let outcome = cluster.client.submit_transaction(&rotation).await?.get_outcome();
        assert_eq!(outcome, Outcome::StakeChanged { effective_epoch: Epoch(1) });
        wait_for_status(cluster.get_node(0), |status| status.log_size == u64::from(attempt))
            .await?;
        replace_second_key(2 * attempt + 1).await?;
        if observer.find_peer(&pending_keys.public.identity_key).is_none() {
            return Ok(true);
        }
    }
    Ok(false)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_validator_refuses_to_drop_a_key_that_became_pending_after_the_last_checkpoint() {
    let is_dropped = detect_dropped_pending_key().await.expect("the set-up succeeds");
    assert!(!is_dropped, "the node has dropped a key of the pending set");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_stops_while_a_read_of_its_key_file_hangs() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let local = &cluster.nodes[0];
    let key_file = Config::read(&local.directory.join(CONFIG_FILE))?.key_file;
    let pipe = local.directory.join("pipe");
    assert!(tokio::process::Command::new("mkfifo").arg(&pipe).status().await?.success());
    fs::rename(pipe, &key_file)?;
    // A writer can open the pipe once the node has, and then keeps the node's read from returning.
    let mut writer = None;
    wait_until(async || {
        writer = tokio::net::unix::pipe::OpenOptions::new().open_sender(&key_file).ok();
        writer.is_some()
    })
    .await?;
    let status = local.take_process().context("the node is stopped")?.terminate(TIMEOUT).await?;
    assert!(status.success(), "{status}");
    Ok(())
}

/// A key without its marker could not resume a stopped chain.
#[tokio::test]
async fn keys_add_changes_no_key_if_it_cannot_write_the_data_directory() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let path = directory.path();
    run_command(path, "config init", 0).await?;
    run_command(path, "keys generate", 0).await?;
    let (expected, markers) = (fs::read(path.join("node.key"))?, path.join("data/generated_keys"));
    fs::write(&markers, "")?;
    assert_failure(path, "keys add", 3, "no key was added").await?;
    assert!(fs::read(path.join("node.key"))? == expected);
    fs::remove_file(markers)?;
    run_command(path, "keys add", 0).await.map(drop)
}

#[tokio::test]
async fn systemd_restarts_a_node_whose_key_file_is_not_mounted_yet() -> Result<()> {
    let cluster = Cluster::create(LONG_EPOCH_MS, |config| config.key_file = "keys/key".into())?;
    assert_failure(&cluster.nodes[0].directory, "node", 3, "keys/key").await?;
    for name in ["handoff.service", "handoff-signer.service"] {
        let unit =
            fs::read_to_string(format!("{}/../../deploy/{name}", env!("CARGO_MANIFEST_DIR")))?;
        let codes = unit.lines().filter_map(|line| line.strip_prefix("RestartPreventExitStatus="));
        assert!(codes.flat_map(str::split_whitespace).all(|code| code != "3"), "{name}");
    }
    Ok(())
}
