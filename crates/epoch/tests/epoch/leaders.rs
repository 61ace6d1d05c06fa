use std::sync::Arc;

use handoff_epoch::{EpochTransition, compute_preference, select_first_leader, verify_command};
use handoff_types::limits::MAX_VALIDATORS;
use handoff_types::{
    Hash, Header, Placement, ProtocolVersion, ReconfigurationCommand, RoundTripReport, Switch,
    Term, UNKNOWN_ROUND_TRIP_MS, ValidatorSet, decode, encode,
};

use crate::fixture::{Fixture, build_set, get_seed};

/// The matrix of `benchmarks/wan/regions.csv`. The validator with seed `i` is in region `i % 5`.
const REGION_ROUND_TRIPS_MS: [[u16; 5]; 5] = [
    [2, 50, 100, 140, 130],
    [50, 2, 140, 100, 180],
    [100, 140, 2, 230, 200],
    [140, 100, 230, 2, 250],
    [130, 180, 200, 250, 2],
];

fn get_wan_round_trip_ms(first: u64, second: u64) -> u16 {
    let jitter_ms = (first * 7 + second * 13) % 4;
    REGION_ROUND_TRIPS_MS[first as usize % 5][second as usize % 5] + jitter_ms as u16
}

fn build_zipf_set(count: u64) -> ValidatorSet {
    build_set((0..count).map(|seed| (seed, (1e6 * (seed as f64 + 1.0).powf(-0.6)) as u64)))
}

fn build_equal_set(seeds: impl IntoIterator<Item = u64>) -> ValidatorSet {
    build_set(seeds.into_iter().map(|seed| (seed, 100)))
}

