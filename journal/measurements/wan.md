# Running on a wide-area network

The setup, the round-trip matrix and the floor are in `docs/wan-performance.md` at `c634743`. This entry lists every run in order,
the failed ones too. Each row is one run, and the checker found no violation of P1 to P5 in any of them. A run has only
one to eight leaders, and latency depends on their regions, so only runs with the same seed compare directly.

## Method

One driver submits to all nodes and has no added delay to any region. That places a client beside every node and still
yields one history to check. A driver inside one region would have measured that region alone.

The first run at 150 validators had a p50 of 769 ms, against 550 ms at 15. I took it for a scaling problem, but the
latency was flat at 530, 560, 780 or 860 ms for many seconds at a time: it follows the leader's region. The report now
lists the leaders (`3dd6123`), and `benchmarks/wan/floor.py` compares each region with its own floor.

## 4,000 transfers/s

| Commit | Seed | Leaders' regions | p50 | Steady p99 | Handoff p99 | Gate |
| --- | --- | --- | --- | --- | --- | --- |
| `e93903f`, relay tree | 1 | Not recorded | 769 ms | 1,146 ms | 1,297 ms | 2.2 s |
| `eec8864`, relay tree | 1 | US west, Asia | 816 ms | 1,254 ms | 1,314 ms | 2.0 s |
| `4e328b5`, shards | 1 | US west, Asia | 787 ms | 1,098 ms | 1,274 ms | 2.0 s |
| `0e61d4d` | 21 | Asia | 863 ms | 1,096 ms | 1,297 ms | 2.2 s |
| `23a7164` | 3 | US west, Asia, US east | 556 ms | 1,053 ms | 1,279 ms | 1.9 s |
| `23a7164`, MTU 1,500 | 1 | US west, South America, US east | 760 ms | 1,032 ms | 1,142 ms | 2.1 s |

Runs that name `eec8864`, `4e328b5`, `d37ed51`, `0e61d4d` or `7550e5a` used those changes just before they were rebased.

An empty round takes 4 to 5 ms more than the quorum's round trip. A round of 1,100 transfers takes 41 ms more: 15 ms from
the header to the decoded payload, 6 ms for the signatures and the sync, and the rest at the leader and on its link. That
overhead hardly shrinks with the round trip, so the ratio to the floor is worst under the best-placed leaders.

## Stable leaders or rotation

`leader_term_rounds = 1` against the default of 64, at 4,000 transfers/s with shards (`d37ed51`):

| | p50 | Steady p99 | Handoff p99 | Gate | Hedged requests | Busiest sender |
| --- | --- | --- | --- | --- | --- | --- |
| Rotation | 633 ms | 2,261 ms | 1,965 ms | 1.35 s | 12% | 3.2 MB/s |
| Terms of 64 rounds (the four rows with shards above) | 556 to 863 ms | 1,032 to 1,098 ms | 1,142 to 1,297 ms | 1.9 to 2.2 s | Under 0.4% | 3.4 to 5.8 MB/s |

I expected rotation to lose on every count. It has the shorter gate and about the same median, because votes travel on to
the next leader and no region's long round trip repeats. But its p99 is twice as high. The likely cause, which I did not
trace, is that a transaction from far away reaches each leader after its only proposal and has to be sent to the next.
The tail is what matters most, so the default stays.

Choosing the best-connected of the four candidates would lower the floor by about a fifth. I did not build it: nodes
would have to report their own round trips, and a Byzantine candidate would then win whenever it is among the four.

## 20,000 transfers/s with hot senders

