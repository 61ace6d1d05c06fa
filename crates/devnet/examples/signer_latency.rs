//! Measures what remote signers add to a commit: `signer_latency HANDOFF_BINARY DIRECTORY`.
//!
//! Four validators run on this machine, with their files in `DIRECTORY`. Either none or all of them
//! have a signer, optionally behind a proxy that adds a round trip. The setups alternate.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use handoff_devnet::{CONFIG_FILE, KeySource, LocalCluster, NetworkSpec, build_runtime};
use handoff_node::files::{Config, WriteMode};
use handoff_types::{Action, Amount, Parameters, Randomness, Stake};

const REPETITION_COUNT: u64 = 3;
const TRANSFER_COUNT: usize = 200;
/// `None` stands for local keys.
const ADDED_ROUND_TRIPS_MS: [Option<u64>; 4] = [None, Some(0), Some(2), Some(10)];

/// Copies `source` to `target`. Each byte is `delay` late, however many are in flight.
fn forward_bytes(mut source: TcpStream, mut target: TcpStream, delay: Duration) {
    let (sender, receiver) = std::sync::mpsc::channel::<(Instant, Vec<u8>)>();
    std::thread::spawn(move || {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(length @ 1..) = source.read(&mut buffer) {
            sender.send((Instant::now() + delay, buffer[..length].to_vec())).ok();
        }
    });
    std::thread::spawn(move || {
        receiver.into_iter().try_for_each(|(due_at, bytes)| {
            std::thread::sleep(due_at.saturating_duration_since(Instant::now()));
            target.write_all(&bytes)
        })
    });
}

/// Returns the address of a proxy for `signer_address`.
fn start_proxy(signer_address: SocketAddr, round_trip: Duration) -> Result<SocketAddr> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?;
    let connect_node = move |node: TcpStream| {
        let signer = TcpStream::connect(signer_address)?;
        [&node, &signer].into_iter().try_for_each(|socket| socket.set_nodelay(true))?;
        forward_bytes(node.try_clone()?, signer.try_clone()?, round_trip / 2);
        forward_bytes(signer, node, round_trip / 2);
        std::io::Result::Ok(())
    };
    // A node connects again if its signer is not listening yet.
    std::thread::spawn(move || {
        listener.incoming().flatten().for_each(|stream| _ = connect_node(stream))
    });
    Ok(address)
}

/// Returns the mean of a histogram of the node at `url` in milliseconds, or NaN if it has none.
fn fetch_mean_ms(url: &str, name: &str) -> Result<f64> {
    let mut socket = TcpStream::connect(url.trim_start_matches("http://"))?;
    socket.write_all(b"GET /metrics HTTP/1.1\r\nhost: node\r\nconnection: close\r\n\r\n")?;
    let text = std::io::read_to_string(socket)?;
    let find_value = |suffix| {
        let prefix = format!("handoff_{name}_{suffix} ");
        let value = text.lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok());
        value.unwrap_or(f64::NAN)
    };
    Ok(find_value("sum") / find_value("count") * 1000.0)
}

async fn measure_setup(
    binary: &Path,
    directory: &Path,
    round_trip_ms: Option<u64>,
    seed: u64,
) -> Result<()> {
    let (keys, directory) = (KeySource { seed }, tempfile::tempdir_in(directory)?);
    let spec = NetworkSpec {
        protocol_version: Default::default(),
        chain_name: "signer-latency".into(),
        application: None,
        keys,
        parameters: Parameters::default(),
        stakes: vec![Stake(1000); 4],
        load_account_count: 2,
    };
    let cluster =
        LocalCluster::create_with_shared_cores(spec, directory.path(), &[binary.into()], false)?;
    for local in cluster.list_nodes().iter().filter(|_| round_trip_ms.is_some()) {
        let address = cluster.add_signer(local)?.address;
        if let Some(round_trip_ms @ 1..) = round_trip_ms {
            let path = local.directory.join(CONFIG_FILE);
            let mut config = Config::read(&path)?;
            config.remote_signer.as_mut().context("the node has no signer")?.address =
                start_proxy(address, Duration::from_millis(round_trip_ms))?.to_string();
            config.write(&path, WriteMode::Replace)?;
        }
    }
    cluster.start_nodes(Duration::from_secs(60)).await?;

    let url = cluster.list_nodes()[0].node.client.get_url().to_owned();
    let (client, randomness) =
        (handoff_client::Client::new([&url])?, &mut Randomness::from_seed(seed));
    let (key, recipient) = (keys.derive_load_key(0), keys.derive_load_key(1).get_public_key());
    let mut latencies_ms = Vec::new();
    for _ in 0..TRANSFER_COUNT {
        // A pause of more than a block interval lets the leader propose each transfer at once.
        tokio::time::sleep(Duration::from_millis(30 + randomness.sample_index(10) as u64)).await;
        let action = Action::Transfer { recipient, amount: Amount(1), reference: String::new() };
        let transaction =
            handoff_client::sign_action(&cluster.network.chain_id, &key, action, randomness);
        let submitted_at = Instant::now();
        client.submit_transaction(&transaction).await?;
        latencies_ms.push(submitted_at.elapsed().as_secs_f64() * 1000.0);
    }
    latencies_ms.sort_by(f64::total_cmp);
    let setup =
        round_trip_ms.map_or("local keys".into(), |delay_ms| format!("signers, +{delay_ms} ms"));
    println!(
        "{setup:16} transfer p50 {:5.1} ms, p90 {:5.1} ms; means: block {:5.1} ms, signer {:5.1} ms",
        latencies_ms[TRANSFER_COUNT / 2],
        latencies_ms[TRANSFER_COUNT * 9 / 10],
        fetch_mean_ms(&url, "block_latency_seconds")?,
        fetch_mean_ms(&url, "signer_vote_seconds")?,
    );
    cluster.stop_nodes().await
}

fn main() -> Result<()> {
    let arguments: Vec<PathBuf> = std::env::args_os().skip(1).map(Into::into).collect();
    let [binary, directory] = &arguments[..] else {
        anyhow::bail!("usage: signer_latency HANDOFF_BINARY DIRECTORY");
    };
    let runtime = build_runtime(2)?;
    for seed in 0..REPETITION_COUNT {
        for round_trip_ms in ADDED_ROUND_TRIPS_MS {
            runtime.block_on(measure_setup(binary, directory, round_trip_ms, seed))?;
        }
    }
    Ok(())
}
