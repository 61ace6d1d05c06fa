# The history records a proof obligation for each part of the log

## Problem

Release 0.6.0 stored one range of unproven entries, and released it when no gap ended above its start. Model testers showed seven bugs with that cause. It failed in both directions:

- It hid too much. A second range was joined with the first and with everything between them, so one old gap hid an archive's whole log. No hash other than an adjacent entry counted as a proof.
- It hid too little. A snapshot beyond a gap marked nothing in generation 0, and nothing below the executed log.
- `list_present` ignored the range, so confirmations and reports counted entries that no read returned.

## What is recorded

| Option | Result |
| --- | --- |
| A list of disjoint ranges, each released when no gap follows it | Repairs the second recovery. After a damaged snapshot the whole log is marked, so the entries before each old gap would stay hidden although the node had served them |
| The same, and mark nothing below the newest generation's `log_size` | Wrong if the node missed two recoveries, or held a generation that is no ancestor. It also does nothing for a gap above that size |
| A file with the generation of the stored entries | It must be written before the first entry of a generation, which can precede the `Recover` block. A rollback to 0.6.0 leaves it outdated |
| **Overlapping ranges, each a part of one log** | Chosen |

A range states that the history took these positions for one log. A proof of any prefix of that log therefore releases the range below it, also across gaps: the earlier entries were accepted as
a prefix of that same log. An older range inside it stays, because its entries never were.

My first version stored only the range's ends. That is wrong: a peer or a store can fill a gap inside the range with the chain's entries, and a proof of those would release another fork's entries
before them. So a range also lists the runs that it had, and only a prefix that ends in one of them counts. `entries_that_fill_a_gap_do_not_prove_the_other_log_before_it` covers that.

Release 0.6.0 must still open the file. Its first frame is therefore the enclosing range, and the list is a second frame. Without the list, as in a directory of 0.6.0, each run is a range of its own.
So a log that 0.6.0 has hidden returns at the next start, except for the run before a permanent gap.

## What proves a range

Every release is now a hash comparison. The node takes a frontier from the range's own segment, and hashes it up to one of these:

| Anchor | When |
| --- | --- |
| The nearest later verified frontier | After the next block, the first backfilled page, or a page of subtree roots. The rest of the gap need not close |
| The log root of a handoff | At each start and each snapshot |
| The log root of the snapshot | If its log ends inside the range |

The candidates are the ends of the peaks of each run, since any other prefix needs the same right-hand siblings and more. Peaks are never read from a later segment: `read_node` does that, and a
proof with them would succeed without depending on the unproven entries. The commit path checks only whether an append passes the end of a range, which is a comparison for each range.

The same check lets the stores use a subtree that overlaps a range, if its root hashes to the anchor. A page of subtree roots used to overwrite the stored nodes, and is now compared with the unproven ones.

## When a snapshot marks entries

| The node's state | Marked |
| --- | --- |
| Its epoch began with another handoff, or before protocol version 5 | Everything since the last shared handoff, because a recovery by 0.5.0 began no generation |
| Otherwise, if the snapshot has a generation, or a plan has marked the head | What is stored above the executed log |
| Otherwise | Nothing |

Neither a version nor a generation counts for unexecuted entries that [continue a signed entry of a later epoch](../bugs/lost-state-hides-newest-entries.md).

I considered marking the entries since the last handoff whenever no peer has the linking page. That would hide intact entries in plain use: a node that keeps its log and is stopped for longer than
its peers' retention has the only copy of them. Under the guarantees' assumptions they cannot be discarded, by Theorem 1 within a generation and by the lineage across generations.

## What cannot be proved

Let a node hold the entries up to position `p`, and let no node hold the entry at `p` or a hash of a part of its subtree that excludes `p`. Take two executions. In the first, the node's entries after the
last proven prefix are the chain's. In the second, a fork has replaced them, and the chain's own entries up to `p` are lost too. Every hash of the chain that covers one of these entries also covers
position `p`, whose hash nobody has, so the node can check it in neither execution, and its peers send it equally plausible bytes. It must act alike in both. So it either withholds intact entries, or
serves another fork's. At most 65,535 entries before a gap are affected, and only those after the last handoff.

The node withholds them wherever a fork is possible: after a plan, which is the procedure for violated assumptions, and after an epoch of an earlier release. The plan lists them as a possible loss, and
the status names them. In an ordinary catch-up it serves them, since a fork then needs a third of the stake to be Byzantine.

The same argument shows that other nodes cannot copy those entries, and that they have no receipts, so that bound of [the subtree roots](subtree-roots.md) is unavoidable for what the nodes keep.
Making it 0 would need a hash of every entry on every pruning node, which is 32 of an entry's 160 bytes and defeats pruning.

## Other leads

| Lead | Result |
| --- | --- |
| A joiner takes a store's snapshot of a discarded history as its base | Refuted by reading. A stored chunk counts only if it has the offered manifest's hash. Any other is a base for a difference, whose result is verified, and a failure fetches the whole chunk without blaming the peer |
| An empty segment keeps a discarded frontier | [Confirmed](../bugs/discarded-frontier-kept.md) |
| A second plan deletes entries of the first generation | [Confirmed](../bugs/second-plan-deletes-kept-entries.md) |
