//! A leader with 4% of stake simulates progress, and delays no transfer by more than one timeout.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use handoff_engine::{Message, RecoveryState};
use handoff_types::{
    Action, Amount, Barrier, Block, Certificate, Channel, Header, Payload, ReconfigurationCommand,
    Round, SharedPayload, Switch, ValidatorIndex, encode,
};

use crate::admission::sign_action;
use crate::forged_ancestors::*;
use crate::*;

const HONEST_NODES: [NodeIndex; 4] = [1, 2, 3, 4];
const STEP: Duration = Duration::from_millis(4);
/// This is shorter than the commit timeout.
const TOLERATED_DELAY: Duration = Duration::from_millis(240);
const MAX_LATENCY: Duration = Duration::from_millis(1500);

/// The proposal announces the longest gap, so its leader never counts as silent.
fn create_message(header: Header, payload: SharedPayload) -> Message {
    let mut message = create_proposal_message(header, payload);
    if let Message::Proposal { proposal, .. } = &mut message {
        proposal.max_gap_ms = u16::MAX;
    }
    message
}

impl ScriptedLeader {
    fn propose_block(&mut self, payload: SharedPayload) {
        let Block { header, payload } =
            self.create_child(&self.parent, self.parent.round.next(), payload);
        self.parent = header.clone();
        self.broadcast_message(&create_message(header, payload));
    }

    /// Returns the term's last block, which is empty and names the scheduled successor.
    fn create_handover(&self) -> Header {
        let term = self.parent.round.get_term();
        let next_leader = build_schedule(&self.simulation).list_candidates(term.next(), 0)[0];
        assert_ne!(next_leader, self.parent.proposer);
        let block = self.create_child(&self.parent, term.get_last_round(), Default::default());
        Header { next_leader, ..block.header }
    }

    /// No node can extend this handover, since its payload does not exist.
    fn propose_unavailable_handover(&mut self) {
        self.parent =
            self.create_child(&self.parent, self.parent.round.next(), Default::default()).header;
        self.broadcast_message(&create_message(self.create_handover(), Default::default()));
    }

    /// Proposes `block_count` empty blocks, and returns their commit certificates unsent.
    fn withhold_commits(&mut self, block_count: usize) -> Result<Vec<Certificate>, Violation> {
        let mut commits = BTreeMap::<Round, _>::new();
        for step in 0..block_count + 10 {
            if step < block_count {
                self.propose_block(Default::default());
            }
            self.simulation.run_for(STEP)?;
            for certificate in self.collect_certificates() {
                match certificate.kind {
                    VoteKind::Prepare => self.broadcast_certificate(&certificate),
                    VoteKind::Commit => _ = commits.insert(certificate.get_round(), certificate),
                }
            }
        }
        Ok(commits.into_values().collect())
    }

    fn commit_proposals(&mut self) -> Outcome {
        self.withhold_commits(0)?.iter().for_each(|commit| self.broadcast_certificate(commit));
        Ok(())
    }

    fn start_probes(&mut self) {
        self.simulation.start_probes(&HONEST_NODES, Duration::from_millis(20));
    }

    fn finish_probes(mut self, max_latency: Duration) -> Outcome {
        self.simulation.run_for(4 * SECOND)?;
        println!("{}", self.simulation.finish_probes(max_latency)?);
        Ok(())
    }
}

#[test]
fn withheld_commits_do_not_postpone_the_timeout_after_a_handover() -> Outcome {
    let mut leader = ScriptedLeader::start_term()?;
    let commits = leader.withhold_commits(45)?;
    assert!(commits.len() >= 15, "expected at least 15 commits, found {}", commits.len());
    leader.start_probes();
    // An honest successor would certify the resent commit votes itself.
    let successor = leader.simulation.find_node(leader.create_handover().next_leader).unwrap();
    leader.simulation.cancel_probes(&[successor]);
    leader.simulation.inject_fault(&[successor], Fault::Pause, INDEFINITELY)?;
    // After a forged switch and its boundary, no node expects a proposal.
    let view = &leader.simulation.get_status(HONEST_NODE).unwrap().view;
    let switch =
        Switch { handoff: view.summary.handoff.clone().unwrap(), readiness: Default::default() };
    let command = Some(ReconfigurationCommand::Switch(Arc::new(switch)));
    leader.propose_block(SharedPayload::from(Payload { command, ..Payload::default() }));
    let header = Header { height: leader.parent.get_switch_boundary(), ..leader.create_handover() };
    leader.broadcast_message(&create_message(header, Default::default()));
    for commit in &commits {
        leader.simulation.run_for(TOLERATED_DELAY)?;
        leader.broadcast_certificate(commit);
    }
    leader.finish_probes(MAX_LATENCY)
}

