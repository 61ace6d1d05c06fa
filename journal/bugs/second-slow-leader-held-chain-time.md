# A second leader with a slow clock stopped chain time for its whole term

**Found by** a model tester of the [expiry limit by chain time](fast-clock-blocks-stream.md). With two consecutive leaders whose clocks were 60 s slow, chain time stood still for 12 s,
and every node answered `expiry_too_far` to the longest lifetime.

**Cause.** Consensus took its head's timestamp from the last header instead of the highest. So the second leader seemed to advance chain time at full speed. Before the expiry limit,
the transfers that it dropped became overdue, which hid the bug.

**Fix.** The head in consensus has the highest timestamp, as it does in the executor. Only the complaint about a leader reads it, so no voting rule changes.

**Test.** `the_second_of_two_consecutive_leaders_with_slow_clocks_is_replaced` in `crates/simulator/tests/scenarios/clocks.rs` failed before the fix.
