# A provider without a consistency proof counted as compared

**Symptom.** A model tester found this. A provider on a longer fork refused `/v1/consistency-proof` with 429. Three commands exited with 0 under
`--min-providers 2`, and one credited the other fork's deposit.

**Cause.** A provider counted unless one of a list of errors had occurred. The comparison from the trusted size ignored its failure, because an earlier step
should have made it, and that step had failed with an unlisted error.

**Fix.** The selection collects the proofs that succeeded, and counts a provider only with one. This also covers a pruned proof of a longer log, and a provider
that refuses the call's own proof.

**Test.** The two cases "a longer fork ... does not count as compared" in `vectors/provider_cases.json`.

**Cost.** None.
