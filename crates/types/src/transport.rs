//! What protocol code may ask of the network. A node and the simulator each implement it.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::PublicKey;

use crate::{PeerSource, VersionRange};

/// The identity keys that the other end of a connection has proved, oldest first.
///
/// A node has several between a key rotation and the retirement of its old keys.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Peer(Arc<[PublicKey]>);

impl Peer {
    /// `identities` must not be empty.
    pub fn new(identities: impl IntoIterator<Item = PublicKey>) -> Self {
        let identities: Arc<[_]> = identities.into_iter().collect();
        assert!(!identities.is_empty(), "a peer has at least one identity");
        Self(identities)
    }

    pub fn get_identities(&self) -> &[PublicKey] {
        &self.0
    }

    /// The identity to send a reply to.
    pub fn get_identity(&self) -> PublicKey {
        self.0[0]
    }
}

/// Selects the receiving actor and the priority of a message, highest first.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum Channel {
    Consensus,
    Keys,
    Sync,
}

/// Best-effort, authenticated delivery. A message to an unconnected peer, to this node itself
/// or past a queue limit is dropped, so senders resend until they see the effect.
pub trait Transport {
    fn send(&mut self, recipients: &[PublicKey], channel: Channel, message: Vec<u8>);

    /// The lowest recent round-trip time to `peer`, or `None` if it is not connected.
    fn get_round_trip(&self, peer: &PublicKey) -> Option<Duration>;

    /// One identity of each connected peer, in a deterministic order.
    fn list_peers(&self) -> Vec<PublicKey>;

    /// Where the direct connection to `peer` comes from, if that is known.
    fn get_source(&self, _peer: &PublicKey) -> Option<PeerSource> {
        None
    }

    /// The identity that the seed at `address` proved in its last handshake.
    fn find_seed(&self, _address: &str) -> Option<PublicKey> {
        None
    }

    /// The relays of the last verified route to each validator that has no direct connection.
    fn list_needed_relays(&self) -> Vec<PublicKey> {
        Vec::new()
    }

    /// The protocol versions that `peer` speaks, if it is connected, directly or through relays.
    fn find_versions(&self, _peer: &PublicKey) -> Option<VersionRange> {
        None
    }

    /// Counts a received message with an [unknown tag](crate::DecodeError::is_unknown_tag).
    fn record_unknown_message(&self, _channel: Channel) {}

    /// Returns false only if the handshake of `peer` has shown that it lacks `version`.
    fn may_speak_version(&self, peer: &PublicKey, version: crate::ProtocolVersion) -> bool {
        self.find_versions(peer).is_none_or(|versions| versions.contains(version))
    }

    fn is_connected(&self, peer: &PublicKey) -> bool {
        self.get_round_trip(peer).is_some()
    }
}

/// A reading of both clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Time {
    /// Since the process started. All timers and deadlines use it.
    pub monotonic: Duration,
    /// Unix time, which may jump. It is [network time](crate::NetworkClock) for block timestamps and
    /// expiry, and the system clock for the trusting period.
    pub wall_ms: u64,
}
