# A transfer for the base name has an unknown outcome

**Symptom.** A model tester passed the name without its suffix to `transfer --chain-name`, which exited with 6 instead of 3.

**Cause.** Only `submit` compared the signature with the node's `chain_name`.

**Fix.** Every command that signs and submits first compares its chain with a node's status, and names both chains in the error. That request also
compares the nodes with `./genesis.json`, as a read does.

**Cost and limits.** `--chain-name` costs one status request to each node and one more, and about a second if any node is silent. Asking the nodes
in turn doubled the time beside three silent ones, to 8 s. If no status arrives within 5 s, the command submits without it, so that it still
outlasts a restart of its nodes. A wrong name can then exit with 6.

**Test.** `a_transfer_for_another_chain_name_is_invalid_input` in `crates/cli/tests/api/node_selection.rs` failed before the fix.
