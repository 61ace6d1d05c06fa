//! BLS multi-signatures for votes and certificates: signatures in G1, keys in G2.
//!
//! Aggregation is safe only over keys that passed [`ConsensusKey::verify_possession`].

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::OnceLock;

use zeroize::Zeroizing;

use crate::curve::{G1, G1Affine, G2, G2Affine, Scalar, check_pairing_equation};
use crate::error::{Result, require, require_distinct, require_point};
use crate::memo::memoize;
use crate::{CryptoError, Hash, hash_parts};

const SIGNATURE_DOMAIN: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_DOMAIN: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

crate::define_bytes!(
    /// A compressed G2 public key.
    ConsensusKey,
    96
);
crate::define_bytes!(
    /// One signature or a sum of signatures, in uncompressed G1 so that adding needs no square root.
    ConsensusSignature,
    96
);
crate::define_bytes!(
    /// A proof of possession of a [`ConsensusSecretKey`].
    ConsensusKeyProof,
    48
);

/// The limit covers both votes on each block of a leader's window.
const MAX_RECENT_MESSAGES: usize = 64;

/// Hashes `message` to the curve. A validator signs a vote and then verifies sums of signatures on
/// the same message, so each thread keeps its latest results.
fn hash_message(message: &[u8]) -> G1 {
    thread_local!(static RECENT: RefCell<VecDeque<(Hash, G1)>> = RefCell::default());
    let digest = hash_parts(&[message]);
    RECENT.with_borrow_mut(|recent| {
        if let Some((_, point)) = recent.iter().find(|(known, _)| *known == digest) {
            return *point;
        }
        let point = G1::hash(SIGNATURE_DOMAIN, &[], message);
        recent.truncate(MAX_RECENT_MESSAGES - 1);
        recent.push_front((digest, point));
        point
    })
}

/// The secret key for consensus messages.
#[derive(Clone)]
pub struct ConsensusSecretKey {
    secret: Zeroizing<Scalar>,
    public_key: ConsensusKey,
}

impl ConsensusSecretKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let secret = Zeroizing::new(Scalar::hash(&[b"handoff/consensus-key/v1", seed]));
        Self { public_key: ConsensusKey((G2::get_generator() * *secret).compress()), secret }
    }

    pub fn get_public_key(&self) -> ConsensusKey {
        self.public_key
    }

    pub fn sign(&self, message: &[u8]) -> ConsensusSignature {
        ConsensusSignature(
            hash_message(message).multiply_secret(&self.secret).to_affine().serialize(),
        )
    }

    /// Proves possession of this key. `context` names the chain and the owner.
    pub fn prove_possession(&self, context: &[u8]) -> ConsensusKeyProof {
        ConsensusKeyProof(
            (G1::hash(POSSESSION_DOMAIN, &self.public_key.0, context) * *self.secret).compress(),
        )
    }
}

impl ConsensusKey {
    /// Checks that the key is a subgroup element other than the identity, and that `proof` is valid.
    pub fn verify_possession(&self, context: &[u8], proof: &ConsensusKeyProof) -> Result<()> {
        memoize("possession", (self, context, proof), || {
            let key = require_point("the consensus key", G2Affine::decompress_valid(&self.0))?;
            let proof =
                require_point("the proof of possession", G1Affine::decompress_valid(&proof.0))?;
            let hash = G1::hash(POSSESSION_DOMAIN, &self.0, context);
            require(check_pairing_equation(proof.into(), &[(hash, key)]), CryptoError::InvalidProof)
        })
    }
}

impl ConsensusSignature {
    fn decode(&self) -> Result<G1Affine> {
        require_point("the consensus signature", G1Affine::deserialize(&self.0))
    }
}

/// Adds signatures without verifying them. Fails if one is not a curve point.
pub fn aggregate_signatures<'a>(
    signatures: impl IntoIterator<Item = &'a ConsensusSignature>,
) -> Result<ConsensusSignature> {
    let points =
        signatures.into_iter().map(ConsensusSignature::decode).collect::<Result<Vec<_>>>()?;
    Ok(ConsensusSignature(G1::sum(&points).to_affine().serialize()))
}

