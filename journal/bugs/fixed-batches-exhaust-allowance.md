# Retries of a few batches hide a committed batch

**Symptom.** A model tester had 12 clients retry one batch each on a stopped chain. None of 20 resubmissions of a committed batch got its positions.

**Cause.** A refused batch is remembered for 10 ms for each transaction, and a retry does not renew that, so about nine batches exhaust the allowance.

Batches that kept changing, or began with an invalid transaction, exhausted it too. Any allowance that clients share has that flaw.

**Fix.** The allowance and the list of refused batches are gone. During a pause, a batch is admitted in parts that grow fourfold, and its first refused part ends it.
The first part is its committed or expired transactions and one other. A batch that a full or stale node refuses thus costs one signature check, and no batch depends on another.

**Cost.** A paused node reads and parses every batch, which took about 3 ms of CPU time for 1,000 transfers in a development build. A batch with several senders is refused from the part after its first refusal on.

**Test.** `changing_and_invalid_batches_do_not_hide_committed_transactions` in `crates/cli/tests/api/failures.rs`.

## A regression

A second model tester found that the first version looked up each id in the history, and so in the index of every recent segment. With 100 retrying clients, reads of the log
took 1 s or got 429. The look-up now uses the replay window in memory. In the tester's script those reads take 2 to 3 ms, and the node uses 12 s of CPU time instead of 34 s.
No test measures that cost. `a_paused_node_answers_a_committed_batch_after_its_expiry` covers the ids that have left the window.

With four validators on one core and over four times the load that they commit, release builds from before and after the first version both committed about 22,000 transfers/s.
In one run on about half a core, a development build of the final version fell to under 2,300 a second and failed its reads, while the earlier release build kept 8,000 or more.
