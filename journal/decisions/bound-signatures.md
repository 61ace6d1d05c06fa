# Transaction signatures cover the genesis hash, and say so in one bit

**Problem.** Two chains from before 0.5.0 with one name have one chain id, so [a rehearsal's transfers were valid in production](../bugs/signatures-valid-on-same-name.md).
The id is immutable in deployed contracts and is part of every transaction id, so it must stay.

**The first design** replaced the signing domain at an epoch boundary, after a vote. Reading the paths of a transaction showed what that needs. It was not built.

| Place | What a domain that depends on the state requires |
| --- | --- |
| Voters | They verify a block before its ancestors execute, so the domain must follow from the block's epoch, for two live epochs |
| The verifier's cache, the origin's stream and the proposer's queue | A flush or a tag at the boundary. One stale item makes an honest leader's block invalid |
| Gateways | One invalid signature silences a peer, and at the boundary honest peers would send some. So they need a second verification under the other domain |
| The error for a wrong domain | That second verification too |
| Wallets | They must switch within seconds of the boundary, and an offline signer cannot know when it is |

**The choice.** Make validity independent of the state, and leave only execution to depend on it. A signature is *bound* if it covers the genesis hash, and both kinds
are always valid. After the vote's effective epoch, execution skips the unbound ones, through the one check that already decides what is admitted, pending, proposed
and executed. Nothing is flushed, since the cache's key includes the signature's bytes. A tail block belongs to the old epoch. A block that was verified before the boundary
stays valid, and at worst has a skipped transaction, whose id stays free. Wallets can move before the vote.

Execution verifies no signature, so it needs a marker:

| Marker | Result |
| --- | --- |
| A field or an action in the body | It changes the id, so a transfer that is signed again could pay twice |
| A field beside the signature | It changes the encoding of blocks and leaves, which deployed contracts and light clients parse |
| None: try both messages | Execution would verify signatures, and batch verification would fail for every mixed batch |
| **The signature's highest bit** | Chosen. A valid scalar is below 2^253, so no stored signature has it, and changing it invalidates the signature |

**Costs.** A bound signature takes one more SHA-256 to verify. An external signer must set the bit itself. A program that verifies the signatures in the log must learn
the rule, which receipts do not need. So the CLI binds only where the status says that it helps, or offline where it cannot ask, and a chain of 0.5.0 sees no change by default.

No `Feature` guards the rule. No stored block or state can contain the bit or the proposal, and a block of an earlier version gets no vote, so the other branch would be unreachable.

**Wrong guess.** I first returned the final refusal to a client whose unbound transaction was pending at the boundary. But the stream holds one item for each id, so that client
may have submitted the bound signature of the same body. It gets the retryable `commit_timeout`, and its own bytes then decide.

**What remains.** Until its owners vote, a chain accepts unbound signatures. A released wallet produces the same bytes for both chains, so no rule can accept
its own wallets' and refuse the other chain's. The key-value example has no votes, so its clients can only bind their own signatures.

**Test.** `crates/ledger/tests/ledger/chain_id.rs` covers the boundary, the tail, the snapshot and both signatures of one body. `crates/cli/tests/api/governance/bound_signatures.rs` runs
two chains with one id as processes, with a node that is killed after the vote. Rust and TypeScript share `vectors/bound_signature.json`.

A model also upgraded a four-validator devnet of release 0.5.0, voted, and killed one node. Both releases' wallets worked before the boundary, and the old one then got the refusal.
A committed body that was signed again returned its first position. The `verify` and `light-client` of 0.5.0 accepted the chain and a bound transfer's receipt, and a node
that caught up from an empty directory refused an unbound transfer.
