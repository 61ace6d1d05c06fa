//! Four routers in a line. One precedes each of its packets with an edited copy, which it signs.

use std::collections::BTreeSet;
use std::sync::LazyLock;
use std::time::Duration;

use borsh::BorshDeserialize;
use handoff_crypto::{Signature, hash_parts};
use handoff_relay::{Output, Router};
use handoff_signer::Keyring;
use handoff_types::{Channel, Hash, Peer, PublicKey, Randomness, encode};

use crate::edits::{Edit, parse_edits};

const GENESIS_HASH: Hash = Hash([1; 32]);
const STEP: Duration = Duration::from_millis(50);
const STEP_COUNT: u32 = 40;
/// Each member sends each other member a message at every step that is a multiple of this.
const MESSAGE_INTERVAL_STEPS: u32 = 8;

static KEYRINGS: LazyLock<[Keyring; 4]> =
    LazyLock::new(|| [0, 1, 2, 3].map(|seed| Keyring::from_seeds(&[[seed; 32]])));

fn edit_packet(mut content: &[u8], edit: &Edit, keyring: &Keyring) -> Vec<u8> {
    Vec::<Signature>::deserialize(&mut content).unwrap();
    let content = edit.apply_to(content);
    let envelope = encode(&(GENESIS_HASH, hash_parts(&[&content])));
    [encode(&vec![keyring.0[0].sign_relay_envelope(&envelope)]), content].concat()
}

/// The first byte selects the Byzantine router, and the step at which it starts. An invalid packet
/// silences a link for the rest of the run, so the start decides which states the edits reach.
pub fn run_routers(input: &[u8]) {
    let Some((&selector, input)) = input.split_first() else { return };
    let (byzantine_index, first_step) = (usize::from(selector % 2), u32::from(selector / 2));
    let edits = parse_edits(input);
    let mut edits = edits.iter().cycle();
    let identities: Vec<_> = KEYRINGS.iter().flat_map(Keyring::iter_identities).collect();
    let find_index =
        |key: &PublicKey| identities.iter().position(|identity| identity == key).unwrap();
    let mut randomness = Randomness::from_seed(0);
    let mut routers =
        KEYRINGS.clone().map(|keyring| Router::new(GENESIS_HASH, keyring, randomness.fork()));
    routers.iter_mut().for_each(|router| router.set_members(identities.clone()));
    let mut undelivered = BTreeSet::new();
    for step in 0..STEP_COUNT {
        let (now, mut packets) = (STEP * step, Vec::new());
        for (index, router) in routers.iter_mut().enumerate() {
            router.poll(|peer| find_index(peer).abs_diff(index) == 1, now);
            for recipient in identities.iter().filter(|_| step % MESSAGE_INTERVAL_STEPS == 0) {
                let message = encode(&step);
                router.send_message(recipient, Channel::Keys, &message);
                undelivered.insert((index, find_index(recipient), message));
            }
            for output in router.take_outputs() {
                match output {
                    Output::Packet { next_hop, bytes, .. } => {
                        packets.push((index, find_index(&next_hop), bytes));
                    }
                    Output::Message { peer, bytes, .. } => {
                        let origin = find_index(&peer.get_identities()[0]);
                        let was_sent = undelivered.remove(&(origin, index, bytes.to_vec()));
                        assert!(was_sent || origin == byzantine_index, "forged origin {origin}");
                    }
                    Output::Unreachable(_) => {}
                }
            }
        }
        for (sender, recipient, bytes) in packets {
            let (peer, router) = (Peer::new([identities[sender]]), &mut routers[recipient]);
            if sender == byzantine_index
                && step >= first_step % STEP_COUNT
                && let Some(edit) = edits.next()
            {
                router.handle_packet(
                    &peer,
                    &edit_packet(&bytes, edit, &KEYRINGS[sender]).into(),
                    now,
                );
            }
            router.handle_packet(&peer, &bytes, now);
        }
    }
}
