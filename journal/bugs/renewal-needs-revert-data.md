# A renewal needs revert data

**Symptom.** A model tester used a provider that answers a revert without its data. The relayer sent no renewal, and the contract expired.

**Cause.** Since the fix for withheld consistency proofs, a renewal needs a compared checkpoint. Only a checkpoint whose signature check reverted with a decoded `NoConflict` was compared.

**Fix.** A checkpoint whose signature the relayer could not check is compared with the stored one too, but only for a renewal, whose own simulation checks
the signature. It is never reported and never becomes a reference.

**Test.** "a provider that omits revert data renews the trust" in `contracts/test/relayer-restore.e2e.ts`. It also offers a newer checkpoint without a proof.
