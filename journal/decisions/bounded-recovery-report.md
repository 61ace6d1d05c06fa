# A recovery report reads the log for a fixed time

## Problem

`recover report` verified every stored entry, at 1.55 million a second: 22 hours for a year, with the chain stopped. It did so because `is_lossless` promises that some report holds each entry intact.

No report can know that without reading. But the answer changes nothing that a plan does: locks, generations and discarded entries do not depend on it, and a damaged entry is no less recoverable after the chain resumes.

| Option | Why not |
| --- | --- |
| Count what the scrubber has verified | Its pass over a year takes 87 days. `is_lossless` would be true beside damage of that age |
| Verify a sample | The same, with a probability |
| Call unread entries a possible loss | Every recovery of an old chain would need `--accept-loss`, which also accepts a lost commit |
| Divide the log among the reports | Usually one archive holds the old entries |
| **Report unread entries as such** | Chosen |

A report verifies the newest entries for 5 s on eight threads, and lists the rest as unverified. `is_lossless` keeps its meaning, and is false if no report has verified some entry. `possible_loss` has only what is known to be missing or
may have committed, and it alone makes `apply` require `--accept-loss`. So one thing changed: `apply` can succeed without that flag although `is_lossless` is false. `--verify-all` gives the old result.

A report of 1.05 million entries on a tmpfs took 1.1 s and verified all of them, at a load average of 230. Opening a directory of 300,000 segments for a report took 0.09 s. No log here was long enough to reach the limit, which a unit test covers.
The time to load the account state is not bounded by this change.

## Two unread copies do not count

With that rule no plan of an old chain is `is_lossless` without `--verify-all`. Commit `22a1515d` therefore counted an entry that two independent copies list without known damage, which is the standard that pruning uses.
It was reverted: `is_lossless` could then be true although both copies were damaged, which weakens a released promise. `possible_loss` already tells an operator whether to go on, and `unverified_positions` says what was not read.

That commit also shows how hard independence is to establish from reports. Its first version counted two prefixes of one bucket twice, and an archive together with a directory store on its own disk.
The second still counted two data directories on one physical disk twice.

## One time limit

The fixed 5 s for the disk and 5 s for the stores also exceeded the target of 10 s. Each now gets half of what remains of 8 s since the command began, and at least 1 s. The handoffs in a report are verified in batches on all cores.
