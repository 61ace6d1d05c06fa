# One slow disk in the quorum caused endless view changes

**Found by** a model tester. With one of four validators down and syncs of 800 ms on another, commits were 21 s apart.

**Cause.** Timeouts used the median sync time, but a quorum waits for its slowest member. Only the backoff covered that, and each commit reset it. A node also became stale after
2.5 s without a commit, whatever the sync time.

**Fix.** The sync time is at least the one that more than 1/3 of stake reaches, where disconnected validators count as slower than any. Less than 1/3 of stake, faulty and
disconnected together, cannot move it. The age at which a node is stale includes it.

A second model tester found three cases that the pings miss: the failed validator stays connected, the slow one has too little stake to be pinged often, or a handoff clears the answers.
So a term also keeps as much backoff as the recent commits have needed. Only timeouts raise it, since a leader could otherwise extend its own deadline step by step.

A third model tester found that a slow validator with exactly 1/3 of the stake did not count, although no quorum forms without it. It now does, and a connected validator that has been unable to sign for 10 s counts as disconnected.
A validator also says so when its votes hang while no certificate overtakes them. With syncs of 1.5 s, the tester's script still got `stale` for a fifth of its submissions.

**Cost.** After a general shortage in a large set, timeouts can stay extended for up to 10 s, the lifetime of an answer.

**Result.** In the tester's script, the longest time without a commit was 2.5 s.

**Tests.** `the_timeouts_adapt_to_one_slow_disk_that_the_quorum_needs` and `the_backoff_covers_a_slow_disk_that_no_ping_reveals` in `crates/simulator/tests/scenarios/leaders.rs`,
and the two tests beside them that begin with `the_timeouts_adapt_to_a_slow_disk`.

## `stale` with syncs of 1.5 s

In the simulator, one of four validators is down, and each sync of another takes up to 3 s. Two tests in the same file are marked `should_panic`.

**Submissions.** A node becomes stale after 2.5 s without a commit, but the slow validator reports its sync time only after two slow syncs. In one attempt, it also reported the age of its
pending sync, below 5 s, and the duration of the previous one.

| | Seeds of 24 with refusals in the first 20 s | Refusals in all | Time until a node is stale if that disk hangs |
| --- | --- | --- | --- |
| Unchanged | 16 | 6,543 | 2.7 s |
| Attempt | 2 | 121 | 5.6 s |

It was not merged. `submissions_are_accepted_while_the_timeouts_adapt_to_a_slow_disk` includes one of the two seeds. A current node also reports no stop, so the status would report
a stopped chain later than the documented 3 s. Until its first sync ends, a slow disk cannot be distinguished from one that hangs. An admission that ignores staleness while a quorum
answers pings has not been built. It would delay a client's failover from a node that is behind.

**Reads.** A barrier commits after two vote phases, each of which needs a sync of the slow disk. Once the timeouts had adapted, reads took 5.9 s at the median and up to 9.7 s.
A node that cannot commit a barrier must answer within 5 s, so no value of the barrier timeout answers even half of them. A fix needs a read protocol without a commit, and has not been built.

## Submissions are admitted

A node that has become stale now admits transactions for up to 10 s more, while a quorum responds and can sign and no validator is ahead. Its status is unchanged. The test of submissions passes.
If the quorum's disk hangs instead, a submission is refused after about 7 s instead of 2.7. A submission with `wait=false` still needs a barrier.

A read protocol without a commit would not pass the other test. To rule out a commit above some round, more than 2/3 of the stake must deny a commit vote for it, since up to a third may lie.
The two fast validators have nearly always signed one that awaits the slow disk, so the reader must wait for that disk's current sync and often the next, which take up to 3 s each.

## Reads without a commit

That estimate was too pessimistic. The locks of the fast validators are on the newest *prepared* block, and its commit needs the slow disk's next sync. On a local network the leader has one undecided block, so that sync starts at once, and
during every other sync no lock is above the head at all. The simulator also handles each input of the journal within 3 s of its arrival.

So a node now sends each barrier to the validators too, and completes it once its head has reached the locks of a quorum ([proof](../../docs/protocol/safety.md#reads)). It takes the quorum with the lowest locks, so a false high lock needs no certificate
and delays nothing. The barrier stays in the stream, since the inclusion bound uses it.

| Four processes, one stopped, and `fdatasync` 1.5 s slower on another | Reads served, from 30 s after the fault | Their p50 | Reads served in the first 30 s | Submissions with `wait=false`, from 30 s |
| --- | --- | --- | --- | --- |
| Before | 0 of 393 | | 0 of 295 | 0 of 78 |
| With lock queries | 393 of 394 | 0.22 s | 290 of 295 | 77 of 78 |

Each row is one run of 70 s, with ten reads and four transfers a second. Every read was compared with the transfers that had been acknowledged before it, and none was outdated. The one late read waited 3.0 s, which is two syncs.

| Option | Why not |
| --- | --- |
| Query the locks for every barrier | With 150 validators, each barrier would cost 300 messages instead of a few. So queries start at syncs of 0.5 s, and a node sends 200 a second |
| The fast validators hold their commit votes until the slow one has voted | No read would wait at all, but each commit would depend on a further signal and its timeout |
| A commit vote needs no sync once its prepare vote is durable | A restarted node could then report no certificate for its lock |
| A validator with a remote signer responds too | The signer's record may be ahead of the node's, after a failover or a restore. It would need a request to the signer |

**Limits.** A read can still wait for two syncs, so some get `stale` from about 1.5 s on, and over a wide area that is the usual wait. It also needs a quorum of validators with local keys.

**Tests.** `reads_complete_if_the_quorum_needs_a_validator_with_a_slow_disk` in `leaders.rs`, and `slow_disk_reads.rs` beside it, which finds the planted bug `read-below-lock`.
`reads_complete_if_the_quorum_needs_a_slow_validator_with_a_remote_signer` in `remote_signers.rs` is an expected failure: its reads take 4.0 s at the median and up to 7.0 s.
