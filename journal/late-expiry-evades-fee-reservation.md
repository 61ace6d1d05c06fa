# One batch puts 1,000 transfers into blocks for one fee

A model tester sent one node a batch of 999 transfers that expire 1.9 s after `max_expiry_ms`, and a last transfer that empties the
account. After five such batches, a peer's journal held about 5,000 transfers, and 5 fees were paid. With valid expiries, 5,000 were paid.

The API and validators' streams allow 2 s above `max_expiry_ms`. The leader proposes such transfers at once, and execution skips them.
`submit_item` reserves fees as if transfers executed in the order of admission, but the last one executes first.

The bug is open. `known_issues/late_expiry_evades_fee_reservation.py` shows it.
