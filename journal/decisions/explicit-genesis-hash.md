# A client with several nodes requires the genesis hash

**Problem.** Release 0.5.0 inferred the intended chain by comparing the listed nodes with each other. That took 287 lines in Rust, 187 in TypeScript
and a third copy in the CLI, and it had a series of bugs of its own, such as [a check that never repeated](../bugs/typescript-chain-check-never-repeats.md)
and [a temporary 404 that disabled it](../bugs/transient-404-disables-chain-check.md). It still
[gave a wrong answer](../bugs/read-from-only-another-chain.md) if only nodes of another chain responded, and no comparison can detect that.

| Option | Result |
| --- | --- |
| Wait for every node's identity | One dead node blocks every request, which defeats failover |
| Let the first listed node name the chain | The same, for that node |
| Require the hash for every client | The simplest code, but it breaks `handoff account X` against a local node, where the URL is the user's only statement of intent |
| **Require it for several nodes** | Chosen. The check is 46 lines in Rust and 44 in TypeScript, and the CLI uses Rust's |

**The check.** A request names the hash, which a node of another chain refuses before any effect, and a response must carry it. Both halves are
needed: a proxy may drop the request's header, and the response's header comes too late to prevent an execution. A response without the header is
invalid unless its status is one that proxies generate, since accepting it would be a fallback to no check. No status request precedes a submission
any more, so the first one no longer waits up to 1 s for a silent node.

**Smaller choices.**

- A node of another chain is skipped, and the CLI warns. Failing the command was right only while nothing showed which node was the intended one.
- A client of one node keeps the hash of its first response. That costs one `OnceLock`, and keeps the protection against
  [a URL that moves](../bugs/url-moves-to-another-chain.md).
- The SDKs take an option and read no environment variable or file: a browser has neither, and a program may use two chains. The CLI reads all three.
- The CLI's error does not print the hash that the nodes report, since pasting it would trust whichever node responded. It prints a command for one named node.
- A light client needs no hash, because its trusted key identifies the chain, and its state has no genesis hash after epoch 0. TypeScript's
  `LightClient` shares `Client`, so that class throws at the first unverified request, and not in its constructor.
- TypeScript sends the header only with submissions. On a read it would cost a browser one CORS preflight for each URL.

**Test.** `a_read_without_a_genesis_fails_if_only_nodes_of_another_chain_answer` passes with unchanged inputs. `crates/client/tests/chain_check.rs` and
`clients/typescript/test/failover.test.ts` replace the tests of the comparison.
