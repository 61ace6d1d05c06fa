# Speed of the PVSS and of certificates

## Problem

Two paths matter. Each validator signs one vote and verifies one certificate per block, which took 1.5 ms of a 2 ms
budget. And all 150 processes deal and verify a transcript at once, which took 0.1 s each with equal stakes and 0.17 s
with skewed ones: 15 to 25 CPU-seconds inside a handoff.

Both are chains of 381-bit field multiplications, which `blst` does one at a time in assembly. The processor (AMD EPYC,
a nominal 2.6 GHz) has AVX-512 IFMA, with which eight multiplications take 264 instructions.

## Method

`cargo bench -p handoff-crypto --all-features`. Other jobs shared the machine and changed times by up to 1.7 times, so
the variants ran side by side for six rounds. Tables give the best time, and after the slash the worst round's median.
W is 270 with 150 equal stakes, unless stated.

## The vector backend

Each row disables one part of the final code, so it shows that part's own gain. Times are in ms.

| Disabled | Certificate | Deal | Verify transcript | The same, Zipf exponent 1 |
| --- | --- | --- | --- | --- |
| Nothing | 0.42 / 0.72 | 9.8 / 15.0 | 10.1 / 14.9 | 28 / 46 |
| Vector pairing | **0.99 / 1.72** | 10.2 / 16.7 | 10.7 / 17.5 | 33 / 53 |
| Vector encryption | 0.43 / 0.81 | **48.0 / 78.5** | 9.8 / 17.0 | 28 / 45 |
| Vector multi-scalar multiplication | 0.44 / 0.79 | 10.2 / 17.2 | **18.9 / 30.7** | 50 / 83 |
| Vector square roots | 0.43 / 0.81 | 9.8 / 17.1 | **14.2 / 23.1** | 32 / 54 |
| All four: the portable path | 0.95 / 1.63 | 46.4 / 72.2 | 23.0 / 36.0 | 58 / 98 |
| Projection (a subgroup check per point instead) | 0.43 / 0.79 | 9.9 / 17.0 | **28.6 / 47.2** | 44 / 70 |

- **Field.** Eight 52-bit limbs leave 35 spare bits, so sums of products share one reduction and nothing needs a
  conditional subtraction.
- **Points.** Complete projective formulas need no branch for doubling, the identity or points of small order. The same
  code therefore serves secret scalars and hostile input. Straus's method serves every size.
- **Encryption.** `p(j)·h + r·ek` shares its doublings. The planned fixed-base table for `h` would save nothing, since the
  doublings are needed for `ek` anyway.
- **Pairing.** One pairing has no eight independent instances, so the six `Fp2` coefficients of one `Fp12` value take
  six lanes. The tests compare the result with `blst` bit for bit.
- **Square roots** are only hints: `blst` checks that the point is on the curve and has the given encoding.

Own field arithmetic on the consensus path is a risk that a library would not be. We accepted it for 2.3 times on the
hottest path, and kept `blst` as the reference and the portable path.

## Smaller steps

| Change | Operation | Before | After |
| --- | --- | --- | --- |
| Lines on lanes, instead of `blst_precompute_lines` (`b9e1b91`) | Certificate | 0.51 / 0.88 | 0.52 / 0.84 |
| | Transcript, Zipf exponent 1 | 30.9 / 51.8 | 29.9 / 47.0 |
| Subtract the 49 absent keys from a cached sum, instead of adding 101 (`47f30ff`) | Certificate | 0.52 / 0.84 | 0.44 / 0.79 |
| Scale the terms of a signature batch on lanes | 100 signatures | 72 / 118 | 65 / 87 |

Wrong guesses:

- We expected the vector lines to save 70 µs per pairing. They save between nothing and 10%, within the noise for one
  certificate, because additions on broadcast values cost about as much as the products. They stayed for the
  many-pairing case.
- We expected batching to halve the cost of verifying threshold signatures. Decoding and subgroup checks cannot be
  batched, and the vector final exponentiation is cheap, so a batch takes 0.65 ms per signature against 0.70 ms. Threads do the
  rest: 4,380 signatures took 0.64 to 0.83 s on 8 threads of the loaded machine.
- Since the low-degree test runs on ciphertexts, no FFT is needed. The dual codeword `(τ − x)^(W−t)` times binomials
  takes `O(W log W)` scalar operations, and a dealer evaluates by finite differences.

## Result

`handoff-bench dkg`, median of five runs (worst run in parentheses):

| Set | W | Validator, ms | Deal | Verify | Aggregator, ms | Transcript | Verifying every dealing |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 150 equal | 270 | 23 (23) | 11 | 10 | 30 (31) | 28,101 B | 0.50 s |
| 150, Zipf 0.6 | 216 | 42 (42) | 18 | 21 | 48 (49) | 26,367 B | 1.1 s |
| 150, Zipf 1 | 277 | 56 (59) | 24 | 31 | 48 (50) | 30,449 B | 1.3 s |
| 1,000 equal | 2,000 | 163 (172) | 90 | 61 | 848 (856) | 193,591 B | 20 s |
| 1,000, Zipf 0.6 | 1,509 | 228 (237) | 103 | 96 | 970 (980) | 179,719 B | 34 s |

The first row took 34 ms in another run, at a load average of 20. The second row was also measured during a slow period.

## The endomorphism

A validator of 1,000 took 207 ms against a limit of 200, and its dealing was over half of that. A dealing now splits each scalar into two halves of 128 bits (GLV), so it needs 130 doublings for each ciphertext instead of 260.
The split is one multiplication by a reciprocal, without a correction step and so without a branch. The trace test covers it.

These are three alternating runs of `handoff-bench dkg` in ms. The load average was above 100, which made the old program 1.2 to 2 times slower than in the earlier figures.

| Validators | Dealing before | After | Validator before | After |
| --- | --- | --- | --- | --- |
| 150 | 19.5, 20.0, 18.5 | 15.9, 16.9, 15.4 | 41.6, 42.0, 44.8 | 40.0, 39.6, 37.4 |
| 1,000 | 164, 137, 160 | 133, 107, 128 | 303, 251, 294 | 262, 233, 260 |

A dealing is 20% cheaper, and not the expected 30%: the polynomial, the keys' decoding and the G2 points remain. The ratio of 0.89 would make the 207 ms about 183, which **no idle machine has confirmed**.

## What remains

Counting only IFMA instructions, at two per cycle and 2.6 GHz, a dealing at W = 270 needs 34 groups of 268 doublings
(1,976 instructions each) and 111 additions (2,760 each): 5.5 ms against 9.8 ms measured. The rest is carry propagation,
table scans and the G2 points.

- About 45% of a certificate check is now scalar `blst` code: hashing to the curve, one subgroup check and the key sum.
  Signing a vote (0.14 ms) is all scalar.
- Each slot costs a verifier about 0.5 ms, in G2 decoding, subgroup checks and a pairing. With skewed stakes this
  dominates. A vector G2 would reduce it.
- An aggregator is quadratic, `dealers·W` decodings and additions in scalar code, and is the largest cost at 1,000 members.
