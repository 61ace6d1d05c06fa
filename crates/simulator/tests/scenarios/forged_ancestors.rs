//! A leader with 4% of stake forges ancestors and handovers, and cannot stop or keep the chain.

use std::collections::BTreeMap;

use handoff_consensus::{Certificates, Justification, Schedule, Vote};
use handoff_crypto::SigningKey;
use handoff_engine::Message;
use handoff_types::SharedPayload;
use handoff_types::limits::MAX_PAYLOAD_BYTES;
use handoff_types::*;

use crate::{Outcome, *};

pub const BYZANTINE_NODE: NodeIndex = 0;
pub const HONEST_NODE: NodeIndex = 1;
const PROPOSAL_INTERVAL: Duration = Duration::from_millis(60);
const EPOCH_DURATION_MS: u64 = 60_000;

/// Default timing, with ordered links and a round trip of 2 ms.
fn create_lan_config(stakes: Vec<u64>) -> Config {
    let regions = Some("region,a\na,2".parse().unwrap());
    Config { regions, ..Config::with_default_parameters(1, stakes) }
}

fn get_term(simulation: &Simulation, node: NodeIndex) -> Term {
    simulation.get_status(node).unwrap().round.get_term()
}

pub fn count_timeouts(simulation: &Simulation) -> u64 {
    simulation.get_status(HONEST_NODE).unwrap().timeout_count
}

fn count_committed(simulation: &Simulation, ids: &[TransactionId]) -> usize {
    ids.iter().filter(|id| simulation.get_model().positions.contains_key(id)).count()
}

pub fn build_schedule(simulation: &Simulation) -> Schedule {
    let state = &simulation.get_status(HONEST_NODE).unwrap().view;
    let seed = Domain::Leader.hash(&state.summary.group_key);
    Schedule::new(state.get_validators().clone(), seed, state.get_preferred_leaders())
}

fn get_wall_ms(simulation: &Simulation) -> u64 {
    GENESIS_TIME_MS + simulation.get_time().as_millis() as u64
}

#[derive(Default)]
pub struct LeaderInbox {
    is_engine_isolated: bool,
    last_header: Option<Header>,
    votes: Vec<(NodeIndex, Vote)>,
    pub forwarded: Payload,
}

/// Replaces the engine of [`BYZANTINE_NODE`], which has 4% of stake, at the start of its term.
pub struct ScriptedLeader {
    pub simulation: Simulation,
    pub inbox: Rc<RefCell<LeaderInbox>>,
    collectors: BTreeMap<(VoteKind, VoteTarget), SignatureCollector>,
    /// The last valid block.
    pub parent: Header,
    /// The round of the last proposal.
    pub round: Round,
}

impl ScriptedLeader {
    pub fn start_term() -> Result<Self, Violation> {
        Self::start_configured_term(|config| config.chain.epoch_duration_ms = EPOCH_DURATION_MS)
    }

    pub fn start_configured_term(configure: impl FnOnce(&mut Config)) -> Result<Self, Violation> {
        let mut config = create_lan_config(vec![4, 24, 24, 24, 24]);
        configure(&mut config);
        let mut simulation = start_configured_network(config)?;
        let inbox = filter_with_state(&mut simulation, |inbox: &mut LeaderInbox, packet| {
            let Content::Consensus(message) = packet.content else { return Verdict::Deliver };
            if packet.sender == BYZANTINE_NODE {
                if let Message::Proposal { proposal, .. } = message {
                    inbox.last_header = Some(proposal.header.clone());
                }
                return drop_if(inbox.is_engine_isolated);
            }
            if packet.recipient == BYZANTINE_NODE && inbox.is_engine_isolated {
                match message.clone() {
                    Message::Consensus(ConsensusMessage::Vote(vote)) => {
                        inbox.votes.push((packet.sender, vote))
                    }
                    Message::Stream(segment) => {
                        inbox
                            .forwarded
                            .transactions
                            .extend(segment.urgent.into_iter().chain(segment.transactions));
                        inbox.forwarded.barriers.extend(segment.barriers);
                    }
                    _ => {}
                }
            }
            Verdict::Deliver
        });
        simulation.run_until(3600 * SECOND, |simulation| {
            let round = inbox.borrow().last_header.as_ref().map(|header| header.round);
            round.is_some_and(|round| round.get_index() == 1)
                && get_phase(simulation).1 == Stage::Active
        })?;
        inbox.borrow_mut().is_engine_isolated = true;
        let parent = inbox.borrow().last_header.clone().unwrap();
        Ok(Self { simulation, inbox, collectors: BTreeMap::new(), round: parent.round, parent })
    }

