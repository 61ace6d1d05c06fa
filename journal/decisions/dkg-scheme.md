# The DKG scheme

## Problem

All 150 validators deal and verify at the same moment, on cores that also commit transfers, and the result goes on the
log. The goal was 0.1 s per validator and 57 KB at a total weight of 270, with no timing assumption.

The starting design was an aggregatable ElGamal PVSS with a commitment `V_j = p(j)·g2` for every share and a subgroup
check on every point. A probe of it, made before this crate and not repeated here, took 0.19 to 0.29 s and 41 KB without
the dealers' proofs. Before building it we tried to break it and to remove parts of it.

## Aggregate, or verify every dealing

Measured in one run, 150 equal stakes (`handoff-bench dkg` and `benchmarks/dkg-comparison`):

| Design | CPU per validator | On the log |
| --- | --- | --- |
| Aggregated, W = 270 | 23 ms, and 30 ms more on an aggregator | 28 KB |
| The same dealings, each verified by everyone | 504 ms for verification alone | 2.0 MB uncompressed |
| Aggregated, W = 150 | 21, 25, 22 ms | 22 KB |
| commonware 2026.10 Feldman-Desmedt, 150 shares | 2,434, 3,500, 3,546 ms | 2.46 MB |

The price is that shares are group elements, so the signature is 144 bytes and not unique. We need no randomness beacon,
and a stock `AggregateVerify` still checks it.

## The per-share commitments are redundant

`V_j` had two uses: the low-degree test, and checking a partial signature. But
`e(C_j, g2) / e(ek, R'_slot) = e(Z_j, g2)` is already a public commitment to the share, in the target group. Both uses
are linear, so both can run on it.

| Option | Bytes per share | G2 work for a dealer and a verifier |
| --- | --- | --- |
| `V_j` for each share | 144 | `W` multiplications; `W` decodings and a multi-scalar multiplication |
| Commitments to the `t` coefficients | about 102 | The same for `t` |
| **Only `V = p(0)·g2`** | **48** | One point per slot |

We built only the last; the other two rows are counts, not timings. With stock `blst` and no tuning (`e09b54d`) it dealt
in 66 ms and verified in 32 ms including decoding and proofs. The probe had needed 100 ms and 86 ms, in another run.

What the change gives up:

- A passive adversary sees strictly less.
- An active dealer can now add any sharing of zero made of G1 elements, even if it does not know their logarithms to the
  base `h`. That may include ciphertexts from an earlier epoch. The secret is still fixed by `V` and the proofs, and
  shares leave a member only blinded by `ρ·H(m)`. The worst use we found is to turn new partial signatures on `m` into
  old-key partial signatures on the same `m`. Signed messages name their epoch, so that gives nothing, and the manual
  states it as a rule.
- A reduction in the style of Boneh, Boyen and Halevi would simulate partial signatures from `V_j`. Without it, a proof
  needs the algebraic group model or extraction by decryption. The next section shows that we had no such reduction anyway.

## Is one random value per slot sound?

Reusing ElGamal randomness across different keys is standard. Reusing it for one key is not, and slots avoid that.

We could not extend the usual reduction to co-CDH. It hides the unknown term `λ_j·s·h` of each honest share in
`r·ek_i`, which with several slots needs `λ_(i,k) = α_i·β_k`, and Lagrange coefficients do not factor like that.

In the generic group model the argument is short. The monomial `dk_i·r_k` occurs in exactly one ciphertext of a dealing
and in no other G1 element, so no combination that uses an honest member's ciphertext is free of it. This needs the
adversary's keys to be independent of honest keys, which is what the proof of knowledge gives. The test
`rogue_encryption_key_would_reveal_the_secret_and_has_no_valid_proof` forges a signature without it.

Can a dealer transform an honest dealing into a weaker sharing of the same secret? To keep `R_k` consistent it can only
apply one matrix to the slots of all members. Each member's new shares are then a function of that member's old shares,
so no coalition learns more than before.

One `r` per share would avoid the question. It costs 144 more bytes and one more pairing per share, where we now pay
them per slot: 2 slots against 270 shares with equal stakes. We kept slots and say that there is no proof.

## Batched subgroup checks are unsound here

The plan was to check only a random combination of the ciphertexts. The cofactor of G1 is divisible by 3, so a point of
order 3 passes one time in three (the general trap is described in
[When One Random Check Isn't Many](https://nicolas3355.github.io/personal-website/blog/html/random_linear_combination.html)).
For us that is a liveness bug: validators that accept by luck attest, the transcript commits, and the others reject it.

| Option | Transcript verification, W = 270 |
| --- | --- |
| Check each point | 28.6 ms |
| Repeat the random combination 81 times, for an error of 2^-128 | Not built: about 54 additions per point |
| **Define each point to mean its subgroup component** | **10.1 ms** |

Projection is a homomorphism, so projecting the final sum equals verifying the projected transcript, and a member
projects its own ciphertexts. `V` stays strict because clients use its bytes. `R_k` stays strict because it is
multiplied by `dk`, and `R'_k` because it enters a pairing. `blst` builds tables for multiplications of fewer than 32
points; we did not want to rely on them for points of small order, so the portable path projects first at those sizes.

## Cancellation and bias

A dealer that subtracts an honest commitment cannot prove knowledge of the result, and a copied proof names the wrong
dealer; both have tests. Two invalid dealings whose errors cancel give a valid sum, which is harmless. The last dealer
and the aggregator can choose among keys. The abstract of Gurkan et al., *Aggregatable Distributed Key Generation*,
reports that relaxed DKG definitions suffice for threshold BLS and ElGamal; we use the key only to sign. Of the four
papers that the manual credits, we read only that abstract and SCRAPE's while writing this.

## Finding invalid dealers

The first version bisected all held dealings after every failure. Byzantine dealers that arrive one at a time then cost
a full search each: 840 ms for ten. Since what survives a search has a valid sum, the next search needs only the newer
dealings (`db5aeee`): 246 ms.

## Weights

Rounding to the nearest integer, with a binary search on the scale, gave W = 150 for equal stakes, 216 for a Zipf
exponent of 0.6 and 277 for 1, and W = 1,509 for 1,000 members at 0.6. Validity is not monotonic in the scale, so this is
a small W and not the least. Giving 25 of 150 equal members weight 0 would also satisfy both bounds, but 101 members
would then be needed in the worst case instead of 76, so equal stakes keep equal weights.
