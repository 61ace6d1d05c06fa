# A failed write was reported as invalid input

**Symptom.** A model tester limited the file size. `handoff receipt` and `light-client` then exited with 3, although the manual assigns 1 to a failed disk.

**Cause.** Every `FileError` was classified as invalid input.

**Fix.** A write that fails with `ENOSPC`, `EDQUOT`, `EFBIG` or `EIO` exits with 1. A wrong path, a denied permission and a failed read still exit with 3.
A running `light-client` still exits if it cannot save its state, so that its supervisor notices.

**Test.** `a_failed_write_is_not_reported_as_invalid_input` in `crates/cli/tests/api/outcomes.rs` covers `EFBIG`. Its command exited with 3 before the fix.

**Second fix.** Another model tester injected `ENOSPC` into the creation of `data_directory`, and `keys generate` still exited with 3, because it discarded the kind of the storage error.
That command, `genesis` and the directory creation of `recover` now classify it. `a_failed_write_to_the_data_directory_is_not_reported_as_invalid_input` covers the first.

**Limits.** By reading, `EROFS` still exits with 3, since it can also mean a wrong path. So does an `EIO` in the creation of a temporary file, whose code `tempfile` hides.
