# A chain that was relaunched from an export with its old keys never started

A model tester found this. After the runbook's steps, every node of the new chain waited for a nonce at height 0.

**Cause.** Only `keys generate` creates a first safety record, and the runbook did not ask for new node keys.

**Fix.** The runbook has that step. No command creates a first record for existing keys, because it would also let a validator that has
lost its disk vote twice.

**Test.** The tester's script reads the runbook and follows it.
[The remaining case](ceremony-accepts-old-keys.md) has a test.
