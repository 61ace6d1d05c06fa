# TypeScript's `submitBatch` let valid transfers expire behind refused ones

A model tester sent 20,000 transfers, one in 1,000 without funds, while one of four nodes was down. Thousands expired unsent.

**Cause.** A refused transaction is retried at an unavailable node for 60 s, and its batch held one of the eight workers meanwhile.

**Fix.** A worker takes the next batch once each transaction of its batch has a result or a refusal. All 19,980 funded transfers now commit. The call still returns only after the retries, in 61 s.

**Test.** "refused transactions that wait for an unavailable node delay no later batch".
