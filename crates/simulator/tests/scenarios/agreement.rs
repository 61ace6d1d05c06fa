//! All nodes get one key from each DKG, whatever some of them do.

use std::collections::BTreeSet;

use handoff_dkg::Message as KeyMessage;
use handoff_engine::Message;
use handoff_types::ReconfigurationCommand;

use crate::*;

#[test]
fn a_node_with_corrupt_files_reports_the_committed_key() -> Outcome {
    let mut simulation = start_network(1, vec![1; 4])?;
    for epoch in 0..3 {
        wait_for_phase(&mut simulation, epoch, Stage::Frozen)?;
        for _ in 0..6 {
            simulation.inject_fault(&[1], Fault::CorruptDisk, Duration::from_millis(50))?;
        }
    }
    simulation.finish().map(drop)
}

#[test]
fn a_dealer_with_a_twin_in_each_half_of_the_network_counts_once() -> Outcome {
    let mut simulation = Simulation::new(Config::new(2, vec![1; 5]))?;
    let twin = simulation.add_twin(0)?;
    let dealers = filter_with_state(&mut simulation, move |dealers: &mut BTreeSet<_>, packet| {
        dealers.extend(is_dealing(packet).then_some(packet.sender));
        match [packet.sender.min(packet.recipient), packet.sender.max(packet.recipient)] {
            [0, 3 | 4] => Verdict::Drop,
            [1 | 2, other] if other == twin => Verdict::Drop,
            _ if packet.recipient == 4 => Verdict::Delay(Duration::from_millis(150)),
            _ => Verdict::Deliver,
        }
    });
    simulation.run_until(4 * TIMEOUT, |_| dealers.borrow().is_superset(&[0, twin].into()))?;
    simulation.finish().map(drop)
}

/// Runs until two Byzantine validators of seven have misbehaved `count` times in each way.
fn run_with_misbehaviors(seed: u64, misbehaviors: &[Misbehavior], count: u64) -> Outcome {
    let mut config = Config::new(seed, vec![1; 7]);
    config.chain.epoch_duration_ms = 300;
    let mut simulation = Simulation::new(config)?;
    [1, 2].into_iter().for_each(|node| simulation.make_byzantine(node, misbehaviors, 90));
    while misbehaviors
        .iter()
        .any(|misbehavior| get_count(&simulation, misbehavior.get_name()) < count)
    {
        assert!(get_phase(&simulation).0 < 120, "{:?}", simulation.get_report());
        wait_for_handoffs(&mut simulation, 1)?;
    }
    simulation.finish().map(drop)
}

#[test]
fn invalid_dealings_are_left_out() -> Outcome {
    run_with_misbehaviors(3, &[Misbehavior::Dealer], 12)
}

#[test]
fn invalid_transcripts_from_aggregators_and_leaders_are_rejected() -> Outcome {
    run_with_misbehaviors(4, &[Misbehavior::Aggregator, Misbehavior::InvalidProposer], 6)
}

#[test]
fn invalid_votes_and_partial_signatures_do_not_spoil_certificates() -> Outcome {
    run_with_misbehaviors(5, &[Misbehavior::Signer], 80)
}

#[test]
fn equivocating_leaders_do_not_fork_the_log() -> Outcome {
    run_with_misbehaviors(6, &[Misbehavior::Equivocator], 8)
}

#[test]
fn proposals_on_old_certificates_do_not_fork_the_log() -> Outcome {
    run_with_misbehaviors(6, &[Misbehavior::Forker], 8)
}

#[test]
fn a_joiner_that_missed_the_whole_dkg_signs_after_it_returns() -> Outcome {
    let mut simulation = start_network(7, vec![1; 3])?;
    simulation.change_stake(StakeChange::Join { stake: 1 })?;
    simulation.inject_fault(&[3], Fault::Kill, INDEFINITELY)?;
    // Clients submit to random nodes, so the stopped node can delay the join past one freeze.
    simulation.run_until(TIMEOUT, |simulation| {
        simulation.get_model().get_current().validators.get_members().len() == 4
    })?;
    let epoch = get_phase(&simulation).0;
    simulation.start_node(3)?;
    simulation.run_until(TIMEOUT, |simulation| is_current_in(simulation, 3, epoch))?;
    // Two of four hold too few shares, so the next endorsement needs those of the joiner.
    simulation.inject_fault(&[1], Fault::Kill, INDEFINITELY)?;
    wait_for_handoffs(&mut simulation, 1)?;
    simulation.finish().map(drop)
}

