//! What the nodes report when a validator runs but does not vote, or runs twice.

use anyhow::{Context, Result};
use handoff_client::NodeClient;
use handoff_client::api::{AbsenceReason, Status};
use handoff_devnet::{CONFIG_FILE, PortAllocator, Signal};
use handoff_node::files::{Config, KeyFile, Seed, WriteMode};
use handoff_types::{AccountId, Amount};

use crate::cluster::{Cluster, LONG_EPOCH_MS, TIMEOUT};
use crate::command::build_command;
use crate::health::{has_warning, wait_for_status};

#[tokio::test(flavor = "multi_thread")]
async fn every_node_names_a_validator_whose_signer_is_down() -> Result<()> {
    let cluster = Cluster::create(LONG_EPOCH_MS, |_| {})?;
    let signer = cluster.local.add_signer(&cluster.nodes[0])?;
    cluster.local.start_nodes(TIMEOUT).await?;
    signer.take_process().context("the signer is stopped")?.send_signal(Signal::KILL)?;
    let expected = [(cluster.nodes[0].node.account, AbsenceReason::NotVoting)];
    for index in 0..4 {
        let status = wait_for_status(cluster.get_node(index), |status| {
            let missing = status.missing_validators.iter();
            missing.map(|validator| (validator.account, validator.reason)).eq(expected)
                && has_warning(status, "25.0% of the stake")
                && status.unconfirmed_validators.is_empty()
        })
        .await?;
        assert_eq!(status.missing_stake, Amount(1000));
        assert_eq!(has_warning(&status, "this validator signs no votes"), index == 0);
    }
    signer.start_process().await?;
    wait_for_status(cluster.get_node(1), |status| status.missing_validators.is_empty())
        .await
        .map(drop)
}

const CAUSE: &str = "runs the same identity key";

