# A node on a copy of a validator's directory was not ready while that validator was down

**Symptom.** A model tester started an API node with `--restored` on the copy of a stopped validator's data directory. It followed the chain, but was not ready, and
reported that it had run that validator.

**Cause.** `journal/validator` is copied with the directory, and was dropped only once the source was connected.

**Fix.** After `--restored` with none of the record's keys, the node searches the sets of all epochs for its own keys, 640 sets a second at most. It drops the record once it
is current and has found none. Until then it is not ready, and says why.

A first attempt kept the former keys in the record, and was undone. A model tester replaced a disk after a rotation and restored the old key file, which the record
had never seen. That validator was ready and reported `has_retired` while its stake did not vote. The chain's sets do not depend on the disk's age.

**Limits.** A validator that starts with `--restored` and a key that was never in a set has the same files as such a copy. It runs as an observer, as it would on an empty directory.
A former validator's node keeps a copied record. The search is not stored, so a restart before its end needs the flag again.

**Tests.** `a_node_on_a_copy_of_a_stopped_validators_directory_is_ready` was an expected failure.
`a_restored_validator_with_a_key_file_older_than_its_disk_is_not_ready` has the case that defeated the first attempt.
