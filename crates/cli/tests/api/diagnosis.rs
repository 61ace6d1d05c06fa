//! What the status, the command and the metrics say about a stopped chain and a late handoff.

use std::fs::File;
use std::io::Write;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use handoff_client::api::{AbsenceReason, MissingValidator, Status};
use handoff_devnet::{GENESIS_FILE, NodePool, Signal};
use handoff_types::{Action, Amount, Randomness, Stake};

use crate::cluster::{Cluster, KEYS, LONG_EPOCH_MS, TIMEOUT, wait_until};
use crate::command::build_command;
use crate::health::commit_action;

async fn wait_for_status(cluster: &Cluster, is_match: impl Fn(&Status) -> bool) -> Result<Status> {
    crate::health::wait_for_status(cluster.get_node(0), is_match).await
}

/// Whether `actual` lists exactly the nodes with the indices and reasons of `expected`.
fn is_list_equal(
    cluster: &Cluster,
    actual: &[MissingValidator],
    expected: &[(usize, AbsenceReason)],
) -> bool {
    let is_listed = |(index, reason): &(usize, AbsenceReason)| {
        let node = &cluster.nodes[*index].node;
        let expected = (node.account, Stake(1000), &node.peer_address, *reason);
        actual.iter().any(|missing| {
            (missing.account, missing.stake, &missing.address, missing.reason) == expected
        })
    };
    actual.len() == expected.len() && expected.iter().all(is_listed)
}

async fn read_metric(cluster: &Cluster, prefix: &str) -> Result<f64> {
    let text = cluster.send_request("GET /metrics", b"").await?.body;
    let line = text.lines().find(|line| line.starts_with(prefix));
    let value = line.and_then(|line| line.rsplit(' ').next());
    Ok(value.with_context(|| format!("no metric starts with {prefix}:\n{text}"))?.parse()?)
}

/// Returns the exit code and the text of `handoff status` for node 0.
async fn run_status(cluster: &Cluster) -> Result<(Option<i32>, String)> {
    let arguments = format!("status --node {}", cluster.get_node(0).get_url());
    let output = build_command(cluster.directory.path(), &arguments).output().await?;
    let text = String::from_utf8(output.stdout)?;
    println!("{text}");
    Ok((output.status.code(), text))
}

