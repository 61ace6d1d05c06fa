//! Crashes and restarts during a handoff.

use std::collections::BTreeSet;

use handoff_consensus::ConsensusMessage;
use handoff_engine::{Message, RecoveryState};

use crate::*;

#[test]
fn a_blocked_dkg_completes_after_every_node_restarts() -> Outcome {
    let mut simulation = start_network(1, vec![1; 4])?;
    simulation.set_filter(|packet| drop_if(is_dealing(packet)));
    wait_for_phase(&mut simulation, 0, Stage::Frozen)?;
    simulation.run_for(3 * SECOND)?;
    simulation.inject_fault(&list_nodes(&simulation), Fault::PowerLoss, SECOND)?;
    wait_for_blocks(&mut simulation, 10)?;
    assert_eq!(get_phase(&simulation), (0, Stage::Frozen));
    simulation.finish().map(drop)
}

#[test]
fn every_dkg_message_is_resent() -> Outcome {
    let mut simulation = start_network(2, vec![1; 4])?;
    let dropped = filter_with_state(&mut simulation, |dropped: &mut BTreeSet<_>, packet| {
        let is_handoff =
            matches!(packet.content, Content::Keys(_) | Content::Consensus(Message::Command(_)));
        drop_if(
            is_handoff
                && dropped.insert((packet.content.get_kind(), packet.sender, packet.recipient)),
        )
    });
    wait_for_handoffs(&mut simulation, 1)?;
    let kinds: BTreeSet<_> = dropped.borrow().iter().map(|(kind, ..)| *kind).collect();
    assert!(kinds.len() >= 6, "only {} kinds of message were sent", kinds.len());
    simulation.finish().map(drop)
}

#[test]
fn the_whole_cluster_restarts_in_each_phase() -> Outcome {
    let mut simulation = start_network(3, vec![1; 4])?;
    for (epoch, stage) in
        [(0, Stage::Frozen), (0, Stage::KeyCommitted), (0, Stage::Switching), (1, Stage::Active)]
    {
        wait_for_phase(&mut simulation, epoch, stage)?;
        assert_eq!(get_phase(&simulation), (epoch, stage));
        simulation.inject_fault(&list_nodes(&simulation), Fault::PowerLoss, SECOND)?;
    }
    simulation.finish().map(drop)
}

#[test]
fn a_dealer_that_returns_two_epochs_later_deals_only_in_the_current_session() -> Outcome {
    let mut simulation = start_network(4, vec![1; 4])?;
    wait_for_phase(&mut simulation, 0, Stage::Frozen)?;
    simulation.run_for(Duration::from_millis(20))?;
    restart_dealer_two_epochs_later(simulation)
}

#[test]
fn a_dealer_that_stops_before_it_deals_returns_two_epochs_later() -> Outcome {
    let mut simulation = start_network(4, vec![1; 4])?;
    let dealers = filter_with_state(&mut simulation, |dealers: &mut BTreeSet<_>, packet| {
        dealers.extend(is_dealing(packet).then_some(packet.sender));
        Verdict::Deliver
    });
    simulation.run_until(TIMEOUT, |_| !dealers.borrow().is_empty())?;
    assert!(!dealers.borrow().contains(&1), "expected the first dealing from another node than 1");
    restart_dealer_two_epochs_later(simulation)
}

/// Kills node 1, and restarts it in the DKG of epoch 2.
fn restart_dealer_two_epochs_later(mut simulation: Simulation) -> Outcome {
    simulation.inject_fault(&[1], Fault::Kill, INDEFINITELY)?;
    wait_for_phase(&mut simulation, 2, Stage::Active)?;
    // Without node 2, the threshold requires the dealing of node 1.
    simulation.set_filter(|packet| {
        drop_if(matches!(packet.content, Content::Keys(_)) && packet.sender == 2)
    });
    wait_for_phase(&mut simulation, 2, Stage::Frozen)?;
    simulation.start_node(1)?;
    wait_for_phase(&mut simulation, 3, Stage::Active)?;
    let epochs = &simulation.get_model().epochs;
    let dealer = epochs[2].validators.find_account(&simulation.get_account(1)).unwrap();
    assert!(epochs[3].transcript.get_dealers().contains(&dealer));
    simulation.finish().map(drop)
}

fn lose_power_at_each_block_of_a_handoff(
    select_nodes: fn(&Simulation) -> Vec<NodeIndex>,
) -> Outcome {
    let mut blocks_after_switch = 0;
    for block_count in 0.. {
        let mut simulation = start_network(5, vec![1; 4])?;
        wait_for_phase(&mut simulation, 0, Stage::Frozen)?;
        wait_for_blocks(&mut simulation, block_count)?;
        blocks_after_switch += get_phase(&simulation).0;
        simulation.inject_fault(&select_nodes(&simulation), Fault::PowerLoss, SECOND)?;
        simulation.finish()?;
        if blocks_after_switch == 3 {
            break;
        }
    }
    Ok(())
}

