//! Invalid proofs, and conflicts within one generation.

use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use handoff_api::{ApiError, BalanceProofInfo, CheckpointInfo, ErrorCode, Handoff};
use handoff_client::{LightClient, LightClientError, get_unix_time_ms};
use handoff_ledger::testing::{TestChain, build_parameters, derive_account};
use handoff_types::*;
use handoff_verifier::{HandoffHistory, TrustedState, VerifyError};

use crate::mock::*;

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
    expect_conflict(&mut start_client(&state, &[&fork_with_false_proof, &honest]).await).await;
    let honest_log_with_false_proof = build_provider([first, second], [other_first, second]);
    let mut client = start_client(&state, &[&honest_log_with_false_proof, &honest]).await;
    client.update_state().await.expect("one provider is honest");
    assert_eq!(client.get_state().checkpoint, Some(honest.checkpoint));
}

#[tokio::test]
async fn an_unsigned_handoff_of_an_earlier_epoch_is_neither_returned_nor_evidence() {
    let (mut chain, state, mut honest) = build_chain();
    append_epochs(&mut chain, &mut honest, 2);
    let [first, second] = [1, 2].map(|byte| {
        let mut page = honest.handoffs.clone();
        page[3] = page[0].clone();
        page[3].statement.validator_set_hash = Hash([byte; 32]);
        Proofs { first_page: Some(page), ..honest.clone() }
    });
    let result = start_client(&state, &[&first]).await.update_state().await.map(drop);
    assert!(matches!(result, Err(LightClientError::Verify(VerifyError::EpochGap { .. }))));
    let result = start_client(&state, &[&first, &second, &honest]).await.update_state().await;
    assert_eq!(result.expect("one provider is honest"), honest.handoffs);
}

#[tokio::test]
async fn a_fork_with_a_repeated_handoff_is_not_adopted() {
    let (chain, state, honest) = build_chain();
    let fork = fork_handoff(&chain, &honest, 1);
    let mut fork = fork_checkpoint(&chain, &fork, |checkpoint| checkpoint.height.0 += 1);
    fork.first_page = Some(vec![honest.handoffs[0].clone(); 2]);
    let result = start_client(&state, &[&honest, &fork]).await.update_state().await;
    assert_eq!(result.expect("one provider is honest"), honest.handoffs);
}

#[tokio::test]
async fn a_valid_handoff_is_compared_even_if_its_provider_fails_afterwards() {
    let (chain, state, honest) = build_chain();
    let mut fork = fork_handoff(&chain, &honest, 1);
    fork.checkpoint.checkpoint.height.0 += 1;
    let evidence = expect_conflict(&mut start_client(&state, &[&honest, &fork]).await).await;
    assert_eq!(evidence.verify(&state, &honest.handoffs), Ok(()));
}

#[tokio::test]
async fn the_longest_log_must_extend_the_logs_of_the_other_providers() {
    let (chain, state, base) = build_chain();
    let [first, other_first, second] = [1, 2, 3].map(|byte| merkle::hash_leaf(&[byte]));
    let build_provider = |log_size, log_root, proof: &[Hash]| Proofs {
        consistency_proof: proof.into(),
        ..fork_checkpoint(&chain, &base, |checkpoint| {
            checkpoint.height = Height(log_size);
            (checkpoint.log_size, checkpoint.log_root) = (log_size, log_root);
        })
    };
    let shorter = build_provider(1, first, &[]);
    let extension = build_provider(2, merkle::hash_node(&first, &second), &[first, second]);
    let fork_root = merkle::hash_node(&other_first, &second);
    let fork = build_provider(2, fork_root, &[other_first, second]);
    let evidence = expect_conflict(&mut start_client(&state, &[&shorter, &fork]).await).await;
    assert_eq!(evidence.verify(&state, &base.handoffs), Ok(()));

    let mut client = start_client(&state, &[&fork]).await;
    client.update_state().await.expect("no provider contradicts the fork");
    expect_conflict(&mut start_client(client.get_state(), &[&shorter, &fork]).await).await;

    let fork_without_proof = build_provider(2, fork_root, &[]);
    for (longer, expected) in [(&extension, &extension), (&fork_without_proof, &shorter)] {
        let mut client = start_client(&state, &[longer, &shorter]).await;
        client.update_state().await.expect("no conflict is proved");
        assert_eq!(client.get_state().checkpoint.as_ref(), Some(&expected.checkpoint));
    }
}

