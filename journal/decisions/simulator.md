# The simulator

## Problem

The promises must hold under schedules that real processes almost never produce. That takes 100,000 seeds of the real
code, a checker that does not share the code's mistakes, and evidence that the checker can fail.

## Cost of a seed

Mock cryptography would be far cheaper, but invalid dealings, bisection and signature checks are where bugs hide, so it
stays real. About nine tenths of the first profile was curve arithmetic, much of it the same check made by each node.

| Seeds 0 to 99, 4 to 7 validators | CPU seconds per seed |
| --- | --- |
| Every node verifies | 0.78 |
| `memoize`: pure checks are shared between the simulated nodes | 0.38 |

Both builds give the same trace hash. For that, `verify_transcript` forks its generator, so a cache hit consumes the same
randomness as a miss. What remains is mostly signing and dealing, which no node shares with another. The feature is not a
default of the simulator, because Cargo would then compile it into `handoff` in a workspace build, and it does nothing on a
thread that has not enabled it. Genesis files are shared between seeds, and blocks are 125 ms apart.

A seed costs about 30 s at 150 validators. At 1,000, seed 7 took 1,000 s and 8.5 GB for 17 simulated seconds and 23 million
messages, and the scripted handoff took 200 s and 5.3 GB. Both passed.

## Making it able to fail

- The first version injected faults for a fixed time. The chain barely moved: 18 blocks and 1.1 handoffs per seed. Now the
  faults continue until a chosen epoch and often wait for a block: about 50 blocks and 2.7 handoffs.
