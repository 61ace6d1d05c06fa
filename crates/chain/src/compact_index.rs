//! An immutable index of consecutive items, in under 5 bytes for each.
//!
//! Entries are grouped by the high bits of their fingerprint. An entry has the item's offset, and as
//! many of the fingerprint's low bits as fit. Like [`crate::HashIndex`], it returns candidates.

/// The mean length of a group is from half of this to this, which is one cache line.
const GROUP_LENGTH_BITS: u32 = 4;

pub struct CompactIndex {
    first_item_index: usize,
    offset_bits: u32,
    /// The start of each group in `entries`, and the end of the last.
    group_starts: Vec<u32>,
    entries: Vec<u32>,
}

impl CompactIndex {
    /// `fingerprints` are those of the items from `first_item_index` on. There are fewer than 2^31.
    pub fn new(first_item_index: usize, fingerprints: &[u32]) -> Self {
        let offset_bits = fingerprints.len().next_power_of_two().ilog2().max(GROUP_LENGTH_BITS + 1);
        let mut index = Self {
            first_item_index,
            offset_bits,
            group_starts: vec![0; (1 << (offset_bits - GROUP_LENGTH_BITS)) + 1],
            entries: vec![0; fingerprints.len()],
        };
        for fingerprint in fingerprints {
            let group_index = index.select_group(*fingerprint);
            index.group_starts[group_index] += 1;
        }
        let mut end = 0;
        for start in &mut index.group_starts {
            end += *start;
            *start = end;
        }
        for (fingerprint, offset) in fingerprints.iter().zip(0..) {
            let group_index = index.select_group(*fingerprint);
            index.group_starts[group_index] -= 1;
            let entry_index = index.group_starts[group_index] as usize;
            index.entries[entry_index] = fingerprint << offset_bits | offset;
        }
        index
    }

    /// Returns the item index after the last.
    pub fn get_end(&self) -> usize {
        self.first_item_index + self.entries.len()
    }

    fn select_group(&self, fingerprint: u32) -> usize {
        (fingerprint >> (u32::BITS + GROUP_LENGTH_BITS - self.offset_bits)) as usize
    }

    pub fn iter_candidates(&self, fingerprint: u32) -> impl Iterator<Item = usize> {
        let starts = &self.group_starts[self.select_group(fingerprint)..];
        let entries = self.entries[starts[0] as usize..starts[1] as usize].iter();
        let offsets = entries.map(move |entry| entry ^ fingerprint << self.offset_bits);
        let offsets = offsets.filter(|offset| offset >> self.offset_bits == 0);
        offsets.map(|offset| self.first_item_index + offset as usize)
    }
}

#[cfg(test)]
mod tests {
    use handoff_types::Randomness;

    use super::*;

    #[test]
    fn every_item_is_a_candidate_and_few_others_are() {
        let mut randomness = Randomness::from_seed(1);
        for length in [0, 1, 32, 33, 4096, 100_000] {
            let fingerprints: Vec<_> =
                (0..length).map(|_| randomness.sample_u64() as u32).collect();
            let (index, mut candidate_count) = (CompactIndex::new(7, &fingerprints), 0);
            for (fingerprint, item_index) in fingerprints.iter().zip(7..) {
                assert!(
                    index.iter_candidates(*fingerprint).any(|candidate| candidate == item_index)
                );
                candidate_count += index.iter_candidates(*fingerprint).count();
            }
            assert!(candidate_count <= length + length / 100, "{candidate_count} for {length}");
        }
    }
}
