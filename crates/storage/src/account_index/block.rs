//! The encoding of the sorted records in one frame of a run.
//!
//! A record is `lengths: u8 ‖ key difference ‖ position difference`. The two numbers are little-endian
//! without their leading zero bytes, and the two halves of `lengths` count their bytes. The position is
//! relative to the previous record's if the keys are equal, and otherwise to the start of the run.
//! The byte `lengths` is stored plus one, since zero bytes pad the block.

use super::run::Record;

pub const BLOCK_BYTES: usize = 1536;
const MAX_RECORD_BYTES: usize = 17;
/// Up to format version 5, a record is a key and a 32-bit offset from the start of the run.
pub const FIXED_RECORD_BYTES: usize = 12;

/// Returns the number of bytes that it appended.
fn append_number(bytes: &mut Vec<u8>, number: u64) -> u8 {
    let unused_count = number.leading_zeros() / 8;
    bytes.extend_from_slice(&number.to_le_bytes());
    bytes.truncate(bytes.len() - unused_count as usize);
    8 - unused_count as u8
}

/// Appends as many of `records` as fit one block, without padding.
pub fn encode_block(bytes: &mut Vec<u8>, start: u64, records: &mut impl Iterator<Item = Record>) {
    let (last_offset, mut previous) = (bytes.len() + BLOCK_BYTES - MAX_RECORD_BYTES, (0, start));
    while bytes.len() <= last_offset
        && let Some((key, position)) = records.next()
    {
        let (offset, base) = (bytes.len(), if key == previous.0 { previous.1 } else { start });
        bytes.push(0);
        let key_length = append_number(bytes, key - previous.0);
        let position_length = append_number(bytes, position - base);
        bytes[offset] = (key_length << 4 | position_length) + 1;
        previous = (key, position);
    }
}

fn take_number(bytes: &mut &[u8], length: u8) -> Option<u64> {
    let number = match bytes.first_chunk() {
        Some(word) => {
            let mask = u64::MAX.unbounded_shr(8 * u32::from(8_u8.checked_sub(length)?));
            u64::from_le_bytes(*word) & mask
        }
        None => (bytes.get(..length.into())?.iter())
            .rfold(0, |number, byte| number << 8 | u64::from(*byte)),
    };
    *bytes = &bytes[length.into()..];
    Some(number)
}

/// Appends the records of a block. Returns `None` if it is malformed.
pub fn decode_block(mut bytes: &[u8], start: u64, records: &mut Vec<Record>) -> Option<()> {
    let (mut key, mut position) = (0_u64, start);
    while let Some(lengths) = bytes.split_off_first().and_then(|byte| byte.checked_sub(1)) {
        let key_difference = take_number(&mut bytes, lengths >> 4)?;
        let base = if key_difference == 0 { position } else { start };
        key = key.checked_add(key_difference)?;
        position = base.checked_add(take_number(&mut bytes, lengths & 0xf)?)?;
        records.push((key, position));
    }
    Some(())
}

/// Like [`decode_block`], for format versions up to 5.
pub fn decode_fixed_block(bytes: &[u8], start: u64, records: &mut Vec<Record>) -> Option<()> {
    for record in bytes.as_chunks::<FIXED_RECORD_BYTES>().0 {
        let offset = u32::from_le_bytes(*record.last_chunk()?);
        records
            .push((u64::from_le_bytes(*record.first_chunk()?), start.checked_add(offset.into())?));
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use handoff_types::Randomness;

    use super::*;

    #[test]
    fn sorted_records_of_every_width_survive_a_round_trip() {
        let mut randomness = Randomness::from_seed(1);
        let mut sample_number =
            || randomness.sample_u64().unbounded_shr(randomness.sample_index(70) as u32);
        let mut expected =
            Vec::from_iter((0..5000).map(|_| (sample_number(), sample_number().max(9))));
        expected.extend([(0, 9), (0, 9), (u64::MAX, u64::MAX)]);
        expected.sort_unstable();
        let (mut records, mut actual) = (expected.iter().copied(), Vec::new());
        while records.len() > 0 {
            let mut bytes = Vec::new();
            encode_block(&mut bytes, 9, &mut records);
            assert!(bytes.len() <= BLOCK_BYTES);
            if records.len() > 0 {
                bytes.resize(BLOCK_BYTES, 0);
            }
            decode_block(&bytes, 9, &mut actual).unwrap();
        }
        assert!(actual == expected);
    }

    #[test]
    fn arbitrary_bytes_give_sorted_records_or_an_error() {
        let mut randomness = Randomness::from_seed(2);
        for length in (0..40).cycle().take(20_000) {
            let (bytes, mut records) = (randomness.sample_bytes::<40>(), Vec::new());
            decode_block(&bytes[..length], u64::MAX >> length, &mut records);
            assert!(records.is_sorted(), "bytes {bytes:?}");
        }
    }
}
