# A withheld consistency proof hides a fork

**Symptom.** The model that worked on [a related bug](provider-logs-not-compared.md) found this remaining case. A provider whose forked log
a light client already trusts can hide the conflict with another provider's shorter log by withholding the consistency proof.

**Cause.** A missing proof is tolerated up to the trusted log size, because pruning nodes cannot supply every proof.

**Fix.** The proof may be missing only if the shorter checkpoint's signed timestamp is at least 10 minutes old. The error `pruned` does not
count, because the fork's provider can send it too. The lagging provider is no fallback for such an update, since it has proved nothing.

**Cost and limits.** If all providers retain less than 10 minutes of the log, a lagging one can fail updates. A fork can still hide from a
provider that stopped 10 minutes ago. Without that limit, anyone could block updates from pruning nodes by replaying an old checkpoint.

**Test.** `an_update_fails_if_the_provider_of_a_trusted_fork_withholds_the_consistency_proof` in `crates/client/tests/light_client.rs`.
