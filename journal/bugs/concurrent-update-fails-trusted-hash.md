# A concurrent update made a correct `--trusted-hash` fail

A model tester found it. `light-client` exited with 7 if another process saved a later epoch during its first request.

## Cause

The hash was applied to the reloaded state, which had already passed that statement.

## Fix

The command accepts such a state if the hash chain leads from the trusted statement to it. That costs one more read of those handoffs.

## Test

`a_concurrent_update_may_advance_beyond_the_trusted_hash` in `crates/cli/tests/api/static_provider/tests.rs`.
