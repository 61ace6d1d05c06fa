# Light clients returned `not_found` from a node of another chain

**Symptom.** A model suspected that TypeScript's `LightClient` ignores `genesisHash`. It did. While the intended nodes were down, both light clients
also reported an account or an entry as absent on the word of another chain's node.

**Cause.** Only `getJson` and submissions checked the option. A proof names its chain, but `not_found` has no proof.

**Fix.** `runWithFailover` checks `genesisHash` before each attempt. After `not_found`, both clients verify the node's checkpoint, and a failure replaces
that answer. TypeScript verifies only the first signature after its state, because a failed call saves no progress.

**Regression.** A model tester found that Rust then preferred that failure to a valid provider's `not_found`. It now drops the failure in that case, which
`a_discarded_not_found_does_not_override_that_of_a_valid_provider` shows.

**Cost and limits.** TypeScript makes one more request with `genesisHash`, and up to two after `not_found`. A node that
copies the chain's checkpoint can still answer `not_found` falsely.

**Test.** `not_found_from_a_provider_of_another_chain_is_no_answer` in `crates/client/tests/light_client/`, and "not_found from a node of another chain is no answer" and
"a light client uses only nodes that report genesisHash" in `clients/typescript/test/failover.test.ts` failed before the fix.
