# Intact entries stayed a gap for minutes after a read error

**Found by** a model tester. After 3 s of read errors, an archive still reported intact entries as a permanent gap 125 s later, and no validator pruned.

**Cause.** One failed read marks every unreadable group of a segment, but the scrubber checked only 320 of them each minute.

**Fix.** A retry that restores a group continues in the next step. That costs up to 4 MiB of reads a second until the gap has closed.

**Test.** `a_retry_continues_while_it_restores_groups` in `crates/storage/tests/storage/read_errors.rs`.
