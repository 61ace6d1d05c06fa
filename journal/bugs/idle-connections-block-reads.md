# Idle connections make a node refuse reads

**Symptom.** A model tester kept 700 HTTP/1.1 connections open, each after one request head of 60 kB. Reads of epochs, entries and handoffs got 429.

**Cause.** The fix that charges read buffers keeps each charge until its connection closes. The total is above `REFUSAL_BYTES`, but below the limit at which connections
are evicted.

**Fix.** A response to a head above 10 KiB has `connection: close`, which releases the buffer. That alone would leave the same refusals for incomplete heads,
so read buffers also have their own budget of 32 MiB. It refuses nothing, and closes the connection with the largest buffer.

**Cost.** A client with such heads needs a connection for each request. The two budgets together are 32 MiB larger.

**Tests.** `idle_connections_with_large_request_heads_do_not_block_reads` and `a_large_request_head_ends_keep_alive_and_a_large_body_does_not` in `crates/cli/tests/api/connections.rs`.
