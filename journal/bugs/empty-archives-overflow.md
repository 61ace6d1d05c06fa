# A node with `archives = []` aborted once a validator had pruned more than it

A model tester ran an observer with that documented value. It aborted within 2 s of a validator's pruning, and after each restart.

**Cause.** Without any holder, every position counts as confirmed, which the code states as `u64::MAX`. The audit's cursors took that value, and the next query added its length.

**Fix.** The cursors never pass the log's size. A saturating addition would have covered the two sums that exist, and not the next one.

**Test.** `a_node_without_archives_retains_more_than_the_validators`.
