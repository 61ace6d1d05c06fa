//! The items of one class that this node has sent and no block has acknowledged.

use std::collections::VecDeque;
use std::time::Duration;

use crate::in_flight::{InFlight, InFlightItems};
use crate::item::ItemId;
use crate::{InclusionBound, InclusionTimer};

#[derive(Default)]
pub(crate) struct CreditWindow {
    pub in_flight: InFlightItems,
    /// The time in which the quota covers one more byte.
    pub quota_byte_time: Duration,
    /// The quota counts an item as at least this many bytes.
    pub min_quota_weight: usize,
    next_sequence: u64,
    highest_acknowledged_sequence: u64,
    pub in_flight_bytes: usize,
    /// The time and the weight of the recent acknowledgements, and the sum of those weights.
    acknowledgements: VecDeque<(Duration, usize)>,
    acknowledged_bytes: usize,
    /// When the predecessor of the oldest item was covered by the quota or acknowledged, whichever
    /// came first. So a leader neither saves up time by being quick, nor gains any by being late.
    quota_clock: Duration,
}

impl CreditWindow {
    /// Returns the unused credit. The credit is `base_bytes`, plus what blocks have acknowledged after `since`.
    pub fn count_free_bytes(&mut self, base_bytes: usize, since: Duration) -> usize {
        while let Some((_, weight)) = self.acknowledgements.pop_front_if(|(at, _)| *at < since) {
            self.acknowledged_bytes -= weight;
        }
        (base_bytes + self.acknowledged_bytes).saturating_sub(self.in_flight_bytes)
    }

    /// Returns the item's sequence number.
    pub fn add_item(&mut self, id: ItemId, weight: usize, now: Duration) -> u64 {
        self.next_sequence += 1;
        self.in_flight_bytes += weight;
        let (sequence, timer) = (self.next_sequence, InclusionTimer::new(now));
        self.in_flight.push_item(InFlight { sequence, id, timer, weight, first_sent_at: now });
        sequence
    }

    pub fn acknowledge_item(&mut self, sequence: u64, now: Duration) {
        if let Some(oldest) =
            self.in_flight.get_oldest().filter(|oldest| oldest.sequence == sequence)
        {
            self.quota_clock = self.compute_eligible_time(oldest).min(now);
        }
        let weight = self.in_flight.remove_item(sequence).expect("the item is in flight");
        self.highest_acknowledged_sequence = self.highest_acknowledged_sequence.max(sequence);
        self.in_flight_bytes -= weight;
        self.acknowledged_bytes += weight;
        match self.acknowledgements.back_mut() {
            Some((at, total_weight)) if *at == now => *total_weight += weight,
            _ => self.acknowledgements.push_back((now, weight)),
        }
    }

    /// Records a resend, and returns its items: the oldest `min_count`, those that the quota covers
    /// if `includes_eligible`, those that a later item has overtaken, and the newest.
    ///
    /// The others may be waiting in a slow link, where their copies would cause the next resend. If
    /// they were lost instead, the copy of the newest item overtakes them.
    pub fn start_resend(
        &mut self,
        min_count: usize,
        includes_eligible: bool,
        bound: InclusionBound,
        now: Duration,
    ) -> Vec<ItemId> {
        let (item_count, mut eligible_at, mut ids) =
            (self.in_flight.count_items(), self.quota_clock, Vec::new());
        for (index, item) in self.in_flight.iter_items_mut().enumerate() {
            eligible_at = eligible_at.max(item.first_sent_at)
                + self.quota_byte_time * item.weight.max(self.min_quota_weight) as u32;
            if index < min_count
                || (includes_eligible && eligible_at <= now)
                || item.sequence < self.highest_acknowledged_sequence
                || index + 1 == item_count
            {
                item.timer.record_resend(bound, now);
                ids.push(item.id);
            }
        }
        ids
    }

    /// Returns the time at which the quota covers `oldest`, the oldest item.
    pub fn compute_eligible_time(&self, oldest: &InFlight) -> Duration {
        self.quota_clock.max(oldest.first_sent_at)
            + self.quota_byte_time * oldest.weight.max(self.min_quota_weight) as u32
    }
}
