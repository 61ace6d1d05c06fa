# A signer drops an older key that the pending set names

**Symptom.** The model that worked on [a related bug](signer-dropped-pending-key.md) found this remaining case. If an older key leaves a
remote signer's key file during a rotation back to it, the validator stops voting in the next epoch.

**Cause.** The signer does not know the pending set, and keeps only removed keys that are in use or newer than those.

**State.** The bug is open.

**Test.** `an_older_key_that_is_removed_during_a_rotation_back_to_it_signs_in_the_next_epoch` in
`crates/remote-signer/tests/signer/votes.rs` asserts the right behavior, and is marked `should_panic`. It first checks that the key signs if
it stays in the file.
