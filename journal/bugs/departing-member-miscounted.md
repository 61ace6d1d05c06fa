# The tools miscounted a member whose departure is postponed

## How it showed

A model tester reported it. An export listed more pending members than `max_validators`, the check of a parameter vote counted the member, and
the devnet recorded its departure one epoch early. The promise checker accepted either account state around its freeze, and any `fee` of `null`.

## Cause

Only the ledger's staking rules distinguished a departing member from the others.

## Fix

`GET /v1/governance` lists `departing_validators`. Neither the ledger nor the command line counts them in a parameter vote, and an export lists
their stake as unbonding. The devnet derives the epoch from the member's own changes. The checker selects the account state by the response's
timestamp, and accepts both only if a `freeze_now` and its freeze share that timestamp. It accepts a `fee` of `null` only in a run with an upgrade.

## Test

`check_of_a_vote_does_not_count_a_departing_member`, `departing_member_does_not_count_toward_a_proposed_max_validators`,
`an_export_lists_the_stake_of_a_departing_member_as_unbonding`, `change_before_a_displacement_postpones_the_departure`, and
`checker/tests/test_governance.py`.
