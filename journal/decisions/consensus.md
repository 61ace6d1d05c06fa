# The consensus protocol

## Problem

150 validators on 32 cores get 213 ms of CPU each per second. A protocol in which every vote goes to every
validator moves 22,350 messages for each step of each block; at the 30 to 100 µs that a message costs here
(TLS, two system calls, a wake-up), that is 0.7 to 2.2 CPU-seconds per step. So votes must go to one node, and
stake must count, which rules out the Rust engines that were considered.

Read for this: the abstracts and introductions of Jolteon (arXiv 2106.10362) and Moonshot (arXiv 2401.01791).
Moonshot commits in three message delays where Jolteon needs five, but gets there by sending votes to everyone,
which is the cost above. Jolteon's linear normal case with a quadratic view change was kept. The starting design
was Jolteon as DiemBFT v4 runs it. Four parts of it were changed.

## 1. No leader reputation

Reputation computed from committed blocks has to be part of the snapshot, has to be defined across a switch that
nodes commit through different descendants, and lags two or three rounds behind a failure. The outgoing leader
already knows who is alive, because it receives everyone's votes. So it names its successor, and the header
carries that choice. To keep a Byzantine leader from choosing an ally, it has only four candidates, sampled by
stake. [leaders.md](leaders.md) has the measurements.

The first idea, to let the successor be any signer of the last certificate, was wrong: a leader can leave a third
of stake out of a certificate, which is enough to reach an ally every time.

## 2. A timeout abandons a term, not a round

With stable leaders and Jolteon's per-round timeouts, the leader after a timeout is a function of the round. A
Byzantine leader can then stop in whichever of its 64 rounds hands over to an ally. So a timeout certificate must
lead to a fixed place: the first round of the next term.

Doing only that is unsafe. A validator times out in round t and reports a low certificate, then sees a
certificate for t and votes in t+1, which commits the block of round t. The timeout certificate for t now
justifies a fork in the next term. The fix is that a timeout gives up all remaining rounds of its term, as a view
change does in PBFT. The cost: a validator that times out alone casts no vote for up to 64 rounds.

## 3. Recovery abandons the current term

The starting rule was to raise the record to the block that commits the nonce. That covers the votes that a lost
disk may have held, but not its timeouts. A validator may have timed out alone in the current term before it lost
its disk; if it votes again in that term, its old timeout completes the fork above. So recovery raises the record
to the end of the term. [model-check.md](../measurements/model-check.md) has the weakened rules that the checker refutes.

A second change: an answer counts towards resuming without a nonce only if its sender sees no commits either.
Otherwise a node with a rolled-back disk that is merely slow to catch up would resume from its old record while
the chain is running and its nonce could commit.

## 4. Proposals are neither signed nor synced

The connection authenticates the leader, and certificates authenticate blocks for everyone else. A second proposal
in a round is harmless, because validators vote once. Syncing first would put a second `fdatasync` in series in
every round: 7 to 8 ms of a 26 ms round at the median, with 150 processes on one disk. The cost is that a leader's
equivocation leaves no transferable evidence. Nothing in the protocol punishes it anyway.

A voter's sync starts as soon as the header is checked, and overlaps with executing the committed block and
verifying the new one's signatures. If the payload turns out to be invalid, the validator has spent its vote for a
round whose leader is Byzantine.

## A mistake found while writing the storage interface

A commit proof was first one certificate. But a switch block can commit through a chain of empty descendants, and
the next epoch reuses their heights, so they cannot be stored as committed blocks. `CommitProof` therefore carries
their headers.

## Uncertified blocks during a run of timeouts

Each term that timed out left one voted block of up to 2 MiB in the tree and in the journal, which copied it to each new
segment. The tree evicted nothing above its highest certificate. With votes dropped, all 14 terms of a simulation had a payload.

A voter cannot drop such a block. Its certificate may exist unseen and appear later, every proposal must then extend it,
and only its voters have it. Adopting a certificate only together with its block would allow dropping, but changes how
timeouts are counted, and was not built.

So a block that is more than 8 terms after its parent must be empty. The rule depends only on the header, so the leader
and the voters agree on it whatever each has stored. At most 9 payloads, 18 MiB, lie above a certificate, and the first
certified empty block lifts the rule. Blocks that a node did not vote for are now evicted there too.

Each further term still adds an empty block and safety records, until the next commit. A chain of certified blocks that
never commits is limited only by its leaders, who stop adding payloads to it.
