//! Nodes that are behind: they catch up, and respond to no read until they have.

use std::collections::BTreeMap;

use handoff_engine::ActorId;
use handoff_sync::{Message, Response, SyncStage};

use crate::*;

#[test]
fn a_node_five_epochs_behind_survives_a_silent_peer_a_restart_and_another_handoff() -> Outcome {
    let mut simulation = start_network(1, vec![1; 4])?;
    simulation.inject_fault(&[3], Fault::Kill, INDEFINITELY)?;
    wait_for_handoffs(&mut simulation, 5)?;
    // The node's first peer responds once, and the others are slow.
    let first_peer = filter_with_state(&mut simulation, |first_peer: &mut Option<_>, packet| {
        match packet.content {
            Content::Sync(Message::Response { .. }) if packet.recipient == 3 => match *first_peer {
                Some(peer) if peer == packet.sender => Verdict::Drop,
                _ => {
                    first_peer.get_or_insert(packet.sender);
                    Verdict::Delay(Duration::from_millis(300))
                }
            },
            _ => Verdict::Deliver,
        }
    });
    simulation.start_node(3)?;
    simulation.send_read(3);
    simulation.run_until(TIMEOUT, |_| first_peer.borrow().is_some())?;
    simulation.run_for(Duration::from_millis(400))?;
    assert_eq!(simulation.count_served_reads(3), 0);
    simulation.inject_fault(&[3], Fault::PowerLoss, INDEFINITELY)?;
    wait_for_phase(&mut simulation, 5, Stage::KeyCommitted)?;
    simulation.start_node(3)?;
    simulation.run_until(TIMEOUT, |simulation| is_current_in(simulation, 3, 6))?;
    simulation.finish().map(drop)
}

#[test]
fn a_restarted_chain_without_a_quorum_serves_the_snapshot_that_its_quorum_needs() -> Outcome {
    let config = Config { snapshot_interval: 1, segment_bytes: 2048, ..Config::new(5, vec![1; 4]) };
    let mut simulation = Simulation::new(config)?;
    simulation.inject_fault(&[3], Fault::Kill, INDEFINITELY)?;
    simulation.run_for(QUORUM_RESUME_DELAY)?;
    wait_for_handoffs(&mut simulation, 3)?;
    // Nodes 0 and 1 have pruned the blocks that node 3 lacks, and can sign no new checkpoint.
    simulation.inject_fault(&[0, 1], Fault::PowerLoss, SECOND)?;
    simulation.inject_fault(&[2], Fault::WipeDisk, SECOND)?;
    simulation.finish().map(drop)
}

