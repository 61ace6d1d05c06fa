# What the last pass over the manual and the names left

**Problem.** The manual of 0.5.0 had 71,000 words, with fixes appended as exceptions. After it was grouped by reader and had gained the features of 0.6.0, it had 85,000.

| Option | Result |
| --- | --- |
| Cut to the earlier size | Rejected. A reading of every page but the DKG's proof found little repetition, so 14,000 words would have been limits, formats and proofs that still hold |
| Collect what applies only to upgraded chains | Done, in `docs/operators/earlier-releases.md`. It had been spread over seven pages, and the upgrade steps were in both the manual and the changelog |
| Remove tables that repeat the journal or `--help` | Done. With the previous row, it saves only a few hundred words |

**Checks against the program.** A script compared each command and option of the pages with `--help`, and each quoted identifier with the source. The procedures for integrators, for joining, for managing a validator, for
the key-value example and for a recovery with a remote signer ran on devnets. That found one wrong step: the manual waited for `recover apply` only on intact nodes, and the program also names those with the plan's height.
It also found one undocumented key, `format_version`.

**Two Rust models of the staking rules remain.** The simulator's follows blocks, and takes from the node whether an action was accepted. That of `handoff-bench` follows the log as clients saw it, and also requires a reason for each
rejection. Both apply accepted changes, votes and drops, and one crate could hold that part. They were not merged, because the operator key and the suspension were changing both, and a mistake in a checker hides faults without failing a test.
