# The unmerged speed work

A branch after `6d5550b` worked on latency, capacity, 1,000 validators and a shorter manual. CI refused it, because `slow_leader_is_replaced`
failed. Its commits were lost, and only their combined difference remained, so the commit ids in its journal entries are not in this repository.
Those entries are kept, each with a note. Its changes for speed, its features and its restructuring were left out.

## The failures that it named

| Failure | State |
| --- | --- |
| A slow leader keeps its term | [Fixed](slow-leader-keeps-term.md) |
