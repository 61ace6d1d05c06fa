//! Four nodes in this process, whose system clocks the test moves.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use handoff_client::api::{AbsenceReason, ErrorCode, Status};
use handoff_client::{Client, NodeClient, get_unix_time_ms};
use handoff_devnet::{CONFIG_FILE, KeySource, LocalCluster, NetworkSpec, TestDirectory};
use handoff_node::files::Config;
use handoff_node::{Hooks, StartOptions, run_node};
use handoff_types::{
    Action, Amount, ChainId, Nonce, Parameters, Stake, Transaction, TransactionBody,
};

const KEYS: KeySource = KeySource { seed: 1 };
const CHAIN_NAME: &str = "clocks";
const JUMP_MS: u64 = 8 * 3_600_000;

async fn wait_for_status(node: &NodeClient, is_match: impl Fn(&Status) -> bool) -> Result<Status> {
    let poll = async {
        loop {
            match node.get_status().await {
                Ok(status) if is_match(&status) => return status,
                _ => tokio::time::sleep(Duration::from_millis(20)).await,
            }
        }
    };
    tokio::time::timeout(Duration::from_secs(120), poll).await.context("no status matched")
}

fn has_clock_fault(status: &Status, text: &str) -> bool {
    status.clock_fault.as_ref().is_some_and(|fault| fault.contains(text))
}

fn sign_transfer(expires_at_ms: u64) -> Transaction {
    let (key, recipient) = (KEYS.derive_load_key(0), KEYS.derive_load_key(1).get_public_key());
    let action = Action::Transfer { recipient, amount: Amount(1), reference: String::new() };
    let body =
        TransactionBody { sender: key.get_public_key(), nonce: Nonce(0), expires_at_ms, action };
    body.sign(&ChainId::from_name(CHAIN_NAME), &key)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_short_jump_leaves_chain_time_alone_and_a_lasting_one_is_named() -> Result<()> {
    let spec = NetworkSpec {
        application: None,
        chain_name: CHAIN_NAME.into(),
        keys: KEYS,
        parameters: Parameters::default(),
        stakes: vec![Stake(1000); 4],
        load_account_count: 2,
    };
    let directory = TestDirectory::create()?;
    let program = Path::new(env!("CARGO_BIN_EXE_handoff"));
    let cluster = LocalCluster::create(spec, directory.path(), &[program.into()])?;
    let (nodes, offset_ms) = (cluster.list_nodes(), Arc::new(AtomicI64::new(0)));
    for (index, node) in nodes.iter().enumerate() {
        let (config, offset_ms) =
            (Config::read(&node.directory.join(CONFIG_FILE))?, offset_ms.clone());
        std::thread::spawn(move || {
            // Node 3 keeps the right time.
            let get_clock_offset_ms =
                Box::new(move || if index < 3 { offset_ms.load(Ordering::Relaxed) } else { 0 });
            run_node(
                &config,
                StartOptions::default(),
                Hooks { get_clock_offset_ms, ..Hooks::default() },
            )
        });
    }
    for node in &nodes {
        wait_for_status(&node.node.client, |status| status.is_ready).await?;
    }
    let node = &nodes[0].node.client;

    offset_ms.store(JUMP_MS as i64, Ordering::Relaxed);
    wait_for_status(node, |status| has_clock_fault(status, "the system clock jumped by +28"))
        .await?;
    tokio::time::sleep(Duration::from_secs(3)).await;
    offset_ms.store(0, Ordering::Relaxed);
    let status =
        wait_for_status(node, |status| status.is_ready && status.clock_fault.is_none()).await?;
    assert!(status.timestamp_ms < get_unix_time_ms() + 60_000);
    node.submit_transaction(&sign_transfer(get_unix_time_ms() + 60_000)).await?;

    offset_ms.store(JUMP_MS as i64, Ordering::Relaxed);
    wait_for_status(&nodes[3].node.client, |status| {
        has_clock_fault(status, "ms ahead of this node's clock")
    })
    .await?;
    let is_ahead = |status: &Status| status.timestamp_ms > get_unix_time_ms() + JUMP_MS / 2;
    let status = wait_for_status(node, |status| status.is_ready && is_ahead(status)).await?;
    let error = node.submit_transaction(&sign_transfer(get_unix_time_ms() + 60_000)).await.err();
    assert_eq!(error.and_then(|error| error.get_code()), Some(ErrorCode::Expired));
    node.submit_transaction(&sign_transfer(status.timestamp_ms + 60_000)).await?;
    // Node 3 refuses blocks from its future, so its peers name it although it is connected.
    wait_for_status(node, |status| {
        let missing = status.missing_validators.iter();
        let expected = [(nodes[3].node.account, AbsenceReason::NotVoting)];
        missing.map(|validator| (validator.account, validator.reason)).eq(expected)
    })
    .await?;
    wait_for_status(&nodes[3].node.client, |status| {
        status.not_ready_reason.as_ref().is_some_and(|reason| reason.contains("signs no votes"))
    })
    .await?;

    // The runbook's procedure: with every clock set right, commits and receipts continue.
    offset_ms.store(0, Ordering::Relaxed);
    for node in &nodes {
        let is_corrected = |status: &Status| {
            status.is_ready && has_clock_fault(status, "ms ahead of this node's clock")
        };
        wait_for_status(&node.node.client, is_corrected).await?;
    }
    let (client, chain_time_ms) =
        (Client::new([node.get_url()])?, node.get_status().await?.timestamp_ms);
    for round_index in 0..3 {
        let expiries = (0..200).map(|index| chain_time_ms + 61_000 + round_index * 200 + index);
        let commits = client.submit_batch(&expiries.map(sign_transfer).collect::<Vec<_>>()).await;
        let commits = commits.into_iter().collect::<Result<Vec<_>, _>>()?;
        let height = node.get_status().await?.height;
        wait_for_status(node, |status| status.checkpoint_height > Some(height)).await?;
        let receipt = node.get_receipt(commits[199].position).await?;
        assert!(receipt.checkpoint.log_size > commits[199].position.0);
    }
    assert!(is_ahead(&node.get_status().await?));
    Ok(())
}
