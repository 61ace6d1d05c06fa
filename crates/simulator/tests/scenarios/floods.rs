//! Floods cost a node a bounded amount of memory and verification work, and delay no client.
//!
//! The work that a flood causes is the difference between a run with it and one without it.

use handoff_simulator::{
    Flood, FloodSource, MAX_PEER_WORK_PER_SECOND, MAX_REPLICA_STEP_WORK, Misbehavior, Stage,
    StakeChange, Usage,
};
use handoff_types::{Action, Amount, Transaction};

use crate::{
    Config, Duration, Fault, NodeIndex, Outcome, SECOND, Simulation, Violation,
    start_configured_network, start_default_network, start_network, wait_for_phase,
};

const FLOOD_SECONDS: u32 = 4;
const VOLLEY_INTERVAL: Duration = Duration::from_millis(50);
const MAX_LATENCY: Duration = Duration::from_secs(2);
const MAX_EXTRA_BYTES: usize = 64 << 20;

/// Returns the usage of the leader and of two followers, and the simulation.
fn run_flood(
    flood: Option<Flood>,
    is_from_validator: bool,
) -> Result<([Usage; 3], Simulation), Violation> {
    let mut config = Config::with_default_parameters(1, vec![1; 4]);
    config.chain.epoch_duration_ms = 2000;
    let mut simulation = start_configured_network(config)?;
    let leader = simulation.find_leader().unwrap();
    let victims = [0, 1, 2].map(|offset| (leader + offset) % 4);
    if let Some(flood) = flood {
        let source = match is_from_validator {
            true => FloodSource::Node((leader + 3) % 4),
            false => FloodSource::UnstakedPeers,
        };
        let fault = Fault::Flood { flood, source, interval: VOLLEY_INTERVAL };
        simulation.inject_fault(&victims, fault, FLOOD_SECONDS * SECOND)?;
    }
    victims.iter().for_each(|node| _ = simulation.take_usage(*node));
    simulation.check_latency(&victims, FLOOD_SECONDS * SECOND, MAX_LATENCY)?;
    Ok((victims.map(|node| simulation.take_usage(node).unwrap()), simulation))
}

fn check_flood(flood: Flood) -> Outcome {
    let (baselines, _) = run_flood(None, false)?;
    for is_from_validator in [true, false] {
        let (usages, simulation) = run_flood(Some(flood), is_from_validator)?;
        for (usage, baseline) in usages.into_iter().zip(baselines) {
            let (work, step_work) = (usage.work - baseline.work, usage.peak_replica_step_work);
            assert!(baseline.peak_retained_bytes > 0 && baseline.work.pairing_count > 0);
            assert!(
                usage.peak_retained_bytes <= baseline.peak_retained_bytes + MAX_EXTRA_BYTES
                    && work.signature_count
                        <= MAX_PEER_WORK_PER_SECOND.signature_count * u64::from(FLOOD_SECONDS)
                    && work.pairing_count
                        <= MAX_PEER_WORK_PER_SECOND.pairing_count * u64::from(FLOOD_SECONDS)
                    && step_work.signature_count <= MAX_REPLICA_STEP_WORK.signature_count
                    && step_work.pairing_count <= MAX_REPLICA_STEP_WORK.pairing_count,
                "is_from_validator {is_from_validator}: {usage:?}, without the flood {baseline:?}"
            );
        }
        assert_eq!(count_unfunded_entries(&simulation), 0);
    }
    Ok(())
}

fn count_unfunded_entries(simulation: &Simulation) -> usize {
    let model = simulation.get_model();
    model.log.iter().filter(|entry| !model.has_account(&entry.transaction.body.sender)).count()
}

#[test]
fn addresses_of_two_mebibytes_are_not_queued() -> Outcome {
    check_flood(Flood::OversizedAddresses)
}

#[test]
fn invalid_transactions_cost_bounded_work() -> Outcome {
    check_flood(Flood::InvalidTransactions)
}

#[test]
fn forwarded_transfers_of_unfunded_senders_stay_out_of_the_log() -> Outcome {
    check_flood(Flood::UnfundedTransfers)
}

#[test]
fn invalid_certificates_cost_bounded_work() -> Outcome {
    check_flood(Flood::InvalidCertificates)
}

#[test]
fn invalid_certificates_for_the_next_epoch_cost_bounded_work() -> Outcome {
    let mut simulation = start_network(1, vec![1; 4])?;
    wait_for_phase(&mut simulation, 0, Stage::Frozen)?;
    let (flood, source) = (Flood::NextEpochCertificates, FloodSource::Node(3));
    simulation.inject_fault(
        &[0],
        Fault::Flood { flood, source, interval: VOLLEY_INTERVAL },
        SECOND,
    )?;
    wait_for_phase(&mut simulation, 1, Stage::Frozen)?;
    let step_work = simulation.take_usage(0).unwrap().peak_replica_step_work;
    assert!(MAX_REPLICA_STEP_WORK.allows_work(step_work), "{step_work:?}");
    Ok(())
}

