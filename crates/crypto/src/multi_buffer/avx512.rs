//! SHA-256 as FIPS 180-4 specifies it, with one message in each 32-bit lane.

use std::arch::x86_64::*;

use bytemuck::must_cast;
use handoff_ed25519::SimdLimit;

use super::{Backend, GROUP_LENGTH, INITIAL_STATE, Message, ROUND_CONSTANTS, hash_serially};
use crate::Hash;

/// One step of all lanes takes as long as this many blocks with the SHA extensions.
const SERIAL_BLOCKS_PER_STEP: usize = 7;

/// The truth tables of `_mm512_ternarylogic_epi32`.
const XOR: i32 = 0x96;
const CHOICE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;

#[expect(unsafe_code, reason = "the kernel requires CPU features")]
pub fn detect_backend() -> Option<Backend> {
    let is_supported = is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw");
    (is_supported && SimdLimit::Avx512.is_allowed()).then_some(|messages, hashes| {
        // SAFETY: This backend exists only if the CPU has the features of `hash_group`.
        unsafe { hash_group(messages, hashes) }
    })
}

#[target_feature(enable = "avx512f,avx512bw")]
fn hash_group(messages: &[Message], hashes: &mut Vec<Hash>) {
    let block_counts = messages.iter().map(|blocks| blocks.len());
    let step_count = block_counts.clone().max().unwrap_or(0);
    if block_counts.sum::<usize>() < step_count * SERIAL_BLOCKS_PER_STEP {
        return hash_serially(messages, hashes);
    }
    let mut state: [__m512i; 8] = must_cast(INITIAL_STATE.map(|word| [word; GROUP_LENGTH]));
    for block_index in 0..step_count {
        let (mut rows, mut active_lanes) = ([_mm512_setzero_si512(); GROUP_LENGTH], 0);
        for (lane, (row, blocks)) in rows.iter_mut().zip(messages).enumerate() {
            if let Some(block) = blocks.get(block_index) {
                *row = swap_bytes(must_cast(*block));
                active_lanes |= 1 << lane;
            }
        }
        let increments = run_rounds(state, transpose_words(rows));
        for (word, increment) in state.iter_mut().zip(increments) {
            *word = _mm512_mask_add_epi32(*word, active_lanes, *word, increment);
        }
    }
    let mut columns = [_mm512_setzero_si512(); GROUP_LENGTH];
    columns.iter_mut().zip(state).for_each(|(column, word)| *column = swap_bytes(word));
    let rows: [[[u8; 32]; 2]; GROUP_LENGTH] = must_cast(transpose_words(columns));
    hashes.extend(rows[..messages.len()].iter().map(|[hash, _]| Hash(*hash)));
}

#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn swap_bytes(words: __m512i) -> __m512i {
    let indices = _mm512_set4_epi32(0x0c0d_0e0f, 0x0809_0a0b, 0x0405_0607, 0x0001_0203);
    _mm512_shuffle_epi8(words, indices)
}

/// Four perfect shuffles of 256 words transpose a matrix of 16 rows.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose_words(rows: [__m512i; GROUP_LENGTH]) -> [__m512i; GROUP_LENGTH] {
    let low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    let high = _mm512_add_epi32(low, _mm512_set1_epi32(8));
    macro_rules! shuffle_rows {
        ($rows:expr) => { shuffle_rows!($rows, 0 1 2 3 4 5 6 7) };
        ($rows:expr, $($index:literal)*) => {{
            let rows = $rows;
            [$(
                _mm512_permutex2var_epi32(rows[$index], low, rows[$index + 8]),
                _mm512_permutex2var_epi32(rows[$index], high, rows[$index + 8]),
            )*]
        }};
    }
    shuffle_rows!(shuffle_rows!(shuffle_rows!(shuffle_rows!(rows))))
}

/// Returns the working variables after the 64 rounds of one block.
#[inline]
#[target_feature(enable = "avx512f")]
fn run_rounds(mut state: [__m512i; 8], mut schedule: [__m512i; 16]) -> [__m512i; 8] {
    macro_rules! compute_sigma {
        ($word:expr, $first:literal, $second:literal, $operation:ident $third:literal) => {
            _mm512_ternarylogic_epi32::<XOR>(
                _mm512_ror_epi32::<$first>($word),
                _mm512_ror_epi32::<$second>($word),
                $operation::<$third>($word),
            )
        };
    }
    macro_rules! add_words {
        ($first:expr $(, $others:expr)*) => {{
            let sum = $first;
            $(let sum = _mm512_add_epi32(sum, $others);)*
            sum
        }};
    }
    // Constant indices keep the state and the schedule in registers.
    macro_rules! run_pass {
        ($pass:literal) => { run_pass!($pass, 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15) };
        ($pass:literal, $($index:literal)*) => {$(
            if $pass > 0 {
                schedule[$index] = add_words!(
                    schedule[$index],
                    schedule[($index + 9) % 16],
                    compute_sigma!(schedule[($index + 1) % 16], 7, 18, _mm512_srli_epi32 3),
                    compute_sigma!(schedule[($index + 14) % 16], 17, 19, _mm512_srli_epi32 10)
                );
            }
            let [a, b, c, d, e, f, g, h] = state;
            let t1 = add_words!(
                schedule[$index],
                _mm512_set1_epi32(ROUND_CONSTANTS[16 * $pass + $index].cast_signed()),
                h,
                _mm512_ternarylogic_epi32::<CHOICE>(e, f, g),
                compute_sigma!(e, 6, 11, _mm512_ror_epi32 25)
            );
            let t2 = add_words!(
                _mm512_ternarylogic_epi32::<MAJORITY>(a, b, c),
                compute_sigma!(a, 2, 13, _mm512_ror_epi32 22)
            );
            state = [add_words!(t1, t2), a, b, c, add_words!(d, t1), e, f, g];
        )*};
    }
    run_pass!(0);
    run_pass!(1);
    run_pass!(2);
    run_pass!(3);
    state
}
