//! Decoders for `borsh(deserialize_with)` that refuse a value above its limit before reading it.

use std::io::{self, Read};
use std::sync::Arc;

use borsh::BorshDeserialize;

#[derive(Debug, thiserror::Error)]
enum LimitError {
    #[error("a string or list has length {actual}, above the limit of {limit}")]
    Length { actual: usize, limit: usize },
    #[error("a command has more than the limit of {limit} bytes")]
    Size { limit: usize },
}

/// Whether decoding `bytes` as a `T` fails because a part of it is above its limit.
pub fn exceeds_decoding_limit<T: BorshDeserialize>(bytes: &[u8]) -> bool {
    let result = borsh::from_slice::<T>(bytes);
    result.is_err_and(|error| error.get_ref().is_some_and(|cause| cause.is::<LimitError>()))
}

#[inline]
fn read_length(reader: &mut impl Read, limit: usize) -> io::Result<usize> {
    let actual = u32::deserialize_reader(reader)? as usize;
    if actual > limit {
        return Err(io::Error::other(LimitError::Length { actual, limit }));
    }
    Ok(actual)
}

#[inline]
pub(crate) fn read_string<const MAX_BYTES: usize>(reader: &mut impl Read) -> io::Result<String> {
    let length @ 1.. = read_length(reader, MAX_BYTES)? else { return Ok(String::new()) };
    let mut bytes = vec![0; length];
    reader.read_exact(&mut bytes)?;
    String::from_utf8(bytes).map_err(io::Error::other)
}

/// The allocation grows with the bytes that are present, not with the stated length.
pub(crate) fn read_bytes<const MAX_BYTES: usize>(reader: &mut impl Read) -> io::Result<Arc<[u8]>> {
    let (length, mut bytes) = (read_length(reader, MAX_BYTES)?, Vec::new());
    match reader.take(length as u64).read_to_end(&mut bytes)? == length {
        true => Ok(bytes.into()),
        false => Err(io::ErrorKind::UnexpectedEof.into()),
    }
}

/// The allocation grows with the items that are present, not with the stated length.
pub fn read_list<T: BorshDeserialize, const MAX_LENGTH: usize>(
    reader: &mut impl Read,
) -> io::Result<Vec<T>> {
    let length = read_length(reader, MAX_LENGTH)?;
    let mut items = Vec::new();
    while items.len() < length {
        // Few reallocations copy few items, and the last leaves no spare capacity.
        let count = (7 * items.len()).clamp(1, length - items.len());
        items.reserve_exact(count);
        for _ in 0..count {
            items.push(T::deserialize_reader(reader)?);
        }
    }
    Ok(items)
}

/// Limits the encoded size of a command, and so every list inside it.
pub(crate) fn read_command<T: BorshDeserialize, const MAX_BYTES: usize>(
    reader: &mut impl Read,
) -> io::Result<T> {
    let mut limited = reader.take(MAX_BYTES as u64);
    T::deserialize_reader(&mut limited).map_err(|error| match limited.limit() {
        0 => io::Error::other(LimitError::Size { limit: MAX_BYTES }),
        _ => error,
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::exceeds_decoding_limit;
    use crate::limits::{
        MAX_ADDRESS_BYTES, MAX_BARRIERS_PER_BLOCK, MAX_PAYLOAD_BYTES, MAX_REFERENCE_BYTES,
        MAX_TRANSACTIONS_PER_BLOCK,
    };
    use crate::{
        AccountId, Action, Amount, Barrier, Hash, Nonce, Payload, Placement,
        ReconfigurationCommand, RoundTripReport, Transaction, TransactionBody, decode, encode,
        get_encoded_size,
    };

    fn build_payload(action: Action, count: usize) -> Payload {
        let body = TransactionBody {
            sender: AccountId::default(),
            nonce: Nonce(0),
            expires_at_ms: 0,
            action,
        };
        let transaction = Transaction { body, signature: Default::default() };
        Payload { transactions: vec![transaction; count], ..Payload::default() }
    }

    #[test]
    fn payload_decodes_at_each_limit_and_not_above_it() {
        type Row = (usize, fn(usize) -> Payload);
        let rows: [Row; 5] = [
            (MAX_ADDRESS_BYTES, |length| {
                build_payload(Action::SetAddress { address: "a".repeat(length) }, 1)
            }),
            (MAX_REFERENCE_BYTES, |length| {
                let (recipient, reference) = (AccountId::default(), "a".repeat(length));
                build_payload(Action::Transfer { recipient, amount: Amount(1), reference }, 1)
            }),
            (MAX_TRANSACTIONS_PER_BLOCK, |count| build_payload(Action::Leave {}, count)),
            (MAX_BARRIERS_PER_BLOCK, |count| Payload {
                barriers: vec![Barrier::default(); count],
                ..Payload::default()
            }),
            // An empty report has 74 bytes, and the other fields of a placement have 44.
            (((512 << 10) - 44) / 74, |count| {
                let report: RoundTripReport = decode(&[0; 74]).expect("an empty report decodes");
                let placement = Placement {
                    start_block_hash: Hash::default(),
                    sequence: 0,
                    reports: vec![report; count],
                };
                let command = Some(ReconfigurationCommand::Placement(Arc::new(placement)));
                Payload { command, ..Payload::default() }
            }),
        ];
        for (limit, build_payload) in rows {
            let bytes = encode(&build_payload(limit));
            assert_eq!(
                decode::<Payload>(&bytes).map(|payload| encode(&payload)).as_ref(),
                Ok(&bytes)
            );
            assert!(!exceeds_decoding_limit::<Payload>(&bytes[..bytes.len() - 1]), "limit {limit}");
            assert!(
                exceeds_decoding_limit::<Payload>(&encode(&build_payload(limit + 1))),
                "limit {limit}"
            );
        }
    }

    #[test]
    fn transaction_limit_excludes_no_payload_within_the_byte_limit() {
        let payload = build_payload(Action::Leave {}, MAX_TRANSACTIONS_PER_BLOCK + 1);
        assert!(get_encoded_size(&payload) > MAX_PAYLOAD_BYTES);
    }
}
