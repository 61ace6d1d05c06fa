# A node on a copy of a validator's directory is not ready while that validator is down

**Symptom.** A model tester started an API node with `--restored` on the copy of a stopped validator's data directory. It followed the chain, but was not ready, and
reported that it had run that validator.

**Cause.** `journal/validator` is copied with the directory, and is dropped only once the source is connected.

**State.** The bug is open. Deleting that file from the copy avoids it.

Dropping the record at `--restored`, if the key file has none of its keys, was considered and not built. A validator that restores a key file from before a rotation
has the same files. It would then be ready without voting, which the record exists to prevent.

An attempt also recorded the validator's former keys, and dropped the record only if the node had none of them. A model tester then replaced a disk after a rotation, and restored
the old key file. That validator was ready and reported `has_retired` while its stake did not vote. That is worse, so the attempt was undone.

A second attempt dropped the record only if no epoch's set named a key of the node, and covered that case. A model tester then restored a validator's own backup beside a
newly generated key. That node was ready, retired and removable, so this attempt was undone too.

That validator and an API node on a copy have the same files, flags and peers, and need opposite answers. So no rule can decide without a statement by the operator,
such as the deletion of the file.

**Test.** `a_node_on_a_copy_of_a_stopped_validators_directory_is_ready` in `crates/cli/tests/api/health.rs` is marked `should_panic`.

## Closed after 0.5.0

`role = "observer"` is [that statement](../decisions/roles.md), and the test passes with it.
