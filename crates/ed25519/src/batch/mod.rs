//! Batch verification on vector lanes, generic over the instruction set.
//!
//! With a secret random 126-bit `z` per signature, a batch is valid if
//! `8·(Σ z·R + Σ (z·k)·A - (Σ z·s)·B)` is the identity. Multiplying by 8 removes every
//! small-order component, so a valid batch always passes, and an invalid one passes with
//! probability at most `2^-126`. Time and memory are linear in the batch size.

mod challenge;
mod decompress;
mod field;
mod multiscalar;
mod point;
mod root_cache;
mod scalar;
#[cfg(test)]
mod tests;
pub mod vector;

use chacha20::ChaCha20Rng;
use chacha20::rand_core::{Rng, SeedableRng};
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use foldhash::{HashMap, HashMapExt};

use crate::Item;
use multiscalar::SHORT_SCALAR_BITS;
use scalar::ProductSum;
use vector::{Task, Vector};

const NEGATED_BASE_POINT: [u8; 32] = {
    let mut encoding = ED25519_BASEPOINT_COMPRESSED.0;
    encoding[31] ^= 0x80;
    encoding
};

pub struct BatchVerification<'a> {
    pub items: &'a [Item<'a>],
    pub seed: &'a [u8; 32],
}

impl Task for BatchVerification<'_> {
    type Output = bool;

    fn run<V: Vector>(self) -> bool {
        verify_batch::<V>(self.items, self.seed)
    }
}

fn verify_batch<V: Vector>(items: &[Item], seed: &[u8; 32]) -> bool {
    V::call_outlined(
        #[inline(always)]
        || {
            // These are -B and the distinct public keys, each with the sum of its scalars.
            let mut keys = Vec::with_capacity(1 + items.len());
            let mut sums = Vec::with_capacity(1 + items.len());
            keys.push(&NEGATED_BASE_POINT);
            sums.push(ProductSum::default());
            let mut key_indices = HashMap::with_capacity(items.len());
            let mut coefficients = Vec::with_capacity(items.len());
            let mut rng = ChaCha20Rng::from_seed(*seed);
            for chunk in items.chunks(V::LANE_COUNT) {
                for (item, challenge) in
                    chunk.iter().zip(&challenge::compute_challenges::<V>(chunk))
                {
                    let [_, s]: [[u64; 4]; 2] = bytemuck::must_cast(*item.signature);
                    if !scalar::is_canonical(&s) {
                        return false;
                    }
                    let key_index = *key_indices.entry(item.public_key).or_insert_with(|| {
                        keys.push(item.public_key);
                        sums.push(ProductSum::default());
                        sums.len() - 1
                    });
                    let coefficient = scalar::join_words(rng.next_u64(), rng.next_u64())
                        >> (u128::BITS - SHORT_SCALAR_BITS);
                    sums[0].add_product(coefficient, &s);
                    sums[key_index].add_product(coefficient, challenge);
                    coefficients.push(coefficient);
                }
            }
            // The points are the keys with a cached root, the other keys, then every R.
            let roots = Vec::from_iter(keys.iter().map(|key| root_cache::find_root(key)));
            let (cached, uncached): (Vec<_>, Vec<_>) =
                (0..keys.len()).partition(|index| roots[*index].is_some());
            let order = [cached, uncached].concat();
            let long_scalars = Vec::from_iter(order.iter().map(|index| sums[*index].reduce()));
            let nonces = items.iter().map(|item| item.signature.as_chunks::<32>().0[0]);
            let encodings = Vec::from_iter(order.iter().map(|index| *keys[*index]).chain(nonces));
            let hints = Vec::from_iter(roots.into_iter().flatten());
            let Some((points, hinted_count)) =
                decompress::decompress_with_hints::<V>(&encodings, &hints)
            else {
                return false;
            };
            let new_keys = encodings[hinted_count..keys.len()].chunks(V::LANE_COUNT);
            for (keys, points) in new_keys.zip(&points[hinted_count / V::LANE_COUNT..]) {
                for (key, root) in keys.iter().zip(points.compute_x().encode()) {
                    root_cache::insert_root(key, root, rng.next_u32());
                }
            }
            multiscalar::is_sum_small_order(&points, &long_scalars, &coefficients)
        },
    )
}
