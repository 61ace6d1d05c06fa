# A node on a copy of a validator's directory was not ready while that validator was down

**Symptom.** A model tester started an API node with `--restored` on the copy of a stopped validator's data directory. It followed the chain, but was not ready, and
reported that it had run that validator.

**Cause.** `journal/validator` is copied with the directory, and was dropped only once the source was connected.

**Fix.** The record also keeps the validator's former identity keys. A start with `--restored` drops it, with a warning, if the node has none of its present or former
keys. The present keys alone would not do: a validator that restores a key file from before a rotation would be ready without voting.

**Cost.** A validator that starts with `--restored` and a key that its directory has never recorded has the same files as such a copy. It now runs as an observer, as it
would on an empty directory.

**Tests.** `a_node_on_a_copy_of_a_stopped_validators_directory_is_ready` and `a_restored_validator_with_a_key_file_from_before_a_rotation_is_not_ready`.
