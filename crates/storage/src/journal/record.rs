//! The body of a record's frame.
//!
//! A body is the record's canonical encoding, except for a block whose payload traveled compressed:
//! `COMPRESSED_BLOCK_TAG ‖ header ‖ zstd frames`. The journal compresses nothing itself.

use borsh::BorshDeserialize;
use handoff_types::limits::MAX_PAYLOAD_BYTES;
use handoff_types::{Block, Header, decode, encode_into};

use super::JournalRecord;

/// The first byte of an encoded [`JournalRecord::Block`].
const BLOCK_TAG: u8 = 0;
const COMPRESSED_BLOCK_TAG: u8 = 0x80;

pub fn encode_record(record: &JournalRecord, body: &mut Vec<u8>) {
    if let JournalRecord::Block(Block { header, payload }) = record
        && let Some(compressed) = payload.get_compressed()
    {
        encode_into(&(COMPRESSED_BLOCK_TAG, header), body);
        body.extend_from_slice(compressed);
    } else {
        encode_into(record, body);
    }
}

pub fn decode_record(body: &[u8]) -> Option<JournalRecord> {
    let Some(mut bytes) = body.strip_prefix(&[COMPRESSED_BLOCK_TAG]) else {
        return decode(body).ok();
    };
    let header = Header::deserialize(&mut bytes).ok()?;
    let payload = decode(&zstd::bulk::decompress(bytes, MAX_PAYLOAD_BYTES).ok()?).ok()?;
    Some(JournalRecord::Block(Block { header, payload }))
}

/// Returns `None` unless `body` is a block.
pub fn decode_block_header(mut body: &[u8]) -> Option<Header> {
    let (tag, header) = <(u8, Header)>::deserialize(&mut body).ok()?;
    matches!(tag, BLOCK_TAG | COMPRESSED_BLOCK_TAG).then_some(header)
}
