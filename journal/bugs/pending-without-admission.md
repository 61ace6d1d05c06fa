# `pending` for a transaction that was not admitted

Model testers found three wrong answers to `?wait=false`:

- A busy node answered `pending` for about 7,000 of 92,000 transfers that it then refused.
- A node that was cut off answered `pending` for a newly funded sender's transfer, and discarded it on becoming stale.
- A node that had just been paused answered `pending` for a transfer that another node had acknowledged.

The payload actor reported refusals but not admissions, so the HTTP layer took 10 ms of silence for an admission.

The payload actor now reports one decision for each submission. `pending` requires an admission, and then a read barrier before which the
transaction was not resolved. An id enters the table of pending ids at its admission, and stays there while the node is stale.

`?wait=false` now takes as long as a read, often returns the commit itself, and answers 503 on a node that is cut off.

`a_node_answers_pending_only_after_an_admission_and_a_barrier` fails on the earlier program. The table's test is
`a_transaction_is_pending_from_its_admission_and_while_the_node_is_stale`.
