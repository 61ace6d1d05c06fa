use handoff_epoch::{EpochTransition, has_trust_expired, is_unretired_quorum};
use handoff_types::{Hash, Phase, Signers, ValidatorSet};

use crate::fixture::{Fixture, GENESIS, build_set, get_seed};

#[test]
fn trust_lasts_one_period_from_the_head_unless_the_operator_renews_it() {
    let mut fixture = Fixture::new(build_set([(0, 1)]));
    fixture.finish_epoch();
    let (state, head) = (&fixture.machine.state, &fixture.machine.head);
    let statement_hash = state.summary.handoff.as_ref().unwrap().statement.compute_hash();
    let expiry_ms = head.timestamp_ms + GENESIS.spec.parameters.trusting_period_ms;
    for (now_ms, trusted_hash, expected) in [
        (0, None, false),
        (expiry_ms - 1, None, false),
        (expiry_ms, None, true),
        (expiry_ms, Some(statement_hash), false),
        (expiry_ms, Some(GENESIS.compute_hash()), true),
        (expiry_ms, Some(Hash::default()), true),
    ] {
        let actual = has_trust_expired(&GENESIS.spec, state, head, trusted_hash, now_ms);
        assert_eq!(actual, expected, "now_ms = {now_ms}, trusted_hash = {trusted_hash:?}");
    }
}

#[test]
fn only_signers_whose_keys_are_in_the_trusted_next_set_count_toward_an_unretired_quorum() {
    let build_equal_set = |seeds: &[u64]| build_set(seeds.iter().map(|seed| (*seed, 1)));
    let current_set = build_equal_set(&[0, 1, 2, 3]);
    let members = current_set.get_members().iter().zip(0..);
    let signers: Signers =
        members.filter(|(member, _)| get_seed(member) < 3).map(|(_, index)| index).collect();
    let mut rotated_members = current_set.get_members().to_vec();
    let rotated_signer = rotated_members.iter_mut().find(|member| get_seed(member) == 0).unwrap();
    rotated_signer.keys.consensus_key = build_equal_set(&[9])[0].keys.consensus_key;
    for (description, next_set, expected) in [
        ("no change", current_set.clone(), true),
        ("another member is replaced", build_equal_set(&[0, 1, 2, 4]), true),
        ("a signer leaves", build_equal_set(&[1, 2, 3]), false),
        ("a signer rotates its key", ValidatorSet::new(rotated_members).unwrap(), false),
        ("the signers keep 3/8", build_set([(0, 1), (1, 1), (2, 1), (3, 5)]), true),
        ("the signers keep 1/3", build_set([(0, 1), (1, 1), (2, 1), (3, 6)]), false),
    ] {
        let mut fixture = Fixture::new(current_set.clone());
        fixture.executor.next_validators = next_set;
        while fixture.advance_phase() != EpochTransition::KeyCommitted {}
        let before_switch = fixture.machine.state.clone();
        let Phase::KeyCommitted { statement, .. } = &before_switch.phase else { unreachable!() };
        fixture.advance_phase();
        for state in [&before_switch, &fixture.machine.state] {
            let actual = is_unretired_quorum(state, &signers, statement.compute_hash());
            assert_eq!(actual, expected, "{description}");
            assert!(!is_unretired_quorum(state, &signers, Hash::default()), "{description}");
        }
    }
}
