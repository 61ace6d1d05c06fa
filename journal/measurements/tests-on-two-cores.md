# The test command on two cores

**Question.** The README's `scripts/test.sh` had never run on two cores, where timeouts of the process tests might expire.

**Method.** A fresh clone of `b3072264` on a tmpfs was built with eight jobs, which took 64 minutes of CPU time. `taskset -c 28,30 scripts/test.sh` then ran once, with its temporary directory on a disk. The machine has
32 cores and had a load average of 70 to 175, so the tests ran at a higher scheduling weight. Memory was not limited.

**Result.** All 2,275 tests and the documentation tests passed in 84 minutes, with one change of a fixture. No test timed out.

| Tests | Sum of their times |
| --- | --- |
| 304 tests of `handoff-cli`, two at a time | 57 minutes |
| 26 scenarios of `handoff-bench`, one at a time | 13 minutes |
| The 1,478 tests without a cluster, the simulator or a model check | 8 minutes of wall time, in a second run |

- **Two tests of `handoff-store` failed in that second run, because the clone was on a tmpfs.** Their stores were in the target directory, and a store in memory counts as no copy. The fixture now uses `/var/tmp` in that case. The
  change was built into the clone before the full run reached those tests.
- **A core was idle for over two minutes at the start.** The longest simulator test started first, and each scenario needs both slots. The scenarios now start first. That order was not timed on two cores.
