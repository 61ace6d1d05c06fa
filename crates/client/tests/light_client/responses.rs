//! Generates `vectors/provider_responses.json`, which the cases of `provider_cases.json` refer to.
//!
//! Rewrite it with `cargo test -p handoff-client --test light_client -- --ignored`.

use std::collections::BTreeMap;

use handoff_api::{
    ApiError, BalanceProofInfo, CheckpointInfo, ConsistencyProof, Cursor, ErrorCode,
    GenerationList, Handoff, HandoffPage, ReceiptPage,
};
use handoff_ledger::prove_balance;
use handoff_ledger::testing::{TestChain, build_parameters, derive_account};
use handoff_types::*;
use handoff_verifier::TrustedState;
use serde::Serialize;
use serde_json::{Value, json};

use crate::cases::get_vector_path;
use crate::generations::Step::{self, *};
use crate::generations::execute_history;
use crate::mock::{compute_root, prove_subtree};

/// The steps of each history follow a common prefix, which ends in epoch 1 with 2 entries.
const HISTORIES: [(&str, &[Step]); 11] = [
    ("prefix", &[]),
    ("lost", &[Transfer(3)]),
    ("main", &[Transfer(3), Transfer(4)]),
    ("idle", &[Transfer(3), Transfer(4), FinishEpoch]),
    ("later", &[Transfer(3), Transfer(4), FinishEpoch, Transfer(5)]),
    ("long_fork", &[Transfer(6), Transfer(7), Transfer(8)]),
    ("later_fork", &[Transfer(6), Transfer(7), FinishEpoch, Transfer(8)]),
    ("recovering", &[Recover(10), Transfer(4)]),
    ("recovered", &[Recover(10), FinishEpoch, Transfer(4), Transfer(5)]),
    (
        "recovered_twice",
        &[Recover(10), FinishEpoch, Transfer(4), Transfer(5), Recover(20), FinishEpoch],
    ),
    (
        "recovered_twice_in_epoch",
        &[Recover(10), Transfer(4), Transfer(5), Recover(20), FinishEpoch],
    ),
];

fn build_success(body: impl Serialize) -> Value {
    json!({ "status": 200, "body": body })
}

fn build_error(code: ErrorCode, resume_from: Option<Cursor>) -> Value {
    let body = ApiError { resume_from, ..ApiError::new(code, "mock") };
    json!({ "status": code.get_http_status(), "body": body })
}

