//! A leader alters one of its proposals, and no other validator votes for the result.
//!
//! Each test waits for a proposal with certain content, so none depends on the timing of a seed.
//! Each also runs a control, in which the proposal differs only by its timestamp and gets a vote.

use std::collections::BTreeMap;
use std::sync::Arc;

use handoff_consensus::Proposal;
use handoff_engine::{Delivery, Message};
use handoff_types::ReconfigurationCommand as Command;
use handoff_types::*;

use crate::{Outcome, *};

const VALIDATOR_COUNT: usize = 4;

/// What the network has carried so far.
#[derive(Default)]
struct Capture {
    blocks: BTreeMap<Hash, Block>,
    prepare_certificates: BTreeMap<Hash, Certificate>,
    /// The selected proposal and its sender, whose proposals are dropped from then on.
    selected: Option<(NodeIndex, Proposal, SharedPayload)>,
    prepare_votes: Vec<(NodeIndex, Hash)>,
    drops_commit_votes: bool,
}

impl Capture {
    /// Returns the first command of `epoch` that satisfies `predicate`.
    fn find_command(&self, epoch: Epoch, predicate: fn(&Command) -> bool) -> Command {
        let blocks = self.blocks.values().filter(|block| block.header.epoch == epoch);
        let mut commands = blocks.filter_map(|block| block.payload.command.as_ref());
        commands.find(|command| predicate(command)).unwrap().clone()
    }
}

/// The selected proposal, which a test edits.
struct Forgery<'a> {
    simulation: &'a Simulation,
    capture: &'a Capture,
    proposal: &'a mut Proposal,
    payload: &'a mut Payload,
}

impl Forgery<'_> {
    fn get_session(&self) -> &KeySession {
        self.simulation.get_model().get_current().next_session.as_ref().unwrap()
    }

    fn get_ready_transcript_mut(&mut self) -> &mut ReadyTranscript {
        let Some(Command::ReadyTranscript(ready)) = &mut self.payload.command else {
            panic!("expected a transcript in the selected proposal")
        };
        Arc::make_mut(ready)
    }

    fn get_transcript_hash(&self) -> Hash {
        let ready = self.payload.command.as_ref().and_then(Command::get_ready_transcript);
        ready.unwrap().certified.transcript.get_hash()
    }
}

struct Scenario {
    config: Config,
    prepare: fn(&mut Simulation, &RefCell<Capture>) -> Outcome,
    is_selected: fn(&Proposal, &Payload) -> bool,
}

impl Scenario {
    fn new(is_selected: fn(&Proposal, &Payload) -> bool) -> Self {
        let mut config = Config::new(1, vec![100; VALIDATOR_COUNT]);
        // Links within a region keep their order, and no handover falls into a run.
        config.regions = Some("region,a\na,2".parse().unwrap());
        config.chain.leader_term_rounds = Parameters::default().leader_term_rounds;
        Self { config, prepare: |_, _| Ok(()), is_selected }
    }

    fn check_rejection(&self, forge: impl FnOnce(&mut Forgery)) -> Outcome {
        assert_ne!(self.count_votes(|_| {})?, 0, "expected a vote for the valid proposal");
        assert_eq!(self.count_votes(forge)?, 0, "expected no vote for the forged proposal");
        Ok(())
    }

    /// Replaces the selected proposal, and counts the other validators' votes for the replacement.
    fn count_votes(&self, forge: impl FnOnce(&mut Forgery)) -> Result<usize, Violation> {
        let mut simulation = Simulation::new(self.config.clone())?;
        let is_selected = self.is_selected;
        let capture = filter_with_state(&mut simulation, move |capture, packet| {
            capture_packet(capture, packet, is_selected)
        });
        (self.prepare)(&mut simulation, &capture)?;
        simulation.run_until(TIMEOUT, |_| capture.borrow().selected.is_some())?;
        let (leader, mut proposal, mut payload) = capture.borrow().selected.clone().unwrap();
        payload.edit_payload(|payload| {
            let (simulation, capture) = (&simulation, &*capture.borrow());
            forge(&mut Forgery { simulation, capture, proposal: &mut proposal, payload });
        });
        proposal.header.timestamp_ms += 1;
        proposal.header.payload_hash = payload.compute_hash();
        let block_hash = proposal.header.compute_hash();
        let (proposal, payload) = (Box::new(proposal), Delivery::Inline(payload));
        let bytes = encode(&Message::Proposal { proposal, payload });
        simulation.make_byzantine(leader, &[], 0);
        for node in (0..VALIDATOR_COUNT).filter(|node| *node != leader) {
            simulation.inject_message(leader, node, Channel::Consensus, bytes.clone());
        }
        simulation.run_for(SECOND)?;
        let votes = &capture.borrow().prepare_votes;
        Ok(votes.iter().filter(|(voter, hash)| *voter != leader && *hash == block_hash).count())
    }
}

