//! The CPU time of each operation on the hosts of the reference run. `journal/decisions/cost-model.md` has the
//! source of each value.

use std::time::Duration;

use handoff_crypto::VerificationWork;

/// A thread wakes up with cold caches, and polls its actor.
const STEP: Duration = Duration::from_micros(25);
const INPUT: Duration = Duration::from_micros(5);
/// One Miller loop, with half of a final exponentiation.
const PAIRING: Duration = Duration::from_micros(450);
const BATCHED_SIGNATURE: Duration = Duration::from_micros(5);
const CURVE_ADDITION: Duration = Duration::from_nanos(500);
/// Encryption and copies, at each end of a connection.
const MESSAGE_BYTE: Duration = Duration::from_nanos(8);
/// Decoding, execution and the log's hashes.
const LOG_ENTRY: Duration = Duration::from_micros(5);
pub const SYNC: Duration = Duration::from_micros(400);

fn multiply_cost(cost: Duration, count: impl TryInto<u32>) -> Duration {
    cost * count.try_into().unwrap_or(u32::MAX)
}

pub fn compute_step_cost(input_count: usize) -> Duration {
    STEP + multiply_cost(INPUT, input_count)
}

pub fn compute_cryptography_cost(work: VerificationWork) -> Duration {
    multiply_cost(PAIRING, work.pairing_count)
        + multiply_cost(BATCHED_SIGNATURE, work.signature_count)
        + multiply_cost(CURVE_ADDITION, work.addition_count)
}

pub fn compute_byte_cost(byte_count: usize) -> Duration {
    multiply_cost(MESSAGE_BYTE, byte_count)
}

pub fn compute_execution_cost(entry_count: usize) -> Duration {
    multiply_cost(LOG_ENTRY, entry_count)
}
