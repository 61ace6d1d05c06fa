//! Providers that stay at an old checkpoint, beside providers that prune.

use std::sync::Arc;

use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use handoff_api::{ApiError, CheckpointInfo, ErrorCode};
use handoff_client::{LightClient, LightClientError};
use handoff_types::*;
use handoff_verifier::TrustedState;
use parking_lot::Mutex;

use crate::mock::*;

/// A client trusts a log of two entries, and another provider has an hour-old checkpoint of one entry.
/// With `is_fork`, that is no prefix of the trusted log, whose provider serves a proof only with `has_proof`.
async fn update_beside_old_checkpoint(
    is_fork: bool,
    has_proof: bool,
) -> Result<(), LightClientError> {
    let (chain, state, base) = build_chain();
    let [first, other_first, second] = [1, 2, 3].map(|byte| merkle::hash_leaf(&[byte]));
    let old_root = if is_fork { other_first } else { first };
    let logs = [(1, old_root, 3_600_000), (2, merkle::hash_node(&first, &second), 0)];
    let [old, mut trusted] = logs.map(|(log_size, log_root, age_ms)| {
        fork_checkpoint(&chain, &base, |checkpoint| {
            checkpoint.height = Height(log_size);
            (checkpoint.log_size, checkpoint.log_root) = (log_size, log_root);
            checkpoint.timestamp_ms -= age_ms;
        })
    });
    if has_proof {
        trusted.consistency_proof = vec![first, second];
    }
    let mut client = start_client(&state, &[&trusted]).await;
    client.update_state().await.expect("no provider contradicts the log");
    start_client(client.get_state(), &[&old, &trusted]).await.update_state().await.map(drop)
}

#[tokio::test]
async fn a_replayed_checkpoint_does_not_block_updates_from_a_provider_with_the_proof() {
    update_beside_old_checkpoint(false, true).await.expect("the trusted log extends the old one");
}

#[tokio::test]
async fn an_update_fails_if_a_trusted_fork_withholds_the_proof_from_an_old_checkpoint() {
    let result = update_beside_old_checkpoint(true, false).await;
    assert!(result.is_err(), "a withheld consistency proof hides the fork");
}

#[tokio::test]
async fn a_checkpoint_that_was_compared_before_the_pruning_blocks_no_update() {
    let (chain, state, base) = build_chain();
    let [first, other_first, second] = [1, 2, 3].map(|byte| merkle::hash_leaf(&[byte]));
    let logs = [(1, first), (1, other_first), (2, merkle::hash_node(&first, &second))];
    let [old, fork, mut trusted] = logs.map(|(log_size, log_root)| {
        fork_checkpoint(&chain, &base, |checkpoint| {
            checkpoint.height = Height(log_size);
            (checkpoint.log_size, checkpoint.log_root) = (log_size, log_root);
        })
    });
    trusted.consistency_proof = vec![first, second];
    let (stopped_provider, stopped_proofs) = start_provider(&old).await;
    let (pruning_provider, pruning_proofs) = start_provider(&trusted).await;
    let mut client = LightClient::new(state, vec![stopped_provider, pruning_provider]);
    for _ in 0..2 {
        client.update_state().await.expect("the provider serves the proof");
    }
    pruning_proofs.lock().consistency_proof.clear();
    for _ in 0..2 {
        client.update_state().await.expect("the old checkpoint has been compared");
    }
    *stopped_proofs.lock() = fork;
    client.update_state().await.expect_err("another root of that size needs its own proof");
}

/// Returns providers of one log at sizes 1, 2 and 3. Each proves only the preceding size.
fn build_growing_log() -> (TrustedState, [Proofs; 3]) {
    let (chain, state, base) = build_chain();
    let [first, second, third] = [1, 2, 3].map(|byte| merkle::hash_leaf(&[byte]));
    let pair = merkle::hash_node(&first, &second);
    let logs = [
        (1, first, Vec::new()),
        (2, pair, vec![first, second]),
        (3, merkle::hash_node(&pair, &third), vec![pair, third]),
    ];
    let proofs = logs.map(|(log_size, log_root, consistency_proof)| {
        let proofs = fork_checkpoint(&chain, &base, |checkpoint| {
            checkpoint.height = Height(log_size);
            (checkpoint.log_size, checkpoint.log_root) = (log_size, log_root);
        });
        Proofs { consistency_proof, ..proofs }
    });
    (state, proofs)
}

#[tokio::test]
async fn a_prefix_that_the_first_update_proved_needs_no_second_proof() {
    let (state, [old, trusted, _]) = build_growing_log();
    let (provider, proofs) = start_provider(&trusted).await;
    let mut client = LightClient::new(state, vec![start_provider(&old).await.0, provider]);
    client.update_state().await.expect("the provider serves the proof");
    proofs.lock().consistency_proof.clear();
    client.update_state().await.expect("the old checkpoint has been compared");
}

