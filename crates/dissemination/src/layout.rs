//! Splitting a payload into Reed-Solomon shards, any two thirds of which rebuild it.

use std::collections::BTreeMap;

use handoff_crypto::hash_parts;
use handoff_types::Hash;

use crate::erasure_decoder::restore_data_shards;

/// A payload of at most this size is a single shard, since more messages would cost more than the
/// bytes that they save.
const MAX_UNCODED_BYTES: usize = 24 << 10;
const TARGET_SHARD_BYTES: usize = 16 << 10;
const MIN_DATA_SHARDS: usize = 4;
/// Each shard is a packet for every node, and its relay costs the leader another.
pub const MAX_DATA_SHARDS: usize = 8;

/// A layout follows from the payload's size, so that a leader cannot choose an expensive one.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Layout {
    payload_bytes: usize,
    pub data_count: usize,
    parity_count: usize,
    pub shard_bytes: usize,
}

impl Layout {
    pub fn new(payload_bytes: usize) -> Self {
        let (data_count, parity_count) = if payload_bytes > MAX_UNCODED_BYTES {
            let data_count =
                payload_bytes.div_ceil(TARGET_SHARD_BYTES).clamp(MIN_DATA_SHARDS, MAX_DATA_SHARDS);
            (data_count, data_count.div_ceil(2))
        } else {
            (1, 0)
        };
        // The codec requires an even size.
        let shard_bytes = payload_bytes.div_ceil(data_count).max(1).next_multiple_of(2);
        Self { payload_bytes, data_count, parity_count, shard_bytes }
    }

    pub fn count_shards(&self) -> usize {
        self.data_count + self.parity_count
    }

    /// Returns the data shards, followed by the parity shards.
    pub fn encode_shards(&self, mut payload: Vec<u8>) -> Vec<Vec<u8>> {
        let Self { data_count, parity_count, shard_bytes, .. } = *self;
        payload.resize(data_count * shard_bytes, 0);
        let mut shards: Vec<_> = payload.chunks(shard_bytes).map(<[u8]>::to_vec).collect();
        if parity_count > 0 {
            let parity = reed_solomon_simd::encode(data_count, parity_count, &shards);
            shards.extend(parity.expect("the codec supports every layout"));
        }
        shards
    }

    /// `shards` holds `data_count` shards of either kind, by index. A Byzantine leader's shards need
    /// not be consistent, so the header's hash must confirm the result.
    pub fn decode_shards(&self, mut shards: BTreeMap<usize, Vec<u8>>) -> Option<Vec<u8>> {
        let Self { payload_bytes, data_count, parity_count, shard_bytes } = *self;
        if shards.range(..data_count).count() < data_count {
            let counts = (data_count, parity_count);
            shards.extend(restore_data_shards(&shards, counts, shard_bytes).ok()?);
        }
        let mut payload = shards.into_values().take(data_count).collect::<Vec<_>>().concat();
        payload.truncate(payload_bytes);
        Some(payload)
    }
}

pub(crate) fn hash_shard(shard: &[u8]) -> Hash {
    hash_parts(&[shard])
}

#[cfg(test)]
mod tests {
    use handoff_types::Randomness;

    use super::*;

    #[test]
    fn every_sufficient_subset_of_every_layout_restores_the_payload() {
        let mut randomness = Randomness::from_seed(1);
        for data_count in MIN_DATA_SHARDS..=MAX_DATA_SHARDS {
            let layout = Layout::new(data_count * TARGET_SHARD_BYTES - 101);
            assert_eq!(layout.data_count, data_count);
            let payload =
                Vec::from_iter((0..layout.payload_bytes).map(|_| randomness.sample_u64() as u8));
            let shards = layout.encode_shards(payload.clone());
            for mask in 0..1_usize << shards.len() {
                let subset = shards.iter().enumerate().filter(|(index, _)| mask >> index & 1 == 1);
                let subset = subset.map(|(index, shard)| (index, shard.clone())).collect();
                let expected = (mask.count_ones() as usize >= data_count).then_some(&payload);
                let actual = layout.decode_shards(subset);
                assert!(actual.as_ref() == expected, "{data_count} data shards, mask {mask:b}");
            }
        }
    }
}
