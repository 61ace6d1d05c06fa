//! The light client against mock providers that serve real signatures.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::{StatusCode, Uri};
use axum::routing::get;
use axum::{Json, Router};
use handoff_api::{
    ApiError, BalanceProofInfo, CheckpointInfo, ConsistencyProof, ErrorCode, Handoff, HandoffPage,
};
use handoff_client::{ClientError, LightClient, LightClientError, NodeClient, get_unix_time_ms};
use handoff_ledger::prove_balance;
use handoff_ledger::testing::{TestChain, build_parameters, derive_account};
use handoff_types::*;
use handoff_verifier::{Evidence, HandoffHistory, TrustedState, VerifyError};
use parking_lot::Mutex;

/// What a provider serves.
#[derive(Clone)]
struct Proofs {
    handoffs: Vec<SignedHandoff>,
    /// It replaces `handoffs` in the page from epoch 1.
    first_page: Option<Vec<SignedHandoff>>,
    checkpoint: SignedCheckpoint,
    /// It is served for every account.
    balance: BalanceProofInfo,
    /// The provider answers `not_found` in place of `balance`.
    lacks_account: bool,
    /// It is served for every pair of sizes.
    consistency_proof: Vec<Hash>,
    genesis: Genesis,
    /// If it is set, each page has one handoff and takes this long.
    page_delay: Option<Duration>,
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
    let (first_page, lacks_account, consistency_proof) = Default::default();
    let genesis = chain.genesis.clone();
    (
        chain,
        state,
        Proofs {
            handoffs,
            first_page,
            checkpoint,
            balance,
            lacks_account,
            consistency_proof,
            genesis,
            page_delay: None,
        },
    )
}

fn append_epochs(chain: &mut TestChain, proofs: &mut Proofs, epoch_count: usize) {
    (0..epoch_count).for_each(|_| chain.finish_epoch());
    let summaries = chain.ledger.iter_epoch_summaries(Epoch(1));
    proofs.handoffs = summaries.filter_map(|summary| summary.handoff.clone()).collect();
    proofs.checkpoint = chain.sign_checkpoint(chain.ledger.compute_checkpoint());
}

type SharedProofs = Arc<Mutex<Proofs>>;

async fn serve_handoffs(State(proofs): State<SharedProofs>, uri: Uri) -> Json<HandoffPage> {
    let from = uri.query().and_then(|query| query.strip_prefix("from=")?.split('&').next());
    let from: usize = from.and_then(|text| text.parse().ok()).expect("the query has `from`");
    let page_delay = proofs.lock().page_delay;
    tokio::time::sleep(page_delay.unwrap_or_default()).await;
    let proofs = proofs.lock();
    let handoffs = proofs.first_page.as_ref().filter(|_| from == 1).unwrap_or(&proofs.handoffs);
    let page = handoffs.iter().skip(from - 1).take(page_delay.map_or(usize::MAX, |_| 1));
    Json(HandoffPage { handoffs: page.map(Handoff::from).collect() })
}

/// The provider serves the present content of the returned [`SharedProofs`].
async fn start_provider(proofs: &Proofs) -> (NodeClient, SharedProofs) {
    start_silent_provider(proofs, Duration::ZERO).await
}

/// The provider ignores its connections for `silence`.
async fn start_silent_provider(proofs: &Proofs, silence: Duration) -> (NodeClient, SharedProofs) {
    let proofs = Arc::new(Mutex::new(proofs.clone()));
    let serve_balance = async |proofs: State<SharedProofs>| {
        let (proofs, error) =
            (proofs.lock(), ApiError::new(ErrorCode::NotFound, "no such account"));
        let balance = (!proofs.lacks_account).then(|| Json(proofs.balance.clone()));
        balance.ok_or((StatusCode::NOT_FOUND, Json(error)))
    };
    let serve_consistency_proof = async |proofs: State<SharedProofs>| {
        Json(ConsistencyProof { proof: proofs.lock().consistency_proof.clone() })
    };
    let serve_checkpoint =
        async |proofs: State<SharedProofs>| Json(CheckpointInfo::from(&proofs.lock().checkpoint));
    let serve_genesis = async |proofs: State<SharedProofs>| Json(proofs.lock().genesis.clone());
    let router = Router::new()
        .route("/health/live", get(async || ()))
        .route("/v1/genesis", get(serve_genesis))
        .route("/v1/handoffs", get(serve_handoffs))
        .route("/v1/accounts/{id}/proof", get(serve_balance))
        .route("/v1/consistency-proof", get(serve_consistency_proof))
        .route("/v1/checkpoint", get(serve_checkpoint))
        .with_state(proofs.clone());
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.expect("a port is free");
    let url = format!("http://{}", listener.local_addr().expect("the socket is bound"));
    tokio::spawn(async move {
        tokio::time::sleep(silence).await;
        axum::serve(listener, router).await
    });
    (NodeClient::new(&url).expect("the URL is valid"), proofs)
}

