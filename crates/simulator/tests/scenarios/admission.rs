//! What a node accepts and waits for depends on nothing that another peer or sender claims.

use handoff_crypto::{SigningKey, hash_parts};
use handoff_engine::Message;
use handoff_types::{
    Action, Amount, Channel, Nonce, ParameterChanges, Proposal, PublicKey, TransactionBody,
    ValidatorIndex, VerifiedTransaction, encode,
};

use crate::*;

/// Default timing, with ordered links and a round trip of 2 ms.
pub fn create_lan_config(validator_count: usize) -> Config {
    let regions = Some("region,a\na,2".parse().unwrap());
    Config { regions, ..Config::with_default_parameters(1, vec![1; validator_count]) }
}

fn get_wall_ms(simulation: &Simulation) -> u64 {
    GENESIS_TIME_MS + simulation.get_time().as_millis() as u64
}

pub fn sign_action(
    simulation: &Simulation,
    key: &SigningKey,
    (nonce, lifetime_ms): (u64, u64),
    action: Action,
) -> VerifiedTransaction {
    let (sender, chain_id) = (key.get_public_key(), simulation.get_genesis().spec.get_chain_id());
    let expires_at_ms = get_wall_ms(simulation) + lifetime_ms;
    let body = TransactionBody { sender, nonce: Nonce(nonce), expires_at_ms, action };
    body.sign(&chain_id, key).verify(&chain_id).unwrap()
}

#[test]
fn transfers_that_can_no_longer_pay_the_fee_cause_no_timeout() -> Outcome {
    const FEE: Amount = Amount(3);
    const VALIDATOR_COUNT: usize = 16;
    let mut config = create_lan_config(VALIDATOR_COUNT);
    config.chain.epoch_duration_ms = 4000;
    let mut simulation = start_configured_network(config)?;
    let changes = ParameterChanges {
        transaction_fee: Some(FEE),
        epoch_duration_ms: Some(600_000),
        ..Default::default()
    };
    simulation.submit_votes(&Proposal::SetParameters { changes });
    simulation.run_until(TIMEOUT, |simulation| {
        simulation.get_status(1).unwrap().parameters.transaction_fee == FEE
    })?;
    simulation.run_for(SECOND)?;
    let initial_timeout_count = simulation.get_status(1).unwrap().timeout_count;
    // Nodes admit this expiry, but execution skips it for 1.5 s.
    let long_lifetime_ms = simulation.get_genesis().spec.parameters.max_expiry_ms + 1500;
    for seed in 0..10 {
        let key = SigningKey::from_seed(&[seed; 32]);
        let build_transfer = |amount| Action::Transfer {
            recipient: key.get_public_key(),
            amount,
            reference: String::new(),
        };
        let id = simulation.submit_action(0, build_transfer(FEE));
        wait_for_commits(&mut simulation, vec![id])?;
        simulation.run_for(SECOND / 20)?;
        // The last transfer executes at once, and its fee empties the account.
        for (node, lifetime_ms) in
            (0..VALIDATOR_COUNT).map(|node| (node, long_lifetime_ms)).chain([(0, 60_000)])
        {
            let transfer = sign_action(
                &simulation,
                &key,
                (node as u64, lifetime_ms),
                build_transfer(Amount(1)),
            );
            simulation.submit_transactions(node, vec![transfer]);
        }
        simulation.run_for(5 * SECOND / 2)?;
    }
    assert_eq!(simulation.get_status(1).unwrap().timeout_count, initial_timeout_count);
    Ok(())
}

/// Ten unstaked peers take turns to send each validator an invalid message every 502 ms.
fn check_observer_latency(build_message: impl Fn(&Simulation) -> Vec<u8>) -> Outcome {
    let mut simulation = start_configured_network(create_lan_config(4))?;
    let observer = simulation.add_observer()?;
    simulation.run_until(TIMEOUT, are_all_nodes_current)?;
    simulation.start_probes(&[observer], SECOND / 10);
    for index in 0..120_u64 {
        let (identity, bytes) =
            (PublicKey(hash_parts(&[&(index % 10).to_le_bytes()]).0), build_message(&simulation));
        for node in 0..4 {
            simulation.inject_from_unstaked_peer(
                identity,
                node,
                Channel::Consensus,
                bytes.clone().into(),
            );
        }
        simulation.run_for(Duration::from_millis(502))?;
    }
    assert_eq!(simulation.finish_probes(2 * SECOND)?.refusal_count, 0);
    Ok(())
}

