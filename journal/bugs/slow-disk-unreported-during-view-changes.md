# A disk that became slow was not reported while terms timed out

**Found by** a model tester, as `stale` for a fifth of the submissions. One of four validators was down, and another's syncs took 1.5 s.
A reproduction showed that every such refusal fell in one stop of 29 s, right after the disk had become slow.

**Cause.** A validator measured only completed votes. Each term timed out before the slow one's vote was durable, so it kept reporting a fast disk until the backoff alone sufficed.

**Fix.** While no vote waits, a sync that takes longer than the processing margin counts as a sample too. The stop then lasted 9 s, or 13 s if the fourth validator was paused instead of killed.

A second model tester found that this fix kept a slow sample indefinitely if certificates overtook all of the validator's votes, since no fast sync counted. A failover then took 8.6 s
instead of 0.6 s. After a slow sync, fast ones now count until they have replaced it.

**Tests.** `a_validator_reports_a_slow_disk_although_none_of_its_votes_completes` and
`a_validator_whose_votes_are_overtaken_stops_reporting_a_disk_that_has_recovered` in `crates/simulator/tests/scenarios/leaders.rs`.

The `stale` responses that remained during that stop and for reads [were fixed later](slow-disk-in-the-quorum.md#submissions-are-admitted).
