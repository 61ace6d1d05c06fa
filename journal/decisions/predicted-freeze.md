# Starting the DKG when the freeze is proposed

## Problem

The gate was three commits and five one-way delays, and the target is 1,700 ms in the worst handoff of every run. These are the times on 170 two-core hosts, at which half of the nodes with the role had finished each step.
The ten largest validators were paused. `RUST_LOG=handoff_dkg::gate=debug` logs the steps.

| Freeze seen | Dealt | Dealings received | Candidate sent | Received | `Ready` | Certified | Committed | Switch signed | Committed | Boundary | Checkpoint |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 34 | 63 | 161 | 250 | 272 | 313 | 439 | 835 | 934 | 1,278 | 1,585 | 1,746 |

A validator computes for about 70 ms of that, and an aggregator for 90 more. The rest is waiting for messages, so only a change of the coordination can gain much.

## Options

| Option | Gain | Verdict |
| --- | --- | --- |
| **Run the DKG from the freeze block's proposal** | One commit, less the proposal's way to the dealers | Chosen. No message and no rule changes |
| Run it seconds ahead, for the pending set, with a session id that omits the freeze block | At most 190 ms more | The share weights depend on every stake. The reference run changes 3.5 stakes a second up to the freeze, so the session would almost never be the committed one |
| Close the pending set earlier than the freeze | The same | That is the freeze under another name |
| Predict from the executed pending set alone | | At that rate, about two thirds of the freezes have a stake change in an uncommitted ancestor |
| Execute the uncommitted blocks on a copy of the whole state | | Copies of the ledger share one account index, and an application need not support two writable copies. A guess must not be able to change the real state |
| Endorse when the transcript is prepared | 140 ms | The old key could sign for a transcript that never commits |
| Compute endorsements and checkpoint parts ahead | 1 to 2 ms | That is the measured time from the commit to the endorsement |
| A shorter tail | Up to 300 ms | The next epoch cannot propose before the switch commits, so no block would carry transfers for the time saved |
| Propose in the next epoch once the switch is prepared | 140 ms | It changes the voting rules, and needs a second durable safety record: see [the switch](switch.md) |
| Connect the joiners before the freeze | None | I had assumed that they connect at the freeze. As observers, they already dial every validator |

## Design

The session id covers the freeze block's hash and the next set. A validator that has all blocks from its head to the first one past the freeze time passes them to the executor. That runs the real epoch machine on a copy,
and the stake changes on a copy of the staking module, with unlimited funds. The keys actor then runs the session as usual, except for the command, the status and the progress reports.

Safety needs nothing new. The [proof](../../docs/protocol/dkg-proof.md) lets the adversary obtain dealings for any admissible session, and a predicted set is admissible because its keys pass the same proofs.
An attestation or a `Ready` names its session, and voters accept only the committed one. Nothing is signed with the old key before the transcript's commit.

| Case | Result |
| --- | --- |
| A stake change lacks funds, or the freeze block is replaced | The committed session replaces the predicted one. The gate is as long as before, and the dealings are computed twice |
| An uncommitted ancestor has a command, such as a placement | No prediction, since the command is unverified and can change the collectors |
| The freeze selects a protocol version | No prediction. A scenario showed that a validator which went back to the old program at the freeze had already confirmed the new version |
| A node has no prediction, like a joiner or an older program | It buffers the messages until its commit, as it did before |
| A leader proposes a freeze block that never commits | One session in that epoch, which ends after 10 s. A block beyond the clock drift starts none |

**A fault at the freeze's commit now comes after the dealings.** To fail dealers before they deal, a scenario needs a negative `offset_ms`, and a study needs `--fault-lead-ms`.

## Result

`handoff-simulate --reference --rate 4000 --host-speed-spread 2 --fault paused-largest --fault-seconds 3`, with this change alone. Times are simulated ms after the freeze's first commit.

| Seed | | Predicted | Candidate sent | Transcript committed | Switch committed | Boundary | Gate | Handoff p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | Before | | | 843 | 1,318 | 1,655 | 1,817 | 515 |
| | After | −274 | −47 | 573 | 1,064 | 1,410 | 1,579 | 516 |
| 13 | Before | | | 845 | 1,326 | 1,669 | 1,816 | 532 |
| | After | −284 | −66 | 535 | 1,017 | 1,358 | 1,507 | 529 |

The gate is 238 and 309 ms shorter, and the p99 is unchanged. The simulator charges nothing for a dealing.

The gain does not depend on the paused validators' dealings. With 40 validators and seed 21, the gate was 1,203 ms when the three largest paused at the freeze, and 1,181 ms with `--fault-lead-ms 200`, when none of them dealt.
A campaign from seed 61,400,000 was stopped after 278 seeds, of which none failed.

On the 170 hosts, a later commit with this and other speed work had these times without a fault. The certified transcript follows the freeze by 300 ms less, and the faster commits of the other work explain the rest.

| Half of the nodes, one handoff each | Candidate sent | Certified | Transcript committed | Switch committed | Boundary | Checkpoint |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 238 | 387 | 680 | 1,067 | 1,363 | 1,494 |
| After | −67 | 84 | 373 | 729 | 975 | 1,076 |

Before that, an aggregator took 42 to 123 ms from its last needed dealing to its candidate, although a verification takes about 30. It decoded the dealings that had arrived during that verification, which it now skips.
That was not measured by itself. It saves about 0.5 ms for each of up to 50 dealings.

## What remains

The gate is now the rest of the DKG (190 ms), three commits (340 ms each with the ten largest paused), and two rounds of partial signatures (130 to 160 ms each). The commits are those of any transfer. Each round needs shares from a
distant region, and about 20 ms to combine them.

## A test that raced the announcements

The key-value example's activation test voted for a freeze at the start of each epoch until version 6 was active, and timed out once. No handoff hung: its epochs took 0.22 s, and each node announces a version only every 0.5 s.
With the four nodes' timers moved 125 ms apart, four of five runs passed 90 epochs without an activation. The test now waits for the announcements before it votes, as an operator must, and passed all five.
