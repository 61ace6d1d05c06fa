# The bytes after a corrupt entry stay in their file

## Problem

Without an index, a scan cannot pass a corrupt entry: the Merkle nodes of the later entries depend on its hash. It truncated the file there, which [deleted intact entries](../bugs/scan-deleted-intact-entries.md).
A torn write after a power loss looks the same, is ordinary, and must need no operator.

## Options

None but the last was built. The others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| Move the tail to a file of its own | It needs up to 32 MiB on a disk that was too full for a backup, and its own rules for pruning, recovery and reuse |
| Keep the tail only if a valid frame follows | A frame's checksum depends on its position, which is unknown after a zeroed page. Unsynced pages also reach the disk out of order, so a torn write can have valid frames after it |
| Treat it exactly like a read error | Backfill then starts a new file at the damage, so a peer with only the damaged entry would not bring the others back. Each torn write would also end its segment and leave a permanent remnant |
| Serve the entries that a later frontier proves | An [earlier trial](../bugs/lost-index-with-damaged-group.md) still lost all under the damaged entry's peak |
| **Keep the tail, overwrite it in place, and let the snapshot decide about the last file** | Chosen |

## Rules

- **A file with a later one keeps its tail**, in the state that a read error already had: a gap, which pruning passes only with a confirmation. On the disk that is a sealed file that is longer than its index, which 0.6.0 also opens and keeps.
- **A page that reaches the tail overwrites it**, because the encoding is deterministic. The scan then continues, so one page restores the whole segment. If the header is lost too, the encoding whose bytes match more of the file is used.
- **The last file's tail waits for the start's snapshot.** If the damage precedes the snapshot, the entries were synced and nothing replays them, so the tail stays. Otherwise it stays undecided, and is truncated only once the whole journal is replayed, or by an append.
- **An undecided tail waits for a peer's snapshot.** It stays, unless a recovery may have discarded it. Then it moves to `history/POSITION.tail`.

The first design kept the last tail until the first append. That was wrong: a node that slept through a recovery and then installed a peer's snapshot would have kept discarded entries beyond its known size, outside
the range that is marked as unproven, and a repair would have served them.

## What remains

The entries after a corrupt one are kept but not served while no peer or store has that entry and both indexes are lost. Its hash is an input of a node in the proof of each entry under the same peak, and of the root that the later ones would be checked against, so only whole subtrees with a root from elsewhere could be served.

A `.tail` file is never served. Marking the tail as unproven instead would be wrong: its end is unknown, so the range would reach the snapshot, and the frontier of a backfilled page would then prove the discarded entries before it.