/// Returns the responses of an honest node to requests of generation 0, and some false ones.
fn list_responses(chain: &TestChain) -> BTreeMap<String, Value> {
    let lineage = chain.ledger.get_view().lineage.clone();
    let checkpoint = chain.sign_checkpoint(chain.ledger.compute_checkpoint());
    let entries = Vec::from_iter(chain.history.iter().flat_map(|(_, block)| block.entries.iter()));
    let hashes = Vec::from_iter(entries.iter().map(|entry| entry.compute_leaf_hash()));
    let (log_size, generation) = (hashes.len() as u64, lineage.get_number());
    let build_page = |positions: Vec<u64>, next_position, checkpoint: &SignedCheckpoint| {
        let subtrees = merkle::list_multiproof_subtrees(&positions, log_size).into_iter();
        let proof =
            subtrees.map(|range| compute_root(&hashes[range.start as usize..range.end as usize]));
        let page = ProvedPage {
            entries: positions.iter().map(|position| entries[*position as usize].clone()).collect(),
            proof: proof.collect(),
            checkpoint: checkpoint.clone(),
            next_position: Position(next_position),
        };
        build_success(ReceiptPage { generation, ..ReceiptPage::from(&page) })
    };
    let handoffs = chain.ledger.iter_epoch_summaries(Epoch(1)).filter_map(|summary| {
        let generation_preimage = summary.find_preimage(&lineage);
        Some(Handoff { generation_preimage, ..summary.handoff.as_ref()?.into() })
    });
    let account = derive_account(0);
    let (balance, path) = prove_balance(&chain.ledger, &account).expect("the account exists");
    let balance = BalanceProof { account, balance, path, checkpoint: checkpoint.clone() };
    let generations = lineage.get_generations().to_vec();
    let mut false_generations = generations.clone();
    false_generations.iter_mut().for_each(|generation| generation.log_size = log_size);
    let (mut unsigned, mut other_chain) = (checkpoint.clone(), checkpoint.clone());
    unsigned.checkpoint.height.0 += 1;
    other_chain.checkpoint.chain_id = ChainId([7; 32]);
    let mut responses = BTreeMap::from_iter(
        [
            ("checkpoint", build_success(CheckpointInfo::from(&checkpoint))),
            ("handoffs", build_success(HandoffPage { handoffs: handoffs.collect() })),
            ("balance", build_success(BalanceProofInfo::from(balance))),
            ("generations", build_success(GenerationList { generations })),
            ("false_generations", build_success(GenerationList { generations: false_generations })),
            ("other_chain_checkpoint", build_success(CheckpointInfo::from(&other_chain))),
            ("empty_page", build_page(Vec::new(), 0, &checkpoint)),
            ("unsigned_page", build_page((2..log_size).collect(), log_size, &unsigned)),
            (
                "page_without_2",
                build_page((0..2).chain(3..log_size).collect(), log_size, &checkpoint),
            ),
        ]
        .map(|(name, response)| (name.to_string(), response)),
    );
    for from in 0..=log_size {
        let page = build_page((from..log_size).collect(), log_size, &checkpoint);
        let shared_size = lineage.find_shared_log_size(0).filter(|size| *size < from);
        let refusal = shared_size.map(|size| {
            let cursor = Cursor { position: Position(size), generation };
            build_error(ErrorCode::HistoryReplaced, Some(cursor))
        });
        responses.insert(format!("page/{from}"), refusal.unwrap_or(page.clone()));
        responses.insert(format!("newest_page/{from}"), page);
    }
    for new_size in 2..=hashes.len() {
        for old_size in 2..new_size {
            let proof =
                prove_subtree(&hashes[..new_size], old_size, 1 << old_size.trailing_zeros());
            let name = format!("consistency/{old_size}/{new_size}");
            responses.insert(name, build_success(ConsistencyProof { proof }));
        }
    }
    responses
}

#[test]
#[ignore = "rewrites vectors/provider_responses.json"]
fn generate_responses() {
    // The Rust client reads the real clock, so the proofs are in the past, and the trust never expires.
    let TestChain { genesis, balances, .. } = TestChain::new(4, build_parameters());
    let spec = GenesisSpec { created_at_ms: 1_700_000_000_000, ..genesis.spec };
    let create_chain = || {
        let mut chain = TestChain::from_spec(spec.clone(), balances.clone());
        chain.time_ms = spec.created_at_ms;
        chain
    };
    let state = TrustedState::from_genesis(&create_chain().genesis).expect("the genesis is valid");
    let state = TrustedState { trusting_period_ms: 1 << 50, ..state };
    let cases = std::fs::read_to_string(get_vector_path("provider_cases.json"));
    let cases = cases.expect("the file is readable");
    let false_cursor = Cursor { position: Position(0), generation: 10 };
    let mut responses = BTreeMap::from([
        (
            "error/history_replaced".into(),
            build_error(ErrorCode::HistoryReplaced, Some(false_cursor)),
        ),
        ("error/history_unavailable".into(), build_error(ErrorCode::HistoryUnavailable, None)),
        ("error/not_found".into(), build_error(ErrorCode::NotFound, None)),
        ("error/overloaded".into(), build_error(ErrorCode::Overloaded, None)),
    ]);
    let routes = ["checkpoint", "handoffs", "balance", "generations", "page", "consistency"];
    for (history, steps) in HISTORIES {
        for (key, response) in list_responses(&execute_history(create_chain(), steps)) {
            let name = format!("{history}/{key}");
            let is_honest = routes.iter().any(|route| key.split('/').next() == Some(route));
            if is_honest || cases.contains(&format!("\"{name}\"")) {
                responses.insert(name, response);
            }
        }
    }
    let vectors = json!({ "state": state, "account": derive_account(0), "responses": responses });
    let text = serde_json::to_string_pretty(&vectors).expect("the vectors are JSON");
    std::fs::write(get_vector_path("provider_responses.json"), text + "\n")
        .expect("the file is writable");
}
