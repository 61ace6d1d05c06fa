# One hung or slow store failed the reads from the others

**Found** by a model tester, on processes. Both scripts now pass.

| Effect | Cause | Fix | Test in `crates/store/tests/store/faults.rs` |
| --- | --- | --- | --- |
| After a directory's file system hung, the node read nothing from its healthy bucket | A timeout ends no system call, so the requests used up the 512 threads that all stores and queries shared | Each directory has 64 threads of its own. After a timeout, its requests fail at once until one of those is free, which limits their queue | `a_hung_directory_blocks_neither_queries_nor_another_store` |
| While the first store took 3 to 10 s to respond, every uncached read failed | A query ends after 3 s, and a store moved to the end of the order only after a timeout of 10 s | Stores whose last read of `identity` took over 300 ms follow the others, by that time | `reads_avoid_a_slow_first_store` |

A store that serves `identity` quickly and its other objects slowly still comes first. Hedged reads would cover that, and are not built.
