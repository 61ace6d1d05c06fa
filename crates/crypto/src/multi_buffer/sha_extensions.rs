//! SHA-256 with the x86 SHA extensions, for two messages at a time.
//!
//! The round instruction has a latency of twice its issue interval, so the second message uses the
//! cycles in which the first one waits.

use std::arch::x86_64::*;

use bytemuck::must_cast;
use handoff_ed25519::SimdLimit;

use super::{BLOCK_BYTES, Backend, INITIAL_STATE, Message, ROUND_CONSTANTS, encode_state};
use crate::Hash;

/// The words `[f, e, b, a]` and `[h, g, d, c]`, as the instructions expect them.
type State = [__m128i; 2];

#[expect(unsafe_code, reason = "the kernel requires CPU features")]
pub fn detect_backend() -> Option<Backend> {
    let is_supported = is_x86_feature_detected!("sha") && is_x86_feature_detected!("sse4.1");
    (is_supported && SimdLimit::Avx2.is_allowed()).then_some(|messages, hashes| {
        // SAFETY: This backend exists only if the CPU has the features of `hash_group`.
        unsafe { hash_group(messages, hashes) }
    })
}

#[target_feature(enable = "sha,sse4.1")]
fn hash_group(messages: &[Message], hashes: &mut Vec<Hash>) {
    let [a, b, c, d, e, f, g, h] = INITIAL_STATE;
    let initial_state: State = must_cast([f, e, b, a, h, g, d, c]);
    for pair in messages.chunks(2) {
        let (mut states, mut shared_count) = ([initial_state; 2], 0);
        if let [first, second] = pair {
            for (first_block, second_block) in first.iter().zip(*second) {
                states = compress_blocks(states, [first_block, second_block]);
                shared_count += 1;
            }
        }
        for (mut state, blocks) in states.into_iter().zip(pair) {
            for block in &blocks[shared_count..] {
                [state] = compress_blocks([state], [block]);
            }
            let [f, e, b, a, h, g, d, c]: [u32; 8] = must_cast(state);
            hashes.push(encode_state([a, b, c, d, e, f, g, h]));
        }
    }
}

#[inline]
#[target_feature(enable = "sha,sse4.1")]
fn compress_blocks<const COUNT: usize>(
    initial_states: [State; COUNT],
    blocks: [&[u8; BLOCK_BYTES]; COUNT],
) -> [State; COUNT] {
    const CONSTANTS: [__m128i; 16] = must_cast(ROUND_CONSTANTS);
    let swap_indices = _mm_set_epi32(0x0c0d_0e0f, 0x0809_0a0b, 0x0405_0607, 0x0001_0203);
    let mut schedules: [[__m128i; 4]; COUNT] = blocks.map(|block| must_cast(*block));
    let mut states = initial_states;
    // Each step has four rounds. Constant indices keep the schedules in registers.
    macro_rules! run_steps {
        ($($step:literal)*) => {$(
            for ([abef, cdgh], schedule) in states.iter_mut().zip(&mut schedules) {
                let [oldest, older, newer, newest] = *schedule;
                let words = if $step < 4 {
                    _mm_shuffle_epi8(oldest, swap_indices)
                } else {
                    let partial = _mm_sha256msg1_epu32(oldest, older);
                    let partial = _mm_add_epi32(partial, _mm_alignr_epi8::<4>(newest, newer));
                    _mm_sha256msg2_epu32(partial, newest)
                };
                *schedule = [older, newer, newest, words];
                let sums = _mm_add_epi32(words, CONSTANTS[$step]);
                *cdgh = _mm_sha256rnds2_epu32(*cdgh, *abef, sums);
                *abef = _mm_sha256rnds2_epu32(*abef, *cdgh, _mm_shuffle_epi32::<0x0e>(sums));
            }
        )*};
    }
    run_steps!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    for (words, initial) in states.as_flattened_mut().iter_mut().zip(initial_states.as_flattened())
    {
        *words = _mm_add_epi32(*words, *initial);
    }
    states
}
