# An installed snapshot satisfied the resume floor

A model tester restored validators to epoch 0 beside an archive that had stopped at a checkpoint two epochs later. They installed its snapshot,
resumed, and signed timeouts in terms in which they had already voted.

The floor was compared with the head, which a snapshot raises without any certificate. The head now counts only if the highest certificate is at
least as high. An intact quorum always has such a lock.

An epoch's first block needs no certificate, so requiring a lock at the snapshot of a boundary would stop intact validators. But a quorum of the previous
set has journaled the boundary block. Each answer now says whether its sender's journal ends below that block, and too many such answers prevent the
resumption. `docs/protocol/safety.md` has the thresholds. A rule that read only the node's own journal would stop an intact validator that was merely down.

In the simulator's `rollback_evidence.rs`, `no_validator_resumes_at_a_snapshot_above_every_lock` and
`no_validator_resumes_at_a_snapshot_of_an_epoch_boundary` each failed before their fix.
`an_intact_validator_that_the_quorum_needs_resumes_at_a_snapshot_of_an_epoch_boundary` checks the other direction.
