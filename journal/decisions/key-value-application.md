# Running another application on a node

## Problem

The engine was generic, but the node was not. It named `Ledger` when it opened the engine. Its health check, its key reload and
five routes downcast the state to `Ledger`, and would have panicked on any other. No route could read another state.

## Decision

`run_application_node::<A>` names the type once, and `run_node` calls it with `Ledger`. The trait gains
`list_pending_validators`, which was all that the health check, the key reload and one route needed, and `query_state`. The router
mounts either the ledger's four routes or `/v1/state/{key}`, so a ledger node's API and OpenAPI document are unchanged.

| Option | Why or why not |
| --- | --- |
| An `Action` with opaque bytes | The right interface, not built. Ledger chains would have to refuse it in blocks, or every released decoder of log entries would meet an unknown variant. It also needs a size limit and a result type |
| **A put encoded as a transfer** | No format changes. Keys have at most 32 bytes and values 64 |
| Wrapping `Ledger` to reuse staking | A snapshot has one table, and the balances occupy it |
| Routes supplied by the application | It would make the HTTP framework, the read barrier and the request limits public interfaces |

## Timing

`handoff-key-value demo`, `dev` profile, 32 cores at a load average of 280 to 730. The table has one run each of 1,000
and 500,000 keys. The time of a get does not depend on the size. In five runs of 1,000 keys, the batch that follows the kill took
97, 100, 1,246, 1,246 and 9,547 ms. The slowest run was at the peak of the load, where one get took 2.7 s; it was not diagnosed
further.

| Step, with 64-byte values | 1,000 keys | 500,000 keys |
| --- | --- | --- |
| Put all keys, one batch of 1,000 at a time, with one node down | 0.1 s | 46 s |
| Start that node, catch up and get a key | 0.2 s | 0.6 s |
| Get a key | 57 ms | 62 ms |
| Restart all nodes and get a key | 2.0 s | 4.0 s |

The client waits for each batch, so the first row is not a throughput limit.

## Open

Genesis does not name its application, so `handoff node` accepts the files of a key-value chain. The example checks a prefix of
`chain_name`, which guards only the opposite mistake. A real fix is a genesis field, which needs a new format version.
