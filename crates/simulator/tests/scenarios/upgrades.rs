//! Rolling upgrades to the next protocol version.

use handoff_dkg::Message as KeyMessage;
use handoff_types::{ProtocolVersion, Randomness};

use crate::*;

const HANDOFF_STAGES: [Stage; 3] = [Stage::Frozen, Stage::KeyCommitted, Stage::Switching];
/// A handoff among these nodes takes about a tenth of this, and is late after more than twice this.
const MAX_FROZEN_TIME: Duration = Duration::from_millis(700);
/// This is less than the step timeout for which a collector waits for a silent supporter.
const MAX_UNDELAYED_FROZEN_TIME: Duration = Duration::from_millis(240);

/// Returns the version of the current epoch, and the one that the next epoch is to have.
fn get_versions(simulation: &Simulation) -> [ProtocolVersion; 2] {
    let VersionRecord { active, next, .. } = simulation.get_model().get_current().versions;
    [active, next]
}

/// Starts equal validators, of which the first `upgraded_count` have the new program.
fn start_mixed_network(
    seed: u64,
    count: usize,
    upgraded_count: usize,
) -> Result<Simulation, Violation> {
    let mut config = Config::new(seed, vec![100; count]);
    config.protocol_version = OLD_VERSION;
    (config.chain.epoch_duration_ms, config.chain.block_interval_ms) = (4000, 25);
    (config.chain.leader_term_rounds, config.has_stake_limits) = (40, false);
    let mut simulation = Simulation::new(config)?;
    simulation.install_program(&Vec::from_iter(0..upgraded_count), NEW_VERSION, Duration::ZERO)?;
    simulation.run_until(TIMEOUT, are_all_nodes_current).map(|()| simulation)
}

fn wait_for_announcements(simulation: &mut Simulation, count: usize) -> Outcome {
    simulation.run_until(TIMEOUT, |simulation| {
        simulation.get_model().get_current().versions.count_announcements() >= count
    })
}

fn wait_for_activation(simulation: &mut Simulation) -> Outcome {
    simulation.run_until(TIMEOUT, |simulation| get_versions(simulation)[0] == NEW_VERSION)
}

/// Returns the time from the freeze of epoch 0 to the commit of its transcript.
fn measure_frozen_time(simulation: &mut Simulation) -> Result<Duration, Violation> {
    wait_for_phase(simulation, 0, Stage::Frozen)?;
    let frozen_at = simulation.get_time();
    wait_for_phase(simulation, 0, Stage::KeyCommitted)?;
    Ok(simulation.get_time() - frozen_at)
}

fn wait_for_version_error(simulation: &mut Simulation, node: NodeIndex) -> Outcome {
    simulation.run_until(TIMEOUT, |simulation| {
        simulation.get_status(node).is_some_and(|status| {
            !status.is_current
                && status.version_error.is_some_and(|error| error.required == NEW_VERSION)
        })
    })
}

#[test]
fn validators_upgrade_in_random_order_while_a_tenth_never_does_and_a_twentieth_goes_back() -> Outcome
{
    let mut simulation = start_mixed_network(0, 20, 0)?;
    let (mut nodes, mut randomness) = (list_nodes(&simulation), Randomness::from_seed(0));
    nodes.sort_by_cached_key(|_| randomness.sample_u64());
    let (outdated, upgraded) = nodes.split_at(2);
    let mut steps: Vec<_> = upgraded.iter().map(|node| (*node, NEW_VERSION)).collect();
    steps.insert(9, (upgraded[0], OLD_VERSION));
    steps.push((upgraded[0], NEW_VERSION));
    for (node, version) in steps {
        simulation.install_program(&[node], version, SECOND / 10)?;
        simulation.run_until(TIMEOUT, |simulation| is_current_in(simulation, node, 0))?;
        commit_transfers(&mut simulation, node, 3)?;
    }
    wait_for_activation(&mut simulation)?;
    wait_for_handoffs(&mut simulation, 1)?;
    assert_eq!(get_versions(&simulation), [NEW_VERSION; 2]);
    outdated.iter().try_for_each(|node| wait_for_version_error(&mut simulation, *node))?;
    simulation.finish().map(drop)
}

#[test]
fn a_freeze_selects_the_version_from_exactly_five_sixths_of_the_stake() -> Outcome {
    for (upgraded_count, expected) in [(9, OLD_VERSION), (10, NEW_VERSION)] {
        let mut simulation = start_mixed_network(1, 12, upgraded_count)?;
        wait_for_announcements(&mut simulation, upgraded_count)?;
        wait_for_phase(&mut simulation, 0, Stage::Frozen)?;
        assert_eq!(get_versions(&simulation), [OLD_VERSION, expected]);
        assert!(measure_frozen_time(&mut simulation)? < MAX_UNDELAYED_FROZEN_TIME);
        wait_for_handoffs(&mut simulation, 1)?;
        assert_eq!(get_versions(&simulation), [expected; 2]);
        simulation.finish()?;
    }
    Ok(())
}

