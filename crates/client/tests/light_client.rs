//! The light client against mock providers that serve real signatures.

use axum::routing::get;
use axum::{Json, Router};
use handoff_api::{BalanceProofInfo, CheckpointInfo, ConsistencyProof, Handoff, HandoffPage};
use handoff_client::{LightClient, LightClientError, NodeClient, get_unix_time_ms};
use handoff_ledger::prove_balance;
use handoff_ledger::testing::{TestChain, build_parameters, derive_account};
use handoff_types::*;
use handoff_verifier::{TrustedState, VerifyError};

/// What a provider serves.
#[derive(Clone)]
struct Proofs {
    handoffs: Vec<SignedHandoff>,
    checkpoint: SignedCheckpoint,
    /// It is served for every account.
    balance: BalanceProofInfo,
    /// It is served for every pair of sizes.
    consistency_proof: Vec<Hash>,
}

/// Returns a chain in epoch 2, its genesis state and its proofs.
fn build_chain() -> (TestChain, TrustedState, Proofs) {
    let mut chain = TestChain::new(4, build_parameters());
    // The light client reads the real clock, so the blocks need recent timestamps.
    chain.time_ms = get_unix_time_ms();
    let genesis_state = TrustedState::from_genesis(&chain.genesis).expect("genesis is valid");
    let state = TrustedState { trusted_at_ms: chain.time_ms, ..genesis_state };
    chain.finish_epoch();
    chain.finish_epoch();
    let summaries = chain.ledger.iter_epoch_summaries(Epoch(1));
    let handoffs = summaries.filter_map(|summary| summary.handoff.clone()).collect();
    let checkpoint = chain.sign_checkpoint(chain.ledger.compute_checkpoint());
    let account = derive_account(0);
    let (balance, path) = prove_balance(&chain.ledger, &account).expect("the account exists");
    let balance = BalanceProof { account, balance, path, checkpoint: checkpoint.clone() }.into();
    (chain, state, Proofs { handoffs, checkpoint, balance, consistency_proof: Vec::new() })
}

async fn start_client(state: &TrustedState, providers: &[&Proofs]) -> LightClient {
    let mut clients = Vec::new();
    for Proofs { handoffs, checkpoint, balance, consistency_proof } in providers {
        let consistency = ConsistencyProof { proof: consistency_proof.clone() };
        let page = HandoffPage { handoffs: handoffs.iter().map(Handoff::from).collect() };
        let router = Router::new()
            .route("/v1/handoffs", get(Json(page)))
            .route("/v1/accounts/{id}/proof", get(Json(balance.clone())))
            .route("/v1/consistency-proof", get(Json(consistency)))
            .route("/v1/checkpoint", get(Json(CheckpointInfo::from(checkpoint))));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.expect("a port is free");
        let url = format!("http://{}", listener.local_addr().expect("the socket is bound"));
        clients.push(NodeClient::new(&url).expect("the URL is valid"));
        tokio::spawn(axum::serve(listener, router).into_future());
    }
    LightClient::new(state.clone(), clients)
}

#[tokio::test]
async fn a_provider_with_an_invalid_proof_is_skipped() {
    let (_, state, honest) = build_chain();
    let mut forged = honest.clone();
    forged.checkpoint.checkpoint.height.0 += 1;
    let mut client = start_client(&state, &[&forged]).await;
    let error = client.update_state().await.expect_err("the signature is invalid");
    assert!(matches!(error, LightClientError::Verify(VerifyError::InvalidSignature { .. })));
    assert_eq!(client.get_state(), &state);

    let mut client = start_client(&state, &[&forged, &honest]).await;
    assert_eq!(client.update_state().await.expect("one provider is honest"), honest.handoffs);
    assert_eq!(client.get_state().checkpoint, Some(honest.checkpoint));
}

