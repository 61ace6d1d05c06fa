# A dropped stake unbonded one epoch late

## How it showed

A model tester found it at `6d5550b`. A withdrawal with effective epoch 1 gave an unbonding with effective epoch 2.

## Cause

Every unbonding used the effective epoch of an ordinary stake change.

## Fix

A drop passes its own epoch. Its unbonding is inserted before those of the later epoch, which would otherwise delay its release.

## Test

`dropped_stake_unbonds_from_its_effective_epoch_before_an_earlier_decrease` in `crates/ledger/tests/ledger/revision_4.rs` shows the bug under
revision 3 of the rules, and the fix under revision 4. The promise checker and its test expected the late epoch, and are corrected.
