# `verify` exited with 0 for a rejected application transaction

**Found by** a model tester. A conditional write exited with 5, and `verify` of its receipt with 0. The printed `outcome` was right.

**Cause.** `verify` tested only `reason`, which an application's rejection lacks. `submit` had its own, complete copy of the rule.

**Fix.** Both call `describe_rejection`. The only other readers of `reason` are in `pay`, which assumes the ledger.

**Test.** `a_chain_of_the_store_is_checked_exported_and_recovered` verifies a successful and a rejected write.
