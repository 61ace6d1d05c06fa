use std::sync::Arc;

use super::adversary::{
    DealingFault, TranscriptFault, corrupt_partial_sum, corrupt_transcript, deal_invalid,
};
use super::sharing::Sharing;
use super::transcript::{Transcript, TranscriptBody};
use crate::curve::tests::{get_point_of_order_three, sample_g1_torsion, sample_g2_torsion};
use crate::curve::{G1, G1Affine, G2, G2Affine, Scalar};
use crate::polynomial::sample_evaluations;
use crate::tests::*;
use crate::*;

fn edit_transcript(transcript: &Transcript, edit: impl FnOnce(&mut TranscriptBody)) -> Transcript {
    let mut body = (*transcript.0).clone();
    edit(&mut body);
    Transcript(Arc::new(body))
}

/// Sums dealings as a Byzantine aggregator would, without verification.
fn sum_unverified(session: &DkgSession, dealings: &[Dealing]) -> Option<Transcript> {
    let sharings: Vec<_> = dealings
        .iter()
        .map(|dealing| dealing.body.sharing.deserialize_points(session).ok())
        .collect::<Option<_>>()?;
    let sharing = Sharing::sum(&sharings.iter().collect::<Vec<_>>())
        .encode(G1Affine::compress, G2Affine::compress);
    let contributions = dealings.iter().map(|dealing| dealing.body.contribution.clone()).collect();
    Some(Transcript(Arc::new(TranscriptBody {
        version: super::FormatVersion::V1,
        contributions,
        sharing,
    })))
}

fn deal_with_fault(fixture: &mut Fixture, dealer: usize, fault: DealingFault) -> Dealing {
    deal_invalid(
        &fixture.session,
        dealer,
        &fixture.signing_keys[dealer],
        fault,
        &mut fixture.randomness,
    )
}

fn deal_evaluations(fixture: &mut Fixture, dealer: usize, evaluations: &[Scalar]) -> Dealing {
    let key = &fixture.signing_keys[dealer];
    fixture.session.sign_dealing(
        fixture.session.create_body(dealer, key, evaluations, &mut fixture.randomness),
        key,
    )
}

fn shift_g1(encoding: &mut [u8; 48], offset: G1) {
    *encoding = (offset + G1Affine::decompress(encoding).unwrap().into()).compress();
}

fn shift_g2(encoding: &mut [u8; 96], offset: G2) {
    *encoding = (offset + G2Affine::decompress(encoding).unwrap().into()).compress();
}

/// A change of this hash makes committed transcripts unreadable, or shows that two backends differ.
#[test]
fn transcript_format_is_stable() {
    let mut fixture = Fixture::new(&UNEVEN_STAKES);
    let transcript = fixture.run_dkg().get_transcript().clone();
    let decoded: Transcript = borsh::from_slice(&borsh::to_vec(&transcript).unwrap()).unwrap();
    assert_eq!(fixture.verify(&decoded).unwrap().get_transcript(), &transcript);
    assert_eq!(transcript.get_dealers(), [0, 1]);
    assert_eq!(
        transcript.get_hash().to_string(),
        "8f52febe869b53d060f54b551e41c8d18f3a095fc7a30d572b642487a5fdc750"
    );
}

#[test]
fn transcript_with_any_invalid_dealing_is_rejected_with_its_cause() {
    let mut fixture = Fixture::new(&UNEVEN_STAKES);
    for fault in DealingFault::ALL {
        let dealings = [fixture.deal(0), deal_with_fault(&mut fixture, 1, fault)];
        assert_eq!(fixture.session.verify_dealing(&dealings[0], &mut fixture.randomness), Ok(()));
        assert!(fixture.session.verify_dealing(&dealings[1], &mut fixture.randomness).is_err());
        let error = sum_unverified(&fixture.session, &dealings)
            .map(|transcript| fixture.verify(&transcript).unwrap_err());
        let expected = match fault {
            DealingFault::MissingCiphertext | DealingFault::MalformedPoint => None,
            DealingFault::InvalidProof => Some(CryptoError::InvalidProof),
            DealingFault::InvalidContributionSignature => {
                Some(CryptoError::InvalidDealerSignature { dealer: 1 })
            }
            _ => Some(CryptoError::InvalidSharing),
        };
        assert_eq!(error, expected, "{fault:?}");
    }
}