#[tokio::test]
async fn a_shorter_log_in_a_later_epoch_yields_evidence_and_stops_the_client() {
    let (chain, state, restored) = build_chain();
    let lost = fork_checkpoint(&chain, &restored, |checkpoint| {
        (checkpoint.epoch, checkpoint.height, checkpoint.log_size) = (Epoch(1), Height(1), 5);
    });
    let (provider, proofs) = start_provider(&lost).await;
    let mut client = LightClient::new(state.clone(), vec![provider]);
    client.update_state().await.expect("the checkpoint is valid");
    *proofs.lock() = restored.clone();
    let evidence = expect_conflict(&mut client).await;
    assert_eq!(evidence.verify(&state, &restored.handoffs), Ok(()));
    *proofs.lock() = lost;
    assert_eq!(expect_conflict(&mut client).await, evidence);
}

#[tokio::test]
async fn a_retired_key_yields_evidence_only_with_a_valid_conflicting_signature() {
    let (mut chain, state, lagging) = build_chain();
    let mut current = lagging.clone();
    append_epochs(&mut chain, &mut current, 2);
    let other_handoff = fork_handoff(&chain, &lagging, 0);
    let higher_checkpoint = fork_checkpoint(&chain, &lagging, |fork| fork.height = Height(1000));
    let mut unsigned = lagging.clone();
    unsigned.handoffs[0].statement.validator_set_hash = Hash::default();
    unsigned.checkpoint.checkpoint.height = Height(1000);
    for fork in [other_handoff, higher_checkpoint] {
        let (provider, proofs) = start_provider(&current).await;
        let mut client = LightClient::new(state.clone(), vec![provider]);
        client.update_state().await.expect("the proofs are valid");
        for outdated in [&lagging, &unsigned] {
            *proofs.lock() = outdated.clone();
            let result = client.update_state().await;
            assert!(
                matches!(&result, Err(LightClientError::Request(error)) if error.is_retryable()),
                "{result:?}"
            );
        }
        *proofs.lock() = fork;
        assert_eq!(expect_conflict(&mut client).await.verify(&state, &current.handoffs), Ok(()));
    }
}

#[tokio::test]
async fn a_saved_history_proves_a_fork_only_within_the_trusting_period() {
    let (chain, genesis_state, honest) = build_chain();
    let mut client = start_client(&genesis_state, &[&honest]).await;
    client.update_state().await.expect("the proofs are valid");
    let json = serde_json::to_string(client.get_history()).expect("a history is serializable");
    let mut history: HandoffHistory = serde_json::from_str(&json).expect("the JSON is valid");
    let (state, mut fork) = (client.get_state(), fork_handoff(&chain, &honest, 0));
    fork.checkpoint.checkpoint.height.0 += 1;
    let mut restarted = start_client(state, &[&fork]).await.with_history(history.clone());
    assert_eq!(expect_conflict(&mut restarted).await.verify(&genesis_state, &[]), Ok(()));

    let expiry_ms = honest.handoffs[0].statement.timestamp_ms + state.trusting_period_ms;
    history.retain_trusted(state, expiry_ms);
    assert_eq!(history.get_epoch_range(), Some(Epoch(2)..=Epoch(2)));
    history.retain_trusted(&genesis_state, expiry_ms);
    assert_eq!(history.get_epoch_range(), None);
}

