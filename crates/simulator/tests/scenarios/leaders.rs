//! A Byzantine leader sends only valid messages, and is still replaced within a bound.

use handoff_engine::{ActorId, Message};
use handoff_types::{ChainId, Domain, Term};

use crate::{
    Config, ConsensusMessage, Content, Duration, Fault, GENESIS_TIME_MS, INDEFINITELY, NodeIndex,
    Outcome, SECOND, Simulation, Stage, TIMEOUT, Verdict, Violation, are_all_nodes_current,
    drop_if, filter_with_state, get_phase, start_configured_network, start_default_network,
    wait_for_blocks, wait_for_handoffs,
};

const BYZANTINE_NODE: NodeIndex = 0;
const HONEST_NODES: [NodeIndex; 3] = [1, 2, 3];
const MAX_LATENCY: Duration = Duration::from_secs(2);
const HOUR_MS: i64 = 60 * 60 * 1000;

/// Starts a network in which [`BYZANTINE_NODE`] has 4% of stake, and waits until its term begins.
fn start_byzantine_term(seed: u64, epoch_duration_ms: u64) -> Result<Simulation, Violation> {
    let mut config = Config::with_default_parameters(seed, vec![4, 32, 32, 32]);
    config.chain.epoch_duration_ms = epoch_duration_ms;
    let mut simulation = start_configured_network(config)?;
    simulation
        .run_until(3600 * SECOND, |simulation| simulation.find_leader() != Some(BYZANTINE_NODE))?;
    simulation
        .run_until(3600 * SECOND, |simulation| simulation.find_leader() == Some(BYZANTINE_NODE))?;
    Ok(simulation)
}

fn slow_down_and_censor(simulation: &mut Simulation, max_gap: Duration) -> Outcome {
    simulation.inject_fault(&[BYZANTINE_NODE], Fault::SlowLeader { max_gap }, INDEFINITELY)?;
    simulation.inject_fault(&[BYZANTINE_NODE], Fault::Censor { victim: None }, INDEFINITELY)
}

#[test]
fn a_slow_leader_that_omits_transactions_is_replaced_within_two_seconds() -> Outcome {
    let mut simulation = start_byzantine_term(1, 2 * HOUR_MS as u64)?;
    slow_down_and_censor(&mut simulation, Duration::from_millis(1900))?;
    simulation.check_latency(&HONEST_NODES, 10 * SECOND, MAX_LATENCY).map(drop)
}

#[test]
fn no_pace_lets_a_leader_delay_a_transfer_for_two_seconds() -> Outcome {
    for max_gap_ms in [40, 70, 120, 240, 480, 960, 1900] {
        let mut simulation = start_default_network(2, vec![1; 4])?;
        let leader = simulation.find_leader().unwrap();
        let fault = Fault::SlowLeader { max_gap: Duration::from_millis(max_gap_ms) };
        simulation.inject_fault(&[leader], fault, INDEFINITELY)?;
        let honest_nodes = [1, 2, 3].map(|offset| (leader + offset) % 4);
        simulation.check_latency(&honest_nodes, 12 * SECOND, MAX_LATENCY)?;
    }
    Ok(())
}

#[test]
fn a_slow_leader_does_not_keep_the_lead_by_proposing_each_switch() -> Outcome {
    let mut simulation = start_byzantine_term(2, 60_000)?;
    slow_down_and_censor(&mut simulation, Duration::from_millis(1900))?;
    let epoch = simulation.get_model().get_epoch();
    simulation.check_latency(&HONEST_NODES, 130 * SECOND, MAX_LATENCY)?;
    assert!(simulation.get_model().get_epoch().0 >= epoch.0 + 2);
    Ok(())
}

