# A temporary 404 page disabled the TypeScript client's chain check

A model tester listed a node of another chain whose proxy answered 404 during the first read. The client cached an empty identity for it,
and later returned that chain's balance.

`ChainCheck` now caches only an identity with a `chain_id` or `genesis_hash`. With several nodes, each read through a proxy that always
hides `/v1/status` costs one more request.

The tests are "a node's chain is checked after a temporary page with status …" in `clients/typescript/test/failover.test.ts`.
