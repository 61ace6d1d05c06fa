//! Ed25519 signing and verification under the ZIP 215 rules.
//!
//! A signature `(R, s)` on `message` is valid for the public key `A` if `A` and `R` decode to
//! curve points (non-canonical encodings included), `s < l`, and `8·(s·B - R - k·A)` is the
//! identity, where `k = SHA-512(R ‖ A ‖ message)`. [`verify`] and [`verify_batch`] accept the
//! same set, so validators agree however they group signatures into batches.
//!
//! Batches use the fastest [`Backend`] that the CPU supports and [`SimdLimit`] allows. Signing and
//! single verification always use `ed25519-zebra`.

#[cfg(target_arch = "x86_64")]
mod batch;
mod simd;

use chacha20::ChaCha20Rng;
use chacha20::rand_core::SeedableRng;
use std::sync::LazyLock;

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::{Signature, VerificationKey, VerificationKeyBytes};
use zeroize::Zeroizing;

pub use simd::{InvalidSimdLimit, SimdLimit};

/// A secret key, zeroized on drop.
#[derive(Clone)]
pub struct SigningKey(Zeroizing<ed25519_zebra::SigningKey>);

impl SigningKey {
    /// Derives the key from an RFC 8032 `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Zeroizing::new(ed25519_zebra::SigningKey::from(*seed)))
    }

    /// Returns the encoded public key.
    pub fn get_public_key(&self) -> [u8; 32] {
        VerificationKeyBytes::from(&*self.0).into()
    }

    /// Returns the deterministic RFC 8032 signature on `message`.
    pub fn sign(&self, message: &[u8]) -> [u8; 64] {
        self.0.sign(message).to_bytes()
    }
}

/// One signature of a batch.
#[derive(Clone, Copy, Debug)]
pub struct Item<'a> {
    pub public_key: &'a [u8; 32],
    pub message: &'a [u8],
    pub signature: &'a [u8; 64],
}

/// Returns whether `signature` on `message` is valid for `public_key`.
pub fn verify(public_key: &[u8; 32], message: &[u8], signature: &[u8; 64]) -> bool {
    VerificationKey::try_from(*public_key)
        .and_then(|key| key.verify(&Signature::from_bytes(signature), message))
        .is_ok()
}

/// Returns whether `public_key` decodes to a point that is not of small order.
///
/// Anyone can produce a valid signature for a small-order key, so such a key must own nothing.
pub fn is_strong_public_key(public_key: &[u8; 32]) -> bool {
    CompressedEdwardsY(*public_key).decompress().is_some_and(|point| !point.is_small_order())
}

/// Returns whether `public_key` encodes a point of small order, without decompressing it.
pub fn has_small_order(public_key: &[u8; 32]) -> bool {
    /// The canonical `y` coordinates, then `p` and `p + 1`, which also encode 0 and 1.
    static COORDINATES: LazyLock<Vec<[u8; 32]>> = LazyLock::new(|| {
        let non_canonical = [0xed, 0xee]
            .map(|low_byte| std::array::from_fn(|index| if index == 0 { low_byte } else { 0xff }));
        let canonical = EIGHT_TORSION.map(|point| point.compress().0);
        canonical.into_iter().chain(non_canonical).map(clear_sign_bit).collect()
    });
    // The first comparison nearly always fails, and needs no call to `memcmp`.
    let is_match =
        |known: &[u8; 32]| known[..8] == public_key[..8] && *known == clear_sign_bit(*public_key);
    COORDINATES.iter().any(is_match)
}

fn clear_sign_bit(mut encoding: [u8; 32]) -> [u8; 32] {
    encoding[31] &= 0x7f;
    encoding
}

/// Returns whether [`verify`] accepts every one of `items`. An empty batch is valid.
///
/// `seed` must be fresh secret randomness: whoever knows it before choosing the signatures can
/// make an invalid batch pass.
pub fn verify_batch(items: &[Item], seed: &[u8; 32]) -> bool {
    Backend::ALL
        .iter()
        .filter(|backend| backend.is_allowed())
        .find_map(|backend| backend.verify_batch(items, seed))
        .expect("every CPU supports Backend::Portable")
}

/// An implementation of [`verify_batch`]. All accept the same set. Public for tests and benchmarks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Backend {
    /// Eight lanes. Needs AVX-512 IFMA and AVX-512 DQ.
    Ifma,
    /// Four lanes. Needs AVX2 and FMA.
    Avx2,
    /// `ed25519-zebra`, on any CPU.
    Portable,
}

impl Backend {
    /// Fastest first.
    pub const ALL: [Self; 3] = [Self::Ifma, Self::Avx2, Self::Portable];

    /// Returns whether the operator's [`SimdLimit`] lets [`verify_batch`] use this backend.
    pub fn is_allowed(self) -> bool {
        match self {
            Self::Ifma => SimdLimit::Avx512.is_allowed(),
            Self::Avx2 => SimdLimit::Avx2.is_allowed(),
            Self::Portable => true,
        }
    }

    /// Runs [`verify_batch`] on this backend. Returns `None` if the CPU does not support it.
    pub fn verify_batch(self, items: &[Item], seed: &[u8; 32]) -> Option<bool> {
        #[cfg(target_arch = "x86_64")]
        let task = batch::BatchVerification { items, seed };
        match self {
            #[cfg(target_arch = "x86_64")]
            Self::Ifma => batch::vector::ifma::run_if_supported(task),
            #[cfg(target_arch = "x86_64")]
            Self::Avx2 => batch::vector::avx2::run_if_supported(task),
            #[cfg(not(target_arch = "x86_64"))]
            Self::Ifma | Self::Avx2 => None,
            Self::Portable => Some(verify_batch_portable(items, seed)),
        }
    }
}

fn verify_batch_portable(items: &[Item], seed: &[u8; 32]) -> bool {
    let mut verifier = ed25519_zebra::batch::Verifier::new();
    for item in items {
        let public_key = VerificationKeyBytes::from(*item.public_key);
        verifier.queue((public_key, Signature::from_bytes(item.signature), item.message));
    }
    verifier.verify(ChaCha20Rng::from_seed(*seed)).is_ok()
}
