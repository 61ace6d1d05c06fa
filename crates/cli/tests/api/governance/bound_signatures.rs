//! Two chains whose name lacks the hash suffix, like those from before release 0.5.0, so that they
//! have one chain id.

use std::time::Duration;

use anyhow::{Context, Result};
use handoff_client::SubmitError;
use handoff_client::api::{ErrorCode, TransactionStatus};
use handoff_node::files::{WriteMode, write_json};
use handoff_types::Transaction;

use crate::cluster::*;
use crate::command::{assert_failure, build_command, run_command};
use crate::governance::pass_proposal;

/// Submits unbound transfers until one is refused, and returns the last committed one with it.
async fn submit_until_refusal(cluster: &Cluster) -> Result<[Transaction; 2]> {
    let mut committed = sign_transfer(0, 1, 200_000);
    cluster.client.submit_transaction(&committed).await?;
    loop {
        let transfer = sign_transfer(committed.body.nonce.0 + 1, 1, 200_000);
        match cluster.client.submit_transaction(&transfer).await {
            Err(SubmitError::Refused(error)) => {
                assert_eq!(error.code, ErrorCode::InvalidTransaction);
                assert!(error.message.contains("must also cover the genesis hash"), "{error}");
                return Ok([committed, transfer]);
            }
            // The refusal is final only once the restarted node has given it too.
            Err(SubmitError::Unresolved(error))
                if error.get_code() == Some(ErrorCode::InvalidTransaction) =>
            {
                continue;
            }
            result => _ = result?,
        }
        committed = transfer;
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn after_the_vote_an_unbound_transfer_is_refused_and_commits_once_when_it_is_bound()
-> Result<()> {
    let cluster = Cluster::start(SHORT_EPOCH_MS).await?;
    cluster.client.submit_transaction(&sign_transfer(u64::MAX, 1, 200_000)).await?;
    let vote_and_restart_node = async {
        let epoch = pass_proposal(&cluster, "require-bound-signatures").await?;
        let local = &cluster.nodes[0];
        let process = local.take_process().context("the node is stopped")?;
        process.send_signal(handoff_devnet::Signal::KILL)?;
        process.wait_for_exit().await?;
        local.start_process().await?;
        Ok(epoch)
    };
    let submissions =
        async { tokio::time::timeout(TIMEOUT, submit_until_refusal(&cluster)).await? };
    let (first_epoch, [committed, refused]) = tokio::try_join!(vote_and_restart_node, submissions)?;

    let (genesis, key) = (&cluster.local.network.genesis, KEYS.derive_load_key(0));
    let node = cluster.get_node(0);
    let governance = retry_request(async || node.get_governance().await).await?;
    assert_eq!(governance.bound_signature_epoch, Some(first_epoch));
    let refused_id = refused.body.compute_id(&cluster.local.network.chain_id);
    let status = retry_request(async || node.get_transaction(&refused_id).await).await?;
    assert_eq!(status, TransactionStatus::Unknown { id: refused_id });

    let commit = cluster.client.submit_transaction(&committed).await?;
    assert!(commit.epoch < first_epoch);
    let signed_again = committed.body.sign(genesis, &key);
    assert_eq!(cluster.client.submit_transaction(&signed_again).await?, commit);
    let bound = refused.body.sign(genesis, &key);
    let commit = retry_request(async || node.submit_transaction(&bound).await).await?;
    assert!(commit.id == refused_id && commit.epoch >= first_epoch, "{commit:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn no_file_that_was_signed_for_a_rehearsal_executes_after_the_vote() -> Result<()> {
    let (production, rehearsal) =
        tokio::try_join!(Cluster::start(SHORT_EPOCH_MS), Cluster::start(LONG_EPOCH_MS))?;
    tokio::try_join!(production.commit_transfers(0..1), rehearsal.commit_transfers(0..1))?;
    let first_epoch = pass_proposal(&production, "require-bound-signatures").await?;
    production.wait_for_epoch(first_epoch).await?;
    let (directory, account) =
        (production.directory.path(), KEYS.derive_load_key(1).get_public_key());
    let [url, rehearsal_url] =
        [&production, &rehearsal].map(|cluster| cluster.get_node(0).get_url());
    let transfer = format!(
        "transfer --owner-key owner.key --recipient {account} --amount 1 --expiry-seconds 200"
    );

    run_command(directory, &format!("{transfer} --node {rehearsal_url} --output online.json"), 0)
        .await?;
    assert_failure(directory, &format!("submit online.json --node {url}"), 3, "genesis hash")
        .await?;
    write_json(&directory.join("old.json"), &sign_transfer(1, 1, 200_000), WriteMode::CreateNew)?;
    let submit = format!("submit old.json --node {url}");
    assert_failure(directory, &submit, 5, "must also cover the genesis hash").await?;
    for file in ["online.json", "old.json"] {
        run_command(directory, &format!("submit {file} --node {rehearsal_url}"), 0).await?;
    }

    run_command(directory, &format!("{transfer} --node {url}"), 0).await?;
    let hash = production.get_genesis_hash();
    let arguments = format!("{transfer} --genesis-hash {hash} --output offline.json");
    let output =
        build_command(directory, &arguments).args(["--chain-name", CHAIN_NAME]).output().await?;
    assert!(output.status.success(), "{output:?}");
    run_command(directory, &format!("submit offline.json --node {url}"), 0).await.map(drop)
}
