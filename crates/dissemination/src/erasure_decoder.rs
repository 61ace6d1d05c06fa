//! Reed-Solomon decoding whose fixed cost depends on the number of shards.
//!
//! The library evaluates the erasure locator at all 65,536 field elements, with two transforms that
//! take longer than the rest of a block's decoding. Its high-rate decoder reads one value for each shard.

use std::collections::BTreeMap;

use reed_solomon_simd::engine::tables::get_exp_log;
use reed_solomon_simd::engine::{
    DefaultEngine, Engine, GF_MODULUS, GF_ORDER, GfElement, ShardsRefMut,
};
use reed_solomon_simd::rate::{HighRateDecoder, RateDecoder};

/// This engine is valid only for [`HighRateDecoder`], whose erasures all precede `truncated_size`.
struct FewShardsEngine(DefaultEngine);

impl Engine for FewShardsEngine {
    fn fft(&self, data: &mut ShardsRefMut, start: usize, size: usize, used: usize, skew: usize) {
        self.0.fft(data, start, size, used, skew);
    }

    fn ifft(&self, data: &mut ShardsRefMut, start: usize, size: usize, used: usize, skew: usize) {
        self.0.ifft(data, start, size, used, skew);
    }

    fn mul(&self, values: &mut [[u8; 64]], factor_logarithm: GfElement) {
        self.0.mul(values, factor_logarithm);
    }

    /// Replaces each flag by the logarithm of the product of its index's differences from the other
    /// erased indices.
    fn eval_poly(erasures: &mut [GfElement; GF_ORDER], truncated_size: usize) {
        let erased = Vec::from_iter((0..truncated_size).filter(|index| erasures[*index] != 0));
        for (index, value) in erasures[..truncated_size].iter_mut().enumerate() {
            let others = erased.iter().filter(|other| **other != index);
            let sum: u64 = others.map(|other| u64::from(get_exp_log().log[index ^ other])).sum();
            *value = (sum % u64::from(GF_MODULUS)) as GfElement;
        }
    }
}

/// Returns the data shards that `shards` lacks, by index. The parity shards follow the data shards,
/// and must be at most half as many, rounded up, so that the library encodes them at the high rate.
pub(crate) fn restore_data_shards(
    shards: &BTreeMap<usize, Vec<u8>>,
    (data_count, parity_count): (usize, usize),
    shard_bytes: usize,
) -> Result<Vec<(usize, Vec<u8>)>, reed_solomon_simd::Error> {
    let engine = FewShardsEngine(DefaultEngine::new());
    let mut decoder = HighRateDecoder::new(data_count, parity_count, shard_bytes, engine, None)?;
    for (index, shard) in shards {
        match index.checked_sub(data_count) {
            None => decoder.add_original_shard(*index, shard)?,
            Some(parity_index) => decoder.add_recovery_shard(parity_index, shard)?,
        }
    }
    let result = decoder.decode()?;
    Ok(result.restored_original_iter().map(|(index, shard)| (index, shard.to_vec())).collect())
}
