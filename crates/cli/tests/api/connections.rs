//! Missing links, another genesis, idle connections and clients that do not read.

use std::net::{SocketAddr, TcpListener};

use anyhow::{Context, Result};
use handoff_client::{NodeClient, sign_action};
use handoff_devnet::{CONFIG_FILE, LocalNode, Process};
use handoff_node::files::{Config, WriteMode, write_genesis};
use handoff_types::{Action, Epoch, Parameters, Randomness};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;

use crate::cluster::{
    Cluster, KEYS, LONG_EPOCH_MS, SHORT_EPOCH_MS, TIMEOUT, retry_request, sign_transfer, wait_until,
};

async fn stop_node(local: &LocalNode) -> Result<()> {
    local.take_process().context("the node is stopped")?.terminate(TIMEOUT).await.map(drop)
}

/// Returns the previous configuration.
fn edit_config(local: &LocalNode, change: impl FnOnce(&mut Config)) -> Result<Config> {
    let path = local.directory.join(CONFIG_FILE);
    let previous = Config::read(&path)?;
    let mut config = previous.clone();
    change(&mut config);
    config.write(&path, WriteMode::Replace)?;
    Ok(previous)
}

pub async fn read_metric(node: &NodeClient, name: &str) -> Option<f64> {
    let text = node.get_metrics().await.ok()?;
    text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
}

async fn wait_for_handoffs(node: &NodeClient, count: u64) -> Result<()> {
    let epoch = Epoch(retry_request(async || node.get_status().await).await?.local_epoch.0 + count);
    wait_until(async || {
        node.get_status().await.is_ok_and(|status| status.checkpoint_epoch >= Some(epoch))
    })
    .await
}

