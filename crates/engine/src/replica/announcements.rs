//! The announcements of the next protocol version that have yet to commit.
//!
//! A node sends all that it holds to the proposers until they commit. So a former leader passes on what
//! it has not proposed, and so does the upstream of a joiner that cannot reach the leader.

use std::collections::BTreeMap;

use handoff_crypto::CryptoError;
use handoff_types::limits::MAX_ANNOUNCEMENTS_PER_BLOCK;
use handoff_types::{Announcement, Announcements, Epoch, EpochState, Phase, PublicKey};

use super::Replica;
use crate::penalties::Sender;
use crate::{Host, Message};

/// Each announcement is verified, and its identity was in the pending set at the last resend.
#[derive(Default)]
pub(super) struct AnnouncementPool {
    epoch: Epoch,
    announcements: BTreeMap<PublicKey, Announcement>,
}

impl AnnouncementPool {
    /// Drops what has committed, and what can no longer commit.
    pub fn follow_state(&mut self, state: &EpochState) {
        if std::mem::replace(&mut self.epoch, state.get_epoch()) != state.get_epoch() {
            self.announcements.clear();
        }
        self.announcements.retain(|identity, _| is_awaited(state, identity));
    }

    /// Returns the announcements for the next block or message, unless there are none.
    pub fn get_batch(&self) -> Option<Announcements> {
        let batch = self.announcements.values().take(MAX_ANNOUNCEMENTS_PER_BLOCK).copied();
        (!self.announcements.is_empty()).then(|| Announcements(batch.collect()))
    }
}

fn is_awaited(state: &EpochState, identity: &PublicKey) -> bool {
    matches!(state.phase, Phase::Active) && !state.support.announced_identities.contains(identity)
}

impl Replica {
    fn is_pending_identity(&self, identity: &PublicKey) -> bool {
        let members = self.chain.list_pending_validators();
        members.iter().any(|member| member.keys.identity_key == *identity)
    }

    fn needs_announcement(&self, identity: &PublicKey) -> bool {
        is_awaited(self.get_state(), identity)
            && !self.commands.announcements.announcements.contains_key(identity)
            && self.is_pending_identity(identity)
    }

    /// Adds this node's own announcements, and sends the pool to the proposers.
    pub(super) fn send_announcements(&mut self, host: &mut dyn Host) {
        let (state, versions) = (self.get_state().clone(), self.options.versions);
        let next_version = state.get_active_version().next();
        if versions.contains(state.get_active_version()) && versions.contains(next_version) {
            for keys in &self.keyring.0 {
                let identity = keys.get_public_keys().identity_key;
                if keys.supports_version(next_version) && self.needs_announcement(&identity) {
                    let announcement = keys.create_announcement(&state);
                    self.commands.announcements.announcements.insert(identity, announcement);
                }
            }
        }
        let mut announcements = std::mem::take(&mut self.commands.announcements.announcements);
        announcements.retain(|identity, _| self.is_pending_identity(identity));
        self.commands.announcements.announcements = announcements;
        if let Some(announcements) = self.commands.announcements.get_batch() {
            let recipients = self.payloads.list_stream_recipients();
            Message::Announcements { epoch: state.get_epoch(), announcements }
                .send(&recipients, host);
        }
    }

    /// Verifies each needed announcement once. A peer outside the sets can send only its own.
    pub(super) fn receive_announcements(
        &mut self,
        sender: &Sender,
        epoch: Epoch,
        Announcements(announcements): Announcements,
    ) -> Result<(), CryptoError> {
        if epoch != self.get_state().get_epoch() {
            return Ok(());
        }
        for announcement in announcements {
            let identity = announcement.identity_key;
            if (sender.is_validator() || sender.peer.get_identities().contains(&identity))
                && self.needs_announcement(&identity)
            {
                announcement.verify(self.get_state())?;
                self.commands.announcements.announcements.insert(identity, announcement);
            }
        }
        Ok(())
    }
}
