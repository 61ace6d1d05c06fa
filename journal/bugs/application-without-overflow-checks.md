# An application could build a node whose integers wrap around

The manual told applications to copy the release profile. One that did not would compute a wrong value at an overflow, where the ledger's program stops. A model found that by reading.

**Fix.** `handoff-node` has a build script that overflows an integer and fails the build unless that panics.

| Other option | Against it |
| --- | --- |
| `cfg(overflow_checks)` | It is unstable in Rust 1.95 |
| The same probe at the node's start | With `panic = "abort"` it cannot be caught. A build script always unwinds |
| Checked arithmetic everywhere | It would not cover the application's own code |

The probe sees the profile, and not an override for a single package or `RUSTFLAGS`.

**Test.** `only_a_release_profile_with_overflow_checks_builds`.
