# A proof for a size past the end of the log got a retryable error

**Found by** two model testers. `/v1/consistency-proof?new_size=N` and `/v1/receipts/P?log_size=N` responded with 503 `history_unavailable` for any N, so a client retried a mistyped or lost size for ever.

**Cause.** Both waited for the history as if the log were known to have that size.

**Fix.** They locate the last position as `/v1/log/{position}` does, and respond with `not_found` if the log behind a read barrier is shorter. A node that is only behind catches up within the barrier, or responds with `stale`.

**Cost.** One barrier, only for a size above the node's own.

**Test.** `a_proof_for_a_size_past_the_end_of_the_log_is_not_found`.