/// An announcement of a node that then runs the old program, stops or hangs is a false one.
#[test]
fn a_handoff_keeps_the_old_version_if_the_support_disappears_before_its_transcript() -> Outcome {
    for stage in [Stage::Active, Stage::Frozen] {
        for (fault, max_frozen_time) in [
            (None, MAX_FROZEN_TIME),
            (Some(Fault::Kill), MAX_UNDELAYED_FROZEN_TIME),
            (Some(Fault::Pause), MAX_FROZEN_TIME),
        ] {
            let mut simulation = start_mixed_network(2, 12, 10)?;
            wait_for_announcements(&mut simulation, 10)?;
            wait_for_phase(&mut simulation, 0, stage)?;
            let node = usize::from(simulation.find_leader() == Some(0));
            match fault {
                None => simulation.install_program(&[node], OLD_VERSION, Duration::ZERO)?,
                Some(fault) => simulation.inject_fault(&[node], fault, INDEFINITELY)?,
            }
            wait_for_phase(&mut simulation, 0, Stage::Frozen)?;
            assert_eq!(get_versions(&simulation), [OLD_VERSION, NEW_VERSION]);
            let frozen_time = measure_frozen_time(&mut simulation)?;
            assert!(frozen_time < max_frozen_time, "{frozen_time:?} after {fault:?} in {stage:?}");
            // The announcement has expired, so the next freeze selects nothing.
            wait_for_phase(&mut simulation, 1, Stage::Frozen)?;
            assert_eq!(get_versions(&simulation), [OLD_VERSION; 2]);
            simulation.finish()?;
            wait_for_activation(&mut simulation)?;
        }
    }
    Ok(())
}

