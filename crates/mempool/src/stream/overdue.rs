//! Handles the items that the proposers have left out: requeues, resends and reports them.

use std::time::Duration;

use handoff_types::compute_transfer_time;
use handoff_types::limits::{MAX_KEY_PROOFS_PER_BLOCK, MAX_STAKE_CHANGES_PER_BLOCK};

use super::Stream;
use super::class_queue::Subqueue;
use super::entry::Stage;
use crate::item::ItemId;
use crate::notices::ExhaustedSenders;
use crate::{BlockArrivals, Class, Conditions, InclusionBound, Item, Lateness, Segment};

impl Stream {
    /// Takes an item out of its window, as a block with it would have, and queues it behind the others.
    fn requeue_in_flight(&mut self, id: ItemId, now: Duration) {
        let entry = self.entries.get_mut(&id).expect("the item is in flight");
        if let Stage::InFlight { sequence } = std::mem::replace(&mut entry.stage, Stage::Unsent) {
            let queue = &mut self.queues[entry.class as usize];
            queue.window.acknowledge_item(sequence, now);
            queue.unsent[Subqueue::General as usize].push_back((id, now));
        }
    }

    /// Requeues the transfers that a proposer has dropped, as far as the log justifies that. The others
    /// stay owed, and are resent as soon as the next term begins.
    pub fn requeue_exhausted(&mut self, senders: &ExhaustedSenders, now: Duration) {
        let mut exhausted_ids = Vec::new();
        for item in self.queues.iter_mut().flat_map(|queue| queue.window.in_flight.iter_items_mut())
        {
            let entry = &self.entries[&item.id];
            if senders.is_dropped(&entry.item, item.first_sent_at) {
                item.timer.record_drop();
                exhausted_ids
                    .extend(entry.is_sender_exhausted(&self.logged_debits).then_some(item.id));
            }
        }
        exhausted_ids.into_iter().for_each(|id| self.requeue_in_flight(id, now));
    }

    /// Whether an honest proposer may have omitted the item, because its fee might not have been paid.
    fn is_omission_justified(
        &self,
        id: &ItemId,
        Conditions { state, min_lifetime_ms, .. }: Conditions,
    ) -> bool {
        let entry = &self.entries[id];
        entry.is_sender_exhausted(&self.logged_debits)
            || entry.item.get_transaction().is_some_and(|transaction| {
                transaction.body.expires_at_ms <= state.get_chain_time_ms() + min_lifetime_ms
                    && state.get_cost(transaction).is_some()
            })
    }

    /// Returns whether a resend is due in the class at `index`, and its lateness. A late item whose
    /// omission is justified is requeued instead, since its block may have had no capacity for a notice.
    fn assess_oldest(
        &mut self,
        index: usize,
        bound: InclusionBound,
        arrivals: BlockArrivals,
        conditions: Conditions,
    ) -> (bool, Lateness) {
        let timely = (false, Lateness::Timely);
        while let window = &self.queues[index].window
            && let Some(oldest) = window.in_flight.get_oldest()
        {
            let (id, eligible_at) = (oldest.id, window.compute_eligible_time(oldest));
            let assessment = oldest.timer.assess_delay(eligible_at, bound, arrivals);
            if assessment == timely || !self.is_omission_justified(&id, conditions) {
                return assessment;
            }
            self.requeue_in_flight(id, conditions.now);
            self.evict_invalid(conditions.state, conditions.now);
        }
        timely
    }

    /// Applies the inclusion bound to the oldest item of each class.
    pub fn check_inclusion(
        &mut self,
        mut bound: InclusionBound,
        arrivals: BlockArrivals,
        conditions: Conditions,
    ) -> InclusionReport {
        let Conditions { state, validator_count, is_staked, now, .. } = conditions;
        self.evict_invalid(state, now);
        let block_gap = arrivals.mean_gap.min(bound.timeout).max(bound.block_interval);
        let byte_time = block_gap * validator_count as u32 / self.tuning.total_quota_bytes as u32;
        // If every node has as much in flight as this one, a new leader must first receive and
        // verify all of it. Replacing that leader would only give the same backlog to the next.
        let own_bytes = self.queues[Class::Transfer as usize].window.in_flight_bytes;
        let receive_time = compute_transfer_time(2 * own_bytes * validator_count);
        if bound.expects_backlog {
            bound.timeout += receive_time.min(self.tuning.max_backlog_allowance);
        }
        let mut report = InclusionReport::default();
        for index in 0..self.queues.len() {
            let window = &mut self.queues[index].window;
            window.quota_byte_time = byte_time;
            if index == Class::StakeChange as usize {
                // The stake changes of all other lanes may have key proofs.
                window.quota_byte_time *=
                    (MAX_STAKE_CHANGES_PER_BLOCK / MAX_KEY_PROOFS_PER_BLOCK) as u32;
            } else if index == Class::Large as usize {
                // A block may have capacity for only one, so each counts as the smallest block.
                window.min_quota_weight = self.tuning.min_block_bytes;
            }
            let (is_resend_due, lateness) = self.assess_oldest(index, bound, arrivals, conditions);
            if is_resend_due {
                // The quota may exceed an unstaked node's link, and only a validator's complaint
                // requires that the leader has every eligible item.
                let min_count = match is_staked {
                    _ if index == Class::Large as usize => self.tuning.inclusion_request_length,
                    true => self.tuning.max_job_length,
                    false => self.tuning.unstaked_resend_length,
                };
                let ids = self.queues[index].window.start_resend(min_count, is_staked, bound, now);
                let entries = ids.iter().map(|id| &self.entries[id]);
                report.resent_items.extend(entries.map(|entry| (entry.class, entry.item.clone())));
            }
            if is_resend_due || lateness > Lateness::Timely {
                let length = match is_staked && index == Class::Transfer as usize {
                    true => self.tuning.count_requested_transfers(validator_count),
                    false => self.tuning.inclusion_request_length,
                };
                let oldest = self.iter_in_flight(&self.queues[index], Duration::ZERO).take(length);
                report.overdue.extend(oldest);
            }
            report.lateness = report.lateness.max(lateness);
        }
        report
    }
}

/// What the leader has left out of its blocks.
#[derive(Default)]
pub struct InclusionReport {
    pub lateness: Lateness,
    /// The items to send directly to the proposers.
    pub resent_items: Vec<(Class, Item)>,
    /// The oldest resent or overdue items, which an inclusion request carries.
    pub overdue: Segment,
}
