# The stores' scrubber never returned to old subtrees

**Found by** a model tester, with a log that grew by one subtree in each scrub interval. With the default interval, that is 1,093 transfers/s.

**Symptom.** Three altered subtrees were neither repaired nor reported after 16 intervals.

**Cause.** The cursor wrapped at the present number of subtrees, which grew faster. The cursors of the existence check and of the epochs had the same fault. Nodes that started on a short log also shared one position.

**Fix.** `ScrubCursor` fixes the end of a pass at its start, and begins each pass at a random index. A random index for each download would also return, but bounds nothing: by calculation it misses all three subtrees of the tester's run in about 3% of runs.

**Test.** `each_pass_visits_every_old_item_of_a_sequence_that_grows_faster`.

**Cost.** None. The rate is unchanged, so one node's pass over a day at 4,000 transfers/s takes 3.7 days. The manual now states that.