    pub fn broadcast_message(&mut self, message: &Message) {
        let bytes = encode(message);
        for node in 1..self.simulation.get_node_count() {
            self.simulation.inject_message(BYZANTINE_NODE, node, Channel::Consensus, bytes.clone());
        }
    }

    /// The block names its own proposer as `next_leader`.
    pub fn create_child(&self, parent: &Header, round: Round, payload: SharedPayload) -> Block {
        let header = Header {
            round,
            height: parent.height.next(),
            timestamp_ms: get_wall_ms(&self.simulation),
            next_leader: parent.proposer,
            parent: QuorumCertificate::from_block(
                parent.epoch,
                parent.round,
                parent.compute_hash(),
            ),
            payload_hash: payload.compute_hash(),
            ..parent.clone()
        };
        Block { header, payload }
    }

    /// Proposes the forwarded items in the next round, in a block that cannot get a vote.
    fn propose_unvotable_block(&mut self, parent_hash: Hash) {
        let payload = SharedPayload::from(std::mem::take(&mut self.inbox.borrow_mut().forwarded));
        let Block { mut header, payload } =
            self.create_child(&self.parent, self.round.next(), payload);
        header.parent = QuorumCertificate::from_block(header.epoch, self.round, parent_hash);
        self.round = header.round;
        self.broadcast_message(&create_proposal_message(header, payload));
    }

    /// Broadcasts the certificates that the received votes complete, and returns them.
    pub fn certify_votes(&mut self) -> Vec<Certificate> {
        let certificates = self.collect_certificates();
        certificates.iter().for_each(|certificate| self.broadcast_certificate(certificate));
        certificates
    }

    pub fn broadcast_certificate(&mut self, certificate: &Certificate) {
        let message = ConsensusMessage::Certificate(certificate.clone());
        self.broadcast_message(&Message::Consensus(message));
    }

    /// Returns the certificates that the received votes complete.
    pub fn collect_certificates(&mut self) -> Vec<Certificate> {
        let validators = self.simulation.get_model().get_current().validators.clone();
        let domains = self.simulation.get_model().get_current().domains.clone();
        let votes = std::mem::take(&mut self.inbox.borrow_mut().votes);
        let mut certificates = Vec::new();
        for (node, Vote { kind, target, signature }) in votes {
            let collector = self.collectors.entry((kind, target)).or_insert_with(|| {
                SignatureCollector::new(validators.clone(), target.encode_message(kind, &domains))
            });
            let index = validators.find_identity(&self.simulation.get_identity(node)).unwrap();
            collector.add_signature(index, signature);
            if let Some(votes) = collector.try_finish(Threshold::TwoThirds) {
                certificates
                    .push(Certificate { kind, quorum: QuorumCertificate { target, votes } });
            }
        }
        certificates
    }

    /// Commits the term's last block, which reaches the voters only as a missing ancestor.
    fn commit_handover_to_self(&mut self) -> Outcome {
        let term = self.round.get_term();
        let mut blocks = Vec::new();
        for round in [term.get_first_round(), term.get_last_round()] {
            let parent = blocks.first().map_or(&self.parent, |block: &Block| &block.header);
            if round > parent.round {
                blocks.insert(0, self.create_child(parent, round, Default::default()));
            }
        }
        let last_header = blocks[0].header.clone();
        self.propose_unvotable_block(last_header.compute_hash());
        self.broadcast_message(&Message::Blocks(blocks));
        for _ in 0..20 {
            self.simulation.run_for(Duration::from_millis(3))?;
            self.certify_votes();
        }
        (self.parent, self.round) = (last_header, term.next().get_first_round());
        Ok(())
    }
}

