# One overloaded node made both SDKs delay valid transfers beside idle nodes

**Found by** a model tester. One of four nodes responded with 429, and 30 of 60 transfers a second were unfunded. Rust failed 528 of 1,200 valid ones unsent, and TypeScript let 66 expire, with a median of 47 s.

**Cause.** A transaction that three nodes had refused could go only to the fourth, whose window was closed. It waited at the head of the client's only queue.

**Fix.** A retry waits only behind those with the same candidates. Within such a queue, the head can start whenever any other can. A queue for each node would not suffice, since most waiters have several candidates. Polling every
waiter would cost time in proportion to the backlog, every 2 ms.

Rust limits its active submissions, which those waiters would still use up. So after `unknown_account` or `refused`, which follow a read barrier, it no longer waits for a node without capacity, as it already did not for an unavailable one.

**Cost.** In Rust, a retry that excludes nodes competes with the other queues for a window, and no longer precedes every first attempt.

**Tests.** `a_retry_that_waits_for_a_closed_window_delays_no_submission_to_another_node`, `a_closed_window_is_not_awaited_after_unknown_account`, and "a retry without capacity delays only the retries with the same candidates".