#[test]
fn a_term_ends_within_its_time_limit_although_each_epoch_is_shorter() -> Outcome {
    let mut config = Config::with_default_parameters(3, vec![1; 4]);
    (config.chain.epoch_duration_ms, config.chain.leader_term_rounds) = (2000, 100_000);
    let mut simulation = start_configured_network(config)?;
    let leader = simulation.find_leader();
    let handover_count = crate::filter_with_state(&mut simulation, |count: &mut usize, packet| {
        if let Content::Consensus(Message::Proposal { proposal, .. }) = packet.content {
            let round = proposal.header.round;
            *count += usize::from(round == round.get_term().get_last_round());
        }
        Verdict::Deliver
    });
    // The rotation may select the same validator again, whose next term has the same limit.
    for _ in 0..8 {
        simulation.run_until(12 * SECOND, |_| *handover_count.borrow() > 0)?;
        simulation.run_for(SECOND / 10)?;
        handover_count.take();
        if simulation.find_leader().is_some_and(|current| Some(current) != leader) {
            return Ok(());
        }
    }
    panic!("node {leader:?} led 8 consecutive terms");
}

fn check_censor(victim_offset: Option<usize>) -> Outcome {
    let mut simulation = start_default_network(4, vec![1; 7])?;
    let leader = simulation.find_leader().unwrap();
    let victim = victim_offset.map(|offset| (leader + offset) % 7);
    simulation.inject_fault(&[leader], Fault::Censor { victim }, INDEFINITELY)?;
    let honest_nodes: Vec<_> = (0..7).filter(|node| *node != leader).collect();
    simulation.check_latency(&honest_nodes, 12 * SECOND, MAX_LATENCY)?;
    assert!(crate::get_count(&simulation, "censored messages") > 0);
    Ok(())
}

#[test]
fn a_leader_that_censors_every_other_node_delays_nothing_for_two_seconds() -> Outcome {
    check_censor(None)
}

#[test]
fn a_leader_that_censors_one_node_delays_nothing_for_two_seconds() -> Outcome {
    check_censor(Some(1))
}

#[test]
fn a_switch_does_not_restart_the_wait_of_a_censored_node() -> Outcome {
    let mut config = Config::with_default_parameters(5, vec![1; 4]);
    config.chain.epoch_duration_ms = 300;
    let mut simulation = start_configured_network(config)?;
    let leader = simulation.find_leader().unwrap();
    let victim = (leader + 1) % 4;
    simulation.inject_fault(&[leader], Fault::Censor { victim: Some(victim) }, INDEFINITELY)?;
    simulation.check_latency(&[victim], 6 * SECOND, MAX_LATENCY)?;
    assert!(crate::get_count(&simulation, "censored messages") > 0);
    Ok(())
}

#[test]
fn a_leader_that_censors_an_observer_delays_nothing_for_two_seconds() -> Outcome {
    for epoch_duration_ms in [300, HOUR_MS as u64] {
        let mut config = Config::with_default_parameters(8, vec![1; 4]);
        config.chain.epoch_duration_ms = epoch_duration_ms;
        let mut simulation = start_configured_network(config)?;
        let observer = simulation.add_observer()?;
        simulation.run_until(TIMEOUT, are_all_nodes_current)?;
        let leader = simulation.find_leader().unwrap();
        let fault = Fault::Censor { victim: Some(observer) };
        simulation.inject_fault(&[leader], fault, INDEFINITELY)?;
        simulation.check_latency(&[observer], 6 * SECOND, MAX_LATENCY)?;
        assert!(crate::get_count(&simulation, "censored messages") > 0);
    }
    Ok(())
}

#[test]
fn a_censored_validator_that_gets_no_proposals_waits_less_than_two_seconds() -> Outcome {
    let mut config = Config::with_default_parameters(9, vec![1; 4]);
    config.chain.epoch_duration_ms = 300;
    let mut simulation = start_configured_network(config)?;
    let leader = simulation.find_leader().unwrap();
    let victim = (leader + 1) % 4;
    simulation.set_filter(move |packet| {
        let is_proposal = matches!(packet.content, Content::Consensus(Message::Proposal { .. }));
        drop_if(is_proposal && (packet.sender, packet.recipient) == (leader, victim))
    });
    wait_for_handoffs(&mut simulation, 1)?;
    simulation.inject_fault(&[leader], Fault::Censor { victim: Some(victim) }, INDEFINITELY)?;
    simulation.check_latency(&[victim], 6 * SECOND, MAX_LATENCY)?;
    assert!(crate::get_count(&simulation, "censored messages") > 0);
    Ok(())
}