/// A leader that only falls silent delays a transfer by less than this.
const ONE_TIMEOUT_LATENCY: Duration = Duration::from_millis(550);

#[test]
fn a_silent_leader_without_standbys_costs_one_timeout() -> Outcome {
    let mut leader = ScriptedLeader::start_term()?;
    leader.propose_block(Default::default());
    leader.commit_proposals()?;
    leader.start_probes();
    leader.finish_probes(ONE_TIMEOUT_LATENCY)
}

#[test]
fn a_handover_without_a_certificate_does_not_postpone_the_timeout() -> Outcome {
    let mut leader = ScriptedLeader::start_term()?;
    leader.propose_block(Default::default());
    leader.commit_proposals()?;
    leader.start_probes();
    leader.simulation.run_for(Duration::from_millis(320))?;
    leader.propose_unavailable_handover();
    leader.finish_probes(ONE_TIMEOUT_LATENCY)
}

#[test]
fn a_handover_that_reaches_only_the_successor_costs_one_timeout() -> Outcome {
    let mut leader = ScriptedLeader::start_term()?;
    leader.propose_block(Default::default());
    leader.commit_proposals()?;
    leader.start_probes();
    let header = leader.create_handover();
    let successor = leader.simulation.find_node(header.next_leader).unwrap();
    let bytes = encode(&create_message(header, Default::default()));
    leader.simulation.inject_message(BYZANTINE_NODE, successor, Channel::Consensus, bytes);
    leader.finish_probes(ONE_TIMEOUT_LATENCY)
}

#[test]
fn full_blocks_without_a_certificate_do_not_postpone_the_timeout_by_seconds() -> Outcome {
    let mut leader = ScriptedLeader::start_term()?;
    let payload = SharedPayload::from(create_full_payload(&leader.simulation));
    leader.start_probes();
    (0..10).for_each(|_| leader.propose_block(payload.clone()));
    leader.finish_probes(MAX_LATENCY)
}

#[test]
fn items_that_are_only_in_orphaned_blocks_become_overdue() -> Outcome {
    let mut leader = ScriptedLeader::start_term()?;
    let initial_timeout_count = count_timeouts(&leader.simulation);
    let ends_at = leader.simulation.get_time() + 8 * SECOND;
    leader.start_probes();
    while leader.simulation.get_time() < ends_at
        && count_timeouts(&leader.simulation) == initial_timeout_count
    {
        // The sibling arrives below the tip, so it gets no vote.
        let payload = SharedPayload::from(std::mem::take(&mut leader.inbox.borrow_mut().forwarded));
        let sibling = leader.create_child(&leader.parent, leader.parent.round.next(), payload);
        (0..2).for_each(|_| leader.propose_block(Default::default()));
        leader.broadcast_message(&create_message(sibling.header, sibling.payload));
        leader.commit_proposals()?;
        leader.simulation.run_for(Duration::from_millis(60))?;
    }
    leader.finish_probes(MAX_LATENCY)
}

#[test]
fn a_leader_cannot_take_the_next_term_as_the_standby_of_an_uninformed_successor() -> Outcome {
    let mut leader = ScriptedLeader::start_term()?;
    leader.propose_block(Default::default());
    leader.commit_proposals()?;
    let handover = leader.create_handover();
    let successor = leader.simulation.find_node(handover.next_leader).unwrap();
    let claim = leader.create_child(&handover, handover.round.next(), Default::default()).header;
    let mut messages = [handover, claim.clone()]
        .map(|proposal| create_message(proposal, Default::default()))
        .to_vec();
    if let Message::Proposal { proposal, .. } = &mut messages[0] {
        proposal.routing.standbys = vec![claim.proposer];
    }
    for _ in 0..150 {
        for bytes in messages.drain(..).map(|message| encode(&message)) {
            for node in HONEST_NODES.into_iter().filter(|node| *node != successor) {
                let simulation = &mut leader.simulation;
                simulation.inject_message(BYZANTINE_NODE, node, Channel::Consensus, bytes.clone());
            }
        }
        leader.simulation.run_for(STEP)?;
        for certificate in leader.collect_certificates() {
            assert!(certificate.get_round() < claim.round, "the leader has kept the lead");
            messages.push(Message::Consensus(ConsensusMessage::Certificate(certificate)));
        }
    }
    commit_transfers(&mut leader.simulation, successor, 1)
}

