# Recovery by the operators

## Problem

A validator without a current safety record votes only after its nonce commits. Once 1/3 of stake is in that state, nothing
commits, and release 0.3.0 had no way out. Five incidents end there: lost disks, `--restored` on intact disks, a restore of all
nodes, a wrong genesis followed by an emptied directory, and a launch with only `node.key`. They differ only in which disks can
be believed, so there is one procedure with one input for each node, `--intact`.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| A flag that makes a node resume from whatever record it has | One operator can use it alone, and nobody learns beforehand what is lost. Two emptied nodes and one that lags can replace a block that the fourth has acknowledged |
| Copy the newest data directory to every node | It moves the whole log. It also loses acknowledged transfers: the commit record is written after the acknowledgement, so the newest block may exist only as a lock on one disk and a payload on another |
| Always start a new chain from an export | Receipts, light clients and bridges all break, even when nothing was lost. It remains the way out of lost keys |
| A recovery protocol between running nodes | It adds messages to consensus for an event that needs human agreement anyway |
| **Exchange reports, and give every node the same record** | Chosen. The protocol is unchanged: afterwards the nodes resume as after any full restart, and catch up by themselves |

## Decisions

- **No plan file.** Each operator computes the plan from the reports and compares a hash, so there is no coordinator to trust.
- **Verify the set, not only the certificate.** A node adopts its own lock without verification. The first design checked the lock
  against the set in the newest report, so one operator could have invented a set, a certificate and a block of unsigned transfers.
  A report now carries every handoff since genesis.
- **A nonce in the data directory.** Comparing the disk with its report is not enough against a second `apply`: a disk that is lost
  twice gives the same report twice. `apply` consumes the nonce.
- **The vote counter is evidence, and is then lowered.** It shows how far the lost history went. In the plan's epoch it raises the
  abandoned term. A counter of a later epoch would make every start count as restored, and so halt the chain again.
- **Uncertified blocks are dropped and listed.** With less than 1/3 of stake intact, such a block may have been acknowledged by the
  lost nodes. Keeping it would need a new certificate, and so a second exchange of files with signatures.
- **`--restored` warns and does not refuse.** The flag is released, and a node cannot know before it connects how much other stake is
  waiting. The warning is in the help, the runbook and the log, and the recovery of an intact disk loses nothing.

## Clocks

The first procedure for chain time that is ahead assumed that each block adds 1 ms. Now a leader proposes its own time and chain time
is the maximum, so it stands still. No checkpoint was made, and so no receipt and no snapshot, and the journal was never pruned.
A block whose own timestamp is an interval behind chain time now makes a checkpoint at fixed heights. The rule needs no new state.
Moving chain time back was rejected: expired transactions have left the replay window, and could commit again.

## Tests

`crates/cli/tests/api/recovery.rs` runs each incident on four processes, with eight clients that record every acknowledgement. In
the test of lost disks, the clients use only the nodes that lose them, and the second kill follows the commit of a switch.

A kill leaves certified but uncommitted transfers only by chance: in 7 of 32 recoveries of that test. So `crates/recovery/src/tests.rs`
constructs those states. The clock test runs four nodes in one process.

These drills ran once each, on a busy 32-core machine, with a devnet at 500 transfers a second that was killed:

| Network | Result |
| --- | --- |
| 9 nodes of release 0.3.0 with churn, 3 disks deleted, 1 validator absent | The nodes had shown 13,102 entries, and the best disk had committed 13,073. The lock held the other 29. Ready after 1.8 s, and the absent validator rejoined |
| 32 nodes with churn, 14 disks deleted | Ready after 2.9 s with the whole log. Reports were at most 32 KB |
| 10 nodes, 4 disks deleted, one counter set to term 720 | Ready after 23.5 s, because the nodes time out each abandoned term in turn |
