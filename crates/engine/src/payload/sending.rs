//! Sending this node's stream to the proposers, and applying the inclusion bound to it.

use std::time::Duration;

use handoff_mempool::{Class, Item, Lateness, Purpose, Route, Segment};
use handoff_types::PublicKey;

use super::{ConsensusView, PayloadActor, PayloadEvent, StreamTargets};
use crate::{Host, Message, ReplicaInput, VerifierInput};

/// In a larger set, too few of a block's transactions are a node's own to pay for a look-up of each.
const MAX_CACHING_VALIDATOR_COUNT: usize = 32;

impl ConsensusView {
    /// A node that cannot complain does not wait for its complaint's effect.
    pub(super) fn needs_inclusion_request(&self, lateness: Lateness) -> bool {
        lateness >= if self.can_complain { Lateness::Escalated } else { Lateness::Overdue }
    }

    pub(super) fn list_validators(&self) -> Vec<PublicKey> {
        self.groups
            .iter()
            .take(1)
            .flat_map(|(validators, _)| validators.iter_identities())
            .collect()
    }

    /// Lists the gateways through which this node sends. A large group's gateway is among its own.
    /// A gateway sends directly in a small group, and under load, when it sends batches anyway.
    fn list_own_gateways(&self, host: &dyn Host) -> Vec<PublicKey> {
        let mut gateways: Vec<_> =
            self.own_identities.iter().flat_map(|own| self.iter_gateways(*own)).collect();
        let is_own = |gateway: &PublicKey| self.own_identities.contains(gateway);
        if gateways.iter().any(is_own) && (self.is_loaded || gateways.len() <= 2) {
            return Vec::new();
        }
        gateways.retain(|gateway| is_own(gateway) || host.is_connected(gateway));
        gateways
    }
}

/// Takes items until they fill `slot_count` slots of a verification job.
fn take_message_items(
    items: &mut impl Iterator<Item = (Class, Item)>,
    mut slot_count: usize,
) -> impl Iterator<Item = (Class, Item)> {
    std::iter::from_fn(move || {
        let (class, item) = (slot_count > 0).then(|| items.next())??;
        slot_count = slot_count.saturating_sub(item.count_job_slots());
        Some((class, item))
    })
}

impl PayloadActor {
    /// Sends the items that the credits cover, and returns when to send more.
    pub(super) fn send_stream(&mut self, host: &mut dyn Host) -> Option<Duration> {
        let (items, deadline) = self.use_mempool(self.get_time(host), |mempool, conditions| {
            mempool.take_sendable(conditions)
        });
        if !items.is_empty() {
            self.share_signatures(&items, host);
            self.enqueue_own_items(&items, host);
            let mut gateways = self.select_gateways(host);
            let is_direct = gateways.is_empty();
            let own_gateway = gateways
                .extract_if(.., |gateway| self.view.own_identities.contains(gateway))
                .last();
            own_gateway
                .into_iter()
                .for_each(|identity| self.relay_own_items(identity, &items, host));
            let proposers =
                if is_direct { self.view.targets.proposers.clone() } else { Vec::new() };
            self.send_items(items, &proposers, gateways, host);
        }
        deadline
    }

    /// Under load, a stream takes at most one gateway.
    fn select_gateways(&self, host: &dyn Host) -> Vec<PublicKey> {
        let mut gateways = self.view.list_own_gateways(host);
        if !self.view.is_loaded || gateways.is_empty() {
            return gateways;
        }
        let offset = usize::from(self.view.own_identities[0].0[0]) + self.resend_count;
        let first_index = offset % gateways.len();
        gateways.rotate_left(first_index);
        Vec::from_iter(self.receipts.select_gateway(&gateways, host.get_time().monotonic))
    }

    /// Spares the verifier the signatures of `items` when their block arrives. Under a light load, waking
    /// it would cost more than that saves.
    fn share_signatures(&self, items: &[(Class, Item)], host: &mut dyn Host) {
        let validator_count = self.chain.get_view().get_validators().get_members().len();
        if self.view.is_loaded
            && !self.view.is_leading
            && validator_count <= MAX_CACHING_VALIDATOR_COUNT
        {
            let signatures = items.iter().filter_map(|(_, item)| match item {
                Item::Transaction(transaction) => Some(transaction.into()),
                Item::Barrier(_) => None,
            });
            host.post(VerifierInput::RecordSignatures(signatures.collect()));
        }
    }

    /// Sends directly what a gateway with an overdue receipt may not have relayed.
    pub(super) fn resend_unconfirmed(&mut self, host: &mut dyn Host) {
        while let Some(since) = self.receipts.take_overdue(host.get_time().monotonic) {
            let items = self.mempool.list_sent_since(since);
            tracing::debug!(item_count = items.len(), "a gateway's receipt is overdue");
            self.send_items(items, &self.view.targets.proposers.clone(), Vec::new(), host);
        }
    }

