# Ed25519 batch verification

**Decision.** `verify_batch` runs this project's vector verifier, on eight lanes with AVX-512 IFMA or on four lanes
with AVX2 and FMA, and `ed25519-zebra` on other CPUs. At 128 signatures per batch it takes 2.0 µs per signature with
IFMA and 5.8 with AVX2; the library takes 19.6. The IFMA verifier came first, and [AVX2](#avx2) has its own section.

## Problem

Every validator verifies every transfer. With 150 validators on one 32-core machine and 4,000 transfers per second,
that is 600,000 verifications per second, in batches of about 60 to 200. At the library's 19.6 µs they occupy 11.8
cores. At 2.0 µs they occupy 1.2.

## Method

    cargo run --release -p handoff-ed25519 --example batch_benchmark

Messages are 32 bytes, senders are Zipf(1.0) over 100,000 keys, and every process uses a new seed. A sample is the
median over up to 101 batches (3 batches at size 8,192, so that column is noisy). The machine is a virtual AMD EPYC
(family 26) measured at 2.7 GHz, shared with other work. The same binary varied by a factor of two from minute to
minute, so the versions ran in rotation, eight processes at a time. The tables give µs per signature: the best sample
at each batch size, then the median and the worst sample at 128. Only the best samples are stable enough to rank small
changes, and differences under 0.03 µs are noise.

## Libraries

`ed25519-zebra` 5.0.1 on `curve25519-dalek` 5.1.1, 6 samples each.

| Option | 1 | 8 | 32 | 128 | 1,024 | 8,192 | Median | Worst |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Single verification | 45.7 | 47.0 | 47.1 | 48.7 | 47.6 | 64.6 | 60.0 | 69.0 |
| Batch, AVX2 backend (the portable path) | 62.1 | 26.8 | 22.7 | 19.6 | 14.9 | 13.7 | 27.0 | 29.6 |
| The same, library built without overflow checks | 55.0 | 25.4 | 22.0 | 19.0 | 14.3 | 16.0 | 26.1 | 28.8 |
| IFMA backend, without overflow checks | 34.2 | 17.7 | 17.6 | 13.5 | 10.8 | 10.3 | 18.5 | 20.1 |

The library's build script enables its IFMA backend when the whole build has
`-C target-feature=+avx512ifma,+avx512vl`, and such a binary is not portable. Neither backend vectorizes point
decompression, which is two exponentiations per signature.

## Roofline

A loop of independent instructions measured 0.19 ns per 512-bit IFMA or 64-bit multiplication (two per cycle) and
0.10 ns per addition. In radix 2^51, eight field multiplications take 56 multiplier instructions and eight squarings
take 36. A batch of 128 has 101 distinct keys on average, so it has 230 points with the base point.

| Stage, batch of 128 | Vector operations | Multiplier instructions | µs |
|---|---|--:|--:|
| Decompression | 29 × (251 squarings + about 21 multiplications) | 296,000 | 56 |
| Adding points to buckets | 996 × 7 multiplications | 390,000 | 74 |
| Summing buckets | 291 × 9 multiplications | 147,000 | 28 |
| Final doublings | 243 × (1 squaring + 1 multiplication) | 22,000 | 4 |

The limit for this algorithm is 1.27 µs per signature at 128, and 0.65 µs at 8,192 (3,672 distinct keys). The
verifier reaches 63% and 57% of it. The count leaves out carries, transpositions, hashing and scalar arithmetic.

## Design

- Hashing and decompression handle one input per lane.
- The multi-scalar multiplication is the bucket method with one *window* per lane. One point goes to eight buckets
  that belong to different lanes, so there are no write conflicts and no sorting. Window widths (4; 6, 5 and 5; or 8)
  follow from the point count.
- One *signature* per lane (Straus's method) was the first plan. It was counted, not built: about 11 vector additions
  per signature at every batch size, against 10 at 128 and 4 at 8,192 for buckets, and 2.5 KB of table per point.
- Coefficients have 126 bits rather than 128, so that their signed digits fit 128 bits without one more window. An
  invalid batch passes with probability at most 2^-126, which matches the security level of the curve.
- There was no cache of decompressed keys at first: even with every key cached it would save only 0.2 µs of the
  roofline. [One was added later](../measurements/cost-of-a-transfer.md), which needs no lock.

## Each change

Each row adds one change to the row above. 32 samples each.

| Commit | Change | 1 | 8 | 32 | 128 | 1,024 | 8,192 | Gain at 128 | Median | Worst |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `f696d81` | Vector decompression and buckets | 61.0 | 10.69 | 5.19 | 3.62 | 2.86 | 3.20 | 16.0 | 4.36 | 5.94 |
| `99600e4` | Multiply by 19 with `vpmullq` | 53.2 | 9.45 | 4.68 | 3.28 | 2.63 | 2.91 | 0.34 | 4.19 | 5.44 |
| `eef538a` | Interleave four square roots | 58.7 | 9.23 | 4.53 | 2.99 | 2.26 | 2.62 | 0.29 | 3.52 | 5.67 |
| `30977c2` | Merge repeated keys | 58.9 | 9.35 | 4.24 | 2.87 | 2.08 | 1.88 | 0.12 | 3.43 | 5.31 |
| `25d64a0` | Reduce each scalar sum once | 59.8 | 8.95 | 3.79 | 2.42 | 1.62 | 1.42 | 0.45 | 4.21 | 4.61 |
| `5624da3` | Eight-lane SHA-512 | 59.6 | 8.69 | 3.58 | 2.22 | 1.43 | 1.21 | 0.20 | 2.74 | 4.20 |
| `2a8449a` | Double one point across four lanes | 48.2 | 7.25 | 3.18 | 2.10 | 1.39 | 1.20 | 0.12 | 2.96 | 4.05 |
| `e1f7956` | Transpose with fixed shuffles | 48.2 | 7.26 | 3.16 | 2.07 | 1.36 | 1.22 | 0.03 | 2.38 | 3.35 |
| `a069638` | Skip square roots of padding | 43.2 | 6.94 | 3.15 | 2.01 | 1.34 | 1.13 | 0.06 | 2.46 | 3.76 |

The final version under other conditions, 6 samples (cold) or 24 samples each:

| Condition | 1 | 8 | 32 | 128 | 1,024 | 8,192 | Median | Worst |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Data caches evicted before each batch | 89.3 | 13.27 | 5.26 | 2.42 | 1.80 | 1.89 | 3.15 | 4.02 |
| Dev profile, workspace defaults | 80.0 | 17.69 | 9.39 | 7.69 | 6.64 | 5.46 | 8.93 | 10.42 |
| Dev profile with the package override (kept) | 45.7 | 7.40 | 3.39 | 2.21 | 1.49 | 1.33 | 3.21 | 3.72 |

A batch has a fixed cost of about 40 µs, close to one single verification. Small batches therefore need no separate
path, and one batch of 128 costs much less than sixteen batches of 8.

## What did not help

| Attempt | At 128 | Outcome |
|---|--:|---|
| No overflow checks in this crate | 2.02 against 2.01 | Expected to matter, and does not. The checks stay. |
| No overflow checks in `curve25519-dalek` | 19.0 against 19.6 | 3% on the portable path only. The checks stay. |
| Multiply by 19 with a shift and three additions | 2.15 against 2.01 | Meant to relieve the multipliers, but the extra instructions cost more. |
| `CHAIN_COUNT` 2 instead of 4 | 3.01 against 2.99 | Equal at 128; 0.08 µs slower at 1,024. |
| `CHAIN_COUNT` 8 instead of 4 | 2.00 against 2.01 | No gain. |

Another wrong guess was that scalar arithmetic would be minor. With the library's `Scalar` it cost twice as much as
SHA-512, because every operation reduces modulo the group order.

## Correctness

Validators on different CPUs must accept the same signatures. `crates/ed25519/tests/zip215.rs` compares the vector
verifier with the library on all pairs of small-order and non-canonical encodings, all 64 mixed-order combinations,
`s` at and above the group order, every single-bit corruption, errors that cancel in an unweighted sum, and one
corrupted item at each index of each batch size up to 40. `src/batch/tests.rs` compares field arithmetic at the limb
bounds with big integers, and decompression and extreme digits with the library.

Eight deliberate bugs each failed at least one test: cofactor 4, a dropped digit carry, a dropped borrow, accepting
`s = l`, accepting a non-square in some lanes, a wrong canonical reduction, a wrong one-block length limit, and
constant coefficients.

Both suites run on every backend that the CPU supports. Intel CPUs were not measured.

## AVX2

### Problem

On a 32-core EPYC without AVX-512, 150 validators at 4,000 transfers per second spent about 16 cores in the library
(27 µs per signature), and latency was twice its target. The goal was 6 µs at 100 to 500 signatures per batch.

### Choice of multiplier

The options were counted in vector instructions per four field operations, carries included. Only the last was built.

| Representation | Multiplication | Squaring | Of a multiplication, on the multipliers | Vectors per point |
|---|--:|--:|--:|--:|
| Ten limbs in radix 2^25.5, `vpmuludq` | about 240 | about 150 | 109 | 40, or 20 packed |
| Six limbs, all arithmetic in doubles | about 180 | not counted | about 80 | 24 |
| Five integer limbs in radix 2^51, products by FMA | 171 | 129 | 51 | 20 |

Two FMAs and a subtraction split a 102-bit product exactly into a quotient and a remainder, much as the two IFMA
instructions do; `src/batch/vector/avx2.rs` has the argument. This also keeps the radix and the limb bounds of the IFMA
backend. A backend therefore supplies only lane operations, one multiplication and one squaring. Carries, canonical
forms, point formulas, decompression, buckets and SHA-512 are written once, over the `Vector` trait.

With four lanes, each lane takes 32 bits of a scalar half instead of 16, so the window layout is now computed instead of
listed. For eight lanes the result is the same three layouts.

### Roofline

With twice the operation counts of the eight-lane table, a batch of 128 takes 2.1 million vector instructions to
decompress, 2.7 million to fill buckets and 1.0 million to sum them. At 0.10 ns per instruction that is 4.6 µs per
signature. The verifier reaches about 80% of it, so a further large gain needs fewer instructions.

### Each change

The benchmark now reads thread CPU time, and its modes `ifma`, `avx2` and `portable` force a backend. The machine is
the same, at a load average of 50 to 200. All versions ran side by side, 20 samples each. Differences under 0.1 µs are
noise, and the median and worst samples mostly show the other load.

| Commit | Change | 1 | 32 | 100 | 128 | 250 | 500 | 8,192 | Gain at 128 | Median | Worst |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `095bf3d` | Four lanes, in intrinsics | 137.1 | 11.33 | 7.88 | 7.32 | 6.21 | 5.44 | 3.93 | 12.3 | 9.93 | 13.50 |
| `6cef2cb` | Limb product in assembly; factor 19 by shifts | 100.3 | 9.20 | 6.52 | 6.11 | 5.27 | 4.68 | 3.60 | 1.21 | 7.27 | 11.43 |
| `f47b03e` | No additions to zero columns; fixed product order | 96.4 | 8.77 | 6.19 | 5.89 | 5.01 | 4.42 | 3.45 | 0.22 | 7.24 | 10.78 |
| `cd590cd` | Aligned stack frames | 94.8 | 8.71 | 6.20 | 5.89 | 5.00 | 4.43 | 3.39 | 0.00 | 6.77 | 10.14 |
| `47ee947` | No additions of the identity in bucket sums | 91.4 | 8.45 | 6.14 | 5.83 | 5.03 | 4.51 | 3.41 | 0.06 | 7.06 | 10.32 |
| | The same in the dev profile | 89.8 | 8.46 | 6.07 | 5.77 | 5.02 | 4.43 | 3.40 | | 6.08 | 10.39 |

The first gain is against the library's 19.6. In a separate run, the shifts and the unrolled column order of `6cef2cb`
gave about 0.55 µs and the assembly 0.75. The last two changes show only in small batches. The alignment is kept
because it is one line, and without it spilled registers can straddle cache lines.

The final version and the IFMA verifier before it became generic, side by side at a load average near 35, 12 samples
each (6 for the library):

| Verifier | 1 | 32 | 100 | 128 | 250 | 500 | 8,192 | Median | Worst |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Library | 48.3 | 18.95 | 17.78 | 16.62 | 15.25 | 14.05 | 11.34 | 16.86 | 17.91 |
| AVX2 | 78.3 | 7.32 | 5.24 | 4.92 | 4.31 | 3.81 | 2.97 | 5.12 | 6.10 |
| IFMA, before | 37.0 | 2.69 | 1.83 | 1.71 | 1.49 | 1.29 | 1.20 | 1.81 | 2.08 |
| IFMA, generic | 35.6 | 2.68 | 1.84 | 1.71 | 1.50 | 1.29 | 1.03 | 1.83 | 2.07 |

With AVX2 a batch of one is slower than the library; at eight it is faster (14.6 against 22.5). These figures are from
a CPU that has AVX-512, with AVX2 forced. Zen 2 and Zen 3 were not measured.

### What did not help

| Attempt | At 128 | Outcome |
|---|--:|---|
| An optimization barrier after each column addition | 9.01 against 7.39 | LLVM stopped unrolling the product loops. |
| The same barriers, unrolled by a macro | 7.29 against 6.90 without them | The products were still spilled before the additions. |
| Multiplication as a function call | 7.09 against 6.83 | Far less code, and slightly slower. |
| `CHAIN_COUNT` 8 instead of 4 | 5.93 against 5.99 | No gain. |

### Correctness

An FMA remainder can be negative, so each product starts from `64·p`. The lowest limb can fall by `38.5·2^51`. With
`32·p` as a deliberate bug, the rounding-boundary test produced that extreme, and ordinary valid batches failed too.
Three more deliberate bugs each failed at least one test: a quotient bias of `2^102`, two swapped mask lanes, and
accepting a non-square in one lane.

Each vector type is private to a module that hands it out only after CPU detection. In the release and dev binaries, no
AVX2 function uses a 512-bit register. Under Valgrind, whose virtual CPU lacks AVX-512, the unit tests (dev profile) and
three of the differential tests (release profile) pass on the AVX2 backend. The benchmark does not run there: `rustix`
crashes while it looks for the vDSO.
