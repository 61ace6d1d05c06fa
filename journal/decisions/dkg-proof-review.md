# Review of the DKG proof

A second model, which had not written [docs/protocol/dkg-proof.md](../../docs/protocol/dkg-proof.md), tried to break each step and compared each equation with the code.
This is a model-written review. No person and no outside party has reviewed the proof.

**No attack was found within the proof's model, and no equation or format changed.** One weakness in the code was fixed: a dealer's memory revealed its
earlier dealings. The reviewer also wrote the repairs, Lemma 6 and Theorems 4 and 5. A third model [reviewed those](#review-of-the-additions).

## Verdicts

| Step | What was tried | Verdict |
| --- | --- | --- |
| Session, binding | Following the recipients from `KeySession::new` to the Schnorr context | True of a node, but not of `DkgSession` alone: finding 2 |
| Admissible | Two encodings of one key; a negated or copied key; every caller of `ValidatorSet::new` | Holds for genesis, the ledger and the key-value example: finding 3 |
| The game | Restarts with the same `h`, several candidates, repeated dealings, reused keys | Covered. It lacked a request for other signatures by the same keys, which is added |
| A1 | Points outside the subgroup, and points without a representation | Incomplete: Sample returns only uniform points. The assumption now says so |
| A2 | Comparing with `Scalar::hash` | Wrong as stated: finding 6 |
| A4 | Every method of `Signer`; the size of the batch coefficients | Holds. It now also reserves the prefix of the outer signature |
| Lemma 1 | Exactly 1/2 and 2/3 of the stake, weight 0, `t = W`, overflow | Correct. The existence of such weights was missing, and is added |
| Lemma 2 | `t = W`, degree `W`, the signs in `sample_dual_codeword` | Correct |
| Lemma 3 | Deriving the equation from `Sharing::verify`; errors that cancel between its three parts; torsion | Correct. The bias of `τ` and `Aggregator::finish` are added |
| Step 1 | Recounting each term | Two terms were missing (finding 6). The stated bound had room for them |
| Lemma 4 | Replayed proofs, torsion added to `A` or `K`, a key proof used as a contribution, the coefficient 0 | Correct. The challenge covers the context and the bytes of both points |
| Degree bound | Ciphertexts built from partial signatures of earlier epochs | Correct, because shares use the polynomial of `R'` |
| Lemma 5, part 1 | Signing the base message; `m*` as another epoch's base message; sharings of zero | Correct |
| Lemma 5, part 2 | One key in two epochs, and twice in one set | Correct. It needs distinct keys: finding 2 |
| Lemma 5, part 3 | One dealing in two sessions with other dealers or another threshold | Correct. The binding fixes the stakes, and so `t` |
| Step 4 | Whether the reduction can answer Sign, and whether `α` stays hidden | Correct |
| Theorem 2 | A last signer that cancels `R` or `S`; the inputs of `verify_partial`'s hash | Correct, with one missing sentence: that hash omits `ek`. Nothing showed that a transcript is ever produced, so Lemma 6 is new |
| Theorem 3 | Both calls of `KeyShares::sign`; `Ready` before endorsement; 0.3.0's order; `TrustedState` | Incomplete: finding 5 |

`Sharing::encrypt`, `Sharing::verify`, `schnorr.rs`, `decrypt_shares`, `KeyShares::sign`, `verify_partial`, `interpolate` and `Base::verify` match the
equations. The TypeScript client and the contract both refuse the base message and the identity. Their other code was not reviewed.

## Findings

### 1. The generator's key revealed every earlier dealing (fixed)

`Randomness::from_os` seeded ChaCha20 once, and the node kept that key until it stopped. Zeroizing the polynomial achieved nothing, since the key
recomputes it. A temporary test let two of three dealers deal, read their generators afterwards, and forged a signature **without any decryption key**.

Static corruption hides this, because such dealers count as corrupt from the start. But the manual said that a dealer keeps no state. A memory
dump of the transcript's dealers would have revealed the group key, even after they had left the set or rotated their keys.

| Option | Cost of 48 bytes | Outcome |
| --- | --- | --- |
| Keep the key | 66 to 71 ns | The weakness |
| Replace the key after each dealing | Not measured | It changes every seeded stream, and each new use of a secret must remember to do it |
| Request every value from the operating system | 571 to 594 ns | Chosen. Seeded generators are unchanged |

Each figure is the range of three runs of 200,000 calls on a busy machine. A dealing takes `t + slots + 1` values and a batch of signatures one,
so at 150 validators a dealing should cost under 0.1 ms more. That is an estimate. The test is in `crates/crypto/src/randomness.rs`.

### 2. `DkgSession::new` had two undocumented preconditions

It takes any session identifier and any keys. `crates/crypto/src/pvss/assumptions.rs` recovers the group secret in both cases:

- If an identifier is reused for other recipients, their shares can be encrypted again for the real ones, under the same contributions.
- If one honest key occurs twice in a set, the difference of two ciphertexts is public, and `t − 1` members suffice.

Nodes meet both conditions. Hashing the recipients into the binding directly would invalidate every stored transcript, so the function documents them
instead. The first matters to any signer in another process: a caller that chooses the identifier obtains that dealer's secret.

### 3. Only the application checks the proofs of knowledge

The proof said that committed sets are admissible. A `ValidatorSet` carries no proofs, so the engine cannot check that. An application that omits
`ProvenKeys::verify` lets one joiner compute the group secret. It is now a supposition of Theorem 3, and the trait's documentation states the consequence.

### 4. Theorem 1 was weaker than the manual's claims

The light client's page relies on the least stake that can sign, but Theorem 1 ended once one honest member had signed. One node that computed a wrong state
root would have voided it. The same monomial argument gives the threshold, which is Theorem 4.

The reviewer first expected that only signers of the forgery's own session would count. That is false: shifting an old sharing by one index gives a
sharing of zero, which `verify_transcript` accepts in a later epoch with the other members and no lower threshold. The third test in `assumptions.rs` uses it to obtain a signature under the old key.
It needs corrupt dealers with a majority, and honest signatures on the same message, so it breaks no promise.

Static corruption also failed to describe the trusting period, during which a key's dealers may have unbonded. Theorem 5 covers that. A share is a group
element and keys are independent, so a reduction can either know all keys or guess one. Substituting the corrupt keys directly into Lemma 4 does not
work: the adversary selects among `2^n` sets after it sees the challenge. The proof therefore separates the two cases before any corruption.

### 5. Theorem 3 lacked three steps

- The client verifies handoffs only in batches, which the page had excluded from the proof. The coefficients hash all that they must, and the step is added.
- The chain identifier hashes only the name. A rehearsal network with the same name and keys makes honest members sign messages that are not on the chain.
- `verify_handoffs` succeeds on an unverified statement of a past epoch, and `restore_trust` is a second base case. "Accepts" is now defined.

### 6. The oracles were misdescribed

`Scalar::hash` is the ChaCha20 keystream of a SHA-256 digest, so it is not independent of SHA-256. Its key is public, so a pseudorandom function
does not suffice. A2 now names the keystream. Programming a challenge needs two fresh inputs, and reducing 48 bytes has a bias of `2^-129`.

### 7. A dealer can choose the order of the leaders

The group key seeds the rotation. A dealer that also aggregates can resample its own secret any number of times, which is more than the choice among
subsets in [leader-placement.md](leader-placement.md). Each member's share of a run of terms stays close to its stake in any order, and safety does not
depend on the leader. The scheme is unchanged, and the manual now says so.

## Review of the additions

A third model, which had written none of the proof, tried to break the second model's additions. This review is model-written too, and was
one short reading. It compared Lemma 6 with `aggregator.rs`, `schnorr.rs`, `Sharing::verify` and `check_pairing_equation`, and Lemma 1 with
`Weights::compute`. Of Theorem 3's code, it read only `verify_handoffs`. **It found no attack, and no bound changed.**

| Step | What was tried | Verdict |
| --- | --- | --- |
| Lemma 1, existence | Coalitions that overlap; the direction of rounding | Correct. The code rounds to the nearest integer |
| Lemma 3 and Step 1 | Summing the errors again, with the bias of `τ` | Correct |
| Theorem 2's added sentence | One transcript with another `ek` | Correct |
| Lemma 6 | Invalid dealings that cancel; the half that bisection does not verify; a slot whose nonces a corrupt owner cancels to the identity | Correct, since the pairing check skips the identity and only `V` must differ from it. It omitted that a search skips the dealers that an earlier one cleared, which is added |
| Theorem 3's added steps | A skipped statement; `restore_trust`; coefficients that omit an input | Correct as stated |
| Theorem 4 | A signature on `m*` inside a later ciphertext; `Y_σ` inside `R'`; `m*` as another session's base message; a signer in another epoch | Correct. The substitution ends, since each `C` uses only earlier elements |
| Theorem 5, Corrupt | Explaining a simulated proof after its key leaks | Correct. The nonce hashes the key with 32 random bytes, which A5' erases |
| Theorem 5, the two cases | Whether the second reduction can answer Sign and find its equation; a key that is corrupted after a proof that contains it | Correct. It can test each candidate for `z` against `z·g1` |
| Theorem 5, Lemma 4 | An adversary's key with the polynomial `X_i·N − x_i·N + 1`, for a leaked key `x_i` | **A gap, repaired.** That polynomial as `E_j` gives ciphertexts of degree 3. `E_j` is now the constant `a°`, which has the same value |
| Theorem 5, the first condition | One transcript under two sets of dealers | Imprecise: it named no session, and the game had no request that only verifies. Both are added |
| Theorem 5, the bound | Adding `(n + 1)·Q/q` to Step 1's `6·Q²/q` | Correct, since `n < Q` |

## Sources

The proof cites no theorem, so no verdict depends on a paper. The reviewer opened only the abstract and the start of the introduction of Bauer, Fuchsbauer
and Loss, *A Classification of Computational Assumptions in the Algebraic Group Model*, and of Gurkan et al., *Aggregatable Distributed Key Generation*. A search
did not find the paper by Das et al. The other attributions in [cryptography.md](../../docs/protocol/cryptography.md#security-status) were not checked.
