# An archive confirmed entries that it withheld

**Symptom.** In a model tester's run, four validators pruned the last readable copies of entries, without a warning, because their archive confirmed them. It responded to reads with `history_unavailable`.

**Cause.** `list_present` included unproven entries. Of its callers, only the stores' publisher subtracted them. Confirmations and reports even counted them as verified, since the verification takes a refused read for a known gap.

**Fix.** `list_present` lists only what a read returns, which also corrects reports, the account index and the pages before a gap. A node with unproven entries does not count toward the removal of a leaver's disk.

**Cost.** Pruning is suspended while the archive withholds the entries that are due.

**Tests.** `an_archive_confirms_no_unproven_entry`, and each test in `crates/storage/tests/storage/unproven.rs` that compares `list_present` with reads.
