# A DKG that waits for no paused validator, on any hardware and with 1,000 validators

## Problem

With the ten largest of 150 validators paused, the gate of 0.4.0 was 1.8 to 2.4 s across five regions. `shared_cores` selected
other rules, and most tests ran those. Fixed timeouts turned a shortage of CPU time into more work. With 1,000 validators, one
aggregator received about 100 MB and sent 170 MB.

## Method

    cargo run -p handoff-dkg --example gate -- --validators 1000 --fault largest-paused --seed-count 2

The example runs real participants, each with its own verification, and charges their thread CPU time to modelled cores. Each node
has 1 Gbit/s in one of the five regions, and a commit takes its three message delays plus 50 ms. A change of leader takes no time.
Stakes are Zipf with exponent 0.6. "Before" is the example at `45ae265`, with the protocol of 0.4.0.

These are not measurements of a cluster. The machine was busy, and the same work took up to 1.5 times as long at one time as at
another. Only rows that say so ran side by side. Bytes and message counts hardly depend on the load.

## Paused validators

| 150 validators, 12 seeds: gate in ms | Before: median, worst | Now |
| --- | --- | --- |
| No fault | 1,350, 1,455 | 1,261, 1,280 |
| The ten largest pause | 1,773, 1,850 | 1,547, 1,569 |
| The leader and the nine largest pause | 1,755, 1,856 | 1,555, 1,573 |

I expected paused aggregators to explain the long gates. But all three are among the ten largest in only about 2% of sessions, and in
none of these runs was the gate a step timeout longer. **The aggregator's region mattered far more.** With 27% of stake paused, every step needs the farthest region. That is
70 ms from the leader's region and up to 125 ms from the others, and the gate has five such hops and two more to the leader.

| Change | Gain by itself |
| --- | --- |
| The first two collectors are preferred leaders outside the largest third of stake | The table above, where no aggregator pauses midway. In the test with all large validators and one more aggregator paused, 1,230 ms became the floor of 650 |
| Attestations and `Ready` go to all four collectors | In the test whose aggregator pauses after sending its candidate, 1,300 ms became 650. A handoff has 3,900 messages instead of 2,500 |

The third aggregator is still sampled from the whole set, because faulty validators can make themselves preferred leaders.

Rejected on paper:

- A roll call of the aggregators at the freeze misses one that pauses a millisecond later.
- Sampling without regard to stake gives every rank to many tiny validators.
- Verifying all three candidates removes the step timeout after an aggregator that reaches only some validators, but triples the verifications.

In the whole simulator (`--reference`, seeds 11 and 12), the two faults had gates of 1,820 to 2,384 ms in 0.4.0, and now have 1,685 to
1,711. That includes the new consensus. The transcript commits at about 770 ms, the switch at 1,250 and the boundary at 1,560. The
three commits take about 930 ms of that, so the next large gain is a boundary that needs no commit of its own.

## One protocol

Six conditions on `shared_cores` became the numbers of `DkgProfile`. Two rules became general: a candidate goes to a prefix by stake,
which is 100% by default, and to the rest once answers from 1/3 of stake have stopped. The protocol tests run with each profile.

Each timeout is now extended by three times the node's *lag*, the time from its deadline to its next call. The first version failed its
test: an aggregator is now a small validator, which may not deal, so it had measured nothing and requested dealings from everyone.
It now creates its own dealing before its first request. Pausing the timers while a node is busy was rejected, because a flood would stop them.

| Six cores, AVX2, six seeds, side by side | Before: median, worst ms; CPU s | Now |
| --- | --- | --- |
| No fault | 824, 873; 4.0 | 809, 873; 3.8 |
| Ten random validators pause | 814, 1,071; 4.0 | 869, 913; 3.8 |
| The ten largest pause | 1,518, 1,644; 7.5 | 1,467, 1,659; 7.7 |
| The ten largest stop | 1,679, 1,912; 8.9 | 1,591, 1,998; 8.7 |
| The ten largest pause, without `shared_cores` | 1,408, 2,055; 8.4 | 1,449, 1,899; 8.0 |

