# A plan counted entries as kept that their only node withheld

**Symptom.** A model tester restored an archive whose backup was older than the validators' retention. The plan listed only the gap as lost, and the archive withheld the 200 entries before it permanently.

**Cause.** The plan counted a report's unproven positions as held, whether or not anything could prove them. A report also counted the entries that an earlier plan had left unproven. The node accepted
only a closed gap as a proof, and its status did not mention the entries.

**Fix.** Handoffs, subtree roots and the peaks of a later frontier now prove entries before a gap, which leaves at most 65,535. [No hash can prove those](../decisions/unproven-ranges.md#what-cannot-be-proved).
The plan lists unproven positions as a possible loss unless some node can serve the entry after them, a report omits what its node withholds, and the warning of the gap names the withheld positions.

**Cost.** The plan lists the whole unproven range, although subtree roots may later prove a part.

**Tests.** `unproven_entries_are_a_possible_loss_unless_a_node_serves_the_next_entry`, `a_plan_from_the_executed_log_proves_only_the_range_that_ends_it`,
`the_peaks_of_a_later_frontier_prove_the_entries_below_them` and `the_roots_of_subtrees_prove_their_entries_or_show_a_conflict`.
