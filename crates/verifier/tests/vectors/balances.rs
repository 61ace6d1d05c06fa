//! `balances.json`: a balance proof for each length that the parameters in a manifest can have.

use handoff_api::BalanceProofInfo;
use handoff_ledger::prove_balance;
use handoff_ledger::testing::{TestChain, build_parameters, derive_account};
use handoff_types::{Amount, BalanceProof, Parameters};
use handoff_verifier::TrustedState;
use serde::{Deserialize, Serialize};

use crate::read_vectors;

#[derive(Serialize, Deserialize)]
pub struct BalanceVector {
    state: TrustedState,
    now_ms: u64,
    proof: BalanceProofInfo,
}

pub fn generate_balances() -> [BalanceVector; 5] {
    let values = [(0, 0, 0), (7, 0, 0), (7, 100, 0), (0, 0, 12), (7, 100, 12)];
    values.map(|(transaction_fee, account_fee, max_inactive_epochs)| {
        let (transaction_fee, account_fee) = (Amount(transaction_fee), Amount(account_fee));
        let chain = TestChain::new(
            2,
            Parameters { transaction_fee, account_fee, max_inactive_epochs, ..build_parameters() },
        );
        let account = derive_account(1);
        let (balance, path) = prove_balance(&chain.ledger, &account).expect("the account exists");
        let mut checkpoint = chain.ledger.compute_checkpoint();
        checkpoint.timestamp_ms = chain.time_ms;
        BalanceVector {
            state: TrustedState::from_genesis(&chain.genesis).expect("the genesis is valid"),
            now_ms: chain.time_ms,
            proof: BalanceProof {
                account,
                balance,
                path,
                checkpoint: chain.sign_checkpoint(checkpoint),
            }
            .into(),
        }
    })
}

#[test]
fn the_stored_balance_proofs_verify() {
    for BalanceVector { state, now_ms, proof } in read_vectors::<[_; 5]>("balances.json") {
        let proof = proof.decode().expect("the proof is well formed");
        state.verify_balance(&proof, now_ms).expect("the proof is valid");
    }
}
