//! The record of each validator's work, and the verification of exported proofs.

use anyhow::{Context, Result};
use handoff_client::api::{ConflictProof, Participation};
use handoff_devnet::Signal;
use handoff_types::{
    ConflictingVotes, Epoch, Hash, ProtocolVersion, Round, VoteDomains, VoteKind, VoteTarget,
    encode,
};

use crate::cluster::{Cluster, KEYS, LONG_EPOCH_MS, retry_request, wait_until};
use crate::command::{assert_failure, run_command};
use crate::governance::pass_proposal;
use crate::health::wait_for_status;

async fn read_record(cluster: &Cluster, index: usize, epoch: u64) -> Result<Participation> {
    let node = cluster.get_node(index);
    Ok(retry_request(async || node.get_participation(Epoch(epoch)).await).await?)
}

#[tokio::test(flavor = "multi_thread")]
async fn record_names_a_dead_validator_and_survives_a_restart() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let dead_account = cluster.nodes[0].node.account;
    cluster.nodes[0].take_process().context("node 0 is stopped")?.send_signal(Signal::KILL)?;
    wait_for_status(cluster.get_node(1), |status| {
        status.missing_validators.iter().map(|validator| validator.account).eq([dead_account])
    })
    .await?;
    for epoch in 0..2 {
        let proposal = format!("freeze-now --epoch {epoch}");
        let next_epoch = pass_proposal(&cluster, &proposal).await?;
        for index in 1..4 {
            let node = cluster.get_node(index);
            wait_for_status(node, |status| status.checkpoint_epoch == Some(next_epoch)).await?;
        }
    }
    let record = read_record(&cluster, 1, 1).await?;
    assert!(record.has_ended && record.has_all_blocks && record.conflicts.is_empty());
    for validator in &record.validators {
        let is_running = validator.account != dead_account;
        assert_eq!(validator.vote_fraction, Some(is_running.into()));
        assert_eq!(validator.has_dealt, is_running);
        let expected_version = is_running.then_some(env!("CARGO_PKG_VERSION"));
        assert_eq!(validator.software_version.as_deref(), expected_version);
    }
    let list_terms = |record: &Participation| -> Vec<_> {
        let validators = record.validators.iter();
        validators
            .map(|validator| (validator.led_term_count, validator.failed_term_count))
            .collect()
    };
    assert!(list_terms(&record).iter().any(|(led_count, _)| *led_count > 0));

    cluster.local.stop_nodes().await?;
    cluster.nodes[2].start_process().await?;
    let restarted = read_record(&cluster, 2, 1).await?;
    assert_eq!(list_terms(&restarted), list_terms(&record));
    assert_eq!(restarted.block_count, record.block_count);

    let (directory, node) = (cluster.directory.path(), cluster.get_node(2));
    wait_for_status(node, |status| status.chain_stopped_for_ms.is_some()).await?;
    let status = format!("status --node {}", node.get_url());
    assert_failure(directory, &status, 4, "not ready").await?;
    run_command(directory, &format!("{status} --allow-not-ready"), 0).await?;
    for index in [1, 3] {
        cluster.nodes[index].start_process().await?;
    }
    wait_until(async || {
        read_record(&cluster, 2, 2).await.is_ok_and(|record| !record.stops.is_empty())
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn exported_proof_verifies_only_against_its_signer() -> Result<()> {
    let cluster = Cluster::start(LONG_EPOCH_MS).await?;
    let (directory, url) = (cluster.directory.path(), cluster.get_node(0).get_url());
    let exported = run_command(directory, &format!("participation --node {url}"), 0).await?;
    let mut record: Participation = serde_json::from_value(exported)?;
    let [signer_account, other_account] = [0, 1].map(|index| cluster.nodes[index].node.account);
    let index = record.validators.iter().position(|validator| validator.account == signer_account);
    let signer = index.context("node 0 is no validator")?.try_into()?;
    let keys = KEYS.derive_online_keys(0);
    let (chain_id, genesis_hash) = (cluster.local.network.chain_id, cluster.get_genesis_hash());
    for (account, kind, version, expected_code) in [
        // The name of this chain has no suffix, so another chain can share its id.
        (signer_account, VoteKind::Commit, ProtocolVersion::V4, 7),
        (signer_account, VoteKind::Commit, ProtocolVersion::V5, 0),
        (signer_account, VoteKind::Prepare, ProtocolVersion::V5, 7),
        (other_account, VoteKind::Commit, ProtocolVersion::V5, 7),
    ] {
        let domains =
            VoteDomains::new(chain_id, Epoch(0), genesis_hash, version, &Default::default());
        let votes = [1, 2].map(|byte| {
            let target = VoteTarget { block_hash: Hash([byte; 32]), ..VoteTarget::default() };
            let message = target.encode_message(kind, &domains);
            (target, keys.expose_consensus_key().sign(&message))
        });
        let generation_id = domains.find_generation_id(Round(0));
        let votes = encode(&ConflictingVotes { signer, votes, generation_id });
        record.conflicts = vec![ConflictProof { account, round: Round(0), votes }];
        std::fs::write(directory.join("record.json"), serde_json::to_vec(&record)?)?;
        let command = format!("verify-conflicts record.json --node {url}");
        run_command(directory, &command, expected_code).await?;
    }
    Ok(())
}