async fn start_client(state: &TrustedState, providers: &[&Proofs]) -> LightClient {
    let mut clients = Vec::new();
    for proofs in providers {
        clients.push(start_provider(proofs).await.0);
    }
    LightClient::new(state.clone(), clients)
}

/// Replaces the handoff at `index` by another one with a valid signature.
fn fork_handoff(chain: &TestChain, proofs: &Proofs, index: usize) -> Proofs {
    let mut fork = proofs.clone();
    let SignedHandoff { statement, signature } = &mut fork.handoffs[index];
    statement.validator_set_hash = Hash::default();
    *signature = chain.sign_message(Epoch(index as u64), &statement.encode_message());
    fork
}

/// Replaces the checkpoint by one with a valid signature.
fn fork_checkpoint(
    chain: &TestChain,
    proofs: &Proofs,
    change_checkpoint: impl FnOnce(&mut Checkpoint),
) -> Proofs {
    let mut checkpoint = proofs.checkpoint.checkpoint.clone();
    change_checkpoint(&mut checkpoint);
    Proofs { checkpoint: chain.sign_checkpoint(checkpoint), ..proofs.clone() }
}

async fn expect_conflict(client: &mut LightClient) -> Evidence {
    let expected_state = client.get_state().clone();
    let result = client.update_state().await.map(drop);
    let Err(LightClientError::Conflict(evidence)) = result else {
        panic!("update_state returned {result:?}, expected a conflict");
    };
    assert_eq!(client.get_state(), &expected_state);
    evidence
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
#[should_panic(expected = "the provider may have pruned that log")]
async fn a_replayed_checkpoint_does_not_block_updates_from_a_pruning_provider() {
    update_beside_old_checkpoint(false, false)
        .await
        .expect("the provider may have pruned that log");
}

#[tokio::test]
async fn an_update_fails_if_a_trusted_fork_withholds_the_proof_from_an_old_checkpoint() {
    let result = update_beside_old_checkpoint(true, false).await;
    assert!(result.is_err(), "a withheld consistency proof hides the fork");
}

/// Returns the proofs of a chain that was restored to the genesis of `chain` after its last block.
fn build_recovered_chain(chain: &TestChain, lost: &Proofs) -> Proofs {
    let (mut recovered_chain, mut recovered) =
        (TestChain::new(4, build_parameters()), lost.clone());
    recovered_chain.time_ms = chain.time_ms + 1;
    // Other dealers give the recovered chain another group key.
    recovered_chain.commit_action(3, Action::Leave {});
    append_epochs(&mut recovered_chain, &mut recovered, 2);
    recovered
}

/// Returns the state that a release before 0.5.0 saves after an update from `proofs`.
async fn build_state_without_history(
    genesis_state: &TrustedState,
    proofs: &Proofs,
) -> TrustedState {
    let mut client = start_client(genesis_state, &[proofs]).await;
    client.update_state().await.expect("the proofs are valid");
    TrustedState { history: HandoffHistory::default(), ..client.get_state().clone() }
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
        client.update_state().await.expect("the checkpoint is valid");
        assert!(client.get_history().is_empty());

        let mut client = start_client(&state, &[forged, &honest]).await;
        client.update_state().await.expect("the checkpoint is valid");
        assert_eq!(client.get_history().get_epoch_range(), Some(Epoch(1)..=Epoch(2)));
    }
}

