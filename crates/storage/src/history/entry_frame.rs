//! The header of an entries file, and the frame of one entry: `id key: u32 ‖ entry`.
//!
//! An entry is in its canonical encoding, or in the short form of [`LogEntry::encode_short_into`]. The
//! first byte tells the two apart, so a read does not depend on the header.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::merkle::{Frontier, hash_leaf};
use handoff_types::{Hash, LogEntry, Position, encode_into};

use crate::frame::{FRAME_OVERHEAD, Format, append_frame, parse_frame};

/// How a segment stores its entries. It never changes, so a repaired entry returns to its offset.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EntryEncoding {
    /// Segments that releases up to 0.5.0 created have no short form.
    Canonical,
    Short,
}

/// The frontier, and one more byte if the encoding is [`EntryEncoding::Short`].
pub struct EntriesHeader {
    pub frontier: Frontier,
    pub encoding: EntryEncoding,
}

impl EntriesHeader {
    /// Returns the header of a new segment.
    pub fn new(frontier: Frontier) -> Self {
        Self { frontier, encoding: EntryEncoding::Short }
    }

    /// Recovers a header from what the index has, since the entries file may be damaged.
    pub fn from_length(frontier: Frontier, length: u32) -> Self {
        let mut header = Self::new(frontier);
        if (length as usize) < header.encode_frame().len() {
            header.encoding = EntryEncoding::Canonical;
        }
        header
    }

    pub fn encode_frame(&self) -> Vec<u8> {
        Format::Entries.encode_header(self)
    }
}

const SHORT_ENCODING_SUFFIX: [u8; 1] = [1];

impl BorshSerialize for EntriesHeader {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.frontier.serialize(writer)?;
        match self.encoding {
            EntryEncoding::Canonical => Ok(()),
            EntryEncoding::Short => writer.write_all(&SHORT_ENCODING_SUFFIX),
        }
    }
}

impl BorshDeserialize for EntriesHeader {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (frontier, mut suffix) = (Frontier::deserialize_reader(reader)?, Vec::new());
        let encoding = match reader.read_to_end(&mut suffix)? {
            0 => EntryEncoding::Canonical,
            _ if suffix == SHORT_ENCODING_SUFFIX => EntryEncoding::Short,
            _ => return Err(io::Error::other("the entries have an unknown encoding")),
        };
        Ok(Self { frontier, encoding })
    }
}

impl EntryEncoding {
    /// Appends the frame of `entry`, and returns its length.
    pub fn append_entry(self, bytes: &mut Vec<u8>, id_key: u32, entry: &LogEntry) -> usize {
        let offset = bytes.len();
        append_frame(bytes, entry.position.0 as u32, |bytes| {
            encode_into(&id_key, bytes);
            match self {
                Self::Canonical => encode_into(entry, bytes),
                Self::Short => entry.encode_short_into(bytes),
            }
        });
        bytes.len() - offset
    }
}

/// The frame of an entry, whose checksum is verified.
#[derive(Clone, Copy)]
pub struct EntryFrame<'a> {
    position: u64,
    pub id_key: u32,
    /// `entry` is not empty.
    entry: &'a [u8],
}

impl<'a> EntryFrame<'a> {
    /// Parses the frame at the start of `bytes`.
    pub fn parse(bytes: &'a [u8], position: u64) -> Option<Self> {
        Self::from_body(parse_frame(bytes, position as u32)?, position)
    }

    /// `body` is that of a frame that [`EntryFrame::parse`] has accepted.
    pub fn from_body(body: &'a [u8], position: u64) -> Option<Self> {
        let (id_key, entry) = body.split_first_chunk().filter(|(_, entry)| !entry.is_empty())?;
        Some(Self { position, id_key: u32::from_le_bytes(*id_key), entry })
    }

    pub fn get_length(&self) -> usize {
        FRAME_OVERHEAD + size_of_val(&self.id_key) + self.entry.len()
    }

    pub fn decode_entry(&self) -> Option<LogEntry> {
        LogEntry::decode_short(self.entry, Position(self.position))
    }

    pub fn compute_leaf_hash(&self) -> Option<Hash> {
        match self.entry[0] == self.position as u8 {
            true => Some(hash_leaf(self.entry)),
            false => self.decode_entry().map(|entry| entry.compute_leaf_hash()),
        }
    }
}

#[cfg(test)]
mod tests {
    use handoff_types::{
        Action, Amount, Epoch, Nonce, Outcome, PublicKey, Randomness, Rejection, Transaction,
        TransactionBody, decode, get_encoded_size,
    };

    use super::*;

    fn sample_entry(randomness: &mut Randomness) -> LogEntry {
        let mut sample_number = || {
            let number = u128::from_le_bytes(randomness.sample_bytes());
            number.unbounded_shr(randomness.sample_index(130) as u32)
        };
        let amount = Amount(sample_number());
        let [position, epoch, timestamp_ms, nonce, expires_at_ms, kind] =
            std::array::from_fn(|_| sample_number() as u64);
        let (sender, recipient) =
            (PublicKey(randomness.sample_bytes()), PublicKey(randomness.sample_bytes()));
        let transfer =
            Action::Transfer { recipient, amount, reference: "é".repeat(kind as usize % 9) };
        let (action, outcome) = match kind % 5 {
            1 => (Action::SetOwner { owner: recipient }, Outcome::Transferred),
            2 => (transfer, Outcome::Rejected(Rejection::InsufficientBalance)),
            _ => (transfer, Outcome::Transferred),
        };
        let body = TransactionBody { sender, nonce: Nonce(nonce), expires_at_ms, action };
        let signature = decode(&randomness.sample_bytes::<64>()).unwrap();
        let transaction = Transaction { body, signature };
        LogEntry {
            position: Position(position),
            epoch: Epoch(epoch),
            timestamp_ms,
            transaction,
            outcome,
        }
    }

    #[test]
    fn every_entry_survives_a_round_trip_in_both_encodings() {
        let mut randomness = Randomness::from_seed(1);
        for encoding in [EntryEncoding::Canonical, EntryEncoding::Short].repeat(5000) {
            let (entry, mut bytes) = (sample_entry(&mut randomness), Vec::new());
            let length = encoding.append_entry(&mut bytes, 7, &entry);
            let frame = EntryFrame::parse(&bytes, entry.position.0).unwrap();
            assert_eq!((frame.id_key, frame.get_length()), (7, length));
            assert_eq!(frame.compute_leaf_hash(), Some(entry.compute_leaf_hash()));
            assert!(frame.entry.len() <= get_encoded_size(&entry));
            assert_eq!(frame.decode_entry(), Some(entry));
        }
    }

    #[test]
    fn a_truncated_or_changed_body_never_decodes_to_the_original_entry() {
        let mut randomness = Randomness::from_seed(2);
        for _ in 0..100 {
            let (entry, mut bytes) = (sample_entry(&mut randomness), Vec::new());
            EntryEncoding::Short.append_entry(&mut bytes, 7, &entry);
            let body = &bytes[FRAME_OVERHEAD..];
            for index in size_of::<u32>()..body.len() {
                let mut changed = body.to_vec();
                changed[index] ^= 0x81;
                for body in [&body[..index], &changed] {
                    let frame = EntryFrame::from_body(body, entry.position.0);
                    assert_ne!(frame.and_then(|frame| frame.decode_entry()).as_ref(), Some(&entry));
                }
            }
        }
    }
}
