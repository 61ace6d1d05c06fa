# One start with an outdated key file made an intact disk count as lost

**Symptom.** A model tester started a validator that the quorum needed with its key file from before a rotation, and then restored the right file. The validator waited for its nonce,
and only `handoff recover` could resume the chain.

**Cause.** A key that leaves the key file may sign elsewhere, so the safety record stops covering it. A start applied that rule at once and durably.

**Partial fix.** A start now fails before the record changes if the record covers a validator's current key, and the key file has an earlier key of that validator but none of the current or
the frozen set. The tester's script passes. The rules for resuming are unchanged: every run without a key still ends its coverage, and a refused start equals none, as with an unreadable key file.
`--restored` overrides the refusal, and ends the coverage. A second model tester found that a record of 0.3.0, which names no key, escaped the check. It now counts as covering every current key,
so the old machine of a key that moved under 0.3.0 needs `--restored` once.

**Cost.** That node logs the missing key and exits, instead of serving a status. An operator whose key has moved, and who gives up after the refusal, keeps a record that covers it, like one who never tried.

**State.** The bug is open for any other key file, and for a retired key whose sets the node lacks or that had another owner. A node with a new key in a validator's directory must start and report the missing key,
and that is also how the old machine of a moved key continues. `config check` reads no journal, so it accepts the outdated file. [The runbook](../../docs/operators/lost-keys.md#lost-or-stolen-node-key) says how to check a backup.

**Reverted attempt.** `212234e` kept a key that is absent at the start covered until that run recovered, and the tester's script passed. But if a key signed on another machine and then returned,
such a run no longer revealed that the record was old, and the key could resume from it. That weakens a condition for resuming in exchange for liveness.

**Rejected.** Refusing every start without the key keeps the coverage too, and so has the same cost. It would also end the status and the readiness error that name the missing key.

**Tests.** `a_key_file_from_before_a_rotation_is_refused_and_the_current_one_resumes` in `crates/cli/tests/api/health.rs` shows the fix, and the next test shows it for a record of 0.3.0.
`a_key_resumes_after_a_run_without_it_that_never_recovered` in `handoff-signer` is marked `should_panic`.

## Closed after 0.5.0

A [validator](../decisions/roles.md) now refuses every such key file. `a_validator_resumes_a_stopped_chain_after_a_start_with_another_key_file` in `crates/cli/tests/api/witnesses.rs` replaces the unit test, since no run with that file begins.
