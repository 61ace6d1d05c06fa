# One account grows every node's memory at no cost

**Symptom.** A model tester found this at `6d5550b`. With the default fee of 0, one account can grow every node's memory without limit by
paying new recipients.

**Cause.** Any credit creates an account, and an empty account is never removed.

**State.** The bug is open.

**Test.** `an_account_cannot_grow_the_state_at_no_cost_with_the_default_parameters` in `crates/ledger/tests/ledger/transfers.rs` asserts the
right behavior, and is marked `should_panic`.
