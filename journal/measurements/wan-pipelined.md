# The pipelined protocol on 150 machines

The setup is in [Performance](../../docs/performance.md#method). Times are in ms. Each row is one run, and differences under about 50 ms
in a p99 are noise: hosts stall, and one to two machines were down in most runs. P1 to P5 held in every run that wrote a report, with
every transfer acknowledged unless stated.

## From the first version to the last

4,000 transfers/s, without faults. The simulator predicted a p99 of 400 ms for the first version, because it has no cost for a packet.

| Change | p50 | Steady p99 | Handoff p99 | What the logs showed |
| --- | --- | --- | --- | --- |
| The leader sends each header to everyone, and both aggregators get every vote | 418 | 630 | 1,839 | The leader's machine was saturated by 30,000 segments a second each way, with 35% steal |
| The same with CUBIC instead of BBR | 409 | 561 | 1,053 | |
| Aggregators relay signed proposals, and take alternate rounds (`8b07c1e`) | 406 | 593 | 1,106 | The tail's burst arrived out of order through two aggregators, and stalled a switch |
| Transfers go through aggregators, and reordered headers are accepted (`e1d6869`) | 390 | 521 | 568 | A spike of 820 ms at each handover |
| Observers are told who proposes, and choose a near upstream (`70788cc`) | 388 | 482 | 535 | The spike was the spare nodes' clients, not the handover |
| The same with CUBIC | 394 | 494 | 500 | No clear difference, so BBR stays |
| Relays keep their partners, and a new leader's backlog is paced (`7bb0f37`) | 385 | | 500 | |

The lesson is that packets cost more than bytes or pairings on two cores. Every gain above removed packets from the leader.

## Each step alone

The planned order was to add the steps one by one. They were written together, so each was instead removed from `36cb611` by a
one-line change that was not committed. Seed 7101, two handoffs.

| Variant | The change | p50 | Steady p99 | Handoff p99 | Gap at a switch | Gate | CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Everything (three handoffs, one with killed dealers) | | 384 | 467 | 477, 551, 495 | 22 | 1,757 | |
| No placement | `Schedule::new` prefers the whole set | 398 | 788 | 522, 484 | 16 | 1,637 | 1,183 |
| One block for each round trip | A block interval of 135 ms | 431 | 566 | 546, 577 | 115 | 1,755 | 651 |
| No aggregators | `update_routing` forms no groups | 670 | 1,443 | 1,060, 1,152 | 186 | 2,835 | 1,000 |
| No overlap | `SWITCH_TAIL_LENGTH` is 0 | 407 | 522 | 620, 738 | 234 | 1,284 | 1,007 |

- Aggregators are most of the gain. Without them there are four delays, and the leader cannot keep up with 150 voters.
- Pipelining gains about 50 ms at the median, and costs 45% of the CPU time. A network that prefers the CPU time can raise the interval.
- The overlap gains about 200 ms in a handoff, and adds 350 ms to the gate, which ends at the boundary.
- Placement gains about 15 ms at the median here. The steady p99 of that run is one timed-out term, whose cause was not found.

[Handoffs on shared cores](handoff-on-shared-cores.md#the-protocols-steps-on-one-machine) has the steps on one machine.

## The final runs

`36cb611` against `c634743`, alternating, with ten nodes killed for 8 s at the second freeze. Two machines were down.

| Seed | Release | p50 | Steady p99 | p99 in each handoff | Worst 3 s | Gate | CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7101 | 0.3.0 | 600 | 985 | 1,056, 696, 737 | 1,058 | 1,813 | 1,043 |
| 7101 | New | 384 | 467 | 477, 551, 495 | 551 | 1,757 | 1,941 |
| 7102 | 0.3.0 | 759 | 1,014 | 1,090, 1,168, 1,095 | 1,169 | 2,124 | 1,058 |
| 7102 | New | 381 | 628 | 485, 488, 485 | 980 | 1,575 | 1,925 |
| 7103 | 0.3.0 | 509 | 843 | 708, 744, 706 | 893 | 1,560 | 1,060 |
| 7103 | New | 390 | 482 | 515, 562, 443 | 563 | 1,555 | 1,939 |

The 980 ms of seed 7102 is one leader that was replaced after 3.4 s, far from any handoff. `max_commit_gap_ms` is 256 to 280 ms in
these runs, but that is the wait for the first transfer of the load, so the manual gives the gaps in the handoffs.

The fault runs used `85bef44` with the changes of `7e23664`:

| Seed | Fault | p99 in each handoff | Worst 3 s | Longest gate |
| --- | --- | --- | --- | --- |
| 7104 | The leader and the nine largest get SIGSTOP at the second and third freezes | 1,039, 942, 975 | 1,039 | 2,096 |
| 7105 | The same | 484, 927, 1,263 | 1,263 | 2,086 |
| 7106 | A slow leader, a censor, and a slow censor, one at each freeze | 1,003, 1,254, 1,041 | 1,254 | 2,155 |
| 7107 | The 12 largest are slow censors from the first freeze, and censors from epoch 2 | 1,044, 710, 677 | 1,285 | 1,964 |
| 7108 | Ten dealers killed at the second freeze, and ten slow at the third | 519, 767, 485 | 767 | 1,821 |
| 7109 | 1% loss on every node | 666, 593, 593 | 707 | 1,610 |

The report of 0.3.0 under the first fault was lost. The first handoff of seed 7104 had no planned fault. Its 300 ms gap was not traced.

The runs were repeated with `4a8be64`, after the changes in [the block stream](../decisions/block-stream.md). Release 0.3.0 ran only once beside them.

| Seed | Release | p50 | Steady p99 | p99 in each handoff | Worst 3 s | Gate | CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8101 | New | 400 | 590 | 482, 559, 490 | 774 | 1,652 | 2,143 |
| 8101 | 0.3.0 | 775 | 1,019 | 1,129, 1,211, 970 | 1,211 | 2,156 | 1,108 |
| 8102 | New | 390 | 465 | 496, 988, 496 | 988 | 1,795 | 2,101 |
| 8103 | New | 381 | 454 | 471, 508, 450 | 516 | 1,696 | 2,091 |

In seed 8102, commits stopped for 351 ms at the crash and the leader changed, so it was probably among the killed nodes. The median moves
between 360 and 410 ms with the leader. CPU time is 9% higher than before for this release and 5% for 0.3.0, on other hosts.

**What stops the 500 ms.** The steady p99 is 467 to 483 ms against a floor of 383, so a handoff has 20 ms to spare. A killed aggregator or
a resubmission costs more than that. The 55 ms over the floor at the median are two syncs, four or more pairings in sequence, the
aggregators' 3 to 15 ms of waiting, and the tunnels. They were not measured apart.

**What stops the 900 ms.** The first runs gave 1,790 and 1,421, and a later one 1,412. Three causes were removed:

- A leader handed over to a candidate that had stopped with it.
- With 27% of stake stopped but still connected, the real quorum is farther than the measured one, so honest successors timed out for
  lack of progress. The limit went from two round trips to three.
- 6.7% of requests were at the stopped nodes, and each waited for its own hedge. They now move together.

The last two were measured only together. What remains is a gap of 300 ms, and a commit through the farthest regions, at a p50 of 420 to 440 ms.

## Throughput

Rooflines for a node with two cores, at 165 bytes a transfer:

| Resource | Cost of a transfer | Limit |
| --- | --- | --- |
| The leader's link, sending 1.5 copies | 248 bytes | 500,000/s |
| The verifier thread, with hot senders | 2 us, measured | 500,000/s |
| The replica thread of a follower: decoding, ids, execution, the log's hashes | 5 us, measured | 200,000/s |
| The replica thread of the leader | 8 us, measured | 125,000/s |
| The disk, for the journal and the history | About 400 bytes | Not reached |

The measured costs are thread times at 50,000/s. None of these was the limit. The leader's machine had 7 to 30% of one core idle, with the
node at 0.7 cores, the tunnel at 0.4, soft interrupts at 0.15 and steal at up to 0.35.

| Build | Offered | Committed | p50 | Handoff p99 | Largest node, MiB | Notes |
| --- | --- | --- | --- | --- | --- | --- |
| Before `7bb0f37` and at it | 100,000 | Unknown | | | | Handoffs completed with gates of 2.2 to 4.3 s, but 18 terms timed out, and the driver had not drained after 100 s |
| `36cb611` | 50,000 | 29,033 | 7,637 | 40,263 | 355 | No better than 0.3.0. Blocks alternated between 0 and 512 transfers |
| With `7e23664` | 50,000 | 41,763 | 834 | 8,651 | 349 | 50,000/s at a p50 of 520 for 16 s, until a leader with more steal fell behind |
| `e3f067e` | 40,000 | 39,459 | 525 | 1,274 | 296 | |
| `e3f067e` | 30,000 | 29,701 | 440 | 696 | 212 | The worst window, 1,923, is the start, with requests to a machine that was down |
| `e3f067e`, 50 validators of 8 cores | 100,000 | 79,090 | 2,582 | 23,170 | 598 | Not profiled. The leader's window of 8 MiB allows this rate at a commit time of 0.6 s |
| The same | 200,000 | 83,981 | 23,807 | 52,300 | 848 | The rate and the gate held. 737,801 transfers were unacknowledged |
| `e3f067e`, one in a request, one driver | 20,000 | 18,775 | 882 | 5,205 | 151 | The driver sent up to 0.8 s late |
| The same with three drivers | 20,000 | 19,719 | 1,849 | 3,074 | 191 | So it was not the driver. Terms timed out, and the worst window was 7,053 |
| Forwarding every 39 ms instead of every 4, one in a request | 20,000 | 19,523 | 513 | 3,359 | 168 | The steady p99 fell from 5,346 to 829, and the first handoff had 758. The second stalled for 820 ms, untraced. Release 0.3.0 had 1,300 to 2,700 |
| The same build, 100 in a request | 40,000 | 39,059 | 531 | 3,536 | 513 | Worse than 1,274 above. One run each cannot tell the change from the hosts. It was kept for the row before |

`7e23664` made two changes together. The leader had posted one verification job of 512 transfers for each poll, and a busy leader polls about
twice for each block. And blocks now move up to 75 ms apart under load, which divides the signatures and packets by three.

[The block stream](../decisions/block-stream.md) and [the work after a commit](after-commit.md) continue from here.

## Simplex

At 25 ms, Simplex fell behind with both schemes: the proposer's own finality was 6 to 9 s, from its queue of 100 optimistic views.
The run at 125 ms is its best here, although 16 of its validators were not running. A run at 250 ms had only 70 running, and no quorum.
Intervals between 25 and 125 ms were not tried. The target was its finality time at half of its CPU time. At a similar block rate the CPU
time is 0.14 against 0.33 cores, and at our default it is 0.25. The finality time is not shown: ours includes the transfer's way to the leader.

## The seeded campaign

| Build | Seeds | Failures |
| --- | --- | --- |
| `8a713af` | 55,000 | Two answers took over 10 s. With epochs of 300 ms, each switch restarted a censored node's wait |
| `3e6d73f` | 98,320 | One answer took 10.4 s. With terms of one block, each faulty leader caused two timeouts, so the backoff grew fourfold |
| With the slower backoff | 102,240 | Four, below |
| `4a8be64` | 91,356 | One, in which the campaign destroyed [every copy of some entries](../bugs/campaign-failures.md#a-log-that-no-node-held) |
| The same product, with the campaign corrected | 10,255 others, and that seed | None |

No seed violated a safety property. The first three failures are fixed, and so are the next four: seed 5180062 panicked, 5206412 halted,
and 5179212 and 5033066 answered after 10.3 and 10.8 s. [Campaign failures](../bugs/campaign-failures.md) has their causes.
