//! Large payloads in a pipeline of blocks, which travel as shards through relays.

use std::collections::{BTreeMap, BTreeSet};

use handoff_dissemination::Shard;
use handoff_engine::{Delivery, Message};
use handoff_signer::Keyring;
use handoff_types::*;

use crate::{Outcome, *};

const VALIDATOR_COUNT: usize = 7;
const BURST_INTERVAL: Duration = Duration::from_millis(50);
const BURST_SIZE: usize = 400;
/// No handoff begins before the liveness check at the end of a test.
const LONG_EPOCH_MS: u64 = 30_000;
const SHARDED_PROPOSALS: &str = "proposals with shards";

fn start_distant_network(seed: u64, epoch_duration_ms: u64) -> Result<Simulation, Violation> {
    let mut config = Config::new(seed, vec![1; VALIDATOR_COUNT]);
    config.max_latency = Duration::from_millis(80);
    (config.chain.epoch_duration_ms, config.chain.leader_term_rounds) = (epoch_duration_ms, 64);
    let mut simulation = Simulation::new(config)?;
    simulation.run_until(TIMEOUT, |simulation| {
        (0..VALIDATOR_COUNT).all(|node| is_current_in(simulation, node, 0))
    })?;
    simulation.run_for(SECOND).map(|()| simulation)
}

/// Submits `burst_count` bursts, and waits until every transfer has committed.
fn commit_bursts(simulation: &mut Simulation, node: NodeIndex, burst_count: usize) -> Outcome {
    let mut ids = Vec::new();
    for _ in 0..burst_count {
        ids.extend(simulation.submit_transfers(node, BURST_SIZE));
        simulation.run_for(BURST_INTERVAL)?;
    }
    wait_for_commits(simulation, ids)
}

#[test]
fn large_payloads_travel_as_shards_on_both_sides_of_a_switch_without_a_fetch() -> Outcome {
    let mut simulation = start_distant_network(1, 5000)?;
    wait_for_phase(&mut simulation, 0, Stage::Frozen)?;
    let state = filter_with_state(&mut simulation, |state: &mut (BTreeSet<_>, usize), packet| {
        match packet.content {
            Content::Consensus(Message::Proposal {
                proposal,
                payload: Delivery::Shards { .. },
            }) => {
                state.0.insert(proposal.header.epoch);
            }
            Content::Consensus(Message::FetchBlocks { .. }) => state.1 += 1,
            _ => {}
        }
        Verdict::Deliver
    });
    commit_bursts(&mut simulation, 0, 60)?;
    assert_eq!(state.take(), ([Epoch(0), Epoch(1)].into(), 0));
    simulation.finish().map(drop)
}

#[test]
fn small_payloads_travel_with_their_proposals() -> Outcome {
    let mut simulation = start_network(2, vec![1; VALIDATOR_COUNT])?;
    simulation.run_until(TIMEOUT, |simulation| is_current_in(simulation, 0, 0))?;
    commit_transfers(&mut simulation, 0, 150)?;
    assert_eq!(get_count(&simulation, SHARDED_PROPOSALS), 0);
    simulation.finish().map(drop)
}

#[test]
fn followers_that_get_no_shard_fetch_the_block() -> Outcome {
    let mut simulation = start_distant_network(3, LONG_EPOCH_MS)?;
    simulation.set_filter(|packet| {
        drop_if(matches!(packet.content, Content::Consensus(Message::Shard(_))))
    });
    commit_bursts(&mut simulation, 0, 10)?;
    assert!(get_count(&simulation, SHARDED_PROPOSALS) > 0);
    simulation.finish().map(drop)
}

