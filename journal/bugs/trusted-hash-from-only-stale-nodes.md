# `trusted-hash` succeeds if only stale nodes answer

**Symptom.** The model that worked on [a related bug](trusted-hash-from-stale-node.md) found this remaining case. If only stale nodes
answer, `trusted-hash` prints the hash of an epoch that may have ended, with a warning and exit code 0.

**Cause.** The command must work on a stopped chain, which it cannot tell from a partitioned node.

**Fix.** It exits with 4 and prints no hash. An operator who knows that the whole chain has stopped passes `--allow-not-ready`.

**Cost.** A script that asks a stopped chain needs that flag, so three of the testers' scripts were given it.

**Test.** `no_trusted_hash_is_printed_if_only_stale_nodes_answer` in `crates/cli/tests/api/node_selection.rs`. The last assertion of
`the_trusted_hash_does_not_come_from_a_stale_first_node` required the faulty exit code, and now checks both cases.
