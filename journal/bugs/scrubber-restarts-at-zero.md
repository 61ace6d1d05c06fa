# The scrubber restarted at position 0

**Symptom.** A model tester saw in the code, and another model reproduced, that an archive that restarts within each cycle never scrubs its newest entries.

**Cause.** The position was only in memory.

**Fix.** `history/scrubber` stores it every 10 steps. No pause follows a cycle that began before the start, so the older entries are verified at once afterwards.

**Cost.** One small file is replaced every 10 s during a cycle. A log that one step covers causes no write.

**Test.** `the_scrubber_reaches_the_newest_entries_although_restarts_interrupt_each_cycle` in `crates/storage/tests/storage/history.rs`.