/// The leader shows one validator a handover to the validator that `select_successor` returns, and
/// everyone another handover `delay` later. With the complaints of 30% of the stake, that of the
/// misled validator would end the successor's term.
fn check_conflicting_handovers(
    select_successor: fn(&Header) -> ValidatorIndex,
    delay: Duration,
) -> Outcome {
    let mut leader = ScriptedLeader::start_term()?;
    leader.propose_block(Default::default());
    leader.commit_proposals()?;
    let mut handover = leader.create_handover();
    let next_term = handover.round.get_term().next();
    let candidates = build_schedule(&leader.simulation).list_candidates(next_term, 0);
    let proposers =
        Vec::from_iter(candidates[..2].iter().map(|index| leader.simulation.find_node(*index)));
    let victim = HONEST_NODES.into_iter().find(|node| !proposers.contains(&Some(*node))).unwrap();
    handover.next_leader = select_successor(&handover);
    let bytes = encode(&create_message(handover, Default::default()));
    leader.simulation.inject_message(BYZANTINE_NODE, victim, Channel::Consensus, bytes);
    let ends_at = leader.simulation.get_time() + delay;
    while leader.simulation.get_time() < ends_at {
        leader.propose_block(Default::default());
        leader.commit_proposals()?;
    }
    leader.broadcast_message(&create_message(leader.create_handover(), Default::default()));
    let complainants =
        filter_with_state(&mut leader.simulation, move |nodes: &mut BTreeSet<_>, packet| {
            if let Some(ConsensusMessage::Complaint(complaint)) =
                packet.content.get_consensus_message()
                && complaint.term == next_term
                && packet.sender != BYZANTINE_NODE
            {
                nodes.insert(packet.sender);
            }
            drop_if(packet.sender == BYZANTINE_NODE)
        });
    leader.simulation.run_for(3 * SECOND)?;
    assert_eq!(complainants.take(), BTreeSet::new(), "nodes complain about the honest successor");
    assert_eq!(leader.simulation.get_status(victim).unwrap().round.get_term(), next_term);
    commit_transfers(&mut leader.simulation, victim, 1)
}

#[test]
fn an_improper_handover_without_a_certificate_causes_no_complaint_about_the_successor() -> Outcome {
    check_conflicting_handovers(|handover| handover.proposer, SECOND / 10)
}

#[test]
fn an_early_handover_without_a_certificate_causes_no_complaint_about_the_successor() -> Outcome {
    check_conflicting_handovers(|handover| handover.next_leader, 3 * SECOND)
}

/// For `term_duration`, the leader announces its successor, omits a transfer of each node, and names
/// their sender in a notice. Returns the number of later complaints, and the transfers' further delay.
fn observe_invented_notices(term_duration: Duration) -> Result<(usize, Duration), Violation> {
    let mut leader = ScriptedLeader::start_configured_term(|config| {
        (config.regions, config.chain.stakes) = (Some(Regions::load_benchmark()), vec![1; 5]);
        config.transaction_fee = Amount(3);
    })?;
    let term = leader.parent.round.get_term();
    let candidates = build_schedule(&leader.simulation).list_candidates(term.next(), 0);
    let next_leader =
        candidates.into_iter().find(|index| *index != leader.parent.proposer).unwrap();
    let key = leader.simulation.get_owner_key(1).clone();
    let ids = HONEST_NODES.map(|node| {
        let (recipient, reference) = (key.get_public_key(), String::new());
        let action = Action::Transfer { recipient, amount: Amount(1), reference };
        let transfer = sign_action(&leader.simulation, &key, (node as u64, 60_000), action);
        let id = transfer.get_id();
        leader.simulation.submit_transactions(node, vec![transfer]);
        id
    });
    let notice = *key.get_public_key().0.first_chunk().unwrap();
    let barriers = vec![Barrier([0xff; 16]), Barrier(notice)];
    let payload = SharedPayload::from(Payload { barriers, ..Payload::default() });
    for step in 0..term_duration.as_millis() / STEP.as_millis() {
        if step % 6 == 0 {
            let round = leader.parent.round.next();
            let block = leader.create_child(&leader.parent, round, payload.clone());
            leader.parent = Header { next_leader, ..block.header };
            leader.broadcast_message(&create_message(leader.parent.clone(), payload.clone()));
        }
        leader.simulation.run_for(STEP)?;
        leader.certify_votes();
    }
    let handover = leader.create_child(&leader.parent, term.get_last_round(), Default::default());
    leader.broadcast_message(&create_message(
        Header { next_leader, ..handover.header },
        handover.payload,
    ));
    let mut simulation = leader.simulation;
    let complaint_count = filter_with_state(&mut simulation, move |count: &mut usize, packet| {
        let is_complaint = matches!(
            packet.content.get_consensus_message(),
            Some(ConsensusMessage::Complaint(complaint)) if complaint.term > term
        );
        *count += usize::from(is_complaint && packet.sender != BYZANTINE_NODE);
        drop_if(packet.sender == BYZANTINE_NODE)
    });
    let handed_over_at = simulation.get_time();
    wait_for_commits(&mut simulation, ids.to_vec())?;
    Ok((complaint_count.take(), simulation.get_time() - handed_over_at))
}