const STOPPED_DEALERS: [NodeIndex; 4] = [4, 5, 6, 7];

/// Kills [`STOPPED_DEALERS`] after `wait_for_fault`, and returns how many of them had sent a dealing.
fn hand_off_with_stopped_and_slow_dealers(
    wait_for_fault: fn(&mut Simulation) -> Outcome,
) -> Result<usize, Violation> {
    let mut simulation = start_network(8, vec![1; 30])?;
    let dealers = filter_with_state(&mut simulation, |dealers: &mut BTreeSet<_>, packet| {
        dealers.extend(is_dealing(packet).then_some(packet.sender));
        match packet.content {
            Content::Keys(_) if packet.sender < 4 => Verdict::Delay(INDEFINITELY),
            _ => Verdict::Deliver,
        }
    });
    wait_for_fault(&mut simulation)?;
    simulation.inject_fault(&STOPPED_DEALERS, Fault::Kill, INDEFINITELY)?;
    // Large enough to travel in shards.
    let ids = simulation.submit_transfers(9, 1000);
    simulation.run_until(5 * SECOND, |simulation| get_phase(simulation).0 == 1)?;
    let is_committed = |simulation: &Simulation| {
        ids.iter().all(|id| simulation.get_model().positions.contains_key(id))
    };
    simulation.run_until(5 * SECOND, is_committed)?;
    let dealers = dealers.take();
    Ok(STOPPED_DEALERS.iter().filter(|node| dealers.contains(node)).count())
}

#[test]
fn the_dkg_does_not_wait_for_stopped_and_slow_dealers() -> Outcome {
    hand_off_with_stopped_and_slow_dealers(|simulation| {
        wait_for_phase(simulation, 0, Stage::Frozen)
    })
    .map(drop)
}

#[test]
fn the_dkg_does_not_wait_for_dealers_that_stop_before_they_deal() -> Outcome {
    let dealer_count = hand_off_with_stopped_and_slow_dealers(wait_until_freeze_is_due)?;
    assert_eq!(dealer_count, 0, "expected no dealing from the stopped dealers");
    Ok(())
}

#[test]
fn only_the_first_of_several_valid_transcripts_counts() -> Outcome {
    let mut simulation = start_network(9, vec![1; 7])?;
    let transcripts = filter_with_state(&mut simulation, |hashes: &mut BTreeSet<_>, packet| {
        match packet.content {
            // Each aggregator lacks other dealings, and sees no other candidate before it sums.
            Content::Keys(KeyMessage::Dealing { .. }) => {
                drop_if((packet.sender + packet.recipient) % 7 < 2)
            }
            Content::Keys(KeyMessage::Candidate { .. }) => {
                Verdict::Delay((12 * SECOND).saturating_sub(packet.sent_at))
            }
            // Every candidate is verified before the first one is complete.
            Content::Keys(KeyMessage::Ready { .. }) => {
                Verdict::Delay((14 * SECOND).saturating_sub(packet.sent_at))
            }
            Content::Consensus(Message::Command(ReconfigurationCommand::ReadyTranscript(
                ready,
            ))) => {
                hashes.insert(ready.certified.transcript.get_hash());
                Verdict::Deliver
            }
            _ => Verdict::Deliver,
        }
    });
    wait_for_handoffs(&mut simulation, 1)?;
    assert!(transcripts.borrow().len() > 1);
    simulation.finish().map(drop)
}

#[test]
fn large_payloads_commit_despite_relays_that_withhold_and_corrupt_shards() -> Outcome {
    let mut simulation = start_network(10, vec![1; 16])?;
    for (node, misbehavior) in
        (1..=4).zip([Misbehavior::Withholder, Misbehavior::Corruptor].repeat(2))
    {
        simulation.make_byzantine(node, &[misbehavior], 90);
    }
    let shard_count = filter_with_state(&mut simulation, |count: &mut usize, packet| {
        let is_shard = matches!(packet.content, Content::Consensus(Message::Shard(_)));
        *count += usize::from(is_shard && (1..=4).contains(&packet.sender));
        Verdict::Deliver
    });
    simulation.run_until(TIMEOUT, |simulation| is_current_in(simulation, 9, 0))?;
    commit_transfers(&mut simulation, 9, 3000)?;
    assert!(*shard_count.borrow() > 0);
    simulation.finish().map(drop)
}
