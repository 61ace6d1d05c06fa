//! Each test removes one hypothesis of `docs/protocol/dkg-proof.md` and obtains the group secret or a forgery.
//! They show why callers of [`DkgSession::new`] must meet its preconditions.

use std::sync::Arc;

use super::sharing::Sharing;
use super::transcript::TranscriptBody;
use super::{DkgSession, FormatVersion, Transcript, VerifiedTranscript};
use crate::curve::{G1, G1Affine, G2, G2Affine, Scalar, check_pairing_equation};
use crate::polynomial::compute_lagrange_coefficients;
use crate::tests::{CHAIN_ID, EPOCH, Fixture, MESSAGE};
use crate::{DecryptionKey, Hash, verify_threshold_signature};

/// Builds a session in which the fixture's dealers deal to `keys`. All stakes are 1.
fn build_session(fixture: &Fixture, epoch: u64, keys: &[DecryptionKey]) -> DkgSession {
    let dealers = fixture.signing_keys.iter().map(|key| (key.get_public_key(), 1)).collect();
    let recipients = keys.iter().map(|key| (key.get_public_key(), 1)).collect();
    DkgSession::new(&CHAIN_ID, epoch, Hash::default(), dealers, recipients)
}

fn decrypt_share(verified: &VerifiedTranscript, member: usize, key: &DecryptionKey) -> G1 {
    verified.decrypt_shares(member, key).unwrap().shares[0]
}

fn decode_sharing(verified: &VerifiedTranscript) -> Sharing {
    let sharing = &verified.get_transcript().0.sharing;
    sharing.decode(verified.get_session(), G1Affine::decompress_all, G2Affine::decompress).unwrap()
}

/// Returns a transcript with the contributions of `verified` and another sharing.
fn replace_sharing(verified: &VerifiedTranscript, sharing: &Sharing) -> Transcript {
    Transcript(Arc::new(TranscriptBody {
        version: FormatVersion::V1,
        contributions: verified.get_transcript().0.contributions.clone(),
        sharing: sharing.encode(G1Affine::compress, G2Affine::compress),
    }))
}

/// Interpolates `shares`, which are the values at `1..=shares.len()`, at 0.
fn interpolate_secret(shares: &[G1]) -> G1 {
    let arguments: Vec<_> = (1..=shares.len()).collect();
    G1::combine(&G1::batch_to_affine(shares), &compute_lagrange_coefficients(&arguments))
}

fn is_group_secret(verified: &VerifiedTranscript, secret: G1) -> bool {
    let base = verified.get_session().get_base().point;
    check_pairing_equation(secret, &[(base, decode_sharing(verified).public_key)])
}

/// Two ciphertexts of one slot for one key have the same mask, so their difference is public.
#[test]
fn repeated_encryption_key_reveals_the_secret_to_a_coalition_below_the_threshold() {
    let mut fixture = Fixture::new(&[1; 5]);
    let mut keys = fixture.decryption_keys.clone();
    keys[3] = keys[2].clone();
    fixture.session = build_session(&fixture, EPOCH, &keys);
    let verified = fixture.run_dkg();
    assert_eq!(verified.get_weights().get_threshold(), 3);

    // The third forward difference of a quadratic is zero: Z_4 - Z_3 = 2·Z_3 - 3·Z_2 + Z_1.
    let [first, second] = [0, 1].map(|member| decrypt_share(&verified, member, &keys[member]));
    let ciphertexts = decode_sharing(&verified).ciphertexts;
    let difference = G1::from(ciphertexts[3]) - ciphertexts[2].into();
    let third =
        (difference + second * Scalar::from_index(3) - first) * Scalar::from_index(2).invert();
    assert!(is_group_secret(&verified, interpolate_secret(&[first, second, third])));
}

/// A contribution names its recipients only through the session identifier.
#[test]
fn session_id_that_is_reused_for_other_recipients_reveals_the_secret() {
    let mut fixture = Fixture::new(&[1; 5]);
    let target_session = fixture.session.clone();
    let corrupt_keys = [0, 1, 2, 3, 4].map(|seed| DecryptionKey::from_seed(&[seed; 32]));
    fixture.session = build_session(&fixture, EPOCH, &corrupt_keys);
    let source = fixture.run_dkg();
    let shares: Vec<_> =
        (0..5).map(|member| decrypt_share(&source, member, &corrupt_keys[member])).collect();

    // The adversary encrypts these shares to the target's recipients, with the nonce 1.
    let keys = target_session.get_encryption_points().iter();
    let sharing = Sharing {
        public_key: decode_sharing(&source).public_key,
        ephemeral_keys: vec![(G1::get_generator().to_affine(), G2::get_generator().to_affine())],
        ciphertexts: keys
            .zip(&shares)
            .map(|(key, share)| (*share + (*key).into()).to_affine())
            .collect(),
    };
    let transcript = replace_sharing(&source, &sharing);
    let target = target_session.verify_transcript(&transcript, &mut fixture.randomness).unwrap();
    assert!(is_group_secret(&target, interpolate_secret(&shares[..3])));
}

/// Adds `Z_(j+1) - Z_1` of `old`, a sharing of zero, to each share `j` of `new`. The recipients of
/// `new` are those of `old` without the first, whose share is `first_share`.
fn embed_ciphertexts(
    old: &VerifiedTranscript,
    first_share: G1,
    new: &VerifiedTranscript,
) -> Transcript {
    let mut zero_sharing = decode_sharing(old);
    zero_sharing.public_key = G2Affine::default();
    zero_sharing.ciphertexts = zero_sharing.ciphertexts[1..]
        .iter()
        .map(|ciphertext| (G1::from(*ciphertext) - first_share).to_affine())
        .collect();
    replace_sharing(new, &Sharing::sum(&[&decode_sharing(new), &zero_sharing]))
}

/// The adversary has the first member's key and is the dealers of the next epoch. The other members
/// keep their keys secret, and they sign only in that next epoch.
#[test]
fn partial_signatures_of_a_later_epoch_yield_a_signature_under_an_earlier_key() {
    let mut fixture = Fixture::new(&[1; 7]);
    let (old, keys) = (fixture.run_dkg(), fixture.decryption_keys.clone());
    let first_share = decrypt_share(&old, 0, &keys[0]);
    fixture.session = build_session(&fixture, EPOCH + 1, &keys[1..]);
    let dealt = fixture.run_dkg();
    let new = fixture.verify(&embed_ciphertexts(&old, first_share, &dealt)).unwrap();

    let shares = old.decrypt_shares(0, &keys[0]).unwrap();
    let mut partials = vec![shares.sign(MESSAGE, &mut fixture.randomness)];
    for (member, key) in keys[1..4].iter().enumerate() {
        let shares = new.decrypt_shares(member, key).unwrap();
        let mut partial = shares.sign(MESSAGE, &mut fixture.randomness);
        // The dealers of `dealt` know its shares without `key`.
        let offset = first_share - decrypt_share(&dealt, member, key);
        let (point, _) = &mut partial.parts[0];
        *point = (offset + G1Affine::deserialize(point).unwrap().into()).to_affine().serialize();
        partials.push(partial);
    }
    let signature = old.combine(MESSAGE, &partials.iter().enumerate().collect::<Vec<_>>()).unwrap();
    let group_key = old.get_group_key();
    assert_eq!(
        verify_threshold_signature(&CHAIN_ID, EPOCH, &group_key, MESSAGE, &signature),
        Ok(())
    );
}