/// At these times, the successor has dropped the copies of a resend, and no node complains yet.
#[test]
fn invented_notices_cause_no_complaint_about_the_successor() -> Outcome {
    for term_ms in [500, 520, 540] {
        let (complaint_count, delay) = observe_invented_notices(Duration::from_millis(term_ms))?;
        assert_eq!(complaint_count, 0, "term_ms {term_ms}");
        assert!(delay <= ONE_TIMEOUT_LATENCY, "term_ms {term_ms}: the transfers take {delay:?}");
    }
    Ok(())
}

/// The leader proposes a block of transfers and a full block in each `block_interval`. It holds each
/// commit certificate for half of the term's age, up to 2 s.
fn assert_p99_with_padding(block_interval: Duration) {
    let mut leader = ScriptedLeader::start_configured_term(|config| {
        (config.regions, config.chain.stakes) = (Some(Regions::load_benchmark()), vec![1; 5]);
    })
    .unwrap();
    let padding = SharedPayload::from(create_full_payload(&leader.simulation));
    let started_at = leader.simulation.get_time();
    let initial_timeout_count = count_timeouts(&leader.simulation);
    let (mut commits, mut nonces) = (VecDeque::new(), BTreeSet::new());
    let (mut age, mut next_block_age) = (Duration::ZERO, Duration::ZERO);
    leader.start_probes();
    while age < 5 * SECOND && count_timeouts(&leader.simulation) == initial_timeout_count {
        if age >= next_block_age {
            next_block_age += block_interval;
            let mut payload = std::mem::take(&mut leader.inbox.borrow_mut().forwarded);
            payload.transactions.retain(|transfer| nonces.insert(transfer.body.nonce));
            leader.propose_block(SharedPayload::from(payload));
            leader.propose_block(padding.clone());
        }
        for certificate in leader.collect_certificates() {
            match certificate.kind {
                VoteKind::Prepare => leader.broadcast_certificate(&certificate),
                VoteKind::Commit => {
                    commits.push_back((age + (age / 2).min(2 * SECOND), certificate))
                }
            }
        }
        while let Some((_, commit)) = commits.pop_front_if(|(release_age, _)| *release_age <= age) {
            leader.broadcast_certificate(&commit);
        }
        leader.simulation.run_for(STEP).unwrap();
        age = leader.simulation.get_time() - started_at;
    }
    let p99 = leader.simulation.finish_probes(TIMEOUT).unwrap().transfers.p99;
    assert!(p99 <= 2 * SECOND, "padding delays transfers by more than 2 s: p99 is {p99:?}");
}

#[test]
fn a_leader_that_pads_blocks_in_five_regions_leaves_the_p99_under_2_s() {
    assert_p99_with_padding(SECOND / 2);
}

#[test]
fn a_leader_that_pads_a_block_every_750_ms_leaves_the_p99_under_2_s() {
    assert_p99_with_padding(3 * SECOND / 4);
}

/// The quorum needs the leader or the restarted validator. The withheld commits that the leader
/// releases must not end the stall after which that validator resumes from its record.
#[test]
fn a_leader_that_the_quorum_needs_cannot_postpone_the_recovery_of_a_restarted_validator() {
    let set_stakes = |config: &mut Config| config.chain.stakes = vec![1; 5];
    let mut leader = ScriptedLeader::start_configured_term(set_stakes).unwrap();
    let commits = leader.withhold_commits(45).unwrap();
    leader.simulation.inject_fault(&[HONEST_NODE], Fault::Kill, STEP).unwrap();
    let restarted_at = leader.simulation.get_time();
    leader.simulation.run_for(QUORUM_RESUME_DELAY - SECOND).unwrap();
    for commit in &commits[..10] {
        leader.broadcast_certificate(commit);
        leader.simulation.run_for(SECOND * 3 / 2).unwrap();
    }
    let has_recovered = |simulation: &Simulation| {
        simulation.get_status(HONEST_NODE).unwrap().recovery == RecoveryState::Recovered
    };
    let is_timely = has_recovered(&leader.simulation);
    let elapsed = leader.simulation.get_time() - restarted_at;
    // The leader responds to no challenge, and the validator awaits a connected peer for this long.
    let response_timeout = 4 * SECOND;
    leader.simulation.run_until(3 * SECOND + response_timeout, has_recovered).unwrap();
    assert!(is_timely, "released commits have postponed the recovery for {elapsed:?}");
}
