# A faulty aggregator got an honest leader timed out in a handoff

**Found by** the simulator's restored check that no term times out unless an adversary has led. It failed one of 10,000 odd seeds, 29,511,813, with a commit gap of 1.1 s.

**Cause.** The only aggregator of the leader's group stopped reaching the other region just before an epoch's last block. Those voters then had certificates only from proposals, and no
further one came. They resent their votes to the leader, which had the certificate, but it sends bypassing voters only those that it obtains afterwards.

**Fix.** Once it has proposed the epoch's last block, a leader sends its certificates to each voter that begins to bypass its aggregators. The seed's gap fell to 260 ms. No voting rule changes.

**Cost.** At most one message for each voter and commit timeout, and none while no vote bypasses an aggregator.

**Test.** `an_aggregator_that_begins_to_withhold_its_sums_during_a_handoff_causes_no_timeout` in `crates/simulator/tests/scenarios/aggregators.rs`. Of 30 seeds, each with another start of the fault,
three had a timeout before the fix and none after it. The test keeps six of them, including those three.
