# The read buffers of HTTP/1.1 connections were outside the memory limit

A model tester measured up to 614 MiB with 4,000 incomplete requests. hyper doubles a connection's buffer after each read that fills it, and grows
it for a long request head. Nothing charged either.

An HTTP/1.1 connection now reads under 8 KiB at a time, so a body does not grow the buffer. The rest of a longer head is charged twice, for the buffer's
capacity, until the connection closes. Charging the buffers of bodies instead would let idle connections that once sent a batch exhaust the budget.

| Peak resident size with 4,000 connections, in single runs | Before | After |
| --- | --- | --- |
| Incomplete bodies | 574 MiB | 115 MiB |
| Incomplete heads of 63 kB | 343 MiB | 254 MiB |

A batch over HTTP/1.1 takes up to eight times as many reads. The initial buffers are still bounded only by the number of connections.

`incomplete_request_heads_count_against_the_memory_budget` and `a_body_is_read_in_small_parts_and_only_a_head_is_charged` show it.
