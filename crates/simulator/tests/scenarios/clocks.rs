//! Wrong system clocks, and their effect on network time and chain time.

use std::time::Duration;

use handoff_types::{ClockFault, Epoch, Proposal};

use crate::{
    Config, Fault, GENESIS_TIME_MS, INDEFINITELY, NodeIndex, Outcome, SECOND, Simulation,
    StakeChange, TIMEOUT, Violation, get_phase, start_configured_network, wait_for_blocks,
    wait_for_commits, wait_for_handoffs,
};

const HOUR_MS: i64 = 60 * 60 * 1000;
/// This is five epochs.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);

fn create_config(validator_count: usize) -> Config {
    let mut config = Config::with_default_parameters(1, vec![1; validator_count]);
    config.chain.epoch_duration_ms = 2000;
    config
}

/// Returns chain time minus the true time.
fn get_chain_time_error_ms(simulation: &Simulation) -> i64 {
    let true_ms = GENESIS_TIME_MS + simulation.get_time().as_millis() as u64;
    simulation.get_status(0).unwrap().head.timestamp_ms as i64 - true_ms as i64
}

fn get_clock_fault(simulation: &Simulation, node: NodeIndex) -> Option<ClockFault> {
    simulation.get_status(node).unwrap().clock.fault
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
    config.chain.epoch_duration_ms = 2000;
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
fn handoffs_continue_if_a_clock_falls_behind_in_small_steps() {
    let skews_ms: Vec<_> = (1..=150).map(|step_count| -400 * step_count).collect();
    assert_handoffs_continue(vec![1; 3], &skews_ms, SECOND / 5);
}

#[test]
fn handoffs_continue_after_a_backward_jump_that_a_third_of_the_stake_contradicts() {
    assert_handoffs_continue(vec![1, 1, 4], &[-HOUR_MS], 15 * SECOND);
}

#[test]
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

#[test]
fn chain_time_slews_during_a_jump_of_all_clocks_and_returns_after_its_correction() -> Outcome {
    let mut config = create_config(4);
    config.chain.epoch_duration_ms = 30_000;
    let mut simulation = start_configured_network(config)?;
    for node in 0..4 {
        let duration = (70 + 5 * node as u32) * SECOND;
        simulation.inject_fault(&[node], Fault::ClockSkew { skew_ms: HOUR_MS }, duration)?;
    }
    simulation.run_for(65 * SECOND)?;
    let error_ms = get_chain_time_error_ms(&simulation);
    assert!((1..=650).contains(&error_ms), "chain time is {error_ms} ms ahead");
    assert!(matches!(get_clock_fault(&simulation, 0), Some(ClockFault::MajorityClocks { .. })));
    simulation.check_latency(&[0, 1, 2, 3], 2 * SECOND, SECOND)?;
    simulation.run_for(95 * SECOND)?;
    assert!(get_chain_time_error_ms(&simulation) <= 0);
    assert_eq!(get_clock_fault(&simulation, 0), None);
    Ok(())
}

#[test]
fn a_rolling_restart_during_a_jump_of_all_clocks_keeps_chain_time() -> Outcome {
    for skew_ms in [HOUR_MS, -HOUR_MS] {
        let mut simulation = start_configured_network(create_config(4))?;
        simulation.inject_fault(&[0, 1, 2, 3], Fault::ClockSkew { skew_ms }, INDEFINITELY)?;
        for node in 0..4 {
            simulation.inject_fault(&[node], Fault::Kill, SECOND / 2)?;
            simulation.run_for(4 * SECOND)?;
        }
        wait_for_handoffs(&mut simulation, 1)?;
        let error_ms = get_chain_time_error_ms(&simulation);
        assert!(error_ms.abs() < 1000, "a skew of {skew_ms} ms moved chain time by {error_ms} ms");
    }
    Ok(())
}

/// While node 0 restarts, the running validators hold 61 of 130.
#[test]
fn a_rolling_restart_with_wrong_clocks_keeps_chain_time_while_a_validator_is_down() -> Outcome {
    for skew_ms in [HOUR_MS, -HOUR_MS] {
        let mut config = Config::with_default_parameters(1, vec![40, 31, 30, 29]);
        config.chain.epoch_duration_ms = 2000;
        let mut simulation = start_configured_network(config)?;
        wait_for_handoffs(&mut simulation, 1)?;
        simulation.inject_fault(&[3], Fault::Kill, INDEFINITELY)?;
        simulation.inject_fault(&[0, 1, 2, 3], Fault::ClockSkew { skew_ms }, INDEFINITELY)?;
        for node in [0, 2, 1] {
            simulation.inject_fault(&[node], Fault::Kill, SECOND / 2)?;
            simulation.run_for(10 * SECOND)?;
        }
        wait_for_handoffs(&mut simulation, 1)?;
        let error_ms = get_chain_time_error_ms(&simulation);
        assert!(error_ms.abs() < 1000, "a skew of {skew_ms} ms moved chain time by {error_ms} ms");
    }
    Ok(())
}

/// Nodes 5 and 6 also propose timestamps as far ahead as the voters allow.
#[test]
fn a_byzantine_minority_and_a_fast_clock_move_no_network_time() -> Outcome {
    let mut simulation = start_configured_network(create_config(7))?;
    let expected_ms = simulation.get_status(0).unwrap().clock.offset_ms;
    simulation.inject_fault(&[5, 6], Fault::NetworkTimeSkew { skew_ms: 1900 }, INDEFINITELY)?;
    simulation.inject_fault(&[4, 5, 6], Fault::ClockSkew { skew_ms: HOUR_MS }, INDEFINITELY)?;
    simulation.run_for(30 * SECOND)?;
    for node in 0..5 {
        let actual_ms = simulation.get_status(node).unwrap().clock.offset_ms;
        assert!(actual_ms.abs_diff(expected_ms) <= 1, "node {node}: {actual_ms}, {expected_ms}");
    }
    assert!(matches!(get_clock_fault(&simulation, 4), Some(ClockFault::SystemClock { .. })));
    Ok(())
}

/// Network time is right, but the trusting period counts by the system clock.
#[test]
fn the_other_validators_cannot_extend_the_trusting_period() -> Outcome {
    let mut simulation = start_configured_network(create_config(4))?;
    let skew_ms = simulation.get_genesis().spec.parameters.trusting_period_ms as i64 + HOUR_MS;
    simulation.inject_fault(&[3], Fault::ClockSkew { skew_ms }, 20 * SECOND)?;
    simulation.run_for(15 * SECOND)?;
    assert!(!simulation.get_status(3).unwrap().is_current);
    simulation.run_until(TIMEOUT, |simulation| simulation.get_status(3).unwrap().is_current)
}

/// The second leader's timestamps advance beyond the first one's, but not beyond chain time.
#[test]
fn the_second_of_two_consecutive_leaders_with_slow_clocks_is_replaced() {
    let mut config = create_config(7);
    config.chain.epoch_duration_ms = HOUR_MS as u64;
    let mut slow_nodes = Vec::new();
    // The first run identifies the successor, whose clock is slow too in the second.
    for _ in 0..2 {
        let mut simulation = start_configured_network(config.clone()).unwrap();
        if slow_nodes.is_empty() {
            slow_nodes.push(simulation.find_leader().unwrap());
        }
        let skew = Fault::NetworkTimeSkew { skew_ms: -60_000 };
        simulation.inject_fault(&slow_nodes, skew, INDEFINITELY).unwrap();
        let mut timeout = 4 * SECOND;
        for &node in &slow_nodes {
            assert_eq!(simulation.find_leader(), Some(node));
            let is_leader = |simulation: &Simulation| {
                simulation.find_leader().is_none_or(|leader| leader == node)
            };
            let has_timed_out = simulation.run_while(timeout, is_leader).unwrap();
            assert!(!has_timed_out, "node {node} of {slow_nodes:?} has stopped chain time for 4 s");
            // The first node in the new term may expect another candidate until the first proposal.
            simulation.run_for(SECOND / 10).unwrap();
            timeout -= SECOND / 10;
        }
        slow_nodes.push(simulation.find_leader().unwrap());
    }
}

/// Starts a handoff to a set that needs node 3, since its joiner is down.
fn start_handoff_with_slow_clock(skew_ms: i64) -> Result<Simulation, Violation> {
    let mut config = create_config(4);
    config.chain.epoch_duration_ms = 8000;
    let mut simulation = start_configured_network(config)?;
    let id = simulation.change_stake(StakeChange::Join { stake: 1 })?;
    wait_for_commits(&mut simulation, vec![id])?;
    simulation.inject_fault(&[4], Fault::Kill, INDEFINITELY)?;
    simulation.inject_fault(&[3], Fault::ClockSkew { skew_ms }, INDEFINITELY)?;
    Ok(simulation)
}

#[test]
fn transfers_commit_after_a_handoff_to_a_quorum_that_needs_a_slow_clock() -> Outcome {
    let mut simulation = start_handoff_with_slow_clock(-60_000)?;
    wait_for_handoffs(&mut simulation, 2)?;
    simulation.check_latency(&[0, 1, 2, 3], 4 * SECOND, 4 * SECOND).map(drop)
}

#[test]
fn handoffs_continue_with_a_slow_clock_after_outages_of_another_validator() -> Outcome {
    let mut simulation = start_handoff_with_slow_clock(-HOUR_MS)?;
    simulation.run_for(15 * SECOND)?;
    for node in 0..4 {
        simulation.inject_fault(&[node], Fault::Kill, 17 * SECOND)?;
        simulation.run_for(17 * SECOND)?;
        wait_for_handoffs(&mut simulation, 1)?;
        let error_ms = get_chain_time_error_ms(&simulation);
        assert!(error_ms.abs() < 2000, "chain time is off by {error_ms} ms");
    }
    Ok(())
}

/// The right clocks of the next set have exactly half of its stake, and so correct no other.
#[test]
fn handoffs_continue_if_the_quorum_needs_a_joiner_with_a_slow_clock() -> Outcome {
    let mut config = create_config(3);
    (config.chain.epoch_duration_ms, config.has_stake_limits) = (8000, false);
    let mut simulation = start_configured_network(config)?;
    let id = simulation.change_stake(StakeChange::Join { stake: 1 })?;
    simulation.inject_fault(&[3], Fault::ClockSkew { skew_ms: -HOUR_MS }, INDEFINITELY)?;
    wait_for_commits(&mut simulation, vec![id])?;
    wait_for_handoffs(&mut simulation, 1)?;
    simulation.inject_fault(&[2], Fault::Kill, INDEFINITELY)?;
    wait_for_handoffs(&mut simulation, 2)
}

/// Returns a network whose chain time is about 14 s ahead of all clocks.
fn start_with_chain_time_ahead() -> Result<Simulation, Violation> {
    let mut config = create_config(4);
    config.chain.epoch_duration_ms = HOUR_MS as u64;
    let mut simulation = start_configured_network(config)?;
    // Only a simultaneous restart lets the system clocks move network time at once.
    for (skew_ms, duration) in [(40_000, 14 * SECOND), (0, 26 * SECOND)] {
        simulation.inject_fault(&[0, 1, 2, 3], Fault::ClockSkew { skew_ms }, INDEFINITELY)?;
        simulation.inject_fault(&[0, 1, 2, 3], Fault::Kill, SECOND / 2)?;
        simulation.run_for(duration)?;
    }
    Ok(simulation)
}

#[test]
fn transfers_commit_and_get_checkpoints_while_chain_time_is_ahead_of_all_clocks() -> Outcome {
    let mut simulation = start_with_chain_time_ahead()?;
    let expected_ms = simulation.get_status(0).unwrap().head.timestamp_ms;
    let ids = simulation.submit_transfers(0, 10);
    wait_for_commits(&mut simulation, ids)?;
    let height = simulation.get_model().get_height();
    simulation.run_until(TIMEOUT, |simulation| {
        simulation.get_checkpoint(0).is_some_and(|checkpoint| checkpoint.height > height)
    })?;
    assert_eq!(simulation.get_status(0).unwrap().head.timestamp_ms, expected_ms);
    Ok(())
}

#[test]
fn a_vote_to_freeze_completes_a_handoff_while_chain_time_is_ahead_of_all_clocks() -> Outcome {
    let mut simulation = start_with_chain_time_ahead()?;
    let expected_ms = simulation.get_status(0).unwrap().head.timestamp_ms;
    simulation.submit_votes(&Proposal::FreezeNow { epoch: Epoch(0) });
    wait_for_handoffs(&mut simulation, 1)?;
    assert_eq!(simulation.get_status(0).unwrap().head.timestamp_ms, expected_ms);
    let wall_ms = GENESIS_TIME_MS + simulation.get_time().as_millis() as u64;
    assert!(expected_ms > wall_ms + 10_000, "chain time is {expected_ms} at {wall_ms}");
    Ok(())
}