fn capture_packet(
    capture: &mut Capture,
    packet: &Packet,
    is_selected: fn(&Proposal, &Payload) -> bool,
) -> Verdict {
    for certificate in list_certificates(packet.content) {
        if certificate.kind == VoteKind::Prepare {
            let hash = certificate.get_target().block_hash;
            capture.prepare_certificates.insert(hash, certificate.clone());
        }
    }
    match find_votes(packet) {
        Some((VoteKind::Commit, _)) => return drop_if(capture.drops_commit_votes),
        Some((_, target)) => capture.prepare_votes.push((packet.sender, target.block_hash)),
        None => {}
    }
    let Content::Consensus(Message::Proposal { proposal, payload }) = packet.content else {
        return Verdict::Deliver;
    };
    if let (None, Delivery::Inline(payload)) = (&capture.selected, payload) {
        let block = Block { header: proposal.header.clone(), payload: payload.clone() };
        let is_new = capture.blocks.insert(block.header.compute_hash(), block).is_none();
        if is_new && is_selected(proposal, payload) {
            capture.selected = Some((packet.sender, (**proposal).clone(), payload.clone()));
        }
    }
    drop_if(capture.selected.as_ref().is_some_and(|(leader, ..)| *leader == packet.sender))
}

fn is_transcript(command: &Command) -> bool {
    matches!(command, Command::ReadyTranscript(_))
}

fn is_switch(command: &Command) -> bool {
    matches!(command, Command::Switch(_))
}

/// Selects the transcript of the second handoff, so that a forgery can replay the first one.
fn create_transcript_scenario() -> Scenario {
    Scenario::new(|proposal, payload| {
        proposal.header.epoch == Epoch(1) && payload.command.as_ref().is_some_and(is_transcript)
    })
}

#[test]
fn a_transcript_with_attestations_of_a_quarter_of_the_stake_gets_no_vote() -> Outcome {
    create_transcript_scenario().check_rejection(|forgery| {
        let hash = forgery.get_transcript_hash();
        let message = forgery.get_session().encode_attestation_message(&hash);
        forgery.get_ready_transcript_mut().certified.attestations =
            sign_with_nodes(forgery.simulation, 1, &message);
    })
}

#[test]
fn a_transcript_with_the_readiness_of_half_of_the_stake_gets_no_vote() -> Outcome {
    create_transcript_scenario().check_rejection(|forgery| {
        let message = forgery.get_session().encode_ready_message(&forgery.get_transcript_hash());
        forgery.get_ready_transcript_mut().readiness =
            sign_with_nodes(forgery.simulation, 2, &message);
    })
}

#[test]
fn a_transcript_in_the_command_without_readiness_gets_no_vote() -> Outcome {
    create_transcript_scenario().check_rejection(|forgery| {
        let certified = forgery.get_ready_transcript_mut().certified.clone();
        forgery.payload.command = Some(Command::Transcript(Arc::new(certified)));
    })
}

#[test]
fn the_transcript_of_the_previous_session_gets_no_vote() -> Outcome {
    create_transcript_scenario().check_rejection(|forgery| {
        forgery.payload.command = Some(forgery.capture.find_command(Epoch(0), is_transcript));
        forgery.get_ready_transcript_mut().certified.session_id = forgery.get_session().session_id;
    })
}

#[test]
fn a_switch_before_the_transcript_gets_no_vote() -> Outcome {
    create_transcript_scenario().check_rejection(|forgery| {
        forgery.payload.command = Some(forgery.capture.find_command(Epoch(0), is_switch));
    })
}

