//! Counts the verification work of the calling thread. Unlike a time, a count is deterministic, so
//! tests can bound the work that a peer causes.

use std::cell::Cell;
use std::ops::{Add, Sub};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct VerificationWork {
    /// Ed25519 signatures, alone or in a batch. One that is checked again counts again.
    pub signature_count: u64,
    /// Miller loops. The check of one BLS signature has two.
    pub pairing_count: u64,
    /// An estimate of all other curve arithmetic, including signing, in additions of two G1 points.
    pub addition_count: u64,
}

const NO_WORK: VerificationWork =
    VerificationWork { signature_count: 0, pairing_count: 0, addition_count: 0 };

/// Each value is the approximate cost of the portable code for one G1 point, in additions.
#[derive(Clone, Copy)]
pub(crate) enum CurveOperation {
    Addition = 1,
    Decompression = 30,
    /// One term of a multi-scalar multiplication.
    Combination = 50,
    /// One signing, or the fixed cost of one verification or batch.
    Ed25519 = 70,
    Hash = 100,
    Multiplication = 220,
}

thread_local! {
    static WORK: Cell<VerificationWork> =
        const { Cell::new(NO_WORK) };
}

impl Add for VerificationWork {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            signature_count: self.signature_count + other.signature_count,
            pairing_count: self.pairing_count + other.pairing_count,
            addition_count: self.addition_count + other.addition_count,
        }
    }
}

impl Sub for VerificationWork {
    type Output = Self;

    /// Saturates at zero.
    fn sub(self, other: Self) -> Self {
        Self {
            signature_count: self.signature_count.saturating_sub(other.signature_count),
            pairing_count: self.pairing_count.saturating_sub(other.pairing_count),
            addition_count: self.addition_count.saturating_sub(other.addition_count),
        }
    }
}

/// Returns the result of `operation`, and the work that it did on this thread.
pub fn measure_verification_work<T>(operation: impl FnOnce() -> T) -> (T, VerificationWork) {
    let initial_work = WORK.get();
    let result = operation();
    (result, WORK.get() - initial_work)
}

/// Returns all the work of this thread so far.
pub fn get_thread_work() -> VerificationWork {
    WORK.get()
}

pub(crate) fn record_work(work: VerificationWork) {
    WORK.set(WORK.get() + work);
}

pub(crate) fn record_signatures(count: usize) {
    record_work(VerificationWork { signature_count: count as u64, ..NO_WORK });
}

pub(crate) fn record_pairings(count: usize) {
    record_work(VerificationWork { pairing_count: count as u64, ..NO_WORK });
}

pub(crate) fn record_operations(operation: CurveOperation, count: usize) {
    record_work(VerificationWork { addition_count: operation as u64 * count as u64, ..NO_WORK });
}
