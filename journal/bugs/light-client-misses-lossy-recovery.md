# A running light client missed a recovery with a loss

## Symptom

A model tester found this at `6d5550b`. After `recover --accept-loss`, `handoff light-client` logged `no update` indefinitely and wrote no
evidence, so `verify --state` accepted lost receipts.

## Cause

Evidence of checkpoints required equal epochs, but such a recovery hands off at once. A lost handoff could not be proved at all, because the
trusted state has neither that handoff nor the key that signed it.

## Fix

Checkpoints of any epochs are evidence, as in the contract. The client also keeps its recent handoffs with their signers' keys. After an
invalid or retired proof it compares them with the provider's, and one valid signature on a different statement is evidence. The command
saves them in `STATE.handoffs.json`, so the state's format is unchanged. After a conflict, both SDKs fail every later call.

Exiting after any persistent verification error was rejected on paper, because providers without a key could then stop a client.

## Cost and limits

A provider that lags by an epoch costs one more request in each update. A retired key can now stop a client for one trusting period after
its last handoff. The history has at most 1,000 handoffs, and [later fixes](lost-handoff-without-evidence.md) save and complete it.
Earlier versions do not accept evidence of two
epochs' checkpoints without a consistency proof.

## Test

`a_shorter_log_in_a_later_epoch_yields_evidence_and_stops_the_client` and
`a_retired_key_yields_evidence_only_with_a_valid_conflicting_signature` in `crates/client/tests/light_client/`, and "only a signed
replacement of a verified handoff stops the light client" in `clients/typescript/test/failover.test.ts`, failed before the fix.
`a_saved_history_proves_a_fork_only_within_the_trusting_period` covers a restart.
