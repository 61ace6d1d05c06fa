# `handoff entries` omitted the newest entries on a node with a store

A model tester followed the manual after a key's theft. The command listed the account's old entry, omitted the thief's, and exited with 0.

**Cause.** A node ends a page where the stored range ends, which the API allows. The command printed one page.

**Fix.** It follows `next_position` until it has `--limit` entries or gets an empty page. If a later page fails, as on a stopped chain, it prints what it has and names the position from which entries may be missing.

**Cost.** A short list takes one more request, with a read barrier.

**Test.** `a_directory_on_the_own_disk_serves_pruned_entries_but_is_no_further_copy` lists entries across that boundary.
