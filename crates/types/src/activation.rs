//! How an epoch hands off to the next protocol version.
//!
//! Members of the pending set *announce* the version in each epoch. The freeze *selects* it if 5/6 of
//! the incoming stake has done so. It is *confirmed* if the transcript commits with the signatures of
//! 5/6 of that stake, and the next epoch then has it. Otherwise that epoch keeps the present version.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::{CryptoError, Hash, PublicKey, Signature};

use crate::limited::read_list;
use crate::limits::MAX_ANNOUNCEMENTS_PER_BLOCK;
use crate::{
    CertificateError, Domain, Epoch, EpochState, KeySession, MultiSignature, ProtocolVersion,
    ReadyTranscript, Signers, Threshold, planted_bug,
};

/// A node's statement that it supports the version after that of one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    pub identity_key: PublicKey,
    pub signature: Signature,
}

impl Announcement {
    /// The message names the epoch's first parent, so the announcement expires with that epoch.
    pub fn encode_message(state: &EpochState) -> Vec<u8> {
        let version = state.get_active_version().next();
        Domain::Announcement.encode(&(state.session.chain_id, state.start_block_hash, version))
    }

    pub fn verify(&self, state: &EpochState) -> Result<(), CryptoError> {
        self.identity_key.verify(&Self::encode_message(state), &self.signature)
    }
}

/// The announcements of one block or one message.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Announcements(
    #[borsh(deserialize_with = "read_list::<_, MAX_ANNOUNCEMENTS_PER_BLOCK>")] pub Vec<Announcement>,
);

/// A transcript with which the incoming set takes over under the selected version.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Activation {
    pub ready: ReadyTranscript,
    /// The signers hold at least 5/6 of the incoming stake.
    pub confirmations: MultiSignature,
}

impl Activation {
    /// Verifies all signatures, but not the transcript. `version` is the selected one.
    pub fn verify(
        &self,
        session: &KeySession,
        version: ProtocolVersion,
    ) -> Result<(), CertificateError> {
        self.ready.verify(session)?;
        if planted_bug!("no-confirmation-check") {
            return Ok(());
        }
        let transcript_hash = self.ready.certified.transcript.get_hash();
        let message = session.encode_confirmation_message(&transcript_hash, version);
        self.confirmations.verify(&session.recipients, Threshold::FiveSixths, &message)
    }
}

impl KeySession {
    /// Returns what an incoming validator signs with `Ready` if it can take over under `version`.
    pub fn encode_confirmation_message(
        &self,
        transcript_hash: &Hash,
        version: ProtocolVersion,
    ) -> Vec<u8> {
        let fields = (self.chain_id, self.epoch, self.session_id, transcript_hash, version);
        Domain::Confirmation.encode(&fields)
    }
}

/// The support for the next version that has committed in one epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VersionSupport {
    /// Each identity was in the pending set when the latest announcements committed.
    pub announced_identities: BTreeSet<PublicKey>,
    pub stage: ActivationStage,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ActivationStage {
    #[default]
    Unselected,
    /// The freeze has selected the next version, and no transcript has committed.
    Selected,
    /// The transcript has committed with the confirmations of these members of the incoming set.
    Confirmed(Signers),
}

impl EpochState {
    /// Returns the version of this epoch's new blocks and messages. An epoch that an earlier release
    /// began continues under [`ProtocolVersion::OLDEST_SPOKEN`].
    pub fn get_active_version(&self) -> ProtocolVersion {
        self.protocol_version.max(ProtocolVersion::OLDEST_SPOKEN)
    }

    /// Returns the version with which `epoch` began. It must not be later than this one.
    pub fn find_epoch_version(&self, epoch: Epoch) -> ProtocolVersion {
        let ended = self.ended_versions.iter().find(|(_, last_epoch)| epoch <= *last_epoch);
        ended.map_or(self.protocol_version, |(version, _)| *version)
    }

    /// Returns the version that the freeze has selected, unless a transcript has committed without it.
    pub fn get_selected_version(&self) -> Option<ProtocolVersion> {
        (self.support.stage != ActivationStage::Unselected)
            .then(|| self.get_active_version().next())
    }

    /// Returns the incoming members that have confirmed the selected version, once that is final.
    pub fn get_confirmers(&self) -> Option<&Signers> {
        match &self.support.stage {
            ActivationStage::Confirmed(confirmers) => Some(confirmers),
            _ => None,
        }
    }

    /// Returns the newest version that this epoch or the next is certain to have.
    pub fn get_confirmed_version(&self) -> ProtocolVersion {
        let selected = self.get_confirmers().and(self.get_selected_version());
        selected.unwrap_or(self.get_active_version())
    }

    /// Returns the version of the newest epoch whose blocks can exist.
    pub fn get_newest_live_version(&self) -> ProtocolVersion {
        self.get_next_epoch().map_or(self, |(next, _)| next).get_active_version()
    }
}
