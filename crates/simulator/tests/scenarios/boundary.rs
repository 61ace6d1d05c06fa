//! Changes of the set, and the switch between two sets.

use std::collections::BTreeSet;

use handoff_engine::{Delivery, Message};
use handoff_types::{
    Action, Outcome as EntryOutcome, Randomness, Round, Stake, VoteKind, VoteTarget,
};

use crate::*;

#[test]
fn a_handoff_completes_with_32_percent_of_the_stake_down() -> Outcome {
    let mut simulation = start_network(1, vec![17, 20, 12, 17, 17, 17])?;
    simulation.inject_fault(&[1, 2], Fault::Kill, INDEFINITELY)?;
    wait_for_handoffs(&mut simulation, 2)?;
    simulation.finish().map(drop)
}

#[test]
fn the_old_set_commits_until_more_than_two_thirds_of_the_incoming_stake_arrives() -> Outcome {
    let mut simulation = start_unlimited_network(2, vec![10; 4])?;
    let id = simulation.change_stake(StakeChange::Join { stake: 21 })?;
    // Clients submit to random nodes, so a stopped node could delay the join past the freeze.
    simulation
        .run_until(TIMEOUT, |simulation| simulation.get_model().positions.contains_key(&id))?;
    assert_eq!(get_phase(&simulation), (0, Stage::Active));
    simulation.inject_fault(&[4], Fault::Kill, INDEFINITELY)?;
    wait_for_phase(&mut simulation, 0, Stage::Frozen)?;
    let log_size = simulation.get_model().log.len();
    simulation.run_for(6 * SECOND)?;
    assert_eq!(get_phase(&simulation), (0, Stage::Frozen));
    assert!(simulation.get_model().log.len() > log_size + 30);
    simulation.start_node(4)?;
    simulation.run_until(5 * SECOND, |simulation| get_phase(simulation).0 == 1)?;
    simulation.finish().map(drop)
}

#[test]
fn each_random_stake_change_is_rejected_or_applied_once() -> Outcome {
    let mut simulation = start_network(3, vec![100; 4])?;
    let randomness = &mut Randomness::from_seed(3);
    for _ in 0..150 {
        // Owner 4 runs no node, so it may only be refused or hold little stake.
        let owner = randomness.sample_index(5);
        let stake = Stake([0, 1, 100, u64::MAX][randomness.sample_index(4)]);
        let action = match (randomness.sample_index(5), owner) {
            (0, _) | (1, 0..4) => Action::Leave {},
            (2, 0..4) => Action::SetStake { stake },
            (1 | 2, _) => Action::SetStake { stake: Stake(u64::MAX) },
            (3, _) => {
                Action::RotateKeys { keys: simulation.prove_keys(randomness.sample_index(4), 0) }
            }
            _ => {
                let keys = simulation.prove_keys(owner % 4, 0);
                Action::Join { stake, keys, address: "node.invalid:1".into() }
            }
        };
        simulation.submit_action(owner, action);
        simulation.run_for(Duration::from_millis(40))?;
    }
    simulation.finish()?;
    let outcomes = simulation.get_model().log.iter().map(|entry| entry.outcome.clone());
    let rejections: BTreeSet<_> = outcomes
        .filter_map(|outcome| match outcome {
            EntryOutcome::Rejected(rejection) => Some(rejection as u8),
            _ => None,
        })
        .collect();
    assert!(rejections.len() >= 6, "{rejections:?}");
    Ok(())
}

