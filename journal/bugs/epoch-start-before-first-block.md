# A node without the first block gave epoch 0 a start time of 0

**Found by** a model tester, which read `/v1/epochs/0/start` from an isolated node with an empty data directory.

**Cause.** Epoch 0 starts at its first block, and the route served the placeholder of the genesis state.

**Fix.** The field is `null` there. A barrier would instead hide the set from the status page while a launch waits for its quorum.

**Test.** `epoch_0_has_no_start_time_on_a_node_without_its_first_block`.
