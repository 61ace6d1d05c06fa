//! One dealer's message, and the signed contribution that remains of it in a transcript.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::sharing::{Sharing, UncompressedSharing};
use super::{DkgSession, FormatVersion, hash_encoding};
use crate::curve::{G1, G1Affine, G2Affine, Scalar};
use crate::error::Result;
use crate::polynomial::sample_evaluations;
use crate::{CryptoError, Hash, Randomness, Signature, SigningKey, schnorr, verify_batch};

/// Shows that a dealer chose, and knows, one summand of the group secret.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Contribution {
    pub dealer: u16,
    /// `p(0)·g1`.
    pub commitment: [u8; 48],
    pub proof: schnorr::Proof,
    pub signature: Signature,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct DealingBody {
    pub version: FormatVersion,
    pub contribution: Contribution,
    pub sharing: UncompressedSharing,
}

/// One dealer's encrypted sharing, of about 96 bytes per share. A signature covers all of it, so
/// only its dealer can be blamed for an invalid one. Clones share their data.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Dealing {
    pub(super) body: Arc<DealingBody>,
    signature: Signature,
}

impl Dealing {
    /// Returns the claimed dealer index, which is not verified.
    pub fn get_dealer(&self) -> u16 {
        self.body.contribution.dealer
    }
}

impl std::fmt::Debug for Dealing {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("Dealing")
            .field("dealer", &self.get_dealer())
            .finish_non_exhaustive()
    }
}

impl DkgSession {
    /// Shares a fresh secret among the recipients. Nothing needs to be kept afterwards.
    ///
    /// # Panics
    /// If `dealer_index` exceeds 65,535.
    pub fn deal(
        &self,
        dealer_index: usize,
        key: &SigningKey,
        randomness: &mut Randomness,
    ) -> Dealing {
        let weights = self.get_weights();
        let evaluations =
            sample_evaluations(weights.get_threshold(), weights.get_total(), randomness);
        self.sign_dealing(self.create_body(dealer_index, key, &evaluations, randomness), key)
    }

    pub(super) fn create_body(
        &self,
        dealer_index: usize,
        key: &SigningKey,
        evaluations: &[Scalar],
        randomness: &mut Randomness,
    ) -> DealingBody {
        let dealer = u16::try_from(dealer_index).expect("a dealer index has 16 bits");
        let commitment = (G1::get_generator() * evaluations[0]).compress();
        let proof = schnorr::prove(
            &self.get_proof_context(dealer),
            &evaluations[0],
            &commitment,
            randomness,
        );
        let mut contribution =
            Contribution { dealer, commitment, proof, signature: Signature::default() };
        contribution.signature = key.sign(&self.get_contribution_message(&contribution));
        let sharing = Sharing::encrypt(self, evaluations, randomness)
            .encode(G1Affine::serialize, G2Affine::serialize);
        DealingBody { version: FormatVersion::V1, contribution, sharing }
    }

    pub(super) fn sign_dealing(&self, body: DealingBody, key: &SigningKey) -> Dealing {
        Dealing { signature: key.sign(&self.get_dealing_message(&body)), body: Arc::new(body) }
    }

    /// Checks that the dealer that `dealing` names signed all of it for this session.
    pub fn authenticate_dealing(&self, dealing: &Dealing) -> Result<()> {
        let dealer = dealing.get_dealer();
        let (key, _) = self.get_dealer(dealer)?;
        key.verify(&self.get_dealing_message(&dealing.body), &dealing.signature)
            .map_err(|_| CryptoError::InvalidDealerSignature { dealer })
    }

    /// Verifies one dealing completely, at nearly the cost of a transcript. An [`super::Aggregator`]
    /// does not need this, because it verifies the sum.
    pub fn verify_dealing(&self, dealing: &Dealing, randomness: &mut Randomness) -> Result<()> {
        self.authenticate_dealing(dealing)?;
        let sharing = dealing.body.sharing.deserialize_points(self)?;
        let commitment = self
            .verify_contributions(std::slice::from_ref(&dealing.body.contribution), randomness)?;
        sharing.verify(self, commitment, randomness)
    }

    /// Verifies signatures and proofs, and returns the sum of the commitments.
    pub(super) fn verify_contributions(
        &self,
        contributions: &[Contribution],
        randomness: &mut Randomness,
    ) -> Result<G1> {
        let mut signed = Vec::with_capacity(contributions.len());
        for contribution in contributions {
            signed.push((
                &self.get_dealer(contribution.dealer)?.0,
                self.get_contribution_message(contribution),
                contribution,
            ));
        }
        if !verify_batch(
            signed.iter().map(|(key, message, item)| (*key, &message[..], &item.signature)),
            randomness,
        ) {
            for (key, message, Contribution { dealer, signature, .. }) in signed {
                key.verify(&message, signature)
                    .map_err(|_| CryptoError::InvalidDealerSignature { dealer: *dealer })?;
            }
        }
        let claims = contributions.iter().map(|contribution| schnorr::Claim {
            context: self.get_proof_context(contribution.dealer),
            point: &contribution.commitment,
            proof: &contribution.proof,
        });
        schnorr::verify(&claims.collect::<Vec<_>>(), randomness)
    }

    pub(super) fn get_proof_context(&self, dealer: u16) -> Vec<u8> {
        [b"handoff/contribution-proof/v1".as_slice(), &self.0.binding.0, &dealer.to_le_bytes()]
            .concat()
    }

    pub(super) fn get_contribution_message(&self, contribution: &Contribution) -> Vec<u8> {
        let Contribution { dealer, commitment, proof, .. } = contribution;
        [
            b"handoff/contribution/v1".as_slice(),
            &self.0.binding.0,
            &dealer.to_le_bytes(),
            commitment,
            proof,
        ]
        .concat()
    }

    fn get_dealing_message(&self, body: &DealingBody) -> Vec<u8> {
        const DOMAIN: &[u8] = b"handoff/dealing/v1";
        let Hash(digest) = hash_encoding(DOMAIN, body);
        [DOMAIN, &self.0.binding.0, &digest].concat()
    }
}
