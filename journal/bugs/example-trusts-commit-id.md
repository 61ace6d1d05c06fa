# The manual's payment check trusted a node's commit id

**Symptom.** A model tester found this. A proxy dropped a submission and returned the commit of an earlier transfer. The TypeScript example verified that
receipt, and set `isPaid`.

**Cause.** The example compared the verified `entry.id` with `commit.id`, which is the node's word. `handoff submit` also printed the node's id as its result.

**Fix.** The example and the exchange guide compare the entry with an id that the sender computes. The commands that submit exit with 6 if a commit has another
id.

**Test.** `the_commit_of_another_transaction_leaves_the_outcome_unknown` in `crates/cli/src/transactions/submission.rs`. The tester's script runs the manual's
code block, which the repository's tests do not.

**Cost.** None.

**Limits.** An SDK's `Client` knows the genesis hash but not the chain id, so it cannot compute an id, and its commit remains a node's word. A program that
copied the old example must change one line.
