//! Constructors of invalid dealings and transcripts, for tests and fault injection.

use std::sync::Arc;

use super::{Dealing, DkgSession, Transcript};
use crate::curve::{G1, G2, Scalar};
use crate::polynomial::sample_evaluations;
use crate::{Randomness, SigningKey};

/// A defect in a dealing whose outer signature is valid.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DealingFault {
    /// One recipient gets a share that is not on the polynomial.
    WrongShare,
    /// The polynomial's degree equals the threshold. Valid if the threshold is the total weight.
    HighDegree,
    /// The public key is not that of the shared secret.
    WrongPublicKey,
    /// The contribution proves knowledge of a secret other than the shared one.
    WrongCommitment,
    /// The two ephemeral keys of the first slot have different logarithms.
    MismatchedEphemeralKeys,
    /// The proof of knowledge is invalid.
    InvalidProof,
    /// The signature on the contribution is invalid.
    InvalidContributionSignature,
    /// The last ciphertext is missing.
    MissingCiphertext,
    /// The first ciphertext is not a curve point.
    MalformedPoint,
}

impl DealingFault {
    pub const ALL: [Self; 9] = [
        Self::WrongShare,
        Self::HighDegree,
        Self::WrongPublicKey,
        Self::WrongCommitment,
        Self::MismatchedEphemeralKeys,
        Self::InvalidProof,
        Self::InvalidContributionSignature,
        Self::MissingCiphertext,
        Self::MalformedPoint,
    ];
}

/// Like [`DkgSession::deal`], with one defect.
pub fn deal_invalid(
    session: &DkgSession,
    dealer_index: usize,
    key: &SigningKey,
    fault: DealingFault,
    randomness: &mut Randomness,
) -> Dealing {
    let weights = session.get_weights();
    let coefficient_count =
        weights.get_threshold() + usize::from(fault == DealingFault::HighDegree);
    let mut evaluations = sample_evaluations(coefficient_count, weights.get_total(), randomness);
    let scalar = Scalar::sample(randomness);
    if fault == DealingFault::WrongShare {
        evaluations[1 + randomness.sample_index(weights.get_total())] = scalar;
    }
    let mut body = session.create_body(dealer_index, key, &evaluations, randomness);
    match fault {
        DealingFault::WrongShare | DealingFault::HighDegree => {}
        DealingFault::WrongPublicKey => {
            body.sharing.public_key = (G2::get_generator() * scalar).to_affine().serialize()
        }
        DealingFault::WrongCommitment => {
            body.contribution =
                session.deal(dealer_index, key, randomness).body.contribution.clone()
        }
        DealingFault::MismatchedEphemeralKeys => {
            body.sharing.ephemeral_keys[0].0 =
                (G1::get_generator() * scalar).to_affine().serialize()
        }
        DealingFault::InvalidProof => {
            body.contribution.proof[48..].copy_from_slice(&scalar.encode());
            body.contribution.signature =
                key.sign(&session.get_contribution_message(&body.contribution));
        }
        DealingFault::InvalidContributionSignature => {
            body.contribution.signature = key.sign(b"another message")
        }
        DealingFault::MissingCiphertext => drop(body.sharing.ciphertexts.pop()),
        DealingFault::MalformedPoint => body.sharing.ciphertexts[0][95] ^= 1,
    }
    session.sign_dealing(body, key)
}

/// A defect that anyone can add to a valid transcript.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TranscriptFault {
    /// The first ciphertext is another point.
    WrongShare,
    /// The group key is another point.
    WrongGroupKey,
    /// The first dealer appears twice.
    DuplicateDealer,
    /// The last dealer's index is 65,535.
    DealerOutOfRange,
    /// The last dealer's contribution is missing.
    MissingDealer,
    /// There is one ciphertext too many.
    ExtraCiphertext,
}

impl TranscriptFault {
    pub const ALL: [Self; 6] = [
        Self::WrongShare,
        Self::WrongGroupKey,
        Self::DuplicateDealer,
        Self::DealerOutOfRange,
        Self::MissingDealer,
        Self::ExtraCiphertext,
    ];
}

/// Returns a copy of a valid transcript with one defect.
pub fn corrupt_transcript(transcript: &Transcript, fault: TranscriptFault) -> Transcript {
    let mut body = (*transcript.0).clone();
    let last_index = body.contributions.len() - 1;
    match fault {
        TranscriptFault::WrongShare => body.sharing.ciphertexts[0] = G1::get_generator().compress(),
        TranscriptFault::WrongGroupKey => body.sharing.public_key = G2::get_generator().compress(),
        TranscriptFault::DuplicateDealer => {
            body.contributions.insert(0, body.contributions[0].clone())
        }
        TranscriptFault::DealerOutOfRange => body.contributions[last_index].dealer = u16::MAX,
        TranscriptFault::MissingDealer => body.contributions.truncate(last_index),
        TranscriptFault::ExtraCiphertext => {
            body.sharing.ciphertexts.push(G1::get_generator().compress())
        }
    }
    Transcript(Arc::new(body))
}

/// Returns `sum` with an invalid proof of knowledge, which only a verification reveals.
pub fn corrupt_partial_sum(sum: &super::PartialSum) -> super::PartialSum {
    let mut sum = sum.clone();
    if let Some(contribution) = sum.contributions.first_mut() {
        contribution.proof[0] ^= 1;
    }
    sum
}
