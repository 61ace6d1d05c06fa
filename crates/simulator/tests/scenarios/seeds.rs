use crate::*;

/// Only even seeds inject faults, so this runs 12 seeds of each kind.
#[test]
fn a_slice_of_seeds_has_no_violation() {
    for seed in 0..24 {
        run_seed(seed, None).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

/// In this seed, a successor proposes after a handover that it disputes, and so does not vote. The
/// handover times out, and the successor is the next leader.
#[test]
fn a_successor_that_proposed_without_voting_resigns_after_a_timeout() -> Outcome {
    run_seed(27_100_026, None).map(drop)
}

/// In these seeds, an honest leader hands over to an adversary, and the term times out before any
/// status names that adversary.
#[test]
fn an_adversary_that_leads_without_a_commit_may_cause_a_timeout() {
    for seed in [551, 1135, 1369] {
        run_seed(seed, None).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn an_adversary_that_never_leads_causes_no_timeout_among_four_validators() {
    for seed in [31_100_623, 31_101_369] {
        run_seed(seed, None).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

/// In this seed, the next candidate sends an invalid signature only to the leader.
#[test]
fn a_leader_skips_no_candidate_whose_fault_its_voters_cannot_see() -> Outcome {
    run_seed(569, None).map(drop)
}

/// In this seed, a leader's disk is rolled back before its term has a certificate. A lagging
/// aggregator then completes a quorum with the leader's earlier prepare votes.
#[test]
fn a_prepare_vote_from_a_replaced_disk_counts_toward_a_quorum() -> Outcome {
    run_seed(81_200_518, None).map(drop)
}

#[test]
fn a_seed_determines_every_message() {
    for seeds in [[20, 20, 22], [21, 21, 23]] {
        let [first, second, other] = seeds.map(|seed| run_seed(seed, None).unwrap());
        assert_eq!(first, second);
        assert_ne!(first.trace_hash, other.trace_hash);
    }
}

#[test]
fn sets_of_one_two_and_three_validators_hand_off() {
    for count in 1..=3 {
        run_seed(0, Some(count)).unwrap_or_else(|violation| panic!("{count} nodes: {violation}"));
    }
}

/// Outside the fault model, the checker must notice the fork.
#[test]
fn twins_with_half_of_the_stake_are_caught_forking() -> Outcome {
    let mut simulation = Simulation::new(Config::new(0, vec![1; 4]))?;
    let twins = [simulation.add_twin(0)?, simulation.add_twin(1)?];
    simulation.inject_fault(&[twins[0], twins[1], 2], DISCONNECT, INDEFINITELY)?;
    assert_eq!(
        simulation.run_for(QUORUM_RESUME_DELAY + TIMEOUT).unwrap_err().property,
        Property::StableLog
    );
    Ok(())
}

#[test]
fn a_chain_without_a_quorum_is_reported_as_not_live() -> Outcome {
    let mut simulation = start_network(0, vec![1; 4])?;
    simulation.inject_fault(&[0, 1], Fault::WipeDisk, SECOND)?;
    assert_eq!(simulation.finish().unwrap_err().property, Property::Liveness);
    Ok(())
}

#[test]
#[ignore = "takes minutes and 5 GB: see crates/simulator/README.md"]
fn a_thousand_validators_hand_off_while_a_tenth_of_them_stop() -> Outcome {
    #[cfg(feature = "memoize")]
    handoff_crypto::enable_memoization();
    let mut config = Config::new(0, (0..1000).map(|rank| 100 + 6000 / (rank + 10)).collect());
    (config.chain.epoch_duration_ms, config.chain.leader_term_rounds) = (300, 64);
    let mut simulation = Simulation::new(config)?;
    simulation.change_stake(StakeChange::Leave { node: 999 })?;
    wait_for_phase(&mut simulation, 0, Stage::Frozen)?;
    let stopped: Vec<_> = (5..1000).step_by(10).collect();
    simulation.inject_fault(&stopped, Fault::PowerLoss, INDEFINITELY)?;
    wait_for_handoffs(&mut simulation, 1)?;
    wait_for_blocks(&mut simulation, 2)?;
    println!("{:?}", simulation.get_report());
    Ok(())
}