/// The keys of one validator set. Each key is decoded on first use.
#[derive(Clone)]
pub struct ConsensusKeyTable {
    keys: Vec<(ConsensusKey, OnceLock<Option<G2Affine>>)>,
    /// The sum of all keys, if all of them decode.
    key_sum: OnceLock<Option<G2>>,
}

impl ConsensusKeyTable {
    /// Every key must have passed [`ConsensusKey::verify_possession`].
    pub fn new(keys: impl IntoIterator<Item = ConsensusKey>) -> Self {
        Self {
            keys: keys.into_iter().map(|key| (key, OnceLock::new())).collect(),
            key_sum: OnceLock::new(),
        }
    }

    /// Copies the keys that `previous` has decoded, since consecutive sets share most members.
    pub fn copy_decoded_keys(&self, previous: &Self) {
        let decoded: std::collections::HashMap<_, _> =
            previous.keys.iter().filter_map(|(key, point)| Some((key, point.get()?))).collect();
        for (key, point) in &self.keys {
            if let Some(decoded_point) = decoded.get(key) {
                point.get_or_init(|| **decoded_point);
            }
        }
    }

    /// Decodes all keys now, so that the first verification does not have to.
    pub fn decode_keys(&self) {
        self.get_key_sum();
    }

    /// Verifies the sum of one signature on `message` from each of the distinct `signers`.
    pub fn verify(
        &self,
        signers: &[usize],
        message: &[u8],
        signature: &ConsensusSignature,
    ) -> Result<()> {
        memoize("multi-signature", (self, signers, message, signature), || {
            verify_terms(&[self.get_term(signers, message)?], signature)
        })
    }

    /// Verifies one sum over several `(signers, message)` groups. A signer may be in several groups.
    pub fn verify_groups(
        &self,
        groups: &[(Vec<usize>, Vec<u8>)],
        signature: &ConsensusSignature,
    ) -> Result<()> {
        require(!groups.is_empty(), CryptoError::NoSigners)?;
        let terms = groups.iter().map(|(signers, message)| self.get_term(signers, message));
        memoize("groups", (self, groups, signature), || {
            verify_terms(&terms.collect::<Result<Vec<_>>>()?, signature)
        })
    }

    fn get_key(&self, index: usize) -> Result<&G2Affine> {
        let (key, point) = &self.keys[index];
        let decode = || G2Affine::decompress(&key.0).filter(|point| !point.is_identity());
        let point = point.get_or_init(|| memoize("consensus key", key, decode));
        require_point("the consensus key", point.as_ref())
    }

    fn sum_keys(&self, indices: impl Iterator<Item = usize>) -> Result<G2> {
        Ok(G2::sum(indices.map(|index| self.get_key(index)).collect::<Result<Vec<_>>>()?))
    }

    fn get_key_sum(&self) -> Option<G2> {
        *self.key_sum.get_or_init(|| self.sum_keys(0..self.keys.len()).ok())
    }

    /// Returns the hash of `message` and the sum of the keys of `signers`.
    fn get_term(&self, signers: &[usize], message: &[u8]) -> Result<(G1, G2Affine)> {
        require(!signers.is_empty(), CryptoError::NoSigners)?;
        let is_signer = require_distinct("signer", signers.iter().copied(), self.keys.len())?;
        // In a quorum, the absent keys are fewer than the signers' keys.
        let key = if 2 * signers.len() > self.keys.len()
            && let Some(key_sum) = self.get_key_sum()
        {
            key_sum - self.sum_keys((0..self.keys.len()).filter(|&index| !is_signer[index]))?
        } else {
            self.sum_keys(signers.iter().copied())?
        };
        Ok((hash_message(message), key.to_affine()))
    }
}

impl std::hash::Hash for ConsensusKeyTable {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        hasher.write_usize(self.keys.len());
        self.keys.iter().for_each(|(key, _)| hasher.write(&key.0));
    }
}

impl std::fmt::Debug for ConsensusKeyTable {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_list().entries(self.keys.iter().map(|(key, _)| key)).finish()
    }
}

fn verify_terms(terms: &[(G1, G2Affine)], signature: &ConsensusSignature) -> Result<()> {
    let signature = G1::from(signature.decode()?);
    require(
        signature.check_subgroup() && check_pairing_equation(signature, terms),
        CryptoError::InvalidSignature,
    )
}
