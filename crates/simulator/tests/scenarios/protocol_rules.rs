//! Each test creates the state in which one rule of the protocol applies, whatever the seed.
//! Most of them leave the verdict to the simulator's checks.

use handoff_engine::{ActorId, Message, RecoveryState};
use handoff_types::{Certificate, Channel, encode};

use crate::*;

/// Returns equal validators with the default timing, a second after their start.
fn start_settled_network(validator_count: usize) -> Result<Simulation, Violation> {
    let mut simulation = start_default_network(1, vec![1; validator_count])?;
    simulation.run_for(SECOND).map(|()| simulation)
}

fn get_follower(simulation: &Simulation) -> NodeIndex {
    (simulation.find_leader().unwrap() + 1) % simulation.get_node_count()
}

/// Requires that a new transfer commits only after the faults have ended.
fn check_commit_is_blocked(simulation: &mut Simulation, node: NodeIndex) -> Outcome {
    let ids = simulation.submit_transfers(node, 1);
    simulation.run_for(5 * SECOND)?;
    assert!(!simulation.get_model().positions.contains_key(&ids[0]), "expected no commit");
    simulation.heal_faults()?;
    wait_for_commits(simulation, ids)
}

#[test]
fn nothing_commits_without_commit_votes() -> Outcome {
    let mut simulation = start_settled_network(4)?;
    simulation
        .set_filter(|packet| drop_if(matches!(find_votes(packet), Some((VoteKind::Commit, _)))));
    check_commit_is_blocked(&mut simulation, 0)
}

#[test]
fn nothing_commits_with_three_fifths_of_the_stake() -> Outcome {
    let mut simulation = start_settled_network(5)?;
    let leader = simulation.find_leader().unwrap();
    simulation.inject_fault(&[(leader + 1) % 5, (leader + 2) % 5], Fault::Kill, INDEFINITELY)?;
    check_commit_is_blocked(&mut simulation, leader)
}

#[test]
fn a_prepare_certificate_with_a_false_kind_commits_nothing() -> Outcome {
    let mut simulation = start_settled_network(4)?;
    let newest = filter_with_state(&mut simulation, |newest: &mut Option<Certificate>, packet| {
        let mut certificates = list_certificates(packet.content);
        certificates.extend(newest.as_ref());
        *newest = certificates.into_iter().max_by_key(|other| other.get_round()).cloned();
        drop_if(matches!(find_votes(packet), Some((VoteKind::Commit, _))))
    });
    let ids = simulation.submit_transfers(0, 1);
    simulation.run_for(3 * SECOND)?;
    let certificate = Certificate { kind: VoteKind::Commit, ..newest.borrow().clone().unwrap() };
    let bytes = encode(&Message::Consensus(ConsensusMessage::Certificate(certificate)));
    let height = simulation.get_model().get_height();
    simulation.inject_message(1, 0, Channel::Consensus, bytes);
    simulation.run_for(SECOND)?;
    assert_eq!(simulation.get_model().get_height(), height);
    simulation.heal_faults()?;
    wait_for_commits(&mut simulation, ids)
}

/// The timeouts are lost, so the term is still current when its prepare votes arrive.
#[test]
fn a_prepare_certificate_that_follows_a_timeout_gets_no_commit_vote() -> Outcome {
    let mut simulation = start_settled_network(4)?;
    let delivery_time = simulation.get_time() + 5 * SECOND;
    let timeout_count = filter_with_state(&mut simulation, move |count: &mut usize, packet| {
        let is_timeout =
            matches!(packet.content.get_consensus_message(), Some(ConsensusMessage::Timeout(_)));
        *count += usize::from(is_timeout);
        match find_votes(packet) {
            Some(_) => Verdict::Delay(delivery_time.saturating_sub(packet.sent_at)),
            None => drop_if(is_timeout),
        }
    });
    let ids = simulation.submit_transfers(0, 1);
    simulation.run_for(5 * SECOND)?;
    assert_ne!(timeout_count.take(), 0);
    simulation.run_for(SECOND)?;
    simulation.heal_faults()?;
    wait_for_commits(&mut simulation, ids)
}

