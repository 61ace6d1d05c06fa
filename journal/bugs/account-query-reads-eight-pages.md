# An account query read eight pages from a store at once

A model tester sent 32 account queries for pruned entries of 8 KB, and the node grew from 160 MiB to over 4 GiB.

**Cause.** A query read eight spans of 1,024 positions concurrently. That is 1.4 MB of transfers, but up to eight pages of 4 MiB of large entries, each held as bytes and as entries. It then discarded seven.

**Fix.** The subtree's header has each group's size, and is cached. A query reads as many spans at once as fit one page, so transfers keep their concurrency.

With this and [the budget for pages](pages-held-between-jobs.md), the peak was 1,087 to 1,328 MiB in four runs, against 4,267 before. That is still far above the 250 MB that stores need with transfers, and the rest is untraced.

**Test.** `an_account_query_reads_about_one_page_of_large_entries` counts the bytes read.
