# A provider's rate limit stopped the relayer

**Symptom.** A model tester found this. Through providers that accept 25 requests in a second, the relayer sent nothing, although it averaged 2.2 requests/s.

**Cause.** A step makes about 30 requests in a burst, and sends last. A refused request ended the step, and the next step repeated the burst.

**Fix.** The transport repeats a request for up to 10 s after status 429 or an error that names a rate limit.

**Cost.** An exhausted quota is logged 10 s later.

**Test.** The two tests "updates and reports pass a provider that answers bursts with …" in `contracts/test/relayer-faults.e2e.ts` failed before the fix.
"a fork is reported from a node that needs several steps, between failures of …" now injects an internal error, since a single rate limit no longer ends a step.
