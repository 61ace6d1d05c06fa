# Pruned EVM logs stopped the relayer's report

**Symptom.** A model tester found this. If sends failed for a few steps, or a node of another chain was listed, the relayer never reported a lost handoff
through a provider that keeps only recent logs.

**Cause.** The search for older events reached the pruned blocks. That failure repeated in every step, and discarded the events that were already known.

**Fix.** The relayer logs a failed search of older blocks, and builds its report from the known events.

**Cost.** While a node differs from the contract, each step repeats up to 12 failing requests at that boundary.

**Test.** "a report is repeated although the provider has pruned older logs" in `contracts/test/relayer-faults.e2e.ts` failed before the fix.
