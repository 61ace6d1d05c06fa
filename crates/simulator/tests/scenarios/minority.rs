//! 30% of stake in five regions withholds messages selectively.

use handoff_consensus::Routing;
use handoff_engine::Message;
use handoff_types::{Header, ValidatorIndex};

use crate::*;

const VALIDATOR_COUNT: usize = 20;
const MINORITY_COUNT: usize = 6;
const MAX_P99: Duration = Duration::from_millis(1500);

/// A network under load, early in a term, with the newest proposal's header and routing.
struct Network {
    simulation: Simulation,
    header: Header,
    routing: Routing,
}

/// Extends `nodes` to 30% of stake, with none of `excluded_nodes`.
fn select_minority(nodes: &[NodeIndex], excluded_nodes: &[NodeIndex]) -> Vec<NodeIndex> {
    let is_free = |node: &_| !nodes.contains(node) && !excluded_nodes.contains(node);
    let others = (0..VALIDATOR_COUNT).rev().filter(is_free);
    nodes.iter().copied().chain(others).take(MINORITY_COUNT).collect()
}

impl Network {
    fn start_term(seed: u64) -> Result<Self, Violation> {
        let mut config = Config::with_default_parameters(seed, vec![1; VALIDATOR_COUNT]);
        config.regions = Some(Regions::load_benchmark());
        config.chain.name = Some(format!("minority-{seed}"));
        let mut simulation = start_configured_network(config)?;
        let newest =
            filter_with_state(&mut simulation, |newest: &mut (Header, Routing), packet| {
                if let Content::Consensus(Message::Proposal { proposal, .. }) = packet.content
                    && proposal.header.round > newest.0.round
                {
                    *newest = (proposal.header.clone(), proposal.routing.clone());
                }
                Verdict::Deliver
            });
        simulation.run_for(5 * SECOND)?;
        let term = newest.borrow().0.round.get_term();
        simulation.run_until(TIMEOUT, |_| newest.borrow().0.round.get_term() > term)?;
        simulation.start_probes(&list_nodes(&simulation), SECOND / 100);
        simulation.run_for(SECOND)?;
        let (header, routing) = newest.take();
        Ok(Self { simulation, header, routing })
    }

    fn find_nodes(&self, indices: impl IntoIterator<Item = ValidatorIndex>) -> Vec<NodeIndex> {
        indices.into_iter().map(|index| self.simulation.find_node(index).unwrap()).collect()
    }

    fn list_nodes_with_roles(&self) -> Vec<NodeIndex> {
        let proposers = self.routing.standbys.iter().copied().chain([self.header.proposer]);
        self.find_nodes(proposers.chain(self.routing.iter_aggregators()))
    }

    /// `proposers` are Byzantine, and the blocks of the last one reach half of the honest validators.
    /// The Byzantine stake withholds its votes, complaints and timeouts.
    fn check_split(mut self, proposers: &[ValidatorIndex]) -> Outcome {
        let (term, splitter) = (self.header.round.get_term(), *proposers.last().unwrap());
        let proposers = self.find_nodes(proposers.iter().copied());
        let byzantine_nodes = select_minority(&proposers, &self.list_nodes_with_roles());
        let standbys = self.find_nodes(self.routing.standbys.clone());
        let mut informed_nodes = list_nodes(&self.simulation);
        informed_nodes.retain(|node| !byzantine_nodes.contains(node) && !standbys.contains(node));
        informed_nodes.truncate((VALIDATOR_COUNT - MINORITY_COUNT) / 2);
        let silent_nodes = byzantine_nodes.clone();
        self.simulation.set_filter(move |packet| {
            drop_if(match packet.content {
                Content::Consensus(Message::Proposal { proposal, .. }) => {
                    (proposal.header.round.get_term(), proposal.header.proposer) == (term, splitter)
                        && !informed_nodes.contains(&packet.recipient)
                }
                _ if !silent_nodes.contains(&packet.sender) => false,
                Content::Consensus(Message::Consensus(
                    ConsensusMessage::Complaint(_) | ConsensusMessage::Timeout(_),
                )) => true,
                _ => find_votes(packet).is_some_and(|(_, target)| target.round.get_term() == term),
            })
        });
        self.check_latency(&byzantine_nodes, 4 * SECOND)
    }