/// Returns a stake near 30% with which `account` is the first sample of each term in release 0.3.0,
/// whose seeds depended only on the chain's name. `stake_before` is that of the lower accounts.
fn search_stake(chain_name: &str, term_count: u64, stake_before: u64, honest_stake: u64) -> u64 {
    let compute_seed = |term| {
        let input = (ChainId::from_name(chain_name), handoff_types::Epoch(0), Term(term), 0_u8);
        u128::from_le_bytes(*Domain::Leader.hash(&input).0.first_chunk().unwrap())
    };
    let seeds: Vec<_> = (1..=term_count).map(compute_seed).collect();
    let wins_every_term = |stake: &u64| {
        let get_sample = |seed: &u128| (seed % u128::from(honest_stake + stake)) as u64;
        seeds.iter().all(|seed| (stake_before..stake_before + stake).contains(&get_sample(seed)))
    };
    (honest_stake * 3 / 7..).find(wins_every_term).unwrap()
}

#[test]
fn a_stake_that_is_chosen_against_public_seeds_buys_no_extra_terms() -> Outcome {
    const CHAIN_NAME: &str = "ground-stake";
    const TERM_COUNT: u32 = 13;
    const HONEST_STAKE: u64 = 1_000_000_000;
    let reference = Simulation::new(Config::new(5, vec![1; 4]))?;
    let is_lower = |node: &&NodeIndex| reference.get_account(**node) < reference.get_account(0);
    let stake_before = HONEST_NODES.iter().filter(is_lower).count() as u64 * HONEST_STAKE;
    let stake = search_stake(CHAIN_NAME, TERM_COUNT.into(), stake_before, 3 * HONEST_STAKE);
    assert!(stake * 100 < 31 * (stake + 3 * HONEST_STAKE));

    let stakes = vec![stake, HONEST_STAKE, HONEST_STAKE, HONEST_STAKE];
    let mut config = Config::with_default_parameters(5, stakes);
    (config.chain.name, config.chain.leader_term_rounds) = (Some(CHAIN_NAME.into()), 20);
    let mut simulation = start_configured_network(config)?;
    let (block_count, mut led_block_count) = (20 * (TERM_COUNT - 2), 0);
    for _ in 0..block_count {
        wait_for_blocks(&mut simulation, 1)?;
        led_block_count += u32::from(simulation.find_leader() == Some(BYZANTINE_NODE));
    }
    assert!(2 * led_block_count < block_count, "it led {led_block_count} of {block_count} blocks");
    Ok(())
}

/// Returns the largest difference between the chain's time and the true time during `duration`.
fn measure_time_error(simulation: &mut Simulation, duration: Duration) -> Result<u64, Violation> {
    let mut max_error_ms = 0;
    simulation.run_while(duration, |simulation| {
        let true_time_ms = GENESIS_TIME_MS + simulation.get_time().as_millis() as u64;
        max_error_ms = max_error_ms.max(true_time_ms.abs_diff(simulation.get_model().timestamp_ms));
        true
    })?;
    Ok(max_error_ms)
}

#[test]
fn a_leader_cannot_keep_the_chain_time_still() -> Outcome {
    let mut config = Config::with_default_parameters(6, vec![1; 4]);
    config.chain.leader_term_rounds = 100_000;
    let mut simulation = start_configured_network(config)?;
    let leader = simulation.find_leader().unwrap();
    simulation.inject_fault(
        &[leader],
        Fault::NetworkTimeSkew { skew_ms: -HOUR_MS },
        INDEFINITELY,
    )?;
    let max_error_ms = measure_time_error(&mut simulation, 20 * SECOND)?;
    // Voters allow 2 s of clock drift, and a replacement may take 2 s.
    assert!(max_error_ms <= 4000, "the chain's time was {max_error_ms} ms behind");
    Ok(())
}

#[test]
fn the_chain_continues_after_three_of_four_clocks_were_eight_hours_ahead() -> Outcome {
    let config = Config::with_default_parameters(7, vec![1; 4]);
    let mut simulation = start_configured_network(config)?;
    let leader = simulation.find_leader().unwrap();
    let nodes = [0, 1, 2].map(|offset| (leader + offset) % 4);
    simulation.inject_fault(&nodes, Fault::ClockSkew { skew_ms: 8 * HOUR_MS }, 3 * SECOND)?;
    simulation.run_for(8 * SECOND)?;
    simulation.check_latency(&[0, 1, 2, 3], 5 * SECOND, MAX_LATENCY).map(drop)
}