| Commit | Per request | Leader | Committed | p50 | Steady p99 | Handoff p99 | What limited it |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `e93903f` | 1 | | 6,666/s | 45.7 s | 74 s | 74 s | The relay tree; 246,060 unacknowledged |
| `e93903f` | 20 | | 13,355/s | 2.7 s | 10.6 s | 13.2 s | The relay tree |
| `eec8864` | 20 | S. America | 14,793/s | 4.7 s | 13.8 s | 12.2 s | The relay tree |
| `4e328b5` | 20 | S. America | 19,227/s | 1,061 ms | 1,462 ms | 1,606 ms | |
| `4e328b5` | 1 | Asia | 17,050/s | 2.5 s | 3.9 s | 4.0 s | The leader's CPU time, and the driver |
| `0e61d4d` | 1 | US west | 19,633/s | 1.4 s | 3.7 s | 3.1 s | The driver, then a backlog for 25 s |
| `7a82041` | 4 | S. America | 19,804/s | 1,180 ms | 1,644 ms | 1.8 to 2.6 s | Two to four machines were missing |
| `23a7164` | 4 | S. America | 19,564/s | 1,131 ms | 1,537 ms | 1.9 to 2.3 s | The block after the switch |
| `23a7164` | 1 | Europe | 19,310/s | 1,477 ms | 2,891 ms | 2.1 to 2.4 s | A backlog from the first 3 s, for 20 s |

The committed rate includes the final drain, so 19,200 to 19,800 means that the network kept up.

1. **Shards** (`journal/decisions/dissemination.md`) took p99 from 13.8 s to 1.5 s.
2. **Batched forwarding** (`0e61d4d`). With one transfer per request, the leader received 20,000 messages a second, and
   sending a proposal took it 20 to 250 ms instead of 19. A node now waits 1 ms between messages for every 200 transfers
   in the newest block. The rate went from 17,050 to 19,633/s, though under another leader.
3. **A quadratic step** (`996574b`). The leader indexed all uncommitted signatures for every 64 transactions that it
   verified. With that removed, and 4 transfers per request, the same leader's p50 went from about 1,080 to 780 ms. The
   two changes were not measured apart.
4. **The block size limit** (`23a7164`) fell back to 4,096 transfers after the switch's empty block. Keeping it changed
   the first three handoffs' p99 from 2,560, 2,360 and 2,292 ms to 1,908, 2,302 and 2,122 ms. The earlier run also
   lacked up to four machines, so the gain is at most that.

With one transfer per request the single driver sent up to 1.9 s late, which counts as latency. `scenarios/peak.toml`
therefore uses 4. With one, the last run still began with a late driver (0.5 s) and a timeout of the first leader, and its
p99 settled at 1.9 s only after 20 s.

What remains at a handoff is the switch's empty round: the next block holds two rounds of arrivals, is nearly full, and
takes about 470 ms under a distant leader. `journal/decisions/dissemination.md` accounts for that time.

## Faults

At 4,000 transfers/s (`0e61d4d`, seed 2), the ten largest validators, with 27% of the genesis stake, lost power at one
freeze and were paused at another, for 8 s each. Handoff p99 was 1,253 and 1,064 ms, and the gate 1.8 and 1.6 s. The
leader was not among them. With the leader among them (`23a7164`, seed 21, down for 4 s), handoff p99 was 1,581 ms and the
gate 2.1 s. That figure flatters: the failure delayed the freeze's commit by 1.4 s, so the slowest transfers came before
the handoff's window. They raised the steady p99 to 2,075 ms, and the slowest took 2.7 s.

At 20,000 transfers/s, each fault starts around a freeze. The faults of one run follow each other without a pause in the load.

| Run | Fault | Handoff p99 | Gate |
| --- | --- | --- | --- |
| A, `7550e5a` | The ten largest, with the leader, lose power for 8 s | 7.3 s | 3.9 s |
| | US east is cut off for 10 s | 43.5 s | 3.8 s |
| | Every node loses power | 42.7 s | 10.8 s |
| | None | 19.0 s | 3.5 s |
| B, `7a82041` | The largest validator's machine is destroyed; it and another are replaced by empty ones | 2.6 s | 2.9 s |
| C, `23a7164` | The ten largest, with the leader, get 20 disk operations a second for 8 s | 12.6 s | 6.4 s |
| | Europe's clocks are 5 s ahead and Asia's 1 s behind for 8 s | 5.2 s | 2.8 s |
| | Every node loses 1% of its packets for 8 s | 3.1 s | 4.3 s |
| | The ten largest lose power and restart with empty disks | 1.5 s | 2.2 s |

Runs B and C acknowledged every transfer. In B the new machine installed a snapshot and had recovered 3.1 s after its start.

