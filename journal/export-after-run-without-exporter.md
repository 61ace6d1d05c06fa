# An export is called lossless after a run without the exporting node

**Symptom.** The model that worked on [a related bug](export-from-outdated-reports.md) found this remaining case. If the chain ran without
the exporting node after all reports were written, `export` prints `is_lossless: true` although it lacks the transfers of that run.

**Cause.** That run leaves no trace in the reports or on the exporting node's disk, and a report does not prevent a start.

**State.** The bug is open.

**Test.** `an_export_is_not_lossless_after_a_run_without_the_exporting_node` in `crates/cli/tests/api/recovery.rs` asserts the right
behavior, and is marked `should_panic`.
