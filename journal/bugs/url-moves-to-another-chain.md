# The SDKs trusted an unidentified node, and a URL that had moved to another chain

## Symptom

Model testers found these cases after [the first chain check](submission-skips-chain-check.md). The Rust `Client` submitted to a node whose status
request had failed. It, and TypeScript without `genesisHash`, kept using a URL after a node of another chain with the same name took it over. That
chain executed the transfer, or answered `expired` for a paid one.

## Cause

The identity came from a separate request, and was cached. No request or response said which chain it belonged to.

## Fix

Every response has a `handoff-genesis-hash` header, and a node refuses a request whose header names another hash. A URL keeps its first identity. Both
SDKs name the expected hash in a submission and compare every response. They request the status of an unidentified node before they submit to it, and
after each answer that lacks the header. The command gives its Rust `Client` the chain that it has checked.

A status request before each submission was rejected on paper. It doubles the requests, and the node can still be replaced between the two.

## Cost and limits

Each request and response grows by 88 bytes. A model tester found that a proxy with its own CORS rules blocks the submissions of a page if it exposes the
header but does not allow it. Omitting the header after a failed request was rejected on paper, since a URL moves at just such a time. A Rust client with one node now also waits for a status before its first submission. A node
whose status route fails with 5xx gets no submission while its identity is unknown and another node's is known.

A node before 0.5.0 ignores the header, so it can execute a submission, although its answer is discarded. Each of its answers costs a status request,
which concurrent Rust requests share. Release 0.3.0 reports no genesis hash, so only its chain id is compared.

## Test

These failed before the fix:

- `another_chain_at_a_known_url_executes_no_submission` in `crates/cli/tests/api/node_selection.rs`
- `an_unidentified_node_gets_no_submission` and `the_answer_of_an_old_node_of_another_chain_at_a_known_url_is_discarded` in `crates/client/tests/chain_check.rs`
- "another chain of … at a known URL is detected without genesisHash" and "genesisHash is compared with a node that replaces another after the status
  request" in `clients/typescript/test/failover.test.ts`
