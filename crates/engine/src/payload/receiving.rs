//! Receiving other nodes' streams as a proposer or a gateway, and relaying them as a gateway.
//!
//! A message for each transaction from each node would be most of a leader's packets. So a node
//! sends its stream to the aggregators of its locality. Each of these *gateways* verifies it, since
//! the proposers hold the gateway responsible, and relays it in batches.

use std::collections::BTreeMap;
use std::time::Duration;

use handoff_dissemination::Compressible;
use handoff_mempool::{Purpose, Route, Segment};
use handoff_types::{Channel, Peer, PublicKey, Time, decode};

use super::PayloadActor;
use super::update::GatewayTurn;
use crate::penalties::Sender;
use crate::{Host, MAX_REPLICA_MESSAGE_BYTES, Message, VerifiedBatches, VerifierInput};

impl PayloadActor {
    pub(super) fn receive_message(&mut self, peer: Peer, bytes: &[u8], host: &mut dyn Host) {
        let (sender, now) = (Sender::new(peer, self.chain.get_view()), self.get_time(host));
        if bytes.len() > MAX_REPLICA_MESSAGE_BYTES
            || self.penalties.is_penalized(&sender, now.monotonic)
        {
            return;
        }
        let (peer, is_staked) = (sender.identity, sender.is_validator());
        let build_route = |purpose| Route { peer, is_staked, origin: Some(peer), purpose };
        let is_gateway =
            (is_staked && self.view.is_aggregating) || self.view.subscribers.contains(&peer);
        let segments = match decode(bytes) {
            Ok(Message::Stream(segment)) => vec![(build_route(Purpose::Propose), segment)],
            Ok(Message::InclusionRequest(segment)) => vec![(build_route(Purpose::Adopt), segment)],
            Ok(Message::StreamReceipt(number)) => {
                return self.receipts.record_receipt(sender.peer.get_identities(), number);
            }
            Ok(Message::GatewayStream(segment, number)) if is_gateway => {
                number.inspect(|number| Message::StreamReceipt(*number).send(&[peer], host));
                vec![(build_route(Purpose::Relay), segment)]
            }
            Ok(Message::RelayedStreams(Compressible(streams))) if is_staked => {
                let add_route =
                    |(origin, segment)| (self.build_relayed_route(peer, origin), segment);
                streams.into_iter().map(add_route).collect()
            }
            Ok(_) => return,
            Err(error) if error.is_unknown_tag() => {
                return host.record_unknown_message(Channel::Consensus);
            }
            Err(error) => return self.penalties.penalize_peer(&sender, &error, now.monotonic),
        };
        self.use_mempool(now, |mempool, conditions| {
            for (route, segment) in segments {
                mempool.receive_segment(route, segment, conditions);
            }
        });
    }

    /// A validator gets separate lanes only for the origins whose gateway it is.
    fn build_relayed_route(&self, peer: PublicKey, origin: PublicKey) -> Route {
        let origin =
            self.view.iter_gateways(origin).any(|gateway| gateway == peer).then_some(origin);
        Route { peer, is_staked: true, origin, purpose: Purpose::Propose }
    }

    /// Returns the time between the jobs of a node that is no gateway.
    fn get_job_interval(&self) -> Duration {
        let tuning = &self.mempool.tuning;
        if self.view.is_loaded { tuning.loaded_job_interval } else { 2 * tuning.gateway_interval }
    }

    /// Returns how long the streams wait for the verifier, beyond the collection of a job.
    pub(super) fn take_verification_delay(&mut self) -> Duration {
        self.mempool.unverified_queue.take_delay().saturating_sub(self.get_job_interval())
    }

    /// Expects the next request for a payload one block interval after this one. Under load, the blocks
    /// are further apart, so it expects the previous gap again.
    pub(super) fn record_payload_request(&mut self, now: Duration) {
        let gap = now - std::mem::replace(&mut self.payload_requested_at, now);
        let interval = self.view.bound.block_interval;
        let interval = if self.view.is_loaded { interval.max(gap) } else { interval };
        self.next_payload_at = now + interval;
    }

