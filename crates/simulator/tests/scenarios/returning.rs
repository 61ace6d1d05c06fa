//! Validators that return together must not stall those that kept running.

use std::time::Duration;

use handoff_engine::Message;
use handoff_simulator::{
    Config, Content, Fault, Hardware, Regions, Simulation, Verdict, Violation,
};
use handoff_types::get_encoded_size;

use crate::admission::create_lan_config;
use crate::{Outcome, SECOND, are_all_nodes_current, filter_with_state, start_configured_network};

const STEP: Duration = Duration::from_millis(10);
const MAX_COMMIT_GAP: Duration = Duration::from_millis(500);

/// Submits 400 transfers a second to the largest validators, and returns the longest commit gap.
fn measure_commit_gap(
    simulation: &mut Simulation,
    duration: Duration,
) -> Result<Duration, Violation> {
    let (mut gap, mut max_gap) = (Duration::ZERO, Duration::ZERO);
    for step_index in 0..duration.div_duration_f64(STEP) as usize {
        let height = simulation.get_model().get_height();
        simulation.submit_transfers(step_index % 8, 4);
        simulation.run_for(STEP)?;
        gap = if simulation.get_model().get_height() == height { gap + STEP } else { STEP };
        max_gap = max_gap.max(gap);
    }
    Ok(max_gap)
}

/// The smallest validators, with just under a third of the stake, are absent over a handoff.
fn check_return(
    validator_count: u32,
    fault: Fault,
    regions: Option<Regions>,
    absence: Duration,
) -> Outcome {
    let stakes: Vec<_> =
        (1..=validator_count).map(|rank| (1e9 * f64::from(rank).powf(-0.6)) as u64).collect();
    let is_minority =
        |start: &usize| 3 * stakes[*start..].iter().sum::<u64>() < stakes.iter().sum();
    let absent_nodes: Vec<_> = (0..stakes.len()).filter(is_minority).collect();
    let mut config = Config::with_default_parameters(absence.as_secs(), stakes);
    (config.has_shared_cores, config.regions) = (regions.is_none(), regions);
    (config.hardware, config.chain.epoch_duration_ms) = (Some(Hardware::default()), 6000);
    let mut simulation = start_configured_network(config)?;
    measure_commit_gap(&mut simulation, 2 * SECOND)?;
    let description = format!("{} nodes after {fault:?} for {absence:?}", absent_nodes.len());
    simulation.inject_fault(&absent_nodes, fault, absence)?;
    measure_commit_gap(&mut simulation, absence)?;
    let gap = measure_commit_gap(&mut simulation, 6 * SECOND)?;
    assert!(gap <= MAX_COMMIT_GAP, "{description}: a commit gap of {gap:?}");
    assert!(are_all_nodes_current(&simulation), "{description}");
    simulation.finish().map(drop)
}

#[test]
fn restarted_validators_do_not_stall_five_regions() -> Outcome {
    check_return(24, Fault::Kill, Some(Regions::load_benchmark()), 5 * SECOND)
}

#[test]
fn resumed_validators_do_not_stall_one_locality() -> Outcome {
    check_return(24, Fault::Pause, None, 8 * SECOND)
}

/// Proposals and certificates arrive promptly, as on a connection of their own. The responses to the
/// validator's requests share the remaining 8 Mbit/s of its link.
#[test]
fn a_restarted_validator_on_a_slow_link_catches_up_under_load() -> Outcome {
    for absence_s in [1, 3, 6] {
        let mut simulation = start_configured_network(create_lan_config(4))?;
        let origin = simulation.find_leader().unwrap();
        let slow_node = (origin + 1) % 4;
        let idle_at = filter_with_state(&mut simulation, move |idle_at: &mut Duration, packet| {
            let byte_count = match packet.content {
                _ if packet.recipient != slow_node => return Verdict::Deliver,
                Content::Consensus(message @ Message::Blocks(_)) => get_encoded_size(message),
                Content::Sync(message) => message.to_bytes().len(),
                _ => return Verdict::Deliver,
            };
            *idle_at = packet.sent_at.max(*idle_at) + Duration::from_micros(byte_count as u64);
            Verdict::Delay(*idle_at - packet.sent_at)
        });
        simulation.inject_fault(&[slow_node], Fault::Kill, absence_s * SECOND)?;
        for _ in 0..100 * (absence_s + 10) {
            simulation.submit_transfers(origin, 10);
            simulation.run_for(STEP)?;
        }
        let backlog = idle_at.take().saturating_sub(simulation.get_time());
        assert!(
            backlog < STEP,
            "after {absence_s} s of absence, the link has a backlog of {backlog:?}"
        );
        let status = simulation.get_status(slow_node).unwrap();
        let lag = simulation.get_model().get_height().0 - status.head.height.0;
        assert!(
            status.is_current && lag <= 10,
            "after {absence_s} s of absence, the lag is {lag} blocks"
        );
    }
    Ok(())
}

/// Each connection to one validator has its own queue, and those that are busy share its link. After
/// an outage of 2 s under 1,000 transfers/s, the queues must empty within 16 s.
fn assert_link_recovers(link_kbit_per_s: u64) {
    let mut simulation = start_configured_network(create_lan_config(4)).unwrap();
    let origin = simulation.find_leader().unwrap();
    let slow_node = (origin + 1) % 4;
    let idle_at =
        filter_with_state(&mut simulation, move |idle_at: &mut [[Duration; 2]; 4], packet| {
            let (channel, byte_count) = match packet.content {
                _ if packet.recipient != slow_node => return Verdict::Deliver,
                Content::Consensus(message) => (0, get_encoded_size(message)),
                Content::Sync(message) => (1, message.to_bytes().len()),
                _ => return Verdict::Deliver,
            };
            let start = packet.sent_at.max(std::mem::take(&mut idle_at[packet.sender][channel]));
            let busy_connections = idle_at.as_flattened().iter().filter(|at| **at > packet.sent_at);
            let bit_count = (8 * byte_count * (1 + busy_connections.count())) as u64;
            let end = start + Duration::from_nanos(1_000_000 * bit_count / link_kbit_per_s);
            idle_at[packet.sender][channel] = end;
            Verdict::Delay(end - packet.sent_at)
        });
    let measure_backlog = |simulation: &mut Simulation, duration_s: u32| {
        for _ in 0..100 * duration_s {
            simulation.submit_transfers(origin, 10);
            simulation.run_for(STEP).unwrap();
        }
        let latest_idle_at = *idle_at.borrow().as_flattened().iter().max().unwrap();
        latest_idle_at.saturating_sub(simulation.get_time())
    };
    assert!(measure_backlog(&mut simulation, 4) < STEP, "the link is too slow for the load");
    idle_at.replace([[simulation.get_time() + 2 * SECOND; 2]; 4]);
    simulation.inject_fault(&[slow_node], Fault::Pause, 2 * SECOND).unwrap();
    let backlog = measure_backlog(&mut simulation, 18);
    assert!(backlog < STEP, "16 s after the outage, the link has a backlog of {backlog:?}");
}

#[test]
fn a_link_of_6500_kbit_recovers_from_an_outage_under_load() {
    assert_link_recovers(6500);
}

#[test]
fn a_link_of_5500_kbit_recovers_from_an_outage_under_load() {
    assert_link_recovers(5500);
}
