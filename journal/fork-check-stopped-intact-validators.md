# The fork check stopped the intact validators

**Found by** a model tester, as a regression of `ef121bc`. A validator with 40% of the stake started from a backup of a discarded earlier epoch. The three intact validators
recorded a conflict and exited, and the restored node kept running.

**Cause.** The [check of validators that are behind](discarded-epoch-served.md) needed only 1/3 of the stake. The intact nodes had already stalled, so they finished their checks
first, and the restored node had no peer left to contradict it.

**Fix.** A check that such a validator starts needs more than 2/3 of the stake. Less than that cannot be the running chain, and leaves enough stake to stop those nodes by its offers.
A refused offer still needs only 1/3, and replaces a check with the higher threshold.

**Rejected.** `first_trusted_epoch` does not identify the recovered history, since a discarded one may have had recoveries too. A delay before the check would leave the race.

**Cost.** If 1/3 or more of a discarded epoch's stake is absent from the recovered chain, a node in that later epoch stops only once the chain's offers reach it, as before `ef121bc`.
A quorum that restores a discarded earlier epoch still stops the other nodes, which receive the same handoffs as a discarded node beside a recovered chain.

**Test.** `validators_in_an_earlier_epoch_stop_a_node_only_if_they_are_a_quorum` in `crates/sync/tests/sync/catch_up.rs`.

**Open.** Another model tester showed that cost with four validators, one stopped and one on a discarded later epoch: the latter still served a discarded entry after 44 s. If the stopped one
returned with an empty disk, it copied that history in one of three runs, and the two intact validators stopped. The threshold stays, because the lower one stopped them in 7 of 8 runs
after a single wrong restore.

`a_node_in_a_discarded_later_epoch_stops_while_another_validator_is_down` is marked `should_panic`. A fix is left to try: stop if more than 1/3 of the stake contradicts the node, and that
exceeds the stake that is known to agree with it. The first test's negative case then needs validators that agree, instead of a silent one.