fn sign_transfer(
    simulation: &Simulation,
    key: &SigningKey,
    (nonce, lifetime_ms): (u64, u64),
    reference: String,
) -> Transaction {
    let sender = key.get_public_key();
    let action = Action::Transfer { recipient: sender, amount: Amount(1), reference };
    let expires_at_ms = get_wall_ms(simulation) + lifetime_ms;
    TransactionBody { sender, nonce: Nonce(nonce), expires_at_ms, action }
        .sign(&simulation.get_genesis().spec.get_chain_id(), key)
}

/// Returns a payload of exactly `MAX_PAYLOAD_BYTES`.
pub fn create_full_payload(simulation: &Simulation) -> Payload {
    let key = SigningKey::from_seed(&[1; 32]);
    let transfer = sign_transfer(simulation, &key, (0, 1000), String::new());
    let free_bytes = MAX_PAYLOAD_BYTES - get_encoded_size(&Payload::default());
    let transfer_bytes = get_encoded_size(&transfer);
    let mut transactions = vec![transfer; free_bytes / transfer_bytes];
    transactions[..free_bytes % transfer_bytes].fill(sign_transfer(
        simulation,
        &key,
        (0, 1000),
        "x".into(),
    ));
    Payload { transactions, ..Payload::default() }
}

/// The leader sends `block_count` ancestors of term 1,000,000 and is then killed.
fn check_future_round_ancestors(block_count: u64) -> Outcome {
    let mut leader = ScriptedLeader::start_term()?;
    let payload = SharedPayload::from(create_full_payload(&leader.simulation));
    let mut blocks: Vec<Block> = Vec::new();
    for index in 0..block_count {
        let round = Round(Term(1_000_000).get_first_round().0 + index);
        let parent = blocks.last().map_or(&leader.parent, |block| &block.header);
        let mut block = leader.create_child(parent, round, payload.clone());
        block.header.height = leader.parent.height;
        blocks.push(block);
    }
    leader.propose_unvotable_block(blocks.last().unwrap().header.compute_hash());
    let sent_bytes = get_encoded_size(&blocks);
    for block in blocks.into_iter().rev() {
        leader.broadcast_message(&Message::Blocks(vec![block]));
    }
    let mut simulation = leader.simulation;
    simulation.run_for(SECOND / 10)?;
    simulation.inject_fault(&[BYZANTINE_NODE], Fault::Kill, INDEFINITELY)?;
    let (initial_epoch, initial_timeouts) = (get_phase(&simulation).0, count_timeouts(&simulation));
    let mut ids = Vec::new();
    for _ in 0..180 {
        ids.extend(simulation.submit_transfers(HONEST_NODE, 1));
        simulation.send_read(HONEST_NODE);
        simulation.run_for(SECOND)?;
    }
    let committed_count = count_committed(&simulation, &ids);
    let timeout_count = count_timeouts(&simulation) - initial_timeouts;
    let summary = format!(
        "in 180 s after {sent_bytes} bytes: {committed_count} of {} transfers, {} reads, \
         {} handoffs, {timeout_count} timeouts",
        ids.len(),
        simulation.count_served_reads(HONEST_NODE),
        get_phase(&simulation).0 - initial_epoch,
    );
    // A restart of the honest nodes clears their block trees.
    simulation.inject_fault(&[1, 2, 3, 4], Fault::Kill, SECOND)?;
    simulation.run_for(10 * SECOND)?;
    commit_transfers(&mut simulation, HONEST_NODE, 1)?;
    assert!(committed_count == ids.len() && timeout_count <= 3, "{summary}");
    Ok(())
}

/// The control for the next test.
#[test]
fn a_fetched_ancestor_in_a_future_term_costs_at_most_three_timeouts() -> Outcome {
    check_future_round_ancestors(1)
}

#[test]
fn fetched_ancestors_in_a_future_term_cannot_fill_the_block_tree() -> Outcome {
    check_future_round_ancestors(32)
}

