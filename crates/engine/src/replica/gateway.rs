//! Receiving other nodes' streams as a proposer or a gateway, and relaying them as a gateway.
//!
//! A message for each transaction from each node would be most of a leader's packets. So a node
//! sends its stream to the aggregators of its locality. Each of these *gateways* verifies it, since
//! the proposers hold the gateway responsible, and relays it in batches.

use std::collections::BTreeMap;
use std::time::Duration;

use handoff_mempool::{Batch, Purpose, Route, Segment};
use handoff_types::{PublicKey, VerifiedTransaction};

use super::Replica;
use super::epochs::LiveEpoch;
use super::peer_limits::Sender;
use crate::{Host, Message};

impl Replica {
    /// Lists the gateways of `origin` in the newest live epoch that gives it any.
    pub(super) fn list_gateways(&self, origin: &PublicKey) -> Vec<PublicKey> {
        let epochs = self.epochs.next.iter().chain([&self.epochs.current]);
        let mut lists = epochs.filter_map(|live| {
            let indices =
                live.consensus.list_gateways(live.state.get_validators().find_identity(origin)?);
            Some(indices.into_iter().map(|index| live.get_identity(index)).collect::<Vec<_>>())
        });
        lists.find(|gateways| !gateways.is_empty()).unwrap_or_default()
    }

    /// Takes a segment of the sender's own stream.
    pub(super) fn receive_segment(
        &mut self,
        sender: &Sender,
        purpose: Purpose,
        segment: Segment,
        host: &dyn Host,
    ) {
        let (peer, is_staked) = (sender.identity, sender.is_validator());
        let is_gateway = || {
            self.observers.has_subscriber(&peer)
                || (is_staked && self.epochs.iter().any(|live| live.consensus.is_aggregating()))
        };
        if purpose != Purpose::Relay || is_gateway() {
            let route = Route { peer, is_staked, origin: Some(peer), purpose };
            self.use_mempool(host.get_time(), |mempool, conditions| {
                mempool.receive_segment(route, segment, conditions)
            });
        }
    }

    /// A validator gets separate lanes only for the origins whose gateway it is.
    fn build_relayed_route(&self, gateway: PublicKey, origin: PublicKey) -> Route {
        let origin = self.list_gateways(&origin).contains(&gateway).then_some(origin);
        Route { peer: gateway, is_staked: true, origin, purpose: Purpose::Propose }
    }

    pub(super) fn receive_relayed_segments(
        &mut self,
        gateway: PublicKey,
        segments: Vec<(PublicKey, Segment)>,
        host: &dyn Host,
    ) {
        for (origin, segment) in segments {
            let route = self.build_relayed_route(gateway, origin);
            self.use_mempool(host.get_time(), |mempool, conditions| {
                mempool.receive_segment(route, segment, conditions)
            });
        }
    }

    /// Has the received items verified, and returns when to continue. A leader does so at once,
    /// and any other node collects a batch first.
    pub(super) fn verify_received_items(&mut self, host: &mut dyn Host) -> Option<Duration> {
        if self.mempool.intake.is_empty() {
            return None;
        }
        let now = host.get_time();
        let is_leader =
            |live: &LiveEpoch| live.consensus.get_leader() == live.consensus.get_own_index();
        if now.monotonic < self.forwarder.next_job_at && !self.epochs.iter().any(is_leader) {
            return Some(self.forwarder.next_job_at);
        }
        while self.verification.can_request_batches() {
            let batches = self
                .use_mempool(now, |mempool, conditions| mempool.take_verification_job(conditions));
            if batches.is_empty() {
                break;
            }
            self.forwarder.next_job_at = now.monotonic + self.mempool.tuning.gateway_interval;
            self.verification.request_batches(batches, host);
        }
        None
    }

    pub(super) fn receive_verified_batches(
        &mut self,
        batches: Vec<Batch<VerifiedTransaction>>,
        host: &mut dyn Host,
    ) {
        let (now, mut segments) = (host.get_time(), BTreeMap::<PublicKey, Segment>::new());
        let (own_identity, recipients) = self.split_own_identity(&self.forwarder.targets);
        for batch in batches {
            let relayed = self.use_mempool(now, |mempool, conditions| {
                mempool.receive_verified(batch, conditions)
            });
            let Some(batch) = relayed else { continue };
            let (Route { peer: origin, .. }, class) = batch.lane_id;
            let items: Vec<_> = batch.into_items().map(|item| (class, item)).collect();
            if let Some(own_identity) = own_identity {
                let route = self.build_relayed_route(own_identity, origin);
                self.use_mempool(now, |mempool, conditions| {
                    mempool.enqueue_items(route, items.iter().cloned(), conditions)
                });
            }
            segments.entry(origin).or_default().extend(items);
        }
        if !segments.is_empty() {
            Message::RelayedStreams(segments.into_iter().collect()).send(&recipients, host);
        }
    }
}
