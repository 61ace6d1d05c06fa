//! The path of a sent message: the checks of its sender, the adversaries, the filter and the network.

use std::hash::Hash as _;
use std::time::Duration;

use bytes::Bytes;
use handoff_engine::{Delivery, Message};
use handoff_types::{Channel, PublicKey, Randomness, limits};

use crate::machine::Transmission;
use crate::relay::RelayEvent;
use crate::sampler::Sampler;
use crate::simulation::Event;
use crate::violation::require;
use crate::{Content, NodeIndex, Packet, Simulation, Verdict, Violation};

impl Simulation {
    fn is_own_proposal(&self, sender: NodeIndex, content: &Content) -> bool {
        let Content::Consensus(Message::Proposal { proposal, .. }) = content else { return false };
        let record = self.get_model().find_epoch(proposal.header.epoch);
        let member = record
            .and_then(|record| self.nodes[sender].keyring.find_membership(&record.validators));
        member.is_some_and(|member| member.index == proposal.header.proposer)
    }

    pub(crate) fn send_message(
        &mut self,
        sender: NodeIndex,
        identities: &[PublicKey],
        channel: Channel,
        bytes: Bytes,
    ) -> Result<(), Violation> {
        let (content, is_signed) = Content::decode(channel, &bytes).remove_signature();
        let is_relayed = is_signed && !self.is_own_proposal(sender, &content);
        require!(
            bytes.len() <= limits::MAX_MESSAGE_BYTES,
            NoFatalError,
            "a message has {} bytes",
            bytes.len()
        );
        self.check_sent_version(sender, &content)?;
        if let Content::Consensus(message) = &content {
            self.checker.record_certificates(&content);
            if !is_relayed {
                self.check_signing(sender, message)?;
            }
            if matches!(message, Message::Proposal { payload: Delivery::Shards { .. }, .. }) {
                self.count_event("proposals with shards");
            }
        }
        let find_nodes = |identity| self.list_recipients(sender, identity);
        let recipients: Vec<_> = identities.iter().flat_map(find_nodes).collect();
        tracing::trace!("to {recipients:?}: {}", content.summarize());
        if !self.offer_to_generator(sender, &recipients, (channel, &content, &bytes)) {
            return Ok(());
        }
        self.censorship.record_origins(sender, &content);
        self.recent_messages.add_message(channel, bytes.clone());
        let throttle = self.nodes[sender].throttle.as_mut().filter(|_| !is_relayed);
        let hold_time =
            throttle.map(|throttle| throttle.compute_delay(&content, self.now)).unwrap_or_default();
        let mut variants = self.rewrite_as_adversary(sender, channel, &content, bytes);
        if is_signed {
            self.count_event(if is_relayed { "relayed proposals" } else { "signed proposals" });
            self.sign_forged_proposals(sender, is_relayed, &mut variants);
        }
        for (recipient, relayed_identity) in recipients {
            let packet = Packet { sent_at: self.now, sender, recipient, content: &content };
            let extra_delay = match self.filter.as_mut().map(|filter| filter(&packet)) {
                Some(Verdict::Drop) => continue,
                Some(Verdict::Delay(delay)) => delay,
                Some(Verdict::Deliver) | None => Duration::ZERO,
            };
            let variant = match &content {
                // A recipient stays on one side of a fork for a whole term.
                Content::Consensus(Message::Proposal { proposal, .. }) if variants.len() > 1 => {
                    let seed = self.config.seed ^ proposal.header.round.get_term().0 << 32;
                    Randomness::from_seed(seed ^ (recipient as u64) << 48).sample_item(&variants)
                }
                _ => self.randomness.sample_item(&variants),
            };
            if let Some(bytes) = variant.flatten() {
                let delay = hold_time + extra_delay;
                match relayed_identity {
                    None => self.transmit_bytes(sender, recipient, channel, &bytes, delay),
                    Some(recipient) => {
                        let event = RelayEvent::Send { recipient, channel, bytes };
                        self.schedule_relay_event(sender, delay, event);
                    }
                }
            }
        }
        Ok(())
    }

    pub(crate) fn transmit_bytes(
        &mut self,
        sender: NodeIndex,
        node: NodeIndex,
        channel: Channel,
        bytes: &Bytes,
        extra_delay: Duration,
    ) {
        (self.now, sender, node, bytes).hash(&mut self.trace);
        self.count_event("messages");
        if self.config.hardware.is_some() {
            let (recipient, bytes) = (node, bytes.clone());
            return self.charge_send(Transmission {
                sender,
                recipient,
                channel,
                bytes,
                extra_delay,
            });
        }
        let generation = self.nodes[node].generation;
        for delay in
            self.network.sample_delays(sender, node, &mut self.randomness).into_iter().flatten()
        {
            let event = Event::Delivery { sender, node, generation, channel, bytes: bytes.clone() };
            let arrival = self.network.order_arrival((sender, node), channel, self.now + delay);
            self.schedule_event(arrival - self.now + extra_delay, event);
        }
    }
}
