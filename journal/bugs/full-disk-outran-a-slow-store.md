# A full disk gave up on a store that was still being verified

**Symptom.** At a load average of 220, `a_directory_on_the_own_disk_serves_pruned_entries_but_is_no_further_copy` failed once: the pruning before a start deleted nothing.

**Cause.** Pruning counted as suspended after five rounds of queries without a confirmation, and a start on a full disk then stops waiting. An archive confirms a part in each round. A store confirms nothing until the node has downloaded
12 MB for each subtree, and perhaps uploaded them first. So a slow store made the node start on a full disk. This follows from the code. The failed run did not record which confirmation was missing.

**Fix.** A round does not count while a store's verification is in progress, unless its last attempt failed. The timeouts of the store's requests limit that wait. `pruning_is_not_suspended_while_a_store_is_being_verified` tests it.
