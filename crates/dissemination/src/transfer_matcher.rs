//! Compressing a payload of transfers into a standard zstd frame, with matches that follow their fields.
//!
//! zstd's own search hashes every byte of the signatures, which never match, and its table forgets an
//! account after about a hundred transfers. This search makes two look-ups for each transfer.

use std::ptr::NonNull;

use borsh::BorshDeserialize;
use handoff_types::{MIN_TRANSFER_BYTES, Transaction};
use zstd::zstd_safe::zstd_sys::{self, ZSTD_Sequence, ZSTD_cParameter};

/// The offsets of the fields in a transfer's encoding. The signature follows the reference.
const NONCE_OFFSET: usize = 32;
const EXPIRY_OFFSET: usize = 40;
const TAG_OFFSET: usize = 48;
const RECIPIENT_OFFSET: usize = 49;
const AMOUNT_OFFSET: usize = 81;
const LENGTH_OFFSET: usize = 97;
const REFERENCE_OFFSET: usize = 101;
const ACCOUNT_BYTES: usize = 32;
const TRANSFER_TAG: u8 = 0;

const MIN_MATCH_BYTES: usize = 4;
/// If references and other data exceed this fraction of a payload, zstd's search may gain more on them.
const MAX_UNSEARCHED_DIVISOR: usize = 16;
const ACCOUNT_SLOT_COUNT: usize = 1 << 16;

/// The fields of a transfer before its reference.
type Fields = [u8; REFERENCE_OFFSET];

fn read_field<const LENGTH: usize>(fields: &Fields, offset: usize) -> [u8; LENGTH] {
    *fields[offset..].first_chunk().expect("the field precedes the reference")
}

/// Returns the number of equal last bytes of an integer field. They are the most significant ones.
fn count_equal_bytes<const LENGTH: usize>(pair: [&Fields; 2], offset: usize) -> usize {
    let [first, second] = pair.map(|fields| {
        let mut bytes = [0; 16];
        bytes[16 - LENGTH..].copy_from_slice(&read_field::<LENGTH>(fields, offset));
        u128::from_le_bytes(bytes)
    });
    ((first ^ second).leading_zeros() as usize / 8).min(LENGTH)
}

struct Matcher<'a> {
    payload: &'a [u8],
    sequences: Vec<ZSTD_Sequence>,
    /// The end of the last match.
    matched_end: usize,
    /// The newest offset of an account, by its first two bytes. A collision costs only a match.
    account_offsets: Vec<u32>,
}

impl Matcher<'_> {
    /// The `length` bytes before `end` must equal those that are `distance` bytes earlier.
    #[inline(always)]
    fn add_match(&mut self, end: usize, length: usize, distance: usize) {
        if length >= MIN_MATCH_BYTES {
            let literal_bytes = end - length - std::mem::replace(&mut self.matched_end, end);
            let [offset, literal_bytes, length] =
                [distance, literal_bytes, length].map(|count| count as u32);
            self.sequences.push(ZSTD_Sequence {
                offset,
                litLength: literal_bytes,
                matchLength: length,
                rep: 0,
            });
        }
    }

    #[inline(always)]
    fn match_account(&mut self, offset: usize) {
        let account = &self.payload[offset..offset + ACCOUNT_BYTES];
        let slot =
            &mut self.account_offsets[usize::from(u16::from_le_bytes([account[0], account[1]]))];
        let earlier_offset = std::mem::replace(slot, offset as u32) as usize;
        if earlier_offset > 0 && self.payload[earlier_offset..][..ACCOUNT_BYTES] == *account {
            self.add_match(offset + ACCOUNT_BYTES, ACCOUNT_BYTES, offset - earlier_offset);
        }
    }

    /// `previous` is the previous transfer, with its offset.
    fn match_transfer(
        &mut self,
        (offset, fields): (usize, &Fields),
        previous: Option<(usize, &Fields)>,
    ) {
        self.match_account(offset);
        let Some((previous_offset, previous_fields)) = previous else {
            return self.match_account(offset + RECIPIENT_OFFSET);
        };
        let (pair, distance) = ([fields, previous_fields], offset - previous_offset);
        self.add_match(
            offset + EXPIRY_OFFSET,
            count_equal_bytes::<8>(pair, NONCE_OFFSET),
            distance,
        );
        // The expiry and the tag are adjacent.
        self.add_match(
            offset + RECIPIENT_OFFSET,
            count_equal_bytes::<9>(pair, EXPIRY_OFFSET),
            distance,
        );
        self.match_account(offset + RECIPIENT_OFFSET);
        let amount_bytes = count_equal_bytes::<16>(pair, AMOUNT_OFFSET);
        let length_bytes = if count_equal_bytes::<4>(pair, LENGTH_OFFSET) == 4 { 4 } else { 0 };
        self.add_match(
            offset + LENGTH_OFFSET + length_bytes,
            amount_bytes + length_bytes,
            distance,
        );
    }
}