#[test]
fn a_switch_with_the_endorsement_of_the_previous_handoff_gets_no_vote() -> Outcome {
    let scenario = Scenario::new(|proposal, payload| {
        proposal.header.epoch == Epoch(1) && payload.command.as_ref().is_some_and(is_switch)
    });
    scenario.check_rejection(|forgery| {
        let previous = forgery.capture.find_command(Epoch(0), is_switch);
        if let (Some(Command::Switch(switch)), Command::Switch(previous)) =
            (&mut forgery.payload.command, previous)
        {
            Arc::make_mut(switch).handoff.signature = previous.handoff.signature;
        }
    })
}

#[test]
fn an_activation_with_the_confirmations_of_three_quarters_of_the_stake_gets_no_vote() -> Outcome {
    let mut scenario =
        Scenario::new(|_, payload| matches!(payload.command, Some(Command::Activation(_))));
    scenario.config.protocol_version = OLD_VERSION;
    scenario.prepare = |simulation, _| {
        simulation.install_program(&list_nodes(simulation), NEW_VERSION, Duration::ZERO)
    };
    scenario.check_rejection(|forgery| {
        let hash = forgery.get_transcript_hash();
        let message = forgery.get_session().encode_confirmation_message(&hash, NEW_VERSION);
        let confirmations = sign_with_nodes(forgery.simulation, 3, &message);
        if let Some(Command::Activation(activation)) = &mut forgery.payload.command {
            Arc::make_mut(activation).confirmations = confirmations;
        }
    })
}

#[test]
fn a_placement_with_the_signatures_of_other_reporters_gets_no_vote() -> Outcome {
    let mut scenario =
        Scenario::new(|_, payload| matches!(payload.command, Some(Command::Placement(_))));
    scenario.config.regions = Some("region,east,west\neast,2,60\nwest,60,2".parse().unwrap());
    scenario.config.chain.epoch_duration_ms = Parameters::default().epoch_duration_ms;
    scenario.check_rejection(|forgery| {
        if let Some(Command::Placement(placement)) = &mut forgery.payload.command {
            let mut reports = placement.reports.clone();
            (reports[0].reporter, reports[1].reporter) = (reports[1].reporter, reports[0].reporter);
            reports.swap(0, 1);
            let state = &forgery.simulation.get_status(0).unwrap().view;
            *placement = Arc::new(Placement::new(state, reports));
        }
    })
}

#[test]
fn a_transaction_with_an_invalid_signature_gets_no_vote() -> Outcome {
    let scenario = Scenario::new(|proposal, payload| {
        proposal.header.height > Height(4) && !payload.transactions.is_empty()
    });
    scenario.check_rejection(|forgery| forgery.payload.transactions[0].body.nonce.0 += 1 << 32)
}

/// Without commit votes, the lock rises above uncommitted blocks until the term times out.
#[test]
fn a_block_after_a_timeout_gets_no_vote_if_its_parent_is_below_the_lock() -> Outcome {
    let mut scenario = Scenario::new(|proposal, _| {
        proposal.justification.is_some() && proposal.header.height > Height(8)
    });
    scenario.config.chain.epoch_duration_ms = Parameters::default().epoch_duration_ms;
    scenario.prepare = |simulation, capture| {
        wait_for_blocks(simulation, 8)?;
        capture.borrow_mut().drops_commit_votes = true;
        Ok(())
    };
    scenario.check_rejection(|forgery| {
        let Proposal { header, justification, certificates, .. } = forgery.proposal;
        let justification = justification.as_mut().unwrap();
        let lock_round = justification.timeout.get_lock_round();
        let all_certificates = forgery.capture.prepare_certificates.values();
        let older = all_certificates.filter(|certificate| certificate.get_round() < lock_round);
        justification.parent = older.max_by_key(|older| older.get_round()).unwrap().clone();
        let VoteTarget { epoch, round, block_hash, .. } = *justification.parent.get_target();
        header.parent = QuorumCertificate::from_block(epoch, round, block_hash);
        header.height = forgery.capture.blocks[&block_hash].header.height.next();
        certificates.clear();
    })
}
