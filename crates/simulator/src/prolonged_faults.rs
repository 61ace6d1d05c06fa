//! Faults that must last for tens of seconds, or strike in a certain state, before they do harm.
//!
//! The campaign's other faults end after a few seconds, and liveness is checked only once all have
//! ended. Here one fault acts on a new network, whose progress is mostly checked during the fault.

use std::cell::OnceCell;
use std::rc::Rc;
use std::time::Duration;

use handoff_engine::ActorId;
use handoff_types::{Barrier, Payload, Randomness};

use crate::bounds::MAX_BYZANTINE_LATENCY;
use crate::sampler::Sampler;
use crate::scripted_leader::ScriptedLeader;
use crate::{
    Config, Content, Fault, NodeIndex, Report, Simulation, StakeChange, Verdict, Violation,
};

/// The last even seeds of each range of this length have one of [`KINDS`] each.
const SEED_PERIOD: u64 = 64;
const KINDS: [Kind; 6] = [
    Kind {
        name: "prolonged: handovers to self",
        epoch_duration_ms: HOUR_MS,
        validator_counts: &[4, 4, 5, 7],
        run: run_self_handovers,
    },
    Kind {
        name: "prolonged: altered nonce",
        epoch_duration_ms: HOUR_MS,
        validator_counts: &[4, 4, 5, 7],
        run: run_altered_nonce,
    },
    Kind {
        name: "prolonged: crash loop",
        epoch_duration_ms: 2000,
        validator_counts: &[4, 4, 5],
        run: run_crash_loop,
    },
    Kind {
        name: "prolonged: slow disk",
        epoch_duration_ms: 15_000,
        validator_counts: &[4, 4, 5, 7],
        run: run_slow_disk,
    },
    Kind {
        name: "prolonged: pause in a sync",
        epoch_duration_ms: HOUR_MS,
        validator_counts: &[3, 3, 4],
        run: run_paused_sync,
    },
    Kind {
        name: "prolonged: slow clock",
        epoch_duration_ms: 2000,
        validator_counts: &[4, 4, 5, 7],
        run: run_slow_clock,
    },
];
const HOUR_MS: u64 = 3_600_000;
const SECOND: Duration = Duration::from_secs(1);
/// A fault of this duration outlasts the run, unless it is healed.
const UNLIMITED_DURATION: Duration = Duration::from_secs(1_000_000);
const LEADER_POLL_INTERVAL: Duration = Duration::from_millis(2);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);

struct Kind {
    name: &'static str,
    epoch_duration_ms: u64,
    validator_counts: &'static [usize],
    run: fn(&mut Simulation, &mut Randomness) -> Result<(), Violation>,
}

/// Runs the prolonged fault of `seed`, if it has one, and adds the run to `report`.
pub fn run_prolonged_fault(seed: u64, report: &mut Report) -> Result<(), Violation> {
    let remainders = (SEED_PERIOD - 2 * KINDS.len() as u64..).step_by(2);
    let mut kinds = KINDS.iter().zip(remainders);
    let Some((kind, _)) = kinds.find(|(_, remainder)| seed % SEED_PERIOD == *remainder) else {
        return Ok(());
    };
    let mut randomness = Randomness::from_seed(!seed);
    let config = sample_config(seed, kind, &mut randomness);
    tracing::info!(kind.name, ?config, "starting");
    let mut simulation = Simulation::new(config)?;
    let result = simulation.wait_until_current().and_then(|()| {
        simulation.run_for(SECOND + randomness.sample_duration(2 * SECOND))?;
        (kind.run)(&mut simulation, &mut randomness)
    });
    result.map_err(|violation| Violation {
        description: format!("{}: {}", kind.name, violation.description),
        ..violation
    })?;
    report.counts.insert(kind.name, 1);
    report.simulated_time += simulation.now;
    report.trace_hash ^= simulation.get_report().trace_hash;
    Ok(())
}

/// The stakes are equal, so a number of nodes decides whether they are a quorum.
fn sample_config(seed: u64, kind: &Kind, randomness: &mut Randomness) -> Config {
    let stakes =
        vec![100; kind.validator_counts[randomness.sample_index(kind.validator_counts.len())]];
    let round_trip_ms = randomness.sample_choice([2, 20, 50, 100]);
    let matrix = format!("region,local\nlocal,{round_trip_ms}");
    let mut config = Config::with_default_parameters(seed, stakes);
    config.regions = Some(matrix.parse().expect("the matrix is valid"));
    config.request_interval = Duration::from_millis(300);
    config.chain.epoch_duration_ms = kind.epoch_duration_ms;
    config.has_stake_limits = false;
    config
}

