//! Nodes with two MinIO servers on loopback. `scripts/test-s3.sh` runs these tests.

use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use anyhow::{Context, Result, ensure};
use handoff_client::{NodeClient, sign_action};
use handoff_devnet::PortAllocator;
use handoff_node::files::StoreConfig;
use handoff_storage::SUBTREE_LENGTH;
use handoff_types::{Action, Amount, Parameters, Position, Randomness};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, Command};
use tokio::sync::watch;

use super::{
    assert_deposit_is_served, assert_read_fails, commit_subtree, edit_config, restart_node,
    wait_for_pruning,
};
use crate::cluster::{Cluster, KEYS, SHORT_EPOCH_MS, TIMEOUT, retry_request, wait_until};
use crate::command::{assert_failure, run_command};
use crate::connections::read_metric;
use crate::health::{commit_action, has_warning, wait_for_status};
use crate::retention::{enable_pruning, stop_node};

/// The proxy ends a connection after this many bytes from the node, while it cuts uploads.
const MAX_UPLOAD_BYTES: u64 = 4 << 20;
/// The limit is enough for a snapshot offer, and less than one whole chunk of balances.
const MAX_LIMITED_PEER_BYTES: u64 = 128 << 10;

fn read_variable(name: &str) -> Result<String> {
    std::env::var(name).with_context(|| format!("{name} is not set: run scripts/test-s3.sh"))
}

struct Server {
    address: String,
    directory: PathBuf,
    process: Option<Child>,
}

impl Server {
    async fn create(directory: PathBuf, ports: &mut PortAllocator) -> Result<Self> {
        std::fs::create_dir_all(directory.join("data/bucket"))?;
        let mut server =
            Self { address: ports.allocate_address()?.to_string(), directory, process: None };
        server.start_process().await.map(|()| server)
    }

    async fn start_process(&mut self) -> Result<()> {
        let mut command = Command::new(read_variable("HANDOFF_TEST_MINIO")?);
        command
            .args(["server", "--quiet", "--address", &self.address])
            .arg(self.directory.join("data"));
        command.env_clear().env("HOME", &self.directory).envs([
            ("MINIO_ROOT_USER", read_variable("AWS_ACCESS_KEY_ID")?),
            ("MINIO_ROOT_PASSWORD", read_variable("AWS_SECRET_ACCESS_KEY")?),
            ("MINIO_BROWSER", "off".into()),
            ("MINIO_UPDATE", "off".into()),
        ]);
        self.process = Some(command.stdout(Stdio::null()).kill_on_drop(true).spawn()?);
        wait_until(async || self.send_request("GET", "", None).await.is_ok()).await
    }

    async fn kill_process(&mut self) -> Result<()> {
        Ok(self.process.take().context("the server is stopped")?.kill().await?)
    }

    fn build_config(&self, url: &str) -> StoreConfig {
        StoreConfig { endpoint: Some(format!("http://{}", self.address)), ..StoreConfig::new(url) }
    }

    async fn send_request(&self, method: &str, path: &str, body: Option<&[u8]>) -> Result<Vec<u8>> {
        let user = format!(
            "{}:{}",
            read_variable("AWS_ACCESS_KEY_ID")?,
            read_variable("AWS_SECRET_ACCESS_KEY")?
        );
        let mut command = Command::new("curl");
        command.args([
            "--silent",
            "--fail",
            "--aws-sigv4",
            "aws:amz:us-east-1:s3",
            "--user",
            &user,
        ]);
        command.args(["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--request", method]);
        if let Some(body) = body {
            std::fs::write(self.directory.join("body"), body)?;
            command.arg("--upload-file").arg(self.directory.join("body"));
        }
        let output = command.arg(format!("http://{}/bucket{path}", self.address)).output().await?;
        ensure!(output.status.success(), "{method} {path} failed with {}", output.status);
        Ok(output.stdout)
    }

    /// Returns those of the first 1,000 paths that contain `text`.
    async fn list_paths(&self, text: &str) -> Result<Vec<String>> {
        let listing = String::from_utf8(self.send_request("GET", "", None).await?)?;
        let keys = listing.split("<Key>").filter_map(|rest| Some(rest.split_once("</Key>")?.0));
        Ok(keys.filter(|key| key.contains(text)).map(|key| format!("/{key}")).collect())
    }

    /// Returns the path of the first subtree's object.
    async fn find_subtree_path(&self) -> Result<Option<String>> {
        Ok(self.list_paths("/log/000000/").await?.into_iter().next())
    }

