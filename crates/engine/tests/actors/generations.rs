//! What a node does when a peer is in another generation.

use std::sync::Arc;
use std::time::Duration;

use handoff_engine::*;
use handoff_ledger::testing::{TestChain, build_transfer, derive_keys};
use handoff_storage::{MemoryDisk, Storage};
use handoff_types::*;

use crate::fixture::*;

/// The seed of a peer without stake.
const OBSERVER: u64 = 7;

struct Node {
    engine: Engine,
    disk: MemoryDisk,
    host: RecordingHost,
}

impl Node {
    /// Starts a node that has executed all of `chain`.
    fn start(chain: &TestChain) -> Self {
        Self::start_on(chain, build_disk(chain, chain.history.len()))
    }

    fn start_on(chain: &TestChain, disk: MemoryDisk) -> Self {
        let peers = (0..=OBSERVER).map(get_identity).collect();
        let host = RecordingHost { peers, ..RecordingHost::default() };
        let mut node = Self { engine: start_engine(chain, &disk).unwrap(), disk, host };
        node.run_tick().unwrap();
        node
    }

    /// Polls the replica after 100 ms, and runs the journal writer and the executor until they are idle.
    fn run_tick(&mut self) -> Result<(), EngineError> {
        let Self { engine: Engine { actors, .. }, host, .. } = self;
        host.elapsed += Duration::from_millis(100);
        actors.replica.poll(host)?;
        let is_local = |input: &mut Input| {
            matches!(input, Input::Journal(_) | Input::Executor(_) | Input::Replica(_))
        };
        loop {
            let inputs = Vec::from_iter(host.inputs.extract_if(.., is_local));
            if inputs.is_empty() {
                return Ok(());
            }
            for input in inputs {
                match input {
                    Input::Journal(input) => actors.journal.handle_input(input, host)?,
                    Input::Executor(input) => actors.executor.handle_input(input, host)?,
                    Input::Replica(input) => actors.replica.handle_input(input, host)?,
                    _ => unreachable!("only local inputs were extracted"),
                }
            }
            actors.journal.poll(host)?;
        }
    }

    fn deliver_input(&mut self, input: ReplicaInput) -> Result<(), EngineError> {
        self.engine.actors.replica.handle_input(input, &mut self.host)?;
        self.run_tick()
    }

    fn deliver_message(&mut self, sender: u64, message: &Message) -> Result<(), EngineError> {
        let (peer, bytes) = (Peer::new([get_identity(sender)]), encode(message).into());
        self.deliver_input(ReplicaInput::Message { peer, bytes })
    }

    /// Announces the generation of `proof`, waits for the request, and sends `proof`.
    fn deliver_proof(&mut self, sender: u64, proof: &GenerationProof) -> Result<(), EngineError> {
        self.deliver_message(
            sender,
            &Message::Generation { number: proof.lineage.get_number(), trusted_hash: None },
        )?;
        (0..=OBSERVER).try_for_each(|_| self.run_tick())?;
        self.deliver_message(sender, &Message::GenerationProof(Box::new(proof.clone())))
    }

    fn get_status(&self) -> &ReplicaStatus {
        self.host.status.as_ref().unwrap()
    }
}

fn get_identity(seed: u64) -> PublicKey {
    derive_keys(seed).public.identity_key
}

/// Builds the history that keeps the first transfer, and has `handoff_count` handoffs since.
fn build_recovered_chain(handoff_count: usize) -> TestChain {
    let mut chain = build_chain(&[1]);
    chain.commit_generation(5);
    (0..handoff_count).for_each(|_| chain.finish_epoch());
    chain.commit_block(Vec::new(), None);
    chain
}

/// Builds the history with a second transfer, which the recovery discards.
fn build_discarded_chain(handoff_count: usize) -> TestChain {
    let mut chain = build_chain(&[1, 2]);
    // The two histories share only the group key of epoch 0.
    chain.dkg_seed = 2;
    (0..handoff_count).for_each(|_| chain.finish_epoch());
    chain
}

/// Builds the proof of a node on `chain`, whose last block has `signer_count` votes.
fn build_proof(chain: &TestChain, signer_count: u64) -> GenerationProof {
    let certificate = certify_last_block(chain, signer_count).proof.get_commit().0;
    GenerationProof::new(&chain.ledger.get_view().lineage, &chain.ledger, certificate, 0)
}

#[test]
fn a_node_on_a_discarded_history_stops_beside_one_honest_peer() {
    for (discarded_count, recovered_count) in [(0, 0), (0, 2), (1, 1), (2, 3), (3, 1)] {
        let discarded = build_discarded_chain(discarded_count);
        let mut node = Node::start(&discarded);
        let proof = build_proof(&build_recovered_chain(recovered_count), 3);
        let error = node.deliver_proof(OBSERVER, &proof).unwrap_err();
        assert!(
            error.to_string().contains("generation 5, which shares only its first 1 entries"),
            "{error}"
        );
        assert_eq!(node.engine.storage.history.get_stored_size(), 2, "a proof deletes nothing");
        assert_stopped(Err(error), &discarded, &node.disk);
    }
}

