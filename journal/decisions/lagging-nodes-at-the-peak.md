# A node that falls behind at the peak

## Problem

At 100,000 transfers/s on 170 two-core hosts, nodes without a fault were stale for 15 to 33 s with an idle core. Nodes that had been paused or killed for 6 s took 500 to 900 MiB.

| Cause | Evidence |
| --- | --- |
| One page of 4 MiB was in transit, from a sampled peer that the node then kept. The chain commits that much in 250 ms | A traced observer executed three blocks every 500 ms for 12 s, while the chain made 17 a second |
| Journals keep 2.5 to 10 s at this rate, so the blocks after a snapshot could be gone when it was installed | Read in the code. That observer got a snapshot once it was 10 s behind |
| An observer replaced its upstream after each timeout without a live commit, and the old subscription lasted 1.5 s | Three or four copies of the stream in the simulator |
| Backfill began with the installation, and competed with the blocks | Read in the code |
| The leader served as any peer does | It sent 160 to 225 Mbit/s instead of 125 when ten nodes returned |
| The tree held 64 MiB of decoded blocks, the payload actor 262,144 transfers, a restore 120 MB, and a start the whole replay window | The first is in [a heap profile](slow-hosts-under-load.md#memory). The others are calculated: the window has 240 MB |

## Blocks

| Option | Verdict |
| --- | --- |
| Ask the nearest peer | It needs a near peer, and that one would spend most of a core on decoding and sending |
| Several requests of the old kind, at guessed heights | A page ends at a size, so the pages overlap or leave gaps. Any of them can also bring an offer |
| **Ranges of heights from four peers, as the journal stores them** | Chosen. The server decodes nothing, and the blocks travel compressed. It needs a new request |

In virtual time, 33 MB take 1.05 s at a round trip of 250 ms. One page for each round trip would take 2 s, which is exactly the chain's rate.

The window first grew by each prompt page and halved at a timeout. On a slow link the repetitions were then large too, and `a_link_of_5500_kbit_recovers_from_an_outage_under_load` failed. It now falls to its minimum, unless a
later page was prompt. Its growth then overshot, and a link of 1 MB/s carried 525 blocks for 400, of which 62 repeated the first page. Growth in proportion to the spare latency keeps the time within 5% of the link's, after that page.

A longer retention would keep the blocks after a snapshot too, but a start decodes the whole journal. So only the peers that served the snapshot keep them.

## New blocks meanwhile

| Option | Verdict |
| --- | --- |
| Drop them | A validator receives them anyway, and would fetch them again. A host with one spare core gains half as fast, by calculation |
| Journal them | Each new segment repeats the uncommitted blocks |
| **Keep them compressed in the tree** | Chosen. The oldest recent certificate commits a prefix, with the later headers as its proof |

## Separate machines

One or two runs of `capacity_faults` at 100,000/s. The second program also has other changes, among them a lower memory use of every node, so no change's own gain is known.

| | Before | With ranges and the compressed backlog (`45da64af`) |
| --- | --- | --- |
| Largest node; median node, MiB | 770; 217 | 282, 307; 180, 181 |
| Longest staleness without a fault, s | 18.5 | 1.5, 6.5 |
| Longest staleness after a fault, s | 13.0 | 15.5, 10.0 |
| Worst window's p99, ms | 2,732 | 1,249, 1,615 |

So the returns were no faster, and the traces showed three mistakes of mine. Their fixes have tests, but this table predates them.

- The replica dropped a page while 2.25 MiB were waiting, which one page can exceed. The next page then did not link, and the pipeline discarded its window and began again, every 2 s.
- A full backlog dropped its oldest block for each new one, and the pipeline requested only what the backlog lacked. So it followed the end of the gap at the chain's rate for 5 s, one round trip behind. Half of the backlog now goes at once.
- With blocks of 1.2 MB, a page had one, so eight pages filled only half of the window.

A run on one overloaded machine showed a fourth: a slow executor counted as an invalid page. The replica now reports that it is busy.

A state that is loaded or downloaded now spills its replay window chunk by chunk, beyond the first 16 MiB. Its gain is not measured.

## Wrong guesses, and what remains

I expected the server's choice of snapshots to be at fault. With a replay window of 60 s it prefers blocks up to a lag of 15 s, so the snapshots in those runs were due to pruning.

A paused peer still holds up its page for 0.5 s and five round trips. A validator cannot refuse proposals, so one that is more than 192 blocks behind needs a link for them and for the missed blocks together.

In these runs, "most validators are missing" was logged only at the start and at the shutdown, when it was true.
