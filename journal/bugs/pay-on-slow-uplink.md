# `pay` paid almost nothing over an uplink of 1 Mbit/s

A model tester showed it with 12,000 rows behind a token bucket filter.

**Cause.** Eight batches of about 200 KB shared the link. Together they take 13 s, so all of them timed out and began again.

**Fix.** A round starts with one batch. It adds one after each batch that took less than 1 s or twice the shortest duration, and otherwise removes one. A fixed threshold would have kept a chain with
a high commit latency at one batch. The tester's script now pays all rows in 25 s.

**Cost.** About three commit latencies in each round until eight batches are in flight. That was not measured.

**Test.** `only_a_slow_link_limits_the_concurrency` covers the rule on a model of the link. Only the deleted script has run it on processes.