#[test]
fn the_leader_loses_power_at_each_block_of_a_handoff() -> Outcome {
    lose_power_at_each_block_of_a_handoff(|simulation| vec![simulation.find_leader().unwrap()])
}

#[test]
fn every_node_loses_power_at_each_block_of_a_handoff() -> Outcome {
    lose_power_at_each_block_of_a_handoff(list_nodes)
}

#[test]
fn a_node_crashes_at_each_of_its_first_forty_disk_operations_after_a_restart() -> Outcome {
    let mut simulation = start_network(6, vec![1; 4])?;
    for operation_count in 0..40 {
        let fault = Fault::CrashAtOperation { operation_count, is_power_loss: true };
        simulation.inject_fault(&[1], fault, Duration::from_millis(10))?;
        simulation.run_until(TIMEOUT, |simulation| {
            get_count(simulation, "crashes inside a disk operation") > operation_count
        })?;
    }
    simulation.finish().map(drop)
}

#[test]
fn a_validator_with_its_own_an_old_or_an_empty_disk_votes_again_without_a_conflict() -> Outcome {
    let mut simulation = start_network(7, vec![1; 4])?;
    simulation.take_backup(1);
    for fault in [
        Fault::PowerLoss,
        Fault::RollbackDisk { is_declared: true },
        Fault::RollbackDataDirectory,
        Fault::WipeDisk,
    ] {
        wait_for_blocks(&mut simulation, 5)?;
        simulation.inject_fault(&[1], fault, Duration::from_millis(5))?;
        simulation.run_until(TIMEOUT, |simulation| is_current_in(simulation, 1, 0))?;
        // Now each certificate needs its vote.
        simulation.inject_fault(&[2], Fault::Pause, INDEFINITELY)?;
        wait_for_blocks(&mut simulation, 5)?;
        simulation.heal_faults()?;
    }
    simulation.finish().map(drop)
}

#[test]
fn a_validator_with_an_empty_disk_signs_nothing_while_the_chain_is_stopped() -> Outcome {
    let mut simulation = start_network(8, vec![1; 4])?;
    simulation.inject_fault(&[2], Fault::Kill, INDEFINITELY)?;
    simulation.inject_fault(&[1], Fault::WipeDisk, SECOND)?;
    simulation.set_filter(|packet| {
        let is_signed = matches!(
            packet.content.get_consensus_message(),
            Some(ConsensusMessage::Vote(_) | ConsensusMessage::Timeout(_))
        );
        assert!(packet.sender != 1 || !(is_signed || find_votes(packet).is_some()));
        Verdict::Deliver
    });
    simulation.run_for(5 * SECOND)?;
    // A second restart must not make it forget that its disk was lost.
    simulation.inject_fault(&[1], Fault::PowerLoss, SECOND)?;
    simulation.run_for(10 * SECOND)?;
    assert_eq!(simulation.get_status(1).unwrap().recovery, RecoveryState::AwaitingNonce);
    simulation.finish().map(drop)
}

