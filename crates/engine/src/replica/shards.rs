//! Splitting a batch into Reed-Solomon shards, assigning them to relays, and decoding them.
//!
//! Recipients form groups within localities. The leader sends each shard to one member of each
//! group, which relays it to the others. Any two thirds of the shards rebuild the batch.
//! `journal/dissemination.md` compares this with inline payloads and with a relay tree.

use std::collections::BTreeMap;

use handoff_crypto::hash_parts;
use handoff_types::limits::MAX_PAYLOAD_BYTES;
use handoff_types::{Hash, PublicKey};

/// The leader sends a payload to everyone itself while that is at most this many bytes in all.
pub(super) const DIRECT_BUDGET_BYTES: usize = 4 << 20;
/// Limits the size of a group, unless that leaves fewer than two members for each shard.
const RELAY_BUDGET_BYTES: usize = 640 << 10;
/// A smaller shard counts as this much of that budget, for its manifest and its system call.
const MIN_COPY_BYTES: usize = 4 << 10;
/// A batch of at most this size may be one shard without parity.
pub(super) const MAX_UNCODED_BYTES: usize = 64 << 10;
const TARGET_SHARD_BYTES: usize = 16 << 10;
const MIN_DATA_SHARDS: usize = 4;
const MAX_DATA_SHARDS: usize = 20;

/// One of two for the batch's size, so that a leader cannot choose an expensive one.
#[derive(Clone, Copy, Debug)]
pub(super) struct Layout {
    batch_bytes: usize,
    data_count: usize,
    parity_count: usize,
    shard_bytes: usize,
}

/// The leader sends shard `index` to `relay`, which sends it to `recipients`.
pub(super) struct Assignment {
    pub index: usize,
    pub relay: PublicKey,
    pub recipients: Vec<PublicKey>,
}

impl Layout {
    pub fn new(batch_bytes: usize, has_parity: bool) -> Self {
        let (data_count, parity_count) = if has_parity {
            let data_count =
                batch_bytes.div_ceil(TARGET_SHARD_BYTES).clamp(MIN_DATA_SHARDS, MAX_DATA_SHARDS);
            (data_count, data_count.div_ceil(2))
        } else {
            (1, 0)
        };
        // The codec requires an even size.
        let shard_bytes = batch_bytes.div_ceil(data_count).max(1).next_multiple_of(2);
        Self { batch_bytes, data_count, parity_count, shard_bytes }
    }

    fn count_shards(&self) -> usize {
        self.data_count + self.parity_count
    }

    /// Also bounds the copies that one relay sends for one batch.
    fn get_max_group_size(&self) -> usize {
        (RELAY_BUDGET_BYTES / self.shard_bytes.max(MIN_COPY_BYTES)).max(2 * self.count_shards())
    }

    /// Earlier members of a locality become its relays. The result is in sending order: the data
    /// shards of each locality in turn, then the parity, which therefore delays nothing.
    pub fn assign_relays(&self, localities: &[Vec<PublicKey>]) -> Vec<Assignment> {
        let mut assignments = Vec::new();
        for locality in localities {
            let group_count = locality.len().div_ceil(self.get_max_group_size());
            for offset in 0..group_count {
                let group: Vec<_> = locality[offset..].iter().step_by(group_count).collect();
                // With fewer members, one failure loses more shards than the parity replaces.
                let count = if group.len() >= 3 { self.count_shards() } else { self.data_count };
                assignments.extend((0..count).map(|index| {
                    let relay = *group[index % group.len()];
                    let others = group.iter().map(|peer| **peer).filter(|peer| *peer != relay);
                    Assignment { index, relay, recipients: others.collect() }
                }));
            }
        }
        assignments.sort_by_key(|assignment| assignment.index >= self.data_count);
        assignments
    }

    /// Returns the data shards, followed by the parity shards.
    pub fn encode_shards(&self, mut batch: Vec<u8>) -> Vec<Vec<u8>> {
        let Self { data_count, parity_count, shard_bytes, .. } = *self;
        batch.resize(data_count * shard_bytes, 0);
        let mut shards: Vec<_> = batch.chunks(shard_bytes).map(<[u8]>::to_vec).collect();
        if parity_count > 0 {
            let parity = reed_solomon_simd::encode(data_count, parity_count, &shards);
            shards.extend(parity.expect("the codec supports every layout"));
        }
        shards
    }
}

pub(super) fn hash_shard(shard: &[u8]) -> Hash {
    hash_parts(&[shard])
}

/// The shards of one batch that have arrived. It holds at most the batch's size.
pub(super) struct Decoder {
    layout: Layout,
    shard_hashes: Vec<Hash>,
    /// `None` once the batch is decoded.
    shards: Option<BTreeMap<usize, Vec<u8>>>,
    remaining_copy_count: usize,
}

impl Decoder {
    /// Returns `None` if the size and the number of hashes match no layout.
    pub fn new(batch_bytes: usize, shard_hashes: Vec<Hash>) -> Option<Self> {
        let layout = Layout::new(batch_bytes, shard_hashes.len() > 1);
        let max_bytes = if layout.parity_count > 0 { MAX_PAYLOAD_BYTES } else { MAX_UNCODED_BYTES };
        let is_valid = batch_bytes <= max_bytes && shard_hashes.len() == layout.count_shards();
        let (shards, remaining_copy_count) = (Some(BTreeMap::new()), layout.get_max_group_size());
        is_valid.then_some(Self { layout, shard_hashes, shards, remaining_copy_count })
    }