#[test]
fn the_timeouts_adapt_to_one_slow_disk_that_the_quorum_needs() -> Outcome {
    for (seed, max_delay_ms) in [(1, 600), (2, 1600), (3, 3000)] {
        let mut simulation = start_default_network(seed, vec![1; 4])?;
        let max_delay = Duration::from_millis(max_delay_ms);
        let fault = Fault::SlowActor { actor_id: ActorId::Journal, max_delay };
        simulation.inject_fault(&[1], fault, INDEFINITELY)?;
        simulation.inject_fault(&[3], Fault::Kill, INDEFINITELY)?;
        simulation.run_for(30 * SECOND)?;
        let summary = simulation.check_latency(&[0, 2], 60 * SECOND, 6 * max_delay)?;
        assert_eq!(summary.refusal_count, 0, "{summary}");
    }
    Ok(())
}

/// The quorum needs node 1. A new epoch must not wait for its first pong to allow for that disk.
#[test]
fn the_timeouts_stay_adapted_to_a_slow_disk_across_handoffs() -> Outcome {
    let mut config = Config::with_default_parameters(4, vec![1; 7]);
    config.chain.epoch_duration_ms = 15_000;
    let mut simulation = start_configured_network(config)?;
    let max_delay = Duration::from_millis(1600);
    let fault = Fault::SlowActor { actor_id: ActorId::Journal, max_delay };
    simulation.inject_fault(&[1], fault, INDEFINITELY)?;
    simulation.inject_fault(&[5, 6], Fault::Kill, INDEFINITELY)?;
    simulation.run_for(30 * SECOND)?;
    let count_timeouts = |simulation: &Simulation| simulation.get_status(0).unwrap().timeout_count;
    for _ in 0..6 {
        let phase = (get_phase(&simulation).0, Stage::Switching);
        simulation.run_until(4 * TIMEOUT, |simulation| get_phase(simulation) >= phase)?;
        let initial_count = count_timeouts(&simulation);
        simulation.run_for(8 * SECOND)?;
        assert_eq!(count_timeouts(&simulation), initial_count, "at the end of epoch {}", phase.0);
        simulation.run_until(TIMEOUT, |simulation| get_phase(simulation).0 > phase.0)?;
    }
    Ok(())
}

/// Each term times out before the slow validator's vote is durable.
#[test]
fn a_validator_reports_a_slow_disk_although_none_of_its_votes_completes() -> Outcome {
    for seed in 1..=8 {
        let mut simulation = start_default_network(seed, vec![1; 4])?;
        let max_delay = 3 * SECOND;
        let slow_disk = Fault::SlowActor { actor_id: ActorId::Journal, max_delay };
        simulation.inject_fault(&[1], slow_disk, INDEFINITELY)?;
        simulation.inject_fault(&[3], Fault::Kill, INDEFINITELY)?;
        let reported_ms = filter_with_state(&mut simulation, |max_ms: &mut u16, packet| {
            if let Some(ConsensusMessage::Pong { sync_delay_ms, .. }) =
                packet.content.get_consensus_message()
            {
                *max_ms = (*max_ms).max(*sync_delay_ms);
            }
            Verdict::Deliver
        });
        simulation.run_for(3 * max_delay)?;
        let reported_ms = reported_ms.take();
        assert!(reported_ms >= 250, "seed {seed}: the longest sync_delay_ms is {reported_ms}");
    }
    Ok(())
}

/// Node 3 is down, so the quorum needs node 1, whose syncs now take 1.5 s on average.
pub fn start_quorum_with_slow_disk(seed: u64) -> Result<Simulation, Violation> {
    let mut simulation = start_default_network(seed, vec![1; 4])?;
    let slow_disk = Fault::SlowActor { actor_id: ActorId::Journal, max_delay: 3 * SECOND };
    simulation.inject_fault(&[1], slow_disk, INDEFINITELY)?;
    simulation.inject_fault(&[3], Fault::Kill, INDEFINITELY)?;
    Ok(simulation)
}