#[test]
fn corrupted_transcript_is_rejected_with_its_cause() {
    let mut fixture = Fixture::new(&[1; 5]);
    let transcript = fixture.run_dkg().get_transcript().clone();
    for fault in TranscriptFault::ALL {
        let expected = match fault {
            TranscriptFault::WrongShare | TranscriptFault::WrongGroupKey => {
                CryptoError::InvalidSharing
            }
            TranscriptFault::DuplicateDealer => {
                CryptoError::DuplicateIndex { name: "dealer", index: 0 }
            }
            TranscriptFault::DealerOutOfRange => {
                CryptoError::IndexOutOfRange { name: "dealer", index: 65535, count: 5 }
            }
            TranscriptFault::MissingDealer => {
                CryptoError::InsufficientStake { expected: 3, actual: 2 }
            }
            TranscriptFault::ExtraCiphertext => {
                CryptoError::WrongCount { name: "ciphertexts", expected: 5, actual: 6 }
            }
        };
        assert_eq!(fixture.verify(&corrupt_transcript(&transcript, fault)).unwrap_err(), expected);
    }
    let unordered = edit_transcript(&transcript, |body| body.contributions.swap(0, 2));
    assert_eq!(
        fixture.verify(&unordered).unwrap_err(),
        CryptoError::UnorderedDealers { previous: 2, actual: 1 }
    );
    let oversized = edit_transcript(&transcript, |body| {
        body.sharing.ephemeral_keys.resize(9999, ([0; 48], [0; 96]))
    });
    assert_eq!(
        fixture.verify(&oversized).unwrap_err(),
        CryptoError::WrongCount { name: "ephemeral keys", expected: 1, actual: 9999 }
    );
}

#[test]
fn every_single_wrong_share_is_detected() {
    let mut fixture = Fixture::new(&UNEVEN_STAKES);
    let transcript = fixture.run_dkg().get_transcript().clone();
    for index in 0..fixture.session.get_weights().get_total() {
        let invalid = edit_transcript(&transcript, |body| {
            shift_g1(&mut body.sharing.ciphertexts[index], G1::get_generator())
        });
        assert_eq!(fixture.verify(&invalid).unwrap_err(), CryptoError::InvalidSharing);
    }
}

#[test]
fn every_degree_from_the_threshold_up_is_rejected() {
    let mut fixture = Fixture::new(&[1; 9]);
    for coefficient_count in 1..=10 {
        let mut dealings: Vec<_> = (0..4).map(|dealer| fixture.deal(dealer)).collect();
        let evaluations = sample_evaluations(coefficient_count, 9, &mut fixture.randomness);
        dealings.push(deal_evaluations(&mut fixture, 4, &evaluations));
        let transcript = sum_unverified(&fixture.session, &dealings).unwrap();
        assert_eq!(fixture.verify(&transcript).is_ok(), coefficient_count <= 5);
    }
}

#[test]
fn dealers_with_exactly_half_of_the_stake_are_not_enough() {
    let mut fixture = Fixture::new(&[u64::MAX, u64::MAX - 1, 1]);
    let mut aggregator = Aggregator::new(&fixture.session);
    let dealing = fixture.deal(0);
    aggregator.add(&dealing).unwrap();
    let error = CryptoError::InsufficientStake { expected: 1 << 64, actual: u64::MAX.into() };
    assert_eq!(aggregator.finish(&mut fixture.randomness).unwrap_err(), error);
    assert_eq!(
        fixture.verify(&sum_unverified(&fixture.session, &[dealing]).unwrap()).unwrap_err(),
        error
    );
    aggregator.add(&fixture.deal(2)).unwrap();
    assert_eq!(
        aggregator.finish(&mut fixture.randomness).unwrap().get_transcript().get_dealers(),
        [0, 2]
    );
}

#[test]
fn dealing_and_transcript_of_another_chain_epoch_or_session_are_rejected() {
    let mut fixture = Fixture::new(&[1; 4]);
    for (chain_id, epoch, session_id) in
        [([8; 32], EPOCH, [0; 32]), (CHAIN_ID, EPOCH - 1, [0; 32]), (CHAIN_ID, EPOCH, [1; 32])]
    {
        let mut other = Fixture::for_session(&[1; 4], &chain_id, epoch, Hash(session_id));
        let error = CryptoError::InvalidDealerSignature { dealer: 0 };
        assert_eq!(fixture.verify(other.run_dkg().get_transcript()).unwrap_err(), error);
        assert_eq!(Aggregator::new(&fixture.session).add(&other.deal(0)), Err(error));
    }
}

