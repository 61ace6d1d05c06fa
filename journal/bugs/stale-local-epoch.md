# A partitioned node served an ended set

A model tester cut off one validator for four handoffs. Its `/v1/status/epoch` still served the set and the key of epoch 0 as `active`,
because the route took no barrier.

The route now takes one. The first fix still answered if enough validators reported a stop, which
[a false report defeated](false-report-serves-ended-set.md).

`an_isolated_node_serves_immutable_facts_and_nothing_about_the_present` shows it.