#[test]
fn invalid_bytes_from_unstaked_peers_do_not_delay_an_observer() -> Outcome {
    check_observer_latency(|_| vec![0xff])
}

#[test]
fn invalid_transactions_from_unstaked_peers_do_not_delay_an_observer() -> Outcome {
    check_observer_latency(|simulation| {
        let valid =
            sign_action(simulation, simulation.get_owner_key(0), (0, 60_000), Action::Leave {});
        let mut forged = valid.into_transaction();
        forged.body.nonce = Nonce(1);
        encode(&Message::Stream(vec![forged].into()))
    })
}

/// The Byzantine nodes run the honest engine, and add false abstentions and round trips.
fn check_refusals(config: Config, byzantine_nodes: &'static [NodeIndex]) -> Outcome {
    let mut simulation = start_configured_network(config)?;
    let reports = filter_with_state(&mut simulation, move |reports: &mut Vec<_>, packet| {
        let is_replaced = byzantine_nodes.contains(&packet.sender)
            && matches!(packet.content, Content::Consensus(Message::RoundTrips { .. }));
        reports.extend(is_replaced.then_some((packet.sender, packet.recipient)));
        drop_if(is_replaced)
    });
    let mut honest_nodes = list_nodes(&simulation);
    honest_nodes.retain(|node| !byzantine_nodes.contains(node));
    for step in 0..2200 {
        let status = simulation.get_status(honest_nodes[0]).unwrap();
        let (state, term) = (status.view.clone(), status.round.get_term());
        let (epoch, sequence) = (state.get_epoch(), state.get_placement_sequence());
        for (sender, recipient) in reports.take() {
            let nodes = (0..simulation.get_node_count() as ValidatorIndex)
                .map(|index| simulation.find_node(index).unwrap());
            let round_trips_ms: Vec<_> =
                nodes.map(|node| if byzantine_nodes.contains(&node) { 0 } else { 1000 }).collect();
            let member =
                simulation.get_keyring(sender).find_membership(state.get_validators()).unwrap();
            let report =
                member.keys.create_round_trip_report(&state, member.index, &round_trips_ms);
            let message = Message::RoundTrips { epoch, sequence, report };
            simulation.inject_message(sender, recipient, Channel::Consensus, encode(&message));
        }
        let abstention = encode(&Message::Consensus(ConsensusMessage::Abstention { epoch, term }));
        for sender in byzantine_nodes {
            for node in &honest_nodes {
                simulation.inject_message(*sender, *node, Channel::Consensus, abstention.clone());
            }
        }
        if step == 200 {
            simulation.start_probes(&honest_nodes, 4 * SECOND / 10);
        }
        simulation.run_for(SECOND / 10)?;
    }
    assert_eq!(simulation.finish_probes(2 * SECOND)?.refusal_count, 0);
    Ok(())
}

#[test]
fn false_claims_of_30_percent_of_stake_cause_no_refusal_in_one_region() -> Outcome {
    check_refusals(create_lan_config(10), &[0, 1, 2])
}

#[test]
fn false_claims_of_30_percent_of_stake_cause_no_refusal_in_five_regions() -> Outcome {
    let config = Config { regions: Some(Regions::load_benchmark()), ..create_lan_config(20) };
    check_refusals(config, &[0, 1, 5, 6, 10, 11])
}

/// The chain commits 160 joins a second, so a join with a longer lifetime needs a larger burst.
#[test]
fn a_funded_join_commits_behind_a_burst_of_unfunded_joins() {
    let (mut simulation, senders) = start_network_with_senders(1000);
    let joiner = simulation.add_observer().unwrap();
    let keys = simulation.prove_keys(joiner, 0);
    let build_join = |stake| Action::Join {
        stake: handoff_types::Stake(stake),
        keys: keys.clone(),
        address: "joiner.invalid:1".into(),
    };
    let burst = senders.iter().map(|key| sign_action(&simulation, key, (0, 60_000), build_join(2)));
    simulation.submit_transactions(1, burst.collect());
    let join = sign_action(&simulation, simulation.get_owner_key(joiner), (0, 3000), build_join(1));
    let id = join.get_id();
    simulation.submit_transactions(1, vec![join]);
    simulation.run_for(4 * SECOND).unwrap();
    assert!(
        simulation.get_model().positions.contains_key(&id),
        "the funded join has expired behind the unfunded joins"
    );
}

