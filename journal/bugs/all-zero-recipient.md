# `transfer` paid the all-zero account silently

A model tester passed 64 zeros, a common placeholder, as the recipient. That is the fee account, from which nobody can spend.

**Fix.** `transfer` takes that account only in its checksummed form, which the error prints. A warning would arrive with the loss, and a new option is unnecessary.
TypeScript got [the same rule](../measurements/verdicts-on-documented-limits.md#the-all-zero-account-as-a-recipient) later.

**Test.** `a_transfer_to_the_all_zero_account_needs_its_checksummed_form`.

The same tester gave `submit` a JSON array, and got an error about an unknown field, because serde takes an array's items for the fields of a struct. Files of
transactions, registrations and dealings now get an error that names the array: `submit_names_a_json_array_as_the_error`.
