//! Sending this node's stream and its handoff command to the proposers, and applying the inclusion
//! bound to both.

use std::time::Duration;

use handoff_chain::ChainReader;
use handoff_consensus::MAX_CLOCK_DRIFT_MS;
use handoff_epoch::match_command;
use handoff_mempool::{
    Class, CommittedState, Conditions, InclusionBound, Item, Lateness, Purpose, Route, Segment,
};
use handoff_types::{Block, Position, PublicKey, Time, Transaction, TransactionId};

use super::Replica;
use crate::{Host, Message, Notification};

/// A message of this many items is within the size limit for any mix of actions.
const MAX_SEGMENT_LENGTH: usize = 1024;

#[derive(Default)]
pub(super) struct Forwarder {
    /// The reachable proposers, which have been sent everything that is in flight.
    pub targets: Vec<PublicKey>,
    /// An observer's upstream, while it has to relay the stream to an unreachable proposer.
    upstream_gateway: Option<PublicKey>,
    pub next_job_at: Duration,
    /// The arrival time of the newest block at the last inclusion check.
    checked_block_at: Duration,
    next_appeal_at: Duration,
}

struct ChainState<'a>(&'a ChainReader);

impl CommittedState for ChainState<'_> {
    fn get_chain_time_ms(&self) -> u64 {
        self.0.get_expiry_floor_ms()
    }

    fn find_position(&self, id: &TransactionId) -> Option<Position> {
        self.0.find_position(id)
    }

    fn is_acceptable(&self, transaction: &Transaction) -> bool {
        self.0.check_transaction(transaction).is_ok()
    }
}

impl Replica {
    /// Calls `operation` on the mempool, with this node's present situation.
    pub(super) fn use_mempool<T>(
        &mut self,
        now: Time,
        operation: impl FnOnce(&mut handoff_mempool::Mempool, Conditions) -> T,
    ) -> T {
        // The head may be older than it seems: the process may just have been resumed.
        let latest_time_ms =
            self.chain.get_head().timestamp_ms.max(now.wall_ms) + MAX_CLOCK_DRIFT_MS;
        let conditions = Conditions {
            state: &ChainState(&self.chain),
            is_current: self.progress.is_current,
            max_expiry_ms: latest_time_ms + self.spec.parameters.max_expiry_ms,
            validator_count: self.get_state().get_validators().get_members().len(),
            commit_timeout: self.get_base_timeout(),
            now: now.monotonic,
        };
        operation(&mut self.mempool, conditions)
    }

    pub(super) fn notify_resolutions(&mut self, host: &mut dyn Host) {
        let resolutions = self.mempool.take_resolutions();
        if !resolutions.is_empty() {
            host.notify(Notification::Resolved(resolutions));
        }
    }

    /// Lists the nodes that propose now or are about to, in either live epoch.
    pub(super) fn list_proposers(&self) -> Vec<PublicKey> {
        let open_epochs = self
            .epochs
            .iter()
            .filter(|it| self.epochs.next.is_none() || !it.consensus.has_reached_boundary());
        let indices = open_epochs.flat_map(|live| {
            live.consensus.list_expected_proposers().into_iter().map(|it| live.get_identity(it))
        });
        let mut proposers: Vec<_> = indices.chain(self.predicted_leader).collect();
        proposers.sort_unstable();
        proposers.dedup();
        proposers
    }

    pub(super) fn is_proposer(&self) -> bool {
        self.list_proposers().iter().any(|proposer| self.keyring.has_identity(proposer))
    }

    /// Sends what is new to the proposers, and returns when to send more.
    pub(super) fn forward_to_proposers(&mut self, host: &mut dyn Host) -> Option<Duration> {
        let now = host.get_time().monotonic;
        if !self.safety.has_recovered_all_keys() && !self.mempool.barriers.has_outstanding() {
            self.mempool.barriers.request_barrier();
        }
        let barrier_deadline = self.mempool.sample_barrier(now, &mut self.randomness);
        let mut proposers = self.list_proposers();
        self.observers.announce_proposers(&proposers, host);
        for proposer in self.observers.get_upstream_proposers() {
            if !proposers.contains(proposer) && !self.keyring.has_identity(proposer) {
                proposers.push(*proposer);
            }
        }
        let proposer_count = proposers.len();
        proposers.retain(|peer| self.keyring.has_identity(peer) || host.is_connected(peer));
        self.forwarder.upstream_gateway =
            self.observers.get_upstream().filter(|_| proposers.len() < proposer_count);
        if let Some((command, recipients)) = self.commands.take_forward(&proposers, now) {
            Message::Command(command).send(&recipients, host);
        }
        if proposers != self.forwarder.targets {
            let previous = std::mem::replace(&mut self.forwarder.targets, proposers.clone());
            let new_targets: Vec<_> =
                proposers.iter().filter(|peer| !previous.contains(peer)).copied().collect();
            self.send_items(self.mempool.list_in_flight(), &new_targets, &[], host);
        }
        let (items, batch_deadline) = self
            .use_mempool(host.get_time(), |mempool, conditions| mempool.take_sendable(conditions));
        if !items.is_empty() {
            let gateways = self.list_own_gateways(host);
            proposers.retain(|peer| gateways.is_empty() || self.keyring.has_identity(peer));
            self.send_items(items, &proposers, &gateways, host);
        }
        barrier_deadline.into_iter().chain(batch_deadline).min()
    }

