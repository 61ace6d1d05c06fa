//! Stake-weighted multi-signatures.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::{ConsensusSignature, CryptoError, aggregate_signatures};

use crate::{Threshold, ValidatorIndex, ValidatorSet};

#[derive(Debug, thiserror::Error)]
pub enum CertificateError {
    #[error("the signers name a validator twice or outside the set of {0}")]
    Signers(usize),
    #[error("the signers hold {actual} stake, but {required} is required")]
    Stake { required: u128, actual: u128 },
    #[error("the lock rounds of a timeout certificate do not ascend strictly")]
    GroupOrder,
    #[error(transparent)]
    Crypto(#[from] CryptoError),
}

/// A set of validator indices as a bitmap, least significant bit first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Signers(Vec<u8>);

impl Signers {
    pub fn contains(&self, index: ValidatorIndex) -> bool {
        self.0.get(usize::from(index / 8)).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }

    /// Lists the indices, after checking that they are all in `validators`.
    pub fn list(&self, validators: &ValidatorSet) -> Result<Vec<ValidatorIndex>, CertificateError> {
        let count = validators.get_members().len();
        let indices: Vec<_> =
            (0..count as ValidatorIndex).filter(|index| self.contains(*index)).collect();
        if indices.iter().copied().collect::<Self>() != *self {
            return Err(CertificateError::Signers(count));
        }
        Ok(indices)
    }
}

impl FromIterator<ValidatorIndex> for Signers {
    fn from_iter<I: IntoIterator<Item = ValidatorIndex>>(indices: I) -> Self {
        let mut bytes = Vec::new();
        for index in indices {
            let offset = usize::from(index / 8);
            bytes.resize(bytes.len().max(offset + 1), 0);
            bytes[offset] |= 1 << (index % 8);
        }
        Self(bytes)
    }
}

/// Checks that the distinct `indices` hold more than `threshold` of the stake.
pub fn check_stake(
    validators: &ValidatorSet,
    indices: impl IntoIterator<Item = ValidatorIndex>,
    threshold: Threshold,
) -> Result<(), CertificateError> {
    let required = validators.get_required_stake(threshold);
    let actual = validators.sum_stake(indices);
    if actual < required { Err(CertificateError::Stake { required, actual }) } else { Ok(()) }
}

/// The sum of several validators' signatures on one message.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MultiSignature {
    pub signers: Signers,
    pub signature: ConsensusSignature,
}

impl MultiSignature {
    pub fn verify(
        &self,
        validators: &ValidatorSet,
        threshold: Threshold,
        message: &[u8],
    ) -> Result<(), CertificateError> {
        let indices = self.signers.list(validators)?;
        check_stake(validators, indices.iter().copied(), threshold)?;
        let indices: Vec<_> = indices.into_iter().map(usize::from).collect();
        Ok(validators.get_key_table().verify(&indices, message, &self.signature)?)
    }
}

/// Collects signatures on one message from authenticated senders.
///
/// Only the sum is verified. If that fails, bisection finds the invalid signatures, and their
/// senders are ignored from then on.
pub struct SignatureCollector {
    validators: Arc<ValidatorSet>,
    message: Vec<u8>,
    signatures: BTreeMap<ValidatorIndex, ConsensusSignature>,
    invalid_signers: Vec<ValidatorIndex>,
    stake: u128,
}

impl SignatureCollector {
    pub fn new(validators: Arc<ValidatorSet>, message: Vec<u8>) -> Self {
        let (signatures, invalid_signers) = Default::default();
        Self { validators, message, signatures, invalid_signers, stake: 0 }
    }

    /// Keeps the first signature of each signer. `index` must be in range.
    pub fn add_signature(&mut self, index: ValidatorIndex, signature: ConsensusSignature) {
        if !self.invalid_signers.contains(&index) && !self.signatures.contains_key(&index) {
            self.signatures.insert(index, signature);
            self.stake += self.validators.sum_stake([index]);
        }
    }

    /// The stake behind the signatures, some of which may be unverified.
    pub fn get_stake(&self) -> u128 {
        self.stake
    }

    pub fn get_signatures(&self) -> &BTreeMap<ValidatorIndex, ConsensusSignature> {
        &self.signatures
    }

    pub fn get_invalid_signers(&self) -> &[ValidatorIndex] {
        &self.invalid_signers
    }

    /// Returns a verified multi-signature once the valid signatures exceed `threshold`.
    pub fn try_finish(&mut self, threshold: Threshold) -> Option<MultiSignature> {
        let required = self.validators.get_required_stake(threshold);
        while self.stake >= required {
            let indices: Vec<_> = self.signatures.keys().copied().collect();
            if let Some(signature) = self.aggregate_verified(&indices) {
                return Some(MultiSignature { signers: indices.into_iter().collect(), signature });
            }
            self.bisect_invalid(&indices);
        }
        None
    }

    /// Drops invalid signatures, so that the sum of the remaining ones is valid.
    pub fn remove_invalid(&mut self) {
        let indices: Vec<_> = self.signatures.keys().copied().collect();
        if !indices.is_empty() && self.aggregate_verified(&indices).is_none() {
            self.bisect_invalid(&indices);
        }
    }

    fn aggregate_verified(&self, indices: &[ValidatorIndex]) -> Option<ConsensusSignature> {
        let sum = aggregate_signatures(indices.iter().map(|index| &self.signatures[index])).ok()?;
        let indices: Vec<_> = indices.iter().copied().map(usize::from).collect();
        self.validators.get_key_table().verify(&indices, &self.message, &sum).ok().map(|()| sum)
    }

    /// Removes at least one of `indices`, whose sum is invalid.
    fn bisect_invalid(&mut self, indices: &[ValidatorIndex]) {
        if indices.len() > 1 {
            let count = self.signatures.len();
            for half in indices.chunks(indices.len().div_ceil(2)) {
                if self.aggregate_verified(half).is_none() {
                    self.bisect_invalid(half);
                }
            }
            if self.signatures.len() < count {
                return;
            }
            // Both halves are valid, so their keys cancel: all of these signers collude.
        }
        for index in indices {
            self.signatures.remove(index);
            self.invalid_signers.push(*index);
            self.stake -= self.validators.sum_stake([*index]);
        }
    }
}