/// The node has never seen the key of the second recovery's branch.
#[test]
fn a_node_of_an_earlier_recovery_stops_beside_one_peer_of_a_recovery_from_later_backups() {
    let mut chain = build_discarded_chain(2);
    chain.commit_generation(9);
    chain.finish_epoch();
    chain.commit_block(Vec::new(), None);
    let (lineage, certificate) =
        (&chain.ledger.get_view().lineage, certify_last_block(&chain, 3).proof.get_commit().0);
    let [short_proof, proof] = [0, 5]
        .map(|number| GenerationProof::new(lineage, &chain.ledger, certificate.clone(), number));
    for handoff_count in [0, 1, 4] {
        let mut node = Node::start(&build_recovered_chain(handoff_count));
        node.deliver_proof(OBSERVER, &short_proof).unwrap();
        let error = node.deliver_proof(OBSERVER, &proof).unwrap_err();
        assert!(error.to_string().contains("generation 9"), "{error}");
    }
}

/// Both recoveries branch after the first handoff, and the key of epoch 0 has expired.
#[test]
fn only_the_key_of_the_first_differing_handoff_must_be_trusted() {
    let [own, other] = [5, 9].map(|number| {
        let mut chain = build_discarded_chain(1);
        chain.time_ms += chain.ledger.get_parameters().trusting_period_ms;
        chain.commit_generation(number);
        chain.dkg_seed = number;
        (0..number / 4).for_each(|_| chain.finish_epoch());
        chain.commit_block(Vec::new(), None);
        chain
    });
    let certificate = certify_last_block(&other, 3).proof.get_commit().0;
    let proof =
        GenerationProof::new(&other.ledger.get_view().lineage, &other.ledger, certificate, 5);
    assert_eq!(proof.recovery_proof.as_ref().unwrap().find_signing_epoch(), Some(Epoch(0)));
    let lineage = proof.verify_lineage(&own.ledger, own.time_ms);
    assert_eq!(lineage.map(|lineage| lineage.get_number()), Some(9));
}

#[test]
fn a_node_at_the_branch_follows_the_generation_and_refuses_the_discarded_blocks() {
    let (common, recovered) = (build_chain(&[1]), build_recovered_chain(0));
    let mut node = Node::start(&common);
    let mut page = certify_last_block(&recovered, 3);
    page.blocks.insert(0, recovered.history[1].0.clone());
    node.deliver_input(ReplicaInput::Blocks(Box::new(page.clone()))).unwrap();
    assert_eq!(node.get_status().head.height, Height(1));

    node.deliver_proof(OBSERVER, &build_proof(&recovered, 3)).unwrap();
    node.disk.crash(0);
    let mut node = Node::start_on(&common, node.disk);
    assert_eq!(node.get_status().lineage.get_number(), 5);
    let discarded_page = certify_last_block(&build_discarded_chain(0), 3);
    node.deliver_input(ReplicaInput::Blocks(Box::new(discarded_page))).unwrap();
    assert_eq!(node.get_status().head.height, Height(1));
    node.deliver_input(ReplicaInput::Blocks(Box::new(page))).unwrap();
    assert_eq!(node.get_status().head, recovered.ledger.get_head());
}

#[test]
fn a_discarded_page_of_the_branch_epoch_does_not_stop_a_recovered_node() {
    let mut node = Node::start(&build_recovered_chain(0));
    let page = certify_last_block(&build_chain(&[1, 2, 3, 4]), 3);
    node.deliver_input(ReplicaInput::Blocks(Box::new(page))).unwrap();
    assert_eq!(node.get_status().head.height, Height(3));
}

#[test]
fn a_generation_without_signatures_needs_more_than_a_third_of_the_stake() {
    let mut node = Node::start(&build_discarded_chain(0));
    let proof = build_proof(&build_recovered_chain(0), 2);
    for sender in [OBSERVER, OBSERVER - 1, 0, 0] {
        node.deliver_proof(sender, &proof).unwrap();
    }
    assert_eq!(node.get_status().lineage.get_number(), 0);
    node.deliver_proof(1, &proof).unwrap_err();
}

#[test]
fn the_signatures_of_one_generation_prove_no_other() {
    let recovered = build_recovered_chain(1);
    let mut proof = build_proof(&recovered, 3);
    let mut generation = proof.lineage.get_generations()[0].clone();
    generation.number += 1;
    proof.lineage = vec![generation].try_into().unwrap();
    for handoff_count in [0, 1] {
        Node::start(&build_discarded_chain(handoff_count)).deliver_proof(0, &proof).unwrap();
    }
}

#[test]
fn an_unrequested_proof_is_not_verified() {
    let proof = Box::new(build_proof(&build_recovered_chain(1), 3));
    let mut node = Node::start(&build_discarded_chain(0));
    node.deliver_message(OBSERVER, &Message::GenerationProof(proof)).unwrap();
}

