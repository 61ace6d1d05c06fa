# The documented bridge paid a deposit twice after a loss

**Symptom.** A model tester found this. A bridge with the manual's `claim` paid a deposit that a recovery then lost. After the documented replacement of the
light client, it refused a new deposit at that position, and paid the resubmitted one again.

**Cause.** The example recorded positions, which such a recovery assigns again.

**Fix.** It records the hash of the transaction's body. The log holds a body at most once, since the body determines the id. The signature is excluded, because
a sender can sign one body in many ways. The contract's code is unchanged, so the example also works with deployed contracts.

**Limits.** A payout for a lost deposit that never commits again stays unbacked, since the recovery erased the deposit. A deployed bridge that records positions
must convert all of its records. The replacement procedure has both steps.

**Second fix.** The procedure first named only the records of the lost range. A model tester followed it, and the bridge paid an earlier deposit again, because
the new `claim` reads no positions. The tester's control, which converts every record, passed. No test in the repository runs this manual step.

**Test.** `contracts/test/claims.test.ts` compiles the manual's function. With the old one and a mapping of positions, it failed at the new deposit.
