# Valid joins gave the pending set 1,025 members, and its freeze aborted every node

A model tester filled a set of 1,000, displaced a member that had an accepted change, raised `max_validators` to 1,024 and joined 24 more. At the freeze all nodes aborted, and again at each restart.

**Cause.** A departing member does not count toward `max_validators`. The hard limit of 1,024 was checked only while selecting a displaced member, so a join without a displacement passed it. `resume` shares the check.

**Fix.** From protocol version 7, the set is also full at 1,024 members including the departing ones. Blocks of version 6 must replay as they did, and a chain may hold such joins followed by a leave, so that rule cannot
apply to them. Instead the freeze lets the smallest departing members leave one epoch early until the set fits. That needs no feature, because every earlier program aborts at that block. It also restarts a chain of 0.6.0
that has already stopped there.

**Cost.** In that case the departing member's accepted change never takes effect, and `/v1/validators/next` responds with 500 until the freeze.

I first left version 5 out, which has no hook before the freeze. A second model tester showed the abort on a chain from 0.5.0, so the hook now also runs there if the set is oversized.

**Test.** `departing_member_and_a_raised_max_validators_never_freeze_an_oversized_set`, for versions 5 to 7.
