# The relayer found no fork through a provider with a small log range

**Symptom.** A model tester found this. If the provider served `eth_getLogs` for at most 10 blocks, the relayer never reported a lost handoff, and the
contract kept verifying lost transfers.

**Cause.** The search divided its window of 2,000 blocks into at most 64 pages.

**Fix.** A failure halves the page at once, down to one block. A window ends after 64 requests or 10 s, and the search continues from there in the next step.
Each successful step doubles the page again, so an outage does not slow later steps.

**Cost.** With a limit of 10 blocks, a step searches about 500 older blocks instead of 2,000.

**Test.** "a fork is found through a provider that serves the logs of 10 blocks" in `contracts/test/relayer-faults.e2e.ts` failed before the fix.
