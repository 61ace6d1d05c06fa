# `Ready` commits with the transcript

## Problem

In 0.3.0, endorsements and `Ready` signatures were collected side by side after the transcript's commit. A collector
therefore held the old key's signature even if the incoming set never became ready. A joiner with 55% of the new stake
held enough new shares to sign checkpoints, and light clients accepted them for an epoch that never began.

## Options

| Option | Commits | Verdict |
| --- | --- | --- |
| A third command for `Ready`, between the transcript and the switch | 3 | Adds a commit and a message delay to the gate |
| Endorse after seeing a `Ready` certificate that is not in the log | 2 | Adds a round trip, and a later removal of a member could not know whether the old key has signed |
| `Ready` for each candidate, and again for the statement as in 0.3.0 | 2 | Needs no new state, but the joiner can sign the first and withhold the second |
| **`Ready` for each candidate, committed with the transcript** | 2 | Chosen |

`Ready` names the session and the transcript's hash, because the statement depends on the block that commits it. The switch
keeps its bytes and repeats the committed signatures. Attestations stay, so that the key's secrecy does not rest on the
incoming set alone.

A stalled handoff now waits in `frozen`, where the messages are large. With every validator an aggregator, resends of a
28 KB candidate would be 150 × 150 × 28 KB every 2 s. A resend is therefore an offer of the hash.

**Chains of 0.3.0.** Its transcript command leads to `KeyCommitted` without readiness, which keeps its encoding. Keeping
0.3.0's protocol for that state would have kept the defect and a second collector. Instead the validators treat the
committed transcript as the only candidate and commit it again. The statement stays, since the old key may have signed it.
Voters refuse 0.3.0's two commands, and the state machine still executes them. Four nodes of the real 0.3.0 program were
killed in `frozen` and in `key_committed`, and finished that handoff and the next after the upgrade.

## Secrets go through `blst`

A dealing to 270 shares was one pass of our AVX-512 code, and is now 540 calls of `blst_p1_mult`.
These are CPU times from `handoff-bench dkg` on a Zen 5 machine whose other hardware threads were busy. The 0.3.0 program is a
release build, and the new one is in the development profile. The first row alternated three times, and the second ran once.

| Validators, shares | Dealing, 0.3.0 | Dealing | All work of a validator that deals, 0.3.0 | Now |
| --- | --- | --- | --- | --- |
| 150, 270 | 15 ms, in the crate's benchmark | 84 ms | 31 to 32 ms | 100 to 108 ms |
| 1,000, 2,000 | 123 ms | 577 ms | 231 ms | 691 ms |

The expected cost was 38 ms, and on this busy machine it is 70. Sizes are unchanged, and so is the cost without AVX-512. A
table of multiples of `h` would save part of it, but would put our own table lookup on the secrets again.

## The gate

`cargo run -p handoff-dkg --example gate -- 7`, with 150 participants, real cryptography and modelled cores and links. A
commit takes 70 ms on 15 cores and 330 ms on the WAN, and the tail takes 400 ms. The rows for 0.3.0 are the example at
`df03625`, with that protocol's commits (150 and 750 ms) and no tail. Both ran on a busy machine, in the development
profile. These are not measurements of a cluster, and they say nothing about the latency of transfers.

| Scenario | 0.3.0 median, worst ms | Now | CPU s, 0.3.0 | Now | MB, 0.3.0 | Now |
| --- | --- | --- | --- | --- | --- | --- |
| 15 cores | 834, 884 | 979, 1,024 | 2.8 | 5.9 | 6.1 | 6.5 |
| 15 cores, ten largest stopped | 1,418, 1,575 | 1,184, 1,359 | 5.7 | 9.4 | 13.1 | 15.8 |
| 15 cores, ten largest silent | 1,824, 2,086 | 1,293, 1,488 | 6.0 | 8.8 | 8.0 | 10.4 |
| WAN | 2,236, 2,244 | 1,837, 1,885 | 6.6 | 11.3 | 20.2 | 22.3 |
| WAN, ten largest silent | 2,288, 2,303 | 1,870, 1,948 | 5.4 | 12.2 | 15.1 | 17.0 |

The WAN's floor is 1,685 ms: five message delays, two commits and the tail. The added CPU time is about what the slower
dealings of 45 to 105 validators explain; the changes were not timed separately. Without faults, the gate on shared cores is
longer than before, because of the tail and the dealings.

With the ten largest silent on 15 cores, about 95 validators deal, which is most of the time before the first commit. The
tail and the two commits are 540 ms. Each of these variants ran once, side by side, and none is beyond the noise:

| Variant | Median ms | Worst ms | CPU s |
| --- | --- | --- | --- |
| Chosen | 1,376 | 1,813 | 11.3 |
| A request asks for 1% more stake than is missing, not 4% | 1,363 | 1,520 | 9.9 |
| The first request follows the last dealing after 25 ms, not 50 | 1,390 | 1,509 | 10.4 |
| 54% of stake deals unprompted, not 58% | 1,429 | 1,575 | 10.9 |
| 84% deals unprompted | 1,391 | 1,624 | 11.5 |
| Backups wait a whole step timeout per rank before they sum, not 1/3 | 1,475 | 1,761 | 10.0 |
| 0.3.0 | 1,826 | 2,086 | 5.4 |

A trace showed one wrong guess: the second request was timed from the first, so a slow second wave started a third, and 120
validators were asked to deal. Arriving dealings now postpone every request.

Not built: dealing ahead of the freeze. The products `r·ek` for the current keys, and `t` of the `W` products `p(j)·h`, do not
depend on the frozen set. By calculation that moves about 3/4 of a dealing out of the gate. It keeps a dealer's secrets for a
whole epoch, and costs CPU time in validators that are never asked to deal.

## Cost follows stake

Remembering invalid senders is not enough, since 850 validators of stake 1 would still cost one bisection per epoch, and a
step of a bisection of dealings takes as long as a transcript's verification. So a collector verifies only the largest signers
that reach the threshold. Invalid signatures also arrive first, because their senders verify nothing, so validators below
1/4,000 of the stake count only after a step timeout. With 1,000 validators and Zipf stakes of exponent 0.6, none is that
small; a limit of 1/1,000 would have delayed almost half of the stake.

## Deleted

The quadrupled deferral after a switch and the late sync of an epoch's set and transcript gained nothing beyond the noise
([one-machine-latency.md](../measurements/one-machine-latency.md)). The thread-local hash cache was never measured by itself. `HashedMessage`
lets a caller share the hash explicitly, which saves 0.09 ms of a signature's 0.22 ms.
