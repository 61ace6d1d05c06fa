# `pay` paid rows twice after a recovery took chain time back

A model tester paid a file while all clocks were 130 s ahead, recovered from earlier backups with right clocks, repeated `pay`, and submitted 100 of the lost transactions again. The recipient got 20,100 instead of 20,000.

**Cause.** A row has one id in each period of chain time, and `pay` relied on the earlier periods having ended. After that recovery it signed for period 0 while its transactions of period 2 were valid.

**Fix.** The journal records each period durably before its first signature, and no run signs in an earlier one. It exits with the remaining delay instead. A journal of 0.6.0 yields that period from the ids of its entries, and 0.6.0 ignores the new field.

Submitting the lost transactions again would avoid the wait only while they are within `max_expiry_ms`, and would cover only rows whose entries the journal had seen.

**Cost.** One sync each minute, and after such a recovery a wait as long as the clocks' error.

**Tests.** `the_signed_expiry_outlasts_a_recovery_and_a_damaged_line` and `no_row_is_signed_while_a_transaction_of_a_later_period_can_commit`.

## An old copy of the journal, and rows with two signatures

Two cases remained from reading. A copy of the journal from before the lost run lacks the period. And if the lost run signed a row in two periods, both transactions become valid again.
The first was then reproduced on processes, with the validators' clocks 130 s ahead: the recipient got 20 instead of 10.

**Fix.** The payer's clock is a second record that no restore takes back.

1. No run signs in a period that its clock has not reached. So every period that any run has signed has begun, and a row has a second transaction only once the first has expired by that clock.
2. After a recovery, no run signs in a period that its clock had passed when the run saw that recovery. So it signs in no earlier period than any lost run.

The second bound is not saved, since a clock that is a year ahead for one run would then block the journal for a year. The journal's format is unchanged. The same script now gives 10.

**Cost.** `pay` exits with 6 while chain time is a period ahead of its clock, or after a recovery more than a period behind. A smaller difference delays it by that much in each period.

**Test.** `the_local_clock_bounds_the_periods_of_a_journal_without_records`, and the control of the script below.

## A new journal ignored the local clock

A model tester ran a validator a day ahead. A new journal paid all rows, and after the recovery each run exited with 6 after 90 s, without a cause.

**Cause.** A journal starts at chain time, and `compute_expiry_ms` maps every earlier time to the first period. So the local clock always seemed to have reached that period. The first test had moved the journal's start an hour back.

**Fix.** `pay` compares both clocks with the period's start. It creates no journal while chain time is a period ahead, and exits with 4. A journal that already starts in the future exits at once, with the cause or the delay.

**Test.** `no_journal_starts_or_signs_ahead_of_the_local_clock`.

## Open: the payer's clock was as wrong as the validators'

`known_bugs/payments/pay_twice_after_all_clocks_were_ahead.py` is an expected failure. From reading, a recovered chain whose clocks are behind also revives both transactions of a row that was signed twice.

**No client that keeps paying from the same funded account can fix it.** Take two executions with the same old journal, the same recovered chain and the same clocks from the recovery on. In the first, nothing ran on the lost history. In the second,
all clocks were ahead by some time, and a run signed a row. The payer must pay in the first, and receives the same inputs in the second. There, the lost transaction has another id for every
offset but one period's, and commits once chain time reaches it. Two transactions that are already signed need no client at all.

**This entry first said that no client can,** and a model tester refuted that. The argument assumes a fixed sender, and that each commit is a payment. A payer that sees a new generation can transfer its whole balance
to a new key and pay from there, which needs only inputs that both executions share. With all clocks 200 s ahead and no record of the lost run, the replayed transactions were rejected with `insufficient_balance`, and the
recipient had 10. With half of the balance left, it had 20. The transfer must commit before any lost transaction does, and the old account must stay empty until they have expired. `pay` does not do this.

**A change of the protocol needs no such condition,** and none was built:

| Option | Obstacle |
| --- | --- |
| The generation in the high bits of `expires_at_ms`, or in a new action | Released verifiers and the contract would refuse such an entry |
| The generation in the nonce | 64 bits do not hold a row, a generation and enough random bits to tell two journals apart |
| An optional signature that covers the generation, marked by the free bit `0x40` | The best one, and it changes no wallet. But a signature's validity would depend on the state. The API's verifier, the signature cache, the leader's queue and the votes would all have to follow a change of generation. It needs a protocol version |
