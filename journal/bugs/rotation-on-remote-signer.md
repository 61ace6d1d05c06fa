# A rotation on a remote signer and one lost validator stopped the chain

**Symptom.** The model that worked on [a related bug](rotation-and-lost-disk.md) found this remaining case. A validator that rotates to a
key of its remote signer while its node is stopped could not resume a chain whose quorum needs it.

**Cause.** `keys add` on the signer left no marker in the node's data directory, so the safety record did not cover the key.

**Fix.** `keys add` leaves the marker beside the signer's record, and the signer reports it with the key. `signer init` removes the markers, because a
new record covers no earlier signature. Covering every key of a signer was rejected, since a key that was copied there may have signed elsewhere.

**Cost.** The signer protocol is now version 3, so a node and its signer upgrade together.

**Test.** `a_rotation_on_a_signer_and_one_lost_validator_do_not_stop_the_chain` in `crates/cli/tests/api/remote_signer.rs` fails without the fix.
