# Retries of a few batches hide a committed batch

**Symptom.** A model tester had 12 clients retry one batch each on a stopped chain. None of 20 resubmissions of a committed batch got its positions.

**Cause.** A refused batch is remembered for 10 ms for each transaction, and a retry does not renew that, so about nine batches exhaust the allowance.

Batches that kept changing, or began with an invalid transaction, exhausted it too. Any allowance that clients share has that flaw.

**Fix.** The allowance and the list of refused batches are gone. During a pause, a batch is admitted in parts that grow fourfold, and its first refused part ends it.
The first part is its committed transactions and one other. A batch that a full or stale node refuses thus costs one signature check, and no batch depends on another.

**Cost.** A paused node reads, parses and looks up every batch. A batch with several senders is refused from the part after its first refusal on.

**Test.** `changing_and_invalid_batches_do_not_hide_committed_transactions` in `crates/cli/tests/api/failures.rs`.
