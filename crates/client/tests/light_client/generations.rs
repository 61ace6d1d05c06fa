//! Histories before and after recoveries with a loss. A test chain executes each of them.

use std::sync::LazyLock;
use std::time::Duration;

use handoff_api::{Cursor, Handoff, ReceiptPage};
use handoff_client::{LightClient, LightClientError, get_unix_time_ms};
use handoff_ledger::prove_balance;
use handoff_ledger::testing::{TestChain, build_parameters, build_transfer, derive_account};
use handoff_types::*;
use handoff_verifier::{Replacement, TrustedState};

use self::Step::*;
use crate::mock::*;

#[derive(Clone, Copy)]
pub enum Step {
    Transfer(u128),
    FinishEpoch,
    /// Begins the generation with this number.
    Recover(u64),
    /// Like `Recover` during a DKG, whose group key the discarded history then has too.
    RecoverInHandoff(u64),
}

/// All histories start at one time, so equal steps give equal blocks.
static START: LazyLock<(TrustedState, Proofs)> = LazyLock::new(|| {
    let (_, state, proofs) = build_chain();
    (state, proofs)
});

/// The steps that all histories share. They end in epoch 1, with 2 entries.
const PREFIX: [Step; 3] = [Transfer(1), FinishEpoch, Transfer(2)];

/// Returns `chain` after [`PREFIX`] and `steps`.
pub fn execute_history(mut chain: TestChain, steps: &[Step]) -> TestChain {
    for step in PREFIX.iter().chain(steps) {
        match *step {
            Transfer(amount) => drop(chain.commit_action(0, build_transfer(1, amount))),
            FinishEpoch => {
                let view = chain.ledger.get_view();
                if view.get_epoch().next() >= view.lineage.get_first_trusted_epoch() {
                    chain.dkg_seed = view.lineage.get_number() + 1;
                }
                chain.finish_epoch();
            }
            Recover(number) | RecoverInHandoff(number) => {
                let handoff_count = if matches!(step, Recover(_)) { 1 } else { 2 };
                let view = chain.ledger.get_view();
                let generation = Generation {
                    number,
                    parent_id: view.lineage.compute_id(),
                    plan_hash: Hash::default(),
                    branch_epoch: view.get_epoch(),
                    branch_rounds: [chain.ledger.get_head().round, Round(0)],
                    log_size: chain.ledger.compute_checkpoint().log_size,
                    first_trusted_epoch: Epoch(view.get_epoch().0 + handoff_count),
                };
                chain.commit_block(
                    Vec::new(),
                    Some(ReconfigurationCommand::Recover(generation.into())),
                );
            }
        }
    }
    chain
}

/// Returns the proofs of the history that `steps` create after [`PREFIX`].
fn build_history(steps: &[Step]) -> Proofs {
    let mut chain = TestChain::new(4, build_parameters());
    chain.time_ms = START.0.trusted_at_ms;
    let (mut chain, mut proofs) = (execute_history(chain, steps), START.1.clone());
    append_epochs(&mut chain, &mut proofs, 0);
    let (summaries, view) = (chain.ledger.iter_epoch_summaries(Epoch(1)), chain.ledger.get_view());
    proofs.preimages =
        summaries.filter_map(|summary| summary.find_preimage(&view.lineage)).collect();
    let entries = chain.history.iter().flat_map(|(_, executed)| executed.entries.iter());
    proofs.leaf_hashes = entries.map(|entry| entry.compute_leaf_hash()).collect();
    let account = derive_account(0);
    let (balance, path) = prove_balance(&chain.ledger, &account).expect("the account exists");
    let checkpoint = proofs.checkpoint.clone();
    Proofs { balance: BalanceProof { account, balance, path, checkpoint }.into(), ..proofs }
}

fn build_recovered() -> Proofs {
    build_history(&[Recover(10), FinishEpoch, Transfer(4), Transfer(5)])
}

/// Returns histories that end in the epoch of the branch, in the recovered epoch and beyond it. Their
/// logs are shorter than, as long as and longer than the recovered one.
fn build_discarded() -> [Proofs; 4] {
    [
        build_history(&[Transfer(3)]),
        build_history(&[Transfer(3); 9]),
        build_history(&[Transfer(3), FinishEpoch, Transfer(3)]),
        build_history(&[Transfer(3), FinishEpoch, FinishEpoch, Transfer(3), Transfer(3)]),
    ]
}

fn withhold_preimages(proofs: &Proofs) -> Proofs {
    Proofs { preimages: Vec::new(), ..proofs.clone() }
}

