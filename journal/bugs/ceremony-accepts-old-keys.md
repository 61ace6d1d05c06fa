# The ceremony accepts old node keys with which the chain cannot start

**Symptom.** The model that worked on [a related bug](relaunch-with-old-keys.md) found this remaining case. The genesis ceremony accepts old
node keys with empty data directories, and the new chain then never starts.

**Cause.** Only `keys generate` creates a first safety record, and no command of the ceremony checks for one.

**Fix.** `genesis deal` refuses a data directory without a journal, and asks for new keys. It cannot check the node of a remote signer, or
a directory that is deleted later. `config check` reports an empty directory before the start.

**Test.** `a_ceremony_with_old_node_keys_is_refused_or_its_chain_starts` in `crates/cli/tests/api/relaunch.rs`.
