# `handoff upgrade check`, and data directory version 6

## Problem

Two known issues could not be repaired by the new release: [a full disk of an earlier release](../bugs/upgrade-on-full-disk.md), and [a pending change of owner on 0.4.0](../bugs/migration-kept-old-owner.md). The changelog
named both, but an operator had no way to test them, and a start converted the directory regardless.

## Reading a running node

| Option | Why not |
| --- | --- |
| Ask the old node's API | A stopped node has none, and each release's differs |
| Copy the directory, or load it into a `MemoryDisk` | It needs the space that may be missing, or the journal and the snapshot in memory twice |
| A second, read-only journal reader | It would accept or refuse other files than a start does |
| **A `Disk` that holds the files open at their present lengths, and discards writes** | Chosen. The start's own code runs on it |

The lengths must be fixed: a scan that stops at a partial frame and then finds a later marker reports corruption. A segment may still start or be pruned between two opens, so a failure is tried three times.

## Which changes of owner are pending

The log would tell exactly, but may be pruned. In the state, a new owner is never a member, and has either a lock or, if it has left, a release. Listing the accounts with those is complete. It also lists a joiner that left before its
first epoch, which no rule can tell from a new owner that left. The cost is one more epoch on the old release.

A start refuses such a directory before it converts anything. That could strand a node that stopped earlier than the others, since the old release cannot catch up from upgraded peers, hence
`--allow-pending-owner-change`. `recover` and `export` do not refuse, because a stopped chain cannot wait for a handoff.

## Version 6 needs no free space

Earlier conversions began a new journal segment, so that the old release would refuse the directory. For version 6 that would have extended the full disk's problem to 0.5.0. The start now overwrites the version in the newest
segment's header, which lies in one sector. It does so after the bounds are durable, and at every start, because a failed sync may leave the new header only in the page cache.

## Tests

`crates/cli/tests/api/upgrade_check.rs`, `crates/storage/tests/storage/inspection.rs`, and the tests named `a_checked_upgrade_*` in `crates/ledger/tests/ledger/revision_4.rs`, which have the inputs of the former expected failures. The
storage of commit `ceff588` wrote `crates/storage/tests/version_5`.

A model also ran the command on real processes:

| Node | Result |
| --- | --- |
| A running 0.4.0, before a change of owner, during it and after the handoff | 0, 3 and 0. A start on a copy from that epoch refused |
| 0.4.0 on a full tmpfs | The check and the start refused, and no file changed. Both passed after space was freed |
| A running 0.5.0 at 2,000 transfers/s | 100 of 100 checks passed. After the conversion, 0.5.0 refused the directory |
| 0.4.0 with 13 validators and churn in epochs of 2 s | None of 44 checks reported a change of owner |

The start that converts a directory loads the state twice, once for these checks.
