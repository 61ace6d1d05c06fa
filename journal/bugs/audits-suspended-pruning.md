# Audits saturated a slow archive and suspended pruning

**Found by** a model tester. Six pruning API nodes restarted, and their archive, which read 40 MB/s, then answered every node too late. No validator pruned. `6d5550b` has no audits.

**Cause.** Each node asked for 28 MB a second, whether or not the archive kept up. Expired answers advanced no cursor, so the load never ended.

**Fix.** A query that has no answer by the next round makes the following one 16 times shorter. An answered one doubles it.

**Cost.** With a slow archive, or a round trip above one query interval, a disk takes longer to become removable.

**Test.** `late_answers_shorten_the_queries_until_the_archives_keep_up` in `crates/sync/src/pruning/audit.rs`. It was written with the fix, whose interface it needs.
