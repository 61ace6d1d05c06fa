# Mailboxes, the signer and the vote counter

## Typed mailboxes

In 0.3.0 one enum of 18 variants served six actors. Of the 108 combinations, 83 compiled and stopped the node.

| Option | Result |
| --- | --- |
| One `Host` method for each actor | Each of the three hosts needs seven methods, and the simulator still needs one type for its list of outputs |
| One input type for each actor, and an envelope that the type determines | Chosen. `host.post(JournalInput::..)` names no actor, and a runner has one exhaustive `match` |

Seeds 0 to 11 of the simulator have the trace hash `3de9389cf632e6f8` before and after the change.

The Verifier came in a separate commit, because a seventh actor draws its own step delays and so changes every trace.
That broke `transfers_in_the_batches_of_a_failed_leader_commit_under_the_next`. The system was not at fault: the scenario
waited for a shard before it injected its fault, and in one of 16 seeds the burst commits without any shard. The scenario
now repeats the burst until a leader sends one. Its seed, fault and final assertion are unchanged.

## Nothing blocks the replica

| Instance | In 0.3.0 | Now |
| --- | --- | --- |
| The archive's mailbox | The replica waited at 16 MiB | Back-pressure at 32 MiB, which includes the batch in progress |
| The journal's mailbox | No limit: a node with a stalled disk stops voting, but goes on committing the blocks that others certify | The same back-pressure |
| States for the keys actor and the snapshot writer | No limit, and each state retains the ledger pages that changed after it | A newer one replaces the queued one |
| Standard error | Each log line was a blocking write on the actor's thread | A thread writes a queue of 8,192 lines, and the excess is dropped |

Dropping executed blocks was no option, because the history must have no gap. So the host only reports the backlog, and
the replica postpones blocks. It keeps its timers, and tells clients that it is stale.

With a limit of 32 KiB and an archive that stalls for 19 simulated seconds, a replica that ignores the report queues
254,304 bytes. One that obeys it stays below 64 KiB. With synchronous logging, a node whose standard error is a full pipe
was not ready after 120 s.

The first version of the stall test failed for a reason in the simulator: the end of a `SlowActor` fault did not wake the
actor, so the stall outlasted the fault.

Dropped log lines are not counted. The simulator models the back-pressure, but not the replacement of queued states.

## The signer

Four crates signed arbitrary bytes with public key fields. Now each method of `Signer` supplies its own domain tag.

- A method such as `sign(domain, bytes)` would let any caller choose the domain of votes.
- A sealed supertrait does not hide a method: a caller can reach it through `dyn Signer`. So the method that signs votes
  takes a `SafetyToken`, which only the signer crate can construct.
- A batch's signature covers a bare hash. `sign_batch` takes the manifest and hashes it, since a method that took the hash
  would sign a transaction's digest too.
- Tests and fault injectors read the keys through the `testing` feature. Cargo unifies features across a workspace build,
  so CI also checks the `handoff` package alone, where the feature is off.

The DKG still holds an epoch's decrypted threshold shares, and a wallet holds its own account key.

## The vote counter

A node that restarted from an old copy of its data directory without `--restored` could resume from the old safety record
and vote twice. The node now keeps the progress of its record in a file beside the key file.

| Question | Choice | Reason |
| --- | --- | --- |
| Write before each vote? | No, once a second and at shutdown | It would add a second sync to the commit path. The lag hides only a rollback of the last second before a crash |
| Which value? | Only that of a synced record | A counter ahead of the disk would turn a power loss into a restore, and a third of the stake waiting for a nonce halts the chain |
| Replace or overwrite? | Replace once, then overwrite 256 padded bytes | Median of 200 alternating writes on a loaded ext4 disk: 2.02 ms to replace, 0.55 ms to overwrite. The slowest took 29.7 and 13.4 ms |
| Unwritable directory | One error in the log, and the node runs on | Keys on a read-only mount worked in 0.3.0. `vote_counter_file` moves the file |
| Damaged file | The node refuses to start, and says what to do | Treating it as zero would hide a rollback. Treating it as a rollback could halt the chain |

The counter does not detect a machine snapshot, which restores both files.

## `shared_cores`

0.3.0 inferred shared cores from short round trips, so a real network in one region got delays that only help 150
processes on one machine. The setting replaces that inference. It is written to a configuration file only when it is true,
because 0.3.0 rejects unknown keys.
