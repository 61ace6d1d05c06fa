# Running nodes never noticed a damaged base, and a planned restart lost the state

**Symptom.** A model tester flipped one byte of the base of each of four running validators. They wrote increments and pruned their journals for another minute without a warning. After a restart, all were at height 0.

**Cause.** Before an increment, the writer compared only the names and lengths of the earlier files. Nothing read a base during its life of up to 256 increments.

**Fix.** The actor that writes snapshots also reads them back, 4 MiB each second with a pause of 30 s after a pass. It keeps the last written state in memory anyway, to compute the next increment, so after any
error it writes that state as a base at once, also on an idle chain. Until that succeeds it writes no increment and prunes no journal. It evicts each range from the page cache before the read, since a cached base
would otherwise hide the device's content until the next reboot.

**Rejected.** Verifying all files before each increment reads 4.8 GB each 94 s with 100 million accounts, and never runs on an idle chain. The history's scrubber runs on the sync thread, which does not have the written state.

**A related lead, confirmed by a test.** Once a base was due and did not fit, no increment was written either, so the journal filled the disk sooner. Increments now continue, up to their limit of 256.

**Cost.** At most 4 MiB/s of reads on the snapshots' thread. By calculation, a pass takes 20 minutes for 100 million accounts. The written state stays in memory while its successor is written as a base, as it did for an increment.

**Verdict on the known limits of detection.**

| Limit | Verdict |
| --- | --- |
| A base is never scrubbed | Fixed |
| Damage after a file's last verification | Unavoidable. For any schedule of reads, a byte can change after the last one, and the node's inputs are then those of a run in which it changes after the stop. One pass bounds that time |
| A deleted earlier journal segment or vote counter is detected within a second | Refuted as a loss: the node stops either way, a start refuses the missing segment, and the newest segment, which is checked before each signature, repeats the safety record |
| A start does not see a missing file behind a catalog | Refuted as a loss or a wrong answer: each read opens the file and reports a gap, a confirmation to a pruning node reads the entries, and the node reports no complete history until it has checked all files |

**Open.** The content of the journal is still verified only at a start and when it is read. Damage there makes the node refuse to start, and deletes nothing.

**Tests.** `an_idle_node_replaces_a_damaged_file_with_a_base_and_keeps_intact_ones`, `no_increment_follows_a_damaged_base_that_cannot_be_replaced_yet` and `increments_continue_while_a_due_base_does_not_fit`.
