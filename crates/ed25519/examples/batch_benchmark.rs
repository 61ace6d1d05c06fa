//! Prints the median thread CPU microseconds per signature at several batch sizes, for senders
//! drawn from a Zipf(1.0) distribution over 100,000 keys and 32-byte messages. Each batch is new,
//! so the cache of the keys' roots has the hit rate of that distribution.
//!
//! `cargo run --release -p handoff-ed25519 --example batch_benchmark [MODE...]`
//!
//! | Mode | Measures |
//! |---|---|
//! | `batch` | `verify_batch` |
//! | `cold` | `verify_batch`, after overwriting 64 MiB to evict the data caches |
//! | `distinct` | `verify_batch`, with senders that never repeat |
//! | `ifma`, `avx2`, `portable` | That backend, if the CPU supports it |
//! | `single` | `verify` on each item |

use std::hint::black_box;
use std::process::ExitCode;

use chacha20::ChaCha20Rng;
use chacha20::rand_core::{Rng, SeedableRng};
use handoff_ed25519::{Backend, Item, SigningKey, verify, verify_batch};
use rustix::time::{ClockId, clock_gettime};

const BATCH_SIZES: [usize; 10] = [1, 8, 32, 100, 128, 250, 500, 1024, 4096, 8192];
const MODES: [&str; 7] = ["batch", "cold", "distinct", "ifma", "avx2", "portable", "single"];
const SENDER_COUNT: u32 = 100_000;
/// The signatures that are verified before the first measurement.
const WARM_UP_COUNT: usize = 600_000;
const MAX_SIGNATURE_COUNT: usize = 3 * 8192;
const MAX_SAMPLE_COUNT: usize = 101;

fn main() -> ExitCode {
    let mut modes: Vec<String> = std::env::args().skip(1).collect();
    if modes.is_empty() {
        modes = MODES.map(String::from).into();
    }
    if let Some(mode) = modes.iter().find(|mode| !MODES.contains(&mode.as_str())) {
        eprintln!("unknown mode {mode:?}: expected one of {MODES:?}");
        return ExitCode::FAILURE;
    }
    let mut rng = ChaCha20Rng::seed_from_u64(std::process::id().into());
    let cumulative_weights = Vec::from_iter((1..=SENDER_COUNT).scan(0.0, |total, rank| {
        *total += 1.0 / f64::from(rank);
        Some(*total)
    }));
    let transfers = sign_transfers(WARM_UP_COUNT, Some(&cumulative_weights), &mut rng);
    assert!(list_items(&transfers).chunks(1024).all(|batch| verify_batch(batch, &[1; 32])));
    println!("{:10}{}", "batch size", BATCH_SIZES.map(|size| format!("{size:8}")).concat());
    for mode in modes {
        if get_backend(&mode).is_some_and(|backend| backend.verify_batch(&[], &[0; 32]).is_none()) {
            println!("{mode:10} is not supported by this CPU");
            continue;
        }
        let weights = (mode != "distinct").then_some(&cumulative_weights[..]);
        let medians_us = BATCH_SIZES.map(|size| {
            let count = MAX_SIGNATURE_COUNT.min(size * MAX_SAMPLE_COUNT);
            let transfers = sign_transfers(count, weights, &mut rng);
            measure_median_us(&mode, &list_items(&transfers), size, &mut rng)
        });
        println!("{mode:10}{}", medians_us.map(|median| format!("{median:8.2}")).concat());
    }
    ExitCode::SUCCESS
}

fn get_backend(mode: &str) -> Option<Backend> {
    Backend::ALL.into_iter().find(|backend| format!("{backend:?}").eq_ignore_ascii_case(mode))
}

fn get_thread_cpu_time_us() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

fn generate_bytes(rng: &mut ChaCha20Rng) -> [u8; 32] {
    let mut bytes = [0; 32];
    rng.fill_bytes(&mut bytes);
    bytes
}

/// A public key, a message and a signature.
type Transfer = ([u8; 32], [u8; 32], [u8; 64]);

fn list_items(transfers: &[Transfer]) -> Vec<Item<'_>> {
    let items = transfers.iter();
    items.map(|(public_key, message, signature)| Item { public_key, message, signature }).collect()
}

/// Without `cumulative_weights`, each transfer has a new sender.
fn sign_transfers(
    count: usize,
    cumulative_weights: Option<&[f64]>,
    rng: &mut ChaCha20Rng,
) -> Vec<Transfer> {
    let sign_transfer = |_| {
        let sample = rng.next_u64();
        let sender = cumulative_weights.map_or(sample, |weights| {
            let target = weights[weights.len() - 1] * sample as f64 / u64::MAX as f64;
            weights.partition_point(|&weight| weight < target) as u64
        });
        let key = SigningKey::from_seed(&generate_bytes(&mut ChaCha20Rng::seed_from_u64(sender)));
        let message = generate_bytes(rng);
        (key.get_public_key(), message, key.sign(&message))
    };
    (0..count).map(sign_transfer).collect()
}

fn measure_median_us(mode: &str, items: &[Item], batch_size: usize, rng: &mut ChaCha20Rng) -> f64 {
    let mut eviction_buffer = vec![0u64; if mode == "cold" { 8 << 20 } else { 0 }];
    let backend = get_backend(mode);
    let mut samples_us = Vec::new();
    for batch in items.chunks_exact(batch_size) {
        let seed = generate_bytes(rng);
        black_box(&mut eviction_buffer).iter_mut().for_each(|word| *word += 1);
        let start_us = get_thread_cpu_time_us();
        let is_valid = match backend {
            Some(backend) => backend.verify_batch(batch, &seed) == Some(true),
            None if mode == "single" => {
                batch.iter().all(|item| verify(item.public_key, item.message, item.signature))
            }
            None => verify_batch(batch, &seed),
        };
        samples_us.push((get_thread_cpu_time_us() - start_us) / batch_size as f64);
        assert!(is_valid, "mode {mode} rejected a valid batch of {batch_size} signatures");
    }
    samples_us.sort_by(f64::total_cmp);
    samples_us[samples_us.len() / 2]
}
