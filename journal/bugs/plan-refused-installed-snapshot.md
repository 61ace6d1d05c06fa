# `recover plan` refused validators whose head came from a snapshot

**Symptom.** A model tester stopped a chain at a checkpoint's height, and let four restored validators catch up from another node. `recover plan` and `export` then refused
every report, because no certified chain reached its commits.

**Cause.** A snapshot brings no certificate, and a validator that waits for its nonce writes no lock. The peer's commit certificate of that head stayed in memory.

**Fix.** A node journals the commit certificate of a snapshot's head once a peer has sent it. The error also names the remedy for a node that got none: the peer's report.

**Test.** `a_validator_journals_the_commit_certificate_of_an_installed_snapshot` in `crates/simulator/tests/scenarios/rollback_evidence.rs`.