fn list_other_nodes(simulation: &Simulation, excluded_node: NodeIndex) -> Vec<NodeIndex> {
    (0..simulation.get_node_count()).filter(|node| *node != excluded_node).collect()
}

fn wait_for_current_nodes(
    simulation: &mut Simulation,
    nodes: &[NodeIndex],
) -> Result<(), Violation> {
    simulation.run_until(PROGRESS_TIMEOUT, |simulation| {
        nodes
            .iter()
            .all(|node| simulation.get_status(*node).is_some_and(|status| status.is_current))
    })
}

/// Kills as many validators as the chain tolerates. Returns a random one of the rest, and the others.
fn reduce_to_quorum(
    simulation: &mut Simulation,
    randomness: &mut Randomness,
) -> Result<(NodeIndex, Vec<NodeIndex>), Violation> {
    let mut nodes = simulation.list_honest_nodes();
    for _ in 0..(nodes.len() - 1) / 3 {
        let node = nodes.swap_remove(randomness.sample_index(nodes.len()));
        simulation.inject_fault(&[node], Fault::Kill, UNLIMITED_DURATION)?;
    }
    Ok((nodes.swap_remove(randomness.sample_index(nodes.len())), nodes))
}

/// The leader ends each term after two empty blocks, and names itself as the successor.
fn run_self_handovers(
    simulation: &mut Simulation,
    randomness: &mut Randomness,
) -> Result<(), Violation> {
    let mut leader = ScriptedLeader::replace_engine(simulation)?;
    simulation.start_probes(&list_other_nodes(simulation, leader.node), PROBE_INTERVAL);
    let terms_per_certificate = randomness.sample_choice([1, 2, 2]);
    let ends_at = simulation.now + MAX_BYZANTINE_LATENCY + SECOND;
    let last_round = leader.tip.round.get_term().get_last_round();
    leader.propose_block(simulation, last_round, Payload::default());
    while simulation.now < ends_at {
        simulation.run_for(LEADER_POLL_INTERVAL)?;
        if leader.certify_votes(simulation) {
            for _ in 0..terms_per_certificate {
                let term = leader.tip.round.get_term().next();
                for round in [term.get_first_round(), term.get_last_round()] {
                    leader.propose_block(simulation, round, Payload::default());
                }
            }
        }
    }
    simulation.finish_probes(MAX_BYZANTINE_LATENCY).map(drop)
}

/// A validator restarts while the leader commits each barrier with one bit inverted.
fn run_altered_nonce(
    simulation: &mut Simulation,
    randomness: &mut Randomness,
) -> Result<(), Violation> {
    let mut leader = ScriptedLeader::replace_engine(simulation)?;
    let honest_nodes = list_other_nodes(simulation, leader.node);
    let restarted_node = honest_nodes[randomness.sample_index(honest_nodes.len())];
    simulation.inject_fault(&[restarted_node], Fault::Kill, randomness.sample_scaled([30, 300]))?;
    // A truncated or tagged id most likely omits a bit at the end of a 64-bit word.
    let any_bit_index = randomness.sample_index(128);
    let mask = 1_u128 << randomness.sample_choice([0, 63, 64, 127, any_bit_index]);
    let invert_bit =
        |barrier: Barrier| Barrier((u128::from_le_bytes(barrier.0) ^ mask).to_le_bytes());
    let (ends_at, mut next_block_at) = (simulation.now + 3 * SECOND, simulation.now);
    while simulation.now < ends_at {
        if simulation.now >= next_block_at {
            next_block_at += Duration::from_millis(50);
            let barriers = leader.take_barriers().into_iter().map(invert_bit).collect();
            let payload = Payload { barriers, ..Payload::default() };
            leader.propose_block(simulation, leader.tip.round.next(), payload);
        }
        simulation.run_for(LEADER_POLL_INTERVAL)?;
        leader.certify_votes(simulation);
    }
    simulation.heal_faults()?;
    wait_for_current_nodes(simulation, &honest_nodes)?;
    simulation.check_latency(&honest_nodes, SECOND, MAX_BYZANTINE_LATENCY).map(drop)
}

