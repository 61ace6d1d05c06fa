# `recover apply` removed a conflict's record and kept its entries

**Symptom.** A model tester stopped an observer with a conflict that backfill had found, and let it take part in a recovery. It then served the other fork's transfer as the chain's, and the plan counted that entry as held.

**Cause.** `discard_log_for_plan` assumed that a conflicting entry is above the executed log. After a snapshot, it can be anywhere below.

**Fix.** After a conflict, a report counts only the entries that continue to the executed log, without a gap or a differing frontier. `apply` stores all others as unproven before it removes the record,
and the next start releases those that the handoffs prove. Parsing the record's positions was the alternative, but a damaged record has none, and a differing peak does not say where the fork began.

Reading that function showed a second bug. It removed every entry above the executed log, which is the whole log if the snapshot is damaged too. It now keeps the entries up to the last of the plan's handoffs
whose root the history has.

**Cost.** A report after a conflict compares the frontiers of all adjacent segments. The node stops again if a page contradicts the withheld entries.

**Tests.** `a_plan_after_a_conflict_withholds_the_entries_that_do_not_lead_to_the_executed_log` and
`a_recovery_after_a_conflict_keeps_the_signed_entries_of_a_node_without_a_state`.
