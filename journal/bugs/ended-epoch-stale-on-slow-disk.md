# A node with a slow disk answered `stale` for an ended epoch

**Found by** a model tester, once. A test reproduced it by blocking the syncs of `blobs/` across a handoff, and stopping the other nodes.

**Cause.** The routes of epochs and handoffs took a barrier unless the last checkpoint's state showed that the epoch had ended. That state is published after the
disk writes, so it can trail the `local_epoch` of the status.

**Fix.** They also use the replica's committed state.

**Test.** `a_node_with_a_slow_disk_serves_an_ended_epoch_without_a_barrier`.