    /// Returns the time of the job after one at `now`. The gateways of a group take turns by their wall
    /// clocks. Clocks that disagree only move the turns closer together.
    fn plan_next_job(&self, now: Time) -> Duration {
        let tuning = &self.mempool.tuning;
        let Some(GatewayTurn { rank, gateway_count, group_count }) = self.view.find_gateway_turn()
        else {
            return now.monotonic + self.get_job_interval();
        };
        let factor = (group_count as f64 / tuning.gateway_group_count as f64).max(1.0);
        let interval = if self.view.is_loaded {
            tuning.loaded_gateway_interval
        } else {
            tuning.gateway_interval
        };
        let turn_ms = (interval.mul_f64(factor).as_millis() as u64).max(1);
        let period_ms = turn_ms * gateway_count as u64;
        let elapsed_ms = (now.wall_ms % period_ms + period_ms - turn_ms * rank as u64) % period_ms;
        now.monotonic + Duration::from_millis(period_ms - elapsed_ms)
    }

    /// Returns when a leader stops collecting, so that its last job ends before its next payload.
    fn get_collection_end(&self) -> Duration {
        let tuning = &self.mempool.tuning;
        let job_duration = if self.view.is_loaded { self.job_duration } else { Duration::ZERO };
        let margin =
            (job_duration * 3 / 2).min(tuning.loaded_job_interval).max(tuning.gateway_interval);
        self.next_payload_at.saturating_sub(margin)
    }

    /// Returns when the next job is due. A node collects a batch first, since a job of a few signatures
    /// costs several times as much for each.
    fn get_job_time(&self) -> Duration {
        match self.view.is_leading && self.job_count == 0 {
            true => self.next_job_at.min(self.get_collection_end()),
            false => self.next_job_at,
        }
    }

    /// Has the received items verified, and returns when to continue.
    pub(super) fn request_verification(&mut self, host: &mut dyn Host) -> Option<Duration> {
        let (now, due_at) = (self.get_time(host), self.get_job_time());
        if now.monotonic < due_at {
            return (!self.mempool.unverified_queue.is_empty()).then_some(due_at);
        }
        // This also bounds the allowances while nothing commits.
        if self.job_count == 0 && !self.mempool.unverified_queue.is_empty() {
            self.mempool.unverified_queue.retain_allowances(|peer| host.is_connected(peer));
        }
        while self.job_count < self.mempool.tuning.max_job_count {
            let batches = self
                .use_mempool(now, |mempool, conditions| mempool.take_verification_job(conditions));
            if batches.is_empty() {
                break;
            }
            self.next_job_at = self.plan_next_job(now);
            // If that payload is late, small jobs would take the time that a loaded leader lacks.
            if self.view.is_loaded && now.monotonic >= self.get_collection_end() {
                self.next_payload_at = Duration::MAX;
            }
            self.job_started_at = now.monotonic;
            self.job_count += 1;
            host.post(VerifierInput::VerifyBatches(batches));
        }
        None
    }

    pub(super) fn receive_verified(
        &mut self,
        VerifiedBatches { valid, invalid }: VerifiedBatches,
        host: &mut dyn Host,
    ) {
        let (now, mut segments) = (self.get_time(host), BTreeMap::<PublicKey, Segment>::new());
        self.job_count -= 1;
        self.job_duration = (3 * self.job_duration + (now.monotonic - self.job_started_at)) / 4;
        for (peer, error) in invalid {
            let sender = Sender::new(Peer::new([peer]), self.chain.get_view());
            self.penalties.penalize_peer(&sender, &error, now.monotonic);
            self.mempool.unverified_queue.remove_peer(&peer);
        }
        let mut item_count = 0;
        let relayed: Vec<_> = self.use_mempool(now, |mempool, conditions| {
            valid
                .into_iter()
                .filter_map(|batch| mempool.receive_verified(batch, conditions))
                .collect()
        });
        for batch in relayed {
            let (Route { peer: origin, .. }, class) = batch.lane_id;
            let items: Vec<_> = batch.into_items().map(|item| (class, item)).collect();
            if let Some(own_identity) = self.view.targets.own_identity {
                self.enqueue_items(self.build_relayed_route(own_identity, origin), &items, host);
            }
            item_count += items.iter().map(|(_, item)| item.count_job_slots()).sum::<usize>();
            segments.entry(origin).or_default().extend(items);
            // Two batches of the largest transactions are within the size limit of a message.
            if item_count >= self.mempool.tuning.max_job_length {
                item_count = 0;
                self.relay_segments(std::mem::take(&mut segments), host);
            }
        }
        self.relay_segments(segments, host);
    }

    fn relay_segments(&self, segments: BTreeMap<PublicKey, Segment>, host: &mut dyn Host) {
        if !segments.is_empty() {
            Message::RelayedStreams(Compressible(segments.into_iter().collect()))
                .send(&self.view.targets.proposers, host);
        }
    }
}
