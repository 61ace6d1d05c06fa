//! The body of a record's frame.
//!
//! A body is the record's canonical encoding, except for a block whose payload traveled compressed:
//! `COMPRESSED_BLOCK_TAG ‖ header ‖ zstd frames`. The journal compresses nothing itself. Peers receive a
//! block's body as it is stored, so both forms are also a part of the wire format.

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
    match body.strip_prefix(&[COMPRESSED_BLOCK_TAG]) {
        Some(bytes) => decompress_block(bytes).map(|(block, _)| JournalRecord::Block(block)),
        None => decode(body).ok(),
    }
}

/// Returns `None` unless `body` is a block. The payload keeps its frames.
pub fn decode_block(body: &[u8]) -> Option<Block> {
    match body.split_first()? {
        (&BLOCK_TAG, bytes) => decode(bytes).ok(),
        (&COMPRESSED_BLOCK_TAG, bytes) => {
            let (block, frames) = decompress_block(bytes)?;
            block.payload.attach_compressed(frames);
            Some(block)
        }
        _ => None,
    }
}

/// Also returns the frames, which follow the header in `bytes`.
fn decompress_block(mut bytes: &[u8]) -> Option<(Block, &[u8])> {
    let header = Header::deserialize(&mut bytes).ok()?;
    let payload = decode(&decompress_frames(bytes)?).ok()?;
    Some((Block { header, payload }, bytes))
}

/// Allocates the size that the first frame states. Only a payload without that size, or with several
/// frames, needs a buffer of [`MAX_PAYLOAD_BYTES`].
fn decompress_frames(frames: &[u8]) -> Option<Vec<u8>> {
    let decompress = |capacity| zstd::bulk::decompress(frames, capacity).ok();
    let stated_bytes = zstd::zstd_safe::get_frame_content_size(frames).ok().flatten();
    stated_bytes
        .and_then(|size| decompress(size.min(MAX_PAYLOAD_BYTES as u64) as usize))
        .or_else(|| decompress(MAX_PAYLOAD_BYTES))
}

/// Returns `None` unless `body` is a block.
pub fn decode_block_header(mut body: &[u8]) -> Option<Header> {
    let (tag, header) = <(u8, Header)>::deserialize(&mut body).ok()?;
    matches!(tag, BLOCK_TAG | COMPRESSED_BLOCK_TAG).then_some(header)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compress_frame(bytes: &[u8]) -> Vec<u8> {
        zstd::bulk::compress(bytes, 1).unwrap()
    }

    #[test]
    fn a_small_payload_allocates_only_its_own_size() {
        let payload = decompress_frames(&compress_frame(&[7; 1000])).unwrap();
        assert_eq!((payload.len(), payload.capacity()), (1000, 1000));
    }

    #[test]
    fn a_block_keeps_its_frames_and_no_mutation_panics() {
        let barriers = vec![handoff_types::Barrier::default(); 100];
        let payload = handoff_types::Payload { barriers, ..Default::default() };
        let block = Block { header: Header::default(), payload: payload.into() };
        let frames = compress_frame(&block.payload.encode_payload());
        for expected_frames in [None, Some(&frames[..])] {
            expected_frames.inspect(|frames| block.payload.attach_compressed(frames));
            let mut body = Vec::new();
            encode_record(&JournalRecord::Block(block.clone()), &mut body);
            let payload = decode_block(&body).unwrap().payload;
            assert_eq!(payload.get_hash(), block.payload.get_hash());
            assert_eq!(payload.get_compressed(), expected_frames);
            for bit in 0..8 * body.len() {
                let mut mutated = body.clone();
                mutated[bit / 8] ^= 1 << (bit % 8);
                decode_block(&mutated);
                assert!(decode_block(&body[..bit / 8]).is_none());
            }
        }
    }

    #[test]
    fn any_frames_within_the_limit_are_decompressed() {
        let two_frames = [compress_frame(&[7; 400]), compress_frame(&[7; 600])].concat();
        let unsized_frame = zstd::stream::encode_all(&[7; 1000][..], 1).unwrap();
        assert_eq!(zstd::zstd_safe::get_frame_content_size(&unsized_frame).ok(), Some(None));
        for frames in [two_frames, unsized_frame] {
            assert_eq!(decompress_frames(&frames), Some(vec![7; 1000]));
        }
        assert_eq!(decompress_frames(&compress_frame(&vec![7; MAX_PAYLOAD_BYTES + 1])), None);
    }
}
