//! Wrong wall clocks, which pass through the clock filter of a real node.

use std::time::Duration;

use handoff_types::{Epoch, Proposal};

use crate::{
    Config, Fault, GENESIS_TIME_MS, INDEFINITELY, Outcome, SECOND, Simulation, Stage, StakeChange,
    get_phase, start_configured_network, wait_for_blocks, wait_for_commits, wait_for_handoffs,
};

const HOUR_MS: i64 = 60 * 60 * 1000;
/// This is five epochs.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);

fn create_config(validator_count: usize) -> Config {
    let mut config = Config::with_default_parameters(1, vec![1; validator_count]);
    (config.has_clock_filter, config.chain.epoch_duration_ms) = (true, 2000);
    config
}

#[test]
fn handoffs_continue_if_the_quorum_needs_a_validator_with_a_slow_clock() {
    let mut simulation = start_configured_network(create_config(4)).unwrap();
    simulation.inject_fault(&[3], Fault::Kill, INDEFINITELY).unwrap();
    wait_for_handoffs(&mut simulation, 1).unwrap();
    simulation.inject_fault(&[2], Fault::ClockSkew { skew_ms: -HOUR_MS }, INDEFINITELY).unwrap();
    simulation.run_for(15 * SECOND).unwrap();
    let epoch = get_phase(&simulation).0;
    let is_same_epoch = |simulation: &Simulation| get_phase(simulation).0 == epoch;
    let has_timed_out = simulation.run_while(PROGRESS_TIMEOUT, is_same_epoch).unwrap();
    assert!(!has_timed_out, "one slow clock stops the handoffs in epoch {epoch}");
}

/// Sets the skew of node 2 to each of `skews_ms`, one in each `interval`. The quorum needs that node.
fn assert_handoffs_continue(stakes: Vec<u64>, skews_ms: &[i64], interval: Duration) {
    let mut config = Config::with_default_parameters(1, stakes);
    (config.has_clock_filter, config.chain.epoch_duration_ms) = (true, 2000);
    let mut simulation = start_configured_network(config).unwrap();
    for &skew_ms in skews_ms {
        simulation.inject_fault(&[2], Fault::ClockSkew { skew_ms }, INDEFINITELY).unwrap();
        simulation.run_for(interval).unwrap();
    }
    let epoch = get_phase(&simulation).0;
    let is_same_epoch = |simulation: &Simulation| get_phase(simulation).0 == epoch;
    let has_timed_out = simulation.run_while(PROGRESS_TIMEOUT, is_same_epoch).unwrap();
    assert!(!has_timed_out, "one slow clock stops the handoffs in epoch {epoch}");
}

#[test]
fn handoffs_continue_after_a_backward_jump_of_a_slightly_fast_clock() {
    assert_handoffs_continue(vec![1; 3], &[3000, -HOUR_MS], 15 * SECOND);
}

#[test]
#[should_panic(expected = "one slow clock stops the handoffs")]
fn handoffs_continue_if_a_clock_falls_behind_in_small_steps() {
    let skews_ms: Vec<_> = (1..=150).map(|step_count| -400 * step_count).collect();
    assert_handoffs_continue(vec![1; 3], &skews_ms, SECOND / 5);
}

#[test]
#[should_panic(expected = "one slow clock stops the handoffs")]
fn handoffs_continue_after_a_backward_jump_that_a_third_of_the_stake_contradicts() {
    assert_handoffs_continue(vec![1, 1, 4], &[-HOUR_MS], 15 * SECOND);
}

#[test]
#[should_panic(expected = "one slow clock stops the transfers")]
fn transfers_commit_if_the_quorum_needs_a_validator_with_a_slow_clock() {
    let mut simulation = Simulation::new(create_config(3)).unwrap();
    let skew_ms = 2 * simulation.get_genesis().spec.parameters.max_expiry_ms as i64;
    simulation.inject_fault(&[2], Fault::ClockSkew { skew_ms: -skew_ms }, INDEFINITELY).unwrap();
    wait_for_blocks(&mut simulation, 10).unwrap();
    let id = simulation.submit_transfers(0, 1)[0];
    let is_pending = |simulation: &Simulation| !simulation.get_model().positions.contains_key(&id);
    let has_timed_out = simulation.run_while(PROGRESS_TIMEOUT, is_pending).unwrap();
    assert!(!has_timed_out, "one slow clock stops the transfers");
}

#[test]
#[should_panic(expected = "a corrected clock jump stops the handoffs")]
fn handoffs_continue_after_a_jump_of_all_clocks_is_corrected() {
    let mut simulation = start_configured_network(create_config(4)).unwrap();
    let jump = Fault::ClockSkew { skew_ms: HOUR_MS };
    simulation.inject_fault(&[0, 1, 2, 3], jump, 14 * SECOND).unwrap();
    simulation.run_for(28 * SECOND).unwrap();
    wait_for_blocks(&mut simulation, 10).unwrap();
    let epoch = get_phase(&simulation).0;
    let is_same_epoch = |simulation: &Simulation| get_phase(simulation).0 == epoch;
    let has_timed_out = simulation.run_while(PROGRESS_TIMEOUT, is_same_epoch).unwrap();
    assert!(!has_timed_out, "a corrected clock jump stops the handoffs in epoch {epoch}");
}

