# The scrubber read large entries at over 100 MiB a second

**Symptom.** A model tester restarted a node with 6,000 entries of 64 kB. It read 396 MiB in 3 s, instead of about 12.

**Cause.** A step was 320 groups of 64 entries whatever their size. So was a retry of damaged groups, and 16 groups were read under the lock for which an append waits.

**Fix.** All three limits are in bytes. A group counts with the mean size of its segment's entries, and at least 13 KiB, which leaves the limits for transfers as they were. The mean is exact over a segment, so a
mixed one can exceed a step by at most its own 32 MiB.

**Cost.** A pass over large entries takes as long as its bytes require, 350 GB a day.

**Test.** `a_step_of_the_scrubber_verifies_about_4_mib`.
