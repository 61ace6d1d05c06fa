# A retired key kept a replacement node disabled

**Found by** a model tester, who followed the runbook for a compromised node that cannot be stopped. Four handoffs after the rotation, the replacement still had no peers.

**Cause.** The replacement lost to the old process as a duplicate, and disconnected for all of its keys. So it could neither prove its new key nor learn that the old one had retired.

**Fix.** A process loses only the keys that the other has proved too. The node removes them from its replica first and from the network afterwards, and only then accepts peers again.

Filtering the keys in the network alone was rejected on paper, because the replica would still have signed votes with the lost key.

A second model tester found two faults in the first version. A process that ran on with another key was ready although it did not vote, and its loss kept its priority low for
every later key. Now it is not ready while the current set names a lost key, and its priority follows its present keys.

**Cost.** Two processes can now each run with a different key of one validator. Only one of those keys is in any set.

**Result.** The tester's script passes.

**Test.** `a_duplicate_process_loses_only_the_key_that_it_shares` in `crates/network/tests/mesh.rs`, and
`a_second_process_with_an_additional_key_follows_the_chain_but_is_not_ready` in `crates/cli/tests/api/voting.rs`.
