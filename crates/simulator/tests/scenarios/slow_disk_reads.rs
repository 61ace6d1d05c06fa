//! Reads that the validators' locks complete. The simulator checks each read against all earlier commits.

use handoff_engine::{ActorId, Message};
use handoff_types::encode;

use crate::*;

/// Every quorum needs node 1 or node 2, whose disks are slow.
fn start_slow_network(epoch_duration_ms: u64) -> Result<Simulation, Violation> {
    let mut config = Config::with_default_parameters(1, vec![1; 4]);
    config.chain.epoch_duration_ms = epoch_duration_ms;
    let mut simulation = start_configured_network(config)?;
    let fault = Fault::SlowActor { actor_id: ActorId::Journal, max_delay: 2 * SECOND };
    simulation.inject_fault(&[1, 2], fault, INDEFINITELY)?;
    simulation.run_for(20 * SECOND).map(|()| simulation)
}

/// No barrier of `node` can commit if these packets are dropped.
fn is_stream_of(packet: &Packet, node: NodeIndex) -> bool {
    packet.sender == node
        && matches!(
            packet.content,
            Content::Consensus(Message::Stream(_) | Message::InclusionRequest(_))
        )
}

/// Sends a read to `node` every 100 ms, and returns the number of further reads that it has served.
fn run_reads(
    simulation: &mut Simulation,
    node: NodeIndex,
    duration: Duration,
) -> Result<usize, Violation> {
    let (initial_count, end) =
        (simulation.count_served_reads(node), simulation.get_time() + duration);
    while simulation.get_time() < end {
        simulation.send_read(node);
        simulation.run_for(SECOND / 10)?;
    }
    Ok(simulation.count_served_reads(node) - initial_count)
}

#[test]
fn a_lagging_node_serves_a_read_only_at_the_locks_of_a_quorum() -> Outcome {
    let mut simulation = start_slow_network(20_000)?;
    let lock_count = filter_with_state(&mut simulation, |lock_count: &mut usize, packet| {
        match packet.content {
            Content::Consensus(Message::Lock { .. }) => *lock_count += 1,
            Content::Consensus(message)
                if packet.recipient == 0 && !Message::is_periodic_encoding(&encode(message)) =>
            {
                return Verdict::Delay(SECOND);
            }
            _ => {}
        }
        Verdict::Deliver
    });
    let first_epoch = get_phase(&simulation).0;
    let served_count = run_reads(&mut simulation, 0, 90 * SECOND)?;
    assert!(get_phase(&simulation).0 > first_epoch, "expected a handoff");
    assert!(served_count >= 750, "only {served_count} of 900 reads were served");
    assert!(lock_count.take() >= 100, "the reads did not use lock queries");
    Ok(())
}

#[test]
fn the_locks_of_half_of_the_stake_complete_no_read() -> Outcome {
    for (is_node_2_delivered, should_be_served) in [(true, true), (false, false)] {
        let mut simulation = start_slow_network(600_000)?;
        // The syncs' delays are random, and nodes query the locks only while they measure long ones.
        let has_queried = filter_with_state(&mut simulation, |has_queried: &mut bool, packet| {
            *has_queried |= matches!(packet.content, Content::Consensus(Message::LockQuery { .. }));
            Verdict::Deliver
        });
        let deadline = simulation.get_time() + 4 * TIMEOUT;
        while !(has_queried.take()
            && simulation.find_leader() != Some(0)
            && are_all_nodes_current(&simulation))
        {
            assert!(simulation.get_time() < deadline, "node 3 sent no lock query");
            run_reads(&mut simulation, 3, SECOND / 10)?;
        }
        let lock_count = filter_with_state(&mut simulation, move |count: &mut usize, packet| {
            *count += usize::from(
                packet.sender == 3
                    && matches!(packet.content, Content::Consensus(Message::Lock { .. })),
            );
            match (packet.sender, packet.content) {
                (1, Content::Consensus(Message::Lock { .. })) => Verdict::Drop,
                (2, Content::Consensus(Message::Lock { .. })) => drop_if(!is_node_2_delivered),
                _ => drop_if(is_stream_of(packet, 0)),
            }
        });
        let served_count = run_reads(&mut simulation, 0, 3 * SECOND)?;
        assert!(lock_count.take() > 0, "node 0 sent no lock query");
        assert_eq!(served_count > 0, should_be_served, "{served_count} reads were served");
    }
    Ok(())
}
