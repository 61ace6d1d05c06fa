# A second validator on one node looked healthy

A model tester found this. It signed nothing, but had a `vote_fraction` of 1 and no node listed it, so the loss of another 20% of the stake
stopped the chain.

**Cause.** A node votes with the first of its keys that the set names, but its one activity counted for all of them.

**Fix.** The node and its direct peers list the other validator as `not_voting`, and the node is not ready. A node still votes for only one
validator.

**Test.** `the_second_validator_of_one_node_is_missing` shows it.