#[tokio::test]
async fn providers_on_different_forks_yield_evidence() {
    let (chain, state, honest) = build_chain();
    let mut other_set = honest.clone();
    let SignedHandoff { statement, signature } = &mut other_set.handoffs[1];
    statement.validator_set_hash = Hash::default();
    *signature = chain.sign_message(Epoch(1), &statement.encode_message());
    let checkpoint = Checkpoint { state_root: Hash::default(), ..honest.checkpoint.checkpoint };
    let other_state = Proofs { checkpoint: chain.sign_checkpoint(checkpoint), ..honest.clone() };
    for (fork, signer_epoch) in [(other_set, Epoch(1)), (other_state, Epoch(2))] {
        let mut client = start_client(&state, &[&honest, &fork]).await;
        let Err(LightClientError::Conflict(evidence)) = client.update_state().await else {
            panic!("the conflict under the key of epoch {signer_epoch} was not found");
        };
        assert_eq!(evidence.get_signer_epoch(), signer_epoch);
        assert_eq!(evidence.verify(&state, &honest.handoffs), Ok(()));
        assert_eq!(client.get_state(), &state);
    }
}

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

#[tokio::test]
async fn a_false_balance_another_account_and_an_old_checkpoint_are_refused() {
    let (_, state, honest) = build_chain();
    let (account, mut forged) = (honest.balance.account, honest.clone());
    forged.balance.balance.0 += 1;
    let result = start_client(&state, &[&forged]).await.fetch_balance(&account, None).await;
    assert!(matches!(
        result,
        Err(LightClientError::Verify(VerifyError::InvalidBalanceProof { .. }))
    ));

    let mut client = start_client(&state, &[&honest]).await;
    let result = client.fetch_balance(&derive_account(1), None).await;
    assert!(matches!(result, Err(LightClientError::WrongAccount { .. })));
    let next_position = Position(honest.checkpoint.checkpoint.log_size);
    let result = client.fetch_balance(&account, Some(next_position)).await;
    assert!(matches!(result, Err(LightClientError::OldCheckpoint { .. })));
    assert_eq!(client.get_state(), &state);

    let result =
        start_client(&state, &[&honest, &forged]).await.fetch_balance(&account, None).await;
    assert_eq!(result.expect("one provider is honest").balance, honest.balance.balance);
}

#[test]
fn json_fields_that_differ_from_the_signed_bytes_are_refused() {
    let (_, _, Proofs { handoffs, checkpoint, .. }) = build_chain();
    assert!(Handoff { group_key: GroupKey::default(), ..(&handoffs[0]).into() }.decode().is_err());
    assert!(CheckpointInfo { log_size: 7, ..(&checkpoint).into() }.decode().is_err());
}

#[tokio::test]
async fn a_longer_log_is_accepted_only_with_a_proof_that_it_extends_the_trusted_log() {
    let (chain, genesis_state, base) = build_chain();
    let [first, other_first, second] = [1, 2, 3].map(|byte| merkle::hash_leaf(&[byte]));
    let sign_log = |epoch, log_size, log_root| {
        let (epoch, height) = (Epoch(epoch), Height(log_size));
        chain.sign_checkpoint(Checkpoint {
            epoch,
            height,
            log_size,
            log_root,
            ..base.checkpoint.checkpoint
        })
    };
    let build_provider = |leaves: [Hash; 2], proof: [Hash; 2]| Proofs {
        checkpoint: sign_log(2, 2, merkle::hash_node(&leaves[0], &leaves[1])),
        consistency_proof: proof.into(),
        ..base.clone()
    };
    let state = genesis_state.verify_checkpoint(&sign_log(0, 1, first), get_unix_time_ms());
    let state = state.expect("the checkpoint is valid");
    let honest = build_provider([first, second], [first, second]);
    let fork = build_provider([other_first, second], [other_first, second]);
    let fork_with_false_proof = build_provider([other_first, second], [first, second]);

    let mut client = start_client(&state, &[&fork_with_false_proof]).await;
    let error = client.update_state().await.expect_err("the proof is for another root");
    assert!(matches!(error, LightClientError::Verify(VerifyError::InvalidConsistencyProof { .. })));
    let mut client = start_client(&state, &[&fork]).await;
    let Err(LightClientError::Conflict(evidence)) = client.update_state().await else {
        panic!("the conflict between the logs was not found");
    };
    assert_eq!(
        (evidence.verify(&genesis_state, &base.handoffs), client.get_state()),
        (Ok(()), &state)
    );
    let mut client = start_client(&state, &[&fork_with_false_proof, &honest]).await;
    client.update_state().await.expect("one provider is honest");
    assert_eq!(client.get_state().checkpoint, Some(honest.checkpoint));
}
