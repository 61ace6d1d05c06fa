//! A second implementation of the rules that decide each epoch's protocol version.

use std::collections::BTreeSet;

use handoff_types::*;

use crate::Violation;
use crate::violation::require;

/// What the committed blocks of one epoch say about its version and the next epoch's.
#[derive(Clone, Debug)]
pub struct VersionRecord {
    pub active: ProtocolVersion,
    /// The next epoch's version. It is final once the transcript has committed.
    pub next: ProtocolVersion,
    announced_identities: BTreeSet<PublicKey>,
}

fn has_five_sixths(set: &ValidatorSet, is_counted: impl Fn(&Validator, u16) -> bool) -> bool {
    let members = set.get_members().iter().zip(0..);
    let counted = members.filter(|(member, index)| is_counted(member, *index));
    6 * counted.map(|(member, _)| u128::from(member.stake.0)).sum::<u128>()
        >= 5 * set.get_total_stake()
}

impl VersionRecord {
    pub(crate) fn new(active: ProtocolVersion) -> Self {
        Self { active, next: active, announced_identities: BTreeSet::new() }
    }

    pub fn count_announcements(&self) -> usize {
        self.announced_identities.len()
    }

    /// `context` is the chain id and the epoch's first parent.
    pub(crate) fn add_announcements<'a>(
        &mut self,
        Announcements(announcements): &Announcements,
        context: (ChainId, Hash),
        pending_set: impl Iterator<Item = &'a Validator>,
    ) -> Result<(), Violation> {
        let message = Domain::Announcement.encode(&(context, self.active.0 + 1));
        for Announcement { identity_key, signature } in announcements {
            require!(
                identity_key.verify(&message, signature).is_ok(),
                AgreedVersion,
                "an announcement of {identity_key} committed without its signature"
            );
            self.announced_identities.insert(*identity_key);
        }
        let pending: BTreeSet<_> = pending_set.map(|member| member.keys.identity_key).collect();
        self.announced_identities.retain(|identity| pending.contains(identity));
        Ok(())
    }

    pub(crate) fn select_version(&mut self, incoming: &ValidatorSet) {
        let is_selected = has_five_sixths(incoming, |member, _| {
            self.announced_identities.contains(&member.keys.identity_key)
        });
        self.next = ProtocolVersion(self.active.0 + u8::from(is_selected));
    }

    /// `command` commits the transcript of `session`.
    pub(crate) fn confirm_version(
        &mut self,
        session: &KeySession,
        command: &ReconfigurationCommand,
    ) -> Result<(), Violation> {
        let ReconfigurationCommand::Activation(activation) = command else {
            self.next = self.active;
            return Ok(());
        };
        let Activation { ready, confirmations } = &**activation;
        let (incoming, hash) = (&session.recipients, ready.certified.transcript.get_hash());
        let message = session.encode_confirmation_message(&hash, self.next);
        require!(
            self.next > self.active
                && has_five_sixths(incoming, |_, index| confirmations.signers.contains(index))
                && confirmations.verify(incoming, Threshold::OneThird, &message).is_ok(),
            AgreedVersion,
            "less than 5/6 of the set of epoch {} announced and confirmed its version",
            session.epoch
        );
        Ok(())
    }
}