/// Returns the state after one update from `proofs`, as a restarted client reads it.
async fn follow_history(proofs: &Proofs) -> TrustedState {
    let mut client = start_client(&START.0, &[proofs]).await;
    client.update_state().await.expect("the proofs are valid");
    let json = serde_json::to_string(client.get_state()).expect("a state is serializable");
    serde_json::from_str(&json).expect("the JSON is valid")
}

/// Asserts that the client follows `expected`, and reports each of `ignored`, in either order.
async fn assert_follows(state: &TrustedState, expected: &Proofs, ignored: &[&Proofs]) {
    let mut providers = [ignored, &[expected]].concat();
    for _ in 0..2 {
        let mut client = start_client(state, &providers).await;
        let proof = client.fetch_balance(&derive_account(0), None).await;
        assert_eq!(proof.expect("one provider is current").checkpoint, expected.checkpoint);
        for mut client in [client, start_client(state, &providers).await] {
            client.update_state().await.expect("one provider is current");
            assert_eq!(client.get_state().checkpoint.as_ref(), Some(&expected.checkpoint));
            let uncompared = client.get_uncompared_providers();
            assert_eq!(uncompared.len(), ignored.len(), "{uncompared:?}");
        }
        providers.reverse();
    }
}

/// Asserts that every call fails with `expected`, and leaves the state unchanged.
async fn assert_replaced(mut client: LightClient, expected: Replacement) {
    let state = client.get_state().clone();
    let results = [
        client.fetch_balance(&derive_account(0), None).await.map(drop),
        client.update_state().await.map(drop),
        client.restore_trust(state.current.statement_hash).await,
    ];
    for result in results {
        let actual = result.as_ref().err().and_then(LightClientError::get_replacement);
        assert_eq!(actual, Some(expected), "{result:?}");
    }
    assert_eq!(client.get_state(), &state);
}

#[tokio::test]
async fn a_client_in_the_common_prefix_ends_on_the_recovered_history() {
    let recovered = build_recovered();
    for state in [START.0.clone(), follow_history(&build_history(&[])).await] {
        for discarded in &build_discarded() {
            assert_follows(&state, &recovered, &[discarded, discarded]).await;
        }
    }
}

#[tokio::test]
async fn a_client_does_not_fall_back_to_a_discarded_history() {
    let mut recovered = build_recovered();
    recovered.lacks_account = true;
    let [.., discarded] = build_discarded();
    let mut client = start_client(&START.0, &[&discarded, &recovered]).await;
    let result = client.fetch_balance(&derive_account(0), None).await;
    let Err(LightClientError::Request(error)) = result else { panic!("{result:?}") };
    assert_eq!(error.get_code(), Some(handoff_api::ErrorCode::NotFound));

    recovered.checkpoint.checkpoint.height.0 += 1;
    let mut client = start_client(&START.0, &[&discarded, &recovered]).await;
    let result = client.update_state().await;
    let Err(LightClientError::Request(error)) = result else { panic!("{result:?}") };
    assert_eq!(
        (error.get_code(), client.get_state()),
        (Some(handoff_api::ErrorCode::Stale), &START.0)
    );
}

#[tokio::test]
async fn a_client_on_the_recovered_history_ignores_and_reports_a_discarded_one() {
    let recovered = build_recovered();
    let state = follow_history(&recovered).await;
    for discarded in &build_discarded() {
        assert_follows(&state, &recovered, &[discarded]).await;
        let result = start_client(&state, &[discarded]).await.update_state().await;
        let is_retryable =
            matches!(&result, Err(LightClientError::Request(error)) if error.is_retryable());
        assert!(is_retryable, "{result:?}");
    }
}

#[tokio::test]
async fn a_fork_before_the_trusted_hash_is_no_conflict_while_the_trusted_history_is_served() {
    let trusted = build_recovered();
    let [.., resumed] = build_discarded();
    let [first, second] = [&trusted, &resumed].map(|proofs| &proofs.handoffs[1].statement);
    assert!(first.timestamp_ms <= second.timestamp_ms, "the resumed history hands off later");
    let hash = first.compute_hash();
    let state = START.0.restore_trust(&trusted.handoffs, hash, get_unix_time_ms());
    assert_follows(&state.expect("the handoffs lead to the hash"), &trusted, &[&resumed]).await;

    let mut client = start_client(&START.0, &[&resumed, &trusted]).await;
    client.restore_trust(hash).await.expect("one provider has the statement");
    assert_follows(client.get_state(), &trusted, &[&resumed]).await;
}

