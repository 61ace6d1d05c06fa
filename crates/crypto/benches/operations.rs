//! Times each operation on one thread: `cargo bench -p handoff-crypto --all-features [-- large]`.

use std::hint::black_box;
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use handoff_crypto::*;

const CHAIN_ID: [u8; 32] = [7; 32];
const MESSAGE: &[u8] = &[1; 100];

/// Prints the least and the median time of `operation`, and returns one of its results.
fn measure<T>(name: &str, mut operation: impl FnMut() -> T) -> T {
    let (start, mut times) = (Instant::now(), Vec::new());
    while times.len() < 3 || start.elapsed() < Duration::from_millis(200) {
        let start = Instant::now();
        black_box(operation());
        times.push(start.elapsed().as_secs_f64() * 1e3);
    }
    times.sort_by(f64::total_cmp);
    println!("{name:<44} min {:>9.3} ms   median {:>9.3} ms", times[0], times[times.len() / 2]);
    operation()
}

fn measure_certificates(randomness: &mut Randomness) -> Result<(), CryptoError> {
    let keys: Vec<_> =
        (0..150).map(|_| ConsensusSecretKey::from_seed(&randomness.sample_bytes())).collect();
    let table = ConsensusKeyTable::new(keys.iter().map(ConsensusSecretKey::get_public_key));
    let signers: Vec<usize> = (0..150).filter(|index| index % 3 != 0 || *index == 0).collect();
    let votes: Vec<_> = signers.iter().map(|&index| keys[index].sign(MESSAGE)).collect();
    measure("sign a vote", || keys[0].sign(&randomness.sample_bytes::<32>()));
    measure("sign a hashed vote", || keys[0].sign(MESSAGE));
    let certificate = measure("aggregate 101 votes", || aggregate_signatures(&votes))?;
    measure("verify one hashed vote", || table.verify(&[0], MESSAGE, &votes[0]))?;
    measure("verify a hashed certificate, 101 of 150", || {
        table.verify(&signers, MESSAGE, &certificate)
    })
}

/// Each search finds one invalid dealing, and the next invalid dealing replaces it.
#[cfg(feature = "adversary")]
fn measure_invalid_dealers(
    session: &DkgSession,
    keys: &[SigningKey],
    randomness: &mut Randomness,
) -> Result<(), CryptoError> {
    let mut aggregator = Aggregator::new(session);
    let deal_invalid = |index: usize| {
        adversary::deal_invalid(
            session,
            index,
            &keys[index],
            adversary::DealingFault::WrongShare,
            randomness,
        )
    };
    let invalid_dealings: Vec<_> = (keys.len() - 10..keys.len()).map(deal_invalid).collect();
    for (index, key) in keys.iter().enumerate() {
        if !aggregator.has_required_stake() {
            aggregator.add(&session.deal(index, key, randomness))?;
        }
    }
    measure("find 10 invalid dealers, one by one", || {
        let mut aggregator = aggregator.clone();
        for dealing in &invalid_dealings {
            aggregator.add(dealing)?;
            assert!(aggregator.finish(randomness).is_err());
        }
        Ok(())
    })
}

fn measure_dkg(
    stakes: &[u64],
    total_weight: Option<usize>,
    randomness: &mut Randomness,
) -> Result<(), CryptoError> {
    let seeds: Vec<[u8; 32]> = stakes.iter().map(|_| randomness.sample_bytes()).collect();
    let signing_keys: Vec<_> = seeds.iter().map(SigningKey::from_seed).collect();
    let decryption_keys: Vec<_> = seeds.iter().map(DecryptionKey::from_seed).collect();
    let least = measure("compute weights", || Weights::compute(stakes));
    let weights =
        total_weight.map_or(Ok(least), |total| Weights::compute_with_total(stakes, total))?;
    println!("W = {}, t = {}", weights.get_total(), weights.get_threshold());
    let dealers =
        signing_keys.iter().map(SigningKey::get_public_key).zip(stakes.iter().copied()).collect();
    let recipients = decryption_keys.iter().map(DecryptionKey::get_public_key).collect();
    let session =
        DkgSession::with_weights(&CHAIN_ID, 1, Hash::default(), dealers, recipients, weights);

    let dealing = measure("deal", || session.deal(0, &signing_keys[0], randomness));
    measure("add one dealing", || Aggregator::new(&session).add(&dealing))?;
    let mut aggregator = Aggregator::new(&session);
    for (index, key) in signing_keys.iter().enumerate() {
        if !aggregator.has_required_stake() {
            aggregator.add(&session.deal(index, key, randomness))?;
        }
    }
    #[cfg(feature = "adversary")]
    measure_invalid_dealers(&session, &signing_keys, randomness)?;
    let verified = measure("sum and verify the dealings", || aggregator.finish(randomness))?;
    measure("verify the transcript", || {
        session.verify_transcript(verified.get_transcript(), randomness)
    })?;
    let shares = measure("decrypt the first member's shares", || {
        verified.decrypt_shares(0, &decryption_keys[0])
    })?;
    measure("sign with the first member's shares", || shares.sign(MESSAGE, randomness));

    let mut partials = Vec::new();
    for (index, key) in decryption_keys.iter().enumerate() {
        partials.push(verified.decrypt_shares(index, key)?.sign(MESSAGE, randomness));
    }
    let partials: Vec<_> = partials.iter().enumerate().collect();
    measure("verify the first partial signature", || {
        verified.verify_partial(0, MESSAGE, partials[0].1)
    })?;
    let signature = &measure("combine", || verified.combine(MESSAGE, &partials))?;
    let group_key = &verified.get_group_key();
    measure("verify a threshold signature", || {
        verify_threshold_signature(&CHAIN_ID, 1, group_key, MESSAGE, signature)
    })?;
    let item = ThresholdBatchItem { epoch: 1, group_key, message: MESSAGE, signature };
    let (item_count, thread_count) = if stakes.len() > 150 { (4380, 8) } else { (100, 1) };
    let threads = NonZeroUsize::new(thread_count).expect("the count is positive");
    measure(&format!("verify {item_count} signatures, {thread_count} thread(s)"), || {
        verify_threshold_signatures(&CHAIN_ID, &vec![item; item_count], threads, randomness)
    })?;
    Ok(())
}

fn main() -> Result<(), CryptoError> {
    let mut randomness = Randomness::from_seed(1);
    measure_certificates(&mut randomness)?;
    println!("\n150 equal stakes");
    measure_dkg(&[1; 150], Some(270), &mut randomness)?;
    println!("\n150 stakes, Zipf exponent 1");
    measure_dkg(
        &(1..=150).map(|rank| 1_000_000_000 / rank).collect::<Vec<_>>(),
        None,
        &mut randomness,
    )?;
    if std::env::args().any(|argument| argument == "large") {
        println!("\n1,000 equal stakes");
        measure_dkg(&[1; 1000], Some(2000), &mut randomness)?;
    }
    Ok(())
}
