# A read succeeds if only nodes of another chain answer

**Symptom.** The model that worked on [a related bug](node-of-another-chain.md) found this remaining case. If the only listed nodes that
answer belong to another chain, an unverified read returns that chain's data.

**Cause.** The clients compare the nodes with each other, and have no expected genesis hash.

**State.** The bug is open.

**Test.** `a_read_fails_if_only_nodes_of_another_chain_answer` in `crates/cli/tests/api/node_selection.rs` asserts the right behavior, and
is marked `should_panic`. A fix needs the expected chain as an input, which the test must then pass.