#[test]
fn shards_that_no_proposal_names_cost_bounded_memory() -> Outcome {
    check_flood(Flood::UnusedShards)
}

#[test]
fn invalid_inclusion_requests_cost_bounded_work() -> Outcome {
    check_flood(Flood::InvalidInclusionRequests)
}

#[test]
fn invalid_votes_and_partial_aggregates_cost_bounded_work() -> Outcome {
    check_flood(Flood::InvalidVotes)
}

#[test]
fn proposals_for_later_rounds_cost_bounded_memory() -> Outcome {
    check_flood(Flood::FutureProposals)
}

#[test]
fn proposals_for_the_next_epoch_cost_bounded_memory() -> Outcome {
    check_flood(Flood::NextEpochProposals)
}

#[test]
fn small_requests_cost_bounded_memory() -> Outcome {
    check_flood(Flood::Requests)
}

#[test]
fn replayed_messages_cost_bounded_work() -> Outcome {
    check_flood(Flood::Replays)
}

/// Returns the pairings that the honest nodes compute in 10 s, after a start-up of 5 s.
fn count_pairings_with_small_validators(is_byzantine: bool) -> Result<u64, Violation> {
    const HONEST_COUNT: usize = 4;
    let stakes = [vec![1_000_000_000; HONEST_COUNT], vec![1; 28]].concat();
    let mut simulation = start_default_network(2, stakes)?;
    for node in (HONEST_COUNT..simulation.get_node_count()).filter(|_| is_byzantine) {
        simulation.make_byzantine(node, &[Misbehavior::Signer], 100);
    }
    simulation.run_for(5 * SECOND)?;
    let honest_nodes: Vec<NodeIndex> = (0..HONEST_COUNT).collect();
    honest_nodes.iter().for_each(|node| _ = simulation.take_usage(*node));
    simulation.check_latency(&honest_nodes, 10 * SECOND, MAX_LATENCY)?;
    let usages = honest_nodes.iter().map(|node| simulation.take_usage(*node).unwrap());
    Ok(usages.map(|usage| usage.work.pairing_count).sum())
}

#[test]
fn invalid_votes_of_many_validators_with_little_stake_cost_little_work() -> Outcome {
    let baseline_count = count_pairings_with_small_validators(false)?;
    let pairing_count = count_pairings_with_small_validators(true)?;
    assert!(2 * pairing_count <= 3 * baseline_count, "{pairing_count} against {baseline_count}");
    Ok(())
}

/// Submits `count` transactions of new accounts to `node` every 100 ms, for `duration`.
fn submit_unfunded(
    simulation: &mut Simulation,
    node: NodeIndex,
    (action, count): (Action, usize),
    duration: Duration,
) -> Outcome {
    let chain_id = simulation.get_genesis().spec.get_chain_id();
    let ends_at = simulation.get_time() + duration;
    while simulation.get_time() < ends_at {
        let transactions = (0..count).map(|_| simulation.sign_as_unfunded_account(action.clone()));
        let verify = |transaction: Transaction| transaction.verify(&chain_id).unwrap();
        let transactions = transactions.map(verify).collect();
        simulation.submit_transactions(node, transactions);
        simulation.run_for(SECOND / 10)?;
    }
    Ok(())
}

#[test]
fn submitted_transfers_of_unfunded_senders_stay_out_of_the_log() -> Outcome {
    let mut simulation = start_default_network(3, vec![1; 4])?;
    let (recipient, reference) = (simulation.get_account(0), String::new());
    let action = Action::Transfer { recipient, amount: Amount(1), reference };
    submit_unfunded(&mut simulation, 1, (action, 100), 2 * SECOND)?;
    simulation.run_for(SECOND)?;
    assert_eq!(count_unfunded_entries(&simulation), 0);
    Ok(())
}

#[test]
fn four_hundred_leaves_a_second_delay_no_transfer_and_no_stake_change() -> Outcome {
    let mut config = Config::with_default_parameters(4, vec![1; 4]);
    // A block holds 16 stake changes, so at this interval the leaves exceed the chain's capacity.
    (config.chain.block_interval_ms, config.request_interval) = (100, SECOND / 10);
    let mut simulation = start_configured_network(config)?;
    simulation.start_probes(&[0, 1, 2, 3], SECOND / 10);
    submit_unfunded(&mut simulation, 1, (Action::Leave {}, 40), 20 * SECOND)?;
    let id = simulation.change_stake(StakeChange::SetStake { node: 2, stake: 2 })?;
    submit_unfunded(&mut simulation, 1, (Action::Leave {}, 40), MAX_LATENCY)?;
    assert!(simulation.get_model().positions.contains_key(&id), "the stake change still waits");
    assert_eq!(simulation.finish_probes(MAX_LATENCY)?.refusal_count, 0);
    assert_eq!(count_unfunded_entries(&simulation), 0);
    Ok(())
}
