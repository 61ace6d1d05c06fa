# `verify` rejected an ancestor's trusted hash

**Symptom.** A model tester saw `verify --state --trusted-hash` exit with 7 for a hash that `verify-balance` accepts.

**Cause.** `verify` did not read the state's history.

**Fix.** A hash that precedes a handoff of that history is accepted, and renews nothing.

**Test.** `verify_accepts_the_trusted_hash_of_an_ancestor_of_its_state` in `crates/cli/tests/api/stored_receipts.rs`.
