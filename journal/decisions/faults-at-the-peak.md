# Leader changes and failed validators at the peak

## Problem

On 170 two-core hosts at 100,000 transfers/s, `capacity_faults` had a worst window of 2,732 ms and `capacity` one of 5,581, against a target of 1,000. The traces of those runs (seeds 811001 to 811005) showed these causes. Times are in ms.

| Cause | Evidence | Change |
| --- | --- | --- |
| The pacer's window counted blocks | With ten validators paused, a burst of full blocks 25 ms apart filled it while the oldest was 300 ms old. A gap of 250 ms followed, then a backlog and the next burst, for 6 s | The window is full only once its oldest block is as old as the time that it covers |
| A takeover began 260 ms after the last proposal | The announced gap allowed 150 ms for the block's bytes. Between consecutive proposals, the delay to near nodes varied by at most 33 ms in 2,600 blocks | The allowance omits a third of the mean block's time, or 50 ms |
| A leader without idle time kept its term | Its median latency rose by 150 to 450 ms each second. The limit for a resignation allowed 300 ms for the bytes | [It resigns](#a-leader-without-idle-time) |
| The largest validators relayed shards | A far locality loses each shard whose near or own relay is paused, and five of twelve stop it. While the largest are paused, a quorum needs every locality | They relay only if no other active member is left. Inactive members come last |
| A leader stops before its shards leave | Only simulated | [The standby replaces that block](../bugs/leader-stops-before-its-shards.md) |

**The DKG does not starve.** At 100,000/s, a candidate's verification took 26 to 33 ms at the median and at most 97 at the 90th percentile. Under overload, it took up to 54 and 242. The rest of a gate is three commits, and the gates took 1,331 to 2,040.

## A leader without idle time

| Signal | Verdict |
| --- | --- |
| **The time from a payload's request to its response** | The third lowest of eight stayed under 20 ms in the 100,000/s terms with at least 0.2 idle cores, and reached 38 to 79 in all others |
| The successor's idle time or execution time before its term | They predict little. Two hosts with over 1 idle core as followers had 0.03 and 0.16 as leaders |
| Pings | Large blocks delay them on any host |
| A standby's comparison of arrival times with the blocks' timestamps | Not built. It would notice a late proposer 0.6 s sooner, but a node's own queue looks the same, and a false claim splits the votes |

**My first rule was wrong.** It resigned after six slow payloads of eight, and only doubled a waiting time with each takeover of a term. I had taken a resignation to be nearly free, and forgot that handovers and switches reset that count.
Offered 200,000/s, 17 leaders resigned for that reason in 35 s, some at 190,000/s. Each change cost 0.5 to 1 s of throughput, since the new proposers get every origin's window again. The rate fell from 144,648 to 134,400 a second.

The present rule needs slow payloads at the end of two consecutive seconds, and a committed rate under 85% of the chain's recent peak. A leader's first second does not count. So it acts after 2 to 3 s, and tolerates a deficit of 15%.
It cannot help the first leader of a sudden load, which has no peak to compare with. Only the simulator has run this version.

## Results on separate machines

The second program had the first two changes and the first rule, but also every other change of its time. **No run isolates one change.**

| | Before | After |
| --- | --- | --- |
| `capacity_faults` at 100,000/s: worst window | 2,732 | 1,249; 1,615 |
| The handoff with the leader and the nine largest paused | 1,436 | 1,075; 993 |
| The handoff with the ten largest paused, which now included the leader | 868 | 1,234; 1,615 |
| The longest gate | 2,040 | 1,743; 1,882 |
| `capacity_leader_faults`: worst window | 1,189 | 1,012 |

Both worst windows had a takeover, a switch and a resignation by the first rule within 2 s. Paused relays also made nodes request parity, which added 40 to 100 ms to the first.

## A scaled simulation

The simulator cannot execute 100,000 transfers/s on 100 nodes. So a temporary patch gave each transfer the weight, the bytes and the CPU time of 20, and ran 5,000 a second. It does not model the payload thread's work.
The leader and the six largest of 100 validators pause at the freeze. A run takes about six minutes, so there are only two seeds.

| Worst window; longest gap | Seed 1 | Seed 2 |
| --- | --- | --- |
| The old window and gap | 2,226; 587, a timeout | 1,047; 203 |
| The new window and gap | 2,195; 589, a timeout | 1,046; 133 |
| Also the order of the relays, and the late leader's wait | 1,612; 396 | 1,071; 174 |

It did not reproduce the real hosts' cycle of bursts, so it shows no gain from the window. In seed 1, the leader stopped before its shards left, and the last row differs only by how far the header got. It was not repeated with that fix.
With 40 validators, paused relays left one region without its blocks, and two terms timed out. That led to the order of the relays, whose gain is not measured.

## What stands in the way

- A transfer that reaches a leader as it stops waits about 250 ms for the takeover. Its full block then takes 500 to 570 ms to commit while the largest validators are paused, and forwarding adds up to 150. That alone is about the target.
- A leader whose proposals wait in a growing queue learns of it from its certificates. Its resignation then waits in the same queue, for about 470 ms.
- A standby does most of a leader's work, but nothing that it measures beforehand shows whether it can do the rest.
- A locality of under 12 members uses all of them as relays, even those that are paused.
