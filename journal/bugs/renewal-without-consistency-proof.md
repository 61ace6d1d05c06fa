# The relayer renewed trust with an unproven checkpoint

A model suspected this from the code, and a test confirmed it. A node of a fork withheld its consistency proof. The relayer logged the
failure, but still stored that node's checkpoint in the contract, because renewals ignored the comparison.

A renewal now needs a completed comparison with the contract's checkpoint. `pruned` still counts, or a contract whose nodes all prune would
expire. A node that has lost the needed entry cannot renew the trust.

The test is "a checkpoint without its consistency proof renews no trust" in `contracts/test/relayer-restore.e2e.ts`.
