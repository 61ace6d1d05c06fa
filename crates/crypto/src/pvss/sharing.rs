//! The part of a dealing or transcript that adds up: an encrypted sharing of one secret.

use borsh::{BorshDeserialize, BorshSerialize};
use zeroize::Zeroizing;

use super::DkgSession;
use crate::curve::{G1, G1Affine, G2, G2Affine, Scalar, check_pairing_equation};
use crate::error::{Result, require, require_count, require_point};
use crate::polynomial::sample_dual_codeword;
use crate::{CryptoError, Randomness};

/// An encrypted sharing, with points of type `P` on the first curve and `Q` on the second.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Sharing<P = G1Affine, Q = G2Affine> {
    /// `V`.
    pub public_key: Q,
    /// `(R_k, R'_k)` for each slot.
    pub ephemeral_keys: Vec<(P, Q)>,
    /// `C_j` for each share.
    pub ciphertexts: Vec<P>,
}

pub(super) type CompressedSharing = Sharing<[u8; 48], [u8; 96]>;
pub(super) type UncompressedSharing = Sharing<[u8; 96], [u8; 192]>;

impl<P, Q> Sharing<P, Q> {
    /// Checks the counts against `session`, and then decodes the points.
    pub fn decode(
        &self,
        session: &DkgSession,
        decode_first: impl Fn(&[P]) -> Option<Vec<G1Affine>>,
        decode_second: impl Fn(&Q) -> Option<G2Affine>,
    ) -> Result<Sharing>
    where
        P: Copy,
    {
        require_count("ciphertexts", session.get_weights().get_total(), self.ciphertexts.len())?;
        require_count("ephemeral keys", session.0.slot_count, self.ephemeral_keys.len())?;
        let first =
            decode_first(&self.ephemeral_keys.iter().map(|keys| keys.0).collect::<Vec<_>>());
        let second: Option<Vec<_>> =
            self.ephemeral_keys.iter().map(|keys| decode_second(&keys.1)).collect();
        let (first, second) = require_point("an ephemeral key", first.zip(second))?;
        Ok(Sharing {
            public_key: require_point("the group key", decode_second(&self.public_key))?,
            ephemeral_keys: first.into_iter().zip(second).collect(),
            ciphertexts: require_point("a ciphertext", decode_first(&self.ciphertexts))?,
        })
    }
}

impl UncompressedSharing {
    pub fn deserialize_points(&self, session: &DkgSession) -> Result<Sharing> {
        let decode_first =
            |encodings: &[[u8; 96]]| encodings.iter().map(G1Affine::deserialize).collect();
        self.decode(session, decode_first, G2Affine::deserialize)
    }
}

impl Sharing {
    /// Encrypts `evaluations[1..]`, which share the secret `evaluations[0]`, in constant time.
    pub fn encrypt(
        session: &DkgSession,
        evaluations: &[Scalar],
        randomness: &mut Randomness,
    ) -> Self {
        let nonces = Zeroizing::new(
            (0..session.0.slot_count).map(|_| Scalar::sample(randomness)).collect::<Vec<_>>(),
        );
        let keys = session.get_encryption_points();
        let shares = || session.iterate_shares();
        let share_keys: Vec<_> = shares().map(|(owner, _)| keys[owner]).collect();
        let mut share_nonces = Zeroizing::new(Vec::with_capacity(share_keys.len()));
        share_nonces.extend(shares().map(|(_, slot)| nonces[slot]));
        let base_terms = (session.get_base().point, &evaluations[1..]);
        let ciphertexts = G1::multiply_pairs(base_terms, (&share_keys, &share_nonces));
        let commit = |nonce: &Scalar| {
            ((G1::get_generator() * *nonce).to_affine(), (G2::get_generator() * *nonce).to_affine())
        };
        Self {
            public_key: (G2::get_generator() * evaluations[0]).to_affine(),
            ephemeral_keys: nonces.iter().map(commit).collect(),
            ciphertexts: G1::batch_to_affine(&ciphertexts),
        }
    }

