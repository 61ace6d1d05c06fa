//! The newest valid signatures, each with the digest that it signs.
//!
//! The entries form a ring, so insertions are sequential, and so are most look-ups, since a block keeps
//! the order of each stream. Only a small index is accessed at random, and it fits the CPU cache.

use handoff_crypto::{Hash, Signature};

const SET_COUNT: usize = 1 << 15;
/// A set forgets an entry after this many later ones. That affects 1% of those at half the ring's age.
const SET_LENGTH: usize = 4;

/// Further bits of a digest, and the index of its entry.
type Reference = (u16, u16);

#[derive(Default)]
pub(crate) struct SignatureCache {
    entries: Vec<(Hash, Signature)>,
    /// The type's range is the ring's length: 6 MiB, or two thirds of a second at 100,000 transfers/s.
    next_index: u16,
    /// Each set is newest first. The list is empty until the first insertion.
    sets: Vec<[Reference; SET_LENGTH]>,
}

/// Returns the index of the set of `digest`, and its tag, which is never that of an unused reference.
fn locate_digest(Hash([first, second, third, fourth, ..]): &Hash) -> (usize, u16) {
    let [index, tag] = [[*first, *second], [*third, *fourth]].map(u16::from_le_bytes);
    (usize::from(index) % SET_COUNT, tag | 1)
}

impl SignatureCache {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Loads the index of `digests` into the CPU cache, in one pass whose misses overlap.
    pub fn prefetch_digests<'a>(&self, digests: impl Iterator<Item = &'a Hash>) {
        let sets = digests.filter_map(|digest| self.sets.get(locate_digest(digest).0));
        std::hint::black_box(sets.fold(0, |sum, [(tag, _), ..]| sum ^ tag));
    }

    pub fn contains(&self, digest: &Hash, signature: &Signature) -> bool {
        let (set_index, expected_tag) = locate_digest(digest);
        self.sets.get(set_index).into_iter().flatten().any(|&(tag, index)| {
            tag == expected_tag && {
                let (other_digest, other_signature) = &self.entries[usize::from(index)];
                other_digest == digest && other_signature == signature
            }
        })
    }

    pub fn insert_signature(&mut self, digest: Hash, signature: Signature) {
        if self.is_empty() {
            self.sets = vec![Default::default(); SET_COUNT];
        }
        match self.entries.get_mut(usize::from(self.next_index)) {
            Some(entry) => *entry = (digest, signature),
            None => self.entries.push((digest, signature)),
        }
        let (set_index, tag) = locate_digest(&digest);
        let [first, second, third, _] = self.sets[set_index];
        self.sets[set_index] = [(tag, self.next_index), first, second, third];
        self.next_index = self.next_index.wrapping_add(1);
    }
}

#[cfg(test)]
mod tests {
    use handoff_crypto::Randomness;

    use super::*;

    const MAX_ENTRY_COUNT: usize = 1 << u16::BITS;

    #[test]
    fn only_exact_pairs_are_found_and_nearly_all_recent_ones() {
        let (mut cache, mut randomness) = (SignatureCache::default(), Randomness::from_seed(1));
        assert!(!cache.contains(&Hash::default(), &Signature::default()));
        let sample_pair =
            |_| (Hash(randomness.sample_bytes()), Signature(randomness.sample_bytes()));
        let pairs = Vec::from_iter((0..2 * MAX_ENTRY_COUNT).map(sample_pair));
        pairs.iter().for_each(|(digest, signature)| cache.insert_signature(*digest, *signature));
        let count_found = |pairs: &[(Hash, Signature)]| {
            pairs.iter().filter(|(digest, signature)| cache.contains(digest, signature)).count()
        };
        let recent = &pairs[pairs.len() - MAX_ENTRY_COUNT / 2..];
        assert_eq!(count_found(&pairs[..MAX_ENTRY_COUNT]), 0);
        assert!(count_found(recent) > recent.len() * 99 / 100);
        for &(digest, signature) in recent {
            let (mut other_digest, mut other_signature) = (digest, signature);
            other_digest.0[31] ^= 1;
            other_signature.0[63] ^= 1;
            assert_eq!(count_found(&[(other_digest, signature), (digest, other_signature)]), 0);
        }
    }
}
