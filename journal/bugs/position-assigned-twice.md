# A position was acknowledged twice after every journal was cut

**Symptom.** A model tester truncated the journals of all four validators to before a transfer. The next transfer was
acknowledged at the same position, where every node served the first.

**Cause.** A cut left no evidence in the journal, and the acknowledgement did not depend on the history, which still held the
first transfer.

**Fix.** [A cut journal is refused](journal-without-synced-bytes.md). If that evidence is lost too, the executor compares
each block with the entries that the history held at start. A difference stops the node before the result is acknowledged or
journaled. A history beyond the journal does not count as a rollback by itself, because a power loss leaves that state on an
intact disk.

**Cost.** Only the blocks that overlap the stored entries are compared.

**Limit.** If `journal/bounds` is rolled back with the segments, the validators can certify the second block before they
stop. A node that never held the first entry could acknowledge that block.

**Tests.** `an_entry_beyond_the_journal_is_withheld_and_its_position_is_not_assigned_again` and
`another_entry_at_a_held_position_is_a_durable_conflict_that_keeps_both_entries`.
