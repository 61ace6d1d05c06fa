# One provider could select an old balance

**Symptom.** A model tester found this. While three honest nodes waited for their next checkpoint, a fourth replayed a balance of the previous epoch.
`verify-balance --min-providers 4` returned it, and reported all providers as compared.

**Cause.** The selection fell back to any valid proof after the higher providers had refused, although it had verified their checkpoints. TypeScript took the
first valid proof, whatever the comparison showed.

**Fix.** No proof counts under a key that another provider's checkpoint has retired. If the state or a provider has a longer log than the proof, the call is
repeated once with that size as `min_position`. A provider's `not_found` no longer outranks another's `history_unavailable`.

**Test.** The cases "replays a balance", "under a key that the other has retired" and "denies an account" in `vectors/provider_cases.json`.

**Cost.** A second round of requests if a checkpoint is signed during the first.
