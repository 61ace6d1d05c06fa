# A failed write was reported as invalid input

**Symptom.** A model tester limited the file size. `handoff receipt` and `light-client` then exited with 3, although the manual assigns 1 to a failed disk.

**Cause.** Every `FileError` was classified as invalid input.

**Fix.** A write that fails with `ENOSPC`, `EDQUOT`, `EFBIG` or `EIO` exits with 1. A wrong path, a denied permission and a failed read still exit with 3.
A running `light-client` still exits if it cannot save its state, so that its supervisor notices.

**Test.** `a_failed_write_is_not_reported_as_invalid_input` in `crates/cli/tests/api/outcomes.rs` covers `EFBIG`. Its command exited with 3 before the fix.
