# A chain from an export suspended validators although the old chain did not

A model tester exported a chain with `max_inactive_epochs = 0`. The new chain had 12.

**Cause.** The parameters' encoding omits that 0, so that old genesis files keep their hash, and the ceremony replaces an omitted value with one day.

**Fix.** The export writes the 0. Of the other omitted values, the ceremony demands `transaction_fee`, and an `account_fee` of 0 means "derive it" in both chains.

**Test.** The relaunch test in `relaunch.rs` reads the exported file.
