# The manual keeps procedures and design, and the crates keep the reference

**Problem.** The manual had grown from 71,000 to 88,400 words, by `wc -w` over `docs/`. [An earlier pass](manual-and-style-of-0-6.md) found little repetition between the pages, and cut almost nothing. It had not compared
them with the program's own documentation. `--help`, `/openapi.json`, `# HELP`, `FlowTuning` and the modules' comments already had most of the option tables, status fields, metric lists and tuned numbers.

| Option | Result |
| --- | --- |
| Denser sentences | Rejected. The pages were already hard to read for that reason |
| Only delete what the program documents, and past runs | About 9,000 words, which leaves about 79,500 |
| **Also move what none of the three readers acts on to its code** | Chosen. It leaves 64,000 |

| Part | Before | After |
| --- | --- | --- |
| Operators | 24,500 | 17,100 |
| Integrators, with the specification of 4,900 | 19,100 | 13,500 |
| Protocol, with the two proofs of 12,000 | 38,400 | 27,000 |

**Most of the reduction is a move.** About 13,400 words are now in the READMEs of ten crates, three packages, `scenarios/` and `benchmarks/`: tables of limits, files and damage, the simulator's use, and the scenario format.
About 2,000 are in comments of modules. The specification, the proofs and the guarantees are unchanged. The cost is that a reviewer follows a link for a subsystem's limits.

**Checks.** A script listed each quoted identifier of the old pages that no page has any longer. Nearly all were fields, metrics and options that the program describes. It also found real losses, which were restored: the
header `Retry-After`, two messages for which an operator searches, and the SDKs' cursor after a recovery. The commands of the main procedures were extracted from the new pages and ran against devnets.

**The installed benchmark.** `cargo install` gave a `handoff-bench` without any scenario, so the main job ran only in a checkout. The two main jobs are now built in. `include_str!` of a file outside the crate would break the
packaged crate, and a copy would diverge, so the crate has symbolic links, which `cargo package` resolves. Both jobs have a fault inside the process, so they need no second program. Installed from a clone that was then deleted,
`handoff-bench run two_cores` completed three handoffs on two cores without a violation.
