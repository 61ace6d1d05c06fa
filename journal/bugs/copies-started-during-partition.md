# Copies of validators that started during a partition forked the chain

A model tester cut one of four validators off, and started machine snapshots of two others beside it without `--restored`. After 30 s both sides
acknowledged a transfer at one position. When the partition ended, the fourth validator kept serving its own entry without a warning.

## Cause

The minority's side is a quorum that cannot tell its state from a power loss. Afterwards, a node discarded certified blocks and signed checkpoints that
contradicted its own.

## Fix

A node compares each verified checkpoint, handoff and page of blocks with its executed state. On a contradiction it stops and records the conflict.
In the tester's script, the fourth validator now stops once the partition ends.

## What remains

Both sides still acknowledge transfers during the partition, and `docs/protocol/safety.md` proves that this cannot be prevented. Requiring a successful dial of the
node's own address would have stopped the copies, but also every intact validator behind NAT. The copies disconnect from all peers when they meet
their originals, so they see no proof and keep their entries until their operators stop them.

## Tests

`all_evidence_contradicts_a_chain_that_continued_from_an_earlier_state` shows the detection.
`no_validator_resumes_after_a_rollback_that_no_running_node_witnessed` shows what remains, and is expected to fail.

## Closed after 0.5.0

A copy has no [witness](../decisions/witnesses.md), so it now waits for a confirmation, and the test passes.
