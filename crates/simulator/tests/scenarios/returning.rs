//! Validators that return together must not stall those that kept running.

use std::time::Duration;

use handoff_simulator::{Config, Fault, Hardware, Regions, Simulation, Violation};

use crate::{Outcome, SECOND, are_all_nodes_current, start_configured_network};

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
