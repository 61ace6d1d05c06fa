//! The source of randomness that protocol code takes as an argument.

use chacha20::ChaCha20Rng;
use chacha20::rand_core::{Rng, SeedableRng};

/// A cryptographic generator: the operating system's in a node, a seeded one in tests.
pub struct Randomness(Source);

#[expect(clippy::large_enum_variant, reason = "every hash to a scalar creates a seeded generator")]
enum Source {
    OperatingSystem,
    Seeded(ChaCha20Rng),
}

impl Randomness {
    /// Requests every value from the operating system, and so do its forks. A seed in this process
    /// would reveal the polynomial of every earlier dealing (`journal/decisions/dkg-proof-review.md`).
    pub fn from_os() -> Self {
        Self(Source::OperatingSystem)
    }

    /// A reproducible generator for tests, simulations and benchmarks.
    pub fn from_seed(seed: u64) -> Self {
        Self(Source::Seeded(ChaCha20Rng::seed_from_u64(seed)))
    }

    /// Expands a secret key or a Fiat-Shamir digest.
    pub fn from_key(key: [u8; 32]) -> Self {
        Self(Source::Seeded(ChaCha20Rng::from_seed(key)))
    }

    /// Derives an independent generator.
    pub fn fork(&mut self) -> Self {
        match self.0 {
            Source::OperatingSystem => Self::from_os(),
            Source::Seeded(_) => Self::from_key(self.sample_bytes()),
        }
    }

    pub fn sample_bytes<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        match &mut self.0 {
            Source::OperatingSystem => {
                getrandom::fill(&mut bytes).expect("the operating system provides random bytes")
            }
            Source::Seeded(generator) => generator.fill_bytes(&mut bytes),
        }
        bytes
    }

    pub fn sample_u64(&mut self) -> u64 {
        match &mut self.0 {
            Source::OperatingSystem => u64::from_le_bytes(self.sample_bytes()),
            Source::Seeded(generator) => generator.next_u64(),
        }
    }

    /// Samples an index below `count`, which must be positive. The bias is below `count / 2^64`.
    pub fn sample_index(&mut self, count: usize) -> usize {
        ((u128::from(self.sample_u64()) * count as u128) >> 64) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::{Randomness, Source};
    use crate::tests::Fixture;

    /// Deals, and then tries to compute that dealing again from the generator's memory.
    fn can_recompute_dealing(mut randomness: Randomness) -> bool {
        let Fixture { session, signing_keys, .. } = Fixture::new(&[1; 3]);
        let dealing = session.deal(0, &signing_keys[0], &mut randomness);
        let mut rewound = match &randomness.0 {
            Source::OperatingSystem => randomness,
            Source::Seeded(generator) => Randomness::from_key(generator.get_seed()),
        };
        session.deal(0, &signing_keys[0], &mut rewound) == dealing
    }

    #[test]
    fn memory_of_the_os_generator_and_of_its_forks_does_not_reveal_an_earlier_dealing() {
        assert!(can_recompute_dealing(Randomness::from_seed(1)));
        assert!(!can_recompute_dealing(Randomness::from_os()));
        assert!(!can_recompute_dealing(Randomness::from_os().fork()));
    }
}
