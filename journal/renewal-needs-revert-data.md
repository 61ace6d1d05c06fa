# A renewal needs revert data

**Symptom.** A model tester used a provider that answers a revert without its data. The relayer sent no renewal, and the contract expired.

**Cause.** Since the fix for withheld consistency proofs, a renewal needs a compared checkpoint. Only a checkpoint whose signature check reverted with a decoded `NoConflict` was compared.

**State.** The bug is open, and has no test yet.