#[test]
fn a_fetched_handover_does_not_give_a_leader_the_next_term() -> Outcome {
    let mut leader = ScriptedLeader::start_term()?;
    let initial_term = get_term(&leader.simulation, HONEST_NODE);
    let initial_epoch = get_phase(&leader.simulation).0;
    let initial_timeouts = count_timeouts(&leader.simulation);
    let (started_at, mut ids) = (leader.simulation.get_time(), Vec::new());
    for _ in 0..30 {
        leader.commit_handover_to_self()?;
        for index in 0..165 {
            for node in (1..5).filter(|_| index % 16 == 0) {
                ids.extend(leader.simulation.submit_transfers(node, 1));
                leader.simulation.send_read(node);
            }
            leader.propose_unvotable_block(Hash([7; 32]));
            leader.simulation.run_for(PROPOSAL_INTERVAL)?;
        }
    }
    let simulation = &leader.simulation;
    assert!(
        count_committed(simulation, &ids) > 0,
        "in {:?} and {} terms: 0 of {} transfers, {} reads, {} handoffs, {} timeouts, leader {:?}",
        simulation.get_time() - started_at,
        get_term(simulation, HONEST_NODE).0 - initial_term.0,
        ids.len(),
        simulation.count_served_reads(HONEST_NODE),
        get_phase(simulation).0 - initial_epoch,
        count_timeouts(simulation) - initial_timeouts,
        simulation.find_leader(),
    );
    Ok(())
}

#[test]
fn a_leader_that_proposes_on_unknown_parents_is_replaced_within_a_second() -> Outcome {
    let mut leader = ScriptedLeader::start_term()?;
    let (started_at, height) = (leader.simulation.get_time(), leader.parent.height);
    while leader.simulation.get_model().get_height() <= height
        && leader.simulation.get_time() < started_at + 2 * SECOND
    {
        (1..5).for_each(|node| _ = leader.simulation.submit_transfers(node, 1));
        leader.propose_unvotable_block(Hash([7; 32]));
        leader.simulation.run_for(PROPOSAL_INTERVAL)?;
    }
    let commit_gap = leader.simulation.get_time() - started_at;
    assert!(commit_gap < SECOND, "expected a commit within 1 s, found a gap of {commit_gap:?}");
    Ok(())
}

#[test]
fn fetched_handovers_get_no_vote_two_terms_ahead() -> Outcome {
    let mut leader = ScriptedLeader::start_term()?;
    let term = leader.round.get_term();
    let terms = (term.0..=term.0 + 3).map(Term);
    let mut blocks: Vec<Block> = Vec::new();
    for round in terms.flat_map(|term| [term.get_first_round(), term.get_last_round()]).skip(1) {
        let parent = blocks.first().map_or(&leader.parent, |block| &block.header);
        blocks.insert(0, leader.create_child(parent, round, Default::default()));
    }
    leader.propose_unvotable_block(blocks[0].header.compute_hash());
    leader.broadcast_message(&Message::Blocks(blocks));
    leader.simulation.run_for(PROPOSAL_INTERVAL)?;
    assert_eq!(get_term(&leader.simulation, HONEST_NODE), term);
    let inbox = leader.inbox.borrow();
    let voted_term =
        inbox.votes.iter().map(|(_, vote)| vote.target.round.get_term()).max().unwrap_or_default();
    assert!(voted_term <= term.next(), "a vote in term {voted_term}, with current term {term}");
    Ok(())
}