- **Wrong guess: independent random faults are enough.** In 500 seeds, the planted bugs in the lock and the endorsement check
  were not caught, and those in the commit rule and the quorum survived until an unrelated failure at seed 322. Each needs
  several rare events in a row. Three aimed schedules fixed that (commit "Hide certificates, separate twins and race forged
  steps", e363378): a new certificate is kept from most nodes for a few timeouts, twins are separated while one of them leads,
  and a forged step is sent as soon as the valid one exists. The four bugs were then caught at seeds 113, 10, 16 and 0.
- Flipping random bytes gets a node ignored for 5 s, which hides its other misbehavior, and in about 500 seeds it never
  produced a well-formed page with a wrong payload. Liars now alter decoded responses.
- Resuming from an empty disk without a nonce produced no conflicting vote in 600 seeds. The checker now tests the rule itself:
  after a lost disk, the chain must commit before that node signs. Likewise it compares the disk with the sent votes at each crash,
  instead of waiting for a fork.

## Planted bugs

`crates/simulator/planted_bugs/run.sh` runs seeds from 0 until one fails. Any change to the protocol or the simulator changes
the seeds' meaning, and these rows come from several nearby commits, so read them as orders of magnitude: `majority-quorum` has been caught at seeds 0 and 351, and `no-lock` at 113 and
544.

| Patch | Bug | First failing seed | Property |
| --- | --- | --- | --- |
| `freeze-after-transactions` | The freeze is off by one block: it follows the transactions of its block | 0 | `StakeChanges` |
| `no-read-barrier` | A node that believes itself current answers a read from its own state | 0 | `FreshReads` |
| `journal-without-sync` | The journal reports a sync that it did not make | 1 | `HonestSigning` |
| `no-readiness-check` | Voters accept a switch without the readiness of the incoming set | 1 | `GatedSwitch` |
| `switch-without-transcript` | A switch is valid, and is executed, while the epoch is only frozen | 1 | `GatedSwitch` |
| `no-endorsement-check` | Voters accept a switch that the old key did not sign | 2 | `GatedSwitch` |
| `old-barrier-answers-read` | A barrier also answers the reads that arrived after it was sampled | 2 | `FreshReads` |
| `unverified-block-page` | A page of blocks from a peer is executed without a check of its payloads | 2 | `StableLog` |
| `vote-before-sync` | A vote leaves before its safety record is durable | 6 | `HonestSigning` |
| `no-attestation-check` | Voters accept a transcript without attestations | 8 | `GatedSwitch` |
| `no-signature-check` | Voters do not verify the transactions of a block | 10 | `ValidExecution` |
| `no-session-binding` | An attestation names neither the epoch nor the session | 11 | `GatedSwitch` |
| `no-recovery-nonce` | A node with an empty disk resumes like one with a safety record | 12 | `HonestSigning` |
| `commit-without-consecutive-rounds` | Any certified child commits its parent | 16 | `StableLog` |
| `dkg-message-sent-once` | A DKG message is never resent | 62 | `Liveness` |
| `no-batch-signature-check` | Voters do not verify a batch that arrives ahead of its proposal | 115 | `ValidExecution` |
| `majority-quorum` | A certificate needs more than 1/2 of the stake instead of 2/3 | 351 | `Liveness` |
| `no-lock` | After a timeout, voters accept a block on any certificate | 544 | `StableLog` |

One more patch was dropped after it survived 600 seeds: it forwarded a certified step only once. Its holder proposes the step
when it leads, so that delays a handoff and does not stop it. The liveness check allows 180 s, and does not see such delays.

## What it found

100,000 seeds and 30 at 150 validators ran at commit fea8730: 5.1 million blocks, 270,584 handoffs and 296,552 crashes inside a
disk operation. There was no safety violation. Three seeds (36669, 36734 and 60291) stopped for good, for one reason.

1. **A stopped chain could not serve a snapshot.** Signed checkpoints lived only in memory. After a restart, a node whose blocks
   were pruned everywhere had to wait for the next checkpoint. If the quorum needed that node, none came. Now a snapshot is
   written only with its signed checkpoint, and the journal is pruned only behind such a snapshot. A scripted test reproduces the
   halt without the fix. The fix changes every trace, so the three seeds cannot be replayed on it.
2. **A corrupt entry in a sealed last history segment stopped the node** at its next append ([storage.md](storage.md)).
3. **An honest leader can propose twice in one round** across a restart, because a proposal is not made durable first. Only one
   can be certified, and that is the intended trade for one sync less per round. The checker first demanded more, and now
   requires one proposal per round only within a process. Votes and timeouts are checked across restarts and lost disks.
4. **A node reports that it has recovered one sync before its disk records that.** Seed 1639 of an early version crashed it in
   between and then wiped a second disk, which exceeded the 1/3 budget. The simulator now counts a lost disk until its node signs
   again. An operator should likewise let one node vote before replacing the next disk.

A second run at commit 487148c, with the first fix and erasure-coded shards, covered 100,165 seeds and 16 at 150 validators:
5.1 million blocks, 270,992 handoffs and 294,798 crashes inside a disk operation. There was no safety violation. Two seeds
failed, both with a node that retains only 20 log entries. Each fix has a test that fails without it.

5. **Corruption left the history's size below its pruning floor** (seed 60165). The node lost its snapshot and its only history
   segment, and replayed the journal to 23 entries with the floor at 29. Appends skipped the pruned positions, so position 29 had
   no frontier and the node stopped. Now the last segment stores every appended entry, also below the floor. The seed passes on
   487148c with this fix alone.
6. **A snapshot could be durable before the commit record of its blocks** (seed 54476). The replica held that record until its
   next vote or tick, so the journal's sync before the snapshot missed it. After every node lost power, the only honest node at
   height 8 could not serve blocks 7 and 8, and offered its snapshot to peers two blocks behind. It had also pruned 18 of the
   entries that they skipped, so no honest node could serve those. Backfill, the first suspect, was correct. Now the record goes
   to the journal before a checkpoint's state goes to the archive. The seed passes on 487148c with the fix, but the extra post
   changes the schedule, so the evidence is the scripted test. A limit remains: entries are lost if every honest node either
   skips them with a snapshot or prunes them, and a Byzantine peer may offer a valid snapshot to a node that is barely behind.

A third run, at c1fefee with both fixes, had no failure in seeds 0 to 99,999, nor in 16 seeds at 150 validators.

It also missed something. A review of the code found that one Byzantine validator could stop the chain by withholding a
certified block while suppressing the victim's fetch with false progress. No seed combined the two for long enough: the
adversary here picks each message's rewrite at random and pursues no goal.

In 450 further seeds, the logs of those without a Byzantine node held no warning that blamed a peer.

In 1,000 seeds, after the faults ended, the next commit took 0.1 s of simulated time at the median and 2.75 s at the 99th
percentile.
