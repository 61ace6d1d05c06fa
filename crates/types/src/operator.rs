//! What a validator's operator key may do, and the text with which a validator describes itself.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::{MAX_CONTACT_BYTES, MAX_NAME_BYTES};
use crate::{AccountId, Action, Proposal, TransactionBody, TransactionError};

/// The first byte of an encoded [`Action::Operate`].
const OPERATE_TAG: u8 = 14;

/// A validator's own description. Nobody verifies it, and two validators may have the same name.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Metadata {
    /// At most 64 bytes. It may be empty.
    pub name: String,
    /// How to reach those who run the validator, in at most 128 bytes. It may be empty.
    pub contact: String,
}

/// Whether `character` can end a line, control a terminal or reorder the text around it. The ranges
/// are explicit, because the validity of a block must not depend on a version of Unicode.
fn is_forbidden_character(character: char) -> bool {
    matches!(
        character,
        '\0'..='\u{1f}'
            | '\u{7f}'..='\u{9f}'
            | '\u{61c}'
            | '\u{200e}'..='\u{200f}'
            | '\u{2028}'..='\u{202e}'
            | '\u{2066}'..='\u{2069}'
    )
}

pub(crate) fn check_metadata(name: &str, contact: &str) -> Result<(), TransactionError> {
    let fields = [("name", name, MAX_NAME_BYTES), ("contact", contact, MAX_CONTACT_BYTES)];
    fields.into_iter().try_for_each(|(field, text, limit)| {
        if text.len() > limit {
            return Err(TransactionError::MetadataLength { field, actual: text.len(), limit });
        }
        let forbidden = text.chars().find(|character| is_forbidden_character(*character));
        forbidden.map_or(Ok(()), |character| {
            Err(TransactionError::MetadataCharacter { field, code_point: character.into() })
        })
    })
}

/// Refuses a nested [`Action::Operate`] before reading it, so that the decoder's depth is bounded.
pub(crate) fn read_operator_action(reader: &mut impl Read) -> io::Result<Box<Action>> {
    match u8::deserialize_reader(reader)? {
        OPERATE_TAG => Err(io::Error::other(TransactionError::OwnerOnlyAction)),
        tag => borsh::de::EnumExt::deserialize_variant(reader, tag).map(Box::new),
    }
}

impl Proposal {
    /// Whether it ends a late handoff or takes compromised keys out of service.
    pub fn is_emergency(&self) -> bool {
        matches!(self, Self::Drop { .. } | Self::Remove { .. } | Self::FreezeNow { .. })
    }
}

impl Action {
    /// Whether an [`Action::Operate`] may contain this action. None of them debits a balance, or lets one
    /// key change a stake, an owner or an operator.
    pub fn is_allowed_for_operator(&self) -> bool {
        match self {
            Self::RotateKeys { .. }
            | Self::SetAddress { .. }
            | Self::SetMetadata { .. }
            | Self::Resume {} => true,
            Self::Vote { proposal } | Self::RetractVote { proposal } => proposal.is_emergency(),
            _ => false,
        }
    }

    /// Returns the action inside an [`Action::Operate`], and any other action itself.
    pub fn get_inner_action(&self) -> &Self {
        if let Self::Operate { action, .. } = self { action } else { self }
    }
}

impl TransactionBody {
    /// Returns the account for which the transaction acts: the owner that an [`Action::Operate`] names,
    /// and otherwise the sender.
    pub fn get_principal(&self) -> &AccountId {
        if let Action::Operate { account, .. } = &self.action { account } else { &self.sender }
    }
}
