# A partial participation record was served as complete

A model tester found this. After a crash within 10 s of a handoff, the ended epoch had `has_all_blocks` with 9 of 106 blocks.

**Cause.** Only the next commit compared the record with the head. Also, the limit on unwritten records dropped the one that had to replace
a partial file.

**Fix.** Every status of the replica marks a record that ends below the head as incomplete, and the limit keeps the first record. The lost
counts are not rebuilt.

**Test.** `a_record_that_a_crash_truncated_is_incomplete_before_the_next_commit` shows the first case.
