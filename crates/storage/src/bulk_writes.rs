//! The recent large writes to the journal, the history and the increments, whose older pages leave the page cache.
//!
//! A peak load writes 30 MB/s that are rarely read. If the cache kept all of it, each write would need
//! memory that has long been unused, and on a virtual machine each first access to that is a fault in
//! the host. Smaller writes stay cached. `journal/decisions/cost-of-a-follower.md` has the measurements.

use std::collections::VecDeque;
use std::ops::Range;

/// The size of about 1,500 transfers.
const MIN_WRITE_BYTES: u64 = 256 << 10;
/// About 4 s at 100,000 transfers/s, which covers receipts, subscribers and lagging peers.
const RETAINED_BYTES: u64 = 128 << 20;
/// Beyond this many writes, the oldest is forgotten and stays cached.
const MAX_WRITE_COUNT: usize = (2 * RETAINED_BYTES / MIN_WRITE_BYTES) as usize;
/// Linux evicts only the folios that a range covers whole, and a folio has at most this size.
const MAX_FOLIO_BYTES: u64 = 2 << 20;

/// It holds paths, because an open file would keep its space after its removal.
#[derive(Default)]
pub struct BulkWrites {
    /// Oldest first.
    writes: VecDeque<(String, Range<u64>)>,
    byte_count: u64,
}

impl BulkWrites {
    pub fn record_write(&mut self, path: &str, range: Range<u64>) {
        if range.end - range.start < MIN_WRITE_BYTES {
            return;
        }
        self.byte_count += range.end - range.start;
        self.writes.push_back((path.to_owned(), range));
        if self.writes.len() > MAX_WRITE_COUNT {
            self.pop_expired_write();
        }
    }

    /// Returns the range to evict for the oldest write, while more than [`RETAINED_BYTES`] are recorded.
    pub fn pop_expired_write(&mut self) -> Option<(String, Range<u64>)> {
        let (path, range) = self.writes.pop_front_if(|_| self.byte_count > RETAINED_BYTES)?;
        self.byte_count -= range.end - range.start;
        Some((path, range.start - range.start % MAX_FOLIO_BYTES..range.end))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_large_writes_expire_and_the_newest_are_retained() {
        const WRITE_BYTES: u64 = 1 << 20;
        let mut writes = BulkWrites::default();
        for index in 0..RETAINED_BYTES / WRITE_BYTES + 2 {
            writes.record_write("small", 0..MIN_WRITE_BYTES - 1);
            writes.record_write("large", index * WRITE_BYTES..(index + 1) * WRITE_BYTES);
        }
        let expected = [1, 2].map(|count| ("large".to_owned(), 0..count * WRITE_BYTES));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| writes.pop_expired_write())), expected);
    }

    #[test]
    fn the_queue_is_bounded_without_an_eviction() {
        let mut writes = BulkWrites::default();
        (0..2 * MAX_WRITE_COUNT).for_each(|_| writes.record_write("file", 0..MIN_WRITE_BYTES));
        assert_eq!(writes.writes.len(), MAX_WRITE_COUNT);
    }
}