async fn commit_transfer(node: &NodeClient, nonce: u64) -> Result<()> {
    let transfer = sign_transfer(nonce, 1, 200_000);
    retry_request(async || node.submit_transaction(&transfer).await).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn transfers_reads_and_handoffs_commit_without_one_link_and_a_third_node() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    // Nodes 0 and 1 move to other ports, so they can dial the others but not each other.
    let mut silent_listeners = Vec::new();
    for local in &cluster.nodes[..2] {
        stop_node(local).await?;
        let previous = edit_config(local, |config| config.listen_address.set_port(0))?;
        silent_listeners.push(TcpListener::bind(previous.listen_address)?);
        local.start_process().await?;
        wait_until(async || local.node.client.check_readiness().await.is_ok()).await?;
        wait_for_handoffs(&local.node.client, 1).await?;
    }
    stop_node(&cluster.nodes[3]).await?;
    let account = KEYS.derive_load_key(0).get_public_key();
    for index in 0..3 {
        let node = cluster.get_node(index);
        commit_transfer(node, index as u64).await?;
        retry_request(async || node.get_account(&account).await).await?;
        wait_for_handoffs(node, 2).await?;
    }
    assert_eq!(read_metric(cluster.get_node(0), "handoff_relayed_peers").await, Some(1.0));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_validators_dial_a_former_validator_that_is_their_only_relay() -> Result<()> {
    let parameters = Parameters {
        epoch_duration_ms: SHORT_EPOCH_MS,
        checkpoint_interval_ms: 200,
        ..Parameters::default()
    };
    let cluster = Cluster::create_with_accounts(parameters, 2, false, |_| {})?;
    for local in &cluster.nodes {
        edit_config(local, |config| config.limits.max_observers = 0)?;
    }
    cluster.local.start_nodes(TIMEOUT).await?;
    // Nodes 0 to 2 move to other ports, so each has a link only to node 3, which cannot dial them.
    let (members, mut silent_listeners) = (&cluster.nodes[..3], Vec::new());
    for local in members {
        stop_node(local).await?;
        let previous = edit_config(local, |config| config.listen_address.set_port(0))?;
        silent_listeners.push(TcpListener::bind(previous.listen_address)?);
        local.start_process().await?;
        wait_until(async || local.node.client.check_readiness().await.is_ok()).await?;
        wait_for_handoffs(&local.node.client, 1).await?;
    }
    let (chain_id, key) = (&cluster.local.network.chain_id, KEYS.derive_owner_key(3));
    let leave = sign_action(chain_id, &key, Action::Leave {}, &mut Randomness::from_seed(1));
    let node = cluster.get_node(0);
    retry_request(async || node.submit_transaction(&leave).await).await?;
    wait_for_handoffs(node, 4).await?;
    assert_eq!(retry_request(async || node.get_current_epoch().await).await?.validators.len(), 3);
    for (local, nonce) in members.iter().zip(0..) {
        stop_node(local).await?;
        local.start_process().await?;
        commit_transfer(&local.node.client, nonce).await?;
        wait_for_handoffs(&local.node.client, 1).await?;
    }
    assert_eq!(read_metric(node, "handoff_relayed_peers").await, Some(2.0));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn node_with_another_genesis_is_refused_and_both_logs_and_statuses_name_both_hashes()
-> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (local, genesis) = (&cluster.nodes[0], &cluster.local.network.genesis);
    let mut spec = genesis.spec.clone();
    spec.created_at_ms += 1;
    let keys: Vec<_> = (0..4).map(|index| KEYS.derive_online_keys(index)).collect();
    let randomness = &mut Randomness::from_seed(1);
    let other_genesis = handoff_dkg::ceremony::run_local(&spec, &keys, randomness)?;
    let directory = tempfile::tempdir()?;
    write_genesis(&directory.path().join("genesis.json"), &other_genesis)?;
    handoff_node::files::initialize_data_directory(&directory.path().join("data"))?;
    stop_node(local).await?;
    edit_config(local, |config| {
        config.genesis_file = directory.path().join("genesis.json");
        config.data_directory = directory.path().join("data");
    })?;
    local.start_process().await?;
    let hashes = [genesis, &other_genesis].map(|genesis| genesis.compute_hash().to_string());
    for local in &cluster.nodes[..2] {
        let names_both = |line: &str| hashes.iter().all(|hash| line.contains(hash));
        let read_log = || std::fs::read_to_string(local.get_log_path()).unwrap_or_default();
        wait_until(async || read_log().lines().any(names_both)).await?;
        let has_warning = |status: handoff_client::api::Status| {
            status.warnings.iter().any(|warning| names_both(warning))
        };
        wait_until(async || local.node.client.get_status().await.is_ok_and(has_warning)).await?;
    }
    let status = retry_request(async || local.node.client.get_status().await).await?;
    assert_eq!(status.peer_count, 0);
    Ok(())
}

const FILE_LIMIT: usize = 256;

async fn start_with_file_limit(local: &LocalNode) -> Result<Process> {
    let launcher =
        ["sh".into(), "-c".into(), format!("ulimit -n {FILE_LIMIT} && exec \"$0\" \"$@\"")];
    let command = [&launcher[..], &local.command].concat();
    let process = Process::spawn(&command, &local.get_log_path()).await?;
    wait_until(async || local.node.client.check_readiness().await.is_ok()).await?;
    Ok(process)
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_connections_on_both_ports_leave_descriptors_for_storage() -> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    let local = &cluster.nodes[0];
    stop_node(local).await?;
    let config = edit_config(local, |config| config.limits.snapshot_interval = 10)?;
    let process = start_with_file_limit(local).await?;
    let mut idle_streams = Vec::new();
    for address in [config.listen_address, config.api_address] {
        for _ in 0..FILE_LIMIT {
            idle_streams.push(TcpStream::connect(address).await?);
        }
    }
    // Each handoff writes files, and without node 3 it needs the vote of node 0.
    stop_node(&cluster.nodes[3]).await?;
    tokio::select! {
        result = wait_for_handoffs(cluster.get_node(1), 3) => result?,
        status = process.wait_for_exit() => anyhow::bail!("the node exited with {}", status?),
    }
    drop(idle_streams);
    commit_transfer(&local.node.client, 0).await?;
    process.terminate(TIMEOUT).await.map(drop)
}

/// Requests `path` 4,000 times and grants no flow-control window. Returns when the node closes the
/// connection.
async fn request_without_reading(address: SocketAddr, path: &str) -> Result<()> {
    let stream = TcpStream::connect(address).await?;
    let mut builder = h2::client::Builder::new();
    let (mut sender, connection) =
        builder.initial_window_size(0).handshake::<_, &[u8]>(stream).await?;
    let mut responses = Vec::new();
    for _ in 0..4000 {
        let request = http::Request::get(format!("http://{address}{path}")).body(())?;
        responses.push(sender.send_request(request, true)?);
    }
    let request_periodically = async {
        // New requests keep the connection from being closed as idle.
        while sender.send_request(http::Request::get("http://node/").body(())?, true).is_ok() {
            tokio::time::sleep(std::time::Duration::from_secs(10)).await;
        }
        anyhow::Ok(())
    };
    tokio::select! {
        _ = connection => Ok(()),
        result = request_periodically => result,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_streams_of_any_route_close_their_connections_and_others_are_served() -> Result<()> {
    const CONNECTION_COUNT: usize = 12;
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let node = cluster.get_node(0);
    let address = node.get_url().trim_start_matches("http://").parse()?;
    let paths = ["/metrics", "/v1/status", "/health/live", "/openapi.json"].into_iter().cycle();
    let mut connections: JoinSet<_> =
        paths.take(CONNECTION_COUNT).map(|path| request_without_reading(address, path)).collect();
    // The budget of 96 MiB has capacity for six connections with 4,000 empty responses each.
    for _ in 0..CONNECTION_COUNT - 6 {
        tokio::time::timeout(TIMEOUT, connections.join_next())
            .await?
            .context("none is left")???;
    }
    commit_transfer(node, 0).await?;
    assert!(read_metric(node, "handoff_http_overloaded_responses_total").await > Some(0.0));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn connection_limit_exempts_health_checks_and_its_refusal_has_the_headers() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let local = &cluster.nodes[0];
    stop_node(local).await?;
    let process = start_with_file_limit(local).await?;
    let address = local.node.client.get_url().trim_start_matches("http://");
    let (mut idle_streams, mut refusal_head) = (Vec::new(), String::new());
    for request in ["GET /health/live", "GET /health/ready", "GET /metrics"] {
        // A refusal follows the 200, so the node was at its limit throughout.
        wait_until(async || {
            let response = cluster.send_request(request, b"").await;
            match cluster.send_request("GET /v1/status", b"").await {
                Ok(refusal) if refusal.status == 429 => {
                    refusal_head = refusal.head;
                    return response.is_ok_and(|response| response.status == 200)
                        || !refusal_head.contains("handoff-");
                }
                Ok(_) => idle_streams.extend(TcpStream::connect(address).await),
                Err(_) => {}
            }
            false
        })
        .await?;
        assert_eq!(refusal_head.matches("\r\nhandoff-").count(), 7, "{refusal_head}");
    }
    process.terminate(TIMEOUT).await.map(drop)
}

/// Sends preflight requests, with one GET in 1,000, and reads nothing until the connection fails.
async fn send_unread_preflights(address: SocketAddr) -> Result<()> {
    let socket = tokio::net::TcpSocket::new_v4()?;
    socket.set_recv_buffer_size(1024)?;
    let mut stream = socket.connect(address).await?;
    // The preface and an empty SETTINGS frame.
    stream.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0").await?;
    // Each is a HEADERS frame for `http://x/missing` that ends its stream.
    let mut frames = (0_u32..).map(|index| {
        let method: &[u8] = if index % 1000 == 0 { b"\x82" } else { b"\x02\x07OPTIONS" };
        let block = [method, b"\x86\x04\x08/missing\x01\x01x"].concat();
        [&[0, 0, block.len() as u8, 1, 5][..], &(2 * index + 1).to_be_bytes(), &block].concat()
    });
    loop {
        stream.write_all(&Vec::from_iter(frames.by_ref().take(1000).flatten())).await?;
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_preflight_responses_count_against_the_memory_budget() -> Result<()> {
    let cluster = Cluster::start_with_config(LONG_EPOCH_MS, |config| {
        config.cors_origins = vec!["https://wallet.example".into()];
    })
    .await?;
    let head = cluster.send_request("OPTIONS /", b"").await?.head;
    let address = cluster.get_node(0).get_url().trim_start_matches("http://").parse()?;
    let mut connections: JoinSet<_> = (0..48).map(|_| send_unread_preflights(address)).collect();
    // The GET requests alone hold too little memory to be refused.
    wait_until(async || {
        if connections.try_join_next().is_some() {
            connections.spawn(send_unread_preflights(address));
        }
        read_metric(cluster.get_node(0), "handoff_http_overloaded_responses_total").await
            > Some(0.0)
    })
    .await?;
    assert_eq!(head.matches("\r\nhandoff-").count(), 7, "{head}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn bodies_that_may_fill_receive_windows_are_refused_past_the_budget() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (url, mut senders) = (cluster.get_node(0).get_url(), Vec::new());
    for _ in 0..200 {
        let stream = TcpStream::connect(url.trim_start_matches("http://")).await?;
        let (sender, connection) = h2::client::handshake(stream).await?;
        tokio::spawn(connection);
        senders.push(sender);
    }
    let mut streams = Vec::new();
    for sender in &mut senders {
        let request = http::Request::post(format!("{url}/v1/transactions/batch?min_position=99"));
        streams.push(sender.send_request(request.body(())?, false)?);
    }
    let mut statuses = std::collections::BTreeSet::new();
    for (response, _body) in streams {
        statuses.insert(response.await?.status().as_u16());
    }
    assert_eq!(statuses, [429, 503].into());
    cluster.commit_transfers(0..200).await.map(drop)
}

fn raise_descriptor_limit() -> Result<()> {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let limit = getrlimit(Resource::Nofile);
    Ok(setrlimit(Resource::Nofile, Rlimit { current: limit.maximum.or(Some(8192)), ..limit })?)
}

#[tokio::test(flavor = "multi_thread")]
async fn incomplete_request_heads_count_against_the_memory_budget() -> Result<()> {
    raise_descriptor_limit()?;
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let address = cluster.get_node(0).get_url().trim_start_matches("http://");
    let head = format!("GET /v1/status HTTP/1.1\r\npadding: {}", "x".repeat(62 << 10));
    let mut connections = JoinSet::new();
    let exceed_budget = async {
        for _ in 0..1200 {
            let (mut stream, head) = (TcpStream::connect(address).await?, head.clone());
            connections.spawn(async move {
                stream.write_all(head.as_bytes()).await?;
                stream.peek(&mut [0]).await
            });
        }
        for _ in 0..200 {
            connections.join_next().await;
        }
        anyhow::Ok(())
    };
    // After 45 s, the node would close the connections as idle.
    let result = tokio::time::timeout(std::time::Duration::from_secs(44), exceed_budget).await;
    result.context("the node has kept every head")??;
    commit_transfer(cluster.get_node(0), 0).await?;
    drop(connections);
    retry_request(async || cluster.get_node(0).get_transcript(Epoch(0)).await).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_connections_with_large_request_heads_do_not_block_reads() -> Result<()> {
    raise_descriptor_limit()?;
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let address = cluster.get_node(0).get_url().trim_start_matches("http://");
    for terminator in ["\r\n\r\n", ""] {
        let head =
            format!("GET /v1/status HTTP/1.1\r\npadding: {}{terminator}", "x".repeat(60_000));
        let mut streams = Vec::new();
        for _ in 0..700 {
            let mut stream = TcpStream::connect(address).await?;
            stream.write_all(head.as_bytes()).await?;
            if !terminator.is_empty() {
                stream.peek(&mut [0]).await?;
            }
            streams.push(stream);
        }
        // The node reads the last heads during this commit.
        commit_transfer(cluster.get_node(0), terminator.len() as u64).await?;
        cluster.get_node(0).get_transcript(Epoch(0)).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_request_head_ends_keep_alive_and_a_large_body_does_not() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let address = cluster.get_node(0).get_url().trim_start_matches("http://");
    let padding = "x".repeat(60_000);
    let requests = [
        format!("POST /v1/transactions/batch HTTP/1.1\r\ncontent-length: 60000\r\n\r\n{padding}"),
        format!("GET /v1/status HTTP/1.1\r\npadding: {padding}\r\n\r\n"),
    ];
    let (mut stream, mut responses) = (TcpStream::connect(address).await?, String::new());
    stream.write_all(requests.concat().as_bytes()).await?;
    stream.read_to_string(&mut responses).await?;
    let (first, second) =
        responses.split_once("HTTP/1.1 200").context("one response is missing")?;
    assert_eq!([first, second].map(|text| text.contains("connection: close")), [false, true]);
    Ok(())
}
