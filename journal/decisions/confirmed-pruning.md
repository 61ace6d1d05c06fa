# Pruning waits for archives

## The problem

In 0.4.0, `retained_log_entries` deleted entries whether or not a copy existed. With three pruning validators and a stopped archive,
the validators pruned to position 590 while the archive had 300. The archive then answered "retry" for ever. Separately, a leaver stopped
asking once 2/3 of the stake held its log, so it still permitted the deletion of its disk after they had pruned.

## Whose confirmation counts

| Option | Verdict |
| --- | --- |
| Any peer that claims the whole log | It needs no configuration, but an unstaked peer could release the last copy |
| Every peer that has ever claimed it | An unstaked peer could suspend pruning for ever, and fill every validator's disk |
| Spot checks of random pages | A liar fetches each page from the node that is about to delete it |
| Only a configured list | Safe, but every existing configuration would stop pruning |
| **A list, and without one a seed or more than 1/3 of the stake** | Chosen. The operator chose the seeds, and that stake includes an honest validator |

An archive confirms a range and not a log size. Otherwise one old gap would suspend pruning everywhere for good. It syncs before it confirms, since an observer's
history is otherwise durable only at a snapshot. A confirmation does not survive the loss of the confirming disks, so gaps still have to be reported.

## When a gap is permanent

The old rule, 16 refusals from sampled peers, misses a single archive among 150 peers about nine times in ten. Backfill also sampled
a new peer after each page, so it would have found that archive again only by chance. It now asks every peer in turn and stays with one that delivers.
Requiring an answer from every peer would let one silent peer hide the gap, so refusals from more than 2/3 of the stake suffice.

A permanent gap does not fail readiness. On a chain that keeps no archive, no new node with the default configuration would ever be ready.

## Files that can be recomputed

Making their errors non-fatal was not enough: a merge of 6.4 GB that runs until ENOSPC takes the journal's space first. So such a file must leave its
own size free, up to 1 GiB. A fixed reserve would forbid small snapshots on a small disk, and those are what frees the journal.
Blobs stay fatal, because a transcript that no node wrote cannot be recomputed.
