//! The signer whose keys are in this process's memory.

use handoff_crypto::{
    ConsensusSecretKey, ConsensusSignature, CryptoError, DecryptionKey, KeyShares,
    PartialSignature, Transcript, VerifiedTranscript, hash_parts,
};
use handoff_types::{
    AccountId, ChainId, Checkpoint, KeySession, ProtocolVersion, ProvenKeys, Randomness,
    ValidatorIndex, ValidatorKeys,
};
use zeroize::Zeroizing;

use crate::{ConsensusKeyHolder, EndorsementRequest, IdentityKey, NotSigned, ShareSigner, Signer};

pub(crate) const IDENTITY_KEY_TAG: &[u8] = b"handoff/identity-key/v1";

pub(crate) fn derive_key_seed(tag: &[u8], seed: &[u8; 32]) -> Zeroizing<[u8; 32]> {
    Zeroizing::new(hash_parts(&[tag, seed]).0)
}

/// The secret halves of [`ValidatorKeys`], derived from one seed.
pub struct OnlineKeys {
    pub(crate) identity: IdentityKey,
    pub(crate) consensus: ConsensusSecretKey,
    pub(crate) decryption: DecryptionKey,
    pub public: ValidatorKeys,
}

impl OnlineKeys {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let derive_seed = |tag: &[u8]| derive_key_seed(tag, seed);
        let identity = IdentityKey::from_seed(&derive_seed(IDENTITY_KEY_TAG));
        let consensus = ConsensusSecretKey::from_seed(&derive_seed(b"handoff/consensus-key/v1"));
        let decryption = DecryptionKey::from_seed(&derive_seed(b"handoff/decryption-key/v1"));
        let public = ValidatorKeys {
            identity_key: identity.0.get_public_key(),
            consensus_key: consensus.get_public_key(),
            encryption_key: decryption.get_public_key(),
        };
        Self { identity, consensus, decryption, public }
    }

    /// Proves the possession of all three keys, for their registration by `account`.
    pub fn prove_keys(
        &self,
        chain_id: &ChainId,
        account: &AccountId,
        randomness: &mut Randomness,
    ) -> ProvenKeys {
        let context = self.public.encode_proof_context(chain_id, account);
        ProvenKeys {
            keys: self.public.clone(),
            identity_proof: self.identity.0.sign(&context),
            consensus_proof: self.consensus.prove_possession(&context),
            encryption_proof: self.decryption.prove_knowledge(&context, randomness),
        }
    }
}

impl Signer for OnlineKeys {
    fn get_public_keys(&self) -> &ValidatorKeys {
        &self.public
    }

    fn get_identity_key(&self) -> &IdentityKey {
        &self.identity
    }

    fn get_consensus_key(&self) -> ConsensusKeyHolder<'_> {
        ConsensusKeyHolder::Local(self)
    }

    fn load_shares(
        &self,
        _: &KeySession,
        transcript: &VerifiedTranscript,
        recipient: ValidatorIndex,
    ) -> Result<Box<dyn ShareSigner>, CryptoError> {
        Ok(Box::new(transcript.decrypt_shares(recipient.into(), &self.decryption)?))
    }

    fn sign_attestation(
        &self,
        session: &KeySession,
        transcript: &Transcript,
    ) -> Result<ConsensusSignature, NotSigned> {
        Ok(self.consensus.sign(&session.encode_attestation_message(&transcript.get_hash())))
    }

    fn sign_ready(
        &self,
        session: &KeySession,
        transcript: &Transcript,
    ) -> Result<ConsensusSignature, NotSigned> {
        Ok(self.consensus.sign(&session.encode_ready_message(&transcript.get_hash())))
    }

    fn sign_confirmation(
        &self,
        session: &KeySession,
        transcript: &Transcript,
        version: ProtocolVersion,
    ) -> Result<ConsensusSignature, NotSigned> {
        let message = session.encode_confirmation_message(&transcript.get_hash(), version);
        Ok(self.consensus.sign(&message))
    }
}

impl ShareSigner for KeyShares {
    fn get_share_count(&self) -> usize {
        self.get_weight()
    }

    fn sign_checkpoint(
        &self,
        checkpoint: &Checkpoint,
        randomness: &mut Randomness,
    ) -> Result<PartialSignature, NotSigned> {
        Ok(self.sign(&checkpoint.encode_message(), randomness))
    }

    fn sign_endorsement(
        &self,
        request: EndorsementRequest,
        randomness: &mut Randomness,
    ) -> Result<PartialSignature, NotSigned> {
        Ok(self.sign(&request.statement.encode_message(), randomness))
    }
}

#[cfg(test)]
mod tests {
    use handoff_types::{Domain, encode};

    use super::{OnlineKeys, Signer};

    #[test]
    fn a_signature_on_encoded_bytes_is_valid_only_in_the_domain_of_its_method() {
        let keys = OnlineKeys::from_seed(&[1; 32]);
        let body = encode(&7_u64);
        let signatures = [keys.sign_handshake(&body), keys.sign_relay_envelope(&body)];
        let messages = [Domain::Connection.encode(&7_u64), Domain::Relay.encode(&7_u64), body];
        for (signature_index, signature) in signatures.iter().enumerate() {
            for (message_index, message) in messages.iter().enumerate() {
                let is_valid = keys.public.identity_key.verify(message, signature).is_ok();
                assert_eq!(is_valid, signature_index == message_index);
            }
        }
    }
}