/// Commits full blocks while no relay passes on shard 0 if `has_silent_relay`. Returns the numbers of
/// a large parity shard's copies beyond a relay's first, of requests for one, and of fetches.
fn count_parity_packets(
    version: ProtocolVersion,
    has_silent_relay: bool,
) -> Result<[usize; 3], Violation> {
    let mut config = Config::new(9, vec![1; VALIDATOR_COUNT]);
    (config.protocol_version, config.chain.epoch_duration_ms) = (version, LONG_EPOCH_MS);
    // All nodes are in one locality, since a locality of two gets no parity.
    config.max_latency = Duration::from_millis(1);
    let mut simulation = Simulation::new(config)?;
    simulation.run_until(TIMEOUT, |simulation| {
        (0..VALIDATOR_COUNT).all(|node| is_current_in(simulation, node, 0))
    })?;
    simulation.run_for(SECOND)?;
    let leader = simulation.find_leader().unwrap();
    let mut relayed = BTreeSet::new();
    let counts = filter_with_state(&mut simulation, move |counts: &mut [usize; 3], packet| {
        match packet.content {
            Content::Consensus(Message::Shard(shard))
                if packet.sender != leader && shard.bytes.len() >= 32 << 10 =>
            {
                let is_first_copy = relayed.insert((shard.block_hash, shard.index, packet.sender));
                counts[0] += usize::from(shard.index >= 8 && !is_first_copy);
                return drop_if(has_silent_relay && shard.index == 0);
            }
            Content::Consensus(Message::ShardRequest { .. }) => counts[1] += 1,
            Content::Consensus(Message::FetchBlocks { .. }) => counts[2] += 1,
            _ => {}
        }
        Verdict::Deliver
    });
    commit_transfers(&mut simulation, leader, 16_000)?;
    let counts = counts.take();
    simulation.finish().map(|_| counts)
}

#[test]
fn large_parity_shards_travel_only_on_request_from_version_7() -> Outcome {
    for (version, expected) in
        [(ProtocolVersion::V6, [true, false, false]), (ProtocolVersion::V7, [false, false, false])]
    {
        let counts = count_parity_packets(version, false)?;
        assert_eq!(counts.map(|count| count > 0), expected, "version {version}: {counts:?}");
    }
    let [_, request_count, fetch_count] = count_parity_packets(ProtocolVersion::V7, true)?;
    assert_eq!((request_count > 0, fetch_count), (true, 0));
    Ok(())
}

#[test]
fn transfers_in_the_shards_of_a_failed_leader_commit_under_the_next() -> Outcome {
    let mut simulation = start_distant_network(4, LONG_EPOCH_MS)?;
    let shard_count = filter_with_state(&mut simulation, |count: &mut usize, packet| {
        *count += usize::from(matches!(packet.content, Content::Consensus(Message::Shard(_))));
        Verdict::Deliver
    });
    let leader = simulation.find_leader().unwrap();
    // One segment of 512 transfers still travels inline, so at least two must remain after it.
    let ids = simulation.submit_transfers((leader + 1) % VALIDATOR_COUNT, 2000);
    simulation.run_until(TIMEOUT, |_| *shard_count.borrow() > 0)?;
    simulation.inject_fault(&[leader], Fault::PowerLoss, INDEFINITELY)?;
    wait_for_commits(&mut simulation, ids)?;
    simulation.finish().map(drop)
}

#[test]
fn a_backlog_commits_without_a_resend() -> Outcome {
    let mut simulation = start_distant_network(7, LONG_EPOCH_MS)?;
    let leader = simulation.find_leader().unwrap();
    let state = filter_with_state(&mut simulation, move |count: &mut usize, packet| {
        if let Content::Consensus(Message::Stream(segment)) = packet.content
            && packet.recipient == leader
        {
            *count += segment.transactions.len();
        }
        Verdict::Deliver
    });
    let nodes = [1, 2].map(|offset| (leader + offset) % VALIDATOR_COUNT);
    let ids = nodes.map(|node| simulation.submit_transfers(node, 16_000)).concat();
    wait_for_commits(&mut simulation, ids)?;
    let forwarded_count = state.take();
    assert!(
        (32_000..32_100).contains(&forwarded_count),
        "{forwarded_count} transactions were forwarded"
    );
    simulation.finish().map(drop)
}

#[test]
fn a_leader_whose_key_is_removed_from_its_key_file_commits_large_payloads() -> Outcome {
    let mut simulation = start_distant_network(8, LONG_EPOCH_MS)?;
    let leader = simulation.find_leader().unwrap();
    let keyring = simulation.get_keyring(leader).clone();
    simulation.reload_keyring(leader, Keyring::from_seeds([&[9; 32]]));
    commit_transfers(&mut simulation, (leader + 1) % VALIDATOR_COUNT, 16_000)?;
    simulation.reload_keyring(leader, keyring);
    simulation.finish().map(drop)
}