    /// Adds `items` to this gateway's next batch, since a message for each would burden the proposers.
    fn relay_own_items(&mut self, peer: PublicKey, items: &[(Class, Item)], host: &dyn Host) {
        let route = Route { peer, is_staked: true, origin: Some(peer), purpose: Purpose::Relay };
        let mut segment = Segment::default();
        segment.extend(items.iter().cloned());
        self.use_mempool(host.get_time(), |mempool, conditions| {
            mempool.receive_segment(route, segment, conditions)
        });
    }

    /// Gives everything that is in flight to the targets that are not among `previous`.
    pub(super) fn inform_new_targets(&mut self, previous: &StreamTargets, host: &mut dyn Host) {
        if *previous == self.view.targets {
            return;
        }
        let (items, mut proposers) =
            (self.mempool.list_in_flight(), self.view.targets.proposers.clone());
        if previous.own_identity.is_none() {
            self.enqueue_own_items(&items, host);
        }
        proposers.retain(|proposer| !previous.proposers.contains(proposer));
        self.command.iter().for_each(|command| command.send_to(&proposers, host));
        self.send_items(items, &proposers, Vec::new(), host);
    }

    fn enqueue_own_items(&mut self, items: &[(Class, Item)], host: &dyn Host) {
        if let Some(peer) = self.view.targets.own_identity {
            let route =
                Route { peer, is_staked: true, origin: Some(peer), purpose: Purpose::Propose };
            self.enqueue_items(route, items, host);
        }
    }

    pub(super) fn enqueue_items(&mut self, route: Route, items: &[(Class, Item)], host: &dyn Host) {
        self.use_mempool(self.get_time(host), |mempool, conditions| {
            mempool.enqueue_items(route, items.iter().cloned(), conditions)
        });
    }

    fn send_items(
        &mut self,
        items: Vec<(Class, Item)>,
        proposers: &[PublicKey],
        mut gateways: Vec<PublicKey>,
        host: &mut dyn Host,
    ) {
        let sole_gateway =
            gateways.first().copied().filter(|_| self.view.is_loaded && gateways.len() == 1);
        gateways.extend(self.view.targets.upstream_gateway);
        let mut items = items.into_iter();
        while items.len() > 0 {
            let mut segment = Segment::default();
            segment.extend(take_message_items(&mut items, self.mempool.tuning.max_job_length));
            if !gateways.is_empty() {
                let number = sole_gateway.map(|gateway| {
                    // The commit timeout includes the network's queueing delay.
                    let timeout = self.view.commit_timeout / 8
                        + host.get_round_trip(&gateway).unwrap_or_default();
                    let delays = (timeout, self.view.commit_timeout);
                    self.receipts.add_segment(gateway, delays, host.get_time().monotonic)
                });
                Message::GatewayStream(segment.clone(), number).send(&gateways, host);
            }
            Message::Stream(segment).send(proposers, host);
        }
    }

    /// After a block, resends what the leader has omitted, then complains, and then requests its inclusion.
    pub(super) fn check_inclusion(&mut self, host: &mut dyn Host) {
        let (now, bound) = (self.get_time(host), self.view.bound);
        let report =
            self.use_mempool(now, |mempool, conditions| mempool.check_inclusion(bound, conditions));
        let has_resent = !report.resent_items.is_empty();
        self.resend_count += usize::from(has_resent);
        self.enqueue_own_items(&report.resent_items, host);
        self.send_items(
            report.resent_items,
            &self.view.targets.proposers.clone(),
            Vec::new(),
            host,
        );
        let is_overdue = self.check_command_inclusion(host) || report.lateness > Lateness::Timely;
        let overdue_term = (is_overdue && self.view.can_complain).then_some(bound.term_started_at);
        if std::mem::replace(&mut self.reported_overdue_term, overdue_term)
            .or(overdue_term)
            .is_some()
        {
            host.post(ReplicaInput::Payload(PayloadEvent::Overdue(overdue_term)));
        }
        // A leader that has just caused an inclusion request gets the next one with the first resend.
        let last_request_at = self.last_request_at.filter(|at| *at >= bound.term_started_at);
        let request_age = last_request_at.map_or(Duration::MAX, |at| now.monotonic - at);
        let is_repeated = has_resent && request_age < 3 * bound.timeout;
        if (is_repeated || self.view.needs_inclusion_request(report.lateness))
            && request_age >= bound.timeout * 2 / 3
        {
            self.last_request_at = Some(now.monotonic);
            tracing::debug!(
                item_count = report.overdue.count_items(),
                "sending an inclusion request to the validators"
            );
            Message::InclusionRequest(report.overdue).send(&self.view.list_validators(), host);
        }
    }
}
