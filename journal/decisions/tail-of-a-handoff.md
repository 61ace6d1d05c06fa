# The tail of a handoff on hosts that lose CPU time

## Problem

The reference run's worst window was 538 to 664 ms on busy hosts, against a target of 530. [The timeline](../measurements/where-the-time-goes.md) showed a typical transfer within 11% of its limit, so little was left
in the steady path. The slowest 1% came from six causes, most of them before the block. Times are in ms.

## The changes

A cluster run costs 13 core-hours, and its seeds and hosts vary by more than one change gains. So the changes ran in two groups there, and **the last column is not an isolated end-to-end figure unless it says so.**

| Cause | Change | Evidence for this change |
| --- | --- | --- |
| A group's last sums waited up to 40 ms, although a quorum needed them | A sum leaves at once when it first lacks only its group's share of the spare stake | The median block's commit at 90% of the validators, with the ten paused: 357 and 354 before, 356 and 347 after, on one seed. That is within the noise |
| A late payload waited a whole interval behind its empty block | It is proposed when it is built | No figure. It saves up to an interval for each late payload |
| A standby on a host with 40% steal took over, and was overloaded | Roles prefer the faster half of the stake | No figure. A Byzantine third that announces short delays can now hold up to two thirds of the roles instead of a third. It could have bought faster hosts too |
| Clients used origins whose hosts stalled | The Rust client avoids a node whose heartbeats are twice as irregular as half of the others' | Without a fault, the slowest 1% spent 66 ms in its origin's votes and execution before, and 13 afterwards on other hosts, together with the [faster sync](vote-sync.md) |
| The standby waited 60 ms | It waits 40 | Isolated in the simulator, with 40 validators and a leader that stalls twice a second: worst windows of 540 and 520 became 532 and 502, without a timeout. In two real runs, a running leader was 27 ms late in 7 of 5,200 blocks, and 45 late in none |
| A leader's host needed 1.2 cores | It gets 600 batches a second instead of 1,000, and collects them for its verifier until shortly before the block | Not measured apart. By calculation the turns add 1.5 ms to the p50 |
| Paused members made running aggregators look faulty | An aggregator fails only if its sums lack most members both by stake and by number | See below |
| The switch's proposer left the set | Such a validator is no standby, and resigns as a leader | See below |

## Two bugs

**Aggregators were replaced until only paused ones were left.** A paused validator counts as active for about a second, since certificates still carry its votes. If two of them held most of their group's stake, every sum lacked
"most of the active stake". The leader replaced the aggregators every 250 ms, and finally named the paused validators, whose failure was the oldest. The epoch's last blocks then had no gateway, and the term timed out.
Simulated seed 5101 had a p99 of 1,942 for that reason. After the fix, 80 such runs with 40 validators had no timeout, and worst windows of 451 to 542. It may be the cause of the earlier untraced timeouts, whose logs are lost.

**The next epoch's first leader was paused.** A standby that was leaving the set took over and proposed the switch, so the first leader was sampled among those that had signed `Ready`. Since [the DKG begins earlier](predicted-freeze.md),
validators that pause at the freeze have signed it. That cost a real run a window of 754. My first fix resigned in the proposal that named the new standby, which had no streams yet, so it now waits for the handover's notice.

A related fix: a validator found itself slow against a median of zero while most others had not announced a delay, and declined its terms. Zero now means unknown.

## Not built

| Option | Reason |
| --- | --- |
| Leaders outside the best location decline their terms while it serves well | It would take 40 ms off most runs' worst window. But the best location follows from reports, and liars can make theirs the best. Their share of the terms would then double, which the manual excludes. A candidate cannot check the scores itself, since two locations' round trips to a quorum differ by only 10 ms |
| The same only while a quorum needs nearly every vote | A far leader that is already leading stays for 0.6 s, which is a fifth of a window. By calculation a third of the runs would still have such a window, against 86% |
| Gateways' turns aligned with the leader's blocks | It saves as many messages as longer turns, and about 1 ms, but needs an estimate of the leader's phase |
| A commit vote before the lock's sync | After a power loss of all validators, none might hold the certificate of an acknowledged block |
| A proposer in each region | The limit falls by 50 ms, for three times the CPU time |
