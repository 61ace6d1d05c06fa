//! Measures how soon a standby votes: `failover_latency HANDOFF_BINARY BENCH_BINARY DIRECTORY VALIDATORS`.
//!
//! The validators run on this machine under load. One has a remote signer and two nodes, which run
//! as `handoff-bench node`. Each fault hits the active node. The time ends when the other node has
//! obtained the signature of a vote.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use handoff_devnet::{
    CONFIG_FILE, Load, LoadSettings, LoadShare, LocalCluster, LocalNode, NetworkSpec, Signal,
    SubmissionKind, build_runtime, run_monitor,
};
use handoff_node::files::Config;
use handoff_types::{Epoch, Parameters, Randomness, Stake};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::sleep;

const REPETITION_COUNT: usize = 6;
const TRANSFERS_PER_SECOND: f64 = 4000.0;
const TIMEOUT: Duration = Duration::from_secs(60);
const VOTE_COUNT: &str = "handoff_signer_vote_seconds_count";

#[derive(Clone, Copy, Debug)]
enum Fault {
    Promotion,
    Kill,
    Pause,
    /// The node keeps its signer, and drops every message to and from its peers.
    Partition,
}

async fn fetch_metric(local: &LocalNode, name: &str) -> Result<f64> {
    let address = local.node.client.get_url().trim_start_matches("http://");
    let (mut stream, mut text) = (tokio::net::TcpStream::connect(address).await?, String::new());
    stream.write_all(b"GET /metrics HTTP/1.1\r\nhost: node\r\nconnection: close\r\n\r\n").await?;
    stream.read_to_string(&mut text).await?;
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    Ok(value.with_context(|| format!("no metric {name}"))?.parse()?)
}

async fn wait_until(mut is_satisfied: impl AsyncFnMut() -> bool) -> Result<()> {
    let deadline = Instant::now() + TIMEOUT;
    while !is_satisfied().await {
        ensure!(Instant::now() < deadline, "the condition did not hold within {TIMEOUT:?}");
        sleep(Duration::from_millis(10)).await;
    }
    Ok(())
}

fn set_injections(local: &LocalNode, text: &str) -> Result<()> {
    let path = local.directory.join("faults.tmp");
    std::fs::write(&path, text)?;
    Ok(std::fs::rename(&path, path.with_extension("json"))?)
}

async fn measure_failover(
    cluster: &LocalCluster,
    [active, standby]: [&LocalNode; 2],
    fault: Fault,
) -> Result<Duration> {
    let is_ready = async || {
        standby
            .node
            .client
            .get_status()
            .await
            .is_ok_and(|status| status.is_standby && status.is_ready)
    };
    wait_until(is_ready).await?;
    sleep(Duration::from_millis(1000 + Randomness::from_os().sample_index(1000) as u64)).await;
    let vote_count = fetch_metric(standby, VOTE_COUNT).await?;
    let (process, started_at) = (active.get_process().context("no process")?, Instant::now());
    match fault {
        Fault::Promotion => {
            let config = Config::read(&standby.directory.join(CONFIG_FILE))?;
            let (hash, name) =
                (cluster.network.genesis.compute_hash(), handoff_node::get_node_name(&config));
            tokio::task::spawn_blocking(move || {
                handoff_node::promote_standby(&config, hash, &name)
            })
            .await??;
        }
        Fault::Kill => active.take_process().context("no process")?.send_signal(Signal::KILL)?,
        Fault::Pause => process.send_signal(Signal::STOP)?,
        Fault::Partition => set_injections(active, r#"{"1": {"partition": {"side": []}}}"#)?,
    }
    wait_until(async || {
        fetch_metric(standby, VOTE_COUNT).await.is_ok_and(|count| count > vote_count)
    })
    .await?;
    let duration = started_at.elapsed();
    match fault {
        Fault::Promotion => {}
        Fault::Kill => _ = active.start_process().await?,
        Fault::Pause => process.send_signal(Signal::CONT)?,
        Fault::Partition => set_injections(active, "{}")?,
    }
    Ok(duration)
}

async fn run_measurements(
    binary: &Path,
    bench_binary: &Path,
    directory: &Path,
    validator_count: usize,
) -> Result<()> {
    let settings = LoadSettings { rate: TRANSFERS_PER_SECOND, ..LoadSettings::default() };
    let spec = NetworkSpec {
        chain_name: "failover-latency".into(),
        application: None,
        protocol_version: Default::default(),
        keys: handoff_devnet::KeySource { seed: rand::random() },
        parameters: Parameters { epoch_duration_ms: 5000, ..Parameters::default() },
        stakes: vec![Stake(1000); validator_count],
        load_account_count: settings.accounts,
    };
    let cluster = LocalCluster::create(spec, directory, &[binary.into()])?;
    let (network, validators) = (&cluster.network, cluster.list_nodes());
    cluster.add_signer(&validators[0])?;
    validators[0].set_executable(Some(bench_binary.into()));
    cluster.start_nodes(TIMEOUT).await?;
    let mut pair = [validators[0].clone(), cluster.add_standby(&validators[0])?];
    pair[1].set_executable(Some(bench_binary.into()));
    pair[1].start_process().await?;
    tokio::spawn(run_monitor(network.clone()));
    let load = Arc::new(Load::new(network.clone(), settings, LoadShare::WHOLE)?);
    let (stop, stopped) = tokio::sync::oneshot::channel::<()>();
    let run_faults = async {
        let _stop = stop;
        for fault in [Fault::Promotion, Fault::Kill, Fault::Pause, Fault::Partition] {
            let mut times_ms = Vec::new();
            for _ in 0..REPETITION_COUNT {
                times_ms.push(
                    measure_failover(&cluster, [&pair[0], &pair[1]], fault).await?.as_millis(),
                );
                pair.reverse();
            }
            println!("{fault:?}: the standby voted after {times_ms:?} ms");
        }
        Ok(())
    };
    tokio::try_join!(load.run_load(Epoch(0), async { _ = stopped.await }), run_faults)?;
    let mut conflict_count = 0.0;
    for local in &validators[1..] {
        conflict_count += fetch_metric(local, "handoff_conflicting_votes_total").await?;
    }
    let submissions = std::mem::take(&mut *network.submissions.lock());
    let transfers =
        submissions.iter().filter(|submission| submission.kind == SubmissionKind::Transfer);
    let (count, failed) = (
        transfers.clone().count(),
        transfers.filter(|transfer| transfer.acknowledgement.is_none()),
    );
    println!(
        "{count} transfers, {} unacknowledged; {conflict_count} conflicting votes",
        failed.count()
    );
    cluster.stop_nodes().await
}

fn main() -> Result<()> {
    let arguments: Vec<PathBuf> = std::env::args_os().skip(1).map(Into::into).collect();
    let [binary, bench_binary, directory, validator_count] = &arguments[..] else {
        anyhow::bail!("usage: failover_latency HANDOFF_BINARY BENCH_BINARY DIRECTORY VALIDATORS");
    };
    let validator_count = validator_count.to_string_lossy().parse().context("VALIDATORS")?;
    build_runtime(4)?.block_on(run_measurements(binary, bench_binary, directory, validator_count))
}
