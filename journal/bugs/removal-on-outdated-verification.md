# `wait --disk-removable` missed damage since an archive's last verification

**Symptom.** A model found this by reading the code. The command passed on a verification of any age.

**Cause.** Nothing waited for the repeated verification. On a growing log, that repetition also followed the end and never returned to the start.

**Fix.** Each repetition ends at a fixed position, and the status counts them. The command waits for one that began after it.

**Cost.** If the removal depends on archives, the command takes one to two repetitions longer.

**Tests.** `the_repetition_returns_to_the_start_of_a_growing_log` and `a_removal_waits_for_a_whole_new_audit_pass`.