#[test]
fn dealer_cannot_copy_or_cancel_the_secret_of_another_dealer() {
    let mut fixture = Fixture::new(&[1; 3]);
    let honest = fixture.deal(0);
    let sign_as_second_dealer =
        |fixture: &Fixture, mut contribution: super::dealing::Contribution| {
            contribution.dealer = 1;
            contribution.signature = fixture.signing_keys[1]
                .sign(&fixture.session.get_contribution_message(&contribution));
            contribution
        };
    let doubled = sum_unverified(&fixture.session, &[honest.clone(), honest.clone()]).unwrap();
    let copied = edit_transcript(&doubled, |body| {
        body.contributions[1] = sign_as_second_dealer(&fixture, body.contributions[1].clone())
    });
    assert_eq!(fixture.verify(&copied).unwrap_err(), CryptoError::InvalidProof);

    // The commitments add up to the second dealer's own secret, whose sharing replaces the sum.
    let own = fixture.deal(1);
    let cancelled = edit_transcript(&sum_unverified(&fixture.session, &[own]).unwrap(), |body| {
        let mut contribution = body.contributions[0].clone();
        shift_g1(
            &mut contribution.commitment,
            -G1::from(G1Affine::decompress(&honest.body.contribution.commitment).unwrap()),
        );
        body.contributions =
            vec![honest.body.contribution.clone(), sign_as_second_dealer(&fixture, contribution)];
    });
    assert_eq!(fixture.verify(&cancelled).unwrap_err(), CryptoError::InvalidProof);
}

#[test]
fn identity_as_commitment_or_group_key_is_rejected() {
    let mut fixture = Fixture::new(&[1; 3]);
    let [zero, one] = [0, 1].map(Scalar::from_index);
    for (secrets, name) in
        [([one, zero], "a point of a proof of knowledge"), ([one, -one], "the group key")]
    {
        let dealings =
            [0, 1].map(|dealer| deal_evaluations(&mut fixture, dealer, &[secrets[dealer]; 4]));
        let transcript = sum_unverified(&fixture.session, &dealings).unwrap();
        assert_eq!(fixture.verify(&transcript).unwrap_err(), CryptoError::InvalidPoint { name });
    }
}

#[test]
fn group_key_and_ephemeral_keys_must_be_in_their_subgroups() {
    let mut fixture = Fixture::new(&UNEVEN_STAKES);
    let transcript = fixture.run_dkg().get_transcript().clone();
    let (first, second) =
        (get_point_of_order_three().into(), sample_g2_torsion(&mut fixture.randomness));
    for (invalid, name) in [
        (
            edit_transcript(&transcript, |body| shift_g2(&mut body.sharing.public_key, second)),
            "the group key",
        ),
        (
            edit_transcript(&transcript, |body| {
                shift_g1(&mut body.sharing.ephemeral_keys[1].0, first)
            }),
            "an ephemeral key",
        ),
        (
            edit_transcript(&transcript, |body| {
                shift_g2(&mut body.sharing.ephemeral_keys[1].1, second)
            }),
            "an ephemeral key",
        ),
    ] {
        assert_eq!(fixture.verify(&invalid).unwrap_err(), CryptoError::InvalidPoint { name });
    }
}

/// A subgroup check on a random combination would accept the point of order 3 in one run of three.
#[test]
fn torsion_in_ciphertexts_changes_neither_the_verdict_nor_the_shares() {
    let mut fixture = Fixture::new(&UNEVEN_STAKES);
    let original = fixture.run_dkg();
    for torsion in [get_point_of_order_three().into(), sample_g1_torsion(&mut fixture.randomness)] {
        let shifted = edit_transcript(original.get_transcript(), |body| {
            shift_g1(&mut body.sharing.ciphertexts[0], torsion)
        });
        for _ in 0..20 {
            let verified = fixture.verify(&shifted).unwrap();
            let [expected, actual] = [&original, &verified]
                .map(|source| source.decrypt_shares(0, &fixture.decryption_keys[0]).unwrap());
            assert_eq!(actual.shares[0].compress(), expected.shares[0].compress());
            assert_eq!(
                verified.verify_partial(0, MESSAGE, &actual.sign(MESSAGE, &mut fixture.randomness)),
                Ok(())
            );
        }
    }
}

