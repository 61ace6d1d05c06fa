# Transfers that expire too late filled blocks without a fee

A model tester's unstaked peer streamed transfers that expire in a year. Each journal grew by 111 MiB in 25 s, and execution skipped
them all, so the sender paid nothing.

Only appeals and the API checked `max_expiry_ms`. Now `receive_segment` checks every segment, before any verification. An unstaked peer
gets no margin for its clock, since it could otherwise sign transfers inside that margin. In the same run the journals stay under 1 MiB.
`a_peer_cannot_queue_transfers_that_expire_too_late` shows it.

The API still admits an expiry up to 2 s too late. Blocks may skip such a transfer for that long, and it pays nothing if its sender has emptied the account by then.
