//! Aggregatable, publicly verifiable secret sharing. `docs/protocol/cryptography.md` has the equations.
//!
//! A dealer samples a polynomial `p` and one `r_k` for each slot `k`, and publishes
//!
//! ```text
//! V = p(0)·g2    C_j = p(j)·h + r_slot(j)·ek_owner(j)    R_k = r_k·g1    R'_k = r_k·g2
//! ```
//!
//! with a signed proof of knowledge of `p(0)`. Share `j`, counted from 1 in member order, is the
//! `slot(j)`-th share of `owner(j)`. A transcript is the sum of dealings from more than 1/2 of the
//! dealers' stake.
//!
//! `V`, `R_k` and `R'_k` must be subgroup elements. Every other point may be any curve point and
//! stands for its subgroup component, so all verifiers agree without a subgroup check per point.

#[cfg(any(test, feature = "adversary"))]
pub mod adversary;
mod aggregator;
#[cfg(test)]
mod assumptions;
mod dealing;
mod session;
mod sharing;
#[cfg(test)]
mod tests;
mod transcript;

pub use aggregator::{Aggregator, PartialSum};
pub use dealing::Dealing;
pub use session::DkgSession;
pub use transcript::{Transcript, VerifiedTranscript};

use borsh::{BorshDeserialize, BorshSerialize};

/// The first byte of an encoded dealing, partial sum, transcript or partial signature.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub(crate) enum FormatVersion {
    V1 = 1,
}

fn hash_encoding(domain: &[u8], value: &impl BorshSerialize) -> crate::Hash {
    let mut hasher = crate::Hasher::default();
    hasher.update(domain);
    value.serialize(&mut hasher).expect("a hasher accepts every write");
    hasher.finish()
}
