# One certificate without its vote cost a running gateway its role

**Found by** `running_aggregators_keep_their_roles_if_two_members_with_most_of_the_group_s_stake_pause`, after other changes had shifted its schedule. The replacement was due before the test's fault began.

**Cause.** A leader credits a gateway whose vote is in its group's sum. A collector that can form the certificate at once sends that instead, with only the votes that a quorum needs. On an idle chain, the next sampled sum
comes 300 ms later, which is after the gateway's timeout.

**Fix.** A certificate without the gateway's vote restarts its timeout, unless the previous delivery lacked that vote too. A stopped gateway may keep its role for one more sampled round.

**Test.** That one, unchanged.
