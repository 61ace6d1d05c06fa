//! Keeping the payload actor informed of blocks and roles, and applying what it reports.

use std::time::Duration;

use handoff_mempool::InclusionBound;
use handoff_types::{PublicKey, ReconfigurationCommand};

use super::Replica;
use crate::payload::{
    BuiltPayload, ConsensusView, PayloadEvent, ReplicaEvent, ReplicaUpdate, StreamTargets,
};
use crate::{Host, PayloadInput};

#[derive(Default)]
pub(super) enum NextPayload {
    #[default]
    Unrequested,
    Requested {
        at: Duration,
    },
    Built(BuiltPayload),
}

#[derive(Default)]
pub(super) struct PayloadLink {
    /// The events that the next update carries.
    pub events: Vec<ReplicaEvent>,
    /// Whether the payload actor may have something to propose.
    pub has_items: bool,
    /// Whether the last payload left items in the queue.
    pub has_backlog: bool,
    pub next_payload: NextPayload,
    /// Whether an empty block has been proposed since `next_payload` was requested.
    pub is_payload_late: bool,
    /// The first leader of the next epoch, if the uncommitted switch commits.
    pub predicted_leader: Option<PublicKey>,
    targets: StreamTargets,
    is_loaded: bool,
    queries_locks: bool,
}

impl PayloadLink {
    /// Lists the peers through which this node's items reach a block.
    pub fn list_stream_recipients(&self) -> Vec<PublicKey> {
        self.targets.proposers.iter().copied().chain(self.targets.upstream_gateway).collect()
    }
}

impl Replica {
    /// Lists the nodes that propose now or are about to, in either live epoch.
    pub(super) fn list_proposers(&self, standby_count: usize) -> Vec<PublicKey> {
        let open_epochs = self
            .epochs
            .iter()
            .filter(|live| self.epochs.next.is_none() || !live.consensus.has_reached_boundary());
        let indices = open_epochs.flat_map(|live| {
            live.consensus
                .list_expected_proposers(standby_count)
                .into_iter()
                .map(|index| live.get_identity(index))
        });
        let mut proposers: Vec<_> = indices.chain(self.payloads.predicted_leader).collect();
        proposers.sort_unstable();
        proposers.dedup();
        proposers
    }

    pub(super) fn is_proposer(&self) -> bool {
        self.list_proposers(usize::MAX).iter().any(|proposer| self.keyring.has_identity(proposer))
    }

    /// `command` must be verified.
    pub(super) fn add_command(&mut self, command: ReconfigurationCommand) {
        if self.commands.is_needed(self.get_state(), &command) {
            self.commands.pending = Some(command.clone());
            self.payloads.events.push(ReplicaEvent::CommandVerified(command));
        }
    }

    /// Orphans the blocks that the next proposal does not extend.
    pub(super) fn follow_branch(&mut self) {
        let blocks = self.epochs.iter().flat_map(|live| live.consensus.list_uncommitted_blocks());
        let blocks: Vec<_> =
            blocks.chain(self.execution.get_running_blocks().iter().cloned()).collect();
        self.payloads
            .predicted_leader
            .take_if(|_| blocks.iter().all(|block| block.payload.get_switch().is_none()));
        self.payloads.events.push(ReplicaEvent::BranchSelected(blocks));
    }

