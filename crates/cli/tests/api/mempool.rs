//! Neither dead transactions nor one sender can fill a node's queue.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use handoff_client::{Client, get_unix_time_ms};
use handoff_crypto::SigningKey;
use handoff_devnet::{LocalCluster, NetworkSpec, NodePool, TestDirectory};
use handoff_types::*;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::cluster::{
    CHAIN_NAME, Cluster, KEYS, LONG_EPOCH_MS, TIMEOUT, sign_transfers, wait_until,
};

const FEE: Amount = Amount(1000);
const MAX_PENDING_COUNT: usize = 20_000;

async fn start_cluster_with_fee() -> Result<Cluster> {
    let spec = NetworkSpec {
        protocol_version: Default::default(),
        application: None,
        chain_name: CHAIN_NAME.into(),
        keys: KEYS,
        parameters: Parameters {
            epoch_duration_ms: LONG_EPOCH_MS,
            transaction_fee: FEE,
            ..Default::default()
        },
        stakes: vec![Stake(1000); 4],
        load_account_count: 2,
    };
    let (directory, program) = (TestDirectory::create()?, Path::new(env!("CARGO_BIN_EXE_handoff")));
    let local =
        LocalCluster::create_with_shared_cores(spec, directory.path(), &[program.into()], false)?;
    let nodes = local.list_nodes();
    let urls = nodes.iter().map(|local| local.node.client.get_url());
    let client = Client::with_genesis_hash(urls, local.network.genesis.compute_hash())?;
    local.start_nodes(TIMEOUT).await?;
    Ok(Cluster { local, nodes, client, directory })
}

fn sign_action(key: &SigningKey, nonce: u64, action: Action) -> Transaction {
    let (sender, expires_at_ms) = (key.get_public_key(), get_unix_time_ms() + 280_000);
    let body = TransactionBody { sender, nonce: Nonce(nonce), expires_at_ms, action };
    body.sign(&ChainId::from_name(CHAIN_NAME), key)
}

fn build_empty_proposal() -> Box<Proposal> {
    Box::new(Proposal::SetParameters { changes: ParameterChanges::default() })
}

#[tokio::test(flavor = "multi_thread")]
async fn transactions_whose_sender_has_spent_its_balance_leave_the_queue() -> Result<()> {
    let cluster = start_cluster_with_fee().await?;
    let observer = cluster.local.acquire_node().await?.context("no observer")?.client.clone();
    wait_until(async || observer.check_readiness().await.is_ok()).await?;
    for seed in 1..=30 {
        let key = SigningKey::from_seed(&[seed; 32]);
        let credit = Action::Transfer {
            recipient: key.get_public_key(),
            amount: FEE,
            reference: String::new(),
        };
        observer
            .submit_transaction(&sign_action(&KEYS.derive_load_key(0), seed.into(), credit))
            .await?;
        let nonces = 0..16 + MAX_PENDING_COUNT as u64;
        let leaves: Vec<_> =
            nonces.map(|nonce| sign_action(&key, nonce, Action::Leave {})).collect();
        // The first 16 reach the leader first, and spend the balance.
        let first_batches = (0..4).map(|index| (cluster.get_node(index), &leaves[..16]));
        let mut tasks = JoinSet::new();
        for (node, batch) in
            first_batches.chain(leaves[16..].chunks(1000).map(|batch| (&observer, batch)))
        {
            let (node, batch) = (node.clone(), batch.to_vec());
            tasks.spawn(async move { node.submit_batch(batch).await.is_ok() });
        }
        tasks.join_all().await;
        // The expiry is later than the timeout of this wait.
        wait_until(async || {
            observer.get_status().await.is_ok_and(|status| status.pending_transaction_count == 0)
        })
        .await?;
    }
    let vote = sign_action(
        &KEYS.derive_owner_key(0),
        0,
        Action::Vote { proposal: build_empty_proposal() },
    );
    observer.submit_transaction(&vote).await?;
    Ok(())
}

/// The owner of node 3 sends retractions of a vote that it never cast, which are free.
#[tokio::test(flavor = "multi_thread")]
async fn one_owner_that_repeats_a_retraction_causes_no_refusal_of_other_senders() -> Result<()> {
    let cluster = start_cluster_with_fee().await?;
    let (next_nonce, mut tasks) = (Arc::new(AtomicU64::new(0)), JoinSet::new());
    for task_index in 0..40 {
        let (node, next_nonce) = (cluster.get_node(task_index % 4).clone(), next_nonce.clone());
        tasks.spawn(async move {
            let key = KEYS.derive_owner_key(3);
            let sign_retraction = || {
                let action = Action::RetractVote { proposal: build_empty_proposal() };
                sign_action(&key, next_nonce.fetch_add(1, Ordering::SeqCst), action)
            };
            for _ in 0..4 {
                let batch = (0..500).map(|_| sign_retraction()).collect();
                timeout(Duration::from_secs(1), node.submit_batch(batch)).await.ok();
            }
            loop {
                if node.enqueue_transaction(&sign_retraction()).await.is_err() {
                    sleep(Duration::from_millis(5)).await;
                }
            }
        });
    }
    sleep(Duration::from_secs(15)).await;
    for (transfer, index) in sign_transfers(0..100).iter().zip(0..) {
        cluster.get_node(index % 4).submit_transaction(transfer).await?;
        sleep(Duration::from_millis(37)).await;
    }
    Ok(())
}
