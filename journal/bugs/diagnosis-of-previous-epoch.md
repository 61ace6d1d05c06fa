# The first status of an epoch listed the previous set's missing validators

**Found by** a model, in the output of `handoff wait`, and reproduced by another. Just after a switch, the status had the new `local_epoch`, but named a stopped leaver as missing and had the old `total_stake`.

**Cause.** The status combined the replica's present state with a diagnosis that was up to 500 ms old.

**Fix.** The diagnosis names its epoch, and the first health check after a switch renews it. The status waits for that check, for at most 1 s.

**Cost.** A status request just after a switch takes up to 100 ms longer. Within an epoch, as after a launch, the list is still a sample that can be 600 ms old.

**Test.** `the_first_status_of_an_epoch_lists_no_validator_that_has_left` in `crates/cli/tests/api/diagnosis.rs`.
