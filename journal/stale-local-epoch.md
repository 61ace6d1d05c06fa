# A partitioned node served an ended set

A model tester cut off one validator for four handoffs. Its `/v1/status/epoch` still served the set and the key of epoch 0 as `active`,
because the route took no barrier.

The route now takes one. A barrier alone would have removed the set and the key from the status page of a stopped chain. So after a failed
barrier the route still answers if the validators that report `Waiting` or `Recovering` leave the others without a quorum, and the next key
is not committed. A partitioned minority cannot meet that condition while the chain commits.

The reports are not proofs. Byzantine validators that lie to a partitioned node, and that hold a third of the stake together with the honest
ones in its partition, can still make this one route serve an ended set. Excluding that takes reports from a quorum, which a stopped chain lacks.

The route takes 3 s during a stop, and refuses on a node that hears less than a third of the stake. `/v1/status` names the missing validators in either case.

`an_isolated_node_serves_immutable_facts_and_nothing_about_the_present` covers the refusal, and
`paused_validators_are_named_before_and_after_the_chain_stops` covers the answer.
