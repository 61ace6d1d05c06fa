//! Compressing a payload for the gateways, or before it is split into shards. Its signatures do not
//! shrink, but its repeated accounts, amounts and times do, and every byte is sent to every node.

use handoff_types::limits::MAX_PAYLOAD_BYTES;

/// Higher levels gain little on signatures and keys.
const LEVEL: i32 = 1;

pub fn compress_payload(payload: &[u8]) -> Vec<u8> {
    zstd::bulk::compress(payload, LEVEL).expect("the output buffer has room for any input")
}

/// Fails if `compressed` is malformed or holds more than [`MAX_PAYLOAD_BYTES`].
pub fn decompress_payload(compressed: &[u8]) -> std::io::Result<Vec<u8>> {
    // The frame's own size saves the allocation of the limit for each small payload.
    let stated_bytes = zstd::zstd_safe::get_frame_content_size(compressed).ok().flatten();
    let capacity = stated_bytes.unwrap_or(u64::MAX).min(MAX_PAYLOAD_BYTES as u64);
    zstd::bulk::decompress(compressed, capacity as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_payload_within_the_limit_is_decompressed() {
        let largest = vec![7; MAX_PAYLOAD_BYTES];
        assert_eq!(decompress_payload(&compress_payload(&largest)).ok(), Some(largest));
        assert!(decompress_payload(&compress_payload(&vec![7; MAX_PAYLOAD_BYTES + 1])).is_err());
        assert!(decompress_payload(b"not a frame").is_err());
    }
}