**So the DKG gives nothing back on one machine, and contributes nothing to the target of 0.8 times.** A first comparison showed 0.8, but
its runs were minutes apart and the difference was the machine's load. With 27% of stake absent, the thresholds require about 80 dealings
and 120 verifications of 30 to 35 ms each, which is most of that CPU time. Only cheaper cryptography or more idle cores shorten it.

- Tried and dropped: skipping the portable code's subgroup checks of the encryption keys. A verification took 0.72 to 0.94 of a
  dealing's time instead of 0.87 to 0.90, which does not justify a new precondition.
- Not built: computing `r·ek` before the freeze. By calculation it saves a quarter of the CPU time without AVX-512.

## 1,000 validators

The ten largest pause. Each row has two seeds. The costs are those of the busiest node, which is an aggregator, and of the median node.

| Validators | Version | Gate ms | CPU ms | MB received | MB sent | Messages received | Messages sent |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 150, 12 seeds | Before | 1,633 to 1,850 | 110; 43 | 2.4; 0.06 | 4.2; 0.10 | 525; 2 | 189; 15 |
| | Now | 1,529 to 1,569 | 98; 32 | 2.5; 0.07 | 4.3; 0.10 | 905; 3 | 296; 24 |
| 300 | Before | 1,679, 1,748 | 204; 56 | 9.5; 0.16 | 15.9; 0.20 | 1,061; 3 | 317; 17 |
| | Now | 1,633, 1,652 | 193; 64 | 7.5; 0.15 | 8.4; 0.10 | 1,693; 3 | 400; 25 |
| 500 | Before | 1,984, 2,089 | 526; 115 | 26.0; 0.18 | 45.8; 0.32 | 1,796; 6 | 1,161; 15 |
| | Now | 1,702, 1,732 | 270; 107 | 9.3; 0.26 | 10.5; 0.16 | 2,837; 3 | 643; 27 |
| 1,000 | Before | 3,159, 3,676 | 1,461; 297 | 102.8; 0.51 | 171.8; 0.63 | 3,593; 12 | 3,930; 17 |
| | Partial sums only | 2,610, 2,741 | 584; 200 | 16.5; 0.35 | 174.9; 0.32 | 5,532; 7 | 3,680; 21 |
| | Relayed candidates only | 2,676, 2,779 | 1,391; 187 | 103.5; 0.34 | 18.8; 0.63 | 4,806; 5 | 2,125; 21 |
| | Now | 2,001, 2,162 | 535; 197 | 16.6; 0.36 | 20.2; 0.32 | 4,247; 5 | 2,124; 19 |

With 1,000 equal stakes and ten random validators paused, one run of each side by side took 2,742 ms before and 1,762 now.

Both rows with one change also have the new collectors. The example does not report relays apart. By calculation, one receives 5 MB of
dealings, and sends 5.5 MB for each candidate.

- **Two relays for each group, shared by all aggregators.** A tree for each aggregator loses a group with each silent relay. With a
  fifth of the nodes silent, by calculation 64% of stake would get the candidate, which is no quorum. With two relays it is 77%.
- **The fan-out of an aggregator is about 100, not 32:** 60 relays and the 40 largest validators. A third level would add two hops
  and two verifications to save at most 0.2 s of transmission. In a group, the ten largest validators could hold up a fifth of the stake.
- **Groups follow stake, not regions.** Every node derives them from the session alone, and tiny validators can harm only each other.
- **A relay sums at 2/3 of its group,** so it needs no timer. Therefore every validator deals.
- **Relays verify,** which costs about 0.1 s in each direction. Otherwise one tiny dealer in each group could spoil every sum, and a
  relayed candidate would need the aggregator's signature.
- **No erasure code.** The copies take an aggregator 0.16 s, and shards cannot be verified before they are passed on.
- **Signatures, endorsements and checkpoint parts stay direct.** They are about 4,000 messages, but by calculation under 2 MB. Partial
  signatures cannot be added before the signers are known, so a relay could only concatenate them. The example charges nothing for a
  packet in the kernel, which would add 0.1 to 0.6 s of a collector's CPU time at 25 to 150 µs each.

The crate grew from 2,885 to 3,675 lines, so the aim of less code was missed. Not measured: Byzantine relays at 1,000 validators. By
calculation, ten invalid partial sums cost an aggregator about 45 verifications, or 4 s.
