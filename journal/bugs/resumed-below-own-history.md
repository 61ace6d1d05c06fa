# Validators resumed below the entries of their own history

**Symptom.** A model tester made every validator lose the last synced writes to `journal/` and to the vote counter in a power loss, and keep `history/`. After honest
confirmations, a follower acknowledged a second transfer at a used position, and all validators stopped with a conflict.
This was the limit of [an earlier fix](position-assigned-twice.md), known until then only from reading. It is fixed.

**Cause.** Only the executor compared blocks with the stored entries, and that is after their commit. A recovery plan did not read those entries either, so by reading, the same disks gave `is_lossless: true`.

**Fix.** A start reads the history's last entry. While that is above the executed log, the validator neither resumes nor counts toward a peer's resumption, until
the path to its highest certificate has a block with the entry's transaction. A report has that entry too, and a plan whose blocks lack it admits a loss and begins a generation.

An intact quorum always passes: the block has committed, so a member of every quorum has a lock at or above it.

| Option | Result |
| --- | --- |
| Count a history above the journal as a rollback | An ordinary power loss leaves that state, since commit records are not synced |
| Raise the resume floor | The floor is a height, and an entry has none |
| Count the transactions of the certified blocks | Repeated and expired ones get no entry, so the count is only an upper bound |
| Find the block with the entry's timestamp | This was the first version, and would have stopped intact chains: an entry has the chain time, which is the maximum of the timestamps so far |
| **Find the transaction in a block that is not later than the entry** | Chosen |

An entry is ignored only if a generation that the node learns during this run may have discarded it. The first fix ignored it whenever the stored generation was ahead of the executed one. A second model tester
then lost the journals' writes back to a lossy `apply`, and a position was acknowledged twice again: `apply` had truncated the history, so the entry was the new generation's own. The plan had the same mistake.
A node that stored a generation and still holds discarded entries now needs its nonce or a recovery.

That tester also saw the status promise a resumption within 30 s while nodes waited for this check or for a plan's attestations. It now names both exceptions. Only the log says which one applies.

**Cost.** Each start reads one group of entries. The commit path has one more test of an `Option` for each poll.

**Tests.** `an_entry_that_no_certificate_leads_to_prevents_a_resumption_and_a_lossless_plan`, `an_entry_of_a_generation_without_any_journaled_block_prevents_a_resumption` and `an_unexecuted_entry_is_a_possible_loss_unless_a_kept_block_has_it`.
