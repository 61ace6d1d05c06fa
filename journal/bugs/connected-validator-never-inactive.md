# A connected validator that signed nothing never counted as inactive

**Symptom.** The model that wrote [the stake limits](../decisions/stake-limits.md) noted this. A connected validator that signed nothing never counted as
inactive, so the stake limits treated its stake as working.

**Cause.** Inactivity follows the reported round trips, which showed a connection and no votes.

**Fix.** A pong says whether its sender can sign. A node reports a validator as unreachable once three pings over 10 s have had no such
answer. The ledger's rule is unchanged, so it still takes more than 1/3 of the stake to make a validator inactive.

Certificates cannot serve as the evidence, since [they close at a quorum](../decisions/health-by-votes.md). For the same reason, a validator with a slow disk may never
sign in time, although it works when the quorum needs it. Such a node completes one overtaken vote each second and discards the signature.

A model tester found that a handoff made a validator with a stalled disk active again, because the new epoch reserved no vote that could become overdue. The age of the
journal's pending sync now counts too, and outlasts the epoch (`a_validator_with_a_stalled_disk_stays_inactive_after_a_handoff`).

**Limit.** Nothing verifies the answer, so an altered node can claim to sign. A challenge would not help, because that node could sign
the challenge alone. A `remove` vote covers that case.

**Test.** `a_connected_validator_that_signs_nothing_becomes_inactive` in `crates/simulator/tests/scenarios/inactivity.rs`, and
`validator_is_inactive_while_its_signer_is_down` in `crates/cli/tests/api/governance.rs`.
