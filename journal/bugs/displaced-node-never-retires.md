# A displaced node never retired

**Symptom.** A model tester let an absent joiner name the smallest member's address and displace it. That node claimed the joiner's account and never retired.

**Cause.** The [fix that identifies a node's validator by its address](retired-after-owner-and-key-change.md) kept that address when one transaction both displaced the
validator and copied it.

**Fix.** The address stands in for a change of both the owner and the keys. So it now matches only a validator whose owner has changed, which the ledger's owner locks
show. A joiner that also changes its owner before the node has seen the join still matches, as does any member under another application.

**Test.** `a_displaced_validator_retires_although_the_absent_joiner_names_its_address` in `crates/cli/tests/api/health.rs`.
