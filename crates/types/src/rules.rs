//! Which execution rules apply to a block.
//!
//! A payload's encoding names the rules of the release that built it, and the block's hash covers
//! that encoding. All nodes therefore agree on the rules of each block, whatever height each had
//! executed before an upgrade. An empty payload has one encoding, and the same effect under all rules.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limited::read_list;
use crate::limits::{MAX_BARRIERS_PER_BLOCK, MAX_TRANSACTIONS_PER_BLOCK};
use crate::{Block, Payload, ReconfigurationCommand};

/// The bits of the byte that precedes a payload's command.
const COMMAND_FLAG: u8 = 1;
const REVISION_3_FLAG: u8 = 2;
const REVISION_4_FLAG: u8 = 4;

/// The execution rules of one release, oldest first. A rule compares this with the version that
/// introduced it, so that a later version does not change how a block replays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum RulesVersion {
    Release030,
    Release040,
    /// The rules of commit `6d5550b`.
    Revision3,
    /// The default is the version of the blocks that this program builds.
    #[default]
    Revision4,
}

impl Block {
    pub fn get_rules_version(&self) -> RulesVersion {
        match self.header.round.is_legacy() {
            true => RulesVersion::Release030,
            false => decode_rules_version(self.payload.compute_flags()),
        }
    }
}

fn decode_rules_version(flags: u8) -> RulesVersion {
    match flags & !COMMAND_FLAG {
        REVISION_4_FLAG => RulesVersion::Revision4,
        REVISION_3_FLAG => RulesVersion::Revision3,
        _ => RulesVersion::Release040,
    }
}

impl Payload {
    /// Whether an earlier release built it. It then replays under that release's rules, and gets
    /// no vote.
    pub fn is_legacy(&self) -> bool {
        self.rules_version != RulesVersion::default() && !self.is_empty()
    }

    fn compute_flags(&self) -> u8 {
        let rules_flag = match self.rules_version {
            _ if self.is_empty() => 0,
            RulesVersion::Release030 | RulesVersion::Release040 => 0,
            RulesVersion::Revision3 => REVISION_3_FLAG,
            RulesVersion::Revision4 => REVISION_4_FLAG,
        };
        if self.command.is_some() { rules_flag | COMMAND_FLAG } else { rules_flag }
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
            payload.rules_version = decode_rules_version(flags);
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
        Barrier, Payload, ReconfigurationCommand, RulesVersion, Transaction, decode, encode,
    };

    #[test]
    fn each_rules_version_keeps_its_flags() {
        for (flags, expected) in [
            (0u8, Some((RulesVersion::Release040, true))),
            (2, Some((RulesVersion::Revision3, true))),
            (4, Some((RulesVersion::Revision4, false))),
            (6, None),
        ] {
            let bytes = encode(&(Vec::<Transaction>::new(), vec![Barrier::default()], flags));
            let payload = decode::<Payload>(&bytes).ok();
            assert!(payload.iter().all(|payload| encode(payload) == bytes));
            assert_eq!(
                payload.map(|payload| (payload.rules_version, payload.is_legacy())),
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
        for flags in [2, 4, 255] {
            assert!(decode::<Payload>(&[0, 0, 0, 0, 0, 0, 0, 0, flags]).is_err());
        }
    }
}
