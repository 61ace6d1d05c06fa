use handoff_chain::{Chain, Snapshot};
use handoff_ledger::Ledger;
use handoff_ledger::testing::{TestChain, build_parameters, build_transfer};
use handoff_sync::ProgressEvidence;
use handoff_types::Epoch;

fn build_chain(epoch_count: usize) -> TestChain {
    let mut chain = TestChain::new(10, build_parameters());
    for _ in 0..epoch_count {
        let transfer = chain.build_transaction(0, build_transfer(7, 1));
        chain.commit_block(vec![transfer], None);
        chain.finish_epoch();
    }
    chain
}

fn list_states(chain: &TestChain) -> Vec<Snapshot> {
    let mut ledger = Chain::from_genesis::<Ledger>(&chain.genesis, &chain.balances).unwrap();
    let mut states = vec![ledger.take_snapshot()];
    for (block, _) in &chain.history {
        ledger.execute_block(block);
        states.push(ledger.take_snapshot());
    }
    states
}

/// Lists every handoff, and a checkpoint of every block.
fn list_evidence(chain: &TestChain) -> Vec<ProgressEvidence> {
    let summaries = chain.ledger.iter_epoch_summaries(Epoch(0));
    let handoffs = summaries.filter_map(|summary| summary.handoff.clone());
    let states = list_states(chain).into_iter().skip(1);
    let checkpoints = states.map(|state| chain.sign_checkpoint(state.compute_checkpoint()));
    let checkpoints = checkpoints.map(ProgressEvidence::Checkpoint);
    handoffs.map(ProgressEvidence::Handoff).chain(checkpoints).collect()
}

#[test]
fn no_evidence_contradicts_any_state_of_its_own_history() {
    let chain = build_chain(3);
    let states = list_states(&chain);
    for evidence in list_evidence(&chain) {
        for state in &states {
            assert!(evidence.find_conflict(state).is_none(), "{evidence:?} and {state:?}");
        }
    }
}

#[test]
fn all_evidence_contradicts_a_chain_that_continued_from_an_earlier_state() {
    let (original, mut fork) = (build_chain(3), build_chain(0));
    fork.time_ms = original.time_ms;
    let all_evidence = list_evidence(&original);
    for evidence_count in [all_evidence.len(), 3] {
        fork.time_ms += 1;
        fork.commit_block(Vec::new(), None);
        for evidence in &all_evidence[..evidence_count] {
            assert!(evidence.find_conflict(&fork.ledger).is_some(), "{evidence:?}");
        }
        // The three handoffs also contradict a fork that has a handoff of its own.
        fork.finish_epoch();
    }
}
