use std::convert::Infallible;
use std::sync::Arc;

use handoff_chain::Chain;
use handoff_epoch::verify_command;
use handoff_ledger::Ledger;
use handoff_ledger::testing::{TestChain, build_parameters, derive_account, derive_keys};
use handoff_types::{
    Action, Placement, ReconfigurationCommand, RoundTripReport, Term, ValidatorIndex,
};

/// Every validator reports `round_trips_ms[seed]` to the validator with account `seed`.
pub fn build_placement(chain: &TestChain, round_trips_ms: [u16; 4]) -> ReconfigurationCommand {
    let view = chain.ledger.get_view();
    let mut ordered_ms = [0; 4];
    for (seed, round_trip_ms) in (0..).zip(round_trips_ms) {
        ordered_ms[usize::from(find_index(chain, seed))] = round_trip_ms;
    }
    let reports = (0..4).map(|seed| {
        let keys = derive_keys(seed);
        RoundTripReport::new(view, find_index(chain, seed), &ordered_ms, |message| {
            keys.expose_identity_key().sign(message)
        })
    });
    ReconfigurationCommand::Placement(Arc::new(Placement::new(view, reports)))
}

fn find_index(chain: &TestChain, seed: u64) -> ValidatorIndex {
    chain.ledger.get_view().get_validators().find_account(&derive_account(seed)).unwrap()
}

fn list_preferred_seeds(chain: &TestChain) -> Vec<u64> {
    let view = chain.ledger.get_view();
    let is_preferred = |seed: &u64| {
        let index = view.get_validators().find_account(&derive_account(*seed));
        index.is_some_and(|index| view.get_preferred_leaders().contains(&index))
    };
    (0..4).filter(is_preferred).collect()
}

#[test]
fn placement_applies_once_and_survives_snapshots_and_a_switch() {
    let mut chain = TestChain::new(10, build_parameters());
    chain.term = Term::FIRST;
    assert_eq!(list_preferred_seeds(&chain), [0, 1, 2, 3]);
    let first = build_placement(&chain, [90, 80, 20, 10]);
    verify_command(chain.ledger.get_view(), &first).unwrap();
    chain.commit_block(Vec::new(), Some(first.clone()));
    assert_eq!(list_preferred_seeds(&chain), [2, 3]);
    chain.commit_block(Vec::new(), Some(build_placement(&chain, [10, 20, 80, 90])));
    chain.commit_block(Vec::new(), Some(first.clone()));
    assert_eq!(list_preferred_seeds(&chain), [0, 1]);
    assert_eq!(chain.ledger.get_view().get_placement_sequence(), 2);

    chain.commit_action(0, Action::Leave {});
    while chain.ledger.get_view().get_epoch().0 == 0 {
        chain.advance_phase();
        chain.ledger =
            Chain::from_chunks::<Ledger>(chain.ledger.encode_chunks().map(Ok::<_, Infallible>))
                .unwrap();
    }
    chain.commit_block(Vec::new(), Some(first));
    assert_eq!(list_preferred_seeds(&chain), [1, 2]);
    assert_eq!(chain.ledger.get_view().get_placement_sequence(), 0);
}
