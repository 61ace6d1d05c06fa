# A false activity report makes a partitioned node serve an ended set

**Symptom.** The model that worked on [a related bug](stale-local-epoch.md) found this remaining case. Byzantine validators that hold a
third of the stake together with a partitioned node can make its `/v1/status/epoch` serve an ended set as current.

Another model tester got the genesis set in epoch 7 without any Byzantine node, from a partitioned validator that had lost its snapshot. That script passes with this fix.

**Cause.** During a stop, the route relies on unverified reports that the other validators see no commits.

**Fix.** A node that hears one of four validators cannot tell a stop from a partition with a liar, so no rule on reports is right. The route now
answers only behind the read barrier. A diagnosis needs no claim about the present: the new `/v1/epochs/{epoch}/start` has the immutable fields of a
named epoch, and the status page combines them with `/v1/status`. The page now shows the set on an isolated node too.

**Cost.** A program that reads `/v1/status/epoch` during a stop must use the new route.

**Test.** `a_false_activity_report_does_not_make_a_partitioned_node_serve_an_ended_set`. `paused_validators_are_named_before_and_after_the_chain_stops` and
`an_isolated_node_serves_immutable_facts_and_nothing_about_the_present` read the new route without a quorum.
