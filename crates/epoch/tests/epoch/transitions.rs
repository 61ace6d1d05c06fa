use std::sync::Arc;

use handoff_epoch::{EpochTransition, match_command, verify_command};
use handoff_types::{Epoch, Height, ReconfigurationCommand, Term};

use crate::fixture::{Fixture, GENESIS, build_set};

fn create_fixture() -> Fixture {
    Fixture::new(build_set((0..4).map(|seed| (seed, 100))))
}

fn build_placement_command(fixture: &Fixture) -> ReconfigurationCommand {
    ReconfigurationCommand::Placement(Arc::new(fixture.build_placement(|_, _| 1)))
}

#[test]
fn handoff_passes_through_each_phase_once() {
    // The freeze is at height 2, the transcript at height 3 and the switch at height 4.
    let switch = (4, EpochTransition::SwitchCommitted { boundary: Height(20) });
    for (term, switch, last_height) in [(Term::FIRST, Some(switch), 20), (Term(0), None, 4)] {
        let mut fixture = create_fixture();
        (fixture.term, fixture.machine.head.round) = (term, term.get_first_round().next());
        let mut expected = vec![(2, EpochTransition::Frozen), (3, EpochTransition::KeyCommitted)];
        expected.extend(switch);
        let mut actual: Vec<_> =
            (2..last_height).map(|height| (height, fixture.advance_phase())).collect();
        actual.retain(|(_, transition)| *transition != EpochTransition::None);
        assert_eq!(actual, expected);
        let ended = Box::new(fixture.machine.state.summary.clone());
        assert_eq!(fixture.advance_phase(), EpochTransition::EpochEntered { ended });
        assert_eq!(fixture.machine.state.get_epoch(), Epoch(1));
    }
}

#[test]
fn freeze_is_at_the_first_block_that_reaches_the_epoch_duration() {
    let duration_ms = GENESIS.spec.parameters.epoch_duration_ms;
    for (age_ms, expected) in [
        (0, EpochTransition::None),
        (duration_ms - 1, EpochTransition::None),
        (duration_ms, EpochTransition::Frozen),
        (50 * duration_ms, EpochTransition::Frozen),
    ] {
        let mut fixture = create_fixture();
        fixture.timestamp_ms += age_ms;
        assert_eq!(fixture.apply_block(None), expected, "age_ms = {age_ms}");
    }
}

#[test]
fn each_phase_ignores_every_command_but_its_own() {
    // Row i is the state in which command i, and no other, is accepted.
    let (mut fixture, mut machines, mut commands) = (create_fixture(), Vec::new(), Vec::new());
    for _ in 0..2 {
        for phase_index in 0..4 {
            machines.push(fixture.machine.clone());
            let placement = (phase_index == 0).then(|| build_placement_command(&fixture));
            commands.push(placement.or(fixture.build_handoff_command()));
            fixture.advance_phase();
        }
        fixture.finish_epoch();
    }
    for (row, machine) in machines.iter().enumerate() {
        for (column, command) in commands.iter().enumerate() {
            let Some(command) = command else { continue };
            (fixture.machine, fixture.timestamp_ms) = (machine.clone(), machine.head.timestamp_ms);
            let transition = fixture.apply_block(Some(command.clone()));
            let actual = [
                match_command(&machine.state, command).is_ok(),
                transition != EpochTransition::None,
                !Arc::ptr_eq(&machine.state, &fixture.machine.state),
            ];
            assert_eq!(actual, [row == column; 3], "state {row}, command {column}");
        }
    }
}

#[test]
fn handoff_commands_without_signatures_fail_verification() {
    let mut fixture = create_fixture();
    for _ in 0..2 {
        fixture.advance_phase();
        let command = fixture.build_handoff_command().unwrap();
        match_command(&fixture.machine.state, &command).unwrap();
        assert!(verify_command(&fixture.machine.state, &command).is_err());
    }
}
