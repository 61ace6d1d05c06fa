//! The entries for which an owner paid the fee because it had no free entry left.
//!
//! Such an entry has the same bytes as a free one, so only this record shows its fee.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::TransactionId;

/// The record takes at most 160 KiB.
const MAX_PAID_ENTRY_COUNT: usize = 4096;

#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaidEntries {
    /// The timestamp and the id of each of the latest entries.
    entries: BTreeSet<(u64, TransactionId)>,
    /// The first and the last timestamp of the evicted entries.
    evicted_range_ms: Option<(u64, u64)>,
}

impl PaidEntries {
    pub fn insert_entry(&mut self, timestamp_ms: u64, id: TransactionId) {
        self.entries.insert((timestamp_ms, id));
        if self.entries.len() > MAX_PAID_ENTRY_COUNT
            && let Some((last_ms, _)) = self.entries.pop_first()
        {
            self.evicted_range_ms.get_or_insert((last_ms, last_ms)).1 = last_ms;
        }
    }

    /// Returns `None` if the entry may have been evicted.
    pub fn is_paid(&self, timestamp_ms: u64, id: TransactionId) -> Option<bool> {
        let is_paid = self.entries.contains(&(timestamp_ms, id));
        let is_complete = (self.evicted_range_ms)
            .is_none_or(|(first_ms, last_ms)| !(first_ms..=last_ms).contains(&timestamp_ms));
        (is_paid || is_complete).then_some(is_paid)
    }
}

#[cfg(test)]
mod tests {
    use handoff_types::TransactionId;

    use super::{MAX_PAID_ENTRY_COUNT, PaidEntries};

    #[test]
    fn an_evicted_entry_is_not_reported_as_free() {
        let (mut entries, id) = (PaidEntries::default(), TransactionId([1; 32]));
        (10..12 + MAX_PAID_ENTRY_COUNT as u64)
            .for_each(|time_ms| entries.insert_entry(time_ms, id));
        let actual = [9, 10, 11, 12].map(|timestamp_ms| entries.is_paid(timestamp_ms, id));
        assert_eq!(actual, [Some(false), None, None, Some(true)]);
        assert_eq!(entries.is_paid(12, TransactionId([2; 32])), Some(false));
    }
}