#[tokio::test]
async fn a_client_on_a_discarded_history_fails_with_the_log_size_of_the_branch() {
    let (recovered, expected) = (build_recovered(), Replacement { generation: 10, log_size: 2 });
    let lacking = Proofs { lacks_account: true, ..recovered.clone() };
    for discarded in &build_discarded() {
        let state = follow_history(discarded).await;
        for providers in
            [&[&recovered][..], &[discarded, discarded, &recovered], &[discarded, &lacking]]
        {
            assert_replaced(start_client(&state, providers).await, expected).await;
        }
    }
}

#[tokio::test]
async fn a_checkpoint_of_the_recovered_history_before_its_handoff_is_not_replaced() {
    let state = follow_history(&build_history(&[Recover(10), Transfer(4)])).await;
    let recovered = build_history(&[Recover(10), Transfer(4), FinishEpoch, Transfer(5)]);
    for discarded in &build_discarded() {
        assert_follows(&state, &recovered, &[discarded]).await;
    }
}

#[tokio::test]
async fn a_conflict_within_a_generation_is_a_fork() {
    let recovered = build_recovered();
    let state = follow_history(&recovered).await;
    let other_handoff = build_history(&[Recover(10), Transfer(6), FinishEpoch]);
    let other_log = build_history(&[Recover(10), FinishEpoch, Transfer(6)]);
    for fork in [&other_handoff, &other_log] {
        for state in [&START.0, &state] {
            expect_conflict(&mut start_client(state, &[&recovered, fork]).await).await;
        }
    }
}

#[tokio::test]
async fn a_recovery_that_continues_a_discarded_history_replaces_the_earlier_recovery() {
    let first = build_recovered();
    let second = build_history(&[Transfer(3), FinishEpoch, FinishEpoch, Recover(20), FinishEpoch]);
    assert_follows(&START.0, &second, &[&first]).await;
    assert_follows(&follow_history(&second).await, &second, &[&first]).await;
    let client = start_client(&follow_history(&first).await, &[&first, &second]).await;
    assert_replaced(client, Replacement { generation: 20, log_size: 2 }).await;
}

#[tokio::test]
async fn log_size_accounts_for_every_recovery_since_the_trusted_history() {
    let [.., discarded] = build_discarded();
    let state = follow_history(&discarded).await;
    let twice = build_history(&[Recover(10), FinishEpoch, Transfer(4), Recover(20), FinishEpoch]);
    let client = start_client(&state, &[&twice]).await;
    assert_replaced(client, Replacement { generation: 20, log_size: 2 }).await;
    let client = start_client(&follow_history(&build_recovered()).await, &[&twice]).await;
    assert_replaced(client, Replacement { generation: 20, log_size: 3 }).await;

    // Generation 10 has no handoff, so only the log of the last common handoff is known to be shared.
    let twice = build_history(&[Recover(10), Transfer(4), Recover(20), FinishEpoch]);
    let client = start_client(&state, &[&twice]).await;
    assert_replaced(client, Replacement { generation: 20, log_size: 1 }).await;
}

#[tokio::test]
async fn a_provider_that_withholds_the_preimage_decides_nothing() {
    let (recovered, [.., discarded]) = (build_recovered(), build_discarded());
    let withholding = withhold_preimages(&recovered);
    expect_conflict(&mut start_client(&START.0, &[&withholding, &discarded]).await).await;
    let mut client = start_client(&START.0, &[&withholding, &discarded, &recovered]).await;
    client.update_state().await.expect("one provider serves the preimage");
    assert_eq!(client.get_state().checkpoint, Some(recovered.checkpoint));
    assert_eq!(client.get_history().get_generation_number(), 10);
}

#[tokio::test]
async fn a_handoff_that_was_stored_without_its_preimage_gets_it_from_any_provider() {
    let (first, [.., discarded]) = (build_recovered(), build_discarded());
    let second = build_history(&[Transfer(3), Recover(20), FinishEpoch]);
    let state = follow_history(&withhold_preimages(&second)).await;
    assert_eq!(state.history.get_generation_number(), 0);
    assert_follows(&state, &second, &[&discarded, &first]).await;

    // The first update stores it, so the recovered history needs no provider afterwards.
    let mut client = start_client(&state, &[&second]).await;
    client.update_state().await.expect("the proofs are valid");
    let result = start_client(client.get_state(), &[&discarded, &first]).await.update_state().await;
    assert!(matches!(result, Err(LightClientError::Request(_))), "{result:?}");
}

