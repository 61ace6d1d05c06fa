# Proving the DKG

The DKG combines published parts in a way that none of their proofs covers, and [dkg-scheme.md](dkg-scheme.md) had only an informal argument.
[docs/protocol/dkg-proof.md](../../docs/protocol/dkg-proof.md) is the written proof. A model wrote it, and it has had no outside review.
This file describes its first version. [dkg-proof-review.md](dkg-proof-review.md) records a second model's review, and the theorems that it added.

## The model

| Option | Outcome |
| --- | --- |
| A reduction to a Diffie-Hellman assumption | Not found. It seems to need one nonce for each share, which costs 144 bytes and a pairing per share, and proofs of knowledge of the nonces |
| The generic group model | The same monomial argument, but it names no problem that an attack would solve |
| The algebraic group model, with (2,1)-discrete logarithm | Chosen. It needs no change to the scheme |

## What the informal argument lacked

- **The degree.** Members may decrypt transcripts that the adversary built from earlier partial signatures. With the `G1` representation of `R_k`, the
  degree of a share could grow with each epoch. The proof uses that of `R'_k`, which is linear. So the proof of unforgeability needs the check
  `e(R_k, g2) = e(g1, R'_k)`, while only robustness needs the low-degree test.
- **Copied proofs.** "A proof under a new context extracts" does not cover a proof that is replayed under its own context. Defining honesty by key
  and not by account does: a copied key is an honest key, and what matters is that a set has no key twice.
- **Points without a representation.** Anyone can decompress a random `x`. The game has a request for that, and its variables change no step.
- **The identity.** Verification refuses `R = 0` and `S = 0`, so robustness has to show that the last signer cannot force either.

## What reading the code showed

`verify_knowledge` sends its single claim through the batch verifier, with a 128-bit coefficient hashed from the proof alone. A proof whose
coefficient is 0 would pass for every key. Finding one takes about 2^128 hashes, so the code is unchanged and the bound has a term for it.

No step failed, but the theorem is narrower than "a threshold signature scheme" suggests. It covers neither adaptive corruption, nor leaked shares, nor
a message that one honest member has signed. The first matters most, because the trusting period exists for keys that leak later.
