# Every node keeps the roots of the log's subtrees

## Problem

An inclusion proof needs hashes of all later entries. If the only archive had a gap without an index, and the validators had pruned it, those hashes existed nowhere. Its intact entries
since the previous handoff could not be copied: up to two hours, or 29 million entries at 4,000 transfers/s.

## What is stored

| Option | A year at 4,000 transfers/s | Why not |
| --- | --- | --- |
| The roots in the replicated state | 62 MB in every snapshot and in memory | It changes the state root, and an existing chain cannot compute them deterministically after pruning |
| Only the roots, in a file | 62 MB | A sibling above a long gap takes up to a million hashes, for each proof that a client or peer requests |
| That file, with the upper levels in memory | 62 MB | Every start hashes 2 million nodes, and a pruning node's memory grows |
| **All nodes from level 16, each in a checksummed slot** | 154 MB | Chosen. A node is one read, a start reads nothing, and a hole, a torn write and damage are all just absent slots |

These sizes are computed, not measured. A first sketch had one frame for all nodes that a subtree completes. It could not hold the peaks before the floor of a directory that 0.5.0 had pruned, and
without them no later root can be proved.

Nothing writes the file on the commit path. A background scan copies absent slots from the indexes, which also converts existing directories and repairs damage. Pruning copies its segments' nodes
first. The history is synced before each write, since no comparison would find a root of entries that a crash removed and a recovery then discarded.

## Fetching

The roots are the leaves of a smaller tree, whose root follows from the high peaks of any later frontier. A pruning peer can prove against that tree, although it lacks the entries for the low peaks. Pages of roots and of entries share one verification.

Pages run from the newest root backwards. Forwards, a server would have to search for the end of the oldest roots, which 0.5.0 did not keep. I first wanted to verify each page against the frontier that the
previous one left, without siblings. That fails for a damaged slot that is itself a peak of that frontier.

A node that installs a snapshot fetches the roots afterwards. Waiting for them would delay its first vote, and would never end on a chain whose oldest roots are lost.

## What stays

The roots make none of the earlier mechanisms unnecessary, although that was the hope. Each gives a smaller bound in its case, and has a test that asserts it.

| Mechanism | Without it |
| --- | --- |
| Pages that are proved against a handoff | A chain with little traffic loses up to 65,535 entries, which may be months. A gap from before the upgrade loses everything before it |
| The backups of the indexes, and keeping the index of a lost entries file | A lost index beside one damaged group costs the rest of the segment and up to a subtree before it, instead of 64 entries |

## Tests

`crates/storage/tests/storage/subtrees.rs` cuts the power at each operation of pruning, fetching and a recovery. `entries_between_a_handoff_and_a_gap_of_the_only_archive_are_copied` now has 70,000 entries after the handoff, of
which the first 65,496 are copied. Its former input, with 25 entries, asserts the remainder.

On real processes, a model killed the only archive at position 81,115 of epoch 0, and four validators then pruned to 236,337, the start of epoch 1. After its restart by snapshot, the archive obtained the roots. A new node
copied positions 0 to 65,535 from it, and its receipt for the last of them verified from genesis. No handoff precedes those entries.
