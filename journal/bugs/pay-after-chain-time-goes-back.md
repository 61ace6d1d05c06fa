# `pay` paid rows twice after a recovery took chain time back

A model tester paid a file while all clocks were 130 s ahead, recovered from earlier backups with right clocks, repeated `pay`, and submitted 100 of the lost transactions again. The recipient got 20,100 instead of 20,000.

**Cause.** A row has one id in each period of chain time, and `pay` relied on the earlier periods having ended. After that recovery it signed for period 0 while its transactions of period 2 were valid.

**Fix.** The journal records each period durably before its first signature, and no run signs in an earlier one. It exits with the remaining delay instead. A journal of 0.6.0 yields that period from the ids of its entries, and 0.6.0 ignores the new field.

Submitting the lost transactions again would avoid the wait only while they are within `max_expiry_ms`, and would cover only rows whose entries the journal had seen.

**Cost.** One sync each minute, and after such a recovery a wait as long as the clocks' error.

**What remains,** from reading. Both need the same clock fault and a recovery with a loss, and a client cannot revoke a signature:

- A copy of the journal from before the lost run lacks the period.
- If the lost run signed a row in two periods because its first transaction expired, both become valid again. The first is in no log, so only a node that received it can replay it.

Only signatures that cover the generation would remove these, which changes every wallet.

**Tests.** `the_signed_expiry_outlasts_a_recovery_and_a_damaged_line` and `no_row_is_signed_while_a_transaction_of_a_later_period_can_commit`.
