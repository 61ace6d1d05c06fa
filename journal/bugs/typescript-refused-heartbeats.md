# One refused heartbeat stream disabled a TypeScript request's failover

**Symptom.** A model tester found this. A node refused a stream at its limit and was paused 3 s later. An open long poll returned 41 s late.

**Cause.** Only a new request opened another stream.

**Fix.** While a request is open, the monitor asks again once a second, as the Rust SDK does.

**Test.** "an open request is monitored again after a refused stream" in `clients/typescript/test/failover.test.ts` failed before the fix.
