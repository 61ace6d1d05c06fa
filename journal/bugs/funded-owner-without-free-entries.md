# A funded owner without free entries could not vote or rotate its keys

## How it showed

A model tester found it at `6d5550b`. The 65th entry of an owner got `unknown_account`. An account that had only
been offered the validator could use up those entries with rejected acceptances.

## Cause

An entry does not encode its fee, so the ledger refused an action that could be either free or paid. It also charged an acceptance to the
allowance of the offering owner.

## Fix

An owner without a free entry pays, and the state records the id of that entry. An acceptance counts against its sender's allowance.

The record is part of a value that is hashed at each change, so it keeps 4,096 ids. Within the time span of the evicted ones, the fee of an
entry that could have been free is `null`. A node also needs a state that includes such an entry before it can report the fee.

## Test

`owner_without_free_entries_pays_the_fee_and_its_entries_show_it` in `crates/ledger/tests/ledger/revision_4.rs` shows the bug under
revision 3 of the rules, and the fix under revision 4. So does
`rejected_acceptances_do_not_use_the_free_entries_of_the_offering_owner`. The existing test of the 64 entries now has a fee above the balance.
