# A validator that rejoined stayed inactive

## How it showed

A model tester found it at `6d5550b`. A removed validator rejoined during the handoff, voted for three epochs and
was still listed as inactive.

## Cause

Only a placement, or a join from outside the current set, cleared its count. A healthy network in one locality has no placements.

## Fix

Each block that is not empty clears the counts of validators outside the current set. Every epoch has such a block, its switch. Clearing
the count at the join would make the stake of an inactive current member proven.

A validator that returned before the upgrade kept its count. The first block of revision 4 clears all counts if every validator is a preferred
leader, which an inactive one becomes only by returning. Otherwise placements are due anyway, and correct the count.

## Test

`validator_that_returns_after_an_epoch_is_not_inactive` in `crates/ledger/tests/ledger/revision_4.rs` shows the bug under
revision 3 of the rules, and the fix under revision 4. `upgrade_clears_the_inactivity_of_a_validator_that_returned_under_revision_3` covers the upgrade.
