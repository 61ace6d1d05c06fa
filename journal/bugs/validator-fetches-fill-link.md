# A restarted validator filled its own link with block fetches

**Found by** a model tester. At 1,000 transfers/s, a validator on a link of 10 Mbit/s never caught up after a restart of 1 s. It received 86 MB of blocks, and its reads failed.

**Cause.** Each new certificate named another missing block, and each request for one brought up to 64 ancestors. Nothing limited the unanswered requests of a validator,
and it discarded the answers that came late or were too far ahead.

**Fix.** A node that lacks known commits, and is 16 rounds behind or has stalled, has one request for ancestors at a time. Unless the answer is stored, it waits 250 ms before the next, doubling up to 2 s.

**Cost.** A silent peer delays such a node's fetch by that wait. The synchronizer fetches the same blocks meanwhile.

**Test.** `a_restarted_validator_on_a_slow_link_catches_up_under_load` in `crates/simulator/tests/scenarios/returning.rs`. After an absence of 6 s, the validator needs about 7 s for 1 MB of blocks at 8 Mbit/s,
because the synchronizer repeats its late pages. Before the fix, the link's backlog had reached 50 s after 5 s.
