//! The versions of the protocol, and the table of the features that each introduced.
//!
//! A block executes under the version that built it: its payload's encoding names that version, and
//! the block's hash covers the encoding. All nodes therefore agree on the rules of each block, whatever
//! height each had executed before an upgrade. An empty payload has one encoding, and the same effect
//! under all versions. An epoch has the version of the switch block that began it.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limited::read_list;
use crate::limits::{MAX_BARRIERS_PER_BLOCK, MAX_TRANSACTIONS_PER_BLOCK};
use crate::{Block, Payload, ReconfigurationCommand};

/// The lowest bit of the byte that precedes a payload's command. The other bits name the version.
const COMMAND_FLAG: u8 = 1;

/// The default is the version of the blocks that this program builds.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
#[borsh(use_discriminant = true)]
pub enum ProtocolVersion {
    /// Release 0.3.0.
    V1 = 1,
    /// Release 0.4.0.
    V2 = 2,
    /// Commit `6d5550b`.
    V3 = 3,
    /// Release 0.5.0.
    V4 = 4,
    #[default]
    V5 = 5,
}

/// A rule that some version introduced. Code asks for a feature and never compares versions, so
/// that a later version does not change how a block replays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Feature {
    /// Votes sign the epoch's statement and the generation instead of the chain id.
    StatementVoteDomain,
}

impl Feature {
    const fn get_first_version(self) -> ProtocolVersion {
        match self {
            Self::StatementVoteDomain => ProtocolVersion::V5,
        }
    }
}

impl ProtocolVersion {
    /// The state recorded no version before [`Self::V5`], so every earlier epoch counts as this one.
    pub const FIRST_EPOCH_VERSION: Self = Self::V4;

    pub fn has_feature(self, feature: Feature) -> bool {
        self >= feature.get_first_version()
    }

    fn encode_flags(self) -> u8 {
        (self as u8).saturating_sub(Self::V2 as u8) << 1
    }

    /// Returns `V2` for an unknown version, whose flags then fail to encode again.
    fn decode_flags(flags: u8) -> Self {
        borsh::from_slice(&[(flags >> 1) + Self::V2 as u8]).unwrap_or(Self::V2)
    }
}

impl Block {
    pub fn get_protocol_version(&self) -> ProtocolVersion {
        match self.header.round.is_legacy() {
            true => ProtocolVersion::V1,
            false => ProtocolVersion::decode_flags(self.payload.compute_flags()),
        }
    }
}

impl Payload {
    /// Whether an earlier release built it. It then replays under that release's rules, and gets
    /// no vote.
    pub fn is_legacy(&self) -> bool {
        self.protocol_version != ProtocolVersion::default() && !self.is_empty()
    }

    fn compute_flags(&self) -> u8 {
        let version_flags = if self.is_empty() { 0 } else { self.protocol_version.encode_flags() };
        if self.command.is_some() { version_flags | COMMAND_FLAG } else { version_flags }
    }
}

impl BorshSerialize for Payload {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.transactions, &self.barriers, self.compute_flags()).serialize(writer)?;
        self.command.iter().try_for_each(|command| command.serialize(writer))
    }
}

impl BorshDeserialize for Payload {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut transactions = read_list::<_, MAX_TRANSACTIONS_PER_BLOCK>(reader)?;
        // The limits on stored payloads count encoded bytes, and not spare capacity.
        transactions.shrink_to_fit();
        let barriers = read_list::<_, MAX_BARRIERS_PER_BLOCK>(reader)?;
        let flags = u8::deserialize_reader(reader)?;
        let command = (flags & COMMAND_FLAG != 0)
            .then(|| ReconfigurationCommand::deserialize_reader(reader))
            .transpose()?;
        let mut payload = Self { transactions, barriers, command, ..Self::default() };
        if !payload.is_empty() {
            payload.protocol_version = ProtocolVersion::decode_flags(flags);
        }
        let expected_flags = payload.compute_flags();
        if flags != expected_flags {
            let message = format!("the payload's flags are {flags}, expected {expected_flags}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(payload)
    }
}

#[cfg(test)]
mod tests {
    use crate::{
        Barrier, Payload, ProtocolVersion, ReconfigurationCommand, Transaction, decode, encode,
    };

    #[test]
    fn each_protocol_version_keeps_its_flags() {
        for (flags, expected) in [
            (0u8, Some((ProtocolVersion::V2, true))),
            (2, Some((ProtocolVersion::V3, true))),
            (4, Some((ProtocolVersion::V4, true))),
            (6, Some((ProtocolVersion::V5, false))),
            (8, None),
        ] {
            let bytes = encode(&(Vec::<Transaction>::new(), vec![Barrier::default()], flags));
            let payload = decode::<Payload>(&bytes).ok();
            assert!(payload.iter().all(|payload| encode(payload) == bytes));
            assert_eq!(
                payload.map(|payload| (payload.protocol_version, payload.is_legacy())),
                expected
            );
        }
    }

    #[test]
    fn a_payload_of_an_earlier_release_keeps_its_bytes_and_an_empty_one_has_one_encoding() {
        for barriers in [vec![], vec![Barrier::default()]] {
            let is_empty = barriers.is_empty();
            let legacy_bytes =
                encode(&(Vec::<Transaction>::new(), &barriers, None::<ReconfigurationCommand>));
            let legacy: Payload = decode(&legacy_bytes).expect("the bytes are a payload");
            assert_eq!((legacy.is_legacy(), &encode(&legacy)), (!is_empty, &legacy_bytes));
            let current_bytes = encode(&Payload { barriers, ..Payload::default() });
            assert_eq!(current_bytes == legacy_bytes, is_empty);
            assert!(decode::<Payload>(&current_bytes).is_ok_and(|payload| !payload.is_legacy()));
        }
        for flags in [2, 4, 6, 255] {
            assert!(decode::<Payload>(&[0, 0, 0, 0, 0, 0, 0, 0, flags]).is_err());
        }
    }
}
