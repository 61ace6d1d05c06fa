# Recoveries with a loss, combined with one fault, on real processes

A model that had written none of the code followed the runbook on 4 to 7 validators and up to 3 observers, mostly with epochs of 2 to 6 s and
three clients that sent transfers throughout. A backup was a copy of a paused node, taken on a log line so that it fell into a chosen phase. A reboot was a
SIGKILL and the removal of the witnesses, so it dropped no unsynced write. After the recovery, a run compared every node's log with the kept acknowledgements,
tried a cursor of the old generation, verified two receipts and ran `handoff audit`. A thread for each node read the first discarded positions about six times a second.
The runs with pruning checked only readiness, stops and votes.

## A snapshot released discarded entries (fixed)

A power loss can leave a node's history ahead of its journal. The test builds that state from the `history` directory of a later copy. If such a node
takes no part in a recovery, its head is below the branch, so it adopts the generation. Catching up by blocks, the executor compared the first new entry and stopped it.
Catching up by a snapshot, it served the discarded entries **under the new generation**: for 0.8 s until backfill found the conflict, and without an end where its peers had pruned.

Entries above the executed log are withheld at a start, and a snapshot's frontier releases all below it. The log check that should come first is skipped
while the node's key is distrusted, and is skipped anyway if the peers have pruned the page.

| Option | Result |
| --- | --- |
| Run the log check once the snapshot is complete | Leaves the case of pruned peers, which is the one without an end |
| Stop when the generation is adopted, if the history is longer than the kept log | An empty node that is killed between a snapshot and the write of its lineage would stop for no reason |
| Mark the entries as unproven when the generation is adopted | The journal's thread writes the lineage, so the executor could install a snapshot first |
| **Mark them in the executor, before it installs a snapshot of a generation after 0** | Chosen. It reuses the mechanism of plans, and precedes the release |

The range begins at the first stored entry above the executed log, not at that log's end. Otherwise an empty node with a pruned prefix would never release it.
The cost is that, after any recovery, kept entries of that range wait for backfill, and stay withheld if the gap after them is permanent.
`a_snapshot_releases_no_discarded_entry_that_is_ahead_of_the_journal` failed before the change. With kept entries and unpruned peers, the node served its whole log again.

## An expired node ignored the hash of the recovered chain (fixed)

A node in a discarded epoch, with expired trust, accepted no proof of a generation. Given `--trusted-hash`, it refused every offer with `the handoff to epoch 6 follows statement ...`,
reported that no peer had offered a checkpoint, and served the discarded entries as generation 0 until the run ended, in 4 of 4 runs.
`restore_trust` walks forward from the node's own statement, so it fails before it reaches the trusted one.

Walking backward from the trusted statement would prove the conflict, but only if the node's epoch is below the hash's, and a hash of the discarded history
would then record a conflict on a good node. So the request for a generation's proof now names the trusted hash, and the proof has that statement and its preimage, which
need no key. I guessed that a server would need an index of statements by hash, but it can follow `previous_hash` through one trusting period.
In the same four runs the node then stopped within 0.3 s, with the message that names the generation. Without a hash it still serves its old log.

## Smaller findings, now in the runbook

- A straggler beyond the branch always stopped, but 4 of 75 starts named a contradicting handoff, because the synchronizer was faster than the generation's proof.
  With ready peers, it answered up to two polls with discarded entries first, labeled as generation 0.
- Once, a straggler below the branch started together with others beyond it, installed their snapshot within 0.2 s, and then had to stop.
- An absent signer that had passed two discarded handoffs under 0.5.0 has no file of retired keys, refuses the proof, and needs a new record.
- Without step 6, the participants' signers refused to vote, with a message that names the remedy.

## What passed

| Area | Cases |
| --- | --- |
| Phases | Active, frozen, key committed and switching; epochs 0 to 5; light clients exit with 9 |
| Disks | Two and three of four lost; backups up to four epochs apart; pruned peers; lossless recoveries, also after a lossy one |
| Stragglers | Below and beyond the branch, and paused 20 ms before the backups; back before the first commit, at it, and three epochs later; paused throughout; needed for the quorum afterwards |
| Sets | A joiner in the frozen set; a late first handoff, with a lost disk meanwhile; a leave that was discarded; a discarded set of joiners that kept running |
| Signers | Present and absent; absent from the second of two recoveries |
| Empty nodes | An observer and a validator whose only running peer had the discarded history, also after a restart |
| Crashes | All nodes after `apply`, and three times around the first commits; six seeded series of eight kills |
| Two recoveries | From the same and from newer backups, also before the first one's handoff |
| Restored quorum | No commit in 40 s, with and without witnesses |
| From 0.5.0 | Before, within and after the first handoff, and directly from its files |
| Expired trust | Participants with the plan's `trusted_hash` in each phase, and a straggler below the branch |
| Clients | A lost transfer commits once when sent again, or is `expired` |
