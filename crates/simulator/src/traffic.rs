//! What the nodes of a study send: their anchors, and the messages of each kind for each role.

use std::collections::BTreeMap;
use std::sync::Arc;

use handoff_consensus::{ConsensusMessage, Routing};
use handoff_engine::Message;
use handoff_types::{PublicKey, ValidatorIndex};
use parking_lot::Mutex;

use crate::study_report::Phase;
use crate::{Content, NodeIndex, Packet, Simulation, Verdict};

#[derive(Default)]
pub(crate) struct Traffic {
    /// The last anchor that each node has announced.
    anchors: BTreeMap<NodeIndex, PublicKey>,
    /// The proposer and the routing of the last proposal that any node has sent.
    roles: (ValidatorIndex, Routing),
    /// The sent and the received messages of each node and kind.
    counts: BTreeMap<NodeIndex, BTreeMap<&'static str, [usize; 2]>>,
}

fn get_kind_name(content: &Content) -> &'static str {
    let Content::Consensus(message) = content else { return "others" };
    match message {
        Message::Proposal { .. } => "proposals",
        Message::Shard(_) => "shards",
        Message::Stream(_)
        | Message::GatewayStream(..)
        | Message::StreamReceipt(_)
        | Message::RelayedStreams(_) => "streams",
        Message::Consensus(ConsensusMessage::Vote(_)) => "votes",
        Message::Consensus(ConsensusMessage::PartialAggregate(_)) => "sums",
        Message::Consensus(ConsensusMessage::Certificate(_)) => "certificates",
        Message::Consensus(ConsensusMessage::Ping { .. } | ConsensusMessage::Pong { .. }) => {
            "pings"
        }
        Message::Consensus(
            ConsensusMessage::PresenceRequest { .. } | ConsensusMessage::PresenceProof(_),
        ) => "presence",
        _ => "others",
    }
}

impl Traffic {
    fn record_packet(&mut self, Packet { sender, recipient, content, .. }: &Packet) {
        match content {
            Content::Consensus(Message::Locality { anchor, .. }) => {
                self.anchors.insert(*sender, *anchor);
            }
            Content::Consensus(Message::Proposal { proposal, .. }) => {
                self.roles.0 = proposal.header.proposer;
                self.roles.1.clone_from(&proposal.routing);
            }
            _ => {}
        }
        for (direction, node) in [*sender, *recipient].into_iter().enumerate() {
            let counts = self.counts.entry(node).or_default();
            counts.entry(get_kind_name(content)).or_default()[direction] += 1;
        }
    }

    pub fn clear_counts(&mut self) {
        self.counts.clear();
    }

    /// Returns the number of nodes with each anchor, in descending order.
    pub fn list_locality_sizes(&self) -> Vec<usize> {
        let mut sizes = BTreeMap::<_, usize>::new();
        self.anchors.values().for_each(|anchor| *sizes.entry(anchor).or_default() += 1);
        let mut sizes = Vec::from_iter(sizes.into_values());
        sizes.sort_unstable_by(|left, right| right.cmp(left));
        sizes
    }

    fn get_role_name(&self, index: ValidatorIndex) -> &'static str {
        let (leader, routing) = &self.roles;
        match routing.find_group(index) {
            _ if index == *leader => "leader",
            Some(group) if group.get_gateways().contains(&index) => "gateway",
            Some(group) if group.aggregators.contains(&index) => "collector",
            _ if routing.standbys.contains(&index) => "standby",
            _ => "voter",
        }
    }

    /// Describes the mean of all validators, and of those that have each role at the end of `phase`.
    pub fn describe_roles(&self, simulation: &Simulation, phase: &Phase) -> String {
        let mut roles = BTreeMap::<_, Vec<_>>::new();
        for index in 0..simulation.config.chain.stakes.len() as ValidatorIndex {
            for role in ["any validator", self.get_role_name(index)] {
                roles.entry(role).or_default().extend(simulation.find_node(index));
            }
        }
        let describe_role = |(role, nodes): (&str, Vec<NodeIndex>)| {
            let node_seconds = nodes.len() as f64 * phase.duration.as_secs_f64();
            let mut rates = BTreeMap::<_, [f64; 2]>::new();
            for (kind, counts) in nodes.iter().filter_map(|node| self.counts.get(node)).flatten() {
                let sums = rates.entry(kind).or_default().iter_mut().zip(counts);
                sums.for_each(|(rate, count)| *rate += *count as f64 / node_seconds);
            }
            let total_rate: f64 = rates.values().flatten().sum();
            let rates = rates
                .iter()
                .map(|(kind, [sent, received])| format!("{kind} {sent:.0}/{received:.0}"));
            let cpu_seconds = nodes.iter().map(|node| phase.loads[*node].cpu_time.as_secs_f64());
            format!(
                "\n  steady, {role}: cores {:.3}, messages/s {total_rate:.0}, sent/received: {}",
                cpu_seconds.sum::<f64>() / node_seconds,
                Vec::from_iter(rates).join(", ")
            )
        };
        roles.into_iter().map(describe_role).collect()
    }
}

impl Simulation {
    /// Sets a filter that records every message.
    pub(crate) fn track_traffic(&mut self) -> Arc<Mutex<Traffic>> {
        let traffic = Arc::new(Mutex::new(Traffic::default()));
        let filter_traffic = traffic.clone();
        self.set_filter(move |packet| {
            filter_traffic.lock().record_packet(packet);
            Verdict::Deliver
        });
        traffic
    }
}
