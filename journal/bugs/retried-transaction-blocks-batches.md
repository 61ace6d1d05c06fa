# One retried transaction left later batches unsent

A model suspected this from the code, and a test confirmed it. `submit_batch` sent a batch only after every transaction of the previous one
had a result, so one that was retried until the timeout made all later batches time out unsent.

After half of the time to its expiry or the timeout, a batch now waits only for one result of the previous batch. Batches then run concurrently
within the client's limit of active submissions, and may commit in any order. A first attempt without that condition added load to nodes that
answered nothing, which `the_batches_of_one_call_share_its_timeout` detected.

The test is `a_transaction_that_is_retried_until_the_timeout_does_not_block_later_batches` in `crates/client/tests/failover.rs`.
