# A leader that altered a recovery nonce silenced its validator

A model tester's mock leader committed each barrier with its highest bit inverted. A restarted validator then never voted again, also under honest leaders.

## Cause

The mempool identified a barrier by its lower 127 bits, so the altered barrier removed the nonce from the stream. The recovery compared all 128 bits.

## Fix

The id is now 127 bits of the barrier's hash, like a transaction's. That costs one hash for each lookup of a barrier.

## Test

`barriers_that_differ_in_one_bit_have_different_ids`.
