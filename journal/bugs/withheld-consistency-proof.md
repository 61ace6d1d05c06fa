# A withheld consistency proof hid a fork

**Symptom.** The model that worked on [a related bug](provider-logs-not-compared.md) found this remaining case. A provider whose forked log
a light client already trusted could hide the conflict with another provider's shorter log by withholding the consistency proof.

**Cause.** A missing proof was tolerated up to the trusted log size, because pruning nodes cannot supply every proof.

**Fix.** A client with a trusted log requires the proof from every verified checkpoint, at any age. The error `pruned` does not
count, because the fork's provider can send it too. The lagging provider is no fallback for such an update, since it has proved nothing.
A first fix exempted checkpoints older than 10 minutes, so a fork still hid from a provider that had stopped before.

**Cost and limits.** If a listed provider stays at a checkpoint of the state's epoch, and all others have pruned that position, every update fails until
that provider is removed or an archive is added. The error says so. It takes a retention below one epoch plus the update interval: the shortest documented one is a day, and
the default epoch has two hours. No client that sees the old checkpoint only after the pruning can avoid this cost. In both cases it holds two signed roots and a refusal, and whether one is a prefix of the other depends on
hashes that only the refusing provider had. A checkpoint of a retired key is still only `stale`, and gets no consistency proof.

A model tester reproduced the stall, which lasted until the trust expired. Tolerating `pruned` once the update retires the old checkpoint's key would end it at the next
handoff. That was rejected on paper, because a fork could then hide again by handing off.

**Second fix.** The tester's client had verified that very proof before the pruning. A client now remembers each provider's last checkpoint that was proved to be
a prefix of the trusted log, and needs no second proof of it. `a_checkpoint_that_was_compared_before_the_pruning_blocks_no_update` failed before this fix.

**Third fix.** A restart, `--once` and a state that another process had changed still stalled. `light-client` now saves that memory in `STATE.prefixes.json`, and `verify-balance`
reads it. The file names the trusted log that the prefixes lead to, and counts only for a state with that log. It costs one more file write for each update. A crash
between the writes of the state and of this file loses the memory. `a_checkpoint_that_an_earlier_process_compared_needs_no_second_proof` in
`crates/cli/tests/api/state_files.rs` failed before this fix.

**Fourth fix.** A model tester lost that memory in four ways: an update whose `--node` omitted the stopped provider, a proof in the state's first update, an update by 0.4.0, and
`SIGTERM` between the two writes. The client now keeps unlisted providers' entries up to a total of 256, and records every proof that succeeded. It accepts a file of an older log
once a provider proves that the trusted log extends that log, which costs one request to each provider. The memory is still lost if none serves that proof in the next update that succeeds.
`an_update_that_omits_a_provider_keeps_its_proven_prefix`, `a_prefix_that_the_first_update_proved_needs_no_second_proof` and
`prefixes_of_an_older_log_count_only_if_the_trusted_log_extends_it` failed before this fix.

**Test.** `an_update_fails_if_a_trusted_fork_withholds_the_proof_from_an_old_checkpoint` in `crates/client/tests/light_client/` failed before the fix.
`a_replayed_checkpoint_does_not_block_updates_from_a_pruning_provider` requires the opposite result for indistinguishable input, and is an expected failure.

**Fifth fix.** Nodes now prune only whole epochs, so a provider that keeps the end of the client's epoch can prove every checkpoint of it, and an earlier epoch's checkpoint needs no proof. The client is unchanged.
Two tests in `prefixes.rs` replace the expected failure: one with a provider that has pruned to the epoch's start, and one in which it has pruned further, as on a full disk, and the update still fails.
