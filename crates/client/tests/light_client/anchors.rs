//! Trusted hashes, and states that lack the handoffs that lead to them.

use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use handoff_api::{ApiError, CheckpointInfo, ErrorCode};
use handoff_client::{LightClient, LightClientError, NodeClient, get_unix_time_ms};
use handoff_ledger::testing::derive_account;
use handoff_types::*;
use handoff_verifier::{HandoffHistory, TrustedState, VerifyError};

use crate::mock::*;

#[tokio::test]
async fn an_expired_client_continues_only_from_a_trusted_hash() {
    let (_, state, proofs) = build_chain();
    let mut client = start_client(&TrustedState { trusted_at_ms: 0, ..state }, &[&proofs]).await;
    let error = client.update_state().await.expect_err("the trusting period is over");
    assert!(matches!(error, LightClientError::Verify(VerifyError::TrustExpired { .. })));
    assert!(client.restore_trust(Hash::default()).await.is_err());
    let trusted_hash = proofs.handoffs[1].statement.compute_hash();
    client.restore_trust(trusted_hash).await.expect("the provider has the statement");
    client.update_state().await.expect("trust is restored");
    assert_eq!(client.get_state().current.epoch, Epoch(2));
}

fn restore_at_last_handoff(genesis_state: &TrustedState, proofs: &Proofs) -> TrustedState {
    let hash = proofs.handoffs.last().expect("there is a handoff").statement.compute_hash();
    let result = genesis_state.restore_trust(&proofs.handoffs, hash, get_unix_time_ms());
    result.expect("the handoffs lead to the hash")
}

#[tokio::test]
async fn a_lost_handoff_before_an_upgrade_or_a_trusted_hash_yields_evidence() {
    let (chain, genesis_state, lost) = build_chain();
    let recovered = build_recovered_chain(&chain, &lost);
    for state in [
        build_state_without_history(&genesis_state, &lost).await,
        restore_at_last_handoff(&genesis_state, &lost),
    ] {
        expect_conflict(&mut start_client(&state, &[&recovered, &lost]).await).await;

        let mut client = start_client(&state, &[&lost]).await;
        client.update_state().await.expect("the proofs are valid");
        let json = serde_json::to_string(client.get_state()).expect("a state is serializable");
        let saved_state = serde_json::from_str(&json).expect("the JSON is valid");
        let evidence = expect_conflict(&mut start_client(&saved_state, &[&recovered]).await).await;
        assert_eq!(evidence.verify(&genesis_state, &[]), Ok(()));
    }
}

#[tokio::test]
async fn a_history_that_ended_before_the_trusted_hash_is_no_conflict() {
    let (chain, genesis_state, lost) = build_chain();
    let recovered = build_recovered_chain(&chain, &lost);
    let lost_checkpoint = fork_checkpoint(&chain, &lost, |checkpoint| {
        (checkpoint.epoch, checkpoint.height) = (Epoch(0), Height(1000));
    });
    let state = restore_at_last_handoff(&genesis_state, &recovered);
    let mut client = start_client(&state, &[&lost, &lost_checkpoint, &recovered]).await;
    for _ in 0..2 {
        client.update_state().await.expect("the trusted hash has selected the recovered chain");
    }
    assert_eq!(client.get_history().get_epoch_range(), Some(Epoch(1)..=Epoch(2)));
}

#[tokio::test]
async fn only_the_signed_ancestors_of_the_state_enter_its_history() {
    let (chain, genesis_state, honest) = build_chain();
    let state = build_state_without_history(&genesis_state, &honest).await;
    let (mut unsigned, mut other_genesis) = (honest.clone(), honest.clone());
    unsigned.handoffs[0].signature = honest.handoffs[1].signature;
    other_genesis.genesis.spec.created_at_ms += 1;
    let forks = [0, 1].map(|index| fork_handoff(&chain, &honest, index));
    for forged in [unsigned, other_genesis].iter().chain(&forks) {
        let mut client = start_client(&state, &[forged]).await;
        let result = client.update_state().await;
        assert!(matches!(result, Err(LightClientError::MissingHistory { .. })), "{result:?}");
        assert!(client.get_history().is_empty());

        let mut client = start_client(&state, &[forged, &honest]).await;
        client.update_state().await.expect("the checkpoint is valid");
        assert_eq!(client.get_history().get_epoch_range(), Some(Epoch(1)..=Epoch(2)));
    }
}