    async fn wait_for_object(&self, path: &str, expected: &[u8]) -> Result<()> {
        wait_until(async || {
            self.send_request("GET", path, None).await.is_ok_and(|bytes| bytes == expected)
        })
        .await
    }
}

#[derive(Default)]
struct UploadProxy {
    is_repaired: AtomicBool,
    cut_count: AtomicUsize,
}

impl UploadProxy {
    async fn forward_connections(
        self: Arc<Self>,
        listener: TcpListener,
        address: String,
    ) -> Result<()> {
        loop {
            let (proxy, address, (mut client, _)) =
                (self.clone(), address.clone(), listener.accept().await?);
            tokio::spawn(async move {
                let mut server = TcpStream::connect(address).await?;
                let ((client_reader, mut client_writer), (mut server_reader, mut server_writer)) =
                    (client.split(), server.split());
                let limit = if proxy.is_repaired.load(Ordering::Relaxed) {
                    u64::MAX
                } else {
                    MAX_UPLOAD_BYTES
                };
                let mut client_reader = client_reader.take(limit);
                tokio::select! {
                    count = tokio::io::copy(&mut client_reader, &mut server_writer) => {
                        proxy.cut_count.fetch_add(usize::from(count? == limit), Ordering::Relaxed);
                    }
                    _ = tokio::io::copy(&mut server_reader, &mut client_writer) => {}
                }
                client_writer.shutdown().await
            });
        }
    }
}

/// If `is_limited` is true at the call, the bytes after [`MAX_LIMITED_PEER_BYTES`] wait until it is false.
async fn copy_limited_bytes(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    mut is_limited: watch::Receiver<bool>,
) -> Result<u64> {
    if *is_limited.borrow() {
        let mut prefix = (&mut reader).take(MAX_LIMITED_PEER_BYTES);
        if tokio::io::copy(&mut prefix, &mut writer).await? == MAX_LIMITED_PEER_BYTES {
            is_limited.wait_for(|is_limited| !is_limited).await?;
        }
    }
    Ok(tokio::io::copy(&mut reader, &mut writer).await?)
}

async fn forward_peer_connections(
    listener: TcpListener,
    address: std::net::SocketAddr,
    is_limited: watch::Receiver<bool>,
) -> Result<()> {
    loop {
        let (is_limited, (mut client, _)) = (is_limited.clone(), listener.accept().await?);
        tokio::spawn(async move {
            let mut server = TcpStream::connect(address).await?;
            [&client, &server].into_iter().try_for_each(|stream| stream.set_nodelay(true))?;
            let ((client_reader, client_writer), (server_reader, server_writer)) =
                (client.split(), server.split());
            tokio::select! {
                result = copy_limited_bytes(client_reader, server_writer, is_limited.clone()) => result,
                result = copy_limited_bytes(server_reader, client_writer, is_limited) => result,
            }
        });
    }
}

