# A completed `recover apply` could not be repeated

A model tester let `apply` fail while it printed its result. A second run said that no report matches. The runbook then advised leaving the node out,
which stalled the recovery, because only that node had the plan's state.

`apply` selected its report by a nonce that it deletes last. It now selects the report by the node's keys, and succeeds without a change if the
journal already has the plan's record. The runbook no longer leaves out a node whose report is in the plan.

`apply_can_be_repeated_also_on_a_copied_directory` shows it.
