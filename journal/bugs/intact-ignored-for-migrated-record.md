# `--intact` was ignored for a data directory of release 0.3.0

A model tester ran `recover report --intact` on cleanly stopped directories of 0.3.0, with and without an earlier start with `--restored`. The plan
counted no intact stake, and required `--accept-loss`.

## Cause

A migrated safety record names no key until a normal start binds it to the key file. A restored start and a report both read that as a record that covers no key.

## Fix

A restored start now records that the record was unbound, and a report binds it as a normal start does.

## Test

`a_record_that_names_no_key_counts_as_intact` and `restore_keys_undoes_repeated_suspensions_of_any_record`.
