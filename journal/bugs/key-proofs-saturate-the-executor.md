# Joins with invalid key proofs saturated the executor

**Found by** a model that read the code. Another reproduced it with four nodes on a busy host. Twelve funded accounts each kept 16 joins with a wrong proof of possession
pending on every node. In one run, 98% of the transfers got `stale`, and 18 terms timed out in 45 s. In another, one node was stale repeatedly and transfers took up to 2.5 s.
The same load of rejected `leave` actions left a maximum of 0.2 s.

**Cause.** A proof takes about 1 ms of every executor, and a block of 25 ms could hold 16. A rejected join bonds nothing, so it can be repeated for the fee alone.

**Fix.** A leader puts at most four joins and key rotations in a block. In two runs, no transfer was refused, the slowest took 0.2 s, and the executor used a fifth of a core.
A refusal at admission would not cover valid proofs or a peer's stream.

**Cost.** The chain commits 160 joins and rotations a second. Any stake change may wait behind them, so it becomes eligible after *n* blocks instead of *n* / 4.
With 150 validators, a leader can thus censor one for 2.8 s longer. A separate queue would avoid that, but would reorder a sender's stake changes.

A model tester then made a vote expire behind one join from each of 3,000 accounts on every node. Other stake changes now overtake a node's unsent key proofs, as
`a_stake_change_overtakes_the_unsent_key_proofs_of_many_senders` shows.

That change first put every key proof behind the senders' backlogs, so another model tester delayed a rotation by 54 s with 125 accounts. A sender's first proof now has a queue
of its own, as `the_first_key_proof_of_a_sender_overtakes_the_backlogs_of_other_senders` shows. The tester's rotation then took 2.5 s.

A third model tester made a vote expire behind joins and leaves, so [other queues](stake-changes-behind-rejections.md) replaced these.

At first only honest leaders kept the limit, and a Byzantine one could cause the old load in its own term. The verifier now rejects a payload with more than four proofs.
Blocks of earlier releases are unaffected, since execution has no such limit and no validator votes for their payloads.

**Limits.** With a `block_interval_ms` of 5, the executor used 70% of a core.

**Tests.** `a_block_has_at_most_four_key_proofs_and_keeps_the_order_of_a_lane` in `crates/mempool/tests/mempool/`. The test after it checks that the limit causes no complaint.
`a_byzantine_leader_cannot_commit_more_than_four_invalid_key_proofs_in_a_block` counts the proofs instead of measuring the load.
`a_prepared_block_with_16_key_proofs_commits_after_a_restart_and_replays` covers a certified block. With real processes, blocks of 16 rotations from 0.4.0 and from `6d5550b`
replayed after a kill and an upgrade, and a validator that had missed them caught up.
