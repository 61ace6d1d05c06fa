# A node drops a key that became pending after the last checkpoint

**Symptom.** The model that worked on [a related bug](joiner-reported-retired.md) found this remaining case. A running node drops a pending
key that leaves its key file between the rotation and the next checkpoint.

**Cause.** `retain_named_keys` gets the state of the last checkpoint, and not that of the head.

**Fix.** It gets the head's state, from the replica's status.

**Test.** `a_running_validator_refuses_to_drop_a_key_that_became_pending_after_the_last_checkpoint`.
