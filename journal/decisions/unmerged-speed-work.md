# The unmerged speed work

A branch after `6d5550b` worked on latency, capacity, 1,000 validators and a shorter manual. CI refused it, because `slow_leader_is_replaced`
failed. Its commits were lost, and only their combined difference remained, so the commit ids in its journal entries are not in this repository.
Those entries are kept, each with a note. Its changes for speed, its features and its restructuring were left out.

## The failures that it named

| Failure | State |
| --- | --- |
| A slow leader keeps its term | [Fixed](../bugs/slow-leader-keeps-term.md) |
| An upstream holds its observer at half speed | [Kept](../bugs/upstream-at-half-speed.md) |
| Flooded barriers stay in the proposal queue | [Kept](../bugs/retained-barriers-and-lanes.md) |
| `pruned` precedes the read barrier, and a new leader drops the items of a block that it later orphans | Both kept |
| A partial participation record has `has_all_blocks` | Fixed, in the store instead |
| A commit searches 262,144 barriers | Only that branch had it |
| A leader withholds proposals, pads blocks or postpones a recovery | Open: [withholding](../bugs/withheld-proposals-delay-transfers.md), [padding](../bugs/padding-delays-transfers.md), [recovery](../bugs/released-commits-postpone-recovery.md). The branch's changes for the first two only shorten a bounded delay, and were left out |
| `light-client` waits 15 s for a paused provider | Open. A fix dropped slow providers from the comparison, and was undone |
| The other failures | [Not reproduced](../bugs/untraced-failures.md) |

Two more of its changes were left out as speed work: overloaded aggregators skip rounds, and a node that is slightly behind fetches blocks instead of a snapshot.