/// The node loses power as it sends the message, so only an earlier sync can cover it.
#[test]
fn the_disk_covers_each_vote_and_each_timeout_when_it_is_sent() -> Outcome {
    for kind in [Some(VoteKind::Prepare), Some(VoteKind::Commit), None] {
        let mut simulation = start_settled_network(4)?;
        let node = get_follower(&simulation);
        let fault = Fault::SlowActor { actor_id: ActorId::Journal, max_delay: SECOND / 20 };
        simulation.inject_fault(&list_nodes(&simulation), fault, INDEFINITELY)?;
        simulation.run_for(SECOND)?;
        let is_sent = filter_with_state(&mut simulation, move |is_sent: &mut bool, packet| {
            let sent_kind = find_votes(packet).map(|(kind, _)| kind);
            let message = packet.content.get_consensus_message();
            let is_timeout = matches!(message, Some(ConsensusMessage::Timeout(_)));
            *is_sent |=
                packet.sender == node && sent_kind == kind && (kind.is_some() || is_timeout);
            drop_if(kind.is_none() && sent_kind.is_some())
        });
        simulation.run_until(TIMEOUT, |_| *is_sent.borrow())?;
        simulation.inject_fault(&[node], Fault::PowerLoss, SECOND)?;
        simulation.heal_faults()?;
        commit_transfers(&mut simulation, 0, 1)?;
    }
    Ok(())
}

/// The node learns that a barrier has committed only after later reads have begun.
#[test]
fn a_lagging_node_serves_each_read_after_its_own_barrier() -> Outcome {
    let mut simulation = start_settled_network(4)?;
    let node = get_follower(&simulation);
    simulation.set_filter(move |packet| match packet.recipient == node {
        true => Verdict::Delay(SECOND / 5),
        false => Verdict::Deliver,
    });
    let mut last_read_id = 0;
    for _ in 0..200 {
        last_read_id = simulation.send_read(node).unwrap() as usize;
        simulation.run_for(SECOND / 100)?;
    }
    simulation.run_until(TIMEOUT, |simulation| simulation.count_served_reads(node) > last_read_id)
}

/// Every block has a stake change, and so does the one that freezes the set.
#[test]
fn the_freeze_precedes_the_stake_changes_of_its_block() -> Outcome {
    let mut simulation = start_unlimited_network(1, vec![100; 4])?;
    let mut stakes = (100..110).cycle();
    while get_phase(&simulation) < (1, Stage::Frozen) {
        assert!(simulation.get_time() < TIMEOUT, "{}", simulation.describe_nodes());
        simulation
            .change_stake(StakeChange::SetStake { node: 0, stake: stakes.next().unwrap() })?;
        simulation.run_for(SECOND / 50)?;
    }
    simulation.finish().map(drop)
}

#[test]
fn an_observer_executes_no_page_with_an_altered_payload() -> Outcome {
    let mut simulation = start_settled_network(4)?;
    let observer = simulation.add_observer()?;
    simulation.run_until(TIMEOUT, are_all_nodes_current)?;
    let captured = filter_with_state(&mut simulation, move |captured: &mut Option<_>, packet| {
        if let Content::Consensus(Message::Committed(page)) = packet.content
            && page.blocks.iter().any(|block| !block.payload.transactions.is_empty())
        {
            captured.get_or_insert((packet.sender, page.clone()));
        }
        drop_if(captured.is_some() && packet.recipient == observer)
    });
    simulation.run_for(2 * SECOND)?;
    simulation.submit_transfers(0, 1);
    simulation.run_until(TIMEOUT, |_| captured.borrow().is_some())?;
    let (upstream, mut page) = captured.borrow().clone().unwrap();
    let first_height = page.blocks[0].header.height;
    page.blocks.iter_mut().for_each(|block| block.payload = Default::default());
    let bytes = encode(&Message::Committed(page));
    simulation.inject_message(upstream, observer, Channel::Consensus, bytes);
    simulation.run_for(SECOND)?;
    assert_eq!(simulation.get_status(observer).unwrap().head.height.next(), first_height);
    simulation.heal_faults()?;
    commit_transfers(&mut simulation, observer, 1)
}

/// With its own record and the same confirmation, the node would resume and complete the quorum.
#[test]
fn an_empty_disk_waits_for_its_nonce_despite_a_confirmation() -> Outcome {
    let mut simulation = start_settled_network(4)?;
    simulation.set_confirmation_policy(ConfirmationPolicy::EveryStart);
    let node = get_follower(&simulation);
    // The node's own signature in a recent certificate would also reveal the loss to it.
    simulation
        .set_filter(move |packet| drop_if(packet.sender == node && find_votes(packet).is_some()));
    simulation.run_for(SECOND)?;
    simulation.inject_fault(&[node], Fault::WipeDisk, SECOND)?;
    simulation.inject_fault(&[(node + 1) % 4], Fault::Kill, INDEFINITELY)?;
    simulation.set_filter(|_| Verdict::Deliver);
    simulation.run_for(2 * QUORUM_RESUME_DELAY)?;
    assert_eq!(simulation.get_status(node).unwrap().recovery, RecoveryState::AwaitingNonce);
    simulation.heal_faults()?;
    simulation.run_until(TIMEOUT, are_all_nodes_current)
}
