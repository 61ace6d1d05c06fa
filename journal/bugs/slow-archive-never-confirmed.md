# An archive that needed more than a second never confirmed

A model tester delayed an archive's `fdatasync` by 1.1 s. No validator pruned in 40 s, although a confirmation is documented to last 3 s.
This round's expiry of confirmations had caused it.

A node accepted only answers to its last query, and sent one each second. It now keeps each query until its answers expire, and uses a late answer
at once. The archive also counted the second between two syncs from the start of the first, so a slow disk synced for every query and its queue grew.
It now counts from the end. An answer that takes more than three query intervals still confirms nothing.

`a_slow_confirmation_counts_until_it_expires` in `handoff-sync` shows the first cause. Only the tester's script covers the second.
