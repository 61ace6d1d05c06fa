# Open: a part of a subtree suspends pruning

A model tester stopped a node for longer than its peers' retention. The node then held the first entries of a subtree whose rest is a permanent gap, so its own stores could never receive or confirm that subtree. `known_bugs/stores/partial_subtree_suspends_pruning.py` shows it.

No fix has been tried. With `archives = []`, `Pruner::find_store_start` could exempt a subtree that overlaps a permanent gap. That was rejected: one corrupt group also becomes a permanent gap, and the only node would then delete up to 65,472 intact entries that no store has. A fix has to keep those entries, on the disk or in an object for part of a subtree.
