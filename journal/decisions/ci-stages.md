# CI runs as timed stages, and the planted bugs are switches

**Problem.** CI took 34 minutes on 32 cores, and intermittent failures had refused two submissions. The script printed no times, so the causes come from reading it: every test waited for 33 serial
builds of planted bugs, three old releases compiled beside the client tests, and six upgrade networks and 38 test binaries ran in series, while one binary started up to 32 clusters at once.
The old script's stages were not timed one by one, so its total is the only figure for "before".

## Planted bugs

| Option | Result |
| --- | --- |
| Patches | One build each, and any edit near a site broke one |
| A Cargo feature | A workspace build unifies features, so `handoff` would contain the bugs |
| A macro that drops the faulty code from other builds | An ordinary build would not notice that a refactoring broke that code |
| **`--cfg planted_bugs`, and a macro that is otherwise `false`** | Chosen. One build of 39 to 59 s with warm dependencies. Every build type-checks the faulty branches, and the compiler removes them |

A wrong guess: that the builds were the whole cost. In the first run 16 of 32 recorded seeds no longer failed, and the search took about 440 s after every other build had ended. Half an hour of protocol changes later, 14 had shifted again.
Keeping earlier seeds as candidates helps less than hoped: none of those 14 was found by its older seed. The search now runs at the lowest priority beside the tests, and writes a table that one `cp` records.

## Measurements

Each is one run on a fresh machine with 32 cores and no caches, in seconds. Both trees were between two merges and had failing tests, so neither is a passing run.

| Phase or stage | First version | With the background phase |
| --- | --- | --- |
| Build phase | 24 + 950 | 477 |
| – tests, release | 430, 425 | 406, 397 |
| – four old releases | 385 to 457 | 348 to 416 |
| – installation, Rust linters | 511, 461 | 477, 432 |
| Planted bugs | 950 with their build | 237 to build, 636 in the background |
| Rust tests | 278 | 299, with four timeouts of 120 s |
| Eleven upgrades, each | 42 to 66 | 39 to 57, and a failure of 387 |
| Clients | Failed after 215, in series | Relayer 296, deployment 120, unit 104, cluster 85, linters 59 |
| Checker, OpenAPI, without SIMD | 62, 45, 29 | 68, 46, 28 |
| 150 processes | Not reached | 46 |
| Total | Stopped at 1,500 | 1,310 |

The failed upgrade extended the network phase from the relayer's 296 s to 487 s. Without it the phases sum to 1,118 s. The relayer's tests have since moved beside the Rust tests, which
should have left about 1,000 s. A machine with two cores was not measured.

**The first passing run missed the limit of 1,200 s.** From a fresh clone of `9ea3cb8`, with downloaded crates, on another machine with 32 cores, it took 1,649 s: builds 967, tests 364, networks 267 and
150 processes 50. The builds took twice as long as above, and the cause was not traced. They are the only phase that can close the gap: the installation check, the linters and
four old releases each compile the dependencies again.

The build phase is bound by the cores: its stages overlap, and the load average was above 100 for most of it. The Rust tests are bound by one simulator test of 225 to 254 s, which now starts first.

Not tried: one target directory for the old releases, which would compile their dependencies once but serialize their builds. A lower optimization level for them would change the upgrade test's workload.

## Intermittent failures

- **Unbounded clusters.** cargo-nextest's group allows 16 across all binaries, and a scenario counts twice. No compiler runs beside them. `slow_leader_is_replaced`, which [depends on the host's load](../bugs/slow-leader-keeps-term.md), passed in the first run, and was not among the failures that were read in the second.
- **Ports.** No fault was found. The allocator locks its blocks across processes and below the ephemeral range.
- **Fixed sleeps.** Those that were read in the process tests set a fault's duration or a poll's interval. None was changed.
- **Lost evidence.** A failed test deleted its nodes' logs. `TestDirectory` now prints them. In Node.js 20, `context.passed` is true in the `after` hook of a test whose subtest failed, so the TypeScript tests use the exit code.
- **Real bugs.** One upgrade of 22 failed, see [the entry](../bugs/old-observer-refused.md). The search for planted bugs met [seed 569](../bugs/seed-569-disputed-handover.md), which fails without any.
