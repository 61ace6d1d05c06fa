# One rejected transaction stopped the TypeScript deposit loop

**Symptom.** A model tester found this. Any account could send an `operate` that named the exchange and had the epoch 2^53. Every page with that entry then
failed as `malformed`, on every node.

**Cause.** The leaf decoder read every `u64` as a number, and refuses to round. The [earlier fix](typescript-rounds-integer.md) had covered only JSON pages.

**Fix.** The epochs and parameters in an action are decoded as `Uint64`, which is a decimal string from 2^53 on. The other numbers of an entry are the chain's,
except for the expiry, whose form limits it to 48 bits.

**Test.** "an entry whose sender has chosen an integer of 2^53 or more is decoded exactly" in `clients/typescript/test/governance.test.ts`.

**Cost.** None.
