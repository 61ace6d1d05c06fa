# One provider could hide the first of two recoveries

**Symptom.** A model tester found this. After two recoveries, a proxy sent the newest generation to its node. Both clients accepted a page from a cursor that
the first recovery had replaced.

**Cause.** They compared the cursor only with the newest generation's `log_size`.

**Fix.** They follow `parent_id` from the newest proven generation to the cursor's, and take the lowest `log_size`, as a node does. A generation without a saved
handoff comes from the new route `/v1/generations`, and counts only if its id is that `parent_id`.

**Test.** The cases "hides the first of two recoveries" and "a recovery that has no handoff" in `vectors/provider_cases.json`.

**Cost.** If such a generation is needed and every provider runs 0.6.0, the call fails with `stale` until one is upgraded.
