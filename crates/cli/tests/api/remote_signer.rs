//! A validator whose keys are in a remote signer.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result};
use handoff_client::api::Recovery;
use handoff_devnet::{LocalSigner, Signal};
use handoff_node::files::{ConnectionKeyFile, PassphraseSource};
use handoff_remote_signer::{Credentials, LeaseState, RemoteSigner};
use handoff_signer::{ConsensusKeyHolder, PrepareRequest, VoteOutcome, VoteRequest};
use handoff_types::{Certificate, Epoch, Header, Term};

use crate::cluster::{CHAIN_NAME, Cluster, LONG_EPOCH_MS, SHORT_EPOCH_MS, TIMEOUT, wait_until};
use crate::command::{assert_failure, build_command, run_command};
use crate::health::wait_for_status;
use crate::passphrases::{rotate_to_newest_keys, write_secret};

async fn read_metric(cluster: &Cluster, name: &str) -> Result<f64> {
    let metrics = cluster.send_request("GET /metrics", b"").await?.body;
    let value = metrics.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    Ok(value.with_context(|| format!("no metric {name}"))?.parse()?)
}

/// Waits until node 0 has a checkpoint from `count` handoffs after its present epoch.
async fn wait_for_handoffs(cluster: &Cluster, count: u64) -> Result<()> {
    let node = cluster.get_node(0);
    wait_until(async || node.get_status().await.is_ok()).await?;
    let epoch = Epoch(node.get_status().await?.local_epoch.0 + count);
    wait_until(async || {
        node.get_status().await.is_ok_and(|status| status.checkpoint_epoch >= Some(epoch))
    })
    .await
}

async fn wait_for_fault(cluster: &Cluster, expected: &str) -> Result<()> {
    wait_until(async || {
        let status = cluster.get_node(0).get_status().await;
        status.is_ok_and(|status| {
            status.not_ready_reason.is_some_and(|reason| reason.contains(expected))
        })
    })
    .await
}

async fn kill_signer(signer: &LocalSigner) -> Result<()> {
    let process = signer.take_process().context("the signer is stopped")?;
    process.send_signal(Signal::KILL)?;
    process.wait_for_exit().await.map(drop)
}

async fn kill_node(cluster: &Cluster, index: usize) -> Result<()> {
    let process = cluster.nodes[index].take_process().context("the node is stopped")?;
    process.send_signal(Signal::KILL)?;
    process.wait_for_exit().await.map(drop)
}

