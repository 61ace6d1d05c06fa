# Index backups were deferred without a log line

**Symptom.** A model found in the code that no index backup is written below 1 GiB of free space, and that nothing says so, although the docs promise a log line.

**Cause.** Only a failed write was logged. The scrubber does write the backups once there is space, as `backups_leave_free_space_for_the_log` shows.

**Fix.** Each deferred backup is logged as a warning.

**Test.** `a_deferred_backup_is_logged`.