#[tokio::test]
async fn a_prefix_whose_pruned_proof_the_first_update_tolerated_is_not_proven() {
    let (state, [old, trusted, _]) = build_growing_log();
    let checkpoint = Json(CheckpointInfo::from(&trusted.checkpoint));
    let refusal = (StatusCode::GONE, Json(ApiError::new(ErrorCode::Pruned, "position 0")));
    let router = Router::new()
        .route("/v1/checkpoint", get(checkpoint))
        .route("/v1/consistency-proof", get(refusal))
        .route("/v1/handoffs", get(serve_handoffs))
        .with_state(Arc::new(Mutex::new(trusted)));
    let providers = vec![start_provider(&old).await.0, start_gateway(router).await];
    let mut client = LightClient::new(state, providers);
    client.update_state().await.expect("the client trusts no log yet");
    let result = client.update_state().await;
    assert!(matches!(result, Err(LightClientError::PrunedLog { log_size: 1 })), "{result:?}");
}

#[tokio::test]
async fn an_update_that_omits_a_provider_keeps_its_proven_prefix() {
    let (state, [old, trusted, extended]) = build_growing_log();
    let (provider, proofs) = start_provider(&trusted).await;
    let providers = vec![start_provider(&old).await.0, provider.clone()];
    let mut client = LightClient::new(state, providers.clone());
    for _ in 0..2 {
        client.update_state().await.expect("the provider serves the proof");
    }
    *proofs.lock() = extended;
    for providers in [vec![provider], providers] {
        client.set_providers(providers);
        client.update_state().await.expect("the old checkpoint has been compared");
    }
}

#[tokio::test]
async fn prefixes_of_an_older_log_count_only_if_the_trusted_log_extends_it() {
    let (state, [old, trusted, extended]) = build_growing_log();
    let mut client = start_client(&state, &[&old, &trusted]).await;
    for _ in 0..2 {
        client.update_state().await.expect("the provider serves the proof");
    }
    let prefixes = client.get_proven_prefixes();
    let mut json = serde_json::to_value(&prefixes).expect("the prefixes are serializable");
    json["trusted_log"]["log_root"] = serde_json::json!(Hash::default());
    let fork_prefixes = serde_json::from_value(json).expect("only log_root has changed");
    let state = build_state_without_history(&state, &extended).await;
    for (prefixes, is_valid) in [(fork_prefixes, false), (prefixes, true)] {
        let client = start_client(&state, &[&old, &extended]).await;
        let result = client.with_proven_prefixes(prefixes).update_state().await;
        assert_eq!(result.is_ok(), is_valid, "{result:?}");
    }
}

/// Epoch 2 starts at position 2, and the client trusts its log of 5 entries. One provider has stopped at
/// `stopped_size`, and the other keeps the log from `oldest_position` on.
async fn update_beside_stopped_provider(
    stopped_size: usize,
    oldest_position: u64,
) -> Result<(), LightClientError> {
    let (chain, state, base) = build_chain();
    let leaf_hashes: Vec<_> = (0..6).map(|byte| merkle::hash_leaf(&[byte])).collect();
    let [stopped, trusted, newest] = [stopped_size, 5, 6].map(|log_size| Proofs {
        leaf_hashes: leaf_hashes.clone(),
        oldest_position,
        ..fork_checkpoint(&chain, &base, |checkpoint| {
            checkpoint.epoch = Epoch(if log_size < 2 { 1 } else { 2 });
            (checkpoint.height, checkpoint.log_size) = (Height(log_size as u64), log_size as u64);
            checkpoint.log_root = compute_root(&leaf_hashes[..log_size]);
        })
    });
    let mut client = start_client(&state, &[&trusted]).await;
    client.update_state().await.expect("no provider contradicts the log");
    start_client(client.get_state(), &[&stopped, &newest]).await.update_state().await.map(drop)
}

#[tokio::test]
async fn a_replayed_checkpoint_does_not_block_updates_from_a_provider_that_prunes_whole_epochs() {
    for stopped_size in 1..=5 {
        update_beside_stopped_provider(stopped_size, 2).await.expect("epoch 2 is retained");
    }
}

#[tokio::test]
async fn a_provider_that_has_pruned_a_part_of_the_trusted_epoch_is_refused_beside_a_stopped_one() {
    let result = update_beside_stopped_provider(3, 4).await;
    assert!(matches!(result, Err(LightClientError::PrunedLog { log_size: 3 })), "{result:?}");
}
