# A signer drops an older key that the pending set names

**Symptom.** The model that worked on [a related bug](signer-dropped-pending-key.md) found this remaining case. If an older key leaves a
remote signer's key file during a rotation back to it, the validator stops voting in the next epoch.

**Cause.** The signer does not know the pending set, and keeps only removed keys that are in use or newer than those.

**Fix.** The signer also keeps each removed key until it has started three more epochs. A pending key is in the set after at most two, and the
signer may be one behind its node.

**Cost.** A pruned key stays in the signer's memory for three epochs, or until a restart. Before, it stayed until the next change of the key file if the
previous epoch named it.

**Test.** `an_older_key_that_is_removed_during_a_rotation_back_to_it_signs_in_the_next_epoch`.
