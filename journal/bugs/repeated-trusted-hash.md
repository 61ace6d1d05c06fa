# A repeated `--trusted-hash` failed after a handoff

**Symptom.** A model tester found this in the procedure that replaces a contract. If a handoff followed the trusted hash, the anchor differed from the hash that
users were told to check, and repeating `light-client --trusted-hash` exited with 7.

**Cause.** The first run advances beyond the hash, and `restore_trust` searched only forward from the state.

**Fix.** `LightClient::restore_trust` accepts the hash of an ancestor in its history, and renews nothing. That replaces the command's own rule for a concurrent
update. The procedure now checks the `statement_hash` that `light-client` prints.

**Limits.** The history covers the trusting period, so an older hash still fails.

**Test.** `the_trusted_hash_of_an_ancestor_is_accepted_and_renews_nothing` in `crates/client/tests/light_client/` failed before the fix.
