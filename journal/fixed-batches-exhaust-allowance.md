# Retries of a few batches hide a committed batch

**Symptom.** A model tester had 12 clients retry one batch each on a stopped chain. None of 20 resubmissions of a committed batch got its positions.

**Cause.** A refused batch is remembered for 10 ms for each transaction, and a retry does not renew that, so about nine batches exhaust the allowance.

**State.** The bug is open, and has no test yet.
