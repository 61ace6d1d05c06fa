# The fork check stopped the intact validators

**Found by** a model tester, as a regression of `ef121bc`. A validator with 40% of the stake started from a backup of a discarded earlier epoch. The three intact validators
recorded a conflict and exited, and the restored node kept running.

**Cause.** The [check of validators that are behind](discarded-epoch-served.md) needed only 1/3 of the stake. The intact nodes had already stalled, so they finished their checks
first, and the restored node had no peer left to contradict it.

**Fix.** A check that such a validator starts needs more than 2/3 of the stake. Less than that cannot be the running chain, and leaves enough stake to stop those nodes by its offers.
A refused offer still needs only 1/3, and replaces a check with the higher threshold.

**Rejected.** `first_trusted_epoch` does not identify the recovered history, since a discarded one may have had recoveries too. A delay before the check would leave the race.

**Test.** `validators_in_an_earlier_epoch_stop_a_node_only_if_they_are_a_quorum` in `crates/sync/tests/sync/catch_up.rs`.

**Regression.** The higher threshold kept a discarded node running. It now applies only if [chain time orders neither history](fork-check-stopped-the-wrong-side.md).
