# What a node can know about its disk, its keys and its clock

Release 0.3.0 had one health signal: the replica had committed lately. Every fault below left that signal true, or made
it false with no cause.

## A failed sync, then a restart

**Problem.** After a failed `fdatasync`, ext4 keeps the unwritten pages readable and marks them clean. The restarted node
read them, synced nothing, and appended a marker that claimed them durable. A remount then showed a hole before a marker.

The memory disk did not model this, so the crash tests passed. With the model, two new tests failed at once: the journal
("corrupt at byte 982"), and the history, which nobody had reported: its open file lost entries that a later sync confirmed.

| Option | Verdict |
| --- | --- |
| Drop the page cache of the file, or read with `O_DIRECT` | Advisory or specific to Linux, and the memory disk could not test it |
| Truncate the journal at its last marker | Wrong: the marker is written after the sync, so confirmed votes can follow the last surviving one |
| Write again what is not provably durable | Chosen. The journal rewrites from its last marker, from the verified bytes. The history has no markers, so it rewrites its open files: at most 32 MiB each |

## Damaged history

A truncated file was found one group of 64 entries at a time, by reads, and each group cost a request and a sync. Now a
short file is rescanned and becomes an ordinary gap, and one bad checksum makes the node verify the whole segment.
A scrubber covers what nobody reads. It rests between passes because a small history would otherwise be read every second.

Blobs were requested one in 50 ms. With 32 outstanding, the test fetches about 200 within 10 round trips. The first attempt
still found only 16 missing blobs in a pass: the scan read the same validator set once for each epoch.

## A leaver on a chain that prunes

Counting every validator that prunes would let the only archive delete itself. Comparing pruning horizons fails because
they move at each node's own snapshots. So the leaver's configuration decides: if it prunes, it has given old entries up,
and otherwise `wait` fails with the reason.

## Keys

The configuration does not name the validator, so a node without its key looked like an observer. It now stores the
account. The first rule, "the account is in the set and its key is not here", would have kept the old machine of a moved
validator from ever retiring. So a connected peer that proves the key ends the fault. A node that loses both its key and its
data directory cannot know.

## Clocks

Chain time cannot go back, so the only cure for a jump on a quorum is not to believe it. The filter waits 10 s. "Adopt at
once toward chain time" needs two limits: the jump must not pass chain time by more than 2 s, or a node that is 8 hours
behind would accept 7 hours ahead; and chain time must come from a live commit, or an old head would justify any jump back.

One thread samples the clock and publishes an offset. A lock in `get_time` would let a low-priority thread delay the replica.
The base is `CLOCK_BOOTTIME`: with `CLOCK_MONOTONIC`, a machine that wakes from suspension would trust expired keys for 10 s.

Not covered: a node that starts during a jump, a jump that lasts, and steps of under 0.5 s. A `clock_skew` fault of the
benchmark bypasses the filter, so that consensus still sees short skews.

## Work that a sync peer can cause

Reading the code found four holes. An offer could hold about 58,000 handoffs in 24 MiB, over a minute of verification at the
1.2 ms that a page suggests. Responses were decoded before their id was checked. History queries had no budget. A validator
got a new budget with each identity that it put first.

One shared backoff for non-validators was rejected: one bad observer would then hide the seeds from a node whose validators
have all left. A shared budget of time only slows that node down. Each validator still has a full budget, whatever its stake.
