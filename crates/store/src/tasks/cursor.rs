//! The order in which a scrubber visits a growing sequence.

use std::ops::Range;

use handoff_types::Randomness;

/// Each pass covers the items that exist at its start, since it would never reach the end of a
/// sequence that grows faster. It begins at a random one, so that many nodes share the work.
pub struct ScrubCursor {
    randomness: Randomness,
    pass_length: u64,
    /// The rest of the pass. Each value is used modulo `pass_length`.
    remaining: Range<u64>,
}

impl ScrubCursor {
    pub fn new(randomness: Randomness) -> Self {
        Self { randomness, pass_length: 0, remaining: 0..0 }
    }

    /// Returns the present index among `count` items, which must be positive.
    pub fn get_index(&mut self, count: u64) -> u64 {
        if self.remaining.is_empty() || count < self.pass_length {
            let start = self.randomness.sample_u64() % count;
            (self.pass_length, self.remaining) = (count, start..start + count);
        }
        self.remaining.start % self.pass_length
    }

    pub fn advance_index(&mut self) {
        self.remaining.next();
    }

    pub fn end_pass(&mut self) {
        self.remaining = 0..0;
    }
}

#[cfg(test)]
mod tests {
    use super::{Randomness, ScrubCursor};

    #[test]
    fn each_pass_visits_every_old_item_of_a_sequence_that_grows_faster() {
        let (mut cursor, mut count) = (ScrubCursor::new(Randomness::from_seed(1)), 3);
        for _ in 0..4 {
            let (pass_length, mut indices) = (count, Vec::new());
            for _ in 0..pass_length {
                indices.push(cursor.get_index(count));
                cursor.advance_index();
                count += 4;
            }
            indices.sort_unstable();
            assert_eq!(indices, Vec::from_iter(0..pass_length));
        }
    }
}
