//! Which validators the stake limits count as inactive.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use handoff_consensus::ConsensusMessage;
use handoff_engine::{ActorId, Message};
use handoff_ledger::LedgerQueries;

use crate::{
    Config, Content, Fault, INDEFINITELY, NodeIndex, Outcome, SECOND, Simulation, Violation,
    drop_if, start_configured_network,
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

/// Returns whether any validator is inactive within two minutes.
fn wait_for_inactivity(simulation: &mut Simulation) -> Result<bool, Violation> {
    for _ in 0..120 {
        simulation.run_for(SECOND)?;
        let governance = simulation.get_status(0).unwrap().head_state.summarize_governance();
        if !governance.inactive_validators.is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}

fn is_vote(content: &Content) -> bool {
    matches!(content.get_consensus_message(), Some(ConsensusMessage::Vote(_)))
}

#[test]
fn a_validator_that_responds_to_pings_and_withholds_its_votes_becomes_inactive() -> Outcome {
    let mut simulation = start_configured_network(Config::with_default_parameters(1, vec![1; 4]))?;
    let expected = [simulation.get_account(FAULTY_NODE)];
    simulation
        .set_filter(|packet| drop_if(packet.sender == FAULTY_NODE && is_vote(packet.content)));
    assert!(wait_for_inactivity(&mut simulation)?, "the validator counts as active");
    let governance = simulation.get_status(0).unwrap().head_state.summarize_governance();
    assert_eq!(governance.inactive_validators, expected);
    Ok(())
}

/// Runs until every other validator has had time to fail an audit of [`FAULTY_NODE`], and asserts that
/// they have audited it and have not reported it. `is_dropped` sees the packets to that node.
fn assert_audits_pass(
    mut simulation: Simulation,
    is_dropped: impl Fn(NodeIndex, &Content) -> bool + 'static,
) -> Outcome {
    let request_count = Rc::new(Cell::new(0));
    let filter_count = request_count.clone();
    simulation.set_filter(move |packet| {
        let is_received = packet.recipient == FAULTY_NODE;
        let is_request = matches!(packet.content, Content::Consensus(Message::VoteRequest { .. }));
        filter_count.set(filter_count.get() + u32::from(is_received && is_request));
        drop_if(is_received && is_dropped(packet.sender, packet.content))
    });
    assert!(!wait_for_inactivity(&mut simulation)?, "an honest validator counts as inactive");
    assert!(request_count.get() > 0, "no validator has requested a vote");
    assert_eq!(simulation.get_status(0).unwrap().view.get_placement_sequence(), 0);
    Ok(())
}

#[test]
fn a_small_validator_whose_votes_are_always_too_late_stays_active() -> Outcome {
    let config = Config::with_default_parameters(1, vec![1000, 1000, 1000, 1]);
    let mut simulation = start_configured_network(config)?;
    let max_delay = Duration::from_millis(1500);
    let fault = Fault::SlowActor { actor_id: ActorId::Journal, max_delay };
    simulation.inject_fault(&[FAULTY_NODE], fault, INDEFINITELY)?;
    assert_audits_pass(simulation, |_, _| false)
}

#[test]
fn a_minority_that_sends_a_validator_nothing_cannot_make_it_inactive() -> Outcome {
    let config = Config::with_default_parameters(1, vec![1000, 1000, 990, 1]);
    let mut simulation = start_configured_network(config)?;
    let fault = Fault::SlowActor { actor_id: ActorId::Journal, max_delay: SECOND };
    simulation.inject_fault(&[FAULTY_NODE], fault, INDEFINITELY)?;
    assert_audits_pass(simulation, |sender, _| sender == 2)
}