#[tokio::test]
async fn an_outdated_history_does_not_replace_the_history_of_the_state() {
    let (chain, genesis_state, honest) = build_chain();
    let mut client = start_client(&genesis_state, &[&honest]).await;
    client.update_state().await.expect("the proofs are valid");
    let mut outdated = HandoffHistory::default();
    outdated.append_handoffs(&genesis_state, &honest.handoffs[..1]);
    let mut fork = fork_handoff(&chain, &honest, 0);
    fork.checkpoint.checkpoint.height.0 += 1;
    let mut restarted = start_client(client.get_state(), &[&fork]).await.with_history(outdated);
    assert_eq!(restarted.get_history(), client.get_history());
    expect_conflict(&mut restarted).await;
}

#[tokio::test]
async fn a_provider_that_lacks_the_account_is_compared_by_its_checkpoint() {
    let (chain, state, complete) = build_chain();
    let lacking = Proofs { lacks_account: true, ..complete.clone() };
    let mut client = start_client(&state, &[&complete, &lacking]).await;
    client.fetch_balance(&derive_account(0), None).await.expect("the checkpoints agree");

    let restored = fork_checkpoint(&chain, &lacking, |fork| fork.timestamp_ms += 1);
    let mut client = start_client(&state, &[&complete, &restored]).await;
    let result = client.fetch_balance(&derive_account(0), None).await;
    assert!(matches!(result, Err(LightClientError::Conflict(_))), "{result:?}");
}

#[tokio::test]
async fn a_lost_handoff_outside_the_saved_history_yields_evidence() {
    let (chain, genesis_state, lost) = build_chain();
    let mut client = start_client(&genesis_state, &[&lost]).await;
    client.update_state().await.expect("the proofs are valid");
    let (mut recovered_chain, mut recovered) = (TestChain::new(4, build_parameters()), lost);
    recovered_chain.time_ms = chain.history[0].0.header.timestamp_ms + 1;
    // Other dealers give the recovered chain another group key.
    recovered_chain.commit_action(3, Action::Leave {});
    append_epochs(&mut recovered_chain, &mut recovered, 2);
    let restarted = start_client(client.get_state(), &[&recovered]).await;
    expect_conflict(&mut restarted.with_history(client.get_history().clone())).await;

    let json = serde_json::to_string(client.get_state()).expect("a state is serializable");
    let saved_state = serde_json::from_str(&json).expect("the JSON is valid");
    let result = start_client(&saved_state, &[&recovered]).await.update_state().await;
    assert!(
        matches!(result, Err(LightClientError::Conflict(_))),
        "the lost handoff yields no evidence: {result:?}"
    );
}

#[tokio::test]
async fn an_update_fails_if_the_provider_of_a_trusted_fork_withholds_the_consistency_proof() {
    let (chain, state, base) = build_chain();
    let [first, other_first, second] = [1, 2, 3].map(|byte| merkle::hash_leaf(&[byte]));
    let logs = [(1, first), (2, merkle::hash_node(&other_first, &second))];
    let [honest, fork] = logs.map(|(log_size, log_root)| {
        fork_checkpoint(&chain, &base, |checkpoint| {
            checkpoint.height = Height(log_size);
            (checkpoint.log_size, checkpoint.log_root) = (log_size, log_root);
        })
    });
    let mut client = start_client(&state, &[&fork]).await;
    client.update_state().await.expect("no provider contradicts the fork");
    let fork_with_proof = Proofs { consistency_proof: vec![other_first, second], ..fork.clone() };
    expect_conflict(&mut start_client(client.get_state(), &[&honest, &fork_with_proof]).await)
        .await;

    let result = start_client(client.get_state(), &[&honest, &fork]).await.update_state().await;
    assert!(result.is_err(), "a withheld consistency proof hides the fork");
}

