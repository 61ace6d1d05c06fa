//! [`Misbehavior::Sharder`]: a leader that builds its own shards.

use bytes::Bytes;
use handoff_dissemination::{Broadcast, compress_payload, plan_broadcast};
use handoff_engine::{Delivery, Message, RelayPlan};
use handoff_types::{Hash, Payload, decode, encode};

use crate::sampler::Sampler;
use crate::{Misbehavior, NodeIndex, Simulation};

/// Returns the delivery of `payload` in shards that nobody relays, and the messages of the shards.
pub fn create_shards(block_hash: Hash, payload: &Payload) -> (Delivery, Vec<Message>) {
    let Broadcast { manifest, shards, .. } =
        plan_broadcast(block_hash, compress_payload(&encode(payload)), &[], None);
    let shards = shards.into_iter().map(|(_, shard)| Message::Shard(shard)).collect();
    (Delivery::Shards { manifest, plan: RelayPlan::default() }, shards)
}

impl Simulation {
    /// If `bytes` is a proposal with an inline payload, sends the payload to everyone as shards,
    /// and replaces it with a proposal that names them. Some manifests and plans are invalid. Some
    /// payloads are only compressed, and some of those are damaged.
    pub(crate) fn move_payload_into_shards(&mut self, sender: NodeIndex, bytes: &mut Bytes) {
        let Ok(Message::Proposal { proposal, payload: Delivery::Inline(payload) }) = decode(bytes)
        else {
            return;
        };
        self.count_event(Misbehavior::Sharder.get_name());
        let (mut content, choice) = (Payload::clone(&payload), self.randomness.sample_index(24));
        if choice == 0 {
            content.transactions.reverse();
            content.barriers.push(Default::default());
        }
        if matches!(choice, 0 | 12..16) && self.randomness.sample_chance(50) {
            let mut compressed = compress_payload(&encode(&content));
            compressed.truncate(compressed.len() - usize::from(choice == 12));
            let payload = Delivery::Compressed(compressed);
            return *bytes = encode(&Message::Proposal { proposal, payload }).into();
        }
        let (mut payload, shards) = create_shards(proposal.header.compute_hash(), &content);
        if let Delivery::Shards { manifest, plan } = &mut payload {
            plan.non_voters = self.network.nodes_by_identity.keys().copied().collect();
            let recipients: Vec<_> = (0..plan.non_voters.len() as u16).collect();
            match choice {
                1 => manifest.payload_bytes = self.randomness.sample_choice([0, 1, u32::MAX]),
                2 => manifest.shard_hashes.clear(),
                3 => plan.localities = vec![recipients.repeat(30); 10],
                4 => plan.localities = vec![recipients, vec![u16::MAX]],
                5..12 => (plan.localities, plan.near_index) = (vec![recipients], Some(0)),
                _ => {}
            }
        }
        shards.iter().for_each(|shard| self.broadcast_forgery(sender, shard));
        *bytes = encode(&Message::Proposal { proposal, payload }).into();
    }
}
