# Recovery refused the only surviving disk of a 0.3.0 chain

A model tester kept only a non-voting archive of a 0.3.0 chain. `recover plan` and `export` refused it, because no certified chain reached its commits.

A commit proof of 0.3.0 certifies the child of the committed block. A node that commits from pages has neither that child nor the committed block's own
certificate, which is in the child's header. Merely accepting the report would not have resumed the chain. A plan had no certificate to lock, and each node
that caught up adopted the child's certificate, which no leader can extend without the block. Locking the block before would have dropped a committed one.

`CommitProof::get_commit` now returns a certificate for the committed block, which carries the child's votes and names the child. Honest validators
voted for the child only after they had verified its parent's certificate, so this proves nothing new, and no voting rule changes. Nodes and remote
signers of the previous version refuse such a certificate. It exists only in an epoch that 0.3.0 began.

`a_commit_proof_of_term_0_locks_its_block_without_the_child` in `handoff-recovery` shows it.
