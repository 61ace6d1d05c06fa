# A sender's second rotation overtook its first

**Found by** a model tester that read the code. A test confirmed it: behind 100 other rotations, a node sent one sender's three changes in the order 2, 3, 1.
The older keys would then be the registered ones.

**Cause.** A sender's first change and its later ones were in different queues.

**Fix.** Only a sender's oldest unsent change is in a queue. The next enters when that one is sent or resolved. Transactions have no sequence numbers,
so an orphaned block or a second origin can still reorder them, as the manual says.

**Tests.** `a_node_sends_the_stake_changes_of_a_sender_in_the_order_of_their_submission`, and the test after it for an evicted predecessor.
