# A slow leader kept its term

**Found by** CI, in which `slow_leader_is_replaced` failed intermittently. A model tester then saw it in 2 of 60 runs at `6d5550b`.

**Cause.** With a window of one block, a leader announces a gap of a whole stage timeout, since it cannot know when its block will commit. No rule
looked at the time between that commit and the next proposal. So a leader that released a block every 110 ms instead of 25 lost its term only by
chance, through an empty block or a backlog. On a busy host the measured condition extended those deadlines too.

**Fix.** A voter computes when its own pacer would propose, and adds up how much later the leader does. Only the time after the commit counts, so slow
disks and voters do not. One proposal counts for at most 100 ms, so one stall deposes nobody. The scenario, its injector and its assertion are unchanged.

Shortening the announced gap at the commit was rejected on paper, because one delay of 60 ms would then cause a takeover.

**Result.** Both programs ran the scenario 18 times, side by side, at a load average of about 100 on 32 cores. The steady p50 was 53 to 155 ms. `6d5550b` (release
build) let the slow leader lead for the whole 4 s in 5 runs. With the fix (`dev` build) that happened in none, and the longest lead was 3.1 s.

**Limit and cost.** Where a commit itself takes about 85 ms or more, the injected pace is within the allowance, so a host that is slower still can fail the scenario. An honest
leader that alone is persistently late now costs a view change.

**Test.** `only_a_leader_that_is_persistently_late_without_a_cause_gets_a_complaint` in `crates/consensus/tests/rules/leadership.rs`.

**On a shared host.** The test failed in two full runs at load averages of 200 and more. Side by side, the programs before and after the work on the peak load let the slow leader
lead for the whole 4 s in 6 and 5 of 6 runs at a steady p50 of 164 to 1,007 ms, and in 2 and 1 of 6 at 85 to 174 ms. So that work did not cause it. The test now runs before all others and alone,
which adds about 25 s. That avoids the limit above and does not remove it.
