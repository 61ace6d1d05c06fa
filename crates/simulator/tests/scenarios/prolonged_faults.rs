//! Each of the campaign's prolonged faults, with several samples of its parameters.

use crate::*;

/// Runs the prolonged faults of the first `seed_count` seeds that are `remainder` modulo 64.
fn check_samples(remainder: u64, seed_count: usize) {
    for seed in (remainder..).step_by(64).take(seed_count) {
        let mut report = Report::default();
        run_prolonged_fault(seed, &mut report)
            .unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        assert!(!report.counts.is_empty(), "seed {seed} has no prolonged fault");
    }
}

#[test]
fn a_leader_that_hands_over_to_itself_is_replaced() {
    check_samples(52, 2);
}

#[test]
fn a_nonce_with_an_inverted_bit_does_not_stop_a_recovery() {
    check_samples(54, 4);
}

#[test]
fn a_late_handoff_completes_after_a_crash_loop() {
    check_samples(56, 2);
}

#[test]
fn a_pause_during_a_sync_does_not_extend_the_timeouts() {
    check_samples(60, 4);
}