/// Returns `None` unless `payload` begins with a list of transactions, and is nearly all transfers.
fn list_sequences(payload: &[u8]) -> Option<Vec<ZSTD_Sequence>> {
    u32::try_from(payload.len()).ok()?;
    let mut rest = payload;
    let transaction_count = u32::deserialize(&mut rest).ok()?;
    let sequences = Vec::with_capacity(4 * payload.len() / MIN_TRANSFER_BYTES);
    let account_offsets = vec![0; ACCOUNT_SLOT_COUNT];
    let mut matcher = Matcher { payload, sequences, matched_end: 0, account_offsets };
    let (mut previous, mut searched_bytes) = (None, 0);
    for _ in 0..transaction_count {
        let (offset, fields): (_, &Fields) = (payload.len() - rest.len(), rest.first_chunk()?);
        if fields[TAG_OFFSET] == TRANSFER_TAG {
            let reference_bytes = u32::from_le_bytes(read_field(fields, LENGTH_OFFSET)) as usize;
            rest = rest.get(MIN_TRANSFER_BYTES..)?.get(reference_bytes..)?;
            matcher.match_transfer((offset, fields), previous.replace((offset, fields)));
            searched_bytes += MIN_TRANSFER_BYTES;
        } else {
            Transaction::deserialize(&mut rest).ok()?;
        }
        if offset.saturating_sub(searched_bytes) > payload.len() / MAX_UNSEARCHED_DIVISOR {
            return None;
        }
    }
    (payload.len() - searched_bytes <= payload.len() / MAX_UNSEARCHED_DIVISOR)
        .then_some(matcher.sequences)
}

/// Returns `None` if zstd refuses a parameter or a sequence.
#[expect(unsafe_code, reason = "no safe crate wraps ZSTD_compressSequences")]
fn encode_frame(payload: &[u8], sequences: &[ZSTD_Sequence]) -> Option<Vec<u8>> {
    use ZSTD_cParameter::*;
    const LITERAL_COMPRESSION: ZSTD_cParameter = ZSTD_c_experimentalParam5;
    const SEQUENCE_VALIDATION: ZSTD_cParameter = ZSTD_c_experimentalParam12;
    const DISABLED: i32 = zstd_sys::ZSTD_ParamSwitch_e::ZSTD_ps_disable as i32;
    let parameters = [
        (ZSTD_c_compressionLevel, 1),
        (ZSTD_c_windowLog, payload.len().next_power_of_two().ilog2().max(10) as i32),
        (ZSTD_c_minMatch, MIN_MATCH_BYTES as i32),
        // The literals are signatures and keys.
        (LITERAL_COMPRESSION, DISABLED),
        (SEQUENCE_VALIDATION, 1),
    ];
    let mut frame = Vec::<u8>::with_capacity(zstd::zstd_safe::compress_bound(payload.len()));
    // SAFETY: `context` is used only between its creation and its release. Each pointer comes with the
    // length of its allocation, zstd validates the sequences, and it initializes `frame_bytes` bytes.
    unsafe {
        let context = NonNull::new(zstd_sys::ZSTD_createCCtx())?.as_ptr();
        let is_ok = |result| zstd_sys::ZSTD_isError(result) == 0;
        let is_configured = (parameters.into_iter())
            .all(|(name, value)| is_ok(zstd_sys::ZSTD_CCtx_setParameter(context, name, value)));
        let frame_bytes = is_configured.then(|| {
            zstd_sys::ZSTD_compressSequences(
                context,
                frame.as_mut_ptr().cast(),
                frame.capacity(),
                sequences.as_ptr(),
                sequences.len(),
                payload.as_ptr().cast(),
                payload.len(),
            )
        });
        zstd_sys::ZSTD_freeCCtx(context);
        frame.set_len(frame_bytes.filter(|result| is_ok(*result))?);
    }
    Some(frame)
}

