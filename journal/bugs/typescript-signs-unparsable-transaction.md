# TypeScript signed unparsable transactions and rounded amounts

**Symptom.** A model tester truncated a reference inside a surrogate pair, and passed an epoch as a string. No node parsed either transaction, so its outcome
stayed unknown. An amount of 2^60, passed as a `number`, was signed as another amount.

**Cause.** The result repeated the caller's JSON instead of what was signed, and `String` rounds a large `number`.

**Fix.** An unpaired surrogate and an unsafe integer amount or nonce are refused. The result is decoded from the signed bytes.

**Cost and limits.** The result's hex is lower-case. A `Uint64` field of 2^53 or more is refused, since JSON had it as a string, which no node parses.

**Test.** "a reference with an unpaired surrogate is not signed" and the three tests after it in `clients/typescript/test/input.test.ts`.