#[test]
fn a_second_handover_does_not_clear_the_complaint_about_the_first() -> Outcome {
    let mut leader = ScriptedLeader::start_term()?;
    let (term, schedule) = (leader.round.get_term(), build_schedule(&leader.simulation));
    assert_ne!(schedule.list_candidates(term.next(), 0)[0], leader.parent.proposer);
    let mut proposals = Vec::new();
    for round in
        [term.get_last_round(), term.next().get_first_round(), term.next().get_last_round()]
    {
        let Block { mut header, payload } =
            leader.create_child(&leader.parent, round, Default::default());
        if round == term.next().get_last_round() {
            header.next_leader = schedule.list_candidates(term.next().next(), 0)[0];
        }
        leader.parent = header.clone();
        proposals.push(create_proposal_message(header, payload));
    }
    let initial_timeouts = count_timeouts(&leader.simulation);
    proposals.iter().for_each(|proposal| leader.broadcast_message(proposal));
    for _ in 0..20 {
        leader.simulation.run_for(Duration::from_millis(3))?;
        leader.certify_votes();
    }
    leader.simulation.run_for(2 * SECOND)?;
    let actual_term = get_term(&leader.simulation, HONEST_NODE);
    assert!(
        count_timeouts(&leader.simulation) > initial_timeouts || actual_term <= term.next(),
        "the chain went from term {term} to term {actual_term} without a timeout"
    );
    Ok(())
}

#[test]
fn repeated_and_regrouped_timeout_certificates_cost_bounded_work() -> Outcome {
    check_repeated_justification(|_, _| {})?;
    // With one group for each signer, the signature is the same and the certificate is not equal.
    check_repeated_justification(|simulation, timeout| {
        let validators = &simulation.get_model().get_current().validators;
        let split_group = |(round, signers): &(Round, Signers)| {
            let (round, indices) = (*round, signers.list(validators).unwrap());
            indices.into_iter().map(move |index| (round, [index].into_iter().collect()))
        };
        timeout.groups = timeout.groups.iter().flat_map(split_group).collect();
    })
}

/// All validators sign the certificate, so it is valid and differs from the one that the victim has.
#[test]
fn a_repeated_timeout_certificate_with_other_signers_costs_bounded_work() -> Outcome {
    check_repeated_justification(|simulation, timeout| {
        let (domains, round) =
            (&simulation.get_model().get_current().domains, timeout.get_lock_round());
        let message = encode_timeout_message(domains, timeout.term, round);
        let votes = sign_with_nodes(simulation, simulation.get_node_count(), &message);
        (timeout.groups, timeout.signature) = (vec![(round, votes.signers)], votes.signature);
    })
}

fn check_repeated_justification(edit: fn(&Simulation, &mut TimeoutCertificate)) -> Outcome {
    const VALIDATOR_COUNT: usize = 16;
    /// What the network lets one validator have in the replica's mailbox.
    const MAILBOX_BYTES: usize = 4 << 20;
    let mut simulation = start_configured_network(create_lan_config(vec![1; VALIDATOR_COUNT]))?;
    simulation.run_for(SECOND)?;
    let (leader, term) = (simulation.find_leader().unwrap(), get_term(&simulation, 0));
    type Capture = Option<(NodeIndex, NodeIndex, Certificates)>;
    let capture = filter_with_state(&mut simulation, move |capture: &mut Capture, packet| {
        if let Some(ConsensusMessage::Certificates(set)) = packet.content.get_consensus_message()
            && set.timeout.as_ref().is_some_and(|timeout| timeout.term == term)
        {
            capture.get_or_insert((packet.sender, packet.recipient, (**set).clone()));
        }
        // Without proposals, no standby takes over and the next term keeps waiting for its first.
        drop_if(matches!(packet.content, Content::Consensus(Message::Proposal { .. })))
    });
    simulation.inject_fault(&[leader], Fault::Kill, INDEFINITELY)?;
    simulation.run_until(TIMEOUT, |_| capture.borrow().is_some())?;
    let (sender, next_leader, Certificates { highest, timeout, .. }) = capture.take().unwrap();
    let validators = simulation.get_model().get_current().validators.clone();
    let mut timeout = timeout.unwrap();
    edit(&simulation, &mut timeout);
    let target = *highest.get_target();
    let header = Header {
        round: term.next().get_first_round(),
        proposer: validators.find_identity(&simulation.get_identity(sender)).unwrap(),
        parent: QuorumCertificate::from_block(target.epoch, target.round, target.block_hash),
        payload_hash: Payload::default().compute_hash(),
        ..Header::default()
    };
    let mut message = create_proposal_message(header, Default::default());
    if let Message::Proposal { proposal, .. } = &mut message {
        proposal.justification = Some(Box::new(Justification { timeout, parent: highest }));
    }
    let victim = (0..).find(|node| ![leader, sender, next_leader].contains(node)).unwrap();
    let bytes = encode(&message);
    let message_count = MAILBOX_BYTES / bytes.len();
    simulation.take_usage(victim);
    for _ in 0..message_count {
        simulation.inject_message(sender, victim, Channel::Consensus, bytes.clone());
    }
    simulation.run_for(SECOND / 50)?;
    let pairing_count = simulation.take_usage(victim).unwrap().peak_replica_step_work.pairing_count;
    assert!(
        pairing_count < 100,
        "{message_count} proposals cost {pairing_count} pairings in one replica step"
    );
    Ok(())
}