    /// Lists the gateways through which this node sends. A gateway sends its own stream directly.
    fn list_own_gateways(&self, host: &dyn Host) -> Vec<PublicKey> {
        let identities = self.keyring.iter_identities();
        let mut gateways: Vec<_> = identities.flat_map(|own| self.list_gateways(&own)).collect();
        let is_gateway = gateways.iter().any(|gateway| self.keyring.has_identity(gateway));
        gateways.retain(|gateway| !is_gateway && host.is_connected(gateway));
        gateways
    }

    /// Returns the identity in `peers` that is this node's, and the others.
    pub(super) fn split_own_identity(
        &self,
        peers: &[PublicKey],
    ) -> (Option<PublicKey>, Vec<PublicKey>) {
        let (mut own, others): (Vec<_>, _) =
            peers.iter().partition(|peer| self.keyring.has_identity(peer));
        (own.pop(), others)
    }

    fn send_items(
        &mut self,
        items: Vec<(Class, Item)>,
        proposers: &[PublicKey],
        gateways: &[PublicKey],
        host: &mut dyn Host,
    ) {
        let (own_identity, proposers) = self.split_own_identity(proposers);
        if let Some(peer) = own_identity {
            let route =
                Route { peer, is_staked: true, origin: Some(peer), purpose: Purpose::Propose };
            self.use_mempool(host.get_time(), |mempool, conditions| {
                mempool.enqueue_items(route, items.iter().cloned(), conditions)
            });
        }
        let gateways = [gateways, self.forwarder.upstream_gateway.as_slice()].concat();
        let mut items = items.into_iter();
        while items.len() > 0 {
            let mut segment = Segment::default();
            segment.extend(items.by_ref().take(MAX_SEGMENT_LENGTH));
            if !gateways.is_empty() {
                Message::GatewayStream(segment.clone()).send(&gateways, host);
            }
            Message::Stream(segment).send(&proposers, host);
        }
    }

    /// Makes the items of orphaned blocks pending again. A block is orphaned if the next proposal
    /// does not extend it.
    pub(super) fn follow_branch(&mut self, host: &dyn Host) {
        let blocks = self.list_unexecuted_blocks();
        self.use_mempool(host.get_time(), |mempool, conditions| {
            mempool.follow_branch(&blocks, conditions)
        });
        self.predicted_leader
            .take_if(|_| blocks.iter().all(|block| block.payload.get_switch().is_none()));
    }

    fn list_unexecuted_blocks(&self) -> Vec<Block> {
        let blocks = self.epochs.iter().flat_map(|live| live.consensus.list_uncommitted_blocks());
        blocks.chain(self.execution.get_running_blocks().iter().cloned()).collect()
    }

    /// Whether an uncommitted block has the handoff step that the current phase waits for.
    fn is_command_proposed(&self) -> bool {
        let blocks = self.list_unexecuted_blocks();
        let mut commands = blocks.iter().filter_map(|block| block.payload.command.as_ref());
        commands.any(|command| match_command(self.get_state(), command).is_ok())
    }

    /// After each block, resends what the leader has omitted, then complains, and then appeals.
    pub(super) fn check_inclusion(&mut self, host: &mut dyn Host) {
        let (now, arrivals) = (host.get_time(), self.mempool.arrivals);
        if std::mem::replace(&mut self.forwarder.checked_block_at, arrivals.newest_at)
            == arrivals.newest_at
        {
            return;
        }
        let commit_timeout = self.get_base_timeout();
        let live = self.epochs.get_open_mut();
        let consensus = &live.consensus;
        let leader = consensus.get_leader().filter(|_| consensus.is_receiving_proposals());
        let round_trip = leader.and_then(live.bind_round_trips(host));
        // An observer, or a validator that gets no proposals, sees only commits. It cannot tell which
        // leader is at fault, so it appeals without a complaint, and no new term restarts its wait.
        let bound = InclusionBound {
            timeout: consensus.get_inclusion_timeout() + round_trip.unwrap_or(commit_timeout),
            block_interval: consensus.get_tuning().block_interval,
            term_started_at: round_trip.map_or(Duration::ZERO, |_| consensus.get_term_start_time()),
        };
        let report =
            self.use_mempool(now, |mempool, conditions| mempool.check_inclusion(bound, conditions));
        self.send_items(report.resent_items, &self.forwarder.targets.clone(), &[], host);
        let is_proposed =
            self.commands.get_pending_command().is_some() && self.is_command_proposed();
        let command_lateness =
            self.commands.check_inclusion(is_proposed, bound, arrivals, now.monotonic);

        let can_complain = round_trip.is_some();
        let is_overdue = report.lateness.max(command_lateness) > Lateness::Timely;
        self.epochs.iter_mut().for_each(|live| live.consensus.set_overdue(false));
        self.epochs.get_open_mut().consensus.set_overdue(is_overdue && can_complain);

        let threshold = if can_complain { Lateness::Appealable } else { Lateness::Overdue };
        if report.lateness.max(command_lateness) >= threshold
            && now.monotonic >= self.forwarder.next_appeal_at
        {
            self.forwarder.next_appeal_at = now.monotonic + bound.timeout;
            tracing::debug!(
                item_count = report.overdue.count_items(),
                "appealing to the validators"
            );
            let validators = self.epochs.get_open_mut().state.get_validators();
            let validators: Vec<_> = validators.iter_identities().collect();
            if report.lateness >= threshold {
                Message::Appeal(report.overdue).send(&validators, host);
            }
            if command_lateness >= threshold
                && let Some(command) = self.commands.take_appeal()
            {
                Message::Command(command).send(&validators, host);
            }
        }
    }
}
