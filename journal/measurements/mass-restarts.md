# Commit gaps when many validators restart

## Problem

Commits stopped for 752 ms just after 81 validators with 30% of stake were killed. Release 0.3.0 had 161 ms in the same run.

## Cause

It reproduced with 60 validators. At the kill, 18 nodes had been complaining with `Abandoned` for 4 s: they had recovered late at the network's
start, and a validator that recovers cannot vote for the rest of its term, which lasts up to 10 s. With the killed ones they held more than a third,
and only the commit timeout ended the term. A rolling restart has the same fault, since a node is ready before it can vote.

I had suspected dead aggregators and the backup voters. Both were replaced in time.

## Options

| Option | Result |
| --- | --- |
| Vote again in the same term | Unsafe with an old disk |
| Complain at once when complaints and lost connections reach a third | It misses paused nodes, and lets a few lossy links depose a leader while others are down |
| The leader starts a new term of its own | It could choose its successor by skipping terms |
| **Abstainers tell the leader, which hands over after 2 s of its term** | No gap, and no effect on safety |

False abstentions from 2% of the stake can shorten every honest term to 2 s. A faulty leader that is deposed after 1.2 s then leads
more often: with 30% of stake, for 20% of the time instead of 5%. The gap remains if the second fault comes within about 2 s of a recovery.

## Measurements

60 validators at 1,500 transfers/s. The 31 smallest, with 29% of stake, are killed for 3 s, and later paused for 3 s. Runs alternated, on a
machine with a load average of 55 to 140. The longest commit gap, in ms:

| Seed | 1 | 11 | 12 | 13 |
| --- | --- | --- | --- | --- |
| Before | 709 | 151 | 791 | 825 |
| After | 224 | 191 | 263 | 287 |
| 0.3.0 | | 94 | 115 | 313 |

With 150 validators at 1,000 transfers/s, which got only 8 cores of that machine, the kill of 81 caused no timeout. Their return did: 81 starts and about 9,000
handshakes starved the running nodes, and commits stopped for 10.8 s. Another run, with a starved harness, acknowledged few transfers and says nothing.

Later runs, which also had the newer [shared-core changes](shared-cores.md), alternated with 0.3.0 and got 6 to 10 cores:

| Seed | 7322 | 7323 | 7324 |
| --- | --- | --- | --- |
| This release | 490, with the leader among the paused | 1,261, during the return | 137 |
| 0.3.0 | 354 | 1,326 | 123 |

So the target of 500 ms is **not shown** at this size. A run at 4,000 transfers/s needs an idle machine.

After a pause of half the stake for 5 s, four validators under 15,000 transfers/s drained the backlog at 85,000, 58,000 and 43,000 a second in three half seconds.
The clients' backoff probably sets the tail.

## At 4,000 transfers/s

`4a8be64` with 81 of 150 nodes killed and then paused, seeds 8401 to 8403, beside five busy cores. The longest gaps were 237, 535 and 466 ms,
the worst p99 of any 3 s was 440, 3,031 and 1,025 ms, and the slowest node served again after 3.7, 7.3 and 3.7 s. The second run was not traced. Release 0.3.0 was not run beside these.

## The wait of 30 s after a power loss

With a fifth of the stake rolled back, the rest is below 90%, and waited 30 s although every node was running. If the switch then committed, the wait could
repeat: a joiner cannot resume before its epoch, and its timer started at the last commit.

The wait only lets absent validators deliver certificates that expose an unnoticed rollback. In the [model](model-check.md), intact records are safe without
any wait, and no wait makes an unnoticed rollback safe.

| Option | Result |
| --- | --- |
| Count answers without a record toward the 90% | Rejected. A node would skip the wait with fewer records heard than it might have had |
| Count the 30 s from the start of the process | Rejected. A node that had spent them catching up would resume on the first quorum |
| **Skip the wait once every validator has answered, and sum the stalls** | Chosen. No further answer could have come |

Ten processes were killed during a handoff, and 20% of the stake was rolled back. All were ready in the next epoch after 30.4, 30.4 and 30.2 s with
0.4.0, and after 2.2, 2.1 and 2.1 s with this rule, in alternating runs on a busy machine. Those runs had no joiner. The second wait
reproduced only in the simulator, with a joiner that the next quorum needs.
