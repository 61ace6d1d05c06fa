# A node retires after its owner and its keys have both changed

**Symptom.** The model that worked on [a related bug](missing-key-after-owner-change.md) found this remaining case. If a validator's owner
and keys both change while its node is stopped, a start without the new keys reports the node as retired although the set names its address.

**Cause.** The node identifies its validator by the owner or by an identity key, and neither matches.

**State.** The bug is open.

**Test.** `a_node_misses_its_keys_although_the_owner_and_the_keys_changed_while_it_was_stopped` in `crates/cli/tests/api/health.rs` asserts
the right behavior, and is marked `should_panic`.