/// Starts a node with the keys of `config`, and with its own ports and data in `directory`.
fn start_second_process(
    config: Config,
    directory: &std::path::Path,
    ports: &mut PortAllocator,
) -> Result<(tokio::process::Child, NodeClient)> {
    let config = Config {
        listen_address: ports.allocate_address()?,
        api_address: ports.allocate_address()?,
        data_directory: "data".into(),
        vote_counter_file: Some("counter".into()),
        ..config
    };
    config.write(&directory.join(CONFIG_FILE), WriteMode::CreateNew)?;
    let process = build_command(directory, "node").kill_on_drop(true).spawn()?;
    Ok((process, NodeClient::new(&format!("http://{}", config.api_address))?))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_process_with_an_additional_key_follows_the_chain_but_is_not_ready() -> Result<()>
{
    let cluster = Cluster::create(LONG_EPOCH_MS, |_| {})?;
    cluster.local.start_nodes(TIMEOUT).await?;
    let (directory, mut ports) = (tempfile::tempdir()?, PortAllocator::default());
    let mut config = Config::read(&cluster.nodes[0].directory.join(CONFIG_FILE))?;
    let mut key_file = KeyFile::read(&config.key_file)?;
    key_file.seeds.push(handoff_node::files::Seed::generate());
    config.key_file = directory.path().join("node.key");
    key_file.write(&config.key_file, WriteMode::CreateNew)?;
    let (_process, second) = start_second_process(config, directory.path(), &mut ports)?;
    cluster.commit_transfers(0..10).await?;
    wait_for_status(&second, |status| status.log_size == 10 && has_warning(status, CAUSE)).await?;
    let status = second.get_status().await?;
    assert!(status.not_ready_reason.is_some_and(|reason| reason.contains(CAUSE)));
    assert_eq!(status.validator, None);
    Ok(())
}

async fn assert_second_process_is_disabled(cluster: Cluster) -> Result<()> {
    cluster.local.start_nodes(TIMEOUT).await?;
    let (directory, mut ports) = (tempfile::tempdir()?, PortAllocator::default());
    let config = Config::read(&cluster.nodes[0].directory.join(CONFIG_FILE))?;
    let (mut process, second) = start_second_process(config, directory.path(), &mut ports)?;
    let first = cluster.get_node(0);
    wait_for_status(first, |status| status.is_ready && has_warning(status, CAUSE)).await?;
    wait_for_status(&second, |status| has_warning(status, CAUSE)).await?;

    // Without validator 3, every commit needs the votes of the first process.
    cluster.send_signal(&[3], Signal::KILL)?;
    cluster.commit_transfers(0..10).await?;
    let status = second.get_status().await?;
    assert!(status.not_ready_reason.is_some_and(|reason| reason.contains(CAUSE)));
    assert_eq!((status.peer_count, status.log_size), (0, 0));
    process.kill().await?;
    wait_for_status(first, |status| !has_warning(status, CAUSE)).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_process_with_the_key_file_of_a_validator_is_disabled() -> Result<()> {
    assert_second_process_is_disabled(Cluster::create(LONG_EPOCH_MS, |_| {})?).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_process_with_the_signer_of_a_validator_is_a_standby() -> Result<()> {
    let cluster = Cluster::create(LONG_EPOCH_MS, |_| {})?;
    cluster.local.add_signer(&cluster.nodes[0])?;
    cluster.local.start_nodes(TIMEOUT).await?;
    let (directory, mut ports) = (tempfile::tempdir()?, PortAllocator::default());
    let config = Config::read(&cluster.nodes[0].directory.join(CONFIG_FILE))?;
    let (_process, second) = start_second_process(config, directory.path(), &mut ports)?;
    wait_for_status(&second, |status| status.is_ready).await?;

    // Without validator 3, every commit needs the votes of the first process.
    cluster.send_signal(&[3], Signal::KILL)?;
    cluster.commit_transfers(0..10).await?;
    let status = wait_for_status(&second, |status| status.log_size == 10).await?;
    assert_eq!((status.is_standby, status.validator), (true, None));
    let status = cluster.get_node(0).get_status().await?;
    assert!(!status.is_standby && !has_warning(&status, CAUSE), "{status:?}");
    Ok(())
}

fn is_not_voting(status: &Status, account: AccountId) -> bool {
    let mut missing = status.missing_validators.iter();
    missing.any(|validator| {
        (validator.account, validator.reason) == (account, AbsenceReason::NotVoting)
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn the_second_validator_of_one_node_is_missing() -> Result<()> {
    let cluster = Cluster::create(LONG_EPOCH_MS, |_| {})?;
    let [path, second_path] = [0, 3].map(|index| cluster.nodes[index].directory.join("node.key"));
    let seeds = [KeyFile::read(&path)?.seeds, KeyFile::read(&second_path)?.seeds].concat();
    KeyFile { seeds }.write(&path, WriteMode::Replace)?;
    // That witness names the data directory of node 3, so node 0 would need a confirmation.
    cluster.local.remove_witness(&cluster.nodes[3])?;
    for local in &cluster.nodes[..3] {
        local.start_process().await?;
    }
    for index in 0..3 {
        wait_for_status(cluster.get_node(index), |status| {
            is_not_voting(status, cluster.nodes[3].node.account)
                && status.missing_stake == Amount(1000)
        })
        .await?;
    }
    let reason = cluster.get_node(0).get_status().await?.not_ready_reason;
    assert!(reason.is_some_and(|reason| reason.contains("votes for only one validator")));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relayed_validator_without_votes_is_missing_on_a_stopped_chain() -> Result<()> {
    let (cluster, mut ports) = (Cluster::create(LONG_EPOCH_MS, |_| {})?, PortAllocator::default());
    // Nodes 0 and 1 do not listen on their registered addresses, so node 2 relays between them.
    for local in &cluster.nodes[..2] {
        let path = local.directory.join(CONFIG_FILE);
        let config = Config { listen_address: ports.allocate_address()?, ..Config::read(&path)? };
        config.write(&path, WriteMode::Replace)?;
    }
    std::fs::remove_dir_all(&cluster.nodes[1].data_directory)?;
    for local in &cluster.nodes[..3] {
        local.start_process().await?;
    }
    wait_for_status(cluster.get_node(0), |status| {
        status.chain_stopped_for_ms.is_some()
            && is_not_voting(status, cluster.nodes[1].node.account)
    })
    .await
    .map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_whose_signer_refuses_is_missing_on_a_stopped_chain() -> Result<()> {
    let cluster = Cluster::create(LONG_EPOCH_MS, |_| {})?;
    let signer = cluster.local.add_signer(&cluster.nodes[0])?;
    cluster.local.start_nodes(TIMEOUT).await?;
    cluster.send_signal(&[3], Signal::KILL)?;
    signer.take_process().context("the signer is stopped")?.terminate(TIMEOUT).await?;
    let other_keys = KeyFile { seeds: vec![Seed::generate()] };
    other_keys.write(&signer.directory.join("node.key"), WriteMode::Replace)?;
    signer.start_process().await?;
    let account = cluster.nodes[0].node.account;
    wait_for_status(cluster.get_node(0), |status| {
        let reason = status.not_ready_reason.as_deref().unwrap_or_default();
        reason.contains("it refuses to vote") && is_not_voting(status, account)
    })
    .await?;
    wait_for_status(cluster.get_node(1), |status| is_not_voting(status, account)).await.map(drop)
}
