# After the upgrade from 0.4.0, a replaced owner key kept its vote

## How it showed

A model tester found it at `6d5550b`. On 0.4.0, a validator changed its owner and its node keys in the epoch of
the upgrade. The old key then voted, and the new one got `not_validator`.

## Cause

Release 0.4.0 did not record changes of owners, and the migration recognized them only by the identity key.

## Fix

A member whose account has left the pending set without unbonding its stake has changed its owner, and each new owner has a lock. The
migration pairs them if there is only one possibility. Otherwise no key votes for that member until the change
takes effect. Equal stakes are too common to identify anyone.

The first fix also paired them by a unique address. A model tester showed that a joiner can copy the address and get the validator's vote. The
same happened if the new owner had left and joined again, which removed its lock. Neither gives a vote now. The cost is that two such
replacements in one epoch leave both validators without a vote until the handoff.

The first block of revision 4 runs this step also on a chain that `6d5550b` has migrated.

No migration can decide the remaining cases, because 0.4.0 has one state for histories with different owners:

| First history | Second history | Result |
| --- | --- | --- |
| A member passes to key A, and a joiner to key B | The member passes to B, and the joiner to A | Neither key votes |
| A member passes to A. Its old account joins again with the same stake, and leaves | The member leaves. A joiner passes to A | The old key votes |

Ending the old key's vote in the second row would also take the vote of every honest leaver, which can prevent the drop that ends a late handoff. Only the log
tells the histories apart, and a node that has pruned it or started from a snapshot must compute the same state.

## Test

`owner_key_that_release_0_4_0_replaced_with_the_node_keys_loses_its_vote` in `crates/ledger/tests/ledger/revision_4.rs` shows the bug under
revision 3 of the rules, and the fix under revision 4. The tests named `migration_*` cover the joiners. The undecided cases are a
[precondition of the upgrade](../decisions/upgrade-check.md). `release_0_4_0_has_one_state_for_histories_with_different_owners` compares the encoded states of both rows.
