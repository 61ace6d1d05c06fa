# A key rotation and one lost disk stopped the chain

A model tester rotated the keys of a stopped validator, and emptied another's data directory. Both waited for a nonce, which two of four validators cannot commit.

## Cause

A node could not tell a new key from one that had signed on another machine, so its safety record covered neither.

## Fix

`keys add` leaves a marker in the data directory, and an intact record covers a marked key. The marker is removed when the key leaves the key file.
The campaign no longer counts a rotation against its fault budget, and 1,200 fresh seeds passed.

Covering every new key of the same validator was rejected: that key may have signed on the machine to which the validator had moved.

## What remains

A key that was copied from another machine has no marker, and still needs a nonce.

## Tests

`a_rotation_while_down_and_one_lost_disk_do_not_stop_the_chain`, `a_restored_record_does_not_cover_a_generated_key` and
`a_generated_key_is_marked_until_it_leaves_the_key_file`.