/// While a handoff waits for a joiner, a validator restarts many times and then stays down.
fn run_crash_loop(
    simulation: &mut Simulation,
    randomness: &mut Randomness,
) -> Result<(), Violation> {
    let (joiner, account) = (simulation.get_node_count(), simulation.get_next_account());
    // The joiner has a third of the incoming stake.
    simulation.change_stake(StakeChange::Join { stake: 50 * joiner as u64 })?;
    simulation.inject_fault(&[joiner], Fault::Pause, UNLIMITED_DURATION)?;
    simulation.run_until(PROGRESS_TIMEOUT, |simulation| {
        let session = simulation.get_model().get_current().next_session.as_ref();
        session.is_some_and(|session| session.recipients.find_account(&account).is_some())
    })?;
    let first_aggregator = Rc::new(OnceCell::new());
    let observed_aggregator = first_aggregator.clone();
    simulation.set_filter(move |packet| {
        if matches!(packet.content, Content::Keys(handoff_dkg::Message::Candidate { .. })) {
            observed_aggregator.get_or_init(|| packet.sender);
        }
        Verdict::Deliver
    });
    simulation.run_for(SECOND + randomness.sample_duration(30 * SECOND))?;
    // The first aggregator creates a new candidate at each start.
    let node = first_aggregator.get().copied().filter(|_| randomness.sample_chance(75));
    let node = node.unwrap_or_else(|| randomness.sample_index(joiner));
    let epoch = simulation.get_model().get_epoch();
    for _ in 0..randomness.sample_choice([4, 12, 12, 20]) {
        simulation.inject_fault(&[node], Fault::Kill, randomness.sample_scaled([30, 300]))?;
        simulation.run_for(2 * SECOND + randomness.sample_duration(2 * SECOND))?;
    }
    simulation.heal_faults()?;
    simulation.inject_fault(&[node], Fault::Kill, UNLIMITED_DURATION)?;
    simulation.run_until(PROGRESS_TIMEOUT, |simulation| simulation.get_model().get_epoch() > epoch)
}

/// Once the timeouts have adapted to a slow disk in the quorum, a response takes only a few syncs.
fn run_slow_disk(
    simulation: &mut Simulation,
    randomness: &mut Randomness,
) -> Result<(), Violation> {
    let (slow_node, other_nodes) = reduce_to_quorum(simulation, randomness)?;
    let max_delay = Duration::from_millis(randomness.sample_choice([600, 1600, 3000]));
    let fault = Fault::SlowActor { actor_id: ActorId::Journal, max_delay };
    simulation.inject_fault(&[slow_node], fault, UNLIMITED_DURATION)?;
    simulation.run_for(PROGRESS_TIMEOUT)?;
    simulation.check_latency(&other_nodes, 20 * SECOND, 2 * SECOND + 6 * max_delay)?;
    simulation.finish().map(drop)
}

/// All voters are paused while their votes wait for the disk, and the leader is down for about as long.
fn run_paused_sync(
    simulation: &mut Simulation,
    randomness: &mut Randomness,
) -> Result<(), Violation> {
    let leader = simulation.find_leader().unwrap_or(0);
    let voters = list_other_nodes(simulation, leader);
    let duration = 10 * SECOND + randomness.sample_duration(50 * SECOND);
    let downtime = duration - SECOND + randomness.sample_duration(8 * SECOND);
    // This keeps the next sync outstanding until the pause has begun.
    let fault = Fault::SlowActor { actor_id: ActorId::Journal, max_delay: UNLIMITED_DURATION };
    simulation.inject_fault(&voters, fault, SECOND)?;
    simulation.submit_transfers(leader, 1);
    simulation.run_for(randomness.sample_scaled([200]))?;
    simulation.inject_fault(&[leader], Fault::Kill, downtime)?;
    simulation.run_for(randomness.sample_scaled([100, 700]))?;
    simulation.inject_fault(&voters, Fault::Pause, duration)?;
    simulation.run_for(duration.max(downtime))?;
    let nodes = simulation.list_honest_nodes();
    wait_for_current_nodes(simulation, &nodes)?;
    simulation.check_latency(&nodes, SECOND, MAX_BYZANTINE_LATENCY).map(drop)
}

/// Handoffs continue although the quorum needs the validator whose clock has jumped back.
fn run_slow_clock(
    simulation: &mut Simulation,
    randomness: &mut Randomness,
) -> Result<(), Violation> {
    let (slow_node, _) = reduce_to_quorum(simulation, randomness)?;
    let skew_ms = -randomness.sample_choice([5000, 60_000, HOUR_MS as i64]);
    let duration = 5 * SECOND + randomness.sample_duration(25 * SECOND);
    simulation.clients.is_stopped = false;
    simulation.inject_fault(
        &[slow_node],
        Fault::ClockSkew { skew_ms },
        duration + PROGRESS_TIMEOUT,
    )?;
    simulation.run_for(duration)?;
    let epoch = simulation.get_model().get_epoch();
    simulation
        .run_until(PROGRESS_TIMEOUT, |simulation| simulation.get_model().get_epoch() > epoch)?;
    simulation.finish().map(drop)
}