#[tokio::test]
async fn an_unavailable_provider_may_have_the_trusted_hash_that_a_lagging_one_lacks() {
    let (mut chain, state, lagging) = build_chain();
    let mut current = lagging.clone();
    append_epochs(&mut chain, &mut current, 1);
    // A bound socket that does not listen refuses connections.
    let socket = tokio::net::TcpSocket::new_v4().expect("a socket is available");
    socket.bind(([127, 0, 0, 1], 0).into()).expect("a port is free");
    let url = format!("http://{}", socket.local_addr().expect("the socket is bound"));
    let mut providers =
        vec![NodeClient::new(&url).expect("the URL is valid"), start_provider(&lagging).await.0];
    for _ in 0..2 {
        let mut client = LightClient::new(state.clone(), providers.clone());
        let result = client.restore_trust(current.handoffs[2].statement.compute_hash()).await;
        assert!(
            matches!(&result, Err(LightClientError::Request(error)) if error.is_retryable()),
            "{result:?}"
        );
        providers.reverse();
    }
}

#[tokio::test]
async fn the_trusted_hash_of_an_ancestor_is_accepted_and_renews_nothing() {
    let (chain, genesis_state, proofs) = build_chain();
    let mut client = start_client(&genesis_state, &[&proofs]).await;
    client.update_state().await.expect("the proofs are valid");
    let expected_state = client.get_state().clone();
    let compute_hash = |proofs: &Proofs| proofs.handoffs[0].statement.compute_hash();
    for hash in [genesis_state.current.statement_hash, compute_hash(&proofs)] {
        client.restore_trust(hash).await.expect("the state descends from the statement");
        assert_eq!(client.get_state(), &expected_state);
    }
    let result = client.restore_trust(compute_hash(&fork_handoff(&chain, &proofs, 0))).await;
    assert!(matches!(result, Err(LightClientError::Verify(VerifyError::UnknownTrustedHash(_)))));
}

#[tokio::test]
async fn a_trusted_hash_after_the_checkpoint_of_a_provider_is_no_failed_verification() {
    let (mut chain, genesis_state, lagging) = build_chain();
    let state = build_state_without_history(&genesis_state, &lagging).await;
    let mut current = lagging.clone();
    append_epochs(&mut chain, &mut current, 1);
    let hash = current.handoffs[2].statement.compute_hash();
    let refusal = (StatusCode::SERVICE_UNAVAILABLE, Json(ApiError::new(ErrorCode::Stale, "mock")));
    let router = Router::new()
        .route("/v1/checkpoint", get(Json(CheckpointInfo::from(&lagging.checkpoint))))
        .route("/v1/handoffs", get(refusal));
    let mut client = LightClient::new(state.clone(), vec![start_gateway(router).await]);
    let result = client.restore_trust(hash).await;
    let Err(LightClientError::Request(error)) = result else { panic!("{result:?}") };
    assert_eq!(error.get_code(), Some(ErrorCode::Stale));

    // This provider has entered the epoch, but lacks its first checkpoint.
    let proofs = Proofs { checkpoint: lagging.checkpoint, ..current };
    let mut client = start_client(&state, &[&proofs]).await;
    client.restore_trust(hash).await.expect("the provider has the statement");
    assert_eq!(client.get_state().current.statement_hash, hash);
}

/// Returns the state after a trusted hash and one update, with a clock that is 8 hours ahead.
fn build_fast_clock_state(genesis_state: &TrustedState, proofs: &Proofs) -> TrustedState {
    let hash = proofs.handoffs[1].statement.compute_hash();
    let fast_time_ms = get_unix_time_ms() + 8 * 3_600_000;
    (genesis_state.restore_trust(&proofs.handoffs, hash, fast_time_ms))
        .and_then(|state| state.verify_checkpoint(&proofs.checkpoint, fast_time_ms))
        .expect("the hash and the checkpoint are of epoch 2")
}

#[tokio::test]
async fn an_update_corrects_a_trusting_period_that_a_fast_clock_started() {
    let (mut chain, genesis_state, mut proofs) = build_chain();
    let state = build_fast_clock_state(&genesis_state, &proofs);
    append_epochs(&mut chain, &mut proofs, 1);
    let mut client = start_client(&state, &[&proofs]).await;
    client.update_state().await.expect("no proof is ahead of the corrected clock");
    assert_eq!(client.get_state().trusted_at_ms, proofs.checkpoint.checkpoint.timestamp_ms);
}

#[tokio::test]
async fn the_correction_of_a_fast_clock_renews_no_expired_trust() {
    let (mut chain, genesis_state, mut proofs) = build_chain();
    let old_proofs = fork_checkpoint(&chain, &proofs, |checkpoint| {
        checkpoint.timestamp_ms = get_unix_time_ms() - 3_600_000;
    });
    let mut state = build_fast_clock_state(&genesis_state, &old_proofs);
    state.trusting_period_ms = 1_800_000;
    append_epochs(&mut chain, &mut proofs, 1);
    let result = start_client(&state, &[&proofs]).await.update_state().await;
    assert!(matches!(result, Err(LightClientError::Verify(VerifyError::TrustExpired { .. }))));

    // Without a checkpoint, the age of the state is unknown.
    state.checkpoint = None;
    let result = start_client(&state, &[&proofs]).await.update_state().await;
    assert!(matches!(result, Err(LightClientError::Verify(VerifyError::FutureTimestamp { .. }))));
}

