# Simultaneous machine snapshots lost transfers

A model tester restored simultaneous snapshots of all four validators without `--restored`. The chain resumed in 1 s, assigned a position
again, and gave epoch 1 a second key.

## Cause

Such disks equal those after a power loss. The validators also ignored evidence that did exist: they challenged only each other, and resumed before
an archive with the later history had dialed again or had delivered its proof.

## Fix

A validator now challenges every connected peer. It waits 3.5 s after its start for peers to dial, up to 5 s for their answers, and up to 30 s
for a peer that reports a later epoch to prove it. [A proof](resume-below-verified-checkpoint.md) holds it back without a limit.

## What remains

The tester's own script still fails, because it restores every node. `docs/protocol/safety.md` proves that no protocol can tell that run from a power loss.

## Cost

A chain resumes at least 3.5 s after a full restart instead of 1 s. Any connected peer, also one without stake, can extend that to 5 s by silence,
and to 30 s by a false report of a later epoch.

## Tests

In `rollback_evidence.rs` of the simulator, `no_validator_resumes_before_a_running_observer_has_dialed_again` and
`no_validator_resumes_while_the_proof_of_a_later_epoch_is_delayed` fork without the fix.
`no_validator_resumes_after_a_rollback_that_no_running_node_witnessed` is expected to fail.

## Closed after 0.5.0

A validator now resumes only with [a witness or a confirmation](../decisions/witnesses.md), and the test passes.
