//! The suspension of validators that stay unreachable. The model predicts each one.

use crate::*;

const EPOCH_DURATION_MS: u64 = 4000;

/// `has_regions` is false for one locality, in which the first report of an absence takes 30 s.
fn start_suspending_network(stakes: Vec<u64>, has_regions: bool) -> Result<Simulation, Violation> {
    let mut config = Config::with_default_parameters(1, stakes);
    config.chain.epoch_duration_ms = EPOCH_DURATION_MS;
    config.max_inactive_epochs = 2;
    config.request_interval = SECOND;
    config.regions = has_regions.then(Regions::load_benchmark);
    start_configured_network(config)
}

fn is_member(simulation: &Simulation, node: NodeIndex) -> bool {
    let validators = &simulation.get_model().get_current().validators;
    validators.find_account(&simulation.get_account(node)).is_some()
}

#[test]
fn the_chain_keeps_handing_off_while_40_percent_of_stake_dies() -> Outcome {
    for has_regions in [false, true] {
        let mut simulation = start_suspending_network(vec![100; 10], has_regions)?;
        for node in 6..10 {
            simulation.remove_node(node)?;
            simulation.run_until(2 * TIMEOUT, |simulation| !is_member(simulation, node))?;
        }
        simulation.finish()?;
        assert_eq!(simulation.get_model().staking.get_suspended_members().len(), 4);
    }
    Ok(())
}

#[test]
fn a_suspended_validator_follows_the_chain_and_votes_after_it_resumes() -> Outcome {
    let mut simulation = start_suspending_network(vec![100; 4], true)?;
    simulation.inject_fault(&[3], Fault::PowerLoss, INDEFINITELY)?;
    simulation.run_until(TIMEOUT, |simulation| !is_member(simulation, 3))?;
    simulation.heal_faults()?;
    wait_for_handoffs(&mut simulation, 2)?;
    commit_transfers(&mut simulation, 3, 1)?;
    assert!(!is_member(&simulation, 3));
    simulation.change_stake(StakeChange::Resume { node: 3 })?;
    simulation.run_until(TIMEOUT, |simulation| is_member(simulation, 3))?;
    // Every further commit needs the vote of the resumed validator.
    simulation.remove_node(2)?;
    simulation.finish().map(drop)
}

/// Nodes 4 to 6 have 30% of the stake. They cut their links to node 0, and also misbehave in every other way.
#[test]
fn a_minority_cannot_cause_a_suspension() -> Outcome {
    let mut simulation = start_suspending_network(vec![40, 220, 220, 220, 100, 100, 100], true)?;
    for node in 4..7 {
        simulation.make_byzantine(node, &Misbehavior::ALL, 50);
    }
    let fault = Fault::Link { peer: 0, is_silent: false, is_one_way: false };
    simulation.inject_fault(&[4, 5, 6], fault, INDEFINITELY)?;
    simulation.run_for(2 * TIMEOUT)?;
    assert!(simulation.get_model().get_epoch() >= Epoch(5));
    assert!((0..4).all(|node| is_member(&simulation, node)));
    simulation.finish().map(drop)
}