#[test]
fn a_stake_change_commits_behind_a_burst_of_joins_and_leaves() {
    let (mut simulation, senders) = start_network_with_senders(2000);
    let joiner = simulation.add_observer().unwrap();
    let (stake, keys) = (handoff_types::Stake(2), simulation.prove_keys(joiner, 0));
    let actions =
        [Action::Join { stake, keys, address: "joiner.invalid:1".into() }, Action::Leave {}];
    let burst = (senders.iter().zip(actions.into_iter().cycle()))
        .map(|(key, action)| sign_action(&simulation, key, (0, 60_000), action));
    simulation.submit_transactions(1, burst.collect());
    let leave = sign_action(&simulation, simulation.get_owner_key(3), (0, 4000), Action::Leave {});
    let id = leave.get_id();
    simulation.submit_transactions(1, vec![leave]);
    simulation.run_for(5 * SECOND).unwrap();
    assert!(
        simulation.get_model().positions.contains_key(&id),
        "the stake change has expired behind the joins and leaves"
    );
}

/// Starts a network, and returns it with `sender_count` accounts that have a balance of 1.
fn start_network_with_senders(sender_count: u32) -> (Simulation, Vec<SigningKey>) {
    let mut simulation = start_configured_network(create_lan_config(4)).unwrap();
    let derive_key = |index: u32| SigningKey::from_seed(&hash_parts(&[&index.to_le_bytes()]).0);
    let senders: Vec<_> = (0..sender_count).map(derive_key).collect();
    let sign_deposit = |key: &SigningKey| {
        let (recipient, reference) = (key.get_public_key(), String::new());
        let action = Action::Transfer { recipient, amount: Amount(1), reference };
        sign_action(&simulation, simulation.get_owner_key(0), (0, 60_000), action)
    };
    let deposits = senders.iter().map(sign_deposit).collect();
    simulation.submit_transactions(1, deposits);
    simulation.run_for(2 * SECOND).unwrap();
    (simulation, senders)
}

fn sign_transfer(
    simulation: &Simulation,
    owner: NodeIndex,
    (nonce, lifetime_ms): (u64, u64),
) -> VerifiedTransaction {
    let key = simulation.get_owner_key(owner);
    let (recipient, reference) = (key.get_public_key(), String::new());
    let action = Action::Transfer { recipient, amount: Amount(1), reference };
    sign_action(simulation, key, (nonce, lifetime_ms), action)
}

/// Advances the clock of `node` by more than `max_expiry_ms`, and returns `transfer_count` transfers
/// that expire after 60 s by that clock.
fn sign_with_fast_clock(
    simulation: &mut Simulation,
    node: NodeIndex,
    transfer_count: u64,
) -> Vec<VerifiedTransaction> {
    let skew_ms = 2 * simulation.get_genesis().spec.parameters.max_expiry_ms;
    let fault = Fault::NetworkTimeSkew { skew_ms: skew_ms as i64 };
    simulation.inject_fault(&[node], fault, INDEFINITELY).unwrap();
    simulation.run_for(15 * SECOND).unwrap();
    (0..transfer_count)
        .map(|nonce| sign_transfer(simulation, 1, (nonce, skew_ms + 60_000)))
        .collect()
}

#[test]
fn late_expiries_do_not_block_the_stream_of_a_node_with_a_fast_clock() -> Outcome {
    let mut simulation = start_configured_network(create_lan_config(4))?;
    let observer = simulation.add_observer()?;
    simulation.run_until(TIMEOUT, are_all_nodes_current)?;
    let transfers = sign_with_fast_clock(&mut simulation, observer, 500);
    simulation.submit_transactions(observer, transfers);
    simulation.run_for(2 * SECOND)?;
    let transfer = sign_transfer(&simulation, 0, (0, 25_000));
    let id = transfer.get_id();
    simulation.submit_transactions(observer, vec![transfer]);
    simulation.run_for(2 * SECOND)?;
    assert!(simulation.get_model().positions.contains_key(&id), "the valid transfer is pending");
    Ok(())
}

