# A recovery looked like a fork until its first trusted epoch

**Symptom.** A model tester found this. A light client on the lost history that updated in the first seconds of a recovered chain exited with 7, the alert for a
compromised key, and could save evidence of a fork.

**Cause.** No handoff proves a generation before `first_trusted_epoch`, and the client decided without it.

**Fix.** Before it reports a conflict or an invalid consistency proof, the client asks the providers for their generations. If one claims an unproved
generation, and the others have no conflict among themselves, the call fails with `stale` and verifies nothing. [The decision](../decisions/provider-rules.md)
explains why a false claim gains nothing.

**Test.** The cases "has not reached its first trusted epoch" and "does not defer a conflict" in `vectors/provider_cases.json`.

**Cost.** One request to each provider before a conflict is reported.

**Limits.** A node of 0.6.0 makes no claim.

**The offline `verify`** could not ask, so it reported such a receipt as a fork and saved evidence. A receipt now has its node's `generation`, and `link-receipt` adds it too. If that field or the preimage of its epoch's handoff
claims a higher generation than the state's, `verify` exits with 4 and records nothing. The file's author could have withheld that evidence anyway. A receipt of a node of 0.6.0 has only the preimages,
which are missing in the epoch of the branch. The test is `verify_reports_no_fork_for_a_receipt_from_before_the_first_trusted_epoch`.

**The other direction remained,** as a model tester showed: a state of the recovered chain from before the first trusted epoch, and a stored receipt of the lost history. Neither named the generation.
`light-client` now asks the compared providers after each update, and saves the lowest claim beside the state while its checkpoint precedes that epoch. `verify` treats it like a receipt's claim.
The highest claim would let one provider withhold the evidence of every offline check. The cost is one request to each provider for each update, with a timeout of 2 s.
The test is `verify_reports_no_fork_with_a_state_from_before_the_first_trusted_epoch`.

`verify` still reports such a fork if the state is from an SDK or from nodes of 0.6.0, or if a compared provider had not yet followed the recovery.
