//! The paths and queries of `GET` requests, sent to a single validator in this process.

use std::path::Path;
use std::sync::LazyLock;
use std::time::Duration;

use handoff_client::api::ErrorCode;
use handoff_client::{Client, sign_action};
use handoff_devnet::{CONFIG_FILE, KeySource, LocalCluster, NetworkSpec};
use handoff_node::files::Config;
use handoff_node::{Hooks, StartOptions, run_node};
use handoff_types::{Action, Amount, Parameters, Randomness, Stake, TransactionId};
use tempfile::TempDir;

use crate::RUNTIME;

const KEYS: KeySource = KeySource { seed: 1 };
/// Long polls are cancelled after this long.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(100);

struct RunningNode {
    client: Client,
    committed_id: TransactionId,
    _files: (LocalCluster, TempDir),
}

static NODE: LazyLock<RunningNode> = LazyLock::new(|| {
    let spec = NetworkSpec {
        application: None,
        protocol_version: Default::default(),
        chain_name: "fuzz".into(),
        keys: KEYS,
        parameters: Parameters { epoch_duration_ms: 2000, ..Parameters::default() },
        stakes: vec![Stake(1)],
        load_account_count: 2,
    };
    let directory = TempDir::new().unwrap();
    // The cluster only writes the files, so it never runs its program.
    let cluster =
        LocalCluster::create(spec, directory.path(), &[Path::new("false").into()]).unwrap();
    let local = &cluster.list_nodes()[0];
    let config = Config::read(&local.directory.join(CONFIG_FILE)).unwrap();
    std::thread::spawn(move || {
        run_node(&config, StartOptions::default(), Hooks::default()).unwrap()
    });
    let client = Client::new([local.node.client.get_url()]).unwrap();
    let recipient = KEYS.derive_load_key(1).get_public_key();
    let action = Action::Transfer { recipient, amount: Amount(1), reference: String::new() };
    let transaction = sign_action(
        &cluster.network.chain_id,
        &KEYS.derive_load_key(0),
        action,
        &mut Randomness::from_seed(0),
    );
    let committed_id = RUNTIME.block_on(client.submit_transaction(&transaction)).unwrap().id;
    RunningNode { client, committed_id, _files: (cluster, directory) }
});

/// The input follows the `/` after the node's address, so it cannot name another host.
pub fn check_request(input: &[u8]) {
    let Ok(path) = str::from_utf8(input) else { return };
    let (node, path) = (&NODE.client.get_nodes()[0], format!("/{path}"));
    let result = RUNTIME
        .block_on(async { tokio::time::timeout(REQUEST_TIMEOUT, node.get_bytes(&path)).await });
    if let Ok(Err(error)) = result {
        assert_ne!(error.get_code(), Some(ErrorCode::Internal), "{path}: {error}");
    }
}

/// Lists each route of the OpenAPI document with each query parameter.
pub fn list_requests() -> Vec<Vec<u8>> {
    let document = RUNTIME.block_on(NODE.client.get_nodes()[0].get_bytes("/openapi.json")).unwrap();
    let document: serde_json::Value = serde_json::from_slice(&document).unwrap();
    let mut seeds = Vec::new();
    for template in document["paths"].as_object().unwrap().keys() {
        let id = match template.starts_with("/v1/accounts") {
            true => KEYS.derive_load_key(1).get_public_key().to_string(),
            false => NODE.committed_id.to_string(),
        };
        for number in [0, 1, u64::MAX] {
            let substitute = |part: &str| match part {
                "{id}" => id.clone(),
                _ if part.starts_with('{') => number.to_string(),
                _ => part.into(),
            };
            let path = template[1..].split('/').map(substitute).collect::<Vec<_>>().join("/");
            let names = ["from", "limit", "wait_ms", "changed_from", "log_size", "min_position"];
            seeds.extend(names.map(|name| format!("{path}?{name}={number}").into_bytes()));
        }
    }
    seeds
}
