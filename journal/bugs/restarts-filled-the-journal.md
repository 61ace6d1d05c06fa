# Restarts kept a full disk from being pruned

**Symptom.** A model tester restarted a validator on a full disk, as a supervisor does. After 121 and 227 restarts, a start
with `archives = []` failed before it pruned.

**Cause.** Each start appended a marker of 9 bytes to the journal, until the file's last block was full.

**Fix.** A start appends no marker. It syncs `journal/bounds`, which proves the same length. The first start after an
upgrade, and a start that suspends voting, still write before they prune.

**Cost.** Until the next sync, only `journal/bounds` shows that the recovered records were durable.

**Tests.** `opening_the_journal_does_not_grow_it`.
