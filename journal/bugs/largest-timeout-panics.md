# The largest client timeout panicked

**Symptom.** A model tester suspected that a submission panics after `Client::with_timeout(Duration::MAX)`. It did.

**Cause.** The deadline overflowed `Instant`.

**Fix.** The timeout is limited to 2^32 - 1 s.

**Test.** `the_largest_timeout_does_not_overflow_the_deadline` in `crates/client/tests/failover.rs`.
