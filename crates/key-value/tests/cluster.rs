//! The store on four node processes.

use std::path::Path;

use anyhow::{Context, Result};
use handoff_chain::{Application, MAX_STATE_VALUE_BYTES};
use handoff_client::NodeClient;
use handoff_client::api::ErrorCode;
use handoff_devnet::{CONFIG_FILE, NetworkSpec, Signal};
use handoff_key_value::{AtomicWrite, Cluster, LegacyStore, Operation, TIMEOUT, get_value};
use handoff_node::files::Config;
use handoff_node::{Hooks, StartOptions, check_start, run_node};
use handoff_types::{Action, Amount, Outcome, Proposal, ProtocolVersion, PublicKey, Rejection};

const PROGRAM: &str = env!("CARGO_BIN_EXE_handoff-key-value");
/// These rows take ten chunks.
const ROW_COUNT: usize = 5000;

fn build_put(key: &str) -> Operation {
    Operation::Put { key: key.into(), value: "value".into() }
}

async fn check_values(node: &NodeClient) -> Result<()> {
    for (key, expected) in [
        ("unchanged", Some("first")),
        ("overwritten", Some("second")),
        ("key-0", Some("0")),
        ("key-4999", Some("4999")),
        ("absent", None),
        ("deleted", None),
    ] {
        assert_eq!(get_value(node, key).await?.as_deref(), expected, "{key} at {}", node.get_url());
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn values_persist_through_handoffs_a_catch_up_and_a_restart() -> Result<()> {
    let cluster = Cluster::start_nodes(Path::new(PROGRAM), 1500).await?;
    let (nodes, keys) = (cluster.local.list_nodes(), cluster.local.network.keys);
    let first_node = &nodes[0].node.client;
    let commit_action = async |node_index, action| {
        let transaction = cluster.sign_transaction(&keys.derive_owner_key(node_index), action);
        anyhow::Ok(cluster.client.submit_transaction(&transaction).await?.get_outcome())
    };
    let rows = ["unchanged", "overwritten", "deleted"].map(|key| (key.into(), "first".into()));
    cluster.put_values(&rows).await?;

    // Neither an unknown sender nor a ledger route affects the store.
    let put = cluster.sign_transaction(
        &keys.derive_load_key(1),
        AtomicWrite::new(vec![build_put("absent")]).map_err(anyhow::Error::msg)?.build_action(),
    );
    let error = first_node.submit_transaction(&put).await.err().context("the put committed")?;
    assert_eq!(error.get_code(), Some(ErrorCode::UnknownAccount));
    let account_path = format!("/v1/accounts/{}", nodes[0].node.account);
    let ledger_paths = ["", "/balance", "/proof"].map(|suffix| format!("{account_path}{suffix}"));
    for path in &ledger_paths {
        let code = first_node.get_bytes(path).await.err().and_then(|error| error.get_code());
        assert_eq!(code, Some(ErrorCode::UnknownRoute), "{path}");
    }

    // Node 3 misses the puts and three handoffs, so it must restore a peer's snapshot.
    let process = nodes[3].take_process().context("node 3 has no process")?;
    process.send_signal(Signal::KILL)?;
    process.wait_for_exit().await?;
    let mut rows: Vec<_> =
        (0..ROW_COUNT).map(|index| (format!("key-{index}"), index.to_string())).collect();
    // These fill at least one chunk with the longest keys and values.
    rows.extend(
        (0..1100).map(|index| (format!("{index:0256}"), "v".repeat(MAX_STATE_VALUE_BYTES))),
    );
    rows.push(("overwritten".into(), "second".into()));
    cluster.put_values(&rows).await?;
    cluster.commit_write(vec![Operation::Delete { key: "deleted".into() }]).await?;
    cluster.wait_for_handoffs(3).await?;
    nodes[3].start_process().await?;
    check_values(&nodes[3].node.client).await?;

    // After node 2 has left, every commit and checkpoint requires the signature of node 3.
    assert!(matches!(commit_action(2, Action::Leave {}).await?, Outcome::StakeChanged { .. }));
    let outcome = commit_action(1, Action::Leave {}).await?;
    assert_eq!(outcome, Outcome::Rejected(Rejection::TooFewValidators));
    cluster.wait_for_handoffs(3).await?;
    assert_eq!(first_node.get_current_epoch().await?.validators.len(), 3);
    assert_eq!(first_node.get_next_validators().await?.pending.validators.len(), 3);

    cluster.local.stop_nodes().await?;
    assert!(std::fs::read_to_string(nodes[3].get_log_path())?.contains("installing a snapshot"));
    // The ledger's program refuses these files, and leaves them usable.
    let config = Config::read(&nodes[0].directory.join(CONFIG_FILE))?;
    let refusals = std::thread::spawn(move || {
        [
            check_start::<handoff_ledger::Ledger>(&config, false).map(drop),
            run_node(&config, StartOptions::default(), Hooks::default()),
        ]
    });
    for result in refusals.join().ok().context("the ledger panicked")? {
        let message = result.err().context("the ledger accepted the files")?.to_string();
        assert!(
            message.contains(r#""key-value/2", but this program runs the ledger"#),
            "{message}"
        );
    }
    for node_index in [0, 1, 3] {
        nodes[node_index].start_process().await?;
    }
    for node_index in [0, 1, 3] {
        check_values(&nodes[node_index].node.client).await?;
    }
    cluster.wait_for_handoffs(1).await?;
    cluster.put_values(&[("key-0".into(), "restarted".into())]).await?;
    assert_eq!(get_value(&nodes[3].node.client, "key-0").await?.as_deref(), Some("restarted"));
    cluster.local.check_processes()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_is_refused_until_the_running_chain_has_activated_version_6() -> Result<()> {
    let spec =
        NetworkSpec { protocol_version: ProtocolVersion::V5, ..Cluster::build_spec(3_600_000) };
    let cluster = Cluster::start_with_spec(Path::new(PROGRAM), spec).await?;
    let (node, keys) = (cluster.local.list_nodes()[0].node.clone(), cluster.local.network.keys);
    let write = cluster.sign_write(vec![build_put("key")])?;
    let error =
        node.client.submit_transaction(&write).await.err().context("the write committed")?;
    assert_eq!(error.get_code(), Some(ErrorCode::Refused));
    assert!(error.to_string().contains("needs protocol version 6"), "{error}");

    let activate = async {
        while let epoch = node.client.get_current_epoch().await?
            && epoch.protocol_version < ProtocolVersion::V6
        {
            // A freeze selects the version only after the announcements, which expire with their epoch.
            while node
                .client
                .get_status()
                .await?
                .protocol
                .and_then(|status| status.upgrade)
                .is_none_or(|upgrade| upgrade.upgraded_stake < upgrade.required_stake)
            {}
            for owner_index in 0..3 {
                let vote =
                    Action::Vote { proposal: Proposal::FreezeNow { epoch: epoch.epoch }.into() };
                cluster
                    .client
                    .submit_transaction(
                        &cluster.sign_transaction(&keys.derive_owner_key(owner_index), vote),
                    )
                    .await?;
            }
            while node.client.get_current_epoch().await?.epoch == epoch.epoch {}
        }
        anyhow::Ok(())
    };
    tokio::time::timeout(TIMEOUT, activate).await??;
    assert_eq!(get_value(&node.client, "key").await?, None);
    cluster.commit_write(vec![build_put("key")]).await?;
    assert_eq!(get_value(&node.client, "key").await?.as_deref(), Some("value"));
    cluster.local.check_processes()
}

#[tokio::test(flavor = "multi_thread")]
async fn the_program_runs_a_chain_of_the_first_store() -> Result<()> {
    let application = LegacyStore::get_name().map(Into::into);
    let spec = NetworkSpec { application, ..Cluster::build_spec(1500) };
    let cluster = Cluster::start_with_spec(Path::new(PROGRAM), spec).await?;
    let (node, keys) = (cluster.local.list_nodes()[0].node.clone(), cluster.local.network.keys);
    let put = Action::Transfer {
        recipient: PublicKey([b'k'; 32]),
        amount: Amount(1),
        reference: "value".into(),
    };
    cluster
        .client
        .submit_transaction(&cluster.sign_transaction(&keys.derive_load_key(0), put))
        .await?;
    let leave = cluster.sign_transaction(&keys.derive_owner_key(3), Action::Leave {});
    assert!(matches!(
        cluster.client.submit_transaction(&leave).await?.get_outcome(),
        Outcome::StakeChanged { .. }
    ));
    let error = node.client.submit_transaction(&cluster.sign_write(vec![build_put("key")])?).await;
    assert_eq!(error.err().and_then(|error| error.get_code()), Some(ErrorCode::Refused));
    cluster.wait_for_handoffs(2).await?;
    cluster.local.stop_nodes().await?;
    cluster.local.start_nodes(TIMEOUT).await?;
    assert_eq!(get_value(&node.client, &"k".repeat(32)).await?.as_deref(), Some("value"));
    assert_eq!(node.client.get_current_epoch().await?.validators.len(), 3);
    cluster.local.check_processes()
}
