//! The Borsh encoding of a transaction, which equals the derived one.
//!
//! A node encodes each transfer four times and decodes it up to twice. The derived code makes a call and
//! a copy for each field, and this code handles a transfer's fixed fields together.

use std::io::{self, Read, Write};

use borsh::de::EnumExt;
use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::{PublicKey, Signature};

use crate::limited::read_string;
use crate::limits::MAX_REFERENCE_BYTES;
use crate::{Action, Amount, Nonce, Transaction, TransactionBody};

const TRANSFER_TAG: u8 = 0;

impl BorshSerialize for TransactionBody {
    #[inline]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { sender, nonce, expires_at_ms, action } = self;
        let Action::Transfer { recipient, amount, reference } = action else {
            return (sender, nonce, expires_at_ms, action).serialize(writer);
        };
        let length = u32::try_from(reference.len()).map_err(|_| io::ErrorKind::InvalidData)?;
        let mut bytes = [0; 101];
        bytes[..32].copy_from_slice(&sender.0);
        bytes[32..40].copy_from_slice(&nonce.0.to_le_bytes());
        bytes[40..48].copy_from_slice(&expires_at_ms.to_le_bytes());
        bytes[48] = TRANSFER_TAG;
        bytes[49..81].copy_from_slice(&recipient.0);
        bytes[81..97].copy_from_slice(&amount.0.to_le_bytes());
        bytes[97..].copy_from_slice(&length.to_le_bytes());
        writer.write_all(&bytes)?;
        if reference.is_empty() { Ok(()) } else { writer.write_all(reference.as_bytes()) }
    }
}

/// Unlike the derived code, it does not move the bytes through a result.
#[inline(always)]
fn read_bytes(reader: &mut impl Read, bytes: &mut [u8]) -> io::Result<()> {
    reader.read_exact(bytes).map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => {
            io::Error::new(io::ErrorKind::InvalidData, "Unexpected length of input")
        }
        _ => error,
    })
}

#[inline(always)]
fn read_body(reader: &mut impl Read) -> io::Result<TransactionBody> {
    let mut sender = PublicKey::default();
    read_bytes(reader, &mut sender.0)?;
    let nonce = Nonce(u64::deserialize_reader(reader)?);
    let expires_at_ms = u64::deserialize_reader(reader)?;
    let tag = u8::deserialize_reader(reader)?;
    if tag != TRANSFER_TAG {
        let action = Action::deserialize_variant(reader, tag)?;
        return Ok(TransactionBody { sender, nonce, expires_at_ms, action });
    }
    let mut recipient = PublicKey::default();
    read_bytes(reader, &mut recipient.0)?;
    let amount = Amount(u128::deserialize_reader(reader)?);
    let reference = read_string::<MAX_REFERENCE_BYTES>(reader)?;
    let action = Action::Transfer { recipient, amount, reference };
    Ok(TransactionBody { sender, nonce, expires_at_ms, action })
}

impl BorshDeserialize for TransactionBody {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        read_body(reader)
    }
}

impl BorshDeserialize for Transaction {
    #[inline]
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut transaction = Self { body: read_body(reader)?, signature: Signature::default() };
        read_bytes(reader, &mut transaction.signature.0)?;
        Ok(transaction)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    type DerivedTransaction = (PublicKey, Nonce, u64, Action, Signature);

    fn convert_derived(
        (sender, nonce, expires_at_ms, action, signature): DerivedTransaction,
    ) -> Transaction {
        Transaction { body: TransactionBody { sender, nonce, expires_at_ms, action }, signature }
    }

    #[test]
    fn the_encoding_and_its_errors_equal_the_derived_ones() {
        let transfers = [0, 1, MAX_REFERENCE_BYTES, MAX_REFERENCE_BYTES + 1].map(|length| {
            let (recipient, amount) = (PublicKey([2; 32]), Amount(u128::MAX / 7));
            Action::Transfer { recipient, amount, reference: "r".repeat(length) }
        });
        for action in transfers.into_iter().chain([Action::Leave {}]) {
            let derived = (PublicKey([1; 32]), Nonce(3 << 50 | 4), 5, action, Signature([6; 64]));
            let (bytes, transaction) = (encode(&derived), convert_derived(derived));
            assert_eq!(encode(&transaction), bytes);
            assert_eq!(transaction.compute_weight(), bytes.len());
            for index in 0..bytes.len() {
                let mut damaged = bytes.clone();
                damaged[index] ^= 0x80;
                for input in [&bytes[..=index], &damaged] {
                    assert_eq!(decode(input), decode(input).map(convert_derived), "byte {index}");
                }
            }
        }
    }
}
