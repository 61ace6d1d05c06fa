# A dropped stake unbonded one epoch late

## How it showed

A model tester found it at `6d5550b`. A withdrawal with effective epoch 1 gave an unbonding with effective epoch 2.

## Cause

Every unbonding used the effective epoch of an ordinary stake change.

## Fix

A drop moves every unbonding of its member since the freeze to its own epoch, before those of the later epoch, which would otherwise delay
the release. The first fix covered only the stake that was still pending, and a model tester showed that an earlier `leave` evaded it.

## Test

`dropped_stake_unbonds_from_its_effective_epoch_before_an_earlier_decrease` in `crates/ledger/tests/ledger/revision_4.rs` shows the bug under
revision 3 of the rules, and the fix under revision 4. The promise checker and its test expected the late epoch, and are corrected.
`stake_that_a_dropped_member_unbonded_after_the_freeze_unbonds_from_the_epoch_of_the_drop` covers a leave and a decrease.
