//! Long timeouts and block intervals, which the chain must either refuse or work with.

use handoff_types::{ParameterChanges, Proposal};

use crate::{
    Config, Fault, INDEFINITELY, SECOND, Simulation, TIMEOUT, are_all_nodes_current, is_current_in,
    start_configured_network, wait_for_blocks,
};

/// Returns four validators that have adopted the two values, or `None` if these are invalid.
fn start_chain(min_round_timeout_ms: u64, block_interval_ms: u64) -> Option<Simulation> {
    let changes = ParameterChanges {
        epoch_duration_ms: Some(3_600_000),
        min_round_timeout_ms: Some(min_round_timeout_ms),
        block_interval_ms: Some(block_interval_ms),
        ..ParameterChanges::default()
    };
    changes.check_ranges().ok()?;
    let mut config = Config::with_default_parameters(1, vec![1; 4]);
    config.chain.epoch_duration_ms = 2000;
    let mut simulation = start_configured_network(config).unwrap();
    simulation.submit_votes(&Proposal::SetParameters { changes });
    let has_changed = |simulation: &Simulation| {
        simulation.get_status(0).unwrap().parameters.min_round_timeout_ms == min_round_timeout_ms
    };
    simulation.run_until(TIMEOUT, has_changed).unwrap();
    wait_for_blocks(&mut simulation, 1).unwrap();
    simulation.run_for(SECOND).unwrap();
    assert!(are_all_nodes_current(&simulation));
    Some(simulation)
}

#[test]
fn reads_are_served_with_any_valid_block_interval() {
    let Some(mut simulation) = start_chain(20_000, 10_000) else { return };
    for _ in 0..5 {
        let read_id = simulation.send_read(0).unwrap();
        simulation.run_for(3 * SECOND).unwrap();
        assert!(
            simulation.count_served_reads(0) as u64 > read_id,
            "a read exceeds the API's barrier timeout of 3 s"
        );
    }
}

#[test]
fn a_full_restart_takes_seconds_with_any_valid_round_timeout() {
    let Some(mut simulation) = start_chain(30_000, 25) else { return };
    simulation.inject_fault(&[0, 1, 2, 3], Fault::Kill, SECOND).unwrap();
    let is_recovering = |simulation: &Simulation| !are_all_nodes_current(simulation);
    let has_timed_out = simulation.run_while(16 * SECOND, is_recovering).unwrap();
    assert!(!has_timed_out, "a full restart takes more than 15 s");
}

/// A current node is ready, and reports no stop.
#[test]
fn a_stop_is_noticed_with_any_valid_round_timeout() {
    let Some(mut simulation) = start_chain(20_000, 25) else { return };
    simulation.inject_fault(&[2, 3], Fault::Kill, INDEFINITELY).unwrap();
    simulation.run_for(20 * SECOND).unwrap();
    assert!(
        !is_current_in(&simulation, 0, 0),
        "the node is current 20 s after the chain has stopped"
    );
}