#[test]
fn a_key_proves_no_generation_after_its_trusting_period() {
    let mut discarded = build_discarded_chain(1);
    let trusting_period_ms = discarded.ledger.get_parameters().trusting_period_ms;
    discarded.time_ms += trusting_period_ms;
    discarded.commit_action(5, build_transfer(6, 1));
    let mut node = Node::start(&discarded);
    let elapsed_ms = discarded.time_ms - discarded.genesis.spec.created_at_ms;
    node.host.elapsed = Duration::from_millis(elapsed_ms);
    let proof = build_proof(&build_recovered_chain(1), 3);
    node.deliver_proof(0, &proof).unwrap();
    node.deliver_proof(1, &proof).unwrap_err();
}

#[test]
fn the_trusted_hash_of_the_recovered_chain_stops_a_node_whose_trust_has_expired() {
    let (discarded, recovered) = (build_discarded_chain(3), build_recovered_chain(2));
    let get_statement_hash = |chain: &TestChain| {
        chain
            .ledger
            .get_epoch_summary(Epoch(1))
            .unwrap()
            .handoff
            .as_ref()
            .unwrap()
            .statement
            .compute_hash()
    };
    let mut proof = build_proof(&recovered, 3);
    proof.add_trusted_statement(&recovered.ledger, get_statement_hash(&recovered));
    for (trusted_chain, expected_stop) in [(&discarded, false), (&recovered, true)] {
        let trusted_hash = Some(get_statement_hash(trusted_chain).into());
        let mut node = Node::start(&discarded);
        let options = Options { trusted_hash, ..Options::default() };
        node.disk.crash(0);
        node.engine = start_configured_engine(&discarded, &node.disk, options).unwrap();
        let trusting_period_ms = discarded.ledger.get_parameters().trusting_period_ms;
        node.host.elapsed = Duration::from_millis(2 * trusting_period_ms);
        assert_eq!(node.deliver_proof(OBSERVER, &proof).is_err(), expected_stop);
    }
}

#[test]
fn a_recovered_node_announces_its_generation_and_proves_it_on_request() {
    let mut node = Node::start(&build_recovered_chain(2));
    node.deliver_message(OBSERVER, &Message::Generation { number: 0, trusted_hash: None }).unwrap();
    let messages = Vec::from_iter(node.host.messages.iter().filter_map(|bytes| decode(bytes).ok()));
    let is_announcement =
        |message: &&Message| matches!(message, Message::Generation { number: 5, .. });
    assert_eq!(messages.iter().filter(is_announcement).count(), 1);
    let Some(Message::GenerationProof(proof)) =
        messages.iter().find(|message| matches!(message, Message::GenerationProof(_)))
    else {
        panic!("expected a proof");
    };
    Node::start(&build_discarded_chain(3)).deliver_proof(OBSERVER, proof).unwrap_err();
}

/// A node that installed such a state could not tell it from one of the discarded history.
#[test]
fn no_checkpoint_is_signed_between_the_branch_and_the_commit_of_its_generation() {
    let mut chain = build_chain(&[1]);
    let (generation, disk) = (chain.build_generation(5), build_disk(&chain, 1));
    let lineage = Lineage::try_from(vec![generation.clone()]).unwrap();
    Storage::open(Arc::new(disk.clone())).unwrap().0.write_lineage(&lineage).unwrap();
    let mut node = Node::start_on(&chain, disk);
    let recover = ReconfigurationCommand::Recover(Arc::new(generation));
    for command in [None, Some(recover)] {
        let has_generation = command.is_some();
        chain.time_ms += chain.ledger.get_parameters().checkpoint_interval_ms;
        assert!(chain.commit_block(Vec::new(), command).checkpoint.is_some());
        let page = certify_in_lineage(&chain, 3, &lineage);
        node.deliver_input(ReplicaInput::Blocks(Box::new(page))).unwrap();
        assert_eq!(node.get_status().head, chain.ledger.get_head());
        let is_snapshot = |input: &Input| {
            matches!(input, Input::Keys(KeysInput::Snapshot(_) | KeysInput::InitialState(_)))
        };
        assert_eq!(node.host.inputs.iter().any(is_snapshot), has_generation);
    }
}

/// The node receives the same bytes as if no recovery had happened, but its nonce cannot commit.
#[test]
fn an_empty_node_that_copies_a_discarded_history_stays_unconfirmed_across_restarts() {
    let discarded = build_chain(&[1]);
    let mut node = Node::start_on(&discarded, MemoryDisk::new());
    node.deliver_input(ReplicaInput::Blocks(Box::new(certify_last_block(&discarded, 3)))).unwrap();
    node.engine.storage.journal.sync().unwrap();
    node.disk.crash(0);
    let node = Node::start_on(&discarded, node.disk);
    assert_eq!(node.get_status().head.height, Height(1));
    assert!(node.get_status().is_history_unconfirmed);
    assert!(!Node::start(&discarded).get_status().is_history_unconfirmed);
}
