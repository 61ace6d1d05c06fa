//! Times the verification of a year of handoffs, each from a real DKG of four validators.
//!
//! `cargo run --release -p handoff-verifier --example year_benchmark`

use std::num::NonZeroUsize;
use std::time::Instant;

use handoff_ledger::testing::{START_TIME_MS, TestChain, build_parameters};
use handoff_types::{Parameters, decode, encode};
use handoff_verifier::{TrustedState, VerifyError};

const HANDOFF_COUNT: u64 = 4380;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let trusting_period_ms = (HANDOFF_COUNT + 10) * build_parameters().epoch_duration_ms;
    let unbonding_period_ms = 2 * trusting_period_ms;
    let parameters = Parameters { trusting_period_ms, unbonding_period_ms, ..build_parameters() };
    let mut chain = TestChain::new(4, parameters);
    let mut encodings = Vec::new();
    for _ in 0..HANDOFF_COUNT {
        chain.finish_epoch();
        encodings.extend(chain.ledger.get_view().summary.handoff.as_ref().map(encode));
    }
    let genesis_state = TrustedState::from_genesis(&chain.genesis)?;
    assert!(chain.time_ms < START_TIME_MS + trusting_period_ms);
    println!("{HANDOFF_COUNT} handoffs of {} bytes", encodings[0].len());
    for _ in 0..3 {
        for (batch_size, thread_count) in [(1, 1), (encodings.len(), 1), (encodings.len(), 8)] {
            let started_at = Instant::now();
            let handoffs: Vec<_> =
                encodings.iter().map(|bytes| decode(bytes)).collect::<Result<_, _>>()?;
            let thread_count = NonZeroUsize::try_from(thread_count)?;
            let verify_batch = |state: TrustedState, batch| -> Result<_, VerifyError> {
                state.verify_handoffs(batch, chain.time_ms, thread_count)
            };
            let state =
                handoffs.chunks(batch_size).try_fold(genesis_state.clone(), verify_batch)?;
            let duration = started_at.elapsed();
            assert_eq!(state.get_latest().group_key, chain.ledger.get_view().summary.group_key);
            println!("batches of {batch_size} on {thread_count} threads: {duration:.2?}");
        }
    }
    Ok(())
}