    /// Posts an update if this step has had an event, or has changed the proposers.
    pub(super) fn update_payload_actor(&mut self, host: &mut dyn Host) {
        let nonce = self.resumption.sample_nonce(&self.safety, &mut self.randomness);
        self.payloads.events.extend(nonce.map(ReplicaEvent::NonceSampled));
        // Under load, redundant copies cost capacity. The second standby gets its own when it leads.
        self.payloads.is_loaded = self.block_sizer.is_loaded(host.get_time().monotonic);
        let mut proposers =
            self.list_proposers(if self.payloads.is_loaded { 1 } else { usize::MAX });
        self.streams.subscribers.announce_proposers(&proposers, host);
        let own_identity = proposers.extract_if(.., |peer| self.keyring.has_identity(peer)).last();
        for proposer in self.streams.upstreams.iter_proposers() {
            if !proposers.contains(proposer) && !self.keyring.has_identity(proposer) {
                proposers.push(*proposer);
            }
        }
        // The origins have sent the items of an unused payload to the new proposers too.
        if own_identity.is_none() && matches!(self.payloads.next_payload, NextPayload::Built(_)) {
            self.payloads.next_payload = NextPayload::Unrequested;
        }
        let unreachable_count = proposers.extract_if(.., |peer| !host.is_connected(peer)).count();
        let upstream_gateway =
            self.streams.upstreams.get_primary().filter(|_| unreachable_count > 0);
        let targets = StreamTargets { proposers, own_identity, upstream_gateway };
        let queries_locks = self.should_query_locks();
        if targets != self.payloads.targets
            || queries_locks != self.payloads.queries_locks
            || !self.payloads.events.is_empty()
        {
            (self.payloads.targets, self.payloads.queries_locks) = (targets, queries_locks);
            self.post_update(host);
        }
    }

    pub(super) fn post_update(&mut self, host: &mut dyn Host) {
        let commit_timeout =
            self.get_base_timeout() + self.epochs.current.consensus.get_load_allowance();
        let (is_loaded, has_large_blocks) = (self.payloads.is_loaded, self.is_loaded());
        let live = self.epochs.get_open_mut();
        let consensus = &live.consensus;
        let leader = consensus.get_leader().filter(|_| consensus.is_receiving_proposals());
        let round_trip = leader.and_then(live.bind_round_trips(host));
        // A node that gets no proposals sees only commits, and no new term restarts its wait.
        let bound = InclusionBound {
            timeout: consensus.get_inclusion_timeout() + round_trip.unwrap_or(commit_timeout),
            block_interval: consensus.get_tuning().block_interval,
            expects_backlog: is_loaded || has_large_blocks || consensus.follows_timeout(),
            term_started_at: round_trip.map_or(Duration::ZERO, |_| consensus.get_term_start_time()),
        };
        let is_leading = consensus.get_leader() == consensus.get_own_index();
        let epochs = self.epochs.next.iter().chain([&self.epochs.current]);
        let groups = epochs
            .map(|live| (live.state.get_validators().clone(), live.consensus.list_vote_groups()));
        let view = ConsensusView {
            own_identities: self.keyring.iter_identities().collect(),
            targets: self.payloads.targets.clone(),
            groups: groups.collect(),
            subscribers: self.streams.subscribers.list_identities(),
            admits_transactions: self.status.admits_transactions,
            is_aggregating: self.epochs.iter().any(|live| live.consensus.is_aggregating()),
            is_leading,
            queries_locks: self.payloads.queries_locks,
            is_loaded,
            can_complain: round_trip.is_some(),
            bound,
            commit_timeout,
            clock_offset_ms: self.network_time.get_status().offset_ms,
        };
        let events = std::mem::take(&mut self.payloads.events);
        host.post(PayloadInput::Update(Box::new(ReplicaUpdate { view, events })));
    }

    pub(super) fn receive_payload_event(&mut self, event: PayloadEvent, now: Duration) {
        match event {
            PayloadEvent::Available => self.payloads.has_items = true,
            PayloadEvent::Barrier(barrier) => self.lock_queries.set_barrier(barrier),
            PayloadEvent::Built(built) => {
                if let NextPayload::Requested { at } = self.payloads.next_payload {
                    let delay = now.saturating_sub(at).max(built.verification_delay);
                    self.epochs.get_open_mut().consensus.record_build_delay(delay);
                }
                self.payloads.has_items = built.has_more_items;
                self.payloads.has_backlog = built.has_more_items;
                self.payloads.next_payload = NextPayload::Built(built);
            }
            PayloadEvent::Overdue(term_started_at) => {
                self.epochs.iter_mut().for_each(|live| live.consensus.set_overdue(false));
                let consensus = &mut self.epochs.get_open_mut().consensus;
                consensus.set_overdue(term_started_at == Some(consensus.get_term_start_time()));
            }
        }
    }
}
