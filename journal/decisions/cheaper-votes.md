# Cheaper signatures and pairings for each block

## Problem

At 4,000 transfers/s and 40 blocks a second, a node of the reference run used 0.29 cores, against a target of 0.22. `perf` on ten voters and five
collectors or gateways (two-core AMD EPYC VMs with AVX-512 IFMA) gave these percents of a core:

| | Voter | Collector or gateway |
| --- | --- | --- |
| Replica: the vector pairing | 4.1 | 13.5 |
| Replica: `blst`, for hashes, signatures, subgroup checks and sums of keys | 2.4 | 5.5 |
| Replica: its other code, the allocator and copies | 3.7 | 11 |
| Replica: the kernel, mostly to wake other threads | 1.7 | 5.9 |
| Verifier, without the kernel | 1.7 | 3.0 |
| Journal, mostly in the kernel | 1.8 | 2 |
| HTTP | 2.0 | 1.9 |
| Network | 1.5 | 6.2 |

A voter makes two signatures and two pairing checks for each block, and none is repeated. Outside the curve arithmetic, no function of the replica has
over 0.12: `Consensus::poll` has that, and the look-ups of round trips 0.10. So I had guessed wrongly that `poll` repeats much work.

## The limit

One vector product or reduction is 128 IFMA instructions, of which these cores run one in a cycle. A check had about 6,300 such *units*.

| Units for one step | Before | After | How |
| --- | --- | --- | --- |
| Squaring in the Miller loop | 20 | 11 | Two products in `Fp6`, in the even and the odd lanes |
| Doubling in G2 | 10 | 6 | Four values of `Fp2` fill one vector, and one slot computes `a² - 12b²` |
| Evaluating two lines | 8 | 4 | The same layout |
| The generator's line | 11 | 8 | Its first coefficient is normalized to one |
| The key's line | 11 | 11 | |
| Final exponentiation, in all | 2,170 | 2,300 | It took over 11 products from `blst` |

That leaves about 5,000 units, or 210 µs at 3 GHz. The vector code takes about 260.

## Each change

One thread of a loaded Xeon (model 207) ran each operation 2,000 times. A cell has the least time in µs of each of three alternating runs. Each
row adds to the one above. The certificate has 101 of 150 signers.

| Change | Verify a certificate | Hash and sign a vote |
| --- | --- | --- |
| Before | 550, 511, 529 | 203, 203, 204 |
| The table above | 417, 418, 459 | 196, 204, 203 |
| Two reductions are interleaved, and skip their lowest product | 400, 424, 415 | 204, 204, 211 |
| One G1 point is spread over the lanes, to sign and to check the subgroup | 388, 388, 391 | 143, 150, 143 |

A voter's curve arithmetic for one block thus fell from 1,470 to 1,070 µs. On the AMD hosts, vector code was about 1.3 times slower and `blst` 1.3
times faster than here, so the last row gains less there. By calculation, a voter saves 1.4 percent of a core, and a collector 4.

- **Failed: vectors of 256 bits for the single point,** whose doubling needs four lanes. The multiplication took 84 µs against 63, since one
  reduction is a chain of dependent instructions. It was not tried on AMD.
- A constant mask compiled to masked loads, which the test of constant time refuses. The masks are now opaque vectors, at no measurable cost.

## What stands in the way of 0.22

Nothing else is both large and free of latency. These gains are by calculation, in percent of a core for a voter:

| Not built | Gain | Cost |
| --- | --- | --- |
| One check for a prepare and a commit certificate | 1.5 | One of them waits 12 ms on average |
| 25 blocks a second | 6 | 15 ms |
| Verifying and executing small blocks on the replica's thread | 0.8, since a wake-up costs about 45 µs | A vote waits behind either |
| Sums of keys from the previous certificate's | 0.2 | The simulator's count of work would depend on a cache |
| Compressed cyclotomic squarings | 0.2 | Five more inversions take most of the gain |
| No flush of a commit record between two syncs | 0.2 | A restarted node could not serve what it has acknowledged |

A trace of four nodes in a local network of 40 showed, for each block, three wake-ups of the journal's thread, one each of the verifier, the executor and
the archive, and at least 1.5 of the payload thread by the replica. All but the archive and the payload thread wake the replica in turn.
