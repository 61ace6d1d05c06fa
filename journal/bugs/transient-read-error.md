# A transient read error discarded history

**Symptom.** A model tester made an archive's reads fail for 4 s. After a restart on the healthy disk, no node served 216,453
acknowledged entries.

**Cause.** The [first fix for unreadable sectors](unreadable-sector.md) deleted an unreadable index, and renamed an entries
file that it could not scan. Nothing read that file again. A group that had failed to read also stayed damaged until a
restart.

**Fix.** Both files stay. After a read error, only a complete scan replaces an index. Otherwise the segment is a gap, and is
read again at each start, every 60 scrubber steps, and before backfill writes there. The scrubber reads damaged groups again
too. Since a file can now return after its positions were stored again, a start keeps the union of two overlapping segments.

**Cost.** A sector that stays unreadable is read once a minute until backfill replaces it. A recovery with a loss fails while
the end of the history is unreadable.

**Tests.** `transient_read_errors_of_a_running_node_lose_no_entry`, `transient_read_errors_at_a_start_lose_no_entry`,
`a_transient_read_error_of_an_index_keeps_the_entries_after_a_corrupt_group` and
`discarding_entries_fails_while_they_are_unreadable`.
