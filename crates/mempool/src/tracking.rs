//! Following blocks: a proposal acknowledges its items, a commit resolves them, and an orphaned
//! block returns them.

use std::time::Duration;

use handoff_types::{
    Block, Epoch, LogEntry, PublicKey, ReconfigurationCommand, Round, TransactionId,
};

use crate::item::ItemId;
use crate::proposed::ProposedBlock;
use crate::{CommittedState, Conditions, Mempool, PriorChecks, Purpose, Resolution, Route};

/// The items of orphaned blocks return on this route, whose identity no peer can prove.
const ORPHAN_ROUTE: Route =
    Route { peer: PublicKey([0; 32]), is_staked: true, origin: None, purpose: Purpose::Propose };

impl Mempool {
    /// Records an uncommitted block on the chain that this node follows.
    pub fn record_proposal(&mut self, block: &Block, now: Duration) {
        let Block { header, payload } = block;
        if self.proposed.has_block(header) || !self.proposed.has_capacity() {
            return;
        }
        self.arrivals.record_arrival(payload.is_empty(), now);
        let barrier_ids = payload.barriers.iter().copied().map(ItemId::from);
        let ids = barrier_ids.chain(payload.iter_ids(&self.chain_id).map(ItemId::from));
        let ids: foldhash::HashMap<_, _> = ids.map(|id| (id, false)).collect();
        self.stream.acknowledge_items(|id| ids.contains_key(id), now);
        self.proposed.add_block(ProposedBlock {
            block: block.clone(),
            arrived_at: now,
            ids,
            held_items: Vec::new(),
        });
        self.queue.remove_proposed(&mut self.proposed);
    }

    pub fn iter_proposed_commands(&self) -> impl Iterator<Item = &ReconfigurationCommand> {
        self.proposed.iter_commands()
    }

    /// Only `blocks` count as proposed from now on, and the items of all others return.
    pub fn follow_branch(&mut self, blocks: &[Block], conditions: Conditions) {
        let orphans = self
            .proposed
            .remove_blocks(|other| blocks.iter().all(|block| block.header != other.block.header));
        blocks.iter().for_each(|block| self.record_proposal(block, conditions.now));
        self.return_items(orphans, conditions);
    }

    /// Resends and requeues those items of `blocks` that are still pending and in no other block.
    fn return_items(&mut self, blocks: Vec<ProposedBlock>, conditions: Conditions) {
        if !blocks.is_empty() {
            blocks
                .iter()
                .flat_map(|block| block.ids.keys())
                .for_each(|id| self.stream.record_orphan(id));
            self.stream.requeue_dropped(|id| !self.proposed.contains(id), conditions.now);
        }
        for ProposedBlock { mut held_items, .. } in blocks {
            held_items.retain(|item| item.check_validity(conditions.state).is_ok());
            let items = held_items.into_iter().map(|item| (item.get_class(false), item));
            self.enqueue_items(ORPHAN_ROUTE, items, conditions);
        }
    }

    /// Resolves what an executed block settles. `entries` are those that it added to the log.
    /// Returns the id of the last read that it completes. [`Mempool::follow_state`] must follow the
    /// last of consecutive calls.
    pub fn record_commit<'a>(
        &mut self,
        Block { header, payload }: &Block,
        entries: impl Iterator<Item = (&'a TransactionId, &'a LogEntry)>,
        state: &dyn CommittedState,
        now: Duration,
    ) -> Option<u64> {
        let last = (header.epoch, header.round);
        let mut settled = self.proposed.remove_blocks(|proposed| proposed.get_round() <= last);
        let proposal = settled.iter_mut().find(|proposed| proposed.block.header == *header);
        if let Some(proposal) = proposal {
            proposal.ids.clear();
            proposal.held_items.clear();
            self.arrivals.committed_at = proposal.arrived_at;
        } else {
            self.arrivals.record_arrival(payload.is_empty(), now);
            self.arrivals.committed_at = now;
        }
        let oldest_at = self.arrivals.committed_at.saturating_sub(self.tuning.max_proposal_age);
        settled.extend(self.proposed.remove_blocks(|block| block.arrived_at < oldest_at));
        let mut entry_count = 0;
        for (id, entry) in entries {
            entry_count += 1;
            // Most entries are of other origins, and reading one would miss the CPU cache.
            if let Some(id) = self.stream.remove_item(&ItemId::from(*id), now) {
                let (position, epoch, outcome) =
                    (entry.position, entry.epoch, entry.outcome.clone());
                self.stream
                    .resolutions
                    .push((id, Resolution::Committed { position, epoch, outcome }));
            }
            self.stream.logged_debits.record_entry(&entry.transaction, state);
        }
        // A block whose transactions have all been executed has nothing to return.
        settled.retain(|settled| {
            settled.block.header != *header || entry_count < payload.transactions.len()
        });
        self.has_new_notice |=
            self.exhausted_senders.insert_notices(payload, self.arrivals.committed_at);
        self.settled_blocks.extend(settled);
        self.complete_barriers(&payload.barriers, now)
    }

    /// Applies the state after the recorded commits to everything that they did not resolve.
    pub fn follow_state(&mut self, conditions: Conditions) {
        let Conditions { state, now, .. } = conditions;
        let settled = std::mem::take(&mut self.settled_blocks);
        self.return_items(settled, conditions);
        self.budget.release_blocks(&self.proposed);
        if std::mem::take(&mut self.has_new_notice) {
            self.stream.requeue_exhausted(&self.exhausted_senders, now);
        }
        self.stream.follow_state(state, now);
        let min_queued_at = self.arrivals.committed_at.saturating_sub(self.tuning.max_proposal_age);
        self.queue.trim_lanes(state, &self.exhausted_senders, min_queued_at);
        self.exhausted_senders.remove_older(min_queued_at);
        self.remove_completed_inclusion_requests(now);
        self.admit_after_barriers(conditions);
    }

    /// Decides the submissions whose barriers are complete. Only a commit advances chain time, so a
    /// confirmation does not decide an expiry that is too late by the head's timestamp.
    pub(crate) fn admit_after_barriers(&mut self, conditions: Conditions) {
        let expiry_limit_ms = conditions.get_stream_expiry_limit_ms();
        while let Some((_, sequence, transaction)) =
            self.unknown_senders.pop_front_if(|(index, _, transaction)| {
                self.barriers.is_complete(*index)
                    || (self.barriers.is_confirmed(*index)
                        && transaction.get_id().get_expiry_ms() <= expiry_limit_ms)
            })
        {
            let checks = PriorChecks { follows_barrier: true, ..PriorChecks::default() };
            self.admit_transaction(sequence, transaction, checks, conditions);
        }
    }

    /// Catches up with a state that skipped blocks, the last of which was `head`.
    pub fn record_snapshot(&mut self, head: (Epoch, Round), conditions: Conditions) {
        self.stream.logged_debits.record_snapshot();
        self.stream.evict_all_invalid(conditions.state, conditions.now);
        let settled = self.proposed.remove_blocks(|proposed| proposed.get_round() <= head);
        self.return_items(settled, conditions);
        // The skipped blocks may have had the outstanding barriers.
        self.barriers.request_barrier();
    }
}