#[tokio::test]
async fn not_found_from_a_provider_of_another_chain_is_inconclusive() {
    let (_, state, honest) = build_chain();
    let lacking = Proofs { lacks_account: true, ..honest };
    let other_state = TrustedState { chain_id: ChainId([7; 32]), ..state.clone() };
    let mut client = start_client(&other_state, &[&lacking]).await;
    let result = client.fetch_balance(&derive_account(0), None).await;
    assert!(
        matches!(result, Err(LightClientError::Verify(VerifyError::WrongChain { .. }))),
        "{result:?}"
    );

    let mut client = start_client(&state, &[&lacking]).await;
    let result = client.fetch_balance(&derive_account(0), None).await;
    let Err(LightClientError::Request(error)) = result else { panic!("{result:?}") };
    assert_eq!(error.get_code(), Some(ErrorCode::NotFound));
}

#[tokio::test]
async fn a_discarded_not_found_does_not_override_that_of_a_valid_provider() {
    let (_, state, honest) = build_chain();
    let lacking = Proofs { lacks_account: true, ..honest };
    let mut other_chain = lacking.clone();
    other_chain.checkpoint.checkpoint.chain_id = ChainId([7; 32]);
    let mut client = start_client(&state, &[&lacking, &other_chain]).await;
    let result = client.fetch_balance(&derive_account(0), None).await;
    let Err(LightClientError::Request(error)) = result else { panic!("{result:?}") };
    assert_eq!(error.get_code(), Some(ErrorCode::NotFound));
}

#[tokio::test]
async fn not_found_without_a_checkpoint_is_inconclusive_and_hides_no_expiry() {
    let (_, state, honest) = build_chain();
    let refusal =
        (StatusCode::TOO_MANY_REQUESTS, Json(ApiError::new(ErrorCode::Overloaded, "mock")));
    let unverified = start_gateway(Router::new().route("/v1/checkpoint", get(refusal))).await;

    let mut client = LightClient::new(state.clone(), vec![unverified.clone()]);
    let result = client.fetch_balance(&derive_account(0), None).await;
    let Err(LightClientError::Request(error)) = result else { panic!("{result:?}") };

    let (lacking, _) = start_provider(&Proofs { lacks_account: true, ..honest }).await;
    let expired_state = TrustedState { trusted_at_ms: 0, ..state };
    let mut client = LightClient::new(expired_state, vec![unverified, lacking]);
    let result = client.fetch_balance(&derive_account(0), None).await;
    let has_expired =
        matches!(result, Err(LightClientError::Verify(VerifyError::TrustExpired { .. })));
    assert_eq!((error.get_code(), has_expired), (Some(ErrorCode::Overloaded), true));
}

#[tokio::test]
async fn not_found_for_a_checkpoint_handoffs_or_a_consistency_proof_becomes_stale() {
    let (chain, genesis_state, proofs) = build_chain();
    let [trusted, extended] = [1, 2].map(|log_size| {
        fork_checkpoint(&chain, &proofs, |checkpoint| {
            (checkpoint.height, checkpoint.log_size) = (Height(log_size), log_size);
        })
    });
    let trusted_state = build_state_without_history(&genesis_state, &trusted).await;
    let balance = proofs.balance.decode().expect("the proof is well formed");
    let balance =
        BalanceProofInfo::from(BalanceProof { checkpoint: extended.checkpoint, ..balance });
    let gateway =
        start_gateway(Router::new().route("/v1/accounts/{id}/proof", get(Json(balance)))).await;
    let create_client =
        |state: &TrustedState| LightClient::new(state.clone(), vec![gateway.clone()]);
    let results = [
        create_client(&genesis_state).update_state().await.map(drop),
        create_client(&genesis_state).restore_trust(Hash::default()).await,
        create_client(&genesis_state).fetch_balance(&derive_account(0), None).await.map(drop),
        create_client(&trusted_state).fetch_balance(&derive_account(0), None).await.map(drop),
    ];
    let codes = results.map(|result| match result {
        Err(LightClientError::Request(error)) => error.get_code(),
        result => panic!("the result is {result:?}, expected a failed request"),
    });
    assert_eq!(codes, [Some(ErrorCode::Stale); 4]);
}
