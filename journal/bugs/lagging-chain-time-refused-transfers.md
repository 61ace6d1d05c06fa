# Every node refused the longest lifetime while chain time lagged

**Found by** a model tester of the [expiry limit by chain time](fast-clock-blocks-stream.md), of which it is a regression.

**Symptom.** [Two consecutive leaders with slow clocks](second-slow-leader-held-chain-time.md) stop chain time for 3 s. During the last of those seconds, every node answered
`expiry_too_far`, which is not retryable, to a lifetime of `max_expiry_ms`.

**Cause.** Admission took one barrier and then judged the expiry by the head's timestamp. A barrier shows that the head is the newest block, but not that its timestamp is recent.

**Fix.** A valid submission that only the node's clock allows waits for further barriers, while the head is at most 10 s behind that clock. After 10 s with commits, the head either
allows the expiry or is further behind, so the wait needs no deadline. Nothing enters a stream earlier than before.

**Cost.** Such a submission keeps one of the 1,024 slots that it shares with unknown senders for up to 10 s, and further ones get `overloaded`. With `wait=false`, it gets `stale` after 3 s.

**Result.** In the tester's script with seven validators, one run of each build had the two leaders in succession. Every node refused 14 transfers before the fix, and none after it.

**Tests.** `the_longest_lifetime_commits_while_two_leaders_with_slow_clocks_stop_chain_time` in `crates/simulator/tests/scenarios/admission.rs` failed before the fix.
`an_expiry_that_only_the_clock_allows_waits_until_the_head_allows_it_or_is_10_s_old` in `crates/mempool/tests/mempool/` checks the limit.
