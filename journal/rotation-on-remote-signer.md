# A rotation on a remote signer and one lost validator stop the chain

**Symptom.** The model that worked on [a related bug](rotation-and-lost-disk.md) found this remaining case. A validator that rotates to a
key of its remote signer while its node is stopped cannot resume a chain whose quorum needs it.

**Cause.** `keys add` on the signer leaves no marker in the node's data directory, so the safety record does not cover the key.

**State.** The bug is open.

**Test.** `a_rotation_on_a_signer_and_one_lost_validator_do_not_stop_the_chain` in `crates/cli/tests/api/remote_signer.rs` asserts the right
behavior, and is marked `should_panic`.