#[tokio::test(flavor = "multi_thread")]
async fn paused_validators_are_named_before_and_after_the_chain_stops() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    cluster.local.acquire_node().await?.context("no observer is free")?;
    let status = wait_for_status(&cluster, |status| {
        status.peer_count == 4 && status.missing_validators.is_empty()
    })
    .await?;
    assert!(status.disk.is_some_and(|disk| disk.available_bytes < disk.total_bytes));
    assert!(read_metric(&cluster, "handoff_disk_available_bytes ").await? > 0.0);
    assert_eq!(read_metric(&cluster, "handoff_peers ").await?, 3.0);

    cluster.send_signal(&[3], Signal::STOP)?;
    let status = wait_for_status(&cluster, |status| {
        is_list_equal(&cluster, &status.missing_validators, &[(3, AbsenceReason::Silent)])
            && status.is_ready
    })
    .await?;
    assert!(status.warnings[0].contains("25.0% of the stake (1000 of 4000), and the chain stops"));
    assert_eq!(status.chain_stopped_for_ms, None);

    cluster.send_signal(&[2], Signal::STOP)?;
    let expected = [(2, AbsenceReason::Unreachable), (3, AbsenceReason::Unreachable)];
    let status = wait_for_status(&cluster, |status| {
        is_list_equal(&cluster, &status.missing_validators, &expected)
            && status.chain_stopped_for_ms.is_some()
    })
    .await?;
    assert_eq!((status.missing_stake, status.total_stake), (Amount(2000), Amount(4000)));
    assert!(
        status.not_ready_reason.is_some_and(|reason| reason.contains("the chain has been stopped"))
    );
    let (exit_code, text) = run_status(&cluster).await?;
    assert_eq!(exit_code, Some(4));
    assert!(text.contains("the chain has been stopped for") && !text.contains("freeze"));
    for local in &cluster.nodes[2..] {
        let (account, address) = (local.node.account, &local.node.peer_address);
        assert!(text.contains(&format!("{account}  1000   {address}")));
        let series = format!(
            "handoff_missing_validator_stake{{account=\"{account}\",address=\"{address}\","
        );
        assert_eq!(read_metric(&cluster, &series).await?, 1000.0);
    }
    assert_eq!(read_metric(&cluster, "handoff_missing_stake_ratio ").await?, 0.5);
    assert!(read_metric(&cluster, "handoff_chain_stopped_seconds ").await? > 0.0);
    let epoch = cluster.send_request("GET /v1/epochs/0/start", b"").await?.parse_json()?;
    assert_eq!(epoch["total_stake"], "4000");

    cluster.send_signal(&[2, 3], Signal::CONT)?;
    let status =
        wait_for_status(&cluster, |status| status.is_ready && status.missing_validators.is_empty())
            .await?;
    assert!(status.warnings.iter().all(|warning| !warning.contains("stake")), "{status:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn connected_validators_that_await_their_nonces_are_named() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    for local in &cluster.nodes[2..] {
        local.take_process().context("the node is stopped")?.terminate(TIMEOUT).await?;
        std::fs::remove_dir_all(&local.data_directory)?;
    }
    for local in &cluster.nodes[2..] {
        local.start_process().await?;
    }
    let expected = [(2, AbsenceReason::AwaitingNonce), (3, AbsenceReason::AwaitingNonce)];
    let is_diagnosed = |status: &Status| {
        is_list_equal(&cluster, &status.missing_validators, &expected)
            && status.warnings.iter().any(|warning| warning.contains("Recover a stopped chain"))
    };
    let stopped_for_ms = wait_for_status(&cluster, is_diagnosed).await?.chain_stopped_for_ms;
    // A restart does not help here, so the status must not advise one.
    let (_, text) = run_status(&cluster).await?;
    assert!(text.contains("The chain has stopped") && !text.contains("start or reconnect"));
    // Such a validator names itself too.
    wait_until(async || {
        cluster.get_node(3).get_status().await.is_ok_and(|status| is_diagnosed(&status))
    })
    .await?;

    // The duration of the stop survives a restart.
    let local = &cluster.nodes[0];
    local.take_process().context("the node is stopped")?.terminate(TIMEOUT).await?;
    local.start_process().await?;
    let status = wait_for_status(&cluster, |status| status.chain_stopped_for_ms.is_some()).await?;
    assert!(status.chain_stopped_for_ms > stopped_for_ms.map(|ms| ms + 2000), "{status:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_handoff_names_the_incoming_validators_that_lack_their_keys() -> Result<()> {
    let cluster = Cluster::start(8000).await?;
    for index in [2, 3] {
        let (chain_id, account) =
            (&cluster.local.network.chain_id, cluster.nodes[index].node.account);
        let undeployed_keys = KEYS.derive_online_keys(100 + index);
        let keys = undeployed_keys.prove_keys(chain_id, &account, &mut Randomness::from_os());
        commit_action(&cluster, index, Action::RotateKeys { keys: Box::new(keys) }).await?;
    }
    let expected = [(2, AbsenceReason::Unreachable), (3, AbsenceReason::Unreachable)];
    let status = wait_for_status(&cluster, |status| {
        let late = status.late_handoff.as_ref().filter(|_| status.is_ready);
        late.is_some_and(|late| is_list_equal(&cluster, &late.missing_validators, &expected))
    })
    .await?;
    assert!(status.missing_validators.is_empty() && status.chain_stopped_for_ms.is_none());
    let (exit_code, text) = run_status(&cluster).await?;
    assert_eq!(exit_code, Some(0));
    assert!(text.contains("the handoff is late, and still waits for readiness"));
    assert!(text.contains("Dropping an absent member"));
    assert!(text.contains(&cluster.nodes[3].node.peer_address));
    assert_eq!(read_metric(&cluster, "handoff_is_late ").await?, 1.0);
    assert_eq!(read_metric(&cluster, "handoff_late_validator_stake{").await?, 1000.0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_status_of_an_epoch_lists_no_validator_that_has_left() -> Result<()> {
    let cluster = Cluster::start(8000).await?;
    let (key, chain_id) = (KEYS.derive_owner_key(3), &cluster.local.network.chain_id);
    let leave =
        handoff_client::sign_action(chain_id, &key, Action::Leave {}, &mut Randomness::from_os());
    let commit = cluster.client.submit_transaction(&leave).await?;
    let epoch = commit.effective_epoch.context("the leave was rejected")?;
    cluster.nodes[3].take_process().context("the node is stopped")?.terminate(TIMEOUT).await?;
    let poll_status = async {
        loop {
            let status = cluster.get_node(0).get_status().await?;
            if status.local_epoch >= epoch {
                return anyhow::Ok(status);
            }
            tokio::time::sleep(std::time::Duration::from_millis(2)).await;
        }
    };
    let status = tokio::time::timeout(TIMEOUT, poll_status).await??;
    let leaver = cluster.nodes[3].node.account;
    assert!(
        status.missing_validators.iter().all(|missing| missing.account != leaver),
        "{status:?}"
    );
    assert_eq!(status.total_stake, Amount(3000));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_load_time_of_a_node_does_not_count_as_a_stop_of_the_chain() -> Result<()> {
    const LOAD_DURATION: Duration = Duration::from_secs(5);
    let cluster = Cluster::create(LONG_EPOCH_MS, |config| config.genesis_file = "pipe".into())?;
    let pipe_path = cluster.nodes[0].directory.join("pipe");
    assert!(Command::new("mkfifo").arg(&pipe_path).status()?.success());
    cluster.nodes[0].start_process().await?;
    // This returns once the node has opened the pipe.
    let mut pipe = File::options().write(true).open(&pipe_path)?;
    tokio::time::sleep(LOAD_DURATION).await;
    let loaded_at = Instant::now();
    pipe.write_all(&std::fs::read(cluster.local.directory.join(GENESIS_FILE))?)?;
    drop(pipe);
    // No other node runs, so the chain is stopped.
    let status = wait_for_status(&cluster, |status| status.chain_stopped_for_ms.is_some()).await?;
    let running_ms = loaded_at.elapsed().as_millis() as u64;
    assert!(status.chain_stopped_for_ms <= Some(running_ms), "{running_ms} ms: {status:?}");
    Ok(())
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_node_warns_before_it_reaches_a_limit() -> Result<()> {
    use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let read_usage = async |name: &str| {
        read_metric(&cluster, &format!("handoff_resource_used{{resource=\"{name}\"}}")).await
    };
    wait_until(async || read_usage("file_descriptors").await.is_ok()).await?;
    for name in ["file_descriptors", "system_memory_bytes", "memory_maps", "system_threads"] {
        assert!(read_usage(name).await? > 0.0, "{name}");
    }
    // A running node needs no further thread, so this limit is harmless.
    let pid = cluster.nodes[0].get_process().context("the node runs")?.get_pid();
    let (pid, original) = (Pid::from_raw(pid.try_into()?), getrlimit(Resource::Nproc));
    prlimit(pid, Resource::Nproc, Rlimit { current: Some(10), ..original })?;
    let warning = "of the 10 threads of this user's limit are in use: raise LimitNPROC";
    wait_for_status(&cluster, |status| crate::health::has_warning(status, warning)).await?;
    assert_eq!(read_metric(&cluster, "handoff_resource_limit{resource=\"threads\"}").await?, 10.0);
    prlimit(pid, Resource::Nproc, original)?;
    wait_for_status(&cluster, |status| !crate::health::has_warning(status, warning)).await?;
    Ok(())
}
