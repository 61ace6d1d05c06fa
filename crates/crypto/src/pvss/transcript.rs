//! The sum of dealings that the log stores, and its verification.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zeroize::Zeroizing;

use super::dealing::Contribution;
use super::sharing::{CompressedSharing, Sharing};
use super::{DkgSession, FormatVersion, hash_encoding};
use crate::curve::{G1, G1Affine, G2Affine};
use crate::error::{Result, require};
use crate::{CryptoError, DecryptionKey, GroupKey, Hash, KeyShares, Randomness};

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct TranscriptBody {
    pub version: FormatVersion,
    /// In increasing order of dealer.
    pub contributions: Vec<Contribution>,
    pub sharing: CompressedSharing,
}

/// An unverified DKG result: 48 bytes per share, 194 per dealer and 144 per slot. Decoding only
/// copies bytes, and clones share them.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transcript(pub(super) Arc<TranscriptBody>);

impl Transcript {
    pub fn get_group_key(&self) -> GroupKey {
        GroupKey(self.0.sharing.public_key)
    }

    pub fn get_dealers(&self) -> Vec<u16> {
        self.0.contributions.iter().map(|contribution| contribution.dealer).collect()
    }

    /// Hashes the encoding.
    pub fn get_hash(&self) -> Hash {
        hash_encoding(b"handoff/transcript/v1", self)
    }
}

impl std::fmt::Debug for Transcript {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Transcript").field(&self.get_hash()).finish()
    }
}

/// A transcript from which every member can decrypt valid shares. Clones share their data.
#[derive(Clone)]
pub struct VerifiedTranscript {
    session: DkgSession,
    transcript: Transcript,
    sharing: Arc<Sharing>,
}

impl std::fmt::Debug for VerifiedTranscript {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("VerifiedTranscript").field(&self.transcript.get_hash()).finish()
    }
}

impl std::hash::Hash for Transcript {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        hasher.write(&self.get_hash().0);
    }
}

impl DkgSession {
    /// Verifies a transcript from public data alone. Counts are checked before any point is decoded.
    ///
    /// `randomness` must be unpredictable to the transcript's author. The result then depends on it
    /// with probability at most 2^-126.
    pub fn verify_transcript(
        &self,
        transcript: &Transcript,
        randomness: &mut Randomness,
    ) -> Result<VerifiedTranscript> {
        let randomness = &mut randomness.fork();
        let parameters = &self.0;
        let session = (parameters.binding, &parameters.dealers, &parameters.encryption_keys);
        let weights = (self.get_weights().get_weights(), self.get_weights().get_threshold());
        crate::memo::memoize("transcript", (session, weights, transcript), || {
            self.require_stake(self.sum_dealer_stake(&transcript.get_dealers())?)?;
            let sharing = transcript.0.sharing.decode(
                self,
                G1Affine::decompress_all,
                G2Affine::decompress,
            )?;
            let commitment = self.verify_contributions(&transcript.0.contributions, randomness)?;
            sharing.verify(self, commitment, randomness)?;
            VerifiedTranscript::new(self, transcript.clone(), sharing)
        })
    }

    /// Fails unless `dealers` are in range and in strictly increasing order.
    pub(super) fn sum_dealer_stake(&self, dealers: &[u16]) -> Result<u128> {
        for &[previous, actual] in dealers.array_windows() {
            require(
                previous != actual,
                CryptoError::DuplicateIndex { name: "dealer", index: actual.into() },
            )?;
            require(previous < actual, CryptoError::UnorderedDealers { previous, actual })?;
        }
        let stakes = dealers.iter().map(|&dealer| Ok(u128::from(self.get_dealer(dealer)?.1)));
        stakes.sum()
    }
}

impl VerifiedTranscript {
    fn new(session: &DkgSession, transcript: Transcript, sharing: Sharing) -> Result<Self> {
        require(
            !sharing.public_key.is_identity(),
            CryptoError::InvalidPoint { name: "the group key" },
        )?;
        Ok(Self { session: session.clone(), transcript, sharing: Arc::new(sharing) })
    }

    /// Encodes a sum that the caller has verified.
    pub(super) fn from_sum(
        session: &DkgSession,
        contributions: Vec<Contribution>,
        sharing: Sharing,
    ) -> Result<Self> {
        let encoded = sharing.encode(G1Affine::compress, G2Affine::compress);
        let body = TranscriptBody { version: FormatVersion::V1, contributions, sharing: encoded };
        Self::new(session, Transcript(Arc::new(body)), sharing)
    }

    pub fn get_transcript(&self) -> &Transcript {
        &self.transcript
    }

    pub fn get_group_key(&self) -> GroupKey {
        self.transcript.get_group_key()
    }

    pub fn get_session(&self) -> &DkgSession {
        &self.session
    }

    pub fn get_weights(&self) -> &crate::Weights {
        self.session.get_weights()
    }

    /// Decrypts all shares of one member, in constant time. A member of weight 0 gets none.
    pub fn decrypt_shares(&self, member_index: usize, key: &DecryptionKey) -> Result<KeyShares> {
        let ciphertexts = &self.sharing.ciphertexts[self.session.get_share_range(member_index)?];
        let is_expected_key = self.session.0.encryption_keys[member_index] == key.get_public_key();
        require(is_expected_key, CryptoError::WrongDecryptionKey { member: member_index })?;
        let shares = ciphertexts.iter().zip(&self.sharing.ephemeral_keys).map(
            |(ciphertext, (ephemeral_key, _))| {
                G1::from(*ciphertext).project() - G1::from(*ephemeral_key) * *key.secret
            },
        );
        Ok(KeyShares { shares: Zeroizing::new(shares.collect()) })
    }

    /// Returns a member's encryption key, and `(C_j, R'_slot(j))` for each of its shares. These
    /// commit to the shares: `e(C_j, g2) = e(Z_j, g2)·e(ek, R'_slot(j))`.
    pub(crate) fn get_share_commitments(
        &self,
        member_index: usize,
    ) -> Result<(G1Affine, Vec<(G1Affine, G2Affine)>)> {
        let ciphertexts =
            self.sharing.ciphertexts[self.session.get_share_range(member_index)?].iter().copied();
        let commitments =
            ciphertexts.zip(self.sharing.ephemeral_keys.iter().map(|keys| keys.1)).collect();
        Ok((self.session.get_encryption_points()[member_index], commitments))
    }
}