#[tokio::test]
async fn a_preimage_counts_only_if_a_valid_signature_covers_it() {
    let (mut forged, [.., trusted]) = (build_recovered(), build_discarded());
    let mut preimage = forged.preimages[0].clone();
    preimage.generation.number += 1;
    let handoff =
        Handoff { generation_preimage: Some(preimage.clone()), ..(&forged.handoffs[1]).into() };
    assert!(handoff.decode().is_err());
    forged.handoffs[1].statement.transcript_hash = preimage.compute_hash();
    forged.preimages = vec![preimage];
    for state in [START.0.clone(), follow_history(&trusted).await] {
        assert_follows(&state, &trusted, &[&forged]).await;
    }

    // The first handoff that differs is valid, and only the one of the higher generation is forged.
    let mut forged = build_history(&[Transfer(3), FinishEpoch, Recover(20), FinishEpoch]);
    forged.handoffs[2].signature = forged.handoffs[1].signature;
    let trusted = build_recovered();
    assert_follows(&follow_history(&trusted).await, &trusted, &[&forged]).await;
}

#[tokio::test]
async fn a_key_whose_trusting_period_is_over_replaces_no_history() {
    let [.., trusted] = build_discarded();
    let (state, recovered) = (follow_history(&trusted).await, build_recovered());
    let expiry_ms = trusted.handoffs[1].statement.timestamp_ms + state.trusting_period_ms;
    for (now_ms, is_replaced) in [(expiry_ms - 1, true), (expiry_ms, false)] {
        let (mut history, thread_count) = (state.history.clone(), std::num::NonZeroUsize::MIN);
        history.retain_trusted(&state, now_ms);
        let fork =
            history.find_fork(&state, &recovered.handoffs, &recovered.preimages, thread_count);
        let replacement = fork.and_then(|fork| history.find_replacement(&fork.history));
        assert_eq!(replacement.is_some(), is_replaced);
    }
}

#[tokio::test]
async fn messages_of_a_key_that_both_histories_share_stop_no_client() {
    let recovered = build_history(&[RecoverInHandoff(10), FinishEpoch, FinishEpoch, Transfer(4)]);
    let [.., in_shared_epoch, beyond] = build_discarded();
    let [first, second] = [&recovered, &beyond].map(|proofs| &proofs.handoffs[1].statement);
    assert_eq!(first.group_key, second.group_key);
    let state = follow_history(&recovered).await;
    for discarded in [&in_shared_epoch, &beyond] {
        let mut spliced = Proofs { preimages: recovered.preimages.clone(), ..discarded.clone() };
        spliced.handoffs[1] = recovered.handoffs[1].clone();
        for state in [&START.0, &state] {
            assert_follows(state, &recovered, &[discarded, &spliced]).await;
        }
        let client = start_client(&follow_history(discarded).await, &[&recovered]).await;
        assert_replaced(client, Replacement { generation: 10, log_size: 2 }).await;
    }
}

/// Returns `proofs` with an empty page that ends at the end of its log, and names `generation`.
fn add_empty_page(proofs: &Proofs, generation: u64) -> Proofs {
    let Checkpoint { log_size, log_root, .. } = proofs.checkpoint.checkpoint;
    let page = ProvedPage {
        entries: Vec::new(),
        proof: vec![log_root],
        checkpoint: proofs.checkpoint.clone(),
        next_position: Position(log_size),
    };
    let receipt_page = Some(ReceiptPage { generation, ..ReceiptPage::from(&page) });
    Proofs { receipt_page, ..proofs.clone() }
}

#[tokio::test]
async fn a_page_can_neither_invent_a_generation_nor_hide_that_its_cursor_is_replaced() {
    // The recovery has replaced the log from position 2.
    let (original, recovered) = (build_history(&[Transfer(3)]), build_recovered());
    for (proofs, (position, generation), page_generation, is_valid) in [
        (&original, (1, 0), 0, true),
        (&original, (1, 0), 99, false),
        (&original, (1, 10), 0, false),
        (&recovered, (2, 0), 10, true),
        (&recovered, (3, 10), 10, true),
        (&recovered, (3, 0), 10, false),
        (&recovered, (3, 0), 0, false),
        (&recovered, (3, 10), 99, false),
    ] {
        let mut client = start_client(&START.0, &[&add_empty_page(proofs, page_generation)]).await;
        let cursor = Cursor { position: Position(position), generation };
        let result = client.fetch_entries(Some(derive_account(0)), cursor, Duration::ZERO).await;
        let actual = result.as_ref().ok().map(|page| page.next_cursor.generation);
        assert_eq!(actual, is_valid.then_some(page_generation), "{cursor:?}: {result:?}");
    }
    let providers = [99, 0].map(|generation| add_empty_page(&original, generation));
    let mut client = start_client(&START.0, &providers.each_ref()).await;
    let result = client.fetch_entries(Some(derive_account(0)), Cursor::default(), Duration::ZERO);
    assert_eq!(result.await.expect("one page is valid").next_cursor.generation, 0);
}
