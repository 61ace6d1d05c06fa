//! Selecting the entries that archives verify before this node's disk counts as removable.
//!
//! A node may hold more entries than an archive can read for one query, so a cursor records how far
//! they have been verified. A second cursor repeats the verification, to find later damage.

use std::ops::Range;

/// The most entries, about 14 MB, whose verification one query repeats.
const MAX_REPEATED_ENTRIES: u64 = 1 << 16;
/// Late responses shorten a query to no fewer than 128 entries.
const MAX_HALVINGS: u32 = 10;

#[derive(Clone, Copy, Default)]
pub struct Audit {
    /// Enough archives have verified each unpruned entry below this position at least once.
    verified_end: u64,
    /// Where the repeated verification continues.
    repeated_end: u64,
    /// Where the present repetition ends. It would never reach the end of a growing log.
    pass_end: u64,
    /// How many repetitions have begun. Each begins when the previous one is complete.
    pub pass_count: u64,
    /// Whether the last query was a repetition.
    is_repeating: bool,
    /// How often late responses have halved the length of a query.
    halving_count: u32,
}

impl Audit {
    pub fn get_verified_end(&self) -> u64 {
        self.verified_end
    }

    /// Returns the positions that a store verifies next: all of `unpruned` that were never verified,
    /// and the next of the repetition.
    pub fn list_store_positions(&self, unpruned: Range<u64>) -> [Range<u64>; 2] {
        let repeated_start = self.repeated_end.max(unpruned.start);
        [
            self.verified_end.max(unpruned.start)..unpruned.end,
            repeated_start..self.pass_end.min(repeated_start + MAX_REPEATED_ENTRIES),
        ]
    }

    /// `start` is the first unpruned position. `get_confirmed_end` returns how far enough archives
    /// have just verified the entries from the given position.
    pub fn advance_cursors(self, start: u64, get_confirmed_end: impl Fn(u64) -> u64) -> Self {
        let [verified_end, repeated_end] = [self.verified_end, self.repeated_end]
            .map(|cursor| cursor.max(start))
            .map(|cursor| cursor.max(get_confirmed_end(cursor)));
        Self { verified_end, repeated_end, ..self }
    }

    /// An archive that is busy with audits responds to all nodes too late to permit pruning, so the
    /// queries shrink faster than they grow.
    pub fn record_round(&mut self, has_response: bool) {
        self.halving_count = match has_response {
            true => self.halving_count.saturating_sub(1),
            false => (self.halving_count + 4).min(MAX_HALVINGS),
        };
    }

    /// Returns the part of `unpruned` for the next query. Once few entries are unverified, the
    /// queries alternate between those and the repetition.
    pub fn select_positions(&mut self, unpruned: Range<u64>) -> Range<u64> {
        let first_unverified = self.verified_end.max(unpruned.start);
        self.is_repeating = !self.is_repeating
            && first_unverified > unpruned.start
            && unpruned.end.saturating_sub(first_unverified) <= MAX_REPEATED_ENTRIES;
        let max_length = (2 * MAX_REPEATED_ENTRIES) >> self.halving_count;
        if !self.is_repeating {
            return first_unverified..unpruned.end.min(first_unverified + max_length);
        }
        self.repeated_end = self.repeated_end.max(unpruned.start);
        if !(unpruned.start..self.pass_end).contains(&self.repeated_end) {
            (self.repeated_end, self.pass_end) = (unpruned.start, self.verified_end);
            self.pass_count += 1;
        }
        self.repeated_end
            ..unpruned.end.min(self.repeated_end + max_length.min(MAX_REPEATED_ENTRIES))
    }
}

#[cfg(test)]
mod tests {
    use super::Audit;

    #[test]
    fn the_repetition_returns_to_the_start_of_a_growing_log() {
        let (mut audit, mut repetition_count) = (Audit::default(), 0);
        for log_size in 100..110 {
            let positions = audit.select_positions(0..log_size);
            repetition_count += u64::from(audit.is_repeating && positions.start == 0);
            let get_end = |cursor| if positions.contains(&cursor) { positions.end } else { 0 };
            audit = audit.advance_cursors(0, get_end);
        }
        assert_eq!((repetition_count, audit.pass_count), (5, 5));
    }

    #[test]
    fn late_responses_shorten_the_queries_until_the_archives_keep_up() {
        let mut audit = Audit::default();
        let lengths = [true, false, false, false, true, true].map(|has_response| {
            audit.record_round(has_response);
            audit.select_positions(0..1 << 30).end
        });
        assert_eq!(lengths, [131_072, 8192, 512, 128, 256, 512]);
    }
}