#[test]
fn the_blocks_before_a_snapshot_are_served_after_a_power_loss() -> Outcome {
    for seed in 0..8 {
        let mut config = Config { snapshot_interval: 1, ..Config::new(seed, vec![1; 4]) };
        (config.segment_bytes, config.chain.epoch_duration_ms) = (1 << 20, 8000);
        let mut simulation = Simulation::new(config)?;
        wait_for_blocks(&mut simulation, 3)?;
        simulation.inject_fault(&[3], Fault::Kill, INDEFINITELY)?;
        // Consensus stops at the next checkpoint, so no later vote syncs its commit record.
        let has_checkpoint = filter_with_state(&mut simulation, |has_checkpoint, packet| {
            *has_checkpoint |= matches!(
                packet.content,
                Content::Keys(handoff_dkg::Message::CheckpointPart { .. })
            );
            drop_if(
                *has_checkpoint
                    && matches!(
                        packet.content,
                        Content::Consensus(handoff_engine::Message::Proposal { .. })
                    ),
            )
        });
        simulation.run_until(TIMEOUT, |_| *has_checkpoint.borrow())?;
        simulation.run_for(Duration::from_millis(100))?;
        simulation.inject_fault(&[0, 1, 2], Fault::PowerLoss, SECOND)?;
        let offer_count = filter_with_state(&mut simulation, |offer_count: &mut usize, packet| {
            *offer_count += usize::from(matches!(
                packet.content,
                Content::Sync(Message::Response { response: Response::Offer(_), .. })
            ));
            Verdict::Deliver
        });
        simulation.start_node(3)?;
        wait_for_blocks(&mut simulation, 5)?;
        assert_eq!(*offer_count.borrow(), 0, "seed {seed}: a snapshot replaced recent blocks");
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn catch_up_survives_a_lying_peer() -> Outcome {
    let mut simulation = start_network(2, vec![1; 7])?;
    simulation.make_byzantine(1, &[Misbehavior::InvalidResponder], 100);
    simulation.inject_fault(&[3], Fault::WipeDisk, INDEFINITELY)?;
    wait_for_handoffs(&mut simulation, 3)?;
    simulation.finish()?;
    assert!(get_count(&simulation, Misbehavior::InvalidResponder.get_name()) > 0);
    Ok(())
}

#[test]
fn isolated_and_suspended_nodes_serve_no_read_from_the_old_epoch() -> Outcome {
    let mut simulation = start_network(3, vec![1; 7])?;
    let silence = Fault::Partition { is_silent: true, is_one_way: false };
    for (nodes, fault) in [(&[6][..], silence), (&[5, 6], DISCONNECT), (&[6], Fault::Pause)] {
        simulation.inject_fault(nodes, fault, INDEFINITELY)?;
        wait_for_handoffs(&mut simulation, 1)?;
        simulation.inject_fault(nodes, Fault::NetworkTimeSkew { skew_ms: -3000 }, INDEFINITELY)?;
        let served_count = simulation.count_served_reads(6);
        simulation.send_read(6);
        simulation.run_for(SECOND)?;
        assert_eq!(simulation.count_served_reads(6), served_count);
        simulation.heal_faults()?;
        simulation
            .run_until(TIMEOUT, |simulation| simulation.count_served_reads(6) > served_count)?;
    }
    simulation.finish().map(drop)
}

#[test]
fn the_history_survives_the_removal_of_every_genesis_validator() -> Outcome {
    let mut simulation = start_unlimited_network(4, vec![1; 4])?;
    // The joiners start from a snapshot, so they must backfill.
    wait_for_handoffs(&mut simulation, 3)?;
    for _ in 0..4 {
        let id = simulation.change_stake(StakeChange::Join { stake: 1 })?;
        simulation
            .run_until(TIMEOUT, |simulation| simulation.get_model().positions.contains_key(&id))?;
    }
    for node in 0..4 {
        simulation.change_stake(StakeChange::Leave { node })?;
    }
    for node in 0..4 {
        simulation.run_until(TIMEOUT, |simulation| {
            simulation.get_sync_status(node).is_some_and(|status| status.is_safe_to_remove)
        })?;
        simulation.remove_node(node)?;
    }
    simulation.finish().map(drop)
}

#[test]
fn entries_that_only_wiped_disks_held_are_reported_as_a_permanent_gap() -> Outcome {
    let config = Config::new(1, vec![1; 4]);
    let mut simulation = Simulation::new(Config {
        retained_log_entries: Some(20),
        snapshot_interval: 200,
        ..config
    })?;
    wait_for_handoffs(&mut simulation, 3)?;
    // No log page arrives, so each wiped node votes again before it has backfilled.
    simulation.set_filter(|packet| match packet.content {
        Content::Sync(Message::Response { response: Response::LogPage(_), .. }) => Verdict::Drop,
        _ => Verdict::Deliver,
    });
    for node in [0, 1, 3] {
        simulation.inject_fault(&[node], Fault::WipeDisk, Duration::from_millis(100))?;
        wait_for_handoffs(&mut simulation, 2)?;
    }
    simulation.set_filter(|_| Verdict::Deliver);
    simulation.run_until(TIMEOUT, |simulation| {
        simulation.get_sync_status(0).is_some_and(|status| status.count_lost_entries() > 0)
    })?;
    simulation.finish().map(drop)
}

#[test]
fn blocks_voted_for_before_an_installed_snapshot_is_written_survive_a_crash() -> Outcome {
    for block_count in [1, 4, 12] {
        let mut simulation = start_network(block_count, vec![1; 4])?;
        let stall = Fault::SlowActor { actor_id: ActorId::Snapshots, max_delay: INDEFINITELY };
        simulation.inject_fault(&[1, 2], stall, INDEFINITELY)?;
        for node in [1, 2] {
            simulation.inject_fault(&[node], Fault::Kill, INDEFINITELY)?;
            wait_for_handoffs(&mut simulation, 3)?;
            simulation.start_node(node)?;
            let epoch = get_phase(&simulation).0;
            simulation.run_until(TIMEOUT, |simulation| is_current_in(simulation, node, epoch))?;
        }
        // Only the journals of nodes 1 and 2 will hold the following blocks.
        simulation.inject_fault(&[3], Fault::Kill, INDEFINITELY)?;
        wait_for_blocks(&mut simulation, block_count)?;
        simulation.inject_fault(&[0], Fault::Kill, INDEFINITELY)?;
        simulation.inject_fault(&[1, 2], Fault::PowerLoss, SECOND)?;
        simulation.start_node(3)?;
        simulation.run_for(QUORUM_RESUME_DELAY)?;
        wait_for_blocks(&mut simulation, 5)?;
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn payloads_stop_while_terms_time_out_without_a_certificate() -> Outcome {
    use handoff_engine::Message::Proposal;

    let mut simulation = start_network(1, vec![1; 4])?;
    let empty_hash = handoff_types::Payload::default().compute_hash();
    // Whether any proposal of each term has a payload.
    let rounds =
        filter_with_state(&mut simulation, move |rounds: &mut BTreeMap<_, bool>, packet| {
            if let Content::Consensus(Proposal { proposal, .. }) = &packet.content {
                *rounds.entry(proposal.header.round.get_term()).or_default() |=
                    proposal.header.payload_hash != empty_hash;
            }
            drop_if(find_votes(packet).is_some())
        });
    simulation.run_until(20 * TIMEOUT, |_| rounds.borrow().len() >= 14)?;
    assert!(rounds.borrow().values().skip(11).all(|has_payload| !has_payload), "{rounds:?}");
    simulation.finish().map(drop)
}

/// On a slow link, the repeated blocks leave no bandwidth for the snapshot.
#[test]
fn a_node_that_downloads_a_snapshot_does_not_fetch_blocks_faster_than_they_commit() {
    let config = Config::with_default_parameters(1, vec![1; 4]);
    let config = Config {
        snapshot_interval: 1,
        segment_bytes: 2048,
        request_interval: SECOND / 50,
        ..config
    };
    let mut simulation = start_configured_network(config).unwrap();
    simulation.inject_fault(&[3], Fault::Kill, INDEFINITELY).unwrap();
    wait_for_blocks(&mut simulation, 400).unwrap();
    let fetched_count = filter_with_state(&mut simulation, |count: &mut u64, packet| {
        if let Content::Consensus(handoff_engine::Message::Blocks(blocks)) = packet.content
            && packet.recipient == 3
        {
            *count += blocks.len() as u64;
        }
        drop_if(matches!(
            packet.content,
            Content::Sync(Message::Response { response: Response::Bytes(_), .. })
        ))
    });
    simulation.start_node(3).unwrap();
    let is_downloading = |simulation: &Simulation| {
        simulation.get_sync_status(3).unwrap().stage == SyncStage::FetchingSnapshot
    };
    simulation.run_until(TIMEOUT, is_downloading).unwrap();
    fetched_count.take();
    let committed_count = 100;
    wait_for_blocks(&mut simulation, committed_count).unwrap();
    let fetched_count = fetched_count.take();
    assert!(
        fetched_count <= 2 * committed_count,
        "block fetches compete with the snapshot: {fetched_count} blocks for {committed_count} commits"
    );
}

#[test]
fn snapshots_are_written_although_a_signature_takes_six_checkpoint_intervals() -> Outcome {
    use handoff_dkg::Message::CheckpointPart;
    let config =
        Config { snapshot_interval: 400, ..Config::with_default_parameters(1, vec![1; 4]) };
    let mut simulation = start_configured_network(config)?;
    simulation.set_filter(|packet| match packet.content {
        Content::Keys(CheckpointPart { .. }) => Verdict::Delay(6 * SECOND),
        _ => Verdict::Deliver,
    });
    simulation.run_for(10 * SECOND)?;
    let height = simulation.get_model().get_height();
    simulation.run_until(TIMEOUT, |simulation| simulation.get_snapshot_height(0) > Some(height))
}

#[test]
fn a_node_that_is_six_checkpoint_intervals_behind_publishes_checkpoints() -> Outcome {
    let mut simulation = start_default_network(1, vec![1; 4])?;
    simulation.set_filter(|packet| match packet.content {
        Content::Consensus(_) | Content::Sync(_) if packet.recipient == 3 => {
            Verdict::Delay(6 * SECOND)
        }
        _ => Verdict::Deliver,
    });
    simulation.run_for(10 * SECOND)?;
    let height = simulation.get_model().get_height();
    simulation.run_until(TIMEOUT, |simulation| {
        simulation.get_checkpoint(3).is_some_and(|checkpoint| checkpoint.height > height)
    })
}

#[test]
fn nodes_without_the_opening_balances_join_and_replace_a_disk_in_any_epoch() -> Outcome {
    for handoff_count in [0, 2] {
        let mut config = Config { avoids_opening_balances: true, ..Config::new(3, vec![100; 4]) };
        config.chain.epoch_duration_ms = 4000;
        let mut simulation = Simulation::new(config)?;
        let observer = simulation.add_observer()?;
        simulation.run_until(TIMEOUT, are_all_nodes_current)?;
        wait_for_handoffs(&mut simulation, handoff_count)?;
        simulation.inject_fault(&[1], Fault::WipeDisk, SECOND)?;
        simulation.change_stake(StakeChange::Join { stake: 50 })?;
        simulation.run_for(2 * SECOND)?;
        simulation.inject_fault(&[observer], Fault::PowerLoss, SECOND)?;
        wait_for_handoffs(&mut simulation, 2)?;
        assert_eq!(get_count(&simulation, "starts without the opening balances"), 3);
        simulation.finish()?;
    }
    Ok(())
}