#[test]
fn a_node_that_goes_back_after_the_transcript_stops_and_continues_with_the_new_program() -> Outcome
{
    for (stage, delay, expected_refusal_count) in
        [(Stage::KeyCommitted, Duration::ZERO, 0), (Stage::Switching, SECOND / 10, 1)]
    {
        let mut simulation = start_mixed_network(3, 6, 6)?;
        wait_for_phase(&mut simulation, 0, stage)?;
        simulation.run_for(delay)?;
        simulation.install_program(&[2], OLD_VERSION, Duration::ZERO)?;
        wait_for_activation(&mut simulation)?;
        simulation.run_for(SECOND)?;
        assert_eq!(get_count(&simulation, "refused downgrades"), expected_refusal_count);
        if expected_refusal_count == 0 {
            wait_for_version_error(&mut simulation, 2)?;
        }
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn nodes_stop_in_each_phase_of_the_activating_handoff() -> Outcome {
    for (stage, seed) in HANDOFF_STAGES.into_iter().zip(4..) {
        for (fault, stops_all) in
            [(Fault::Kill, false), (Fault::Kill, true), (Fault::PowerLoss, true)]
        {
            let mut simulation = start_mixed_network(seed, 7, 6)?;
            wait_for_phase(&mut simulation, 0, stage)?;
            let leader = simulation.find_leader().unwrap_or(0);
            let nodes = if stops_all { list_nodes(&simulation) } else { vec![leader] };
            simulation.inject_fault(&nodes, fault, SECOND)?;
            wait_for_activation(&mut simulation)?;
            wait_for_version_error(&mut simulation, 6)?;
            simulation.run_until(TIMEOUT, |simulation| is_current_in(simulation, 0, 1))?;
            commit_transfers(&mut simulation, 0, 3)?;
            simulation.finish()?;
        }
    }
    Ok(())
}

/// The outgoing set has no quorum without the old program, whose nodes must complete the tail.
#[test]
fn outdated_validators_hand_off_to_upgraded_joiners() -> Outcome {
    let mut simulation = start_mixed_network(7, 4, 0)?;
    let mut ids = Vec::new();
    for _ in 0..4 {
        ids.push(simulation.change_stake(StakeChange::Join { stake: 600 })?);
    }
    simulation.install_program(&[4, 5, 6, 7], NEW_VERSION, Duration::ZERO)?;
    wait_for_commits(&mut simulation, ids)?;
    wait_for_activation(&mut simulation)?;
    assert_eq!(get_phase(&simulation).0, 1);
    wait_for_handoffs(&mut simulation, 1)?;
    (0..4).try_for_each(|node| wait_for_version_error(&mut simulation, node))?;
    simulation.finish().map(drop)
}

#[test]
fn an_outdated_node_learns_the_version_after_a_restart_and_from_a_snapshot() -> Outcome {
    let mut simulation = start_mixed_network(8, 12, 10)?;
    simulation.inject_fault(&[11], Fault::Kill, INDEFINITELY)?;
    wait_for_activation(&mut simulation)?;
    wait_for_handoffs(&mut simulation, 2)?;
    simulation.inject_fault(&[10], Fault::Kill, Duration::ZERO)?;
    // With blocks, the last two nodes would reach epoch 1 and learn the version as node 10 does.
    simulation.set_filter(|packet| {
        let has_blocks = matches!(
            packet.content,
            Content::Consensus(
                handoff_engine::Message::Blocks(_) | handoff_engine::Message::Committed(_)
            ) | Content::Sync(handoff_sync::Message::Response {
                response: handoff_sync::Response::Blocks(_) | handoff_sync::Response::BlockRange(_),
                ..
            })
        );
        drop_if(has_blocks && packet.recipient >= 11)
    });
    simulation.start_node(11)?;
    let observer = simulation.add_observer()?;
    for (node, expected_epoch) in [(10, 1), (11, 0), (observer, 0)] {
        wait_for_version_error(&mut simulation, node)?;
        simulation.run_for(SECOND)?;
        assert_eq!(simulation.get_status(node).unwrap().view.get_epoch(), Epoch(expected_epoch));
    }
    simulation.finish().map(drop)
}

/// The Byzantine node's announcement and confirmation activate the version, and leave it no quorum.
#[test]
fn a_chain_that_false_support_has_stopped_resumes_once_enough_validators_upgrade() -> Outcome {
    let mut simulation = start_mixed_network(9, 6, 5)?;
    wait_for_phase(&mut simulation, 0, Stage::KeyCommitted)?;
    simulation.inject_fault(&[0], Fault::Pause, INDEFINITELY)?;
    wait_for_activation(&mut simulation)?;
    let height = simulation.get_model().get_height();
    simulation.run_for(10 * SECOND)?;
    assert_eq!(simulation.get_model().get_height(), height);
    simulation.install_program(&[5], NEW_VERSION, SECOND)?;
    simulation.run_until(QUORUM_RESUME_DELAY + TIMEOUT, |simulation| {
        simulation.get_model().get_height() > height
    })?;
    simulation.finish().map(drop)
}

#[test]
fn byzantine_validators_cannot_activate_a_version_with_forged_signatures() -> Outcome {
    for seed in 10..12 {
        let mut simulation = start_mixed_network(seed, 7, 6)?;
        wait_for_announcements(&mut simulation, 6)?;
        simulation.install_program(&[5], OLD_VERSION, Duration::ZERO)?;
        (0..2).for_each(|node| simulation.make_byzantine(node, &Misbehavior::ALL, 50));
        wait_for_handoffs(&mut simulation, 2)?;
        assert_eq!(get_versions(&simulation), [OLD_VERSION; 2]);
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn a_restarted_session_selects_the_version_for_its_own_set() -> Outcome {
    let mut simulation = start_mixed_network(14, 7, 5)?;
    simulation.set_filter(|packet| {
        drop_if(matches!(packet.content, Content::Keys(KeyMessage::Ready { .. })))
    });
    simulation.run_until(TIMEOUT, |simulation| simulation.get_model().is_handoff_late())?;
    assert_eq!(get_versions(&simulation), [OLD_VERSION; 2]);
    let id = simulation.submit_action(6, handoff_types::Action::Withdraw { epoch: Epoch(1) });
    wait_for_commits(&mut simulation, vec![id])?;
    assert_eq!(get_versions(&simulation), [OLD_VERSION, NEW_VERSION]);
    simulation.heal_faults()?;
    wait_for_handoffs(&mut simulation, 1)?;
    assert_eq!(get_versions(&simulation), [NEW_VERSION; 2]);
    simulation.finish().map(drop)
}

/// Returns the latency through a handoff in five regions, and the leader at its switch. If there are
/// `outdated_nodes`, all others upgrade.
fn measure_handoff(outdated_nodes: &[NodeIndex]) -> Result<(LatencySummary, NodeIndex), Violation> {
    let mut config = Config::with_default_parameters(0, vec![100; 12]);
    config.protocol_version = OLD_VERSION;
    (config.chain.epoch_duration_ms, config.regions) = (4500, Some(Regions::load_benchmark()));
    let mut simulation = Simulation::new(config)?;
    let mut nodes = list_nodes(&simulation);
    nodes.retain(|node| !outdated_nodes.contains(node));
    let version = if outdated_nodes.is_empty() { OLD_VERSION } else { NEW_VERSION };
    simulation.install_program(outdated_nodes, OLD_VERSION, Duration::ZERO)?;
    simulation.install_program(&nodes, version, Duration::ZERO)?;
    wait_for_phase(&mut simulation, 0, Stage::Frozen)?;
    simulation.start_probes(&nodes, SECOND / 200);
    wait_for_phase(&mut simulation, 0, Stage::Switching)?;
    let leader = simulation.find_leader().unwrap();
    wait_for_handoffs(&mut simulation, 1)?;
    simulation.run_for(2 * SECOND)?;
    assert_eq!(get_versions(&simulation)[0], version);
    Ok((simulation.finish_probes(TIMEOUT)?, leader))
}

#[test]
fn an_outdated_leader_does_not_delay_the_first_epoch_of_the_new_version() -> Outcome {
    let (ordinary, leader) = measure_handoff(&[])?;
    let (activating, outdated_leader) = measure_handoff(&[leader, (leader + 5) % 12])?;
    assert_eq!(outdated_leader, leader);
    let description = format!("{activating}, expected about {ordinary}");
    println!("{description}");
    assert!(activating.transfers.p99 <= ordinary.transfers.p99 * 6 / 5, "{description}");
    assert!(activating.longest_commit_gap <= ordinary.longest_commit_gap * 6 / 5, "{description}");
    Ok(())
}