#[test]
fn reads_complete_if_the_quorum_needs_a_validator_with_a_slow_disk() {
    let mut simulation = start_quorum_with_slow_disk(1).unwrap();
    simulation.run_for(30 * SECOND).unwrap();
    let summary = simulation.check_latency(&[0, 2], 30 * SECOND, 60 * SECOND).unwrap();
    assert!(
        summary.reads.max <= 3 * SECOND,
        "a slow disk delays reads beyond the API's barrier timeout of 3 s: {summary}"
    );
}

#[test]
fn submissions_are_accepted_while_the_timeouts_adapt_to_a_slow_disk() {
    for seed in 1..=4 {
        let mut simulation = start_quorum_with_slow_disk(seed).unwrap();
        let summary = simulation.check_latency(&[0, 2], 20 * SECOND, 60 * SECOND).unwrap();
        assert_eq!(
            summary.refusal_count, 0,
            "seed {seed}: nodes refuse submissions after a disk has become slow: {summary}"
        );
    }
}

#[test]
fn an_idle_node_measures_its_forwarding_time_on_request() -> Outcome {
    let mut simulation = start_default_network(1, vec![1, 33, 33, 33])?;
    for (delay_ms, expected_ms) in [(0, 0..100), (300, 300..400), (0, 0..100)] {
        simulation.set_filter(move |packet| match packet.sender {
            0 => Verdict::Delay(Duration::from_millis(delay_ms)),
            _ => Verdict::Deliver,
        });
        simulation.run_for(SECOND)?;
        let gauges = simulation.get_status(0).unwrap().stream_gauges.clone();
        gauges.request_measurement();
        simulation.run_for(SECOND)?;
        let time_ms = gauges.get_forwarding_ms().unwrap();
        assert!(time_ms > 0 && expected_ms.contains(&time_ms), "{time_ms} ms, delay {delay_ms} ms");
        // The next measurement does not begin at 0.
        gauges.request_measurement();
        simulation.run_for(SECOND / 4)?;
        assert!(expected_ms.contains(&gauges.get_forwarding_ms().unwrap()), "delay {delay_ms} ms");
    }
    Ok(())
}

/// The candidate responds to the voters, and is silent toward one leader, which must not skip it.
#[test]
fn a_byzantine_candidate_causes_no_timeout_under_an_honest_leader() {
    let mut config = Config::with_default_parameters(1, vec![1; 4]);
    config.chain.epoch_duration_ms = HOUR_MS as u64;
    let mut simulation = start_configured_network(config).unwrap();
    let count_timeouts = |simulation: &Simulation| simulation.get_status(2).unwrap().timeout_count;
    let initial_count = count_timeouts(&simulation);
    let handovers = filter_with_state(&mut simulation, |handovers: &mut Vec<_>, packet| {
        if let Content::Consensus(Message::Proposal { proposal, .. }) = packet.content
            && proposal.header.round == proposal.header.round.get_term().get_last_round()
        {
            handovers.push((packet.sender, proposal.header.next_leader));
        }
        drop_if((packet.sender, packet.recipient) == (BYZANTINE_NODE, 1))
    });
    simulation.run_for(400 * SECOND).unwrap();
    assert_eq!(
        count_timeouts(&simulation),
        initial_count,
        "expected no timeout under honest leaders"
    );
    let has_reached_candidate = handovers.take().into_iter().any(|(leader, successor)| {
        (leader, simulation.find_node(successor)) == (1, Some(BYZANTINE_NODE))
    });
    assert!(has_reached_candidate, "node 1 has never handed over to the candidate");
}

#[test]
fn the_backoff_covers_a_slow_disk_that_no_ping_reveals() -> Outcome {
    let hung_disk = Fault::SlowActor { actor_id: ActorId::Journal, max_delay: INDEFINITELY };
    for (stakes, failure, epoch_duration_ms) in [
        (vec![1; 4], hung_disk, HOUR_MS as u64),
        (vec![333, 3, 333, 331], Fault::Kill, HOUR_MS as u64),
        (vec![1; 4], Fault::Kill, 15_000),
    ] {
        let mut config = Config::with_default_parameters(1, stakes);
        config.chain.epoch_duration_ms = epoch_duration_ms;
        let mut simulation = start_configured_network(config)?;
        let max_delay = Duration::from_millis(1200);
        let slow_disk = Fault::SlowActor { actor_id: ActorId::Journal, max_delay };
        simulation.inject_fault(&[1], slow_disk, INDEFINITELY)?;
        simulation.inject_fault(&[3], failure, INDEFINITELY)?;
        simulation.run_for(40 * SECOND)?;
        simulation.check_latency(&[0, 2], 60 * SECOND, 6 * max_delay)?;
    }
    Ok(())
}

