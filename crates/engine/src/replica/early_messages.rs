//! Validators' messages that have arrived before the term or the epoch to which they belong.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use handoff_types::{Epoch, PublicKey, Term, ValidatorIndex};

use super::epochs::LiveEpochs;
use crate::Message;
use crate::penalties::Sender;

/// A smaller message counts as this much, which also limits their number.
const MIN_EARLY_BYTES: usize = 1 << 10;
/// Messages may overtake the switch or the handover that they follow. These limit such messages
/// from one validator, and from one that is expected to propose.
const MAX_EARLY_BYTES: usize = 64 << 10;
const MAX_PROPOSER_EARLY_BYTES: usize = 2 << 20;
const EARLY_MESSAGE_LIFETIME: Duration = Duration::from_secs(1);

struct EarlyMessage {
    sender: Sender,
    message: Message,
    bytes: usize,
    expires_at: Duration,
}

#[derive(Default)]
pub(super) struct EarlyMessages {
    messages: VecDeque<EarlyMessage>,
    held_bytes: BTreeMap<PublicKey, usize>,
    /// The followed term and leader of each live epoch, at the last retry.
    leaderships: [Option<(Epoch, Term, Option<ValidatorIndex>)>; 2],
}

impl EarlyMessages {
    /// `sender` must be a validator.
    pub fn hold_message(
        &mut self,
        sender: Sender,
        message: Message,
        is_proposer: bool,
        now: Duration,
    ) {
        let bytes = handoff_types::get_encoded_size(&message).max(MIN_EARLY_BYTES);
        let held_bytes = self.held_bytes.entry(sender.identity).or_default();
        if *held_bytes + bytes
            <= if is_proposer { MAX_PROPOSER_EARLY_BYTES } else { MAX_EARLY_BYTES }
        {
            *held_bytes += bytes;
            let expires_at = now + EARLY_MESSAGE_LIFETIME;
            self.messages.push_back(EarlyMessage { sender, message, bytes, expires_at });
        }
    }

    /// Returns all messages if a followed term or leader has changed since the last call.
    pub fn take_retriable(&mut self, epochs: &LiveEpochs) -> Option<Vec<(Sender, Message)>> {
        let leaderships = [Some(&epochs.current), epochs.next.as_ref()].map(|live| {
            let (term, leader) = live?.consensus.get_leadership();
            Some((live?.state.get_epoch(), term, leader))
        });
        if std::mem::replace(&mut self.leaderships, leaderships) == leaderships {
            return None;
        }
        self.held_bytes.clear();
        Some(self.messages.drain(..).map(|early| (early.sender, early.message)).collect())
    }

    pub fn remove_expired(&mut self, now: Duration) {
        while let Some(early) = self.messages.pop_front_if(|early| now >= early.expires_at) {
            self.held_bytes.entry(early.sender.identity).and_modify(|bytes| *bytes -= early.bytes);
        }
        self.held_bytes.retain(|_, bytes| *bytes > 0);
    }
}