#[test]
fn aggregator_names_and_drops_exactly_the_invalid_dealers() {
    let mut fixture = Fixture::new(&[1; 11]);
    for fault in DealingFault::ALL {
        let invalid_dealers: std::collections::BTreeSet<u16> =
            (0..3).map(|_| fixture.randomness.sample_index(11) as u16).collect();
        let (mut aggregator, mut errors) = (Aggregator::new(&fixture.session), Vec::new());
        for dealer in 0..11 {
            let is_invalid = invalid_dealers.contains(&(dealer as u16));
            let dealing = if is_invalid {
                deal_with_fault(&mut fixture, dealer, fault)
            } else {
                fixture.deal(dealer)
            };
            errors.extend(aggregator.add(&dealing).err());
        }
        errors.extend(aggregator.finish(&mut fixture.randomness).err());
        let named_dealers = errors.into_iter().flat_map(|error| match error {
            CryptoError::InvalidDealings { dealers } => dealers,
            other => panic!("expected named dealers for {fault:?}, found {other}"),
        });
        assert!(named_dealers.eq(invalid_dealers.iter().copied()), "{fault:?}");

        assert!(aggregator.add(&fixture.deal((*invalid_dealers.first().unwrap()).into())).is_err());
        let transcript =
            aggregator.finish(&mut fixture.randomness).unwrap().get_transcript().clone();
        assert!(
            transcript
                .get_dealers()
                .into_iter()
                .eq((0..11).filter(|dealer| !invalid_dealers.contains(dealer)))
        );
        fixture.verify(&transcript).unwrap();
    }
}

#[test]
fn invalid_dealings_that_arrive_after_a_search_are_found_too() {
    let mut fixture = Fixture::new(&[1; 7]);
    let mut aggregator = Aggregator::new(&fixture.session);
    for dealer in [1, 3, 5] {
        aggregator.add(&fixture.deal(dealer)).unwrap();
    }
    for dealer in [0, 2, 6] {
        aggregator
            .add(&deal_with_fault(&mut fixture, dealer.into(), DealingFault::WrongShare))
            .unwrap();
        assert_eq!(
            aggregator.finish(&mut fixture.randomness).unwrap_err(),
            CryptoError::InvalidDealings { dealers: vec![dealer] }
        );
        assert!(!aggregator.has_required_stake());
    }
    aggregator.add(&fixture.deal(4)).unwrap();
    assert_eq!(
        aggregator.finish(&mut fixture.randomness).unwrap().get_transcript().get_dealers(),
        [1, 3, 4, 5]
    );
}

#[test]
fn second_dealing_of_a_dealer_is_refused_without_blame_and_counts_once() {
    let mut fixture = Fixture::new(&[1; 3]);
    let mut aggregator = Aggregator::new(&fixture.session);
    aggregator.add(&fixture.deal(0)).unwrap();
    assert_eq!(
        aggregator.add(&fixture.deal(0)),
        Err(CryptoError::DuplicateIndex { name: "dealer", index: 0 })
    );
    assert_eq!(aggregator.get_stake(), 1);
    aggregator.add(&fixture.deal(1)).unwrap();
    assert_eq!(
        aggregator.finish(&mut fixture.randomness).unwrap().get_transcript().get_dealers(),
        [0, 1]
    );
}

#[test]
fn mutated_dealing_is_refused_and_never_blames_its_dealer() {
    let mut fixture = Fixture::new(&[1; 3]);
    let (dealing, mut aggregator) = (fixture.deal(0), Aggregator::new(&fixture.session));
    for mutant in mutate(&borsh::to_vec(&dealing).unwrap())
        .iter()
        .filter_map(|bytes| borsh::from_slice(bytes).ok())
    {
        let error = aggregator.add(&mutant).unwrap_err();
        assert!(
            matches!(
                error,
                CryptoError::InvalidDealerSignature { .. } | CryptoError::IndexOutOfRange { .. }
            ),
            "{error}"
        );
    }
    assert_eq!(aggregator.add(&dealing), Ok(()));
}