/// With validator 3 down, every certificate, `Ready` and threshold signature needs the signer.
#[tokio::test(flavor = "multi_thread")]
async fn a_quorum_that_needs_the_signer_survives_its_failures_and_a_rotation() -> Result<()> {
    let cluster = Cluster::create(SHORT_EPOCH_MS, |_| {})?;
    let (local, signer) = (&cluster.nodes[0], cluster.local.add_signer(&cluster.nodes[0])?);
    cluster.local.start_nodes(TIMEOUT).await?;
    assert!(!local.directory.join("node.key").exists());
    kill_node(&cluster, 3).await?;
    wait_for_handoffs(&cluster, 2).await?;
    assert_eq!(read_metric(&cluster, "handoff_signer_is_connected").await?, 1.0);
    assert!(read_metric(&cluster, "handoff_signer_vote_seconds_count").await? > 0.0);
    read_metric(&cluster, "handoff_signer_refusals_total").await?;

    kill_signer(signer).await?;
    wait_for_fault(&cluster, "no connection to").await?;
    assert_eq!(read_metric(&cluster, "handoff_signer_is_connected").await?, 0.0);
    let has_stopped = async || {
        cluster
            .get_node(1)
            .get_status()
            .await
            .is_ok_and(|status| status.chain_stopped_for_ms.is_some())
    };
    wait_until(has_stopped).await?;
    signer.start_process().await?;
    wait_for_handoffs(&cluster, 1).await?;
    cluster.commit_transfers(0..10).await?;

    let process = signer.get_process().context("the signer is stopped")?;
    process.send_signal(Signal::STOP)?;
    wait_for_fault(&cluster, "within 3s").await?;
    process.send_signal(Signal::CONT)?;
    wait_for_handoffs(&cluster, 1).await?;

    // The node starts before its signer.
    cluster.nodes[3].start_process().await?;
    wait_until(async || cluster.get_node(3).check_readiness().await.is_ok()).await?;
    tokio::try_join!(kill_node(&cluster, 0), kill_signer(signer))?;
    local.start_process().await?;
    tokio::time::sleep(Duration::from_millis(500)).await;
    signer.start_process().await?;
    wait_until(async || cluster.get_node(0).check_readiness().await.is_ok()).await?;
    kill_node(&cluster, 3).await?;
    wait_for_handoffs(&cluster, 1).await?;

    assert_failure(&local.directory, "keys add", 3, "the keys are in the signer").await?;
    cluster.nodes[3].start_process().await?;
    run_command(&signer.directory, "keys add", 0).await?;
    rotate_to_newest_keys(&cluster, &signer.directory).await?;
    wait_until(async || {
        let output = build_command(&signer.directory, "keys prune --json").output().await;
        output.is_ok_and(|output| {
            String::from_utf8_lossy(&output.stdout).contains("\"removed_count\":1")
        })
    })
    .await?;
    wait_until(async || cluster.get_node(3).check_readiness().await.is_ok()).await?;
    kill_node(&cluster, 3).await?;
    wait_for_handoffs(&cluster, 2).await?;
    cluster.commit_transfers(10..20).await?;
    cluster.local.check_processes()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chain_of_remote_signers_resumes_after_every_process_is_killed() -> Result<()> {
    let cluster = Cluster::create(SHORT_EPOCH_MS, |_| {})?;
    let signers = cluster.nodes.iter().map(|local| cluster.local.add_signer(local));
    let signers = signers.collect::<Result<Vec<_>>>()?;
    for nonce in 0..3 {
        cluster.local.start_nodes(TIMEOUT).await?;
        wait_for_handoffs(&cluster, 1).await?;
        cluster.commit_transfers(nonce..nonce + 1).await?;
        cluster.send_signal(&[0, 1, 2, 3], Signal::KILL)?;
        for (index, signer) in signers.iter().enumerate() {
            tokio::try_join!(kill_node(&cluster, index), kill_signer(signer))?;
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_node_gets_no_conflicting_signature_from_a_restarted_signer() -> Result<()> {
    let cluster = Cluster::create(LONG_EPOCH_MS, |_| {})?;
    let signer = cluster.local.add_signer(&cluster.nodes[0])?;
    cluster.local.start_nodes(TIMEOUT).await?;
    kill_node(&cluster, 3).await?;
    cluster.commit_transfers(0..1).await?;
    kill_signer(signer).await?;
    wait_for_fault(&cluster, "no connection to").await?;
    signer.start_process().await?;
    cluster.commit_transfers(1..2).await?;

    let genesis_hash = cluster.get_node(0).get_status().await?.genesis_hash.context("no hash")?;
    let source = &mut PassphraseSource::default();
    let key = ConnectionKeyFile::unlock(&signer.directory.join("connection.key"), source)?;
    let credentials = Credentials::new(key.derive_signing_key(), genesis_hash)?;
    let second_node =
        RemoteSigner::start(signer.address.to_string(), credentials, "second".into())?;
    let keyring = second_node.subscribe_keyring().wait_for(Option::is_some).await?.clone();
    let keyring = keyring.context("no keys")?;
    let ConsensusKeyHolder::Remote(voter) = keyring.0[0].get_consensus_key() else {
        anyhow::bail!("expected a remote key");
    };
    let root = Certificate::for_epoch_start(Epoch(0), genesis_hash);
    let fork = Header {
        round: Term(1).get_first_round(),
        parent: root.quorum.clone(),
        ..Header::default()
    };
    let request_conflicting_votes = async || {
        let (path, highest) = (vec![fork.clone()], root.clone());
        let prepare = PrepareRequest { path, highest: highest.clone(), justification: None };
        let vote = voter.request_vote(Epoch(0), VoteRequest::Prepare(prepare.into()));
        let timeout = voter.request_vote(
            Epoch(0),
            VoteRequest::Timeout { term: Term(1), highest, previous: None },
        );
        wait_until(async || vote.get().is_some() && timeout.get().is_some()).await?;
        assert!(matches!(vote.get(), Some(VoteOutcome::NotSigned)));
        anyhow::Ok(timeout)
    };
    // A standby is refused before the signer consults its safety record.
    assert!(matches!(request_conflicting_votes().await?.get(), Some(VoteOutcome::NotSigned)));
    assert_eq!(second_node.get_status().refusal_count, 2);
    cluster.commit_transfers(2..3).await?;

    // Once the second node holds the lease, only that record prevents the signatures.
    kill_node(&cluster, 0).await?;
    let lease = second_node.subscribe_lease();
    wait_until(async || matches!(*lease.borrow(), LeaseState::Active(_))).await?;
    assert!(matches!(request_conflicting_votes().await?.get(), Some(VoteOutcome::Locked(_))));
    assert_eq!(second_node.get_status().refusal_count, 3);
    Ok(())
}

/// These are the steps of `docs/operators/remote-signer.md`.
#[tokio::test(flavor = "multi_thread")]
async fn a_running_validator_moves_its_keys_to_an_encrypted_signer() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    wait_for_handoffs(&cluster, 3).await?;
    let (node_directory, directory) = (&cluster.nodes[0].directory, tempfile::tempdir()?);
    let directory = directory.path();
    let mut ports = handoff_devnet::PortAllocator::default();
    let address = ports.allocate_address()?;
    write_secret(directory, "passphrase", "secret\n")?;
    let init =
        format!("config init --signer-listen-address {address} --passphrase-file passphrase");
    run_command(directory, &init, 0).await?;
    fs::copy(cluster.local.directory.join("genesis.json"), directory.join("genesis.json"))?;
    kill_node(&cluster, 0).await?;
    fs::copy(node_directory.join("node.key"), directory.join("node.key"))?;
    fs::remove_file(node_directory.join("node.key"))?;
    run_command(directory, "keys encrypt node.key --passphrase-file passphrase", 0).await?;
    assert_failure(directory, "signer run", 3, "`handoff signer init` creates it").await?;
    run_command(directory, "signer init", 0).await?;
    assert_failure(directory, "signer init", 3, "already exists").await?;
    for command in ["config check", "node"] {
        assert_failure(directory, command, 3, "has a [signer] table").await?;
    }

    fs::copy(directory.join("connection.key"), node_directory.join("connection.key"))?;
    run_command(directory, "keys encrypt connection.key --passphrase-file passphrase", 0).await?;
    let config = fs::read_to_string(node_directory.join("config.toml"))?;
    let table = format!("[remote_signer]\naddress = \"{address}\"\n");
    fs::write(node_directory.join("config.toml"), config + &table)?;
    assert_failure(node_directory, "config check", 4, "cannot use the signer").await?;
    let _signer = build_command(directory, "signer run").kill_on_drop(true).spawn()?;
    cluster.nodes[0].start_process().await?;
    wait_until(async || cluster.get_node(0).check_readiness().await.is_ok()).await?;
    assert_eq!(run_command(node_directory, "config check", 0).await?["key_count"], 1);
    assert_failure(directory, "signer run", 3, "another signer is using it").await?;
    kill_node(&cluster, 3).await?;
    wait_for_handoffs(&cluster, 2).await?;

    write_secret(directory, "node.key", "{")?;
    wait_for_fault(&cluster, "its key file is unusable").await?;
    wait_for_handoffs(&cluster, 1).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_waits_for_its_signer_is_live_stops_and_remembers_a_restore() -> Result<()> {
    let cluster = Cluster::create(LONG_EPOCH_MS, |_| {})?;
    let (local, signer) = (&cluster.nodes[0], cluster.local.add_signer(&cluster.nodes[0])?);
    let node = cluster.get_node(0);
    let mut process =
        build_command(&local.directory, "node --restored").kill_on_drop(true).spawn()?;
    wait_until(async || node.check_liveness().await.is_ok()).await?;
    let response = cluster.send_request("GET /health/ready", b"").await?;
    assert_eq!(response.status, 503);
    assert!(response.body.contains("waiting for the signer"), "{}", response.body);
    let pid = process.id().and_then(|id| rustix::process::Pid::from_raw(id as i32));
    rustix::process::kill_process(pid.context("the node has exited")?, Signal::TERM)?;
    assert!(tokio::time::timeout(TIMEOUT, process.wait()).await??.success());

    signer.start_process().await?;
    local.start_process().await?;
    assert_eq!(wait_for_status(node, |_| true).await?.recovery, Recovery::AwaitingNonce);
    Ok(())
}

/// Rotates the keys of the stopped node 0 on its signer, and starts it once the quorum needs it.
async fn restart_after_rotation_on_signer() -> Result<Recovery> {
    let cluster = Cluster::create(SHORT_EPOCH_MS, |_| {})?;
    let (local, signer) = (&cluster.nodes[0], cluster.local.add_signer(&cluster.nodes[0])?);
    cluster.local.start_nodes(TIMEOUT).await?;
    local.take_process().context("the node is stopped")?.terminate(TIMEOUT).await?;
    kill_signer(signer).await?;
    run_command(&signer.directory, "keys add", 0).await?;
    signer.start_process().await?;
    let proof_path = local.directory.join("rotation.json").display().to_string();
    let prove = format!("keys prove --account {} --output {proof_path}", local.node.account);
    build_command(&signer.directory, &prove).args(["--chain-name", CHAIN_NAME]).output().await?;
    let urls = [1, 2, 3].map(|index| cluster.get_node(index).get_url()).join(",");
    let hash = cluster.get_genesis_hash();
    let rotate = format!(
        "validator rotate-keys --keys {proof_path} --owner-key owner.key --node {urls} \
         --genesis-hash {hash} --skip-reachability-check"
    );
    let result = run_command(&local.directory, &rotate, 0).await?;
    let epoch = Epoch(result["effective_epoch"].as_u64().context("effective_epoch is missing")?);
    for index in 1..4 {
        wait_for_status(cluster.get_node(index), |status| status.checkpoint_epoch >= Some(epoch))
            .await?;
    }
    kill_node(&cluster, 3).await?;
    local.start_process().await?;
    Ok(wait_for_status(cluster.get_node(0), |status| status.local_epoch >= epoch).await?.recovery)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rotation_on_a_signer_and_one_lost_validator_do_not_stop_the_chain() {
    let recovery = restart_after_rotation_on_signer().await.expect("the set-up succeeds");
    assert_ne!(
        recovery,
        Recovery::AwaitingNonce,
        "an intact validator awaits a nonce that cannot commit without it"
    );
}
