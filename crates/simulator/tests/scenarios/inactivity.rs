//! Which validators the stake limits count as inactive.

use handoff_engine::ActorId;
use handoff_ledger::LedgerQueries;

use crate::{
    Config, Fault, INDEFINITELY, NodeIndex, SECOND, Simulation, drop_if, start_configured_network,
};

const FAULTY_NODE: NodeIndex = 3;

/// Returns whether [`FAULTY_NODE`] is inactive within a minute of `inject_fault`.
fn detect_inactivity(inject_fault: impl FnOnce(&mut Simulation)) -> bool {
    let config = Config::with_default_parameters(1, vec![1; 4]);
    let mut simulation = start_configured_network(config).unwrap();
    inject_fault(&mut simulation);
    (0..60).any(|_| {
        simulation.run_for(SECOND).unwrap();
        let governance = simulation.get_status(0).unwrap().head_state.summarize_governance();
        governance.inactive_validators == [simulation.get_account(FAULTY_NODE)]
    })
}

#[test]
fn a_stopped_validator_becomes_inactive() {
    assert!(detect_inactivity(|simulation| {
        simulation.inject_fault(&[FAULTY_NODE], Fault::Kill, INDEFINITELY).unwrap()
    }));
}

#[test]
fn a_connected_validator_that_signs_nothing_becomes_inactive() {
    let is_inactive = detect_inactivity(|simulation| {
        simulation.set_filter(|packet| drop_if(packet.sender == FAULTY_NODE))
    });
    assert!(is_inactive, "a validator that signs nothing counts as active");
}

#[test]
fn a_stalled_disk_makes_a_validator_inactive_and_a_slow_one_does_not() {
    for (max_delay, expected) in [(INDEFINITELY, true), (SECOND, false)] {
        let is_inactive = detect_inactivity(|simulation| {
            let fault = Fault::SlowActor { actor_id: ActorId::Journal, max_delay };
            simulation.inject_fault(&[FAULTY_NODE], fault, INDEFINITELY).unwrap()
        });
        assert_eq!(is_inactive, expected, "max_delay {max_delay:?}");
    }
}

#[test]
fn a_validator_with_a_stalled_disk_stays_inactive_after_a_handoff() {
    let mut config = Config::with_default_parameters(1, vec![1; 4]);
    config.chain.epoch_duration_ms = 70_000;
    let mut simulation = start_configured_network(config).unwrap();
    let fault = Fault::SlowActor { actor_id: ActorId::Journal, max_delay: INDEFINITELY };
    simulation.inject_fault(&[FAULTY_NODE], fault, INDEFINITELY).unwrap();
    for epoch in [0, 1] {
        simulation.run_for(65 * SECOND).unwrap();
        let status = simulation.get_status(0).unwrap();
        assert_eq!(
            (
                status.view.get_epoch().0,
                status.head_state.summarize_governance().inactive_validators
            ),
            (epoch, vec![simulation.get_account(FAULTY_NODE)])
        );
    }
}

#[test]
fn a_validator_that_restarts_with_a_slow_clock_stays_active() {
    let is_inactive = detect_inactivity(|simulation| {
        let fault = Fault::ClockSkew { skew_ms: -60_000 };
        simulation.inject_fault(&[FAULTY_NODE], fault, INDEFINITELY).unwrap();
        simulation.inject_fault(&[FAULTY_NODE], Fault::Kill, SECOND).unwrap();
    });
    assert!(!is_inactive, "the validator counts as inactive");
}