#[test]
fn mutated_transcript_is_rejected_and_its_getters_do_not_panic() {
    let mut fixture = Fixture::new(&[1; 3]);
    let transcript = fixture.run_dkg().get_transcript().clone();
    let empty = [&[1][..], &[0; 4 + 96 + 4 + 4]].concat();
    for bytes in mutate(&borsh::to_vec(&transcript).unwrap()).into_iter().chain([empty]) {
        if let Ok(mutant) = borsh::from_slice::<Transcript>(&bytes) {
            assert_ne!(mutant.get_hash(), transcript.get_hash());
            assert!(
                fixture.verify(&mutant).is_err(),
                "{:?} {}",
                mutant.get_dealers(),
                mutant.get_group_key()
            );
        }
    }
}

#[test]
fn decryption_refuses_a_wrong_key_or_member() {
    let mut fixture = Fixture::new(&[1; 3]);
    let (verified, key) = (fixture.run_dkg(), &fixture.decryption_keys[0]);
    assert_eq!(
        verified.decrypt_shares(1, key).err(),
        Some(CryptoError::WrongDecryptionKey { member: 1 })
    );
    assert_eq!(
        verified.decrypt_shares(3, key).err(),
        Some(CryptoError::IndexOutOfRange { name: "member", index: 3, count: 3 })
    );
}

fn sum_dealings(fixture: &mut Fixture, dealers: &[usize]) -> PartialSum {
    let mut aggregator = Aggregator::new(&fixture.session);
    for dealer in dealers {
        aggregator.add(&fixture.deal(*dealer)).unwrap();
    }
    aggregator.finish_partial_sum(&mut fixture.randomness).unwrap()
}

#[test]
fn overlapping_partial_sums_count_each_dealer_once_and_the_larger_one_is_used() {
    let mut fixture = Fixture::new(&[1; 7]);
    let mut aggregator = Aggregator::new(&fixture.session);
    aggregator.add_partial_sum(0, &sum_dealings(&mut fixture, &[2, 3])).unwrap();
    aggregator.add_partial_sum(1, &sum_dealings(&mut fixture, &[0, 1, 2])).unwrap();
    aggregator.add(&fixture.deal(2)).unwrap();
    assert_eq!(aggregator.get_stake(), 3);
    aggregator.add(&fixture.deal(3)).unwrap();
    let verified = aggregator.finish(&mut fixture.randomness).unwrap();
    assert_eq!(verified.get_transcript().get_dealers(), [0, 1, 2, 3]);
    fixture.verify(verified.get_transcript()).unwrap();
    fixture.sign(&verified, b"message");
}

#[test]
fn invalid_partial_sum_blames_only_its_sender_and_the_displaced_sum_is_used() {
    let mut fixture = Fixture::new(&[1; 7]);
    let mut aggregator = Aggregator::new(&fixture.session);
    let larger_sum = sum_dealings(&mut fixture, &[0, 1, 2, 3, 4]);
    aggregator.add_partial_sum(5, &sum_dealings(&mut fixture, &[0, 1, 2, 3])).unwrap();
    aggregator.add_partial_sum(6, &corrupt_partial_sum(&larger_sum)).unwrap();
    let error = aggregator.finish(&mut fixture.randomness).unwrap_err();
    assert_eq!(error, CryptoError::InvalidDealings { dealers: vec![6] });
    assert!(aggregator.add_partial_sum(6, &larger_sum).is_err());
    let verified = aggregator.finish(&mut fixture.randomness).unwrap();
    assert_eq!(verified.get_transcript().get_dealers(), [0, 1, 2, 3]);
}

#[test]
fn mutated_partial_sum_never_blames_a_dealer_or_gives_an_invalid_transcript() {
    let mut fixture = Fixture::new(&[1; 3]);
    let bytes = borsh::to_vec(&sum_dealings(&mut fixture, &[0, 1])).unwrap();
    for sum in mutate(&bytes).iter().filter_map(|bytes| borsh::from_slice(bytes).ok()) {
        let mut aggregator = Aggregator::new(&fixture.session);
        let result = aggregator.add_partial_sum(2, &sum);
        let error = result.and_then(|()| aggregator.finish(&mut fixture.randomness)).unwrap_err();
        assert_eq!(error, CryptoError::InvalidDealings { dealers: vec![2] });
    }
}
