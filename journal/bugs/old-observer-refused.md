# A node of 0.3.0 that had never voted was refused after the upgrade

**Found by** the upgrade test from 0.3.0, in one of its 6 networks in two CI runs: a joiner exited with 1. Its log was not read. The cause comes from the code, and an observer of 0.3.0 then reproduced the exit on real processes, and started after the fix.

**Cause.** A start refuses a validator's data directory if the key file lacks its key. A safety record of 0.3.0 names no keys, so a round above 0 counted as a vote. But every start of 0.3.0 raised
that round to the end of the current term, on a node outside the set too. An observer or a pending joiner that had started in the current or the previous epoch was therefore refused.

**Fix.** The last round of a term does not count as a vote.

**Cost.** A 0.3.0 validator whose record ends at such a round, and that gets the wrong key file, is not refused. With the right file it then waits for its nonce.

**Test.** `a_record_of_0_3_0_requires_a_key_only_after_a_vote` in `crates/engine/src/freshness.rs`.
