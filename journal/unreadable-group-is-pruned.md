# An unreadable group is pruned

**Symptom.** A model reproduced this on the sync harness, from a model tester's lead. If a group has a read error and no peer has an intact copy, the node prunes it.

**State.** The bug is open, and has no committed test. A trial fix passed that case, at the cost that a permanently bad sector suspends pruning. It was not merged,
because a related test failed with and without it.
