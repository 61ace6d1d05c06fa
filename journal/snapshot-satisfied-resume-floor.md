# An installed snapshot satisfied the resume floor

A model tester restored validators to epoch 0 beside an archive that had stopped at a checkpoint two epochs later. They installed its snapshot,
resumed, and signed timeouts in terms in which they had already voted.

The floor was compared with the head, which a snapshot raises without any certificate. The head now counts only if the highest certificate is at
least as high. An intact quorum always has such a lock.

The snapshot of an epoch's boundary remains open. The epoch's first block needs no certificate, so intact validators that lost power there have no
lock in that epoch either, and requiring one would stop them.

In the simulator's `rollback_evidence.rs`, `no_validator_resumes_at_a_snapshot_above_every_lock` failed before the fix.
`no_validator_resumes_at_a_snapshot_of_an_epoch_boundary` shows the remaining fork and is expected to fail.
