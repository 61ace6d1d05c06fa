# A review of the commit path and of the changed tests

A model that wrote none of this code ran the promise checker, read the tests that changed after `58baac8f`, and read the new queues, the receipts and the journal's compressed blocks.

## The promise checker

Two runs used the release build of `3898fff7` on a busy host, and found no violation.

| Seed | Validators | Offered transfers/s | Faults | Handoffs | Log entries | Requests |
| --- | --- | --- | --- | --- | --- | --- |
| 730194 | 7 | 500 | All eleven | 25 | 59,781 | 18,062 |
| 730195 | 12 | 12,000 | `power_loss_all`, `kill`, `wipe`, `restart_all_frozen` | 4 | 74,932 | 6,752 |

The journals of the second run held 1,470 compressed blocks. Neither run had a transaction fee or enough new accounts for the default account fee, and the checker sends no binary batch.

A third run (seed 730196, 12 validators, 8,000 transfers/s, all faults) has no result. The reviewer's timeout of 200 s ended it after its last fault, before the check. While the host's load average
rose to 500, a handoff took up to 25 s and hardly any transfer committed for 10 s. The chain recovered, and the slowdown was not traced further.

## Changed tests

- **One test had become weaker.** In `a_second_node_gets_no_conflicting_signature_from_a_restarted_signer`, the second node is now a standby, so the signer refused it without consulting its safety record.
  The test now also kills the first node, waits for the lease, and expects the refusal and the lock as before.
- **The scripted replacement of seed 4271 accepted any timeout.** It now also requires that the timeout follows, within a second, a handover in which the uninformed leader skips the Byzantine candidate.
  That holds, so it shows [the remaining bug](../bugs/seed-569-disputed-handover.md). The seed itself was not replayed.
- The test of unpaid transfers, whose known issue left the README, passes with its workload and assertion. The README's assumptions name what remains.
- The other changed expectations follow documented changes: whole batches, standby nodes, the account fee, incremental snapshots, and joining without a balances file.

## The commit path

The reading found no input from a peer that panics, skips a signature check, grows memory without a bound or loses an item.

**A wrong guess.** A voter decompresses a payload into a buffer of the frame's stated size, and the journal into one of 2 MiB. zstd places its literals by the buffer's spare capacity, so a block above
its frame's window might decode only for the voter. A Byzantine leader could then make every journal unreadable. The locked zstd 1.6.0 refuses such a block with either buffer: none of 266 frames
with a window of 1 KiB had different results. A test in `compression.rs` now fails if another version accepts one.

**An untested lead.** A leader now resigns if its verifier falls behind, by the mean wait of all validators' items in the last job. A Byzantine validator that floods its own lane supplies most of those
items, so it may make honest leaders resign although the other lanes do not wait. A median over the lanes would ignore it.
