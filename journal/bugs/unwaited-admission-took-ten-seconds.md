# `?wait=false` from an unknown sender waited for the commit timeout

**Found by** a model tester that read the code. A test reproduced it on a node that receives blocks while its outbound data is lost.

**Cause.** The admission of an unknown sender waits for a read barrier, and the route waited 10 s for that admission. The manual promises 503 within 5 s.

**Fix.** Without `wait`, the route waits for the barrier's timeout of 3 s, and then answers `stale`. It takes no second timeout for the rest of a batch.

**Test.** `an_unwaited_submission_of_an_unknown_sender_waits_for_one_barrier_timeout`.