/// Filtered clocks would confirm each other, and keep chain time ahead indefinitely.
#[test]
fn fast_clocks_that_are_corrected_one_after_another_stop_advancing_chain_time() {
    let mut simulation = start_configured_network(create_config(4)).unwrap();
    for node in 0..4 {
        let duration = (20 + 5 * node as u32) * SECOND;
        simulation.inject_fault(&[node], Fault::ClockSkew { skew_ms: HOUR_MS }, duration).unwrap();
    }
    let get_chain_time_ms =
        |simulation: &Simulation| simulation.get_status(0).unwrap().head.timestamp_ms;
    let start_ms = get_chain_time_ms(&simulation);
    simulation.run_for(50 * SECOND).unwrap();
    let expected_ms = get_chain_time_ms(&simulation);
    assert!(expected_ms > start_ms + HOUR_MS as u64);
    wait_for_blocks(&mut simulation, 20).unwrap();
    assert_eq!(get_chain_time_ms(&simulation), expected_ms);
}

/// The second leader's timestamps advance beyond the first one's, but not beyond chain time.
#[test]
fn the_second_of_two_consecutive_leaders_with_slow_clocks_is_replaced() {
    let mut config = create_config(7);
    (config.has_clock_filter, config.chain.epoch_duration_ms) = (false, HOUR_MS as u64);
    let mut slow_nodes = Vec::new();
    // The first run identifies the successor, whose clock is slow too in the second.
    for _ in 0..2 {
        let mut simulation = start_configured_network(config.clone()).unwrap();
        if slow_nodes.is_empty() {
            slow_nodes.push(simulation.find_leader().unwrap());
        }
        let skew = Fault::ClockSkew { skew_ms: -60_000 };
        simulation.inject_fault(&slow_nodes, skew, INDEFINITELY).unwrap();
        for &node in &slow_nodes {
            assert_eq!(simulation.find_leader(), Some(node));
            let is_leader =
                |simulation: &Simulation| simulation.find_leader().is_none_or(|it| it == node);
            let has_timed_out = simulation.run_while(4 * SECOND, is_leader).unwrap();
            assert!(!has_timed_out, "node {node} of {slow_nodes:?} has stopped chain time for 4 s");
        }
        slow_nodes.push(simulation.find_leader().unwrap());
    }
}

/// The next set needs node 3, since its joiner is down. Node 3 also leads some terms meanwhile.
#[test]
fn a_handoff_waits_for_the_correction_of_a_slow_clock_that_the_next_quorum_needs() -> Outcome {
    let mut config = create_config(4);
    (config.has_clock_filter, config.chain.epoch_duration_ms) = (false, 8000);
    let mut simulation = start_configured_network(config)?;
    let id = simulation.change_stake(StakeChange::Join { stake: 1 })?;
    wait_for_commits(&mut simulation, vec![id])?;
    simulation.inject_fault(&[4], Fault::Kill, INDEFINITELY)?;
    simulation.inject_fault(&[3], Fault::ClockSkew { skew_ms: -60_000 }, 60 * SECOND)?;
    simulation.run_for(55 * SECOND)?;
    assert_eq!(get_phase(&simulation), (0, Stage::Frozen));
    simulation.check_latency(&[0, 1, 2], 4 * SECOND, 4 * SECOND)?;
    wait_for_handoffs(&mut simulation, 1)?;
    wait_for_blocks(&mut simulation, 20)
}

#[test]
#[should_panic(expected = "the handoff has not waited")]
fn a_handoff_waits_for_a_slow_clock_after_outages_of_another_validator() {
    let mut config = create_config(4);
    (config.has_clock_filter, config.chain.epoch_duration_ms) = (false, 8000);
    let mut simulation = start_configured_network(config).unwrap();
    let id = simulation.change_stake(StakeChange::Join { stake: 1 }).unwrap();
    wait_for_commits(&mut simulation, vec![id]).unwrap();
    simulation.inject_fault(&[4], Fault::Kill, INDEFINITELY).unwrap();
    simulation.inject_fault(&[3], Fault::ClockSkew { skew_ms: -HOUR_MS }, INDEFINITELY).unwrap();
    simulation.run_for(15 * SECOND).unwrap();
    assert_eq!(get_phase(&simulation), (0, Stage::Frozen));
    for node in (0..3).cycle().take(12) {
        simulation.inject_fault(&[node], Fault::Kill, 17 * SECOND).unwrap();
        simulation.run_for(30 * SECOND).unwrap();
        assert_eq!(get_phase(&simulation).0, 0, "the handoff has not waited");
    }
}

#[test]
fn a_vote_to_freeze_completes_a_handoff_while_chain_time_is_ahead_of_all_clocks() -> Outcome {
    let mut config = create_config(4);
    config.chain.epoch_duration_ms = HOUR_MS as u64;
    let mut simulation = start_configured_network(config)?;
    let jump = Fault::ClockSkew { skew_ms: 40_000 };
    simulation.inject_fault(&[0, 1, 2, 3], jump, 14 * SECOND)?;
    simulation.run_for(40 * SECOND)?;
    let expected_ms = simulation.get_status(0).unwrap().head.timestamp_ms;
    simulation.submit_votes(&Proposal::FreezeNow { epoch: Epoch(0) });
    wait_for_handoffs(&mut simulation, 1)?;
    assert_eq!(simulation.get_status(0).unwrap().head.timestamp_ms, expected_ms);
    let wall_ms = GENESIS_TIME_MS + simulation.get_time().as_millis() as u64;
    assert!(expected_ms > wall_ms + 10_000, "chain time is {expected_ms} at {wall_ms}");
    Ok(())
}
