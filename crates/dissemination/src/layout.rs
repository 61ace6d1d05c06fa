//! Splitting a payload into Reed-Solomon shards, any two thirds of which rebuild it.

use std::collections::BTreeMap;

use handoff_crypto::hash_parts;
use handoff_types::Hash;

/// A payload of at most this size is a single shard, since more messages would cost more than the
/// bytes that they save.
const MAX_UNCODED_BYTES: usize = 24 << 10;
const TARGET_SHARD_BYTES: usize = 16 << 10;
const MIN_DATA_SHARDS: usize = 4;
/// Each shard is a packet for every node, and its relay costs the leader another.
const MAX_DATA_SHARDS: usize = 8;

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

    /// `data` holds `data_count` shards of either kind, by index. A Byzantine leader's shards need
    /// not be consistent, so the header's hash must confirm the result.
    pub fn decode_shards(&self, mut data: BTreeMap<usize, Vec<u8>>) -> Option<Vec<u8>> {
        let Self { payload_bytes, data_count, parity_count, .. } = *self;
        let parity = data.split_off(&data_count);
        if data.len() < data_count {
            let known = data.iter().map(|(index, shard)| (*index, shard));
            let parity = parity.iter().map(|(index, shard)| (index - data_count, shard));
            data.extend(reed_solomon_simd::decode(data_count, parity_count, known, parity).ok()?);
        }
        let mut payload = data.into_values().collect::<Vec<_>>().concat();
        payload.truncate(payload_bytes);
        Some(payload)
    }
}

pub(crate) fn hash_shard(shard: &[u8]) -> Hash {
    hash_parts(&[shard])
}