/// Node 0 has 40% of the stake and a fast clock, so its own terms time out without a transfer too.
fn check_timeouts_with_fast_clock(send_transfers: fn(&mut Simulation, Vec<VerifiedTransaction>)) {
    let [baseline_count, actual_count] = [0, 1].map(|transfer_count| {
        let config = Config {
            regions: create_lan_config(4).regions,
            ..Config::with_default_parameters(1, vec![2, 1, 1, 1])
        };
        let mut simulation = start_configured_network(config).unwrap();
        let transfers = sign_with_fast_clock(&mut simulation, 0, transfer_count);
        send_transfers(&mut simulation, transfers);
        simulation.run_for(32 * SECOND).unwrap();
        simulation.get_status(1).unwrap().timeout_count
    });
    assert!(
        actual_count <= baseline_count + 1,
        "{actual_count} terms timed out with the transfer, and {baseline_count} without it"
    );
}

#[test]
fn a_late_expiry_submitted_to_a_validator_with_a_fast_clock_causes_no_timeouts() {
    check_timeouts_with_fast_clock(|simulation, transfers| {
        simulation.submit_transactions(0, transfers)
    });
}

#[test]
fn a_late_expiry_adopted_by_a_validator_with_a_fast_clock_causes_no_timeouts() {
    check_timeouts_with_fast_clock(|simulation, transfers| {
        let transactions = transfers.into_iter().map(VerifiedTransaction::into_transaction);
        let inclusion_request =
            encode(&Message::InclusionRequest(Vec::from_iter(transactions).into()));
        simulation.inject_message(3, 0, Channel::Consensus, inclusion_request);
    });
}

#[test]
fn a_resumed_node_with_an_old_head_admits_the_longest_lifetime() -> Outcome {
    let mut simulation = start_configured_network(create_lan_config(4))?;
    simulation.inject_fault(&[3], Fault::Pause, 5 * SECOND / 2)?;
    simulation.run_for(5 * SECOND / 2 - Duration::from_millis(1))?;
    let lifetime_ms = simulation.get_genesis().spec.parameters.max_expiry_ms;
    let transfer = sign_transfer(&simulation, 0, (0, lifetime_ms));
    let id = transfer.get_id();
    simulation.submit_transactions(3, vec![transfer]);
    wait_for_commits(&mut simulation, vec![id])?;
    Ok(())
}

#[test]
fn the_longest_lifetime_commits_while_two_leaders_with_slow_clocks_stop_chain_time() -> Outcome {
    let start_simulation = || start_configured_network(create_lan_config(7));
    let skew = Fault::NetworkTimeSkew { skew_ms: -60_000 };
    // The first run identifies the successor, whose clock is slow too in the second.
    let mut simulation = start_simulation()?;
    let leader = simulation.find_leader().unwrap();
    simulation.inject_fault(&[leader], skew, INDEFINITELY)?;
    simulation.run_until(TIMEOUT, |simulation| {
        simulation.find_leader().is_some_and(|node| node != leader)
    })?;
    let slow_nodes = [leader, simulation.find_leader().unwrap()];

    let mut simulation = start_simulation()?;
    simulation.inject_fault(&slow_nodes, skew, INDEFINITELY)?;
    let node = (0..7).find(|node| !slow_nodes.contains(node)).unwrap();
    let lifetime_ms = simulation.get_genesis().spec.parameters.max_expiry_ms;
    simulation.run_until(TIMEOUT, |simulation| {
        get_wall_ms(simulation) > simulation.get_status(node).unwrap().head.timestamp_ms + 2400
    })?;
    let transfer = sign_transfer(&simulation, 0, (0, lifetime_ms));
    let id = transfer.get_id();
    simulation.submit_transactions(node, vec![transfer]);
    simulation.run_for(3 * SECOND)?;
    assert!(simulation.get_model().positions.contains_key(&id), "the transfer did not commit");
    Ok(())
}
