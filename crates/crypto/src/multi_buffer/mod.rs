//! SHA-256 of many independent messages, several at a time.
//!
//! The rounds of one message depend on each other, so one message leaves most of a core idle. With
//! AVX-512, each of 16 lanes hashes one message. With only the SHA extensions, the rounds of two
//! messages alternate. journal/measurements/execution-pipeline.md has the figures.

#[cfg(target_arch = "x86_64")]
mod avx512;
#[cfg(target_arch = "x86_64")]
mod sha_extensions;

use std::sync::LazyLock;

use crate::Hash;

const BLOCK_BYTES: usize = 64;
const LENGTH_BYTES: usize = 8;
const GROUP_LENGTH: usize = 16;

#[rustfmt::skip]
const INITIAL_STATE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

#[cfg(target_arch = "x86_64")]
#[rustfmt::skip]
const ROUND_CONSTANTS: [u32; 64] = [
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
];

/// The blocks of a message with its padding.
type Message<'a> = &'a [[u8; BLOCK_BYTES]];
/// Appends the hashes of at most [`GROUP_LENGTH`] messages.
type Backend = fn(&[Message], &mut Vec<Hash>);

/// Lists the backends that the CPU supports and `HANDOFF_SIMD` allows, fastest first.
fn list_backends() -> Vec<Backend> {
    let mut backends = Vec::<Backend>::new();
    #[cfg(target_arch = "x86_64")]
    backends
        .extend([avx512::detect_backend(), sha_extensions::detect_backend()].into_iter().flatten());
    backends.push(hash_serially);
    backends
}

fn hash_serially(messages: &[Message], hashes: &mut Vec<Hash>) {
    hashes.extend(messages.iter().map(|blocks| {
        let mut state = INITIAL_STATE;
        sha2::block_api::compress256(&mut state, blocks);
        encode_state(state)
    }));
}

#[inline]
fn encode_state(state: [u32; 8]) -> Hash {
    let mut hash = Hash::default();
    hash.0.copy_from_slice(state.map(u32::to_be_bytes).as_flattened());
    hash
}

/// Pads the message from offset `start`, which is a multiple of [`BLOCK_BYTES`].
#[inline]
fn append_padding(buffer: &mut Vec<u8>, start: usize) {
    let bit_count = 8 * (buffer.len() - start) as u64;
    let end = (buffer.len() + 1 + LENGTH_BYTES).next_multiple_of(BLOCK_BYTES);
    // A copy of constant length needs no call to `memset`.
    let mut padding = [0; BLOCK_BYTES + LENGTH_BYTES];
    padding[0] = 0x80;
    buffer.extend_from_slice(&padding);
    buffer.truncate(end);
    buffer[end - LENGTH_BYTES..].copy_from_slice(&bit_count.to_be_bytes());
}

/// Returns one hash for each of `items`: that of the bytes which `write_message` appends to the
/// buffer. It must not change the buffer's earlier bytes. Messages of similar lengths are fastest.
pub fn hash_messages<T>(
    items: impl IntoIterator<Item = T>,
    write_message: impl FnMut(T, &mut Vec<u8>),
) -> Vec<Hash> {
    static BACKEND: LazyLock<Backend> = LazyLock::new(|| list_backends()[0]);
    hash_with_backend(*BACKEND, items.into_iter(), write_message)
}

fn hash_with_backend<T>(
    backend: Backend,
    items: impl Iterator<Item = T>,
    mut write_message: impl FnMut(T, &mut Vec<u8>),
) -> Vec<Hash> {
    let (mut items, mut buffer) = (items.peekable(), Vec::new());
    let mut hashes = Vec::with_capacity(items.size_hint().0);
    while items.peek().is_some() {
        buffer.clear();
        buffer.reserve(GROUP_LENGTH * 5 * BLOCK_BYTES);
        let (mut boundaries, mut count) = ([0; GROUP_LENGTH + 1], 0);
        for item in items.by_ref().take(GROUP_LENGTH) {
            let start = buffer.len();
            write_message(item, &mut buffer);
            append_padding(&mut buffer, start);
            count += 1;
            boundaries[count] = buffer.len() / BLOCK_BYTES;
        }
        let mut messages: [Message; GROUP_LENGTH] = Default::default();
        for (message, range) in messages.iter_mut().zip(boundaries[..=count].windows(2)) {
            *message = &buffer.as_chunks().0[range[0]..range[1]];
        }
        backend(&messages[..count], &mut hashes);
    }
    hashes
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Randomness, hash_parts};

    fn assert_hashes(messages: &[Vec<u8>]) {
        let expected = Vec::from_iter(messages.iter().map(|message| hash_parts(&[message])));
        for (index, backend) in list_backends().into_iter().enumerate() {
            let write_message = |message: &Vec<u8>, buffer: &mut Vec<u8>| buffer.extend(message);
            let actual = hash_with_backend(backend, messages.iter(), write_message);
            let lengths = Vec::from_iter(messages.iter().map(Vec::len));
            assert!(actual == expected, "backend {index}, lengths {lengths:?}");
        }
    }

    fn sample_message(randomness: &mut Randomness, length: usize) -> Vec<u8> {
        (0..length).map(|_| randomness.sample_u64() as u8).collect()
    }

    #[test]
    fn each_backend_equals_sha2_for_every_length_around_the_padding() {
        let randomness = &mut Randomness::from_seed(1);
        for length in 0..200 {
            assert_hashes(&Vec::from_iter((0..19).map(|_| sample_message(randomness, length))));
        }
    }

    #[test]
    fn each_backend_equals_sha2_for_mixed_lengths_and_every_count() {
        let randomness = &mut Randomness::from_seed(2);
        for (count, max_length) in (0..50).flat_map(|count| [(count, 130), (count, 1500)]) {
            assert_hashes(&Vec::from_iter((0..count).map(|_| {
                let length = randomness.sample_index(max_length);
                sample_message(randomness, length)
            })));
        }
    }
}