    fn check_latency(mut self, byzantine_nodes: &[NodeIndex], duration: Duration) -> Outcome {
        let mut nodes = list_nodes(&self.simulation);
        nodes.retain(|node| !byzantine_nodes.contains(node));
        self.simulation.start_probes(&nodes, SECOND / 100);
        self.simulation.run_for(duration)?;
        let summary = self.simulation.finish_probes(TIMEOUT)?;
        println!("{summary}");
        assert!(
            summary.transfers.p99 <= MAX_P99 && summary.refusal_count == 0,
            "expected a p99 of at most {MAX_P99:?} and no refusal"
        );
        Ok(())
    }
}

#[test]
fn a_leader_that_splits_the_votes_leaves_the_p99_under_1500_ms() -> Outcome {
    let network = Network::start_term(1)?;
    let proposers = [network.header.proposer];
    network.check_split(&proposers)
}

#[test]
fn a_standby_that_splits_the_votes_leaves_the_p99_under_1500_ms() -> Outcome {
    let mut network = Network::start_term(1)?;
    let proposers = [network.header.proposer, network.routing.standbys[0]];
    let paused_nodes = network.find_nodes([proposers[0]]);
    network.simulation.inject_fault(&paused_nodes, Fault::Pause, INDEFINITELY)?;
    network.check_split(&proposers)
}

#[test]
fn censorship_of_too_little_stake_to_end_the_term_leaves_the_p99_under_1500_ms() -> Outcome {
    let mut network = Network::start_term(1)?;
    let victims = select_minority(&[], &network.list_nodes_with_roles());
    let byzantine_nodes = select_minority(&network.find_nodes([network.header.proposer]), &victims);
    let censors = byzantine_nodes.clone();
    network.simulation.set_filter(move |packet| {
        drop_if(match packet.content {
            _ if !victims.contains(&packet.sender) => false,
            Content::Consensus(Message::GatewayStream(..)) => true,
            Content::Consensus(Message::Stream(_) | Message::InclusionRequest(_)) => {
                censors.contains(&packet.recipient)
            }
            _ => false,
        })
    });
    network.check_latency(&byzantine_nodes, 7 * SECOND)
}

#[test]
fn a_leader_that_withholds_proposals_from_censored_validators_leaves_the_p99_under_2_s() {
    check_withholding(|_| Verdict::Drop);
}

#[test]
fn a_leader_that_serves_censored_validators_at_half_speed_leaves_the_p99_under_2_s() {
    check_withholding(Verdict::Delay);
}

/// `get_verdict` takes the time since the attack began. It applies to the term's proposals and
/// certificates, and to every message of a censor, on their way to a victim.
fn check_withholding(get_verdict: fn(Duration) -> Verdict) {
    let network = Network::start_term(1).unwrap();
    let victims = select_minority(&[], &network.list_nodes_with_roles());
    let censors = select_minority(&network.find_nodes([network.header.proposer]), &victims);
    let (mut simulation, term) = (network.simulation, network.header.round.get_term());
    simulation.cancel_probes(&censors);
    let started_at = simulation.get_time();
    simulation.set_filter(move |packet| {
        let Content::Consensus(message) = packet.content else { return Verdict::Deliver };
        let is_from_victim = victims.contains(&packet.sender);
        let is_of_term = match message {
            Message::GatewayStream(..) => return drop_if(is_from_victim),
            Message::Stream(_) | Message::InclusionRequest(_) => {
                return drop_if(is_from_victim && censors.contains(&packet.recipient));
            }
            Message::Proposal { proposal, .. } => proposal.header.round.get_term() == term,
            Message::Consensus(ConsensusMessage::Certificate(certificate)) => {
                certificate.get_round().get_term() == term
            }
            _ => false,
        };
        let is_withheld = is_of_term || censors.contains(&packet.sender);
        match is_withheld && victims.contains(&packet.recipient) {
            true => get_verdict(packet.sent_at - started_at),
            false => Verdict::Deliver,
        }
    });
    simulation.run_for(4 * SECOND).unwrap();
    let p99 = simulation.finish_probes(TIMEOUT).unwrap().transfers.p99;
    assert!(
        p99 <= 2 * SECOND,
        "withheld proposals delay transfers by more than 2 s: p99 is {p99:?}"
    );
}
