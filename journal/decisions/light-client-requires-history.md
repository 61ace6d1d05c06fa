# A light client verifies nothing without its history

## Problem

A state from a trusted hash or from a release before 0.5.0 had no handoffs. If a recovery discarded them before the first update, the client
[got errors but no evidence](../bugs/lost-handoff-without-evidence.md), and still accepted lost receipts from a host that replayed them.

## Decision

`LightClient::restore_trust` now verifies the last page too, and keeps the handoffs. It had discarded them so that a lost history could not stop the client, which
[generations](light-client-generations.md) now ensure. For the other states evidence stays impossible, as that entry shows. So they fail with `MissingHistory` until a provider serves the history.

`handoff verify` asks no provider. Two rules for it were compared:

| Rule | Result |
| --- | --- |
| Refuse every state without a history file | Breaks a state that is copied alone or piped, and one whose handoffs have all expired. It gains nothing there, since such a state learns of no recovery anyway |
| Refuse a state for which `light-client` has failed to find the history | Chosen. The marker is `STATE.unanchored`, and the next update removes it |

A provider without a key can cause that marker with an invalid signature, but only for a state without any history, and only while no provider serves it.

## Tests

`crates/client/tests/light_client/anchors.rs`. The expected failure required evidence from a state without a history, so two tests replace it: one for a trusted hash, which yields evidence,
and one for the refusal. Three tests of forged histories expected the update to succeed without one, and now expect `MissingHistory`.
