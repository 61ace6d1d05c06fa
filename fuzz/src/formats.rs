//! The binary decoders alone, and the fragments of a connection.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_api::{ApiError, BatchItem, Commit, ErrorCode, binary};
use handoff_types::{Block, Channel, Epoch, EpochState, ValidatorSet, decode, encode};

use crate::fixtures::{CHAIN, list_entries};
use crate::framing::{Assembler, Outbox, Stream};
use crate::limit_allocation;
use crate::messages::{encode_content, run_scenario};

/// A value has one encoding, since hashes and signatures cover encodings.
fn check_round_trip<T: BorshDeserialize + BorshSerialize>(bytes: &[u8]) {
    if let Ok(value) = limit_allocation(bytes, || decode::<T>(bytes)) {
        assert!(encode(&value) == bytes, "{} has two encodings", std::any::type_name::<T>());
    }
}

/// The first byte selects the type.
pub fn check_encoding(input: &[u8]) {
    match input {
        // Nothing hashes or signs relayed streams, whose compression has many encodings.
        [0, bytes @ ..]
            if matches!(
                limit_allocation(bytes, || decode(bytes)),
                Ok(handoff_engine::Message::RelayedStreams(_))
            ) => {}
        [0, bytes @ ..] => check_round_trip::<handoff_engine::Message>(bytes),
        [1, bytes @ ..] => check_round_trip::<handoff_dkg::Envelope>(bytes),
        [2, _version, bytes @ ..] => check_round_trip::<handoff_sync::Message>(bytes),
        [3, bytes @ ..] => check_round_trip::<ValidatorSet>(bytes),
        [4, bytes @ ..] => check_round_trip::<EpochState>(bytes),
        [5, bytes @ ..] => check_round_trip::<Block>(bytes),
        [6, bytes @ ..] => check_round_trip::<binary::BinaryLogPage>(bytes),
        [7, bytes @ ..] => check_batch(bytes),
        [8, bytes @ ..] => check_batch_results(bytes),
        _ => {}
    }
}

fn check_batch(bytes: &[u8]) {
    let decode_batch = || -> Result<Vec<_>, _> {
        binary::split_batch(bytes)?.into_iter().map(binary::decode_transaction).collect()
    };
    if let Ok(transactions) = limit_allocation(bytes, decode_batch) {
        assert!(binary::encode_batch(transactions.iter()) == bytes, "a batch has two encodings");
    }
}

fn check_batch_results(bytes: &[u8]) {
    if let Ok(items) = limit_allocation(bytes, || binary::decode_results(bytes)) {
        let actual = binary::decode_results(&binary::encode_results(&items)).unwrap();
        assert_eq!(actual.len(), items.len());
    }
}

fn list_api_bodies() -> [Vec<u8>; 3] {
    let (entries, chain_id) = (list_entries(), CHAIN.genesis.spec.get_chain_id());
    let batch = binary::encode_batch(entries.iter().take(8).map(|entry| &entry.transaction));
    let items = [
        BatchItem::Status(Commit::from_entry(&chain_id, &entries[0]).into()),
        BatchItem::Error { error: ApiError::new(ErrorCode::Overloaded, "full") },
    ];
    let (entries, next_position) = (entries[..2].to_vec(), entries[2].position);
    [
        encode(&(6_u8, binary::BinaryLogPage { entries, next_position, generation: 0 })),
        [vec![7], batch].concat(),
        [vec![8], binary::encode_results(&items)].concat(),
    ]
}

pub fn list_encodings() -> Vec<Vec<u8>> {
    let mut messages_by_shape = BTreeMap::new();
    let result = run_scenario(0, |_, _, _, content| {
        if let Some((channel, bytes)) = encode_content(&content, Epoch(1)) {
            let seed = [&[channel as u8], &bytes[..]].concat();
            messages_by_shape.insert((content.get_kind(), bytes.len() / 16), seed);
        }
    });
    result.unwrap();
    let view = CHAIN.ledger.get_view();
    let mut seeds = vec![encode(&(3_u8, view.get_validators())), encode(&(4_u8, view))];
    seeds.extend(CHAIN.history.iter().map(|(block, _)| encode(&(5_u8, block))));
    seeds.extend(list_api_bodies());
    seeds.extend(messages_by_shape.into_values());
    seeds
}

/// The first byte is a read size. The messages must not depend on it.
pub fn check_frames(input: &[u8]) {
    let Some((&read_size, wire)) = input.split_first() else { return };
    let assemble_messages = |read_size: usize| {
        let (mut assembler, mut messages) = (Assembler::default(), Vec::new());
        let result =
            wire.chunks(read_size).try_for_each(|part| assembler.consume(part, &mut messages));
        (result.is_ok(), messages)
    };
    let expected = limit_allocation(wire, || assemble_messages(usize::MAX));
    assert_eq!(assemble_messages(usize::from(read_size) + 1), expected);
}

pub fn list_frames() -> Vec<Vec<u8>> {
    let (mut outbox, mut input) = (Outbox::default(), vec![6]);
    for (stream, length) in [
        (Stream::Direct(Channel::Sync), 17_000),
        (Stream::Relayed(Channel::Keys), 0),
        (Stream::Control, 9),
    ] {
        outbox.push(stream, &vec![7; length].into());
        outbox.write_fragment(&mut input).unwrap();
    }
    while outbox.write_fragment(&mut input).unwrap() > 0 {}
    vec![input, vec![0, 0x81, 2, 0, 1, 2]]
}
