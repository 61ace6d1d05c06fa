# The deposit procedure skipped new deposits after a loss

**Symptom.** A model tester found this. After `recover apply --accept-loss`, an exchange's cursor was beyond the restored log, although none of its entries was
lost. It never listed a new deposit at a position below that cursor.

**Cause.** The runbook told clients to check their transactions, but no page told them to rewind a cursor.

**Fix.** The runbook and the exchange guide have that step. No code changed, so there is no test, and a client that ignores the step still skips entries.

**Rejected on paper.** A node could refuse a cursor beyond its log. That breaks a long poll for a future position, and helps only until the log has
regrown. From then on, the old cursor is the same number as a valid one.
