//! The encodings of a connection's own messages in protocol version 5. They must never change.

use handoff_crypto::Signature;
use handoff_types::{Channel, ProtocolVersion, PublicKey, VersionRange, encode};

use crate::connection::Control;
use crate::framing::{Outbox, Stream};
use crate::{Activity, Program, Release};

#[test]
fn the_header_keeps_its_encoding() {
    let versions = VersionRange::ending_at(ProtocolVersion(6));
    let program = Program { versions, release: Release([1, 2, 3]) };
    assert_eq!(program.encode_header(), [8, 0, 5, 6, 1, 0, 2, 0, 3, 0]);
}

#[test]
fn control_messages_keep_their_encodings() {
    let (key, signature) = (PublicKey([1; 32]), Signature([2; 64]));
    let messages: [(Control, &[&[u8]]); 6] = [
        (Control::Ping, &[&[0]]),
        (
            Control::Identities { proofs: vec![(key, signature)], lease_number: 3 },
            &[&[1, 1, 0, 0, 0], &[1; 32], &[2; 64], &3_u64.to_le_bytes()],
        ),
        (Control::Pong, &[&[3]]),
        (Control::Padding, &[&[4]]),
        (Control::Suspects(vec![key]), &[&[5, 1, 0, 0, 0], &[1; 32]]),
        (Control::MissingValidators(Some(vec![key])), &[&[6, 1, 1, 0, 0, 0], &[1; 32]]),
    ];
    for (message, expected) in messages {
        assert_eq!(encode(&message), expected.concat());
    }
    let activities = [
        Activity::Committing,
        Activity::Waiting,
        Activity::Recovering,
        Activity::AwaitingNonce,
        Activity::CatchingUp,
        Activity::Stalled,
        Activity::NotVoting,
        Activity::AwaitingConfirmation,
        Activity::Outdated,
    ];
    for (activity, tag) in activities.into_iter().zip(0..) {
        assert_eq!(encode(&Control::Activity(activity)), [2, tag]);
    }
}

#[test]
fn streams_keep_their_numbers() {
    let streams = [
        Stream::Control,
        Stream::Direct(Channel::Consensus),
        Stream::Direct(Channel::Keys),
        Stream::Relayed(Channel::Consensus),
        Stream::Relayed(Channel::Keys),
        Stream::Direct(Channel::Sync),
        Stream::Relayed(Channel::Sync),
    ];
    for (stream, tag) in streams.into_iter().zip(0x80..) {
        let (mut outbox, mut fragment) = (Outbox::default(), Vec::new());
        outbox.push(stream, &vec![9].into());
        outbox.write_fragment(&mut fragment).unwrap();
        assert_eq!(fragment, [tag, 1, 0, 9]);
    }
}
