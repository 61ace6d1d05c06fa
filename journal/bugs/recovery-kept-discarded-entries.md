# A recovery with a loss kept the entries that it discarded

**Symptom.** A model tester restored five nodes from backups and applied a plan with `--accept-loss`. One node then served
discarded entries, and answered `expired` for transfers that were acknowledged after the recovery.

**Cause.** The history can be ahead of the journal's last commit record. The plan took its `log_size` from the journals,
`recover apply` left the history alone, and an append skipped every position that the history held.

**Fix.** A plan with a loss truncates the history and the account index at its `log_size`. A node withholds stored entries
beyond its replayed state until it has executed them again, and every append compares the entries that it skips.

**Cost.** A start reads and hashes the entries that it replays.

**Tests.** `a_plan_with_a_loss_removes_the_entries_that_it_discards`,
`a_discarded_suffix_is_replaced_everywhere_despite_a_crash_at_any_operation` and
`withheld_entries_are_served_only_after_they_are_compared`.
