# A replaced owner that had joined again kept its vote after the upgrade

**Symptom.** A model's test of the migration from 0.4.0 showed it. A validator changed its owner and keys, and the old account joined with
another validator. After the upgrade, the old key voted for the first one.

**Cause.** The migration took every account in the pending set for an unchanged owner.

**Fix.** An unchanged owner's pending and unbonded stake sum to at least its stake in the set, so a smaller sum now shows a change. With an
equal or larger sum, the migration still cannot tell it from a key rotation.

**Test.** `migration_ends_the_vote_of_a_replaced_owner_that_has_joined_again` in `crates/ledger/tests/ledger/revision_4.rs`.
`migration_ends_the_vote_of_a_replaced_owner_that_has_unbonded_as_much_as_its_stake` is the expected failure.