#[test]
fn a_leaver_with_the_only_proof_of_the_switch_passes_it_on() -> Outcome {
    const LEAVER: NodeIndex = 4;
    let mut simulation = start_network(4, vec![1; 5])?;
    simulation.change_stake(StakeChange::Leave { node: LEAVER })?;
    // Only the leaver can form or receive the commit certificate of the epoch's last block.
    let mut boundary = None;
    filter_with_state(&mut simulation, move |last_rounds: &mut BTreeSet<Round>, packet| {
        if let Content::Consensus(Message::Proposal { proposal, payload }) = packet.content {
            let header = &proposal.header;
            if matches!(payload, Delivery::Inline(payload) if payload.get_switch().is_some()) {
                boundary = Some(header.get_switch_boundary());
            }
            if header.epoch == Epoch(0) && boundary.is_some_and(|height| header.height >= height) {
                last_rounds.insert(header.round);
            }
        }
        let is_final = |kind, target: &VoteTarget| {
            (kind, target.epoch) == (VoteKind::Commit, Epoch(0))
                && last_rounds.contains(&target.round)
        };
        let has_final_vote =
            find_votes(packet).is_some_and(|(kind, target)| is_final(kind, &target));
        let has_proof = list_certificates(packet.content)
            .iter()
            .any(|certificate| is_final(certificate.kind, certificate.get_target()));
        let is_catch_up = matches!(packet.content, Content::Sync(_)) && packet.sender == LEAVER;
        drop_if(packet.recipient != LEAVER && (has_final_vote || has_proof || is_catch_up))
    });
    // Terms time out until the leaver leads and collects the votes.
    simulation.run_until(20 * TIMEOUT, |simulation| get_phase(simulation).0 == 1)?;
    let has_switched = |simulation: &Simulation, node| {
        simulation.get_status(node).is_some_and(|status| status.view.get_epoch() == Epoch(1))
    };
    let stopped = (0..LEAVER).find(|node| has_switched(&simulation, *node)).unwrap_or(0);
    simulation.inject_fault(&[stopped], Fault::Kill, INDEFINITELY)?;
    simulation.inject_fault(&[LEAVER], DISCONNECT, 4 * SECOND)?;
    simulation.run_for(3 * SECOND)?;
    assert!((0..=LEAVER).all(|node| has_switched(&simulation, node) == (node == LEAVER)));
    simulation.set_filter(|_| Verdict::Deliver);
    simulation.run_until(TIMEOUT, |simulation| {
        (0..LEAVER).all(|node| node == stopped || is_current_in(simulation, node, 1))
    })?;
    simulation.finish().map(drop)
}

#[test]
fn peers_on_slow_links_still_vote_after_several_handoffs() -> Outcome {
    let mut simulation = start_network(5, vec![1; 7])?;
    simulation.set_filter(|packet| match packet.sender.max(packet.recipient) {
        5.. => Verdict::Delay(Duration::from_millis(700)),
        _ => Verdict::Deliver,
    });
    wait_for_handoffs(&mut simulation, 3)?;
    simulation.heal_faults()?;
    // Shorter than the time for which a node ignores a peer that it suspects.
    simulation.inject_fault(&[0, 1], Fault::Kill, INDEFINITELY)?;
    let height = simulation.get_model().get_height().0;
    simulation
        .run_until(4 * SECOND, |simulation| simulation.get_model().get_height().0 > height + 4)?;
    simulation.finish().map(drop)
}

/// Nodes 0 and 1 reach nodes 2 and 3 only through node 4, which leaves but keeps running.
fn assert_blocks_commit_after_relay_leaves(restarted_nodes: &[usize]) {
    let mut config = Config::with_default_parameters(1, vec![1; 5]);
    config.chain.epoch_duration_ms = 8000;
    let mut simulation = start_configured_network(config).unwrap();
    for peer in [2, 3] {
        let fault = Fault::Link { peer, is_silent: false, is_one_way: false };
        simulation.inject_fault(&[0, 1], fault, INDEFINITELY).unwrap();
    }
    let id = simulation.change_stake(StakeChange::Leave { node: 4 }).unwrap();
    wait_for_commits(&mut simulation, vec![id]).unwrap();
    simulation.run_for(30 * SECOND).unwrap();
    if !restarted_nodes.is_empty() {
        // Without a newer snapshot, a node would replay the epochs in which the relay is a member.
        let ids = simulation.submit_transfers(1, 1000);
        wait_for_commits(&mut simulation, ids).unwrap();
        simulation.run_for(10 * SECOND).unwrap();
    }
    for &node in restarted_nodes {
        simulation.inject_fault(&[node], Fault::Kill, SECOND).unwrap();
        simulation.run_for(10 * SECOND).unwrap();
    }
    let height = simulation.get_model().get_height();
    simulation.run_for(10 * SECOND).unwrap();
    assert!(
        simulation.get_model().get_height() > height,
        "a handoff has removed the only relay, and no block commits in epoch {}",
        get_phase(&simulation).0
    );
}

#[test]
fn blocks_commit_after_the_only_relay_between_two_groups_has_left() {
    assert_blocks_commit_after_relay_leaves(&[]);
}

#[test]
fn blocks_commit_after_a_rolling_restart_if_the_only_relay_has_left() {
    assert_blocks_commit_after_relay_leaves(&[0, 1, 2, 3]);
}
