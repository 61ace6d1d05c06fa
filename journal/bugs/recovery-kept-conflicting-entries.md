# A recovery kept the conflicting entries

**Symptom.** A model tester stopped two of four validators with a conflicting log, and followed the runbook. Both stopped
with the same conflict after each recovery.

**Cause.** The history was truncated at the plan's log size. Other validators had executed the new entry, so that size
included the conflicting position.

**Fix.** A node with a recorded conflict truncates its history at the size that it has executed itself.

**Cost.** That node fetches the entries up to the plan's size again.

**Tests.** `a_recovery_after_a_conflict_removes_the_entries_that_the_node_has_not_executed`.
