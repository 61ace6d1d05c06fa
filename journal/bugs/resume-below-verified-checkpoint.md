# A restored validator resumed an epoch that it knew to have ended

A model tester restored a machine snapshot of a validator that then held 97% of the stake, without `--restored`. The node verified three
later handoffs and began to download a snapshot. After 1 s it resumed epoch 0, and acknowledged a transfer at an occupied position.

## Cause

The rule for resuming read only the certificates of the live epochs. Catch-up told the replica nothing until the download had finished.

## Fix

Catch-up and the keys actor report each verified handoff and checkpoint at once. They raise a floor, which the journal keeps, and a validator
resumes only at or above it. A node that has already committed a contradicting block stops and records the conflict.

Two simpler rules were rejected on paper. Waiting until the checkpoint is executed deadlocks after a power loss that erases every commit record.
Refusing any epoch with a signed handoff lets a Byzantine node stop the chain, because a handoff is signed before its switch commits.

## Cost

The journal has a new record. If the only peer with the later state disappears, the restored validators need `handoff recover`.

## Tests

`no_validator_resumes_below_a_verified_checkpoint_even_after_a_restart` forks the simulated chain without the fix.
`crates/sync/tests/sync/evidence.rs` checks that a fork contradicts the evidence, and that no state of the same history does.
