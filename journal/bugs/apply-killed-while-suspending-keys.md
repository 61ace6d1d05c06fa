# An `apply` that was killed while it suspended the keys could not be repeated

**Symptom.** A model killed `recover apply` of a lossy plan after increasing delays, on seven processes. One run of about 150 kills passed. In the next, a repetition
failed with `no report matches this node's present state`.

**Cause.** Suspending the keys writes them to `journal/recovery`, and then removes them from the safety record. After a kill in between, `restore_keys` added them to a record that
still had them, so the state differed from the report by a duplicate key. A start with `--restored` had the same window, but no comparison with an earlier report.

**Fix.** `restore_keys` changes only a record that covers no key. `restore_keys_undoes_repeated_suspensions_of_any_record` now includes that crash.

**Check.** Random delays hit the window by chance. With `strace -e inject=CALL:signal=KILL:when=N`, `apply` was then killed at each of its 27 `fsync`, 10 `fdatasync`, 15 `pwrite64`, 4 `rename`
and 4 `unlink` calls, each time on a fresh copy, and every repetition succeeded.