    /// Returns 0 once the batch is decoded.
    pub fn count_received_shards(&self) -> usize {
        self.shards.as_ref().map_or(0, BTreeMap::len)
    }

    pub fn is_finished(&self) -> bool {
        self.shards.is_none()
    }

    /// Returns the hash of `shard` if it belongs to this batch.
    pub fn check_shard(&self, shard: &[u8]) -> Option<Hash> {
        let hash = (shard.len() == self.layout.shard_bytes).then(|| hash_shard(shard));
        hash.filter(|hash| self.shard_hashes.contains(hash))
    }

    /// Returns whether `copy_count` more copies are within what an honest leader asks of a relay.
    pub fn acquire_copies(&mut self, copy_count: usize) -> bool {
        let remaining = self.remaining_copy_count.checked_sub(copy_count);
        remaining.inspect(|count| self.remaining_copy_count = *count).is_some()
    }

    /// `hash` is from [`Decoder::check_shard`]. Returns the batch's encoding, at most once. A
    /// Byzantine leader's shards need not be consistent, so the header's hash must confirm it.
    pub fn add_shard(&mut self, hash: &Hash, shard: &[u8]) -> Option<Vec<u8>> {
        let Layout { batch_bytes, data_count, parity_count, .. } = self.layout;
        let shards = self.shards.as_mut()?;
        let indices = (0..).zip(&self.shard_hashes).filter(|(_, other)| *other == hash);
        shards.extend(indices.map(|(index, _)| (index, shard.to_vec())));
        let mut data = self.shards.take_if(|shards| shards.len() >= data_count)?;
        let parity = data.split_off(&data_count);
        if data.len() < data_count {
            let known = data.iter().map(|(index, shard)| (*index, shard));
            let parity = parity.iter().map(|(index, shard)| (index - data_count, shard));
            data.extend(reed_solomon_simd::decode(data_count, parity_count, known, parity).ok()?);
        }
        let mut batch = data.into_values().collect::<Vec<_>>().concat();
        batch.truncate(batch_bytes);
        Some(batch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BATCH_SIZES: [usize; 6] = [9, 30_001, 65_537, 120_000, 700_001, MAX_PAYLOAD_BYTES];

    #[test]
    fn batch_is_decoded_without_any_third_of_its_shards() {
        for batch_bytes in BATCH_SIZES {
            let batch: Vec<_> = (0..batch_bytes).map(|index| (index % 251) as u8).collect();
            let shards = Layout::new(batch_bytes, true).encode_shards(batch.clone());
            let hashes: Vec<_> = shards.iter().map(|shard| hash_shard(shard)).collect();
            for first_lost in [0, 1, shards.len() / 2, shards.len() - 1] {
                let mut decoder = Decoder::new(batch_bytes, hashes.clone()).unwrap();
                let received = shards.iter().cycle().skip(first_lost + shards.len() / 3);
                let decoded: Vec<_> = (received.take(shards.len() - shards.len() / 3))
                    .filter_map(|shard| decoder.add_shard(&hash_shard(shard), shard))
                    .collect();
                assert!(decoded == [batch.clone()], "{batch_bytes} bytes, from {first_lost}");
            }
        }
    }

    #[test]
    fn every_peer_receives_each_data_shard_once_within_the_relay_limit() {
        let peers: Vec<_> = (0..=200).map(|index| PublicKey([index; 32])).collect();
        for locality_size in [1, 2, 7, 30, 201] {
            let coded_layouts = BATCH_SIZES.map(|size| Layout::new(size, true));
            for layout in coded_layouts.into_iter().chain([Layout::new(30_001, false)]) {
                let localities: Vec<_> = peers.chunks(locality_size).map(<[_]>::to_vec).collect();
                let mut received = vec![Vec::new(); layout.count_shards()];
                let mut copy_counts = BTreeMap::<_, usize>::new();
                for Assignment { index, relay, recipients } in layout.assign_relays(&localities) {
                    *copy_counts.entry(relay).or_default() += recipients.len();
                    received[index].extend(recipients.into_iter().chain([relay]));
                }
                for receivers in &mut received[..layout.data_count] {
                    receivers.sort();
                    assert_eq!(*receivers, peers);
                }
                assert!(copy_counts.values().all(|count| *count <= layout.get_max_group_size()));
            }
        }
    }

    #[test]
    fn invalid_manifests_shards_and_relay_requests_are_refused() {
        let create_decoder = |batch_bytes, shard_count| {
            Decoder::new(batch_bytes, vec![hash_shard(&[0; 7]); shard_count])
        };
        for (size, shard_count) in [(u32::MAX as usize, 30), (100_000, 30), (100_000, 1), (9, 0)] {
            assert!(
                create_decoder(size, shard_count).is_none(),
                "{size} bytes, {shard_count} shards"
            );
        }
        let mut decoder = create_decoder(1 << 20, 30).unwrap();
        assert_eq!(decoder.check_shard(&[0; 7]), None);
        assert!(decoder.acquire_copies(59) && !decoder.acquire_copies(2));
    }
}