async fn create_servers(cluster: &Cluster, ports: &mut PortAllocator) -> Result<[Server; 2]> {
    let directory = cluster.directory.path();
    Ok([
        Server::create(directory.join("first"), ports).await?,
        Server::create(directory.join("second"), ports).await?,
    ])
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it needs MinIO, which scripts/test-s3.sh installs"]
async fn two_buckets_replace_the_archives_through_outages_partial_uploads_and_alterations()
-> Result<()> {
    let (cluster, mut ports) = (Cluster::create(SHORT_EPOCH_MS, |_| {})?, PortAllocator::default());
    let [mut first, mut second] = create_servers(&cluster, &mut ports).await?;
    let (proxy, listener) =
        (Arc::<UploadProxy>::default(), TcpListener::bind("127.0.0.1:0").await?);
    let endpoint = Some(format!("http://{}", listener.local_addr()?));
    tokio::spawn(proxy.clone().forward_connections(listener, second.address.clone()));
    let stores = [
        first.build_config("s3://bucket/chain"),
        StoreConfig { endpoint, ..StoreConfig::new("s3://bucket/chain") },
    ];
    for local in &cluster.nodes {
        enable_pruning(local, None)?;
        edit_config(local, |config| config.stores = stores.to_vec())?;
    }
    first.send_request("PUT", "/chain/confirmed", Some(&[])).await?;
    // The nodes start and commit during an outage, and one bucket is too few.
    second.kill_process().await?;
    cluster.local.start_nodes(TIMEOUT).await?;
    let (deposit, node) = (commit_subtree(&cluster).await?, cluster.get_node(0));
    let status =
        wait_for_status(node, |status| has_warning(status, &format!("{} has them", first.address)))
            .await?;
    assert!(
        status.oldest_position.0 == 0 && has_warning(&status, "a request to the store"),
        "{status:?}"
    );

    second.start_process().await?;
    wait_until(async || proxy.cut_count.load(Ordering::Relaxed) >= 12).await?;
    assert_eq!(
        (second.find_subtree_path().await?, node.get_status().await?.oldest_position),
        (None, Position(0))
    );
    proxy.is_repaired.store(true, Ordering::Relaxed);
    for node in cluster.client.get_nodes() {
        wait_for_pruning(&node).await?;
    }
    first.kill_process().await?;
    assert_deposit_is_served(&cluster, &deposit).await?;
    first.start_process().await?;
    wait_for_status(node, |status| !has_warning(status, "the store")).await?;

    // Each kind of damage in one bucket is read around and repaired from the other.
    let path = first.find_subtree_path().await?.context("the first bucket has no subtree")?;
    let original = first.send_request("GET", &path, None).await?;
    let mut altered = original.clone();
    altered[1 << 20..].iter_mut().step_by(1000).for_each(|byte| *byte ^= 1);
    for (position, body) in
        [(30_000, Some(&altered[..])), (40_000, Some(&original[..1 << 20])), (50_000, None)]
    {
        first.send_request(if body.is_some() { "PUT" } else { "DELETE" }, &path, body).await?;
        assert_eq!(
            retry_request(async || node.get_entry(Position(position)).await)
                .await?
                .commit
                .position
                .0,
            position
        );
        first.wait_for_object(&path, &original).await?;
    }
    second.kill_process().await?;
    first.send_request("PUT", &path, Some(&altered)).await?;
    assert_read_fails(node, 60_000, "is altered or truncated").await?;
    second.start_process().await?;
    first.wait_for_object(&path, &original).await?;

    // No peer has these entries any longer.
    restart_node(&cluster.nodes[0], |config| config.retained_log_entries = None).await?;
    wait_for_status(node, |status| {
        status.is_ready && status.oldest_position.0 + status.missing_entry_count == 0
    })
    .await?;
    first.kill_process().await?;
    second.kill_process().await?;
    assert_deposit_is_served(&cluster, &deposit).await?;
    let secret = read_variable("AWS_SECRET_ACCESS_KEY")?;
    ensure!(
        !std::fs::read_to_string(cluster.nodes[0].get_log_path())?.contains(&secret),
        "the log has the secret key"
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it needs MinIO, which scripts/test-s3.sh installs"]
async fn one_bucket_is_one_copy_and_a_leavers_disk_is_removable_only_with_two() -> Result<()> {
    let (cluster, mut ports) = (Cluster::create(SHORT_EPOCH_MS, |_| {})?, PortAllocator::default());
    let [first, mut second] = create_servers(&cluster, &mut ports).await?;
    let store = first.build_config("s3://bucket/chain");
    first.send_request("PUT", "/chain/confirmed", Some(&[])).await?;
    let alias = StoreConfig {
        endpoint: Some(format!("http://{}", first.address.replace("127.0.0.1", "localhost"))),
        ..store.clone()
    };
    for local in &cluster.nodes {
        enable_pruning(local, None)?;
        edit_config(local, |config| {
            config.stores =
                vec![store.clone(), alias.clone(), first.build_config("s3://bucket/other")]
        })?;
    }
    edit_config(&cluster.nodes[0], |config| {
        config.retained_log_entries = Some(2 * SUBTREE_LENGTH)
    })?;
    cluster.local.start_nodes(TIMEOUT).await?;
    commit_subtree(&cluster).await?;
    let status =
        wait_for_status(cluster.get_node(1), |status| has_warning(status, "has them")).await?;
    assert!(
        status.oldest_position.0 == 0 && has_warning(&status, "is not a further copy"),
        "{status:?}"
    );

    let stores = vec![store, second.build_config("s3://bucket")];
    for local in &cluster.nodes {
        restart_node(local, |config| config.stores = stores.clone()).await?;
        wait_for_status(&local.node.client, |status| status.is_ready).await?;
    }
    for index in 1..4 {
        wait_for_pruning(cluster.get_node(index)).await?;
    }
    second.kill_process().await?;
    commit_action(&cluster, 0, Action::Leave {}).await?;
    let (directory, leaver) = (cluster.directory.path(), cluster.get_node(0));
    wait_for_status(leaver, |status| status.has_retired).await?;
    let arguments = format!("wait --node {} --disk-removable --timeout-seconds", leaver.get_url());
    assert_failure(directory, &format!("{arguments} 8"), 4, "after 8s").await?;
    second.start_process().await?;
    assert_eq!(
        run_command(directory, &format!("{arguments} 120"), 0).await?["is_disk_removable"],
        true
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it needs MinIO, which scripts/test-s3.sh installs"]
async fn an_empty_disk_starts_from_a_damaged_snapshot_in_a_bucket_and_the_differences_of_peers()
-> Result<()> {
    const ACCOUNT_COUNT: u64 = 1_000_000;
    const STATE_BYTES: u64 = 48 * ACCOUNT_COUNT;
    let parameters = Parameters {
        epoch_duration_ms: SHORT_EPOCH_MS,
        checkpoint_interval_ms: 200,
        ..Default::default()
    };
    let cluster = Cluster::create_with_accounts(parameters, ACCOUNT_COUNT, true, |_| {})?;
    let (mut ports, is_limited) = (PortAllocator::default(), watch::Sender::new(false));
    let server = Server::create(cluster.directory.path().join("server"), &mut ports).await?;
    for local in &cluster.nodes {
        let listener = TcpListener::bind(&local.node.peer_address).await?;
        let address = ports.allocate_address()?;
        tokio::spawn(forward_peer_connections(listener, address, is_limited.subscribe()));
        edit_config(local, |config| {
            (config.listen_address, config.stores) =
                (address, vec![server.build_config("s3://bucket")]);
        })?;
    }
    cluster.local.start_nodes(TIMEOUT).await?;
    wait_until(async || {
        server.list_paths("/snapshots/").await.is_ok_and(|paths| !paths.is_empty())
    })
    .await?;
    let paths = server.list_paths("/chunks/").await?;
    for path in &paths[..5] {
        let mut bytes = server.send_request("GET", path, None).await?;
        *bytes.last_mut().context("a chunk is empty")? ^= 1;
        server.send_request("PUT", path, Some(&bytes)).await?;
    }
    for path in &paths[5..10] {
        server.send_request("DELETE", path, None).await?;
    }

    // These transfers outdate chunks throughout the stored snapshot.
    let (chain_id, randomness) = (&cluster.local.network.chain_id, &mut Randomness::from_seed(1));
    let balances = KEYS.iter_balances(cluster.nodes.len(), ACCOUNT_COUNT).step_by(20_000);
    let accounts = Vec::from_iter(balances.map(|(account, _)| account));
    let transfers = Vec::from_iter(accounts.iter().zip(1..).map(|(&recipient, amount)| {
        let action =
            Action::Transfer { recipient, amount: Amount(amount), reference: String::new() };
        sign_action(chain_id, &KEYS.derive_load_key(0), action, randomness)
    }));
    cluster.client.submit_batch(&transfers).await.into_iter().collect::<Result<Vec<_>, _>>()?;

    // On loopback the peers would often finish first, so no chunk of theirs arrives before the store's.
    let (local, node) = (&cluster.nodes[3], cluster.get_node(3));
    stop_node(local).await?;
    std::fs::remove_dir_all(&local.data_directory)?;
    let log_length = std::fs::read_to_string(local.get_log_path())?.len();
    is_limited.send_replace(true);
    local.start_process().await?;
    let metric = format!(
        "handoff_store_read_bytes_total{{store={:?}}}",
        server.build_config("s3://bucket").format_name()
    );
    wait_until(async || read_metric(node, &metric).await > Some(0.7 * STATE_BYTES as f64)).await?;
    is_limited.send_replace(false);
    wait_for_status(node, |status| status.is_ready).await?;

    let log = std::fs::read_to_string(local.get_log_path())?.split_off(log_length);
    let downloads = log.lines().filter(|line| line.contains("catch_up"));
    let byte_counts =
        downloads.filter_map(|line| line.split_once("byte_count=")?.1.split(' ').next());
    let peer_bytes = byte_counts.map(str::parse::<u64>).sum::<Result<u64, _>>()?;
    assert!((1..STATE_BYTES * 2 / 3).contains(&peer_bytes), "{peer_bytes}\n{log}");
    for account in accounts {
        let read_balance = async |node: &NodeClient| {
            retry_request(async || node.get_balance(&account, None).await).await
        };
        let expected = read_balance(cluster.get_node(0)).await?.balance;
        assert_eq!(read_balance(node).await?.balance, expected);
    }
    Ok(())
}
