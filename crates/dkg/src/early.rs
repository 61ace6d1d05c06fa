//! Messages that arrived before the local view reached their phase.
//!
//! Nodes commit a block at slightly different times, so without this buffer many first
//! transmissions would be lost. It only saves time: senders resend whatever it drops. When it is
//! full, it drops the messages of the validators with the least stake.

use std::collections::{BTreeMap, VecDeque};

use handoff_types::{Peer, PublicKey, Stake, Validator};

use crate::Envelope;

const MAX_MESSAGES_PER_PEER: usize = 4;
const MAX_TOTAL_BYTES: usize = 16 << 20;

/// The caller limits the peers to validators, and the size of each message.
#[derive(Default)]
pub(crate) struct EarlyMessages {
    /// Keyed by the validator's identity, because a peer may prove any number of other identities.
    queues: BTreeMap<(Stake, PublicKey), VecDeque<ReceivedMessage>>,
    total_bytes: usize,
}

pub(crate) struct ReceivedMessage {
    pub peer: Peer,
    pub envelope: Envelope,
    pub size_bytes: usize,
}

impl EarlyMessages {
    pub fn insert(&mut self, sender: &Validator, message: ReceivedMessage) {
        let queue = self.queues.entry((sender.stake, sender.keys.identity_key)).or_default();
        if queue.len() == MAX_MESSAGES_PER_PEER {
            self.total_bytes -= queue.pop_front().map_or(0, |oldest| oldest.size_bytes);
        }
        self.total_bytes += message.size_bytes;
        queue.push_back(message);
        while self.total_bytes > MAX_TOTAL_BYTES
            && let Some((_, queue)) = self.queues.pop_first()
        {
            self.total_bytes -= queue.iter().map(|message| message.size_bytes).sum::<usize>();
        }
    }

    pub fn take_messages(&mut self) -> impl Iterator<Item = ReceivedMessage> + use<> {
        std::mem::take(self).queues.into_values().flatten()
    }
}

#[cfg(test)]
mod tests {
    use handoff_signer::OnlineKeys;
    use handoff_types::{Epoch, Hash, Peer, PublicKey, Stake, Validator};

    use super::{EarlyMessages, MAX_TOTAL_BYTES, ReceivedMessage};
    use crate::{Envelope, Message};

    #[test]
    fn small_validators_cannot_displace_the_message_of_a_large_one() {
        let mut buffer = EarlyMessages::default();
        for (index, stake) in (0..).zip([[1; 40].as_slice(), &[1000], &[1; 40]].concat()) {
            let keys = OnlineKeys::from_seed(&[index; 32]).public.clone();
            let (account, peer) = (PublicKey([index; 32]), Peer::new([keys.identity_key]));
            let sender = Validator { account, stake: Stake(stake), keys, address: String::new() };
            let message = Message::DealingRequest { session_id: Hash::default() };
            let envelope = Envelope::new(Epoch(stake), message);
            buffer.insert(&sender, ReceivedMessage { peer, envelope, size_bytes: 1 << 20 });
        }
        let messages: Vec<_> = buffer.take_messages().collect();
        assert_eq!(
            messages.iter().map(|message| message.size_bytes).sum::<usize>(),
            MAX_TOTAL_BYTES
        );
        assert!(messages.iter().any(|message| message.envelope.epoch == Epoch(1000)));
    }
}
