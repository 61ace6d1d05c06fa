//! Selecting the entries that archives verify before this node's disk counts as removable.
//!
//! A node may hold more entries than an archive can read for one query, so a cursor records how far
//! they have been verified. A second cursor repeats the verification, to find later damage.

use std::ops::Range;

/// The most entries, about 14 MB, whose verification one query repeats.
const MAX_REPEATED_ENTRIES: u64 = 1 << 16;

#[derive(Clone, Copy, Default)]
pub struct Audit {
    /// Enough archives have verified each unpruned entry below this position at least once.
    verified_end: u64,
    /// Where the repeated verification continues.
    repeated_end: u64,
    /// Whether the last query was a repetition.
    is_repeating: bool,
}

impl Audit {
    pub fn get_verified_end(&self) -> u64 {
        self.verified_end
    }

    /// `start` is the first unpruned position. `get_confirmed_end` returns how far enough archives
    /// have just verified the entries from the given position.
    pub fn advance_cursors(self, start: u64, get_confirmed_end: impl Fn(u64) -> u64) -> Self {
        let [verified_end, repeated_end] = [self.verified_end, self.repeated_end]
            .map(|cursor| cursor.max(start))
            .map(|cursor| cursor.max(get_confirmed_end(cursor)));
        Self { verified_end, repeated_end, ..self }
    }

    /// Returns the part of `unpruned` for the next query. Once few entries are unverified, the
    /// queries alternate between those and the repetition.
    pub fn select_positions(&mut self, unpruned: Range<u64>) -> Range<u64> {
        let first_unverified = self.verified_end.max(unpruned.start);
        self.is_repeating = !self.is_repeating
            && first_unverified > unpruned.start
            && unpruned.end.saturating_sub(first_unverified) <= MAX_REPEATED_ENTRIES;
        if !self.is_repeating {
            return first_unverified..unpruned.end;
        }
        if !(unpruned.start..self.verified_end).contains(&self.repeated_end) {
            self.repeated_end = unpruned.start;
        }
        self.repeated_end..unpruned.end.min(self.repeated_end + MAX_REPEATED_ENTRIES)
    }
}
