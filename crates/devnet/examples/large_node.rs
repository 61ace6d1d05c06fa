//! Runs one node with a large validator set and a long log, for timing its endpoints.
//!
//! `cargo run --release -p handoff-devnet --example large_node -- HANDOFF DIRECTORY VALIDATORS ENTRIES`
//!
//! The first validator has nearly all stake, so the others need not run. A recipient is a
//! number below 2^24 as 64 hex digits. Its magnitude is uniform, so small numbers are busy accounts.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use handoff_client::{Client, sign_action};
use handoff_devnet::{KeySource, LocalCluster, NetworkSpec, build_runtime, wait_for_interrupt};
use handoff_types::{AccountId, Action, Amount, ChainId, Parameters, Randomness, Stake};
use tokio::task::JoinSet;

const KEYS: KeySource = KeySource { seed: 1 };
const SENDER_COUNT: u64 = 12;
const BATCH_SIZE: u64 = 1000;

async fn submit_batches(client: Client, chain_id: ChainId, sender: u64, count: u64) -> Result<()> {
    let (key, mut randomness) = (KEYS.derive_load_key(sender), Randomness::from_seed(sender));
    let mut sign_transfer = || {
        let (mut recipient, bit_count) = (AccountId::default(), 1 + randomness.sample_index(24));
        let number = randomness.sample_index(1 << bit_count) as u64;
        recipient.0[24..].copy_from_slice(&number.to_be_bytes());
        let action = Action::Transfer { recipient, amount: Amount(1), reference: String::new() };
        sign_action(&chain_id, &key, action, &mut randomness)
    };
    for _ in 0..count {
        let batch: Vec<_> = (0..BATCH_SIZE).map(|_| sign_transfer()).collect();
        client.submit_batch(&batch).await.into_iter().try_for_each(|result| result.map(drop))?;
    }
    Ok(())
}

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [program, directory, validator_count, entry_count] = &arguments[..] else {
        bail!("expected HANDOFF DIRECTORY VALIDATORS ENTRIES");
    };
    let mut stakes = vec![Stake(1); validator_count.parse()?];
    stakes[0] = Stake(1 << 40);
    let parameters = Parameters { epoch_duration_ms: 5000, ..Parameters::default() };
    let spec = NetworkSpec {
        protocol_version: Default::default(),
        application: None,
        chain_name: "large".into(),
        keys: KEYS,
        parameters,
        stakes,
        load_account_count: SENDER_COUNT,
    };
    let batch_count = entry_count.parse::<u64>()?.div_ceil(SENDER_COUNT * BATCH_SIZE);
    std::fs::create_dir(directory)?;
    let cluster = LocalCluster::create(spec, Path::new(directory), &[program.into()])?;
    build_runtime(8)?.block_on(async {
        let local = &cluster.list_nodes()[0];
        local.start_process().await?;
        let url = local.node.client.get_url();
        while local.node.client.check_readiness().await.is_err() {
            cluster.check_processes()?;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        let (client, chain_id, started_at) =
            (Client::new([url])?, cluster.network.chain_id, Instant::now());
        let senders = (0..SENDER_COUNT)
            .map(|sender| submit_batches(client.clone(), chain_id, sender, batch_count));
        JoinSet::from_iter(senders).join_all().await.into_iter().collect::<Result<()>>()?;
        println!(
            "{url} committed the entries in {:.1?}. Press Ctrl-C to stop it.",
            started_at.elapsed()
        );
        wait_for_interrupt()?.await;
        cluster.stop_nodes().await
    })
}
