//! Messages of a later protocol version, and malformed ones.

use handoff_engine::{ActorId, Engine, Input, Message};
use handoff_ledger::testing::derive_keys;
use handoff_signer::Signer;
use handoff_types::{Barrier, Channel, Peer, encode};

use crate::fixture::{RecordingHost, build_chain, build_disk, start_engine};

const UNKNOWN_TAG: u8 = 200;

struct TestNode {
    engine: Engine,
    host: RecordingHost,
}

impl TestNode {
    fn start() -> Self {
        let chain = build_chain(&[1]);
        let mut engine = start_engine(&chain, &build_disk(&chain, 1)).unwrap();
        let mut host = RecordingHost::default();
        engine.actors.poll_actor(ActorId::Replica, &mut host).unwrap();
        for input in std::mem::take(&mut host.inputs) {
            engine.actors.handle_input(input, &mut host).unwrap();
        }
        Self { engine, host }
    }

    fn deliver_bytes(&mut self, channel: Channel, bytes: Vec<u8>) {
        let peer = Peer::new([derive_keys(0).get_public_keys().identity_key]);
        let input = Input::from_message(peer, channel, bytes.into());
        self.engine.actors.handle_input(input, &mut self.host).unwrap();
    }

    fn has_probe_response(&mut self) -> bool {
        self.host.messages.clear();
        let probe = Message::Probe { challenge: Barrier::default() };
        self.deliver_bytes(Channel::Consensus, encode(&probe));
        !self.host.messages.is_empty()
    }
}

#[test]
fn an_unknown_tag_at_any_depth_is_counted_and_earns_no_penalty() {
    let mut node = TestNode::start();
    let command = encode(&Message::Command(handoff_types::ReconfigurationCommand::Freeze));
    let messages = [
        (Channel::Consensus, vec![UNKNOWN_TAG, 1, 2, 3]),
        (Channel::Consensus, vec![command[0], UNKNOWN_TAG, 1, 2, 3]),
        (Channel::Keys, encode(&(0_u64, UNKNOWN_TAG))),
        (Channel::Sync, vec![UNKNOWN_TAG]),
        (Channel::Sync, encode(&(0_u8, 7_u64, UNKNOWN_TAG))),
    ];
    for (channel, bytes) in messages {
        node.deliver_bytes(channel, bytes.clone());
        assert_eq!(node.host.unknown_channels.take(), [channel], "{bytes:?}");
        assert!(node.has_probe_response(), "{bytes:?}");
    }
}

#[test]
fn a_truncated_or_extended_message_of_a_known_kind_earns_a_penalty() {
    let probe = encode(&Message::Probe { challenge: Barrier::default() });
    for bytes in [probe[..probe.len() - 1].to_vec(), [&probe[..], &[0]].concat()] {
        let mut node = TestNode::start();
        node.deliver_bytes(Channel::Consensus, bytes);
        assert_eq!(node.host.unknown_channels.take(), []);
        assert!(!node.has_probe_response());
    }
}