    pub fn encode<P, Q>(
        &self,
        encode_first: fn(&G1Affine) -> P,
        encode_second: fn(&G2Affine) -> Q,
    ) -> Sharing<P, Q> {
        Sharing {
            public_key: encode_second(&self.public_key),
            ephemeral_keys: self
                .ephemeral_keys
                .iter()
                .map(|(first, second)| (encode_first(first), encode_second(second)))
                .collect(),
            ciphertexts: self.ciphertexts.iter().map(encode_first).collect(),
        }
    }

    /// Adds one or more sharings of one session.
    pub fn sum(sharings: &[&Self]) -> Self {
        let sum_ciphertexts =
            |index: usize| G1::sum(sharings.iter().map(|sharing| &sharing.ciphertexts[index]));
        let sum_keys = |slot: usize| {
            let keys = sharings.iter().map(|sharing| &sharing.ephemeral_keys[slot]);
            (
                G1::sum(keys.clone().map(|keys| &keys.0)).to_affine(),
                G2::sum(keys.map(|keys| &keys.1)).to_affine(),
            )
        };
        Self {
            public_key: G2::sum(sharings.iter().map(|sharing| &sharing.public_key)).to_affine(),
            ephemeral_keys: (0..sharings[0].ephemeral_keys.len()).map(sum_keys).collect(),
            ciphertexts: G1::batch_to_affine(
                &(0..sharings[0].ciphertexts.len()).map(sum_ciphertexts).collect::<Vec<_>>(),
            ),
        }
    }

    /// Checks that the plaintexts are a threshold sharing of `s·h`, where `commitment = s·g1` and
    /// `public_key = s·g2`. The check is linear: a sum of valid sharings is valid.
    pub fn verify(
        &self,
        session: &DkgSession,
        commitment: G1,
        randomness: &mut Randomness,
    ) -> Result<()> {
        let are_in_subgroup = |keys: &(G1Affine, G2Affine)| {
            G1::from(keys.0).is_in_subgroup() && G2::from(keys.1).is_in_subgroup()
        };
        require(
            G2::from(self.public_key).is_in_subgroup(),
            CryptoError::InvalidPoint { name: "the group key" },
        )?;
        require(
            self.ephemeral_keys.iter().all(are_in_subgroup),
            CryptoError::InvalidPoint { name: "an ephemeral key" },
        )?;

        // With a dual codeword c, the low-degree test Σ c_j·Z_j = 0 on the plaintexts becomes
        //     e(Σ c_j·C_j, g2) = e(-c_0·h, V) · Π_k e(Σ_{slot(j) = k} c_j·ek_owner(j), R'_k).
        // Random multiples of e(commitment, g2) = e(g1, V) and e(R_k, g2) = e(g1, R'_k) join it.
        let (weights, generator) = (session.get_weights(), G1::get_generator().to_affine());
        let codeword =
            sample_dual_codeword(weights.get_threshold(), weights.get_total(), randomness);
        let mut left = (self.ciphertexts.clone(), codeword[1..].to_vec());
        let mut right = Vec::with_capacity(self.ephemeral_keys.len() + 1);
        for (first, _) in
            self.ephemeral_keys.iter().chain([&(commitment.to_affine(), self.public_key)])
        {
            let coefficient = Scalar::sample_short(randomness);
            left.0.push(*first);
            left.1.push(coefficient);
            right.push((vec![generator], vec![coefficient]));
        }
        let keys = session.get_encryption_points();
        let key_terms = session
            .iterate_shares()
            .map(|(owner, slot)| (slot, keys[owner]))
            .zip(codeword[1..].iter().copied());
        let base_term =
            ((self.ephemeral_keys.len(), session.get_base().point.to_affine()), -codeword[0]);
        for ((index, point), coefficient) in key_terms.chain([base_term]) {
            right[index].0.push(point);
            right[index].1.push(coefficient);
        }
        let second_points = self.ephemeral_keys.iter().map(|keys| keys.1).chain([self.public_key]);
        let right: Vec<_> = right
            .iter()
            .map(|(points, scalars)| G1::combine(points, scalars))
            .zip(second_points)
            .collect();
        require(
            check_pairing_equation(G1::combine(&left.0, &left.1).project(), &right),
            CryptoError::InvalidSharing,
        )
    }
}
