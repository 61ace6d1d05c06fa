# `unknown_account` for a funded sender

Model testers credited 2,000 accounts, and submitted a transfer of each to a node that was under a second behind. 976 got `unknown_account`.

Only 1,024 transactions of unknown senders could wait for a barrier, and the node refused the others from its local state. They now get the
retryable `overloaded`. So a sender without funds may need a retry to learn that it has none.

The test is `unknown_senders_that_get_no_barrier_get_retryable_refusals`.