#[test]
fn a_follower_cannot_displace_or_forge_the_shards_of_the_leader() -> Outcome {
    let mut simulation = start_distant_network(5, LONG_EPOCH_MS)?;
    let leader = simulation.find_leader().unwrap();
    let attacker = (leader + 1) % VALIDATOR_COUNT;
    // The attacker's own engine stops, so that the leader does not use it as a relay while it is ignored.
    simulation.inject_fault(&[attacker], Fault::Kill, INDEFINITELY)?;
    simulation.run_for(SECOND)?;
    // The number of fetches, and the blocks whose shards the attacker has yet to forge.
    let state = filter_with_state(&mut simulation, |state: &mut (usize, BTreeSet<_>), packet| {
        match packet.content {
            Content::Consensus(Message::FetchBlocks { .. }) => state.0 += 1,
            Content::Consensus(Message::Proposal {
                proposal,
                payload: Delivery::Shards { .. },
            }) => {
                state.1.insert(proposal.header.compute_hash());
            }
            _ => {}
        }
        Verdict::Deliver
    });
    let send_shard = |simulation: &mut Simulation, shard| {
        let bytes = encode(&Message::Shard(shard));
        for node in (0..VALIDATOR_COUNT).filter(|node| ![leader, attacker].contains(node)) {
            simulation.inject_message(attacker, node, Channel::Consensus, bytes.clone());
        }
    };
    for _ in 0..3 {
        let ids = simulation.submit_transfers(leader, 1000);
        simulation.run_until(TIMEOUT, |_| !state.borrow().1.is_empty())?;
        let block_hash = state.borrow_mut().1.pop_first().unwrap();
        for index in 0..16 {
            send_shard(&mut simulation, Shard { block_hash, index, bytes: vec![1; 1 << 10] });
        }
        wait_for_commits(&mut simulation, ids)?;
        state.borrow_mut().1.clear();
    }
    for index in 0..600_u16 {
        let block_hash = Domain::Leader.hash(&index);
        send_shard(&mut simulation, Shard { block_hash, index: 0, bytes: vec![1; 64 << 10] });
    }
    commit_bursts(&mut simulation, leader, 10)?;
    assert!(get_count(&simulation, SHARDED_PROPOSALS) > 0);
    assert_eq!(state.borrow().0, 0);
    simulation.finish().map(drop)
}

/// Replaces the leader's next proposal by one whose shard arrives long before it. Returns the number
/// of votes for that proposal.
fn count_votes_for_shard(edit_payload: fn(&mut Payload)) -> Result<usize, Violation> {
    let mut simulation = start_distant_network(6, LONG_EPOCH_MS)?;
    // A validator whose nonce has committed in this term abstains until the next one.
    let voters = filter_with_state(&mut simulation, |voters: &mut BTreeSet<_>, packet| {
        voters.extend(find_votes(packet).map(|_| packet.sender));
        Verdict::Deliver
    });
    simulation.run_until(TIMEOUT, |_| voters.borrow().len() == VALIDATOR_COUNT)?;
    let leader = simulation.find_leader().unwrap();
    simulation.make_byzantine(leader, &[], 0);
    let held = filter_with_state(&mut simulation, |held: &mut Option<_>, packet| {
        let Content::Consensus(Message::Proposal { proposal, payload }) = packet.content else {
            return Verdict::Deliver;
        };
        *held = Some((proposal.clone(), payload.clone()));
        Verdict::Drop
    });
    // The proposal before it announces the delay, so that no standby takes over.
    simulation.run_until(TIMEOUT, |_| held.borrow().is_some())?;
    let (mut proposal, payload) = held.take().unwrap();
    proposal.max_gap_ms = u16::MAX;
    let bytes = encode(&Message::Proposal { proposal, payload });
    for node in (0..VALIDATOR_COUNT).filter(|node| *node != leader) {
        simulation.inject_message(leader, node, Channel::Consensus, bytes.clone());
    }
    simulation.run_until(TIMEOUT, |_| held.borrow().is_some())?;
    let (mut proposal, _) = held.take().unwrap();
    let transaction = simulation.get_model().log[0].transaction.clone();
    let mut content = Payload { transactions: vec![transaction], ..Payload::default() };
    edit_payload(&mut content);
    proposal.header.payload_hash = content.compute_hash();
    let block_hash = proposal.header.compute_hash();
    let voters = filter_with_state(&mut simulation, move |voters: &mut BTreeSet<_>, packet| {
        if find_votes(packet).is_some_and(|(kind, target)| {
            (kind, target.block_hash) == (VoteKind::Prepare, block_hash)
        }) {
            voters.insert(packet.sender);
        }
        Verdict::Deliver
    });
    let (payload, mut messages) = create_shards(block_hash, &content);
    messages.push(Message::Proposal { proposal, payload });
    for message in messages {
        for node in (0..VALIDATOR_COUNT).filter(|node| *node != leader) {
            simulation.inject_message(leader, node, Channel::Consensus, encode(&message));
        }
        simulation.run_for(BURST_INTERVAL)?;
    }
    simulation.run_for(SECOND)?;
    simulation.finish().map(|_| voters.take().len())
}