#[tokio::test]
#[should_panic(expected = "the lost handoff yields no evidence")]
async fn a_handoff_that_is_lost_before_the_first_update_of_this_release_yields_evidence() {
    let (chain, genesis_state, lost) = build_chain();
    let state = build_state_without_history(&genesis_state, &lost).await;
    let mut client = start_client(&state, &[&build_recovered_chain(&chain, &lost)]).await;
    let error = client.update_state().await.expect_err("the recovered chain has another key");
    assert!(matches!(error, LightClientError::Conflict(_)), "the lost handoff yields no evidence");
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

/// `light-client --once` and `verify-balance` link their providers like this.
#[tokio::test]
#[should_panic(expected = "the conflict of the silent provider was missed")]
async fn a_linked_provider_that_is_silent_for_less_than_the_request_timeout_is_compared() {
    let (chain, state, honest) = build_chain();
    let fork = fork_handoff(&chain, &honest, 1);
    let (fork_provider, proofs) = start_provider(&fork).await;
    let providers =
        [fork_provider, start_silent_provider(&honest, Duration::from_secs(14)).await.0];
    let linked_providers = providers.iter().map(|provider| provider.with_alternatives(&providers));
    let mut client = LightClient::new(state, linked_providers.collect());
    let sign_checkpoints = async {
        loop {
            tokio::time::sleep(Duration::from_millis(500)).await;
            let mut proofs = proofs.lock();
            *proofs = fork_checkpoint(&chain, &proofs, |checkpoint| {
                (checkpoint.height, checkpoint.timestamp_ms) =
                    (checkpoint.height.next(), get_unix_time_ms());
            });
        }
    };
    let result = tokio::select! {
        result = client.update_state() => result,
        never = sign_checkpoints => never,
    };
    if !matches!(result, Err(LightClientError::Conflict(_))) {
        result.expect("the fork's proofs are valid");
        panic!("the conflict of the silent provider was missed");
    }
}

#[tokio::test]
async fn a_provider_cannot_extend_its_timeout_with_short_pages() {
    let (mut chain, state, mut slow) = build_chain();
    append_epochs(&mut chain, &mut slow, 8);
    slow.page_delay = Some(Duration::from_millis(700));
    let provider = start_provider(&slow).await.0.with_timeout(Duration::from_secs(1));
    let mut client = LightClient::new(state, vec![provider]);
    let hash = slow.handoffs[9].statement.compute_hash();
    for result in [client.update_state().await.map(drop), client.restore_trust(hash).await] {
        let is_timeout =
            matches!(result, Err(LightClientError::Request(ClientError::Timeout { .. })));
        assert!(is_timeout, "{result:?}");
    }
}

#[tokio::test]
#[should_panic(expected = "one provider serves the trusted history")]
async fn a_fork_before_the_trusted_hash_is_no_conflict_while_the_trusted_history_is_served() {
    let (chain, genesis_state, trusted) = build_chain();
    let resumed = build_recovered_chain(&chain, &trusted);
    let state = restore_at_last_handoff(&genesis_state, &trusted);
    let mut client = start_client(&state, &[&resumed, &trusted]).await;
    for _ in 0..2 {
        client.update_state().await.expect("one provider serves the trusted history");
    }
}

#[tokio::test]
async fn not_found_from_a_provider_of_another_chain_is_no_answer() {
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
async fn not_found_without_a_checkpoint_is_no_answer_and_hides_no_expiry() {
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

/// The provider answers `not_found` on every route that `router` lacks.
async fn start_gateway(router: Router) -> NodeClient {
    let error = ApiError::new(ErrorCode::NotFound, "no such route");
    let router = router.fallback((StatusCode::NOT_FOUND, Json(error)));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.expect("a port is free");
    let url = format!("http://{}", listener.local_addr().expect("the socket is bound"));
    tokio::spawn(axum::serve(listener, router).into_future());
    NodeClient::new(&url).expect("the URL is valid")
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
#[should_panic(expected = "FutureTimestamp")]
fn the_verifier_follows_a_handoff_from_a_state_that_a_fast_clock_started() {
    let (mut chain, genesis_state, mut proofs) = build_chain();
    let state = build_fast_clock_state(&genesis_state, &proofs);
    append_epochs(&mut chain, &mut proofs, 1);
    (state.verify_handoffs(&proofs.handoffs, get_unix_time_ms(), std::num::NonZeroUsize::MIN))
        .expect("no handoff is ahead of the corrected clock");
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
