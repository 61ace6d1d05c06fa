//! Dealings, transcripts and partial signatures against one session. The first byte selects which.

use std::sync::LazyLock;

use handoff_crypto::{
    Aggregator, Dealing, PartialSignature, Randomness, Transcript, VerifiedTranscript,
    verify_threshold_signature,
};
use handoff_ledger::testing::{GENESIS_VALIDATOR_COUNT, derive_keys};
use handoff_signer::{Keyring, Membership};
use handoff_types::{decode, encode};

use crate::fixtures::CHAIN;
use crate::limit_allocation;

const MESSAGE: &[u8] = b"message of epoch 0";

struct Fixture {
    verified: VerifiedTranscript,
    dealings: Vec<Dealing>,
    /// By member index.
    partials: Vec<(usize, PartialSignature)>,
}

static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let randomness = &mut Randomness::from_seed(0);
    let key_session = CHAIN.genesis.spec.build_session().unwrap();
    let session = key_session.build_dkg_session();
    let verified = session.verify_transcript(&CHAIN.genesis.transcript, randomness).unwrap();
    let (mut dealings, mut partials) = (Vec::new(), Vec::new());
    for seed in 0..GENESIS_VALIDATOR_COUNT {
        let keyring = Keyring::from_iter([derive_keys(seed)]);
        let Membership { index, keys } = keyring.find_membership(&key_session.dealers).unwrap();
        dealings.push(session.deal(index.into(), keys.expose_identity_key(), randomness));
        let shares = verified.decrypt_shares(index.into(), keys.expose_decryption_key()).unwrap();
        partials.push((index.into(), shares.sign(MESSAGE, randomness)));
    }
    Fixture { verified, dealings, partials }
});

fn check_dealing(dealing: &Dealing, randomness: &mut Randomness) {
    let session = FIXTURE.verified.get_session();
    let is_valid = session.verify_dealing(dealing, randomness).is_ok();
    let is_original = FIXTURE.dealings.iter().any(|original| encode(original) == encode(dealing));
    assert_eq!(is_valid, is_original);
    let mut aggregator = Aggregator::new(session);
    for dealing in [dealing].into_iter().chain(&FIXTURE.dealings) {
        aggregator.add(dealing).ok();
    }
    if let Ok(verified) = aggregator.finish(randomness) {
        session.verify_transcript(verified.get_transcript(), randomness).unwrap();
    }
}

fn check_partial(partial: &PartialSignature) {
    let Fixture { verified, partials, .. } = &*FIXTURE;
    let mut partials: Vec<_> = partials.iter().map(|(index, partial)| (*index, partial)).collect();
    partials[0].1 = partial;
    let is_valid = verified.verify_partial(partials[0].0, MESSAGE, partial).is_ok();
    match verified.combine(MESSAGE, &partials) {
        Ok(signature) => {
            let (chain_id, key) = (CHAIN.genesis.spec.get_chain_id(), verified.get_group_key());
            verify_threshold_signature(&chain_id.0, 0, &key, MESSAGE, &signature).unwrap();
        }
        Err(error) => assert!(!is_valid, "valid partial signatures do not combine: {error}"),
    }
}

pub fn check_object(input: &[u8]) {
    let (session, randomness) = (FIXTURE.verified.get_session(), &mut Randomness::from_seed(0));
    limit_allocation(input, || match input {
        [0, bytes @ ..] => {
            decode(bytes).iter().for_each(|dealing| check_dealing(dealing, randomness))
        }
        [1, bytes @ ..] => decode(bytes).iter().for_each(|transcript: &Transcript| {
            if let Ok(verified) = session.verify_transcript(transcript, randomness) {
                assert_eq!(verified.get_group_key(), FIXTURE.verified.get_group_key());
            }
        }),
        [2, bytes @ ..] => decode(bytes).iter().for_each(check_partial),
        _ => {}
    });
}

pub fn list_objects() -> Vec<Vec<u8>> {
    vec![
        encode(&(0_u8, &FIXTURE.dealings[0])),
        encode(&(1_u8, FIXTURE.verified.get_transcript())),
        encode(&(2_u8, &FIXTURE.partials[0].1)),
    ]
}
