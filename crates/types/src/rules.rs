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
const CURRENT_RULES_FLAG: u8 = 2;

/// The execution rules of one release.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RulesVersion {
    Release030,
    Release040,
    Current,
}

impl RulesVersion {
    pub fn is_current(self) -> bool {
        self == Self::Current
    }
}

impl Block {
    pub fn get_rules_version(&self) -> RulesVersion {
        match self.payload.has_current_rules() {
            _ if self.header.round.is_legacy() => RulesVersion::Release030,
            false => RulesVersion::Release040,
            true => RulesVersion::Current,
        }
    }
}

impl Payload {
    fn has_current_rules(&self) -> bool {
        !self.is_legacy && !self.is_empty()
    }

    fn compute_flags(&self) -> u8 {
        let command_flag = if self.command.is_some() { COMMAND_FLAG } else { 0 };
        if self.has_current_rules() { command_flag | CURRENT_RULES_FLAG } else { command_flag }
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
        let mut payload = Self { transactions, barriers, command, is_legacy: false };
        payload.is_legacy = flags & CURRENT_RULES_FLAG == 0 && !payload.is_empty();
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
    use crate::{Barrier, Payload, ReconfigurationCommand, Transaction, decode, encode};

    #[test]
    fn a_payload_of_an_earlier_release_keeps_its_bytes_and_an_empty_one_has_one_encoding() {
        for barriers in [vec![], vec![Barrier::default()]] {
            let is_empty = barriers.is_empty();
            let legacy_bytes =
                encode(&(Vec::<Transaction>::new(), &barriers, None::<ReconfigurationCommand>));
            let legacy: Payload = decode(&legacy_bytes).expect("the bytes are a payload");
            assert_eq!((legacy.is_legacy, &encode(&legacy)), (!is_empty, &legacy_bytes));
            let current_bytes = encode(&Payload { barriers, ..Payload::default() });
            assert_eq!(current_bytes == legacy_bytes, is_empty);
            assert!(decode::<Payload>(&current_bytes).is_ok_and(|payload| !payload.is_legacy));
        }
        for flags in [2, 4, 255] {
            assert!(decode::<Payload>(&[0, 0, 0, 0, 0, 0, 0, 0, flags]).is_err());
        }
    }
}
