//! Three nodes in this process, whose system clocks the test moves.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use handoff_client::api::Status;
use handoff_client::{Client, NodeClient, get_unix_time_ms};
use handoff_devnet::{CONFIG_FILE, KeySource, LocalCluster, NetworkSpec, TestDirectory};
use handoff_node::files::Config;
use handoff_node::{Hooks, StartOptions, run_node};
use handoff_types::{
    Action, Amount, ChainId, Nonce, Parameters, Stake, Transaction, TransactionBody,
};

const KEYS: KeySource = KeySource { seed: 1 };
const CHAIN_NAME: &str = "clocks";
const JUMP_MS: i64 = 8 * 3_600_000;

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

/// Checks that a handoff completes, that a transfer commits, and that chain time is right.
async fn check_progress(node: &NodeClient) -> Result<()> {
    let epoch = node.get_status().await?.local_epoch;
    let status = wait_for_status(node, |status| status.local_epoch > epoch.next()).await?;
    assert!(status.timestamp_ms.abs_diff(get_unix_time_ms()) < 60_000, "{}", status.timestamp_ms);
    let client = Client::new([node.get_url()])?;
    client.submit_transaction(&sign_transfer(get_unix_time_ms() + 60_000)).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_clocks_are_named_and_stop_neither_transfers_nor_handoffs() -> Result<()> {
    let spec = NetworkSpec {
        protocol_version: Default::default(),
        application: None,
        chain_name: CHAIN_NAME.into(),
        keys: KEYS,
        parameters: Parameters { epoch_duration_ms: 2000, ..Parameters::default() },
        stakes: vec![Stake(1000); 3],
        load_account_count: 2,
    };
    let directory = TestDirectory::create()?;
    let program = Path::new(env!("CARGO_BIN_EXE_handoff"));
    let cluster = LocalCluster::create(spec, directory.path(), &[program.into()])?;
    // The quorum needs node 2, whose clock is slow from its start.
    let nodes = cluster.list_nodes();
    let offsets_ms = [0, 0, -JUMP_MS].map(|offset_ms| Arc::new(AtomicI64::new(offset_ms)));
    for (node, offset_ms) in nodes.iter().zip(&offsets_ms) {
        let (config, offset_ms) =
            (Config::read(&node.directory.join(CONFIG_FILE))?, offset_ms.clone());
        std::thread::spawn(move || {
            let get_clock_offset_ms = Box::new(move || offset_ms.load(Ordering::Relaxed));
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

    let set_offsets =
        |offset_ms| offsets_ms.iter().for_each(|offset| offset.store(offset_ms, Ordering::Relaxed));
    let status = wait_for_status(&nodes[2].node.client, |status| {
        has_clock_fault(status, "this machine's system clock differs from network time by -28")
    })
    .await?;
    assert!(status.clock_offset_ms.abs_diff(-JUMP_MS) < 10_000, "{}", status.clock_offset_ms);
    check_progress(node).await?;

    for (offset_ms, sign) in [(JUMP_MS, '+'), (-JUMP_MS, '-')] {
        set_offsets(offset_ms);
        let text = format!("more than half of the stake differ from network time by {sign}28");
        wait_for_status(node, |status| has_clock_fault(status, &text)).await?;
        check_progress(node).await?;
    }

    set_offsets(0);
    for node in &nodes {
        let is_corrected = |status: &Status| status.is_ready && status.clock_fault.is_none();
        wait_for_status(&node.node.client, is_corrected).await?;
    }
    check_progress(node).await
}
