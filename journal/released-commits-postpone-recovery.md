# Withheld commits postpone a restarted validator's recovery

**Symptom.** A model found this in [a review](minority-review.md). A Byzantine leader that the quorum needs can postpone a restarted
validator's recovery for as long as it releases withheld commits.

**Cause.** Each commit ends the stall that a resumption from the safety record requires, also one without the nonce.

**State.** The bug is open.

**Test.** `a_leader_that_the_quorum_needs_cannot_postpone_the_recovery_of_a_restarted_validator` in
`crates/simulator/tests/scenarios/stalling_leaders.rs` asserts the right behavior, and is marked `should_panic`. Ten commits extend the wait
from 30 s to over 44 s, and the validator resumes within 7 s after that.

The test first confirms that the validator recovers once the releases end. That allowed 3 s, and failed when another fix made a resuming validator await each silent peer for 4 s.
It now allows those 4 s too. The assertion that shows the bug is unchanged. The model that reviewed this change noted that the wait also widens the bug:
releases up to about 5 s apart, instead of 2 s, postpone the recovery until the 35 s allowed for all such waits are used.
