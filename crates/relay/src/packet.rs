//! The wire format. A later protocol version may add a [`Body`] or a [`Channel`].
//!
//! A packet is the Borsh encoding of its signatures, followed by that of its [`Packet`].

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::{Signature, hash_parts, verify_batch};
use handoff_signer::Keyring;
use handoff_types::limits::{MAX_KEYRING_KEYS, MAX_MESSAGE_BYTES};
use handoff_types::{
    Channel, DecodeError, Domain, Hash, PublicKey, Randomness, VersionRange, decode, encode,
    encode_into,
};

/// The most members between an origin and a destination.
pub const MAX_RELAYS: usize = 8;
/// The largest message with the longest path and the most signatures.
pub const MAX_PACKET_BYTES: usize = MAX_MESSAGE_BYTES + 2048;
/// The most members that one probe asks about.
pub(crate) const MAX_TARGETS: usize = 256;

/// A packet that no honest member signs or forwards.
#[derive(Debug, thiserror::Error)]
pub(crate) enum PacketError {
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("expected at most {max_count} {name}, got {count}")]
    TooMany { name: &'static str, max_count: usize, count: usize },
    #[error("expected a signature for each of {identity_count} identities, got {signature_count}")]
    SignatureCount { identity_count: usize, signature_count: usize },
    #[error("a signature of the origin is invalid")]
    InvalidSignature,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Packet {
    /// Every identity of the origin, oldest first. Each one signs.
    pub origin: Vec<PublicKey>,
    /// The protocol versions that the origin speaks.
    pub versions: VersionRange,
    pub relays: Vec<PublicKey>,
    pub destination: PublicKey,
    pub body: Body,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Body {
    Probe(Probe),
    Acknowledgement(Acknowledgement),
    Message { session: u128, sequence: u64, channel: Channel, bytes: Vec<u8> },
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Probe {
    pub nonce: u128,
    /// The messages that should have arrived.
    pub sequences: Range<u64>,
    /// The destination reports which of these members it has a link to.
    pub targets: Vec<PublicKey>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Acknowledgement {
    pub nonce: u128,
    pub session: u128,
    /// Follows the highest sequence number of the session. A restarted origin continues from it.
    pub next_sequence: u64,
    pub has_missing_messages: bool,
    pub linked_targets: Vec<PublicKey>,
}

/// Returns a probe's nonce: `packet_counter`, followed by 64 random bits.
pub(crate) fn create_nonce(packet_counter: u64, randomness: &mut Randomness) -> u128 {
    (u128::from(packet_counter) << 64) | (u128::from_le_bytes(randomness.sample_bytes()) >> 64)
}

/// Returns what follows the tag of [`Domain::Relay`] in a signed message.
fn build_envelope(genesis_hash: &Hash, content: &[u8]) -> (Hash, Hash) {
    (*genesis_hash, hash_parts(&[content]))
}

impl Packet {
    /// Returns the priority of the packet on each link.
    pub fn get_channel(&self) -> Channel {
        match self.body {
            Body::Message { channel, .. } => channel,
            Body::Probe(_) | Body::Acknowledgement(_) => Channel::Consensus,
        }
    }

    /// Returns `None` for a probe or an acknowledgement.
    pub fn get_message_channel(&self) -> Option<Channel> {
        matches!(self.body, Body::Message { .. }).then_some(self.get_channel())
    }

    /// Returns a number that increases among the packets of one kind and channel between two members.
    pub fn get_sequence(&self) -> u64 {
        match self.body {
            Body::Message { sequence, .. } => sequence,
            Body::Probe(Probe { nonce, .. })
            | Body::Acknowledgement(Acknowledgement { nonce, .. }) => (nonce >> 64) as u64,
        }
    }

    pub fn encode_signed(&self, genesis_hash: &Hash, keyring: &Keyring) -> Vec<u8> {
        let content = encode(self);
        let envelope = encode(&build_envelope(genesis_hash, &content));
        let signatures: Vec<_> =
            keyring.0.iter().map(|keys| keys.sign_relay_envelope(&envelope)).collect();
        let mut bytes = Vec::with_capacity(content.len() + size_of_val(&signatures[..]) + 4);
        encode_into(&signatures, &mut bytes);
        bytes.extend_from_slice(&content);
        bytes
    }
}

/// A decoded packet whose signatures have yet to be verified.
pub(crate) struct UnverifiedPacket<'a> {
    pub packet: Packet,
    signatures: Vec<Signature>,
    content: &'a [u8],
}

impl<'a> UnverifiedPacket<'a> {
    pub fn decode(mut bytes: &'a [u8]) -> Result<Self, PacketError> {
        let signatures = Vec::<Signature>::deserialize(&mut bytes);
        let signatures = signatures.map_err(|error| DecodeError(error.to_string()))?;
        let packet: Packet = decode(bytes)?;
        let (identity_count, signature_count) = (packet.origin.len(), signatures.len());
        if signature_count != identity_count {
            return Err(PacketError::SignatureCount { identity_count, signature_count });
        }
        let body_limit = match &packet.body {
            Body::Probe(probe) => ("targets", MAX_TARGETS, probe.targets.len()),
            Body::Acknowledgement(reply) => ("targets", MAX_TARGETS, reply.linked_targets.len()),
            Body::Message { bytes, .. } => ("message bytes", MAX_MESSAGE_BYTES, bytes.len()),
        };
        let limits = [
            ("identities", MAX_KEYRING_KEYS, identity_count),
            ("relays", MAX_RELAYS, packet.relays.len()),
            body_limit,
        ];
        match limits.into_iter().find(|(_, max_count, count)| count > max_count) {
            Some((name, max_count, count)) => Err(PacketError::TooMany { name, max_count, count }),
            None => Ok(Self { packet, signatures, content: bytes }),
        }
    }

    pub fn verify_signatures(
        self,
        genesis_hash: &Hash,
        randomness: &mut Randomness,
    ) -> Result<Packet, PacketError> {
        let statement = Domain::Relay.encode(&build_envelope(genesis_hash, self.content));
        let identities = &self.packet.origin;
        let is_valid = match (&identities[..], &self.signatures[..]) {
            _ if identities.iter().any(PublicKey::has_small_order) => false,
            ([identity], [signature]) => identity.verify(&statement, signature).is_ok(),
            // A batch of a whole keyring costs about as much as one signature.
            (_, signatures) => {
                let pairs = identities.iter().zip(signatures);
                verify_batch(
                    pairs.map(|(key, signature)| (key, &statement[..], signature)),
                    randomness,
                )
            }
        };
        is_valid.then_some(self.packet).ok_or(PacketError::InvalidSignature)
    }
}

#[cfg(test)]
mod tests {
    use handoff_types::ProtocolVersion;

    use super::*;

    #[test]
    fn packets_keep_their_encodings_of_version_5() {
        let (keys, encoded_keys) = (vec![PublicKey([9; 32])], vec![[9_u8; 32]]);
        let probe = Probe { nonce: 1, sequences: 2..3, targets: keys.clone() };
        let acknowledgement = Acknowledgement {
            nonce: 1,
            session: 2,
            next_sequence: 3,
            has_missing_messages: true,
            linked_targets: keys,
        };
        let mut bodies = vec![
            (Body::Probe(probe), encode(&(0_u8, 1_u128, 2_u64, 3_u64, &encoded_keys))),
            (
                Body::Acknowledgement(acknowledgement),
                encode(&(1_u8, 1_u128, 2_u128, 3_u64, true, &encoded_keys)),
            ),
        ];
        for (channel, tag) in
            [Channel::Consensus, Channel::Keys, Channel::Sync].into_iter().zip(0_u8..)
        {
            let body = Body::Message { session: 1, sequence: 2, channel, bytes: vec![3] };
            bodies.push((body, encode(&(2_u8, 1_u128, 2_u64, tag, vec![3_u8]))));
        }
        let header = encode(&(vec![[1_u8; 32]], [5_u8, 6], vec![[2_u8; 32]], [3_u8; 32]));
        for (body, expected) in bodies {
            let packet = Packet {
                origin: vec![PublicKey([1; 32])],
                versions: VersionRange::ending_at(ProtocolVersion(6)),
                relays: vec![PublicKey([2; 32])],
                destination: PublicKey([3; 32]),
                body,
            };
            assert_eq!(encode(&packet), [&header[..], &expected].concat());
        }
    }
}
