//! The canonical encoding (Borsh) and the domain tags of everything that is hashed or signed.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::{Hash, define_bytes, hash_parts};

define_bytes!(
    /// Separates the signatures of one chain from those of every other.
    ChainId,
    32
);

impl ChainId {
    pub fn from_name(chain_name: &str) -> Self {
        Self(hash_parts(&[b"handoff/chain/v1", chain_name.as_bytes()]).0)
    }
}

/// The purpose of a hash or a signature. No tag is a prefix of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Domain {
    Announcement,
    Attestation,
    Balances,
    Block,
    BoundTransaction,
    Checkpoint,
    Commit,
    Complaint,
    Confirmation,
    Connection,
    Generation,
    GenerationTranscript,
    Genesis,
    GenesisSpec,
    Handoff,
    KeyProof,
    Landmark,
    Leader,
    Payload,
    Presence,
    Proposal,
    Ready,
    Relay,
    RoundTrips,
    SealedReport,
    Session,
    SignerConnection,
    Timeout,
    Transaction,
    ValidatorSet,
    Vote,
    VoteDomain,
}

impl Domain {
    pub const fn get_tag(self) -> &'static [u8] {
        match self {
            Self::Announcement => b"handoff/announcement/v1",
            Self::Attestation => b"handoff/attestation/v1",
            Self::Balances => b"handoff/balances/v1",
            Self::Block => b"handoff/block/v1",
            Self::BoundTransaction => b"handoff/bound-transaction/v1",
            Self::Checkpoint => b"handoff/checkpoint/v1",
            Self::Commit => b"handoff/commit/v1",
            Self::Complaint => b"handoff/complaint/v1",
            Self::Confirmation => b"handoff/confirmation/v1",
            Self::Connection => b"handoff/connection/v1",
            Self::Generation => b"handoff/generation/v1",
            Self::GenerationTranscript => b"handoff/generation-transcript/v1",
            Self::Genesis => b"handoff/genesis/v1",
            Self::GenesisSpec => b"handoff/genesis-spec/v1",
            Self::Handoff => b"handoff/statement/v1",
            Self::KeyProof => b"handoff/key-proof/v1",
            Self::Landmark => b"handoff/landmark/v1",
            Self::Leader => b"handoff/leader/v1",
            Self::Payload => b"handoff/payload/v1",
            Self::Presence => b"handoff/presence/v1",
            Self::Proposal => b"handoff/proposal/v1",
            Self::Ready => b"handoff/ready/v1",
            Self::Relay => b"handoff/relay/v1",
            Self::RoundTrips => b"handoff/round-trips/v1",
            Self::SealedReport => b"handoff/sealed-report/v1",
            Self::Session => b"handoff/session/v1",
            Self::SignerConnection => b"handoff/signer-connection/v1",
            Self::Timeout => b"handoff/timeout/v1",
            Self::Transaction => b"handoff/transaction/v1",
            Self::ValidatorSet => b"handoff/validator-set/v1",
            Self::Vote => b"handoff/vote/v1",
            Self::VoteDomain => b"handoff/vote-domain/v1",
        }
    }

    /// Returns `tag ‖ encode(value)`.
    pub fn encode(self, value: &impl BorshSerialize) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(256);
        bytes.extend_from_slice(self.get_tag());
        encode_into(value, &mut bytes);
        bytes
    }

    /// The inverse of [`Domain::encode`].
    pub fn decode<T: BorshDeserialize>(self, bytes: &[u8]) -> Result<T, DecodeError> {
        let body = bytes.strip_prefix(self.get_tag()).ok_or_else(|| {
            DecodeError(format!("expected the tag {}", self.get_tag().escape_ascii()))
        })?;
        decode(body)
    }

    /// Returns `SHA-256(tag ‖ encode(value))`.
    pub fn hash(self, value: &impl BorshSerialize) -> Hash {
        hash_parts(&[&self.encode(value)])
    }
}

/// Bytes that are not the canonical encoding of the expected type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("malformed encoding: {0}")]
pub struct DecodeError(pub String);

/// Borsh has no typed error for an unknown variant, and begins its message with this text.
const UNKNOWN_TAG_MESSAGE: &str = "Unexpected variant tag: ";

impl DecodeError {
    /// Whether decoding stopped at a tag, at any depth, that this program does not know. A later
    /// protocol version may have added it, so such a message is not its sender's fault.
    pub fn is_unknown_tag(&self) -> bool {
        self.0.starts_with(UNKNOWN_TAG_MESSAGE)
    }
}

/// Returns the error of a handwritten decoder for a `tag` that a later protocol version may define.
pub fn create_unknown_tag_error(type_name: &str, tag: u8) -> std::io::Error {
    let message = format!("{UNKNOWN_TAG_MESSAGE}{tag} of {type_name}");
    std::io::Error::new(std::io::ErrorKind::InvalidData, message)
}

pub fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    encode_into(value, &mut bytes);
    bytes
}

pub fn encode_into(value: &impl BorshSerialize, bytes: &mut Vec<u8>) {
    value.serialize(bytes).expect("no encoded collection has more than 2^32 elements");
}

pub fn get_encoded_size(value: &impl BorshSerialize) -> usize {
    borsh::object_length(value).expect("no encoded collection has more than 2^32 elements")
}

/// Decodes all of `bytes`. Allocation is proportional to the input's length.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    borsh::from_slice(bytes).map_err(|error| DecodeError(error.to_string()))
}

/// A `serde(with)` adapter that writes a value as the hex of its canonical encoding.
pub mod hex_encoded {
    use borsh::{BorshDeserialize, BorshSerialize};
    use serde::{Deserializer, Serializer, de::Error};

    pub fn serialize<T: BorshSerialize, S: Serializer>(
        value: &T,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&hex::encode(super::encode(value)))
    }

    pub fn deserialize<'de, T: BorshDeserialize, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        let text: String = serde::Deserialize::deserialize(deserializer)?;
        super::decode(&hex::decode(text).map_err(D::Error::custom)?).map_err(D::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::decode;
    use crate::Channel;

    #[test]
    fn only_an_undefined_variant_is_an_unknown_tag_at_any_depth() {
        let is_unknown = |bytes: &[u8]| {
            decode::<(bool, Vec<Option<Channel>>)>(bytes).unwrap_err().is_unknown_tag()
        };
        assert!(is_unknown(&[0, 1, 0, 0, 0, 1, 200]));
        assert!(is_unknown(&[0, 1, 0, 0, 0, 1, 200, 7, 7]));
        let invalid_bool = [2, 0, 0, 0, 0];
        let invalid_option = [0, 1, 0, 0, 0, 2, 0];
        let truncated = [0, 1, 0, 0, 0, 1];
        let extended = [0, 1, 0, 0, 0, 1, 0, 7];
        for malformed in [&invalid_bool[..], &invalid_option, &truncated, &extended] {
            assert!(!is_unknown(malformed), "{malformed:?}");
        }
    }
}
