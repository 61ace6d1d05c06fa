# The TypeScript client compared `genesisHash` only once

A model tester found it. After a node of another chain took over a URL, a committed transfer was reported as `expired`.

## Cause

`ChainCheck` cached the identity of each URL without a limit.

## Fix

With `genesisHash`, each read or submission requests `/v1/status` first, which costs one round trip. [A later fix](url-moves-to-another-chain.md)
covers a replacement between those two requests, and clients without the option.

## Test

"genesisHash is compared again after the node at a URL is replaced" in `clients/typescript/test/failover.test.ts`.