#[test]
fn the_verifier_follows_a_handoff_from_a_state_that_a_fast_clock_started() {
    let (mut chain, genesis_state, mut proofs) = build_chain();
    let state = build_fast_clock_state(&genesis_state, &proofs);
    append_epochs(&mut chain, &mut proofs, 1);
    (state.verify_handoffs(&proofs.handoffs, get_unix_time_ms(), std::num::NonZeroUsize::MIN))
        .expect("no handoff is ahead of the corrected clock");
}

#[test]
fn a_checkpoint_that_is_older_than_the_trusting_period_keeps_the_time_of_the_trusted_hash() {
    let (_, genesis_state, proofs) = build_chain();
    let hash = proofs.handoffs[1].statement.compute_hash();
    let timestamp_ms = proofs.checkpoint.checkpoint.timestamp_ms;
    let expiry_ms = timestamp_ms + genesis_state.trusting_period_ms;
    for (now_ms, expected) in [(expiry_ms - 1, timestamp_ms), (expiry_ms, expiry_ms)] {
        let state = (genesis_state.restore_trust(&proofs.handoffs, hash, now_ms))
            .and_then(|state| state.verify_checkpoint(&proofs.checkpoint, now_ms));
        assert_eq!(state.map(|state| state.trusted_at_ms), Ok(expected));
    }
}

#[tokio::test]
async fn a_handoff_that_is_lost_before_the_first_update_after_a_trusted_hash_yields_evidence() {
    let (chain, genesis_state, lost) = build_chain();
    let mut client = start_client(&genesis_state, &[&lost]).await;
    let hash = lost.handoffs[1].statement.compute_hash();
    client.restore_trust(hash).await.expect("the provider has the statement");
    let recovered = build_recovered_chain(&chain, &lost);
    let evidence =
        expect_conflict(&mut start_client(client.get_state(), &[&recovered]).await).await;
    assert_eq!(evidence.verify(&genesis_state, &[]), Ok(()));
}

#[tokio::test]
async fn a_state_without_a_history_verifies_nothing_until_it_has_one() {
    let (chain, genesis_state, lost) = build_chain();
    let state = build_state_without_history(&genesis_state, &lost).await;
    let recovered = build_recovered_chain(&chain, &lost);
    let replaying = Proofs { handoffs: recovered.handoffs.clone(), ..lost.clone() };
    for providers in [&[&recovered][..], &[&replaying], &[&replaying, &recovered]] {
        let mut client = start_client(&state, providers).await;
        let results = [
            client.update_state().await.map(drop),
            client.fetch_balance(&derive_account(0), None).await.map(drop),
        ];
        for result in results {
            let is_refused =
                matches!(result, Err(LightClientError::MissingHistory { epoch: Epoch(2) }));
            assert!(is_refused, "{result:?}");
        }
    }
    start_client(&state, &[&lost]).await.update_state().await.expect("the history is served");
}

#[test]
fn a_fork_yields_evidence_within_the_last_1000_handoffs() {
    let (chain, genesis_state, honest) = build_chain();
    let forks = [0, 1].map(|index| fork_handoff(&chain, &honest, index).handoffs);
    // `append_handoffs` verifies nothing, so only the signers of the forks must be real.
    let mut handoffs = honest.handoffs.clone();
    handoffs.extend((3..=1001).map(|epoch| {
        let mut handoff = honest.handoffs[1].clone();
        handoff.statement.epoch = Epoch(epoch);
        handoff
    }));
    let mut history = HandoffHistory::default();
    history.append_handoffs(&genesis_state, &handoffs);
    let find_fork =
        |fork: Vec<_>| history.find_fork(&genesis_state, &fork, &[], std::num::NonZeroUsize::MIN);
    assert_eq!(forks.map(|fork| find_fork(fork).is_some()), [false, true]);
}

#[test]
fn the_first_checkpoint_replaces_the_time_of_a_fast_clock() {
    let (_, mut genesis_state, proofs) = build_chain();
    genesis_state.trusting_period_ms = Parameters::default().trusting_period_ms;
    let state = build_fast_clock_state(&genesis_state, &proofs);
    assert_eq!(state.trusted_at_ms, proofs.checkpoint.checkpoint.timestamp_ms);
}
