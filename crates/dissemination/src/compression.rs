//! Compressing payloads and relayed streams. Their signatures do not shrink, but their repeated
//! accounts, amounts and times do.

use std::cell::RefCell;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::encode;
use handoff_types::limits::MAX_PAYLOAD_BYTES;
use zstd::bulk::Decompressor;

use crate::transfer_matcher::compress_transfers;

/// A shorter encoding fits a few packets, and shrinks by under a fifth.
const MIN_COMPRESSED_BYTES: usize = 4 << 10;
/// In a shorter payload, zstd's own search finds about as many matches.
const MIN_MATCHED_BYTES: usize = 256 << 10;
/// This bounds the work that a byte from a peer can cause. Signatures keep transfers below it.
const MAX_RATIO: usize = 4;
/// Higher levels gain little on signatures and keys.
const LEVEL: i32 = 1;

thread_local! {
    /// A new context costs as much as a gateway's batch.
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub fn compress_payload(payload: &[u8]) -> Vec<u8> {
    let frame = (payload.len() >= MIN_MATCHED_BYTES).then(|| compress_transfers(payload));
    frame.flatten().unwrap_or_else(|| compress_bytes(payload))
}

fn compress_bytes(bytes: &[u8]) -> Vec<u8> {
    zstd::bulk::compress(bytes, LEVEL).expect("the output buffer has capacity for any input")
}

/// Fails if `compressed` is malformed or holds more than [`MAX_PAYLOAD_BYTES`].
pub fn decompress_payload(compressed: &[u8]) -> io::Result<Vec<u8>> {
    decompress_bytes(compressed, MAX_PAYLOAD_BYTES)
}

fn decompress_bytes(compressed: &[u8], max_bytes: usize) -> io::Result<Vec<u8>> {
    // The frame's own size saves the allocation of the limit for each small payload.
    let stated_bytes = zstd::zstd_safe::get_frame_content_size(compressed).ok().flatten();
    let capacity = stated_bytes.unwrap_or(u64::MAX).min(max_bytes as u64);
    DECOMPRESSOR.with_borrow_mut(|context| context.decompress(compressed, capacity as usize))
}

fn compute_max_expansion(compressed: &[u8]) -> usize {
    (MAX_RATIO * compressed.len()).min(MAX_PAYLOAD_BYTES)
}

/// A value whose encoding is compressed if it is long. A flag precedes it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Compressible<T>(pub T);

impl<T: BorshSerialize> BorshSerialize for Compressible<T> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let bytes = encode(&self.0);
        let compressed = (bytes.len() >= MIN_COMPRESSED_BYTES)
            .then(|| compress_bytes(&bytes))
            .filter(|compressed| {
                (compressed.len()..=compute_max_expansion(compressed)).contains(&bytes.len())
            });
        compressed.serialize(writer)?;
        if compressed.is_none() { writer.write_all(&bytes) } else { Ok(()) }
    }
}

impl<T: BorshDeserialize> BorshDeserialize for Compressible<T> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let value = match Option::<Vec<u8>>::deserialize_reader(reader)? {
            None => T::deserialize_reader(reader),
            Some(compressed) => borsh::from_slice(&decompress_bytes(
                &compressed,
                compute_max_expansion(&compressed),
            )?),
        };
        value.map(Self)
    }
}

#[cfg(test)]
mod tests {
    use handoff_types::{Randomness, decode};

    use super::*;

    #[test]
    fn a_value_is_compressed_only_if_it_is_long_and_within_the_ratio() {
        let mut randomness = Randomness::from_seed(1);
        let mut sample_value = |count, zero_count| {
            let parts = (0..count)
                .map(|_| [&randomness.sample_bytes::<32>()[..], &vec![0; zero_count]].concat());
            Compressible(parts.flatten().collect::<Vec<u8>>())
        };
        for (count, zero_count, is_compressed) in
            [(10, 32, false), (200, 32, true), (200, 0, false), (200, 500, false)]
        {
            let value = sample_value(count, zero_count);
            let bytes = encode(&value);
            assert_eq!(
                bytes.len() < value.0.len(),
                is_compressed,
                "{count} parts, {zero_count} zeros"
            );
            assert_eq!(decode(&bytes), Ok(value));
        }
    }

    #[test]
    fn a_value_that_expands_beyond_the_ratio_is_refused() {
        let bytes = encode(&Some(compress_payload(&encode(&vec![0_u8; 1 << 20]))));
        assert!(decode::<Compressible<Vec<u8>>>(&bytes).is_err());
    }

    /// The journal decompresses a stored frame into a larger buffer, so it could not read such a frame
    /// even with a version of zstd that accepts it here.
    #[test]
    fn a_block_that_exceeds_the_window_of_its_frame_is_refused() {
        const SINGLE_SEGMENT_FLAG: u8 = 0x20;
        let mut randomness = Randomness::from_seed(1);
        let payload = randomness.sample_bytes::<768>().repeat(2);
        for (window_descriptor, is_accepted) in [(0, false), (8, true)] {
            let mut frame = compress_payload(&payload);
            frame[4] &= !SINGLE_SEGMENT_FLAG;
            // These descriptors mean 1 KiB and 2 KiB.
            frame.insert(5, window_descriptor);
            assert_eq!(decompress_payload(&frame).is_ok(), is_accepted, "{window_descriptor}");
        }
    }

    #[test]
    fn only_a_payload_within_the_limit_is_decompressed() {
        let largest = vec![7; MAX_PAYLOAD_BYTES];
        assert_eq!(decompress_payload(&compress_payload(&largest)).ok(), Some(largest));
        assert!(decompress_payload(&compress_payload(&vec![7; MAX_PAYLOAD_BYTES + 1])).is_err());
        assert!(decompress_payload(b"not a frame").is_err());
    }
}