/// A validator that has recovered cannot vote in that term, so until it ends the faults add up.
#[test]
fn a_rolling_restart_of_thirty_percent_at_a_time_causes_no_timeout() -> Outcome {
    for has_shared_cores in [false, true] {
        let mut config = Config::with_default_parameters(5, vec![1; 20]);
        (config.has_shared_cores, config.chain.epoch_duration_ms) = (has_shared_cores, 60_000);
        let mut simulation = start_configured_network(config)?;
        simulation.run_for(3 * SECOND)?;
        let timeout_count = filter_with_state(&mut simulation, |count: &mut usize, packet| {
            let message = packet.content.get_consensus_message();
            *count += usize::from(matches!(message, Some(ConsensusMessage::Timeout(_))));
            Verdict::Deliver
        });
        let mut nodes = list_nodes(&simulation);
        for _ in 0..3 {
            let leader = simulation.find_leader();
            let group: Vec<_> =
                nodes.extract_if(.., |node| Some(*node) != leader).take(6).collect();
            simulation.inject_fault(&group, Fault::Kill, SECOND)?;
            simulation.run_for(SECOND + SECOND / 10)?;
            simulation.run_until(TIMEOUT, are_all_nodes_current)?;
            simulation.run_for(2 * SECOND + SECOND / 2)?;
        }
        assert_eq!(*timeout_count.borrow(), 0, "has_shared_cores is {has_shared_cores}");
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn an_intact_quorum_resumes_within_seconds_of_its_restart() {
    let mut simulation = start_default_network(1, vec![1; 4]).unwrap();
    simulation.inject_fault(&[3], Fault::Kill, INDEFINITELY).unwrap();
    simulation.inject_fault(&[0, 1, 2], Fault::Kill, SECOND).unwrap();
    let is_recovering = |simulation: &Simulation| !is_current_in(simulation, 0, 0);
    let has_timed_out = simulation.run_while(16 * SECOND, is_recovering).unwrap();
    wait_for_blocks(&mut simulation, 10).unwrap();
    assert!(!has_timed_out, "a restarted quorum has not resumed after 15 s");
}

#[test]
fn an_intact_validator_that_the_quorum_needs_resumes_within_seconds_of_its_restart() {
    let mut simulation = start_default_network(1, vec![1; 7]).unwrap();
    simulation.inject_fault(&[5, 6], Fault::Kill, INDEFINITELY).unwrap();
    simulation.inject_fault(&[0], Fault::Kill, SECOND).unwrap();
    let is_recovering = |simulation: &Simulation| !is_current_in(simulation, 0, 0);
    let has_timed_out = simulation.run_while(16 * SECOND, is_recovering).unwrap();
    wait_for_blocks(&mut simulation, 10).unwrap();
    assert!(!has_timed_out, "the restarted validator has not resumed after 15 s");
}

/// The next quorum needs the joiner, so no nonce commits after the switch.
#[test]
fn a_joiner_with_a_slow_journal_resumes_after_a_power_loss_at_the_switch() -> Outcome {
    let mut simulation = start_unlimited_network(1, vec![1; 4])?;
    wait_for_handoffs(&mut simulation, 1)?;
    simulation.change_stake(StakeChange::Join { stake: 3 })?;
    let joiner = simulation.get_node_count() - 1;
    simulation.inject_fault(&[joiner], Fault::WipeDisk, INDEFINITELY)?;
    simulation.start_node(joiner)?;
    let fault =
        Fault::SlowActor { actor_id: handoff_engine::ActorId::Journal, max_delay: 10 * SECOND };
    simulation.inject_fault(&[joiner], fault, INDEFINITELY)?;
    simulation.run_until(4 * TIMEOUT, |simulation| {
        let next_epoch = simulation.get_status(0).and_then(|status| status.view.get_next_epoch());
        next_epoch.is_some_and(|(next, _)| next.get_validators().get_members().len() == 5)
    })?;
    simulation.inject_fault(&[joiner], Fault::PowerLoss, SECOND)?;
    simulation.heal_faults()?;
    wait_for_handoffs(&mut simulation, 2)
}

#[test]
fn a_handoff_waits_for_a_validator_with_a_hung_disk_that_the_next_quorum_needs() -> Outcome {
    let mut config = Config::with_default_parameters(1, vec![1; 4]);
    config.chain.epoch_duration_ms = 20_000;
    let mut simulation = start_configured_network(config)?;
    let id = simulation.change_stake(StakeChange::Leave { node: 2 })?;
    wait_for_commits(&mut simulation, vec![id])?;
    let fault =
        Fault::SlowActor { actor_id: handoff_engine::ActorId::Journal, max_delay: INDEFINITELY };
    simulation.inject_fault(&[3], fault, INDEFINITELY)?;
    simulation.run_for(30 * SECOND)?;
    assert_eq!(get_phase(&simulation), (0, Stage::Frozen), "the handoff has not waited");
    wait_for_blocks(&mut simulation, 10)?;
    simulation.inject_fault(&[3], Fault::PowerLoss, SECOND)?;
    simulation.heal_faults()?;
    wait_for_handoffs(&mut simulation, 1)
}

#[test]
fn a_handoff_waits_for_a_joiner_with_a_hung_disk_that_the_next_quorum_needs() {
    let mut config = Config::with_default_parameters(1, vec![1; 4]);
    config.chain.epoch_duration_ms = 25_000;
    let mut simulation = start_configured_network(config).unwrap();
    let id = simulation.change_stake(StakeChange::Join { stake: 1 }).unwrap();
    wait_for_commits(&mut simulation, vec![id]).unwrap();
    simulation.run_for(8 * SECOND).unwrap();
    simulation.inject_fault(&[3], Fault::Kill, INDEFINITELY).unwrap();
    let fault =
        Fault::SlowActor { actor_id: handoff_engine::ActorId::Journal, max_delay: INDEFINITELY };
    simulation.inject_fault(&[4], fault, INDEFINITELY).unwrap();
    simulation.run_for(25 * SECOND).unwrap();
    assert_eq!(get_phase(&simulation).0, 0, "the handoff has not waited");
    simulation.inject_fault(&[4], Fault::PowerLoss, SECOND).unwrap();
    simulation.heal_faults().unwrap();
    wait_for_handoffs(&mut simulation, 1).unwrap();
}
