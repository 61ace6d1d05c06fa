# A withheld consistency proof hides a fork

**Symptom.** The model that worked on [a related bug](provider-logs-not-compared.md) found this remaining case. A provider whose forked log
a light client already trusts can hide the conflict with another provider's shorter log by withholding the consistency proof.

**Cause.** A missing proof is tolerated up to the trusted log size, because pruning nodes cannot supply every proof.

**Fix.** The proof may be missing only if the shorter checkpoint's signed timestamp is at least 10 minutes old. The error `pruned` does not
count, because the fork's provider can send it too. The lagging provider is no fallback for such an update, since it has proved nothing.

**Cost and limits.** If all providers retain less than 10 minutes of the log, a lagging one can fail updates. A fork can still hide from a
provider that stopped 10 minutes ago. Without that limit, anyone could block updates from pruning nodes by replaying an old checkpoint.

**Failed attempt.** Requiring the proof at any age detects that fork, but fails `a_replayed_checkpoint_does_not_block_updates_from_a_pruning_provider`.
One stuck node, or anyone who replays a checkpoint, then blocks every update from pruning providers until the trust expires, and needs no key for it.

**Why no client can separate the two.** In both cases it holds a signed old root and a signed new one, and the longer log's provider refuses the proof.
They differ only in whether the old root is a prefix of the new log. That depends on hashes that the old log's provider never had, and that a pruning node has
deleted. Nodes could keep a proof for every checkpoint of an epoch, but the fork would then hand off, after which the old checkpoint is only `stale`.

**Test.** `an_update_fails_if_the_provider_of_a_trusted_fork_withholds_the_consistency_proof` in `crates/client/tests/light_client.rs` shows the fix.
`an_update_fails_if_a_trusted_fork_withholds_the_proof_from_an_old_checkpoint` is an expected failure.
