# Submissions skipped the chain check

## Symptom

A model tester found this at `f6db812`. One listed node belonged to a rehearsal with the same chain name. `submitTransaction` threw
`expired` for a paid transfer, and `transfer --chain-name` exited with 0 for transfers that only the rehearsal had.

## Cause

Only reads compared the nodes' `chain_id` and `genesis_hash`, and the Rust `Client` had no check.

## Fix

Both SDKs compare the nodes before a submission. A mismatch is `SubmitError::Unresolved` in Rust, `UnknownOutcomeError` in TypeScript, and
exit code 3 in the command. A node without a known identity is asked again at most once a second.

## Cost and limits

The first submission waits for each node's `/v1/status`, for up to 1 s. In Rust, so do submissions after `set_nodes` adds a node.
[A later fix](url-moves-to-another-chain.md) covers nodes that are unidentified or replaced.

## Test

`a_submission_refuses_nodes_of_two_chains_with_one_name` in `crates/cli/tests/api/node_selection.rs`,
`crates/client/tests/chain_check.rs`, and "a submission's outcome is unknown if two nodes belong to different chains"
in `clients/typescript/test/failover.test.ts` show it.
