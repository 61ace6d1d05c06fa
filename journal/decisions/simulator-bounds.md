# Bounds in the simulator

## Problem

The simulator passed 100,000 seeds of release 0.3.0, in which one validator with 4% of stake could stop all commits for
minutes and any peer could exhaust a node's memory. It only required that something commits within 180 s after the faults
end. It had no notion of cost, and every partition separated one group from all other nodes.

## Latency

A probe is a transfer or a read that stays with one honest node. The background clients resubmit to a random node every
700 ms, which hid censorship: sooner or later they reached the leader itself.

The slow leader is a queue in front of its outgoing proposals, so it depends on no commit rule. **Wrong guess:** gaps that grow
by 30% stay inside an adaptive timeout. From a cold mean they did not, the leader was replaced at once, and the test passed
against the defect. With 15% it fails as it should. The test also tries seven limits from 40 ms to 1.9 s, because the most
harmful pace is the one just below the threshold, whatever that is.

With the round trips of `benchmarks/wan/regions.csv`, 30 validators and the consensus of 0.3.0, two seeds gave:

| | Simulated | Measured on 150 machines |
| --- | --- | --- |
| p50 | 671 and 747 ms | 683 ms |
| p99 through a handoff | 952 and 1,010 ms | 1,070 ms |
| p99 when the leader stops at the freeze | 1,689 and 1,726 ms | 1,870 ms |

## Memory

| Option | Result |
| --- | --- |
| Each queue reports its size | Not built: it misses the queue that nobody thought of |
| One counter for the thread, read before and after a step | Not built: a buffer that one step allocates and another frees is miscounted |
| An allocator that tags each allocation with its node (`tracking-allocator`) | Chosen |

Messages in flight and the checker's blocks are copied outside the meter, and a received message is copied inside it. The
journal, the archive and the snapshot writer are not metered, because the simulated disk is heap memory.

## Verification work

`handoff-crypto` counts Ed25519 checks and Miller loops for each thread. A memoized result adds the count of the call that
computed it. Nodes verify lazily and in batches, so the step that does the work is rarely the one that received the message.
The work of a peer is therefore the difference between two runs of one seed, with and without its flood.

## The tests against the consensus of 0.3.0

| Test | Failure |
| --- | --- |
| A slow leader with 4% of stake that omits transactions | None of 166 probes was answered in 12 s |
| The same with 60 s epochs | Transfers took up to 63 s |
| Each pace from 40 ms to 1.9 s | 3.8 s at a gap of 960 ms |
| A term across 2 s epochs | The leader was still the same after 12 s |
| A censor of all nodes; of one node | 12.7 s; 3.9 s |
| 30% of stake, chosen against the leader seeds | It led 220 of 220 blocks |
| A leader whose clock is an hour behind | The chain's time fell 19.8 s behind in 20 s |
| Three of four clocks 8 h ahead for 3 s | No commit afterwards |
| A closed link to the leader; a silent one | 8.8 s; 38 probes unanswered |
| Addresses of 2 MiB for 4 s | 168 MB retained, against 64 KB |
| One message of 8,192 invalid transactions | 114,688 signature checks in one step of the replica |
| 28 validators of stake 1 with invalid votes | 9,538 pairings, against 1,694 |
| Unfunded senders, submitted; forwarded | 2,000 of 2,000 entered the log; 32,046 signature checks |
| 400 `leave`s a second | A stake change was still waiting after 2 s |
| An observer that sends headers | It got 247 of 359 requests for missing blocks |
| 5,000 strangers that announce localities | 938 shards crossed regions, against none |
| Proposals that fill the buffer of early messages | 3 blocks were fetched, against none |
| Timeouts of an earlier launch with the same name | A node jumped to round 647 |
| A key that moves to a running standby | A vote in round 142 after a timeout up to round 192 |
| A rollback without `--restored`, and one Byzantine validator | Two blocks at height 201 |

Floods of invalid certificates, unused batches, proposals for later rounds and epochs, small requests and replays were
already within the limits. The first version of the early-message test passed too, because proposals of about 2 MB left room
for the honest ones. They now have 2 MiB exactly.

## The port to pipelined consensus

- A leader does not wait for votes, so a forged block alone tests little: its engine's next proposal names the original. The
  adversary now moves every later proposal onto the forged block, keeps each recipient on one side for the term, and serves
  the forged blocks on request.
- **Wrong guess:** every vote travels as a `Vote` message. An aggregator's own vote appears only in its sums, and in a locality
  of one or two nodes everyone is an aggregator. Three scenarios that dropped votes therefore dropped nothing. Filters and the
  signing checks now read partial aggregates too.
- A prepare vote is checked against the rule for anchors, with the certificates that any engine has sent or journaled. Sent
  ones alone gave a false alarm in one of 680 seeds, in which a leader formed a certificate and had nobody to send it to.
- Scenarios that restart with 3/4 of stake now wait the 30 s of the new recovery rule first.
- Three clocks that jump 8 h ahead are stopped by the node's clock filter, not by consensus. Without the filter, blocks and
  reads continue, but chain time stays 8 h ahead and every new transfer is expired. The scenario therefore enables the filter.

The first runs found five defects: an honest leader that proposed a term's first round twice (12 of 52 seeds), a check for
still timestamps whose baseline was 0 in a new chain, 22,571 signature checks in 4 s for strangers, a journal backlog of 92 KB
against a limit of 32 KB, and 23 fetches of blocks whose shards were on their way.

With 30 validators in five regions, one seed through a handoff gave:

| Fault at the freeze | p50 | p99 | Maximum | Longest commit gap |
| --- | --- | --- | --- | --- |
| None | 334 ms | 396 ms | 404 ms | 102 ms |
| The leader stops | 341 ms | 501 ms | 615 ms | 264 ms |
| A slow leader | 343 ms | 679 ms | 850 ms | 263 ms |
| A censor | 347 ms | 783 ms | 903 ms | 284 ms |
| 1% of messages retransmitted | 346 ms | 603 ms | 662 ms | 102 ms |
| The leader's region stops | 375 ms | 606 ms | 724 ms | 316 ms |

The percentiles cover about 8 s, so they are not those of the worst window of 3 s.

### Planted bugs

To save builds, the bugs in this table were compiled into one binary, each behind an environment variable. The rows come from
two nearby commits, and for the last six the check of repeated proposals was off, because the defect above masked them.

| Patch | First failing seed | Property |
| --- | --- | --- |
| `majority-quorum`, `commit-on-prepare-certificate`, `unverified-block-page` | 0 | `StableLog` |
| `commit-vote-after-timeout`, `timeout-not-recorded`, `unverified-certificate` | 0 | `HonestSigning` |
| `no-read-barrier` | 0 | `FreshReads` |
| `short-tail` | 0 | `GatedSwitch` |
| `commit-vote-without-lock`, `vote-before-sync` | 1 | `HonestSigning` |
| `old-barrier-answers-read` | 8 | `FreshReads` |
| `no-signature-check`, `vote-before-verification` | 24 | `ValidExecution` |
| `no-placement-check` | 26 | `ValidExecution` |
| `no-recovery-nonce` | 125 | `HonestSigning` |
| `no-lock` | 133 | `HonestSigning` |

`commit-on-prepare-certificate` replaces `commit-without-consecutive-rounds`, whose rule is gone. `no-batch-signature-check`
went with the batches that were sent ahead of a proposal.
