# A minority moved the timeouts

**Found by** a model tester. Forty validators with 32% of stake reported a sync time of 10 s, and some honest leaders' stage timeouts became 20 s.

**Cause.** The condition was the median of 15 pings. The rotation is by stake, but many small validators sometimes get 8 of 15.

**Fix.** A median counts only up to what the last answers of more than 1/3 of stake, or the node's own delays, confirm.

More samples would only have made the fault rarer. A median of every validator's last answer would follow a shortage only after about 50 s at 1,000 equal validators, by calculation.

**Cost.** In a large set, a shortage that the node does not have itself, such as other nodes' bandwidth, extends its timeouts only once it has pinged a third of the stake. That is 5 s for 150 equal
validators, by calculation.

**Result.** In the tester's script, the longest announced gap of 1,100 proposals was 279 ms.

**Test.** `many_small_validators_with_under_a_third_of_the_stake_do_not_move_the_timeouts` in `crates/consensus/tests/rules/leadership.rs`.
