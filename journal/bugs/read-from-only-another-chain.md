# A read succeeds if only nodes of another chain answer

**Symptom.** The model that worked on [a related bug](node-of-another-chain.md) found this remaining case. If the only listed nodes that
answer belong to another chain, an unverified read returns that chain's data.

**Cause.** The clients compare the nodes with each other, and have no expected genesis hash.

**Fix.** If a listed node does not identify itself, the command compares the others with `genesis.json` in its working directory.
`--genesis-hash`, and `genesisHash` in TypeScript, name the chain for every read. The fallback to a node that is not ready had skipped the
comparison, and now makes it.

**Cost and limits.** Another chain's `genesis.json` in the working directory fails reads while a node is down.

**What remains.** With neither input no fix is possible. Take the list `A,B`, where `A` is down and `B` serves chain X. The command has the same
arguments and receives the same bytes whether `A` belongs to X or to another chain. In the first case it must fail over to `B`, so it does in the
second too. An SDK client [keeps the first identity](url-moves-to-another-chain.md) that it sees, which leaves only the time before `A`'s first answer.
Refusing every failover would not suffice either, since the list `B` alone gives the same wrong answer.
Several nodes therefore [require the genesis hash](../decisions/explicit-genesis-hash.md) now.

**Test.** `a_read_fails_if_only_nodes_of_another_chain_answer` and `the_genesis_hash_is_checked_for_a_ready_node_and_for_a_fallback` in
`crates/cli/tests/api/node_selection.rs`, and "a read fails if the only node that answers has another genesisHash" in TypeScript.
