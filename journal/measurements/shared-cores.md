# The pipelined protocol on shared cores

## Problem

With 150 processes at 4,000 transfers/s on 32 Zen 3 cores without AVX-512, the new protocol collapsed: a median of 545 ms
and a handoff p99 of 3,167 ms, against 119 and 339 for 0.3.0. The machine saturates at about 26 cores. The leader proposed
every 50 ms whatever the commits did, so the fixed cost of a block could not be spread over more transfers.

A profile at saturation had 45% of the samples in the replica threads, 11% in the verifiers and 9% in the keys threads.
`blst`'s field arithmetic was about 35% of all samples, and SHA-256 2%. No function of the polls reached 0.2%, so cheaper polls
and fewer computations of a transaction's id were not built.

## Roofline

These unit costs are estimates from that profile and from 0.3.0's thread times, not separate measurements.

| Work | Cost on Zen 3 |
| --- | --- |
| Transfers: signatures, execution, HTTP, history and checkpoints in 158 processes | 13 cores |
| A block, for a voter: two certificate checks, two signatures, two syncs | 5.5 ms |
| A block, for a backup voter | 2.2 ms |
| A block with every validator voting; with 80 voting; in 0.3.0 | 870; 610; 470 ms |

At 20 blocks a second, 610 ms is 12 cores. So the steady state alone fills the machine, and a handoff's 6 to 10 CPU seconds
come out of the rounds. A longer interval frees cores but adds half of itself to the median.

## Attempts

Each row is one run of `rivermark` with one or two epochs of 5 to 8 s, on temporary builds with switches. The three groups ran
on different virtual machines, so compare only within a group. Steal differed between runs, and a difference below about
30% means little. Times are in ms.

| Group | Variant | p50 | Handoff p99 | Gate | Steal, s |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.3.0 | 119 | 339 | 1,774 | 1 |
| 1 | The protocol without any of the changes | 545 | 3,167 | 6,710 | 1 |
| 1 | Proposals in order of stake, and inline up to 32 MiB in all instead of 8 | 303 | 1,402 | 3,623 | 1 |
| 1 | Also backup voters, who all vote after 60 ms without a commit | 351 | 1,256 | 3,995 | 3 |
| 1 | The same at 35 ms; at 25 ms | 442; 524 | 1,308; 1,406 | 4,458; 3,725 | 1 |
| 2 | The leader waits for the commit, and the tail is one message; 40 ms, no backups | 168 | 539 | 2,699 | 6 |
| 2 | With backups at 40 ms; at 60 ms | 406; 161 | 8,365; 931 | 5,123; 2,975 | 54; 12 |
| 2 | With backups, waiting only for the prepare certificate | 229 | 983 | 2,956 | 11 |
| 2 | With backups, background threads 3 nicer instead of 10 | 164 | 3,034 | 3,137 | 17 |
| 3 | 0.3.0 | 128 | 392 | 2,296 | 17 |
| 3 | Backups replace only the voters that owe a vote; 50 ms | 131 | 636 | 2,511 | 11 |
| 3 | Also a thread for broadcasts | 131 | 342 | 2,849 | 4 |
| 3 | That thread, and the replica and verifier 5 nicer, at 50 ms; at 70 ms | 131; 130 | 450; 449 | 1,866; 1,943 | 1 |
| 3 | No such thread; the leader verifies transfers every 5 ms instead of 2 (**kept**) | 100 | 303 | 1,730 | 1 |

The last row was the best, but the full runs did not repeat it, so the gain of its 5 ms is not established. The tail's single
message was not measured apart from the wait for the commit. The backups' final form was not run beside a build without them.

## Wrong guesses

- **Backups alone would do.** Saturation looked like missing voters, so everyone voted just when CPU time was scarce.
- **Silence means missing voters.** The timer started before the leader's sends, which take 20 ms at the median and 60 at the
  95th percentile. It fired 50 times in a run. Started after the sends, it fired 1 to 3 times.
- **The leader's thread is the bottleneck.** A thread for its broadcasts did not change the median.

Backups still verify every transfer's signature, which costs about 2 cores. Skipping that would be safe, since they sign
nothing. But every process is meant to do its own verification, and a backup must be able to vote at once.

## Overload

A burst of 50,000 transfers/s for 3 s made 15 and 24 terms time out in two runs, with 196 and 223 MiB in a node. By the code, a
leader is excused for a backlog only above 6,000 transfers/s, which a saturated machine does not reach. Now full blocks excuse it,
and it reports congestion at a shorter queue. The same burst then had two timeouts, including the one at the start, and 113 MiB.
These changes were not measured apart from the fix of the timer. The cost: a censoring leader that fills its blocks keeps its
term for up to 10 s.

## Result

`docs/performance.md` has the full runs. The targets for latency, the gate and CPU time are all missed on this processor. The
quietest pair of `rivermark` runs is about level with 0.3.0, on 10% more CPU time. With 100 s of steal or more, two of three runs
had four timeouts and a handoff p99 near 3 s, while 0.3.0 stayed at 621 ms with 275 s. So the collapse is rarer, but not gone.

Every idle machine that was available lacked AVX-512. So that column is unmeasured, and 0.3.0 needed no build with its
detection turned off.

Not diagnosed: the gap of 752 ms just after 81 nodes were killed, and the 10 s gate that both versions had with one seed.

Not built, with gains by calculation:

| Idea | Gain |
| --- | --- |
| A node without a waiting client skips a commit certificate | 0.9 core |
| A vote and its certificate share one `HashedMessage` | 0.5 core |
| A transaction's id is computed once | 0.4 core |
| Dealing before the freeze | 3/4 of a dealing leaves the gate |
| One pairing check for two certificates | None: each is needed as soon as it arrives |
