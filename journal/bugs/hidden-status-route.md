# Reads failed if proxies hid `/v1/status`

## Symptom

A model tester found this after [the chain check](node-of-another-chain.md) was added. With two nodes whose proxies answered the route with an
HTML 404 page, every read failed, in the CLI and in TypeScript.

## Cause

The check tolerated only errors that are not retryable, and a response without JSON is retryable.

## Fix

A complete but invalid response counts as a denied route, unless its status is 408, 429 or at least 500.

## Cost and limits

Such a node's chain is not checked. After a 5xx, a redirect or a closed connection, a node is used only if no other identity is known, because its
own could then differ from none. Otherwise it stays unavailable, since it may belong to another chain.

## Test

`a_read_succeeds_if_proxies_hide_the_status_route` in `crates/cli/tests/api/static_provider/tests.rs` and "a read succeeds if proxies hide the status
route with an HTML page" in `clients/typescript/test/failover.test.ts` show it.
`a_read_succeeds_if_the_status_route_of_every_node_fails` and "a read succeeds if the status route fails with …" cover the other failures.
