# A damaged snapshot hid the entries before a gap, although no recovery could have discarded them

**Symptom.** A model tester reviewed [the unproven ranges](../decisions/unproven-ranges.md), and found this regression. On a chain that 0.5.0 had created, an observer lost its snapshot while its peers pruned past
its log. It then withheld its entries since the last handoff permanently.

**Cause.** The executor took the protocol version from the node's state, which was that of genesis. Likewise, any generation above 0 counted as one that the node may have missed.

**Fix.** The executor marks nothing if a handoff signs an entry of the last stored run, and that entry's epoch began under version 5 or later and is not before the first trusted one.

| Failed attempt | Why |
| --- | --- |
| Take the version from `journal/protocol` | The tester's script still failed. That file exists only from version 6 on |
| Accept a state of the newest generation | A node can execute an empty `Recover` block below discarded entries |
| Accept a matching root at such an epoch's start | A discarded history can share every entry before it |

**Limit.** Entries of the first such epoch that has any stay unproven until a later handoff or a page links them.

**Test.** `a_node_that_has_lost_its_state_withholds_nothing_that_no_recovery_can_have_discarded`.
