//! The short form in which a node stores a log entry.

use borsh::BorshDeserialize;

use crate::{
    Action, Amount, Epoch, LogEntry, Outcome, Position, Transaction, TransactionBody, decode,
    encode_into,
};

#[inline]
fn append_number(bytes: &mut Vec<u8>, mut number: u128) {
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

fn take_number<T: TryFrom<u128>>(bytes: &mut &[u8]) -> Option<T> {
    let length = bytes.iter().position(|byte| *byte < 0x80)? + 1;
    let digits = bytes.split_off(..length)?.iter();
    digits.rfold(0, |number: u128, byte| number << 7 | u128::from(byte & 0x7f)).try_into().ok()
}

impl LogEntry {
    /// Appends the canonical encoding, which begins with the position. A successful transfer instead
    /// gets this form, which saves about 40 bytes:
    ///
    /// `!(position as u8) ‖ sender ‖ recipient ‖ signature ‖ nonce ‖ epoch ‖ timestamp ‖ lifetime ‖ amount ‖ reference`
    ///
    /// The four numbers after the nonce are LEB128, and the reference has no length.
    #[inline]
    pub fn encode_short_into(&self, bytes: &mut Vec<u8>) {
        let Transaction { body, signature } = &self.transaction;
        let (Action::Transfer { recipient, amount, reference }, Outcome::Transferred) =
            (&body.action, &self.outcome)
        else {
            return encode_into(self, bytes);
        };
        let marker = !(self.position.0 as u8);
        encode_into(&(marker, &body.sender, recipient, signature, body.nonce), bytes);
        let lifetime_ms = body.expires_at_ms.wrapping_sub(self.timestamp_ms);
        for number in [self.epoch.0.into(), self.timestamp_ms.into(), lifetime_ms.into(), amount.0]
        {
            append_number(bytes, number);
        }
        bytes.extend_from_slice(reference.as_bytes());
    }

    /// Decodes all of `bytes`, which [`Self::encode_short_into`] has written for the entry at `position`.
    #[inline]
    pub fn decode_short(bytes: &[u8], position: Position) -> Option<Self> {
        let Some(mut bytes) = bytes.strip_prefix(&[!(position.0 as u8)]) else {
            return decode(bytes).ok();
        };
        let (sender, recipient, signature, nonce) =
            BorshDeserialize::deserialize(&mut bytes).ok()?;
        let (epoch, timestamp_ms) = (Epoch(take_number(&mut bytes)?), take_number(&mut bytes)?);
        let expires_at_ms = u64::wrapping_add(timestamp_ms, take_number(&mut bytes)?);
        let amount = Amount(take_number(&mut bytes)?);
        let reference = str::from_utf8(bytes).ok()?.to_owned();
        let action = Action::Transfer { recipient, amount, reference };
        let body = TransactionBody { sender, nonce, expires_at_ms, action };
        let transaction = Transaction { body, signature };
        Some(Self { position, epoch, timestamp_ms, transaction, outcome: Outcome::Transferred })
    }
}
