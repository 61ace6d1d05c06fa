# An export is called lossless after a run without the exporting node

**Symptom.** The model that worked on [a related bug](export-from-outdated-reports.md) found this remaining case. If the chain ran without
the exporting node after all reports were written, `export` prints `is_lossless: true` although it lacks the transfers of that run.

**Cause.** That run leaves no trace in the reports or on the exporting node's disk, and a report does not prevent a start.

**State.** [Sealed exports](../decisions/sealed-exports.md) fixed it. In 0.5.0 it was open for a run within an hour of the reports: `export` refused older intact reports, and those of earlier releases,
which have no time (`an_export_refuses_an_expired_report`). So operators had an hour to collect them.

No check in `export` can close the rest: its inputs are the same bytes whether or not the other nodes ran, and it must call the export lossless
if they did not. Only a report that disables its node would prove it. With a way to withdraw that report, the same sequence is possible
again. Without one, a rehearsal of the documented procedure would end the chain.

A second model checked this argument. A challenge from the exporting node only moves the reports, and the other nodes can run after their answers, or after the export itself.
Never printing `true` would withdraw the documented result for current reports, which `reports_of_half_the_stake_prove_that_an_export_is_lossless` requires.

A third model examined a lease, without building it: a node would refuse to start for the hour in which `export` accepts its report. The same reports serve `recover apply`,
so every recovery would wait for that hour, or `apply` would end the lease and allow the same sequence. A separate kind of report for exports avoids that, and would
close this case under correct clocks. It was rejected because `export` would then have to refuse the reports of the released procedure.

**Test.** `an_export_is_not_lossless_after_a_run_without_the_exporting_node` in `crates/cli/tests/api/recovery/exports.rs` asserts the right
behavior.
