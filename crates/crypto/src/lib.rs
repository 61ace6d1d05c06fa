//! The cryptography of `handoff`. `docs/protocol/cryptography.md` describes the schemes and their limits.
//!
//! Keys and signatures are plain bytes, validated when they are used. No input from a peer causes
//! a panic. Secret keys and shares are zeroized on drop and have no `Debug` or encoding.

pub mod bytes;
mod curve;
mod ed25519;
mod encryption;
mod error;
mod hash;
mod memo;
mod multi_buffer;
mod multisig;
mod partial;
mod polynomial;
mod pvss;
mod randomness;
mod schnorr;
#[cfg(test)]
mod tests;
mod threshold;
mod weights;
mod work;

pub use ed25519::{PublicKey, Signature, SigningKey, verify_batch};
pub use encryption::{DecryptionKey, EncryptionKey, EncryptionKeyProof};
pub use error::CryptoError;
pub use handoff_ed25519::SimdLimit;
pub use hash::{Hash, Hasher, hash_parts};
#[cfg(feature = "memoize")]
pub use memo::enable_memoization;
pub use multi_buffer::hash_messages;
pub use multisig::{
    ConsensusKey, ConsensusKeyProof, ConsensusKeyTable, ConsensusSecretKey, ConsensusSignature,
    aggregate_signatures,
};
pub use partial::{KeyShares, PartialSignature};
#[cfg(any(test, feature = "adversary"))]
pub use pvss::adversary;
pub use pvss::{Aggregator, Dealing, DkgSession, PartialSum, Transcript, VerifiedTranscript};
pub use randomness::Randomness;
pub use threshold::{
    GroupKey, THRESHOLD_CIPHERSUITE, ThresholdBatchItem, ThresholdSignature, get_base_message,
    verify_threshold_signature, verify_threshold_signatures,
};
pub use weights::{MAX_TOTAL_WEIGHT, Weights};
pub use work::{VerificationWork, get_thread_work, measure_verification_work};
