//! What the rest of a node may ask of its secret keys.

use std::any::Any;

use handoff_crypto::{
    ConsensusSignature, CryptoError, Dealing, DkgSession, PartialSignature, Signature, SigningKey,
    Transcript, VerifiedTranscript,
};
use handoff_types::{
    Announcement, Checkpoint, Domain, EpochState, HandoffStatement, Hash, KeySession,
    MultiSignature, ProtocolVersion, Randomness, RoundTripReport, ValidatorIndex, ValidatorKeys,
    VoteDomains,
};

use crate::{OnlineKeys, RemoteVoter};

/// A remote signer refused a request, or did not handle it. The request may be repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NotSigned;

/// The secret half of [`ValidatorKeys::identity_key`].
pub struct IdentityKey(pub(crate) SigningKey);

impl IdentityKey {
    /// `seed` is the result of [`crate::Seed::derive_identity_seed`].
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(SigningKey::from_seed(seed))
    }
}

/// Where the consensus key of a [`Signer`] is. Only [`crate::SafetyRules`] can vote with it.
pub enum ConsensusKeyHolder<'a> {
    Local(&'a OnlineKeys),
    Remote(&'a dyn RemoteVoter),
}

/// The holder of the secret halves of one [`ValidatorKeys`].
///
/// An argument of bytes is an encoding without its domain tag, which the method prepends. A method
/// that can fail with [`NotSigned`] may block, so the replica must not call it.
pub trait Signer: Any + Send + Sync {
    fn get_public_keys(&self) -> &ValidatorKeys;

    fn get_identity_key(&self) -> &IdentityKey;

    fn get_consensus_key(&self) -> ConsensusKeyHolder<'_>;

    /// Returns the shares of `recipient` in `transcript`, which is a result of `session`.
    fn load_shares(
        &self,
        session: &KeySession,
        transcript: &VerifiedTranscript,
        recipient: ValidatorIndex,
    ) -> Result<Box<dyn ShareSigner>, CryptoError>;

    /// States with the consensus key that `transcript` is valid.
    fn sign_attestation(
        &self,
        session: &KeySession,
        transcript: &Transcript,
    ) -> Result<ConsensusSignature, NotSigned>;

    /// States with the consensus key that this validator can take over with `transcript`.
    fn sign_ready(
        &self,
        session: &KeySession,
        transcript: &Transcript,
    ) -> Result<ConsensusSignature, NotSigned>;

    /// States with the consensus key that this validator can take over with `transcript` under `version`.
    fn sign_confirmation(
        &self,
        session: &KeySession,
        transcript: &Transcript,
        version: ProtocolVersion,
    ) -> Result<ConsensusSignature, NotSigned>;

    /// Whether the program that holds the keys speaks `version`, if that is not the node's own.
    fn supports_version(&self, _version: ProtocolVersion) -> bool {
        true
    }

    /// Announces the version after that of `state` with the identity key.
    fn create_announcement(&self, state: &EpochState) -> Announcement {
        let signature = self.get_identity_key().0.sign(&Announcement::encode_message(state));
        Announcement { identity_key: self.get_public_keys().identity_key, signature }
    }

    /// Signs `Domain::Connection ‖ encoded_binding` with the identity key.
    fn sign_handshake(&self, encoded_binding: &[u8]) -> Signature {
        self.get_identity_key().0.sign(&[Domain::Connection.get_tag(), encoded_binding].concat())
    }

    /// Signs `Domain::Relay ‖ encoded_envelope` with the identity key.
    fn sign_relay_envelope(&self, encoded_envelope: &[u8]) -> Signature {
        self.get_identity_key().0.sign(&[Domain::Relay.get_tag(), encoded_envelope].concat())
    }

    /// Signs `Domain::Proposal ‖ proposal_hash` with the identity key.
    fn sign_proposal(&self, proposal_hash: &Hash) -> Signature {
        self.get_identity_key().0.sign(&Domain::Proposal.encode(proposal_hash))
    }

    /// States with the identity key that this validator can lead, and has learned `block_hash`.
    fn sign_presence(&self, domains: &VoteDomains, block_hash: &Hash) -> Signature {
        self.get_identity_key().0.sign(&Domain::Presence.encode(&(domains.newest, block_hash)))
    }

    /// See [`RoundTripReport::new`].
    fn create_round_trip_report(
        &self,
        state: &EpochState,
        reporter: ValidatorIndex,
        round_trips_ms: &[u16],
    ) -> RoundTripReport {
        let key = &self.get_identity_key().0;
        RoundTripReport::new(state, reporter, round_trips_ms, |message| key.sign(message))
    }

    /// Shares a fresh secret among the recipients of `session`, signed with the identity key.
    fn create_dealing(
        &self,
        session: &DkgSession,
        dealer: ValidatorIndex,
        randomness: &mut Randomness,
    ) -> Dealing {
        session.deal(dealer.into(), &self.get_identity_key().0, randomness)
    }
}

/// A handoff statement, with what shows that it may be endorsed.
#[derive(Clone, Copy)]
pub struct EndorsementRequest<'a> {
    pub statement: &'a HandoffStatement,
    /// The session and the transcript of the key that `statement` names.
    pub session: &'a KeySession,
    pub transcript: &'a Transcript,
    /// The committed `Ready` signatures on `transcript`.
    pub readiness: &'a MultiSignature,
}

/// One validator's shares of one group key. Dropping it erases them from this process.
pub trait ShareSigner: Send {
    fn get_share_count(&self) -> usize;

    fn sign_checkpoint(
        &self,
        checkpoint: &Checkpoint,
        randomness: &mut Randomness,
    ) -> Result<PartialSignature, NotSigned>;

    fn sign_endorsement(
        &self,
        request: EndorsementRequest,
        randomness: &mut Randomness,
    ) -> Result<PartialSignature, NotSigned>;
}
