//! `balances.json`: a balance proof for each length that the parameters in a manifest can have, and
//! one whose page could be a row of a state map.

use handoff_api::BalanceProofInfo;
use handoff_ledger::prove_balance;
use handoff_ledger::testing::{TestChain, build_parameters, build_transfer, derive_account};
use handoff_types::{AccountId, Action, Amount, BalanceProof, Parameters, PublicKey};
use handoff_verifier::TrustedState;
use serde::{Deserialize, Serialize};

use crate::read_vectors;

#[derive(Serialize, Deserialize)]
pub struct BalanceVector {
    state: TrustedState,
    now_ms: u64,
    proof: BalanceProofInfo,
}

fn build_vector(chain: &TestChain, account: AccountId) -> BalanceVector {
    let (balance, path) = prove_balance(&chain.ledger, &account).expect("the account exists");
    let mut checkpoint = chain.ledger.compute_checkpoint();
    checkpoint.timestamp_ms = chain.time_ms;
    let checkpoint = chain.sign_checkpoint(checkpoint);
    BalanceVector {
        state: TrustedState::from_genesis(&chain.genesis).expect("the genesis is valid"),
        now_ms: chain.time_ms,
        proof: BalanceProof { account, balance, path, checkpoint }.into(),
    }
}

/// The second page has two rows, and its first id encodes two empty keys and a value of 83 bytes.
fn build_ambiguous_vector() -> BalanceVector {
    let (mut chain, mut recipient) =
        (TestChain::with_current_rules(8, build_parameters()), PublicKey([0; 32]));
    (recipient.0[0], recipient.0[9]) = (1, 83);
    let (amount, reference) = (Amount(1_000_000), String::new());
    chain.commit_action(4, Action::Transfer { recipient, amount, reference });
    chain.commit_action(5, build_transfer(8, amount.0));
    build_vector(&chain, derive_account(8))
}

pub fn generate_balances() -> Vec<BalanceVector> {
    let values = [(0, 0, 0), (7, 0, 0), (7, 100, 0), (0, 0, 12), (7, 100, 12)];
    let vectors = values.map(|(transaction_fee, account_fee, max_inactive_epochs)| {
        let (transaction_fee, account_fee) = (Amount(transaction_fee), Amount(account_fee));
        let chain = TestChain::new(
            2,
            Parameters { transaction_fee, account_fee, max_inactive_epochs, ..build_parameters() },
        );
        build_vector(&chain, derive_account(1))
    });
    vectors.into_iter().chain([build_ambiguous_vector()]).collect()
}

#[test]
fn a_page_that_could_be_a_row_of_a_state_map_needs_another_page_of_the_same_state() {
    let BalanceVector { state, now_ms, proof } = build_ambiguous_vector();
    let valid = proof.decode().expect("the proof is well formed");
    state.verify_balance(&valid, now_ms).expect("the proof is valid");
    let (mut page, branches) = valid.path.first_page.clone().expect("the page is ambiguous");
    page[40] ^= 1;
    let same_page = (valid.path.page.clone(), valid.path.branches.clone());
    for first_page in [None, Some((page, branches)), Some(same_page)] {
        let mut proof = valid.clone();
        proof.path.first_page = first_page;
        assert!(state.verify_balance(&proof, now_ms).is_err());
    }
}

#[test]
fn the_stored_balance_proofs_verify() {
    for BalanceVector { state, now_ms, proof } in read_vectors::<[_; 6]>("balances.json") {
        let proof = proof.decode().expect("the proof is well formed");
        state.verify_balance(&proof, now_ms).expect("the proof is valid");
    }
}