#[test]
fn a_shard_with_a_forged_transaction_gets_no_vote() -> Outcome {
    assert_eq!(count_votes_for_shard(|_| {})?, VALIDATOR_COUNT - 1);
    assert_eq!(count_votes_for_shard(|payload| payload.transactions[0].body.nonce.0 += 1)?, 0);
    Ok(())
}

#[test]
fn a_payload_that_names_the_rules_of_an_earlier_release_gets_no_vote() -> Outcome {
    assert_eq!(
        count_votes_for_shard(|payload| payload.legacy_version = Some(ProtocolVersion::V2))?,
        0
    );
    assert_eq!(
        count_votes_for_shard(|payload| payload.legacy_version = Some(ProtocolVersion::V3))?,
        0
    );
    Ok(())
}

#[test]
fn an_observer_closes_a_gap_in_its_commits_without_a_stall() -> Outcome {
    let mut simulation = start_distant_network(9, LONG_EPOCH_MS)?;
    let observer = simulation.add_observer()?;
    simulation.run_until(TIMEOUT, |simulation| is_current_in(simulation, observer, 0))?;
    simulation.run_for(3 * SECOND)?;
    // The numbers of pages and of the probes that a stalled node sends.
    let counts = filter_with_state(&mut simulation, move |counts: &mut [usize; 2], packet| {
        match packet.content {
            Content::Consensus(Message::Committed(_)) => counts[0] += 1,
            Content::Consensus(Message::Probe { .. }) if packet.sender == observer => {
                counts[1] += 1
            }
            _ => {}
        }
        let is_page = matches!(packet.content, Content::Consensus(Message::Committed(_)));
        drop_if(is_page && counts[0] == 2 || matches!(packet.content, Content::Sync(_)))
    });
    commit_bursts(&mut simulation, observer, 10)?;
    let [page_count, probe_count] = *counts.borrow();
    assert!(page_count > 2 && probe_count == 0, "{page_count} pages, {probe_count} probes");
    simulation.set_filter(|_| Verdict::Deliver);
    simulation.finish().map(drop)
}

#[test]
fn a_leader_sends_large_payloads_only_to_its_own_region_and_the_aggregators() -> Outcome {
    let regions = Regions::load_benchmark();
    let mut config = Config::with_default_parameters(11, vec![1; 30]);
    config.regions = Some(regions.clone());
    let mut simulation = start_configured_network(config)?;
    simulation.run_for(3 * SECOND)?;
    let leader = simulation.find_leader().unwrap();
    // For each large block, the copies of its proposal that left the leader's region.
    let state = filter_with_state(
        &mut simulation,
        move |state: &mut (BTreeMap<_, usize>, usize), packet| {
            match packet.content {
                Content::Consensus(
                    Message::Proposal { proposal, payload: Delivery::Shards { manifest, .. } }
                    | Message::SignedProposal {
                        proposal,
                        payload: Delivery::Shards { manifest, .. },
                        ..
                    },
                ) if packet.sender == leader && manifest.payload_bytes > 128 << 10 => {
                    let is_remote =
                        regions.get_region(leader) != regions.get_region(packet.recipient);
                    *state.0.entry(proposal.header.round).or_default() += usize::from(is_remote);
                }
                Content::Consensus(Message::FetchBlocks { .. }) => state.1 += 1,
                _ => {}
            }
            Verdict::Deliver
        },
    );
    let nodes = [1, 2].map(|offset| (leader + offset) % 30);
    let ids = nodes.map(|node| simulation.submit_transfers(node, 15_000)).concat();
    wait_for_commits(&mut simulation, ids)?;
    let (remote_counts, fetch_count) = state.take();
    // Each other region has two aggregators, and one of those regions has a standby.
    assert_eq!(remote_counts.into_values().collect::<BTreeSet<_>>(), [9].into());
    assert_eq!(fetch_count, 0);
    Ok(())
}
