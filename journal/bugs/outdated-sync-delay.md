# A pause during a sync kept the chain stopped

**Found by** a model tester. Two of three validators were paused for 25 s inside `fdatasync`, and the leader restarted. The chain stood for 99 s more.

**Cause.** The pause was measured as the sync time, which only the next vote replaced. A stopped chain has no vote, so every timeout and resend interval stayed at four times the pause.

**Fix.** A validator reports the second longest of its last eight waits that did not overlap, and at most 5 s.

The first attempt took the shorter of the last two. That underestimated a disk whose syncs vary: with syncs of 0 to 3 s in simulation, commits were up to 14 s apart.

A decay with time was rejected on paper: a disk that is really slow also casts no vote during view changes, and would lose the timeouts that it needs.

**Cost.** A disk that becomes slow is reported one sync later. Two stalls within eight syncs can still extend the timeouts of a stopped chain to 20 s.

**Result.** In the tester's script, the chain resumed after 1.1 s.

**Test.** `a_pong_reports_only_a_sync_delay_that_has_repeated` in `crates/consensus/tests/rules/leadership.rs`.
