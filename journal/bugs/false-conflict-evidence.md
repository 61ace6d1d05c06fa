# Two providers without a key stopped a light client

## Symptom

A model tester found this at `6d5550b`. Two providers sent different unsigned handoffs to an old epoch. `handoff light-client` wrote them as
evidence, exited with 7 and refused to start again.

## Cause

The client compared handoffs that the verifier had skipped: see [unsigned-handoff-returned.md](unsigned-handoff-returned.md).

## Fix

A handoff or a checkpoint enters the comparison only after its signature is verified.

## Test

`an_unsigned_handoff_of_an_earlier_epoch_is_neither_returned_nor_evidence` in `crates/client/tests/light_client/` failed before the fix.
