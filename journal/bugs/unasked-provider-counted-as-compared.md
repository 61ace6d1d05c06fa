# The Rust light client counted a provider as compared that it had not asked for the page

A model tester attacked the comparison of account pages. The honest provider missed one comparison, one faulty provider omitted a deposit, and another refused the page with `history_replaced`. `verify-entries` skipped the deposit, and named only the refusing provider.

**Cause.** The refusal caused an update, in which the honest provider passed the comparison of checkpoints and so left `uncompared_providers`. The page's witnesses had been selected before that.

**Fix.** Every provider that has become a witness during the comparison is reported. Repeating the comparison would also find the deposit, but a faulty provider could then cause repetitions without end.

**Test.** `a_provider_that_was_not_asked_for_an_accounts_page_is_reported`, and the test of that name in TypeScript, whose client did not have the bug.