/// Proposes a block of 16 key rotations, and returns its vote target and their ids.
fn propose_invalid_key_proofs(leader: &mut ScriptedLeader) -> (VoteTarget, Vec<TransactionId>) {
    // The proofs are valid only for another owner.
    let keys = leader.simulation.prove_keys(HONEST_NODE, 1);
    let sign_rotation = |nonce| {
        let key = leader.simulation.get_owner_key(BYZANTINE_NODE);
        let action = Action::RotateKeys { keys: keys.clone() };
        admission::sign_action(&leader.simulation, key, (nonce, 60_000), action)
    };
    let rotations: Vec<_> = (0..16).map(sign_rotation).collect();
    let ids: Vec<_> = rotations.iter().map(VerifiedTransaction::get_id).collect();
    let transactions = rotations.into_iter().map(VerifiedTransaction::into_transaction).collect();
    let payload = SharedPayload::from(Payload { transactions, ..Payload::default() });
    let block = leader.create_child(&leader.parent, leader.round.next(), payload);
    let target = block.header.compute_vote_target();
    leader.broadcast_message(&create_proposal_message(block.header, block.payload));
    (target, ids)
}

/// Each proof takes about 1 ms of every executor, so an honest leader proposes at most four.
#[test]
fn a_byzantine_leader_cannot_commit_more_than_four_invalid_key_proofs_in_a_block() {
    let mut leader = ScriptedLeader::start_term().unwrap();
    let (_, ids) = propose_invalid_key_proofs(&mut leader);
    for _ in 0..100 {
        leader.simulation.run_for(Duration::from_millis(3)).unwrap();
        leader.certify_votes();
    }
    let proof_count = count_committed(&leader.simulation, &ids);
    assert!(proof_count <= 4, "one block has executed {proof_count} invalid key proofs");
}

/// The test signs the prepare votes, as the validators of a release without the limit did.
#[test]
fn a_prepared_block_with_16_key_proofs_commits_after_a_restart_and_replays() -> Outcome {
    let mut leader = ScriptedLeader::start_term()?;
    let (target, ids) = propose_invalid_key_proofs(&mut leader);
    leader.simulation.run_for(PROPOSAL_INTERVAL)?;
    let (kind, nodes) = (VoteKind::Prepare, list_nodes(&leader.simulation));
    let message = target.encode_message(kind, &leader.simulation.get_model().get_current().domains);
    for &node in &nodes {
        let keys = &leader.simulation.get_keyring(node).0[0];
        let signature = keys.expose_consensus_key().sign(&message);
        leader.inbox.borrow_mut().votes.push((node, Vote { kind, target, signature }));
    }
    leader.certify_votes();
    let simulation = &mut leader.simulation;
    simulation.run_for(PROPOSAL_INTERVAL)?;
    assert_eq!(count_committed(simulation, &ids), 0);
    for _ in 0..2 {
        simulation.inject_fault(&nodes, Fault::Kill, SECOND)?;
        leader.inbox.borrow_mut().is_engine_isolated = false;
        simulation.run_until(TIMEOUT, are_all_nodes_current)?;
        commit_transfers(simulation, HONEST_NODE, 1)?;
        assert_eq!(count_committed(simulation, &ids), ids.len());
    }
    Ok(())
}