#[test]
fn best_placed_third_is_preferred() {
    type Row = (&'static str, fn(u64, u64) -> u16, fn(&u64) -> bool);
    let rows: [Row; 5] = [
        ("five regions", get_wan_round_trip_ms, |seed| seed % 5 < 2),
        ("one LAN", |first, second| ((first + second * second) % 5) as u16, |_| true),
        ("no responses", |_, _| UNKNOWN_ROUND_TRIP_MS, |_| true),
        (
            "validator 0 has stopped responding",
            |_, target| if target == 0 { UNKNOWN_ROUND_TRIP_MS } else { 1 },
            |seed| *seed != 0,
        ),
        (
            "region 3 reports 0 ms to itself and no response from the others",
            |reporter, target| match (reporter % 5, target % 5) {
                (3, 3) => 0,
                (3, _) => UNKNOWN_ROUND_TRIP_MS,
                _ => get_wan_round_trip_ms(reporter, target),
            },
            |seed| seed % 5 < 2,
        ),
    ];
    let validators = build_zipf_set(150);
    for (name, get_round_trip_ms, is_preferred) in rows {
        let mut fixture = Fixture::new(validators.clone());
        let transition = fixture.apply_placement(fixture.build_placement(get_round_trip_ms));
        assert_eq!(transition, EpochTransition::LeadersSelected, "{name}");
        let expected: Vec<_> = (0..150).filter(is_preferred).collect();
        assert_eq!(fixture.list_preferred_seeds(), expected, "{name}");
    }
}

/// Asia and South America hold less than a third, so Europe has the score of US west.
#[test]
fn of_two_locations_with_equal_scores_the_nearer_is_preferred_if_its_stake_suffices() {
    for (region_stakes, protocol_version, region_count) in [
        ([26, 22, 22, 15, 15], ProtocolVersion::V5, 2),
        ([26, 22, 22, 15, 15], ProtocolVersion::V4, 3),
        ([16, 16, 36, 16, 16], ProtocolVersion::V5, 3),
    ] {
        let validators = build_set((0..50).map(|seed| (seed, region_stakes[seed as usize % 5])));
        let fixture = Fixture::new(validators.clone());
        let placement = fixture.build_placement(get_wan_round_trip_ms);
        let preference = compute_preference(&fixture.machine.state, &placement, protocol_version);
        let leaders = preference.unwrap().leaders.into_iter();
        let mut seeds: Vec<_> = leaders.map(|index| get_seed(&validators[index])).collect();
        seeds.sort_unstable();
        let expected: Vec<_> = (0..50).filter(|seed| seed % 5 < region_count).collect();
        assert_eq!(seeds, expected, "{region_stakes:?} under {protocol_version:?}");
    }
}

#[test]
fn less_than_a_third_cannot_move_a_score_outside_the_honest_values() {
    // Validators 0 to 2 are Byzantine. The honest values are 100 to 160 ms.
    for (false_ms, absent_seeds) in [(0, 0..0), (60_000, 0..0), (0, 6..9), (60_000, 3..6)] {
        let mut fixture = Fixture::new(build_equal_set(0..10));
        let validators = fixture.machine.state.get_validators().clone();
        let mut placement = fixture
            .build_placement(|seed, _| if seed < 3 { false_ms } else { 70 + 10 * seed as u16 });
        placement
            .reports
            .retain(|report| !absent_seeds.contains(&get_seed(&validators[report.reporter])));
        assert_eq!(fixture.apply_placement(placement), EpochTransition::LeadersSelected);
        let scores_ms = &fixture.machine.state.leader_preference.scores_ms;
        let is_honest = |score_ms| (100..=160).contains(score_ms);
        assert!(scores_ms.iter().all(is_honest), "{false_ms} ms gave {scores_ms:?}");
    }
}

#[test]
fn invalid_placement_is_refused() {
    let mut fixture = Fixture::new(build_equal_set(0..4));
    let old = fixture.build_placement(|_, _| 1);
    fixture.apply_placement(old.clone());
    let valid = fixture.build_placement(|_, _| 1);
    let state = &fixture.machine.state;
    let edit_placement = |edit: &dyn Fn(&mut Placement)| {
        let mut placement = valid.clone();
        edit(&mut placement);
        placement
    };
    let short_report = RoundTripReport::new(state, 0, &[1], |_| Default::default());
    for (placement, expected) in [
        (valid.clone(), None),
        (edit_placement(&|edited| edited.reports.truncate(3)), None),
        (edit_placement(&|edited| edited.reports.truncate(2)), Some("hold 200 stake, but 267")),
        (old.clone(), Some("sequence number 0, expected 1")),
        (Placement::new(state, old.reports.clone()), Some("not signed for this epoch")),
        (
            edit_placement(&|edited| edited.start_block_hash = Hash::default()),
            Some("for the epoch that"),
        ),
        (
            edit_placement(&|edited| edited.reports[1] = edited.reports[0].clone()),
            Some("increasing order"),
        ),
        (
            edit_placement(&|edited| edited.reports[3].reporter = 4),
            Some("is 4, expected less than 4"),
        ),
        (
            edit_placement(&|edited| edited.reports[0] = short_report.clone()),
            Some("list 4 round trips"),
        ),
    ] {
        let command = ReconfigurationCommand::Placement(Arc::new(placement));
        let actual = verify_command(state, &command).err().map(|error| error.to_string());
        let is_match =
            actual.as_ref().zip(expected).is_some_and(|(message, part)| message.contains(part));
        assert!(is_match || actual.as_deref() == expected, "{actual:?}, expected {expected:?}");
    }
    fixture.finish_epoch();
    assert!(old.reports[0].verify(&fixture.machine.state).is_err());
}

#[test]
fn reports_of_the_largest_sets_fit_the_limit_and_select_the_same_regions() {
    for count in [640, 896, 1000, MAX_VALIDATORS as u64] {
        let mut fixture = Fixture::new(build_zipf_set(count));
        let noisy =
            fixture.build_placement(|first, second| ((first * 31 + second * 17) % 997) as u16);
        let bytes = encode(&ReconfigurationCommand::Placement(Arc::new(noisy)));
        assert!(bytes.len() <= 110_000, "{count} validators: {} bytes", bytes.len());
        decode::<ReconfigurationCommand>(&bytes).unwrap();
        for _ in 0..5 {
            fixture.apply_placement(fixture.build_placement(get_wan_round_trip_ms));
            let expected: Vec<_> = (0..count).filter(|seed| seed % 5 < 2).collect();
            assert_eq!(fixture.list_preferred_seeds(), expected, "{count} validators");
        }
    }
}

#[test]
fn preferred_leaders_carry_over_a_switch_by_account() {
    // The score of each validator is its seed times step_ms.
    for (step_ms, incoming, expected) in [
        (20, vec![0, 1, 2, 3, 4, 5], vec![0, 1, 2]),
        (20, vec![0, 1, 2, 3], vec![0, 1, 2]),
        (20, vec![1, 2, 3, 4, 5], vec![1, 2]),
        (20, vec![2, 3, 4, 5, 6], vec![2, 3]),
        (20, vec![5, 6, 7], vec![5, 6, 7]),
        (0, vec![1, 2, 3, 4, 5, 6], vec![1, 2, 3, 4, 5, 6]),
    ] {
        let mut fixture = Fixture::new(build_equal_set(0..6));
        fixture.apply_placement(fixture.build_placement(|_, seed| seed as u16 * step_ms));
        fixture.executor.next_validators = build_equal_set(incoming.clone());
        fixture.finish_epoch();
        assert_eq!(fixture.list_preferred_seeds(), expected, "incoming set {incoming:?}");
    }
}

fn build_switch(validators: &ValidatorSet) -> Switch {
    let mut fixture = Fixture::new(validators.clone());
    fixture.advance_phase();
    fixture.advance_phase();
    let Some(ReconfigurationCommand::Switch(switch)) = fixture.build_handoff_command() else {
        panic!("expected a switch")
    };
    Switch::clone(&switch)
}

#[test]
fn first_leader_is_the_proposer_if_it_stays_and_otherwise_a_ready_signer() {
    let set = build_equal_set(0..4);
    let mut switch = build_switch(&set);
    for (term, absent) in
        [Term(0), Term::FIRST].into_iter().flat_map(|term| [term; 4].into_iter().zip(0..))
    {
        switch.readiness.signers = (0..4).filter(|index| *index != absent).collect();
        for proposer in 0..4 {
            let header = Header { proposer, round: term.get_first_round(), ..Header::default() };
            assert_eq!(select_first_leader(&set, &set, &[0, 1], &header, &switch, None), proposer);
            let mut members = set.get_members().to_vec();
            members[usize::from(proposer)].keys.identity_key = Default::default();
            let rotated = ValidatorSet::new(members).unwrap();
            let leader = select_first_leader(&set, &rotated, &[0, 1], &header, &switch, None);
            assert_ne!(leader, absent);
            assert!(leader == proposer || proposer == absent);
        }
    }
}

#[test]
fn sampled_first_leader_is_preferred_and_depends_only_on_the_group_key() {
    let (outgoing, incoming) =
        (build_equal_set([9]), build_set((0..6).map(|seed| (seed, 100 + 50 * seed))));
    let header = Header { round: Term::FIRST.get_first_round(), ..Header::default() };
    let mut switch = build_switch(&incoming);
    switch.readiness.signers = (1..6).collect();
    let mut counts = [0u128; 6];
    for seed in 0..4000u16 {
        switch.handoff.statement.group_key.0[..2].copy_from_slice(&seed.to_le_bytes());
        let leader = select_first_leader(&outgoing, &incoming, &[0, 1, 2], &header, &switch, None);
        switch.handoff.statement.timestamp_ms += 1;
        assert_eq!(
            select_first_leader(&outgoing, &incoming, &[0, 1, 2], &header, &switch, None),
            leader
        );
        counts[usize::from(leader)] += 1;
    }
    assert_eq!(counts[1] + counts[2], 4000);
    let expected = 4000 * incoming.sum_stake([1]) / incoming.sum_stake([1, 2]);
    assert!(counts[1].abs_diff(expected) < 120, "{counts:?}, expected {expected} at index 1");
}

/// Returns the percentage of the preferred leaders' stake that Byzantine nodes with 30% of the stake hold. They
/// report 0 ms to each other and `extra_ms` too much to the others, and respond `delay_ms` late.
fn compute_byzantine_percent(fixture: &mut Fixture, extra_ms: u16, delay_ms: u16) -> usize {
    let is_byzantine = |seed: u64| seed / 5 % 10 < 3;
    fixture.apply_placement(fixture.build_placement(|reporter, target| {
        let round_trip_ms = get_wan_round_trip_ms(reporter, target);
        match (is_byzantine(reporter), is_byzantine(target)) {
            (true, true) => 0,
            (true, false) => round_trip_ms + extra_ms,
            (false, true) => round_trip_ms + delay_ms,
            (false, false) => round_trip_ms,
        }
    }));
    let seeds = fixture.list_preferred_seeds();
    100 * seeds.iter().filter(|seed| is_byzantine(**seed)).count() / seeds.len()
}

#[test]
fn false_round_trips_give_byzantine_nodes_no_more_than_their_share_of_the_terms() {
    for count in [50, 150, 500] {
        let mut fixture = Fixture::new(build_equal_set(0..count));
        for (extra_ms, delay_ms) in [(0, 0), (20, 0), (1000, 0), (1000, 15)] {
            let [legacy_percent, percent] = [true, false].map(|is_legacy| {
                fixture.is_legacy = is_legacy;
                compute_byzantine_percent(&mut fixture, extra_ms, delay_ms)
            });
            assert!(
                percent <= 30 && legacy_percent > 45,
                "{count} validators, {extra_ms} ms, {delay_ms} ms: {percent}%, and {legacy_percent}% in release 0.4.0"
            );
        }
    }
}

#[test]
fn only_a_block_of_release_0_4_0_may_have_reports_from_all_of_a_large_set() {
    let mut fixture = Fixture::new(build_equal_set(0..200));
    fixture.is_legacy = true;
    let placement = fixture.build_placement(get_wan_round_trip_ms);
    let command = ReconfigurationCommand::Placement(Arc::new(placement.clone()));
    let error = verify_command(&fixture.machine.state, &command).unwrap_err();
    assert!(error.to_string().contains("is not a landmark"), "{error}");
    for (is_legacy, expected) in
        [(false, EpochTransition::None), (true, EpochTransition::LeadersSelected)]
    {
        fixture.is_legacy = is_legacy;
        assert_eq!(fixture.apply_placement(placement.clone()), expected);
    }
}

#[test]
fn a_third_of_a_large_set_can_neither_block_a_placement_nor_make_others_unreachable() {
    let mut fixture = Fixture::new(build_equal_set(0..301));
    let validators = fixture.machine.state.get_validators().clone();
    // Validators 0 to 99 are faulty, and validator 0 has stopped.
    for is_silent in [true, false].repeat(10) {
        let mut placement = fixture.build_placement(|reporter, target| {
            if reporter < 100 || target == 0 { UNKNOWN_ROUND_TRIP_MS } else { 1 }
        });
        placement
            .reports
            .retain(|report| !is_silent || get_seed(&validators[report.reporter]) >= 100);
        assert_eq!(fixture.apply_placement(placement), EpochTransition::LeadersSelected);
        let scores_ms = &fixture.machine.state.leader_preference.scores_ms;
        for (member, score_ms) in validators.get_members().iter().zip(scores_ms) {
            assert_eq!(*score_ms == UNKNOWN_ROUND_TRIP_MS, get_seed(member) == 0);
        }
    }
}