fn assert_no_refusal_beside_slow_disk(stakes: Vec<u64>, failure: Option<Fault>) -> Outcome {
    let mut simulation = start_default_network(1, stakes)?;
    let max_delay = 3 * SECOND;
    let slow_disk = Fault::SlowActor { actor_id: ActorId::Journal, max_delay };
    simulation.inject_fault(&[1], slow_disk, INDEFINITELY)?;
    failure.into_iter().try_for_each(|fault| simulation.inject_fault(&[3], fault, INDEFINITELY))?;
    simulation.run_for(40 * SECOND)?;
    let summary = simulation.check_latency(&[0, 2], 60 * SECOND, 6 * max_delay)?;
    assert_eq!(summary.refusal_count, 0, "{summary}");
    Ok(())
}

#[test]
fn the_timeouts_adapt_to_a_slow_disk_with_exactly_a_third_of_the_stake() -> Outcome {
    assert_no_refusal_beside_slow_disk(vec![1; 3], None)
}

#[test]
fn the_timeouts_adapt_to_a_slow_disk_beside_a_connected_validator_with_a_hung_disk() -> Outcome {
    let hung_disk = Fault::SlowActor { actor_id: ActorId::Journal, max_delay: INDEFINITELY };
    assert_no_refusal_beside_slow_disk(vec![1; 4], Some(hung_disk))
}

/// No certificate forms without the two, so none overtakes their votes.
#[test]
fn validators_with_hung_disks_say_that_they_cannot_sign_although_the_chain_has_stopped() -> Outcome
{
    let mut simulation = start_default_network(1, vec![1; 4])?;
    let hung_disk = Fault::SlowActor { actor_id: ActorId::Journal, max_delay: INDEFINITELY };
    simulation.inject_fault(&[2, 3], hung_disk, INDEFINITELY)?;
    simulation.run_for(7 * SECOND)?;
    let pongs = filter_with_state(&mut simulation, |pongs: &mut Vec<_>, packet| {
        if let Some(ConsensusMessage::Pong { can_sign, .. }) =
            packet.content.get_consensus_message()
        {
            pongs.push((packet.sender, *can_sign));
        }
        Verdict::Deliver
    });
    simulation.run_for(5 * SECOND)?;
    let pongs = std::collections::BTreeSet::from_iter(pongs.take());
    assert_eq!(Vec::from_iter(pongs), [(0, true), (1, true), (2, false), (3, false)]);
    Ok(())
}

/// With syncs of 70 ms, a certificate overtakes each of the validator's votes.
#[test]
fn a_validator_whose_votes_are_overtaken_stops_reporting_a_disk_that_has_recovered() -> Outcome {
    let mut config = crate::admission::create_lan_config(4);
    config.hardware = Some(crate::Hardware::default());
    let mut simulation = start_configured_network(config)?;
    let delay_ms = filter_with_state(&mut simulation, |delay_ms: &mut u16, packet| {
        if let Some(ConsensusMessage::Pong { sync_delay_ms, .. }) =
            packet.content.get_consensus_message()
            && packet.sender == 3
        {
            *delay_ms = *sync_delay_ms;
        }
        Verdict::Deliver
    });
    for (sync_ms, expected_ms) in [(1237, 1237..5001), (70, 0..250)] {
        simulation.get_hardware_mut(3).sync_ms = sync_ms;
        simulation.run_for(10 * SECOND)?;
        let actual_ms = *delay_ms.borrow();
        assert!(
            expected_ms.contains(&actual_ms),
            "it reports {actual_ms} ms for syncs of {sync_ms} ms"
        );
    }
    Ok(())
}