**Run A left 48 of 1.8 million transfers unacknowledged, and its backlog never drained while the load lasted.** With 27% of
stake down, a quorum needs every region, including the one that the leader serves last and loses most packets to. Full blocks
then took 470 to 1,000 ms, which is 13,000 to 27,000 transfers/s. Even without a fault, a leader in Europe commits only
27,000/s, so a backlog drains slowly, and the next fault came first. Refused clients retry with a random backoff and have
no queue position, which is the likely reason that a few never got through. No acknowledged transfer was lost.

A repeat of run A with shaped output (see `journal/decisions/dissemination.md`), during which two machines also failed by
themselves, left 37 unacknowledged. I concluded that it needed more capacity under a distant leader. That was one of
three causes: see [Draining a backlog](#draining-a-backlog).

## Size

At 4,000 transfers/s with churn (`23a7164`). Usage is the mean of all nodes, spares included.

| Validators | p50 | Steady p99 | Handoff p99 | Gate | CPU | Received | Largest node |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 15 | 561 ms | 917 ms | 1,048 ms | 1.7 s | 0.17 cores | 0.68 MB/s | 48 MiB |
| 50 | 579 ms | 940 ms | 1,060 ms | 1.9 s | 0.12 cores | 0.98 MB/s | 59 MiB |
| 150 | 556 ms | 1,053 ms | 1,279 ms | 1.9 s | 0.10 cores | 1.00 MB/s | 73 MiB |
| 300 | 678 ms | 998 ms | 1,096 ms | 2.3 s | 0.11 cores | 1.01 MB/s | 86 MiB |

CPU time falls at first because more nodes share the clients' requests. At 15 validators payloads go inline, without parity.

## With batches ahead of the proposal

`journal/decisions/dissemination.md` has the design and the runs at 20,000 transfers/s, and `docs/wan-performance.md` at `c634743` the final figures.
These runs used new machines, two to four of which were down from `d01fea0` on.

Three runs are discarded, because my scripts replaced or stopped the network while the driver was still running. Two of those
drivers reported violations, having compared two different chains. One of them ran on through the run with the slow disks.

### Draining a backlog

Run A again, with seed 21. Each cell is the handoff p99. All six runs acknowledged every transfer, the old version's too, so its
48 unacknowledged transfers did not recur.

| Commit | Change | 27% lose power | Region cut off | All lose power | No fault |
| --- | --- | --- | --- | --- | --- |
| `413ac32` | | 4.2 s | 52.3 s | 30.4 s | 13.9 s |
| `bed2f0a` | Batches; priority for early expiries | 2.8 s | 3.9 s | 34.2 s | 10.8 s |
| `496c832` | The SDK stays with a node that acknowledges others | 2.7 s | 4.5 s | 36.6 s | 13.3 s |
| With `847f671` | Incoming HTTP batches limited by bytes | 2.4 s | 4.3 s | 23.7 s | 15.6 s |
| With `1523769` | The leader queues the backlog unverified | 3.1 s | 5.2 s | 17.2 s | 1.9 s |
| `d01fea0` | | 3.4 s | 5.2 s | 16.7 s | 1.4 s |

1. **Capacity** fixed the first two faults. After the third, the backlog stayed until the load ended, although blocks were a
   third full.
2. **Wrong guess: the SDK.** A batch that took 3 s made its node suspect, which could send all load to a few nodes. The change
   gained nothing, and the nodes' counters showed an even load. It stays, because it avoids repeating slow batches.
3. **The HTTP limit.** Logging the SDK's errors showed 25,000 refusals a second for "32 incoming batches". The likely loop is
   that retries make the driver slow, so that bodies arrive long after their headers and hold the permits. The limit was meant
   for memory, so it now counts bytes.
4. **Resends.** The backlog then reached the leader, which kept 48,000 transfers and dropped the rest. Nodes resent those every
   two seconds, and the leader fell to one or two batches a round, 5,000 to 15,000 transfers/s. Admission also stayed open part
   of the time, since the leader reported congestion only to nodes that had just sent something. Now it queues up to 262,144
   transfers unverified, verifies them as their turn comes, and tells every peer each 100 ms. Nodes wait four times as long to resend.

**Fairness.** Expiry is the only evidence of a transfer's age, and its client chooses it. Ordering by expiry alone would let a
flood of short expiries starve everyone else. The first design (`163c696`) gave half of each block to an overflow queue ordered
by expiry. It made the leader verify transfers that it then evicted, and became unnecessary once the leader stopped dropping.
What remains is at admission: a transfer that expires before the last 64 refused ones is exempt, for at most half of a node's
commits. I did not measure that rule's own gain. A window for each node, as in TCP, would bound the leader's memory better, but
would slow a burst at one node by several round trips.

The block size limit does not bind: few blocks were full during a drain, and the leader's CPU time came first.

### 27% of stake fails at the freeze

At 4,000 transfers/s, the ten largest lose power for 8 s. The worst p99 is that of any 100 ms. The handoff p99 is lower when the
failure delays the freeze's commit, which moves the window past the slowest transfers.

| Commit | Seed | Leader, successor | Handoff p99 | Worst p99 | Gate |
| --- | --- | --- | --- | --- | --- |
| `1523769` | 21 | Europe, Europe | 1,995 ms | 2,155 ms | 2.95 s |
| `bcc483f` | 21 | Europe, Europe | 2,155 ms | 2,208 ms | 3.03 s |
| `bcc483f` | 21 | Europe, Europe | 1,214 ms | 2,192 ms | 2.1 s |
| `d01fea0` | 21 | Europe, Europe | 1,350 ms | 2,231 ms | 2.2 s |
| `d01fea0` | 42 | US east, US west | 1,236 ms | 1,680 ms | 1.7 s |
| `d01fea0` | 43 | The leader did not fail | 1,051 ms | 1,280 ms | 1.7 s |

In Europe, 808 ms passed between the last proposal and the successor's first: most of it until the connections were reset, and
250 ms for the timeout certificate. The slowest transfers were in the failed leader's last two blocks, had already waited 0.5 to
0.7 s, and needed two or three more rounds of 250 ms. That is about 2.1 s, and no payload is on that path.

**Tried: forwarding to the successor as soon as the leader's connection closes** (`bcc483f`, reverted in `d01fea0`). The first block
then had 2,806 transfers, but took 110 ms longer, and the slowest transfers gained nothing.

### One transfer in a request

| Seed | Driver's allocator | p50 | Steady p99 | Handoff p99 | Send delay p99 | Mean at the nodes |
| --- | --- | --- | --- | --- | --- | --- |
| 21 | Default | 1,519 ms | 2,556 ms | 2,744 ms | 454 ms | |
| 34 | Default | 1,179 ms | 1,795 ms | 1,965 ms | 278 ms | 810 ms |
| 21 | Tuned | 784 ms | 1,267 ms | 1,299 ms | 224 ms | 633 ms |
| 34 | Tuned | 1,129 ms | 2,102 ms | 2,138 ms | 323 ms | |

The driver is the limit: its eight workers were each half busy, an earlier sample of its stacks showed them waiting for `malloc`
locks, and its round trip to the nodes rose to 13 ms. Larger thread caches (`GLIBC_TUNABLES`) seemed to help, but that run had
central leaders, and the next, under a leader in Asia, was no better. Showing this case needs several drivers with one history.

### A slow link at the leader

At 4,000 transfers/s, the third largest validator's link is limited to 20 Mbit/s, half of what a leader needs. One run each,
with seed 21 and one handoff.

| | p50 | Steady p99 | Handoff p99 | What happened |
| --- | --- | --- | --- | --- |
| Terms of 64 rounds, slow from the start | 490 ms | 713 ms | 681 ms | Its predecessor named another candidate |
| Terms of 64 rounds, slow from about when it took over | 726 ms | 1,942 ms | 1,055 ms | It timed out after 2 s; the worst p99 was 2.5 s |
| Rotation, slow from the start | 634 ms | 2,553 ms | 3,049 ms | p99 was 2.2 to 3.4 s throughout |

I expected a stable leader to hold the chain at its link's speed for a whole term. Its round timed out instead. Rotation's figure
also includes four dead machines, and it had a p99 of 2.3 s without any fault. A link that is slow enough to cause a backlog and
fast enough to avoid the timeout was not tried.