/// Returns `None` if `payload` is not the encoding of a payload that is nearly all transfers.
pub(crate) fn compress_transfers(payload: &[u8]) -> Option<Vec<u8>> {
    encode_frame(payload, &list_sequences(payload)?)
}

#[cfg(test)]
mod tests {
    use handoff_types::limits::MAX_PAYLOAD_BYTES;
    use handoff_types::{
        Action, Amount, Nonce, Payload, PublicKey, Randomness, TransactionBody, encode,
    };

    use super::*;
    use crate::decompress_payload;

    /// About one in `other_interval` transactions has a reference, and as many are no transfers.
    fn encode_random_payload(seed: u64, transaction_count: usize, other_interval: u64) -> Vec<u8> {
        let mut randomness = Randomness::from_seed(seed);
        let accounts = Vec::from_iter((0..1 << 16).map(|_| PublicKey(randomness.sample_bytes())));
        let sample_transaction = |index| {
            // Each number has a random width, so accounts have about a Zipf distribution.
            let mut sample_number = |max_bits: u64| {
                randomness.sample_u64() >> (63 - randomness.sample_u64() % max_bits)
            };
            let [sender, recipient] = [(); 2].map(|()| accounts[sample_number(16) as usize]);
            let (nonce, amount) =
                (Nonce(sample_number(64)), Amount(u128::from(sample_number(64)).pow(2)));
            let expires_at_ms = (1 << 40) + index as u64 + sample_number(12);
            let action = match randomness.sample_u64() % other_interval {
                0 => Action::Leave {},
                1 => Action::Transfer { recipient, amount, reference: "r".repeat(index % 65) },
                _ => Action::Transfer { recipient, amount, reference: String::new() },
            };
            let mut transaction = Transaction {
                body: TransactionBody { sender, nonce, expires_at_ms, action },
                signature: Default::default(),
            };
            transaction.signature.0 = randomness.sample_bytes();
            transaction
        };
        let transactions = (0..transaction_count).map(sample_transaction).collect();
        encode(&Payload { transactions, ..Payload::default() })
    }

    #[test]
    fn a_large_payload_of_transfers_is_restored_from_fewer_bytes_than_with_the_search_of_zstd() {
        for (seed, count) in (0..).zip([2500, 6000, MAX_PAYLOAD_BYTES / 166]) {
            let payload = encode_random_payload(seed, count, 50);
            let frame = compress_transfers(&payload).unwrap();
            let generic_bytes = zstd::bulk::compress(&payload, 1).unwrap().len();
            assert!(frame.len() < generic_bytes, "{count}: {} and {generic_bytes}", frame.len());
            assert!(decompress_payload(&frame).unwrap() == payload, "{count} transactions");
        }
    }

    #[test]
    fn a_payload_with_much_other_data_is_left_to_zstd() {
        assert!(compress_transfers(&encode_random_payload(1, 1000, 4)).is_none());
    }

    #[test]
    fn any_bytes_are_refused_or_restored() {
        let (payload, mut frame_count) = (encode_random_payload(1, 8, u64::MAX), 0);
        for index in 0..payload.len() {
            let mut damaged = payload.clone();
            damaged[index] ^= 1 << (index % 8);
            for input in [&payload[..index], &damaged] {
                if let Some(frame) = compress_transfers(input) {
                    assert_eq!(decompress_payload(&frame).unwrap(), input, "byte {index}");
                    frame_count += 1;
                }
            }
        }
        assert!(frame_count > payload.len() / 2, "{frame_count} frames");
    }
}
