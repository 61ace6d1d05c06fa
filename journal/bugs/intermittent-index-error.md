# An intermittent read error of an index stopped the node

**Symptom.** A model tester made 8% of the reads of one index fail. The node exited in 11 of 36 starts. The [backups of the indexes](lost-index-with-damaged-group.md) had caused it.

**Cause.** The repair kept an index that it could read once, and a query returned a second error of the same segment as fatal.

**Fix.** After a read error, a new file replaces the index. If the error recurs in the same query, the segment is a gap until the next retry.

**Test.** `intermittent_read_errors_of_an_index_are_not_fatal_and_lose_no_entry` in `crates/storage/tests/storage/index_backups.rs`.
